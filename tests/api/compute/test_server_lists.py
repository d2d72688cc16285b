from urllib.parse import quote, urlsplit

import pytest

from simulation.fleet.client import COMPUTE


def names(reply):
    return [server["name"] for server in reply.expect(200).json["servers"]]


def test_novas_filters_and_sorting(fleet):
    tenant = fleet.tenant
    tenant.boot(1, "site-001", name="web-1", tags=["web", "blue"])
    stopped = tenant.boot(2, "site-002", name="web-2", tags=["web"])
    tenant.boot(1, "site-003", name="db+1")
    tenant.act(stopped, "os-stop")
    tenant.wait_for(stopped, "SHUTOFF")
    fleet.world.run_for(5)
    for query, expected in {
        "deleted=False": ["db+1", "web-2", "web-1"],
        "sort_key=display_name&sort_dir=asc": ["db+1", "web-1", "web-2"],
        "name=web": ["web-2", "web-1"],
        "name=" + quote("^w.*1$"): ["web-1"],
        "name=" + quote("db+1"): ["db+1"],
        "status=shutoff": ["web-2"],
        "status=SHUTOFF&status=ACTIVE&limit=2": ["db+1", "web-2"],
        "flavor=c2": ["web-2"],
        "availability_zone=site-003": ["db+1"],
        "tags=web,blue": ["web-1"],
        "tags-any=web&tags-any=blue": ["web-2", "web-1"],
        "not-tags-any=web": ["db+1"],
        "changes-since=2200-01-01T00:00:00Z": [],
        "limit=0": [],
    }.items():
        assert names(tenant.list(query)) == expected, query


def test_a_filter_that_cannot_be_honoured_is_refused(fleet):
    for query in (
        *("nmae=web", "deleted=true", "status=UNKNOWN", "status=sleepy", "sort_key=progress"),
        *(
            "sort_dir=asc&sort_dir=desc",
            "sort_dir=up",
            "limit=-1",
            "changes-since=today",
            "marker=nobody",
        ),
        *("name=" + "a" * 256, "name=" + quote("(unclosed")),
    ):
        fleet.tenant.list(query).expect(400)


def test_a_pattern_that_makes_backtracking_explode_is_answered(fleet):
    fleet.tenant.boot(name="a" * 254 + "b")
    assert names(fleet.tenant.list("name=" + quote("^(a+)+$"))) == []


def test_paging_survives_deleted_markers_and_a_change_of_site(fleet):
    tenant = fleet.tenant
    made = [tenant.boot(site=fleet.sites[index % 3]) for index in range(7)]
    fleet.world.run_for(5)
    seen, query = [], "limit=2"
    for site in fleet.sites * 2:
        page = tenant.at(site).list(query).expect(200).json
        for server in page["servers"]:
            seen.append(server["id"])
            tenant.destroy(server["id"]).expect(204)
            tenant.wait_for(server["id"], "DELETED")
        if "servers_links" not in page:
            break
        query = urlsplit(page["servers_links"][0]["href"]).query
    assert seen == made[::-1]


def test_ages_are_in_the_headers_and_in_the_body_only_on_request(fleet):
    server_id = fleet.tenant.boot(site="site-002")
    shown = fleet.tenant.show(server_id)
    assert (shown.headers["skerry-age-ms"], shown.headers["skerry-age-bound-ms"]) == ("0", "5000")
    assert b"skerry:age_ms" not in shown.body + fleet.tenant.list().body
    listed = fleet.tenant.list("freshness=true")
    age_ms = int(listed.headers["skerry-age-ms"])
    assert listed.json["freshness"] == {"age_ms": age_ms, "bound_ms": 5000, "unavailable_sites": []}
    assert 0 <= listed.json["servers"][0]["skerry:age_ms"] <= 5000


@pytest.mark.parametrize("microversion", ["2.1", "2.79"])
def test_a_cut_sites_servers_are_unknown_and_never_missing(fleet, microversion):
    tenant = fleet.tenant.using(microversion)
    server_id = tenant.boot(site="site-003")
    fleet.world.run_for(5)
    fleet.cut("site-003")
    fleet.world.run_for(10)
    for path in ("servers", "servers/detail"):
        listed = tenant.get(f"{COMPUTE}/{path}?freshness=true").expect(200)
        (row,) = listed.json["servers"]
        assert (row["id"], row["status"]) == (server_id, "UNKNOWN")
        assert row["skerry:age_ms"] >= 10_000
        assert listed.headers["skerry-unavailable-sites"] == "1"
        tenant.get(f"{COMPUTE}/{path}?complete=true").expect(503)
    shown = tenant.show(server_id).expect(200)
    assert (shown.server["status"], shown.headers["skerry-unavailable-sites"]) == ("UNKNOWN", "1")
    tenant.get(f"{COMPUTE}/servers/{server_id}?complete=true").expect(503)
    zones = tenant.get(f"{COMPUTE}/os-availability-zone").json["availabilityZoneInfo"]
    assert [zone["zoneState"]["available"] for zone in zones] == [True, True, False]


def test_at_a_cut_site_a_name_tried_as_an_id_is_a_plain_404(fleet):
    tenant = fleet.tenant.at("site-003")
    tenant.boot(site="site-003", name="web")
    tiny = {"name": "tiny", "vcpus": 1, "ram": 512, "disk": 1}
    fleet.admin.at("site-003").post(f"{COMPUTE}/flavors", {"flavor": tiny}).expect(200)
    fleet.world.run_for(5)
    fleet.cut("site-003")
    fleet.world.run_for(10)
    for path in (f"{COMPUTE}/servers/web", f"{COMPUTE}/flavors/tiny", "/image/v2/images/linux"):
        tenant.get(path).expect(404)
    assert [server["status"] for server in tenant.list("name=web").json["servers"]] == ["ACTIVE"]
