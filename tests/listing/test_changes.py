"""A client that polls with changes-since, and overlaps by the bound, misses nothing."""

from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import pytest

from skerry.listing import deletions, rows
from skerry.listing.copies import index, search
from skerry.listing.endpoint import reuse
from skerry.mapper import replace
from tests.compute.test_restore import back_up, restore
from tests.listing.test_faults import reboot_every_index_node

BOUND_S = 5


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


class Poller:
    def __init__(self, fleet, client, query=""):
        self.client, self._query, self._world = client, query, fleet.world
        self._clock = fleet.endpoint(client.endpoint).runtime.clock
        self._since, self.seen, self.latest = self._clock.wall(), {}, {}

    def poll(self, after_s=2):
        """By default it first gives the latest changes time to reach the index."""
        self._world.run_for(after_s)
        began, self.latest = self._clock.wall(), {}
        since = datetime.fromtimestamp(self._since - BOUND_S, UTC)
        query = f"changes-since={since:%Y-%m-%dT%H:%M:%SZ}&{self._query}"
        while (reply := self.client.list(query)).status == 200:
            self.latest |= {row["id"]: row["status"] for row in reply.json["servers"]}
            if "servers_links" not in reply.json:
                self._since, self.seen = began, self.seen | self.latest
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
    fleet.world.run_for(2)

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


def test_a_poll_is_one_request_to_an_index_and_lists_only_what_changed(fleet):
    tenant = fleet.tenant.at("site-003/node-1")
    idle, stopped = (tenant.boot(site="site-002") for _ in range(2))
    fleet.world.run_for(20)
    poller, asked = Poller(fleet, tenant), set()
    poller.poll().expect(200)
    fleet.tenant.at("site-002").act(stopped, "os-stop").expect(202)
    fleet.world.run_for(2)
    own, gone = tenant.launch(site="site-003").expect(202).id, come_and_go(tenant, "site-003")
    fleet.world.internet.tap = lambda sender, receiver, frame: (
        asked.add(receiver.name) if b"changes_since" in frame else None
    )
    poller.poll(after_s=0).expect(200)
    assert poller.seen == {stopped: "SHUTOFF", own: "ACTIVE", gone: "DELETED"}
    assert [name.partition("/")[0] for name in asked] == ["region-01"]
    for _ in range(2):
        poller.poll(after_s=10).expect(200)
    assert poller.latest == {} and tenant.show(idle).status == 200


def happenings_in_a_cut(fleet, poller, site):
    """Cuts the site off, and polls meanwhile. Returns what the poller must have in the end."""
    tenant, elsewhere = fleet.tenant.at(site), fleet.tenant.at("site-004")
    stopped, doomed, idle = (tenant.boot(site=site) for _ in range(3))
    come_and_go(fleet.tenant, site)  # Which leaves rights there for another.
    fleet.world.run_for(2)
    fleet.cut(site)
    tenant.act(stopped, "os-stop").expect(202)
    brief = come_and_go(fleet.tenant, site)
    tenant.destroy(doomed).expect(204)
    assert poller.poll(after_s=12).expect(200).headers["skerry-unavailable-sites"] == "1"
    assert poller.seen[idle] == "UNKNOWN" and "DELETED" in poller.seen.values()
    for _ in range(3):
        other = elsewhere.boot(site="site-004")
        poller.poll(after_s=10).expect(200)
        assert poller.latest[other] == "ACTIVE" and brief not in poller.seen
    return {stopped: "SHUTOFF", doomed: "DELETED", brief: "DELETED", idle: "ACTIVE"}


def restart(node):
    node.kill()
    node.start()


AFTER_THE_HEAL = {
    "nothing": lambda fleet: None,
    "the first index is lost": lambda fleet: fleet["region-01/node-1"].power_off(),
    "the second index is lost": lambda fleet: fleet["region-01/node-2"].power_off(),
    "the first index is rebuilt": lambda fleet: restart(fleet["region-01/node-1"]),
    "every index is rebuilt": reboot_every_index_node,
}


@pytest.mark.parametrize("then", AFTER_THE_HEAL)
@pytest.mark.parametrize("site", ["site-003", "site-001"], ids=["plain", "with an index node"])
def test_a_poller_is_served_during_a_cut_and_then_gets_all_that_happened(fleet, site, then):
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    expected = happenings_in_a_cut(fleet, poller, site)
    fleet.heal()
    fleet.world.run_for(15)
    AFTER_THE_HEAL[then](fleet)
    assert poller.poll(after_s=15).expect(200).headers["skerry-unavailable-sites"] == "0"
    assert poller.seen.items() >= expected.items()


