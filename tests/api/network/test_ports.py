"""Ports and a server group's members span sites, so they keep a listing's promise."""

import asyncio
from urllib.parse import urlsplit

import pytest

from skerry.api.compute import server_groups
from skerry.listing import rows
from skerry.listing.endpoint.site import SiteListing
from skerry.mapper import fleet as fleet_queries
from skerry.models.directory import ServerGroup
from tests.api.network.test_networks import NETWORK, network_of

PORTS = f"{NETWORK}/ports"
GROUPS = "/compute/v2.1/os-server-groups"


@pytest.fixture
def fleet(make_fleet):
    """site-004 holds no node of the region."""
    return make_fleet(sites=4)


def boot(client, site, **fields):
    return client.boot(site=site, networks="auto", **fields)


def devices(client, query):
    """As a stock client reads them: it follows links, and stops at an empty page."""
    found = []
    while query is not None:
        page = client.get(f"{PORTS}?{query}").expect(200).json
        found += [port["device_id"] for port in page["ports"]]
        links = page["ports"] and page.get("ports_links")
        query = urlsplit(links[0]["href"]).query if links else None
    return found


def test_an_admin_finds_the_ports_of_the_projects_that_it_names(fleet):
    one, other, third = fleet.tenant, fleet.new_tenant("other"), fleet.new_tenant("third")
    ids = [boot(client, "site-002") for client in (one, other, one, third, other)][::-1]
    fleet.world.run_for(5)
    assert devices(fleet.admin, f"project_id={one.project_id}") == [ids[2], ids[4]]
    both = f"tenant_id={one.project_id}&tenant_id={third.project_id}"
    assert devices(fleet.admin, f"{both}&limit=1") == [ids[1], ids[2], ids[4]]
    assert devices(fleet.admin, "limit=2") == ids
    assert devices(other, f"project_id={one.project_id}") == []
    assert devices(other, f"device_id={ids[4]}") == []


def test_a_repeated_filter_finds_each_of_its_values(fleet):
    tenant = fleet.tenant
    first, _, third = (boot(tenant, site) for site in ("site-001", "site-002", "site-003"))
    fleet.world.run_for(5)
    port_of = {port["device_id"]: port for port in tenant.get(PORTS).json["ports"]}
    for name in ("device_id", "id", "network_id", "device_owner"):
        query = "&".join(f"{name}={port_of[each][name]}" for each in (first, third, first))
        assert devices(tenant, query) == devices(tenant, f"{query}&limit=1") == [third, first]
    shown = tenant.get(f"{PORTS}/{port_of[third]['id']}").expect(200)
    assert (shown.json["port"], shown.headers["skerry-age-ms"]) == (port_of[third], "0")
    tenant.get(f"{PORTS}/{third}").expect(404)


def test_filters_come_before_paging(fleet, monkeypatch):
    tenant = fleet.tenant
    oldest = boot(tenant, "site-003")
    tenant.act(oldest, "os-stop").expect(202)
    newer = [boot(tenant, "site-002") for _ in range(3)][::-1]
    for _ in range(3):
        tenant.boot(site="site-002", networks="none")
    fleet.world.run_for(5)
    monkeypatch.setattr(fleet_queries, "MAX_PAGE_ROWS", 2)
    assert devices(tenant, "limit=1") == [*newer, oldest]
    assert devices(tenant, "limit=1&status=DOWN") == [oldest]
    assert devices(tenant, f"limit=1&network_id={network_of(tenant, 'site-003')['id']}") == [oldest]

    monkeypatch.setattr(fleet_queries, "MAX_PAGES_READ", 2)
    assert devices(tenant, "limit=1&status=DOWN") == [oldest]


@pytest.mark.parametrize("query", ["colour=red", "marker=web", "complete=maybe", "limit=-1"])
def test_a_bad_query_is_refused_even_when_there_are_no_ports(fleet, query):
    fleet.tenant.get(f"{PORTS}?{query}").expect(400)


def test_the_ports_of_a_cut_site_are_unknown_with_their_true_age(fleet):
    tenant = fleet.tenant
    near, far = boot(tenant, "site-002"), boot(tenant, "site-004")
    fleet.world.run_for(5)
    headers = tenant.get(f"{PORTS}?complete=true").expect(200).headers
    assert 0 < int(headers["skerry-age-ms"]) <= int(headers["skerry-age-bound-ms"]) == 5000
    fleet.cut("site-004")
    fleet.world.run_for(60)

    for query in ("", f"device_id={near}&device_id={far}"):
        reply = tenant.get(f"{PORTS}?freshness=true&{query}").expect(200)
        lost, well = reply.json["ports"]
        assert (lost["status"], well["status"]) == ("UNKNOWN", "ACTIVE")
        assert well["skerry:age_ms"] <= int(reply.headers["skerry-age-ms"]) <= 5000
        assert lost["skerry:age_ms"] >= 60_000
        assert reply.headers["skerry-unavailable-sites"] == "1"
        assert reply.json["freshness"]["unavailable_sites"] == ["site-004"]
        tenant.get(f"{PORTS}?complete=true&{query}").expect(503)
    assert int(tenant.get(f"{PORTS}/{lost['id']}").headers["skerry-age-ms"]) >= 60_000
    tenant.get(f"{PORTS}/{lost['id']}?complete=true").expect(503)
    tenant.get(f"{PORTS}?status=DOWN").expect(503)
    assert devices(tenant, f"complete=true&network_id={well['network_id']}") == [near]


