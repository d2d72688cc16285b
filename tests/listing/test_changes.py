"""A client that polls with changes-since, and overlaps by the bound, misses nothing."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from skerry.listing import changes, deletions
from skerry.mapper import replace
from tests.compute.test_restore import back_up, restore

BOUND_S = 5


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


class Poller:
    def __init__(self, fleet, client, query=""):
        self._client, self._query = client, query
        self._clock = fleet.endpoint(client.endpoint).runtime.clock
        self._since, self.seen = self._clock.wall(), {}

    def poll(self):
        began = self._clock.wall()
        since = datetime.fromtimestamp(self._since - BOUND_S, UTC)
        query = f"changes-since={since:%Y-%m-%dT%H:%M:%SZ}&{self._query}"
        while (reply := self._client.list(query)).status == 200:
            self.seen |= {row["id"]: row["status"] for row in reply.json["servers"]}
            if "servers_links" not in reply.json:
                self._since = began
                break
            query = reply.json["servers_links"][0]["href"].partition("?")[2]
        return reply


def come_and_go(tenant, site):
    server_id = tenant.at(site).launch(site=site).expect(202).id
    tenant.at(site).destroy(server_id).expect(204)
    tenant.at(site).wait_for(server_id, "DELETED")
    return server_id


def test_a_deleted_server_is_listed_by_time_of_change_and_in_no_other_way(fleet):
    tenant, stranger = fleet.tenant.at("site-001"), fleet.new_tenant("stranger").at("site-001")
    here, there = come_and_go(tenant, "site-001"), come_and_go(tenant, "site-002")

    def listed(client, query):
        return {row["id"]: row["status"] for row in client.list(query).expect(200).json["servers"]}

    both, ever = {here: "DELETED", there: "DELETED"}, "changes-since=1970-01-01T00:00:00Z"
    assert listed(tenant, ever) == listed(tenant, f"{ever}&deleted=False") == both
    assert listed(tenant, "changes-before=2200-01-01T00:00:00Z") == both
    assert listed(fleet.admin, f"{ever}&all_tenants=1") == both
    assert listed(tenant, f"{ever}&availability_zone=site-002") == {there: "DELETED"}
    assert listed(fleet.admin, f"{ever}&all_tenants=1&deleted=False") == {}
    assert listed(stranger, ever) == listed(tenant, f"{ever}&name=other") == {}
    assert listed(tenant, "") == listed(tenant, "changes-since=2200-01-01T00:00:00Z") == {}
    tenant.show(there).expect(404)


@pytest.mark.parametrize("polled_site", ["site-001", "site-003"])
def test_a_poller_is_refused_during_a_cut_and_then_gets_all_that_happened(fleet, polled_site):
    tenant = fleet.tenant
    ids = {site: tenant.at(site).boot(site=site) for site in ("site-002", "site-003")}
    doomed = tenant.at("site-003").boot(site="site-003")
    poller = Poller(fleet, tenant.at(polled_site))
    poller.poll().expect(200)
    fleet.cut("site-003")
    for site, server_id in ids.items():
        tenant.at(site).act(server_id, "os-stop").expect(202)
    tenant.at("site-003").destroy(doomed).expect(204)
    for _ in range(4):
        poller.poll().expect(503)
        fleet.world.run_for(5)
    Poller(fleet, tenant.at(polled_site), f"availability_zone={polled_site}").poll().expect(200)
    fleet.heal()
    fleet.world.run_for(10)
    poller.poll().expect(200)
    assert poller.seen == dict.fromkeys(ids.values(), "SHUTOFF") | {doomed: "DELETED"}


def test_a_change_that_takes_longer_than_the_bound_to_commit_is_not_missed(fleet):
    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(site="site-002")
    fleet.world.run_for(20)
    poller = Poller(fleet, tenant.at("site-001"))
    for node in fleet.nodes("site-002"):
        node.drive.stalled_until = fleet.world.now + 9
    tenant.begin_act(server_id, "lock")
    fleet.world.run_for(7)
    for _ in range(2):
        poller.poll().expect(200, 503)
        fleet.world.run_for(5)
    poller.poll().expect(200)
    assert tenant.show(server_id).server["locked"]
    assert server_id in poller.seen


def test_a_site_whose_clock_is_slow_hides_no_change(fleet):
    for node in fleet.nodes("site-002"):
        node.wall_skew_s -= 60
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    living = fleet.tenant.at("site-002").boot(site="site-002")
    gone = come_and_go(fleet.tenant, "site-002")
    poller.poll().expect(200)
    assert poller.seen == {living: "ACTIVE", gone: "DELETED"}


@pytest.mark.parametrize("is_polled_while_slow", [False, True])
@pytest.mark.parametrize("change", ["launch", "delete"])
def test_a_clock_that_was_slow_and_is_mended_hides_no_change(fleet, is_polled_while_slow, change):
    def set_clocks(skew_s):
        for node in fleet.nodes("site-002"):
            node.wall_skew_s = skew_s

    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(site="site-002")
    fleet.world.run_for(100)
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    set_clocks(-60 * is_polled_while_slow)
    poller.poll().expect(200)
    set_clocks(-60)
    if change == "launch":
        expected = {tenant.boot(site="site-002"): "ACTIVE"}
    else:
        tenant.destroy(server_id).expect(204)
        tenant.wait_for(server_id, "DELETED")
        expected = {server_id: "DELETED"}
    set_clocks(0)
    fleet.world.run_for(2)
    poller.poll().expect(200)
    assert poller.seen == expected


def test_a_deletion_on_a_slow_clock_hides_no_earlier_one(fleet):
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    earlier = come_and_go(fleet.tenant, "site-002")
    for skew_s in (-60, 0):
        for node in fleet.nodes("site-002"):
            node.wall_skew_s = skew_s
        if skew_s:
            come_and_go(fleet.tenant, "site-002")
    poller.poll().expect(200)
    assert poller.seen[earlier] == "DELETED"


def test_a_poller_is_refused_once_a_deletion_in_its_range_is_forgotten(fleet, monkeypatch):
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    slow, steady = (Poller(fleet, fleet.tenant.at("site-001")) for _ in range(2))
    gone = []
    for _ in range(6):
        gone.append(come_and_go(fleet.tenant, "site-002"))
        fleet.world.run_for(10)
        steady.poll().expect(200)
    assert steady.seen == dict.fromkeys(gone, "DELETED")
    assert b"site-002 keeps only its latest 3 deletions" in slow.poll().expect(400).body


def test_a_poller_is_refused_once_a_restore_has_undone_what_it_saw(fleet):
    site = SimpleNamespace(fleet=fleet, name="site-002")
    backup, poller = back_up(site), Poller(fleet, fleet.tenant.at("site-001"))
    fleet.tenant.at(site.name).boot(site=site.name)
    poller.poll().expect(200)
    restore(site, backup)
    assert b"site-002 was restored" in poller.poll().expect(400).body
    fleet.world.run_for(BOUND_S + 1)
    Poller(fleet, fleet.tenant.at("site-001")).poll().expect(200)


def test_a_poller_is_refused_once_a_site_has_been_retired_with_its_servers(fleet):
    tenant = fleet.tenant.at("site-001")
    poller, of_zone = Poller(fleet, tenant), Poller(fleet, tenant, "availability_zone=site-002")
    tenant.boot(site="site-004")
    poller.poll().expect(200)
    retired = replace(fleet.groups["site-004"], retired=True)
    for node in fleet.nodes("site-001"):
        node.call(node.program.homes.topology.put, retired)
    assert b"retired" in poller.poll().expect(400).body
    of_zone.poll().expect(200)
    fleet.world.run_for(BOUND_S + 1)
    Poller(fleet, tenant).poll().expect(200)


@pytest.mark.parametrize("query", ["limit=2", "limit=3&sort_key=updated_at&sort_dir=asc", ""])
@pytest.mark.parametrize("page_bytes", [3000, 4 << 20])
def test_pages_of_changes_skip_nothing(fleet, monkeypatch, query, page_bytes):
    monkeypatch.setattr(changes, "MAX_PAGE_BYTES", page_bytes)
    poller, expected = Poller(fleet, fleet.tenant.at("site-001"), query), {}
    for site in ["site-001", "site-002", "site-002"] * 3:
        expected[fleet.tenant.at(site).boot(site=site)] = "ACTIVE"
        expected[come_and_go(fleet.tenant, site)] = "DELETED"
    poller.poll().expect(200)
    assert poller.seen == expected