def test_a_site_that_is_back_lists_its_own_servers_again_before_the_index_has_heard(fleet):
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    expected = happenings_in_a_cut(fleet, poller, "site-003")
    for node in fleet.nodes("site-003"):
        node.program.listing._publisher.publish = lambda *_: None
    fleet.heal()
    poller.client = fleet.tenant.at("site-003")
    assert poller.poll(after_s=5).expect(200).headers["skerry-unavailable-sites"] == "0"
    assert poller.seen.items() >= expected.items()


def test_a_rebuilt_index_knows_from_its_peer_what_is_old(fleet):
    fleet.tenant.at("site-002").boot(site="site-002")
    come_and_go(fleet.tenant, "site-002")
    fleet.world.run_for(20)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    gone = come_and_go(fleet.tenant, "site-003")
    for node in fleet.nodes("region-01")[:2]:
        fleet.world.run_for(5)
        restart(node)
    poller.poll(after_s=5).expect(200)
    assert poller.seen == {gone: "DELETED"}


def at(fleet, site):
    return [name for name, p in fleet.world.processes.items() if p.identity.site == site]


def poll_between_two_indexes(fleet):
    """Returns a poller that the first index serves, and a deletion that only the second has."""
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    fleet.tenant.at("site-002").boot(site="site-002")
    fleet.world.internet.partition(at(fleet, "site-001"), at(fleet, "site-002"))
    fleet.world.run_for(20)
    gone = come_and_go(fleet.tenant, "site-002")
    for _ in range(3):
        assert poller.poll(after_s=10).expect(200).headers["skerry-unavailable-sites"] == "1"
    assert gone not in poller.seen
    return poller, gone


def test_a_poller_loses_nothing_between_two_indexes_that_each_hear_most_sites(fleet):
    poller, gone = poll_between_two_indexes(fleet)
    fleet.world.internet.heal()
    fleet.world.run_for(15)
    fleet["region-01/node-1"].power_off()
    poller.client = fleet.tenant.at("site-002")
    poller.poll(after_s=5).expect(200)
    assert poller.seen[gone] == "DELETED" and "UNKNOWN" not in poller.seen.values()


@pytest.mark.parametrize("then_at", ["site-001", "site-002"])
@pytest.mark.parametrize("how", ["once", "twice", "on an empty disk"])
def test_a_poller_loses_nothing_when_an_index_reboots_before_it_has_told_its_peer(
    fleet, how, then_at
):
    poller, gone = poll_between_two_indexes(fleet)
    first, second = fleet.nodes("region-01")[:2]
    first.power_off()
    if how == "twice":
        first.start()
        fleet.world.run_for(30)
        first.power_off()
    elif how == "on an empty disk":
        first.drive.wipe()
    copy = second.program.listing.index.copies[fleet.groups["site-002"].number]
    assert copy.get(rows.id_bytes(gone), True) and not copy.get(rows.id_bytes(gone))
    fleet.world.internet.heal()
    first.start()
    fleet.world.run_for(15)
    (second if then_at == "site-001" else first).power_off()
    poller.client = fleet.tenant.at(then_at)
    poller.poll(after_s=5).expect(200)
    assert poller.seen.get(gone) == "DELETED" and "UNKNOWN" not in poller.seen.values()


@pytest.mark.parametrize("is_still_cut", [False, True])
def test_a_restart_lists_nothing_again_that_the_peers_were_told(make_fleet, is_still_cut):
    fleet = make_fleet(sites=5)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    happenings_in_a_cut(fleet, poller, "site-005" if is_still_cut else "site-003")
    if not is_still_cut:
        fleet.heal()
    for _ in range(3):
        poller.poll(after_s=15).expect(200)
    for node in fleet.nodes("region-01"):
        restart(node)
        poller.poll(after_s=15).expect(200)
        assert poller.latest == {}


@pytest.mark.parametrize("site", ["site-003", "site-001"], ids=["plain", "with an index node"])
def test_a_cut_site_answers_a_poll_of_its_own_zone_and_nobody_else_does(fleet, site):
    tenant, zone = fleet.tenant.at(f"{site}/node-2"), f"availability_zone={site}"
    tenant.boot(site=site)
    come_and_go(fleet.tenant, site)
    fleet.world.run_for(20)
    here, there = Poller(fleet, tenant, zone), Poller(fleet, fleet.tenant.at("site-004"), zone)
    everywhere = Poller(fleet, tenant)
    fleet.cut(site)
    gone = come_and_go(fleet.tenant, site)
    here.poll(after_s=10).expect(200)
    assert here.seen == {gone: "DELETED"}
    there.poll().expect(503)
    everywhere.poll().expect(503)
    fleet.heal()
    for poller in (there, everywhere):
        poller.poll(after_s=10).expect(200)
        assert poller.seen[gone] == "DELETED"