@pytest.mark.parametrize("entry", ["site-001", "site-004"], ids=["elsewhere", "there"])
def test_the_page_after_the_last_port_is_empty_while_a_site_is_cut(fleet, entry):
    """openstacksdk asks for it whenever it has a limit."""
    boot(tenant := fleet.tenant.at(entry), entry)
    fleet.world.run_for(5)  # Or the site would not know what the project has elsewhere.
    fleet.cut("site-004")
    fleet.world.run_for(20)
    (port,) = tenant.get(f"{PORTS}?limit=2").expect(200).json["ports"]
    assert devices(tenant, f"limit=2&marker={port['id']}") == []


def test_a_cut_site_never_says_that_there_is_no_port_elsewhere(fleet):
    far = boot(fleet.tenant, "site-002")
    fleet.world.run_for(5)  # Or the site would not know the user yet.
    fleet.cut("site-004")
    fleet.world.run_for(20)
    island = fleet.tenant.at("site-004")
    for query in ("", f"device_id={far}"):
        island.get(f"{PORTS}?{query}").expect(503)
    assert devices(island, f"network_id={network_of(island, 'site-004')['id']}") == []


def group_with_members(tenant, *sites):
    body = {"server_group": {"name": "web", "policy": "soft-anti-affinity"}}
    group = tenant.post(GROUPS, body).expect(200).json["server_group"]["id"]
    return group, [tenant.boot(site=site, group=group) for site in sites]


def test_a_groups_members_come_with_their_age_and_the_sites_that_may_hold_more(fleet):
    tenant = fleet.tenant
    group, members = group_with_members(tenant, "site-002", "site-004")
    fleet.world.run_for(5)
    paths = (GROUPS, f"{GROUPS}/{group}")
    for path in paths:
        headers = tenant.get(f"{path}?complete=true").expect(200).headers
        assert 0 < int(headers["skerry-age-ms"]) <= int(headers["skerry-age-bound-ms"])
    fleet.cut("site-004")
    fleet.world.run_for(20)
    island = tenant.at("site-004")
    for path in paths:
        for client, unavailable in ((tenant, ["site-004"]), (island, fleet.sites[:3])):
            reply = client.get(f"{path}?freshness=true").expect(200)
            assert reply.json["freshness"]["unavailable_sites"] == unavailable
            assert reply.headers["skerry-unavailable-sites"] == str(len(unavailable))
            client.get(f"{path}?complete=true").expect(503)
    assert tenant.get(paths[1]).json["server_group"]["members"] == members[::-1]


@pytest.mark.parametrize(("pause_s", "status"), [(1, 200), (2.6, 503)])
def test_an_answer_of_many_reads_is_as_old_as_its_first_or_is_refused(
    fleet, monkeypatch, pause_s, status
):
    for _ in range(3):
        group_with_members(fleet.tenant, "site-002")
    page = SiteListing.page

    async def slow_page(*arguments, **options):
        await asyncio.sleep(pause_s)
        return await page(*arguments, **options)

    monkeypatch.setattr(SiteListing, "page", slow_page)
    monkeypatch.setattr(server_groups, "MAX_VALUES", 1)
    reply = fleet.tenant.get(GROUPS).expect(status)
    assert status == 503 or 2000 < int(reply.headers["skerry-age-ms"]) <= 5000


def test_a_cut_site_never_says_that_a_group_with_members_elsewhere_is_empty(fleet):
    group, _ = group_with_members(fleet.tenant, "site-002")
    fleet.world.run_for(5)
    fleet.cut("site-004")
    fleet.world.run_for(20)
    for path in (GROUPS, f"{GROUPS}/{group}"):
        assert "Nothing recent" in fleet.tenant.at("site-004").get(path).expect(503).body.decode()


def test_a_cut_site_never_says_that_one_of_several_groups_is_empty(fleet):
    group_with_members(fleet.tenant, "site-002")
    group_with_members(fleet.tenant, "site-004")
    copy = fleet.leader("site-004").program.homes.local
    fleet.world.run_until(lambda: copy.query(ServerGroup).count() == 2)
    fleet.cut("site-004")
    fleet["site-004/node-1"].kill()
    fleet["site-004/node-1"].start()
    fleet.world.run_for(20)
    fleet.tenant.at("site-004/node-1").get(GROUPS).expect(503)


def test_members_ports_and_use_are_looked_up_and_not_scanned(fleet, monkeypatch):
    monkeypatch.setattr(fleet_queries, "MAX_PAGE_ROWS", 3)
    monkeypatch.setattr(fleet_queries, "MAX_PAGES_READ", 2)
    tenant = fleet.new_tenant("web", cores=60, instances=60)
    stopped = boot(tenant, "site-004")
    tenant.act(stopped, "os-stop").expect(202)
    groups = dict(group_with_members(tenant, *["site-002"] * (n < 2)) for n in range(20))
    for _ in range(20):
        boot(tenant, "site-003")
    fleet.world.run_for(2)
    fleet.cut("site-004")
    fleet.world.run_for(20)

    def read_all():
        listed = tenant.get(GROUPS).expect(200).json["server_groups"]
        assert {group["id"]: group["members"] for group in listed} == groups
        assert devices(tenant, "status=DOWN") == [stopped]
        limits = tenant.get("/compute/v2.1/limits").expect(200).json["limits"]["absolute"]
        assert limits["totalInstancesUsed"] == 23

    read_all()
    decoded, decode, decode_many = [], rows._decode, rows._decode_many
    monkeypatch.setattr(rows, "_decode", lambda body: decoded.append(1) or decode(body))
    monkeypatch.setattr(
        rows, "_decode_many", lambda body: decoded.extend(found := decode_many(body)) or found
    )
    read_all()
    assert len(decoded) < 15
