"""/fleet/v1, which the console draws."""

import pytest

from simulation.fleet.fleet import PASSWORD


@pytest.fixture
def fleet(make_fleet):
    """A region's nodes are at its first three sites, so site-004 and site-008 hold none."""
    return make_fleet(sites=8, regions=2)


def overview(client):
    body = client.get("/fleet/v1").expect(200).json
    return body | {"by_name": {group["name"]: group for group in body["sites"] + body["regions"]}}


def unwell(client):
    groups = overview(client)["by_name"].values()
    return {group["name"]: group["state"] for group in groups if group["state"] != "ok"}


def test_a_sound_fleet_shows_each_sites_fullness_and_age(fleet):
    fleet.tenant.boot(cores=4, site="site-008")
    fleet.world.run_for(3)
    assert unwell(fleet.admin) == {}
    far = overview(fleet.admin)["by_name"]["site-008"]
    assert (far["room"]["used"]["vcpus"], far["room"]["capacity"]["vcpus"]) == (4, 32)
    assert far["servers"] == 1
    assert 0 < far["listing_age_ms"] <= 5000


def test_a_cut_site_keeps_its_last_figures_and_delays_nobody(fleet):
    fleet.tenant.boot(cores=4, site="site-008")
    fleet.world.run_for(3)
    overview(fleet.admin)
    fleet.cut("site-008")
    fleet.world.run_for(20)
    assert unwell(fleet.admin) == {"site-008": "unreachable"}
    fleet.world.run_for(4)
    began = fleet.world.now
    cut = overview(fleet.admin)["by_name"]["site-008"]
    assert fleet.world.now - began < 0.7
    assert (cut["room"]["used"]["vcpus"], cut["servers"]) == (4, 1)
    assert min(cut["report_age_ms"], cut["listing_age_ms"]) > 20_000

    fleet.heal()
    fleet.world.run_for(15)
    assert unwell(fleet.admin) == {}


def test_lost_replicas_majorities_and_agents_are_told_apart(fleet):
    fleet.followers("site-002")[0].kill()
    for node in fleet.followers("site-004"):
        node.kill()
    fleet.agent("site-008").kill()
    fleet.world.run_for(60)
    assert unwell(fleet.admin) == {
        "site-002": "degraded",
        "site-004": "down",
        "site-008": "degraded",
    }
    site = fleet.admin.get("/fleet/v1/groups/site-004").expect(200).json
    assert sorted(r["health"] for r in site["replicas"]) == ["no leader", *["unreachable"] * 2]
    assert [host["state"] for host in site["hosts"]] == ["up", "up"]


def test_the_sites_of_a_dead_region_are_seen_through_another(fleet):
    for node in fleet.nodes("region-02"):
        node.kill()
    fleet.world.run_for(20)
    overview(fleet.admin)
    fleet.world.run_for(3)
    # The other region misses the dead one's directory feed.
    assert unwell(fleet.admin) == {"region-02": "unreachable", "region-01": "degraded"}


@pytest.mark.parametrize("site", ["site-002", "site-004"], ids=["with a region node", "without"])
def test_an_admin_at_a_cut_site_sees_that_site_and_its_rights(fleet, site):
    fleet.tenant.boot(cores=2, site=site)
    fleet.cut(site)
    fleet.world.run_for(10)
    admin = fleet.anonymous.at(site).login("admin", PASSWORD, "admin")
    seen = overview(admin)
    assert seen["is_cut_off"]
    assert seen["by_name"][site]["room"]["used"]["vcpus"] == 2
    assert len(admin.get(f"/fleet/v1/groups/{site}").expect(200).json["hosts"]) == 2
    assert admin.get(f"/fleet/v1/groups/{site}/audit").expect(200).json["entries"]
    quota = admin.get(f"/fleet/v1/quotas/{fleet.tenant.project_id}").expect(200).json
    assert "region" in quota["fault"]
    assert [(h["holder"], h["used"]["cores"]) for h in quota["holdings"]] == [(site, 2)]
    admin.get("/fleet/v1/groups/site-008").expect(503)


def test_an_endpoint_calls_no_other_site_and_many_viewers_share_one_survey(fleet, monkeypatch):
    calls = []
    for name in ("site-004", "region-02"):
        for node in fleet.nodes(name):
            rpc = node.program.homes.rpc

            def spy(group, method, *rest, call=rpc.call_group, asker=name, **more):
                if method.name.startswith("monitoring."):
                    calls.append((asker, group))
                return call(group, method, *rest, **more)

            monkeypatch.setattr(rpc, "call_group", spy)
    admin = fleet.admin.at("site-004")
    for pending in [admin.begin("GET", "/fleet/v1") for _ in range(20)]:
        pending.result().expect(200)
    assert sorted(to for asker, to in calls if asker == "site-004") == [*fleet.regions, "site-004"]
    assert calls.count(("region-02", "site-008")) == 1

    calls.clear()
    fleet.world.run_for(60)
    assert calls == []


def test_quota_shows_every_right_once_and_marks_those_at_a_cut_site(fleet):
    tenant = fleet.new_tenant("web", cores=100)
    tenant.boot(cores=8, site="site-008")
    fleet.world.run_for(10)
    path = f"/fleet/v1/quotas/{tenant.project_id}"
    quota = tenant.get(path).expect(200).json
    idle = sum(holding["idle"]["cores"] for holding in quota["holdings"])
    assert (quota["used"]["cores"], idle + quota["unassigned"]["cores"]) == (8, 92)
    fleet.cut("site-008")
    holdings = tenant.get(path).expect(200).json["holdings"]
    assert [h["holder"] for h in holdings if h["is_unavailable"]] == ["site-008"]