def test_an_index_at_a_site_that_was_just_cut_names_no_site_in_a_poll(make_fleet):
    fleet = make_fleet(sites=4)
    tenant = fleet.tenant.at("site-001")
    fleet.world.run_for(5)
    polls = []
    for tick in range(-10, 80):
        if tick == 0:
            fleet.cut("site-001")
        polls.append(tenant.begin("GET", "/compute/v2.1/servers?changes-since=2000-01-01"))
        fleet.world.run_for(0.1)
    answers = [poll.result().expect(200, 503) for poll in polls]
    assert {reply.status for reply in answers} == {200, 503}
    assert {r.headers["skerry-unavailable-sites"] for r in answers if r.status == 200} == {"0"}


def test_polls_from_long_ago_decode_no_more_than_their_page(fleet, monkeypatch):
    tenant = fleet.tenant.at("site-002")
    for _ in range(20):
        tenant.boot(site="site-002")
    poller = Poller(fleet, fleet.tenant.at("site-003"))
    poller.poll().expect(200)
    decoded, unpack = [], rows.unpack
    monkeypatch.setattr(rows, "unpack", lambda row: decoded.append(row) or unpack(row))
    revision = fleet.leader("site-002").program.homes.local.revision
    for site in ("site-002", "site-003"):
        reply = fleet.tenant.at(site).list("limit=1&changes-since=2000-01-01").expect(200)
        assert len(reply.json["servers"]) == 1
    assert decoded == [] and fleet.leader("site-002").program.homes.local.revision == revision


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
    monkeypatch.setattr(index, "KEEP_GRAVES_S", 20)
    gone, quiet = [], Poller(fleet, fleet.new_tenant("quiet").at("site-001"))
    for _ in range(6):
        gone.append(come_and_go(fleet.tenant, "site-002"))
        fleet.world.run_for(10)
        steady.poll().expect(200)
    assert steady.seen == dict.fromkeys(gone, "DELETED")
    assert b"site-002 was restored, or deleted more" in slow.poll().expect(400).body
    quiet.poll().expect(200)


@pytest.mark.parametrize("at", ["site-001", "site-002"])
def test_a_poller_keeps_up_with_a_site_that_deletes_more_in_a_bound_than_it_keeps(
    fleet, monkeypatch, at
):
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    poller, gone = Poller(fleet, fleet.tenant.at(at)), []
    for _ in range(3):
        for _ in range(6):
            gone.append(come_and_go(fleet.tenant, "site-002"))
            fleet.world.run_for(0.3)
        poller.poll().expect(200)
        assert poller.seen == dict.fromkeys(gone, "DELETED")


def test_a_poller_is_refused_once_a_restore_has_undone_what_it_saw(fleet):
    site = SimpleNamespace(fleet=fleet, name="site-002")
    backup, poller = back_up(site), Poller(fleet, fleet.tenant.at("site-001"))
    fleet.tenant.at(site.name).boot(site=site.name)
    poller.poll().expect(200)
    restore(site, backup)
    fleet.world.run_for(BOUND_S + 10)
    Poller(fleet, fleet.tenant.at("site-001")).poll().expect(200)
    assert b"site-002 was restored" in poller.poll().expect(400).body
    later = Poller(fleet, fleet.tenant.at("site-001"))
    for node in fleet.nodes("region-01")[:2]:
        restart(node)
        fleet.world.run_for(5)
    later.poll().expect(200)


@pytest.mark.parametrize("gap_s", [0.25, 1, 4])
def test_a_poller_that_polls_through_a_restore_is_refused_within_the_bound(fleet, gap_s):
    site = SimpleNamespace(fleet=fleet, name="site-002")
    backup, poller = back_up(site), Poller(fleet, fleet.tenant.at("site-001"))
    fleet.tenant.at(site.name).boot(site=site.name)
    poller.poll().expect(200)
    restore(site, backup)
    restored_at, reply = fleet.world.now, poller.poll(after_s=0)
    while reply.status == 200:
        assert fleet.world.now - restored_at < BOUND_S
        reply = poller.poll(after_s=gap_s)
    assert b"site-002 was restored" in reply.expect(400).body


