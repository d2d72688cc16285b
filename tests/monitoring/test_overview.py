"""/fleet/v1, which the console draws."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.monitoring.access import Onlookers
from skerry.runtime.errors import Unauthenticated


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


@pytest.mark.parametrize("site", ["site-002", "site-004"], ids=["with a region node", "without"])
def test_a_login_made_in_a_cut_learns_of_the_heal_and_shows_others_no_outage(fleet, site):
    everywhere = fleet.admin.at(site)
    assert everywhere.get("/fleet/v1/login").json == {"good_only_at": None, "is_outlived": False}
    fleet.cut(site)
    fleet.world.run_for(10)
    local = fleet.anonymous.at(site).login("admin", PASSWORD, "admin")
    assert local.get("/fleet/v1/login").json == {"good_only_at": site, "is_outlived": False}
    fleet.heal()
    for _ in range(15):
        fleet.world.run_for(2)
        overview(local)

    for _ in range(3):
        fleet.world.run_for(2)
        seen = overview(local)
        assert unwell(everywhere) == {}
        assert not seen["is_cut_off"]
        assert {s["state"] for s in seen["sites"] if s["name"] != site} == {"unknown"}
    assert local.get("/fleet/v1/login").json == {"good_only_at": site, "is_outlived": True}


def test_a_refusal_of_one_viewer_is_not_shown_to_another(fleet, monkeypatch):
    """As when a region has heard of a revocation, and the endpoint has not."""
    refused = fleet.anonymous.login("admin", PASSWORD, "admin")
    require_admin = Onlookers.require_admin

    async def refuse(self, peer, token):
        if token == refused.token and self._homes.group.startswith("region"):
            raise Unauthenticated("It was revoked.")
        await require_admin(self, peer, token)

    monkeypatch.setattr(Onlookers, "require_admin", refuse)
    fleet.world.run_for(3)
    first = refused.begin("GET", "/fleet/v1")
    fleet.world.run_for(0.002)
    assert unwell(fleet.admin) == {}
    assert "It was revoked." in first.result().body.decode()


def test_a_site_is_not_ok_if_a_host_is_fenced_or_none_takes_servers(fleet):
    def change(site, count, **fields):
        services = fleet.admin.get("/compute/v2.1/os-services").expect(200).json["services"]
        for service in [s for s in services if s["zone"] == site][:count]:
            fleet.admin.put(f"/compute/v2.1/os-services/{service['id']}", fields).expect(200)

    change("site-002", 2, forced_down=True)
    change("site-003", 1, forced_down=True)
    change("site-004", 2, status="disabled")
    change("site-005", 1, status="disabled")
    fleet.world.run_for(3)
    sites = overview(fleet.admin)["by_name"]
    assert unwell(fleet.admin) == dict.fromkeys(("site-002", "site-003", "site-004"), "degraded")
    kinds = [[t["kind"] for t in sites[f"site-00{n}"]["troubles"]] for n in (2, 3, 4)]
    assert kinds == [["no_hosts", "fenced"], ["fenced"], ["no_hosts"]]
    assert sites["site-005"]["room"]["free"]["vcpus"] == 16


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
    reply = tenant.get(path).expect(200)
    assert reply.headers["skerry-unavailable-sites"] == "1"
    tenant.get(f"{path}?complete=true").expect(503)
    holdings = reply.json["holdings"]
    assert [h["holder"] for h in holdings if h["is_unavailable"]] == ["site-008"]


def test_a_cut_site_that_houses_a_regions_node_does_not_call_that_region_down(fleet):
    admin = fleet.admin.at("site-002")
    overview(admin)
    fleet.cut("site-002")
    fleet.world.run_for(20)
    overview(admin)
    fleet.world.run_for(5)
    seen = overview(admin)
    assert seen["is_cut_off"]
    assert {region["state"] for region in seen["regions"]} == {"unreachable"}
    assert all(site["room"] for site in seen["sites"])
    (trouble,) = admin.get("/fleet/v1/groups/region-01").expect(200).json["troubles"]
    assert "may be cut off" in trouble["message"]