def test_a_poller_is_refused_once_a_site_has_been_retired_with_its_servers(fleet):
    tenant = fleet.tenant.at("site-001")
    poller, of_zone = Poller(fleet, tenant), Poller(fleet, tenant, "availability_zone=site-002")
    tenant.boot(site="site-004")
    poller.poll().expect(200)
    retired = replace(fleet.groups["site-004"], retired=True)
    for node in (*fleet.nodes("site-001"), *fleet.nodes("region-01")):
        node.call(node.program.homes.topology.put, retired)
    assert b"retired" in poller.poll().expect(400).body
    of_zone.poll().expect(200)
    fleet.world.run_for(BOUND_S + 1)
    Poller(fleet, tenant).poll().expect(200)


@pytest.mark.parametrize("query", ["", "availability_zone=site-004"])
def test_a_poller_is_refused_by_an_endpoint_that_hears_of_a_retirement_first(fleet, query):
    tenant = fleet.tenant.at("site-001")
    poller = Poller(fleet, tenant, query)
    of_other_zone = Poller(fleet, tenant, "availability_zone=site-002")
    server_id = tenant.boot(site="site-004")
    poller.poll().expect(200)
    assert poller.seen == {server_id: "ACTIVE"}
    retired = replace(fleet.groups["site-004"], retired=True)
    for node in fleet.nodes("site-001"):
        node.call(node.program.homes.topology.put, retired)
    assert b"retired" in poller.poll().expect(400).body
    assert retired.number in fleet["region-01/node-1"].program.listing.index.copies
    of_other_zone.poll().expect(200)
    fleet.world.run_for(BOUND_S + 1)
    Poller(fleet, tenant, query).poll().expect(200)


@pytest.mark.parametrize("knows_of_outage", [True, False])
def test_no_server_stays_unknown_when_its_site_is_only_just_within_the_bound(
    fleet, knows_of_outage
):
    tenant = fleet.tenant.at("site-001")
    poller, idle = Poller(fleet, tenant), tenant.boot(site="site-004")
    fleet.world.run_for(20)
    fleet.cut("site-004")
    assert poller.poll(after_s=8).expect(200).headers["skerry-unavailable-sites"] == "1"
    assert poller.seen == {idle: "UNKNOWN"}
    # A push that was held up. Or a node whose copy was a little newer than its peer's all along.
    for node in fleet.nodes("region-01")[:2]:
        held, as_of = node.program.listing.index, node.runtime.clock.monotonic() - BOUND_S + 0.7
        copy = held.copies[fleet.groups["site-004"].number]
        if knows_of_outage:
            held.apply(msgspec.structs.replace(copy.watermark(), as_of=as_of))
        else:
            held.hold(copy, as_of)
    assert poller.poll(after_s=0).expect(200).headers["skerry-unavailable-sites"] == "0"
    assert poller.seen == {idle: "ACTIVE"}


@pytest.mark.parametrize("query", ["limit=2", "limit=3&sort_key=updated_at&sort_dir=asc", ""])
@pytest.mark.parametrize("page_bytes", [3000, 4 << 20])
def test_pages_of_changes_skip_nothing(fleet, monkeypatch, query, page_bytes):
    monkeypatch.setattr(search, "MAX_PAGE_BYTES", page_bytes)
    poller, expected = Poller(fleet, fleet.tenant.at("site-001"), query), {}
    for site in ["site-001", "site-002", "site-002"] * 3:
        expected[fleet.tenant.at(site).boot(site=site)] = "ACTIVE"
        expected[come_and_go(fleet.tenant, site)] = "DELETED"
    poller.poll().expect(200)
    assert poller.seen == expected


@pytest.mark.slow
def test_a_poll_of_more_deletions_than_a_site_keeps_is_whole_or_refused(make_fleet):
    fleet = make_fleet(sites=4, replicas=1, hosts=8, host_vcpus=128)
    tenant, gone = fleet.new_tenant("busy", instances=-1, cores=-1, ram=-1), set()
    there = tenant.at("site-003")
    prompt = [Poller(fleet, tenant.at(site)) for site in ("site-001", "site-003")]
    late = Poller(fleet, tenant.at("site-001"))
    while len(gone) <= deletions.MAX_KEPT:
        there.launch(site="site-003", min_count=500, max_count=500).expect(202)
        batch = [row["id"] for row in there.list("availability_zone=site-003").json["servers"]]
        for server_id in batch:
            there.destroy(server_id).expect(204)
        there.wait_for(batch[-1], "DELETED")
        gone.update(batch)
    for poller in prompt:
        poller.poll().expect(200)
        assert poller.seen == dict.fromkeys(gone, "DELETED")
    fleet.world.run_for(index.KEEP_GRAVES_S + 10)
    come_and_go(tenant, "site-003")
    assert b"deleted more" in late.poll().expect(400).body
