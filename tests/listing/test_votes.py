"""No region is needed for polls, and an index that may lack a notice lists everything."""

import math
from collections import Counter

import pytest

from skerry.listing.polling.omissions import Omissions, _Report
from skerry.listing.polling.voters import Electorate
from skerry.mapper import replace
from skerry.net.topology import Topology
from tests.listing.test_changes import (
    Poller,
    at,
    happenings_in_a_cut,
    restart,
)
from tests.listing.test_faults import index_nodes
from tests.listing.test_last_known import lose_uplink


def kill(fleet, *regions):
    for region in regions:
        for node in fleet.nodes(region):
            node.kill()


@pytest.mark.parametrize(("regions", "lost"), [(2, 1), (5, 2), (5, 4)])
def test_polls_stay_short_and_whole_without_the_first_regions(make_fleet, regions, lost):
    fleet = make_fleet(sites=4 * regions, regions=regions, replicas=1)
    here, far = f"site-{4 * regions:03}", "site-004"
    tenant = fleet.tenant.at(here)
    doomed, idle, _ = (tenant.boot(site=site) for site in (far, far, "site-001"))
    fleet.world.run_for(20)
    poller = Poller(fleet, tenant)
    kill(fleet, *list(fleet.regions)[:lost])
    for _ in range(3):
        poller.poll(after_s=15).expect(200)
    assert poller.latest == {}
    fleet.cut(far)
    tenant.at(far).destroy(doomed).expect(204)
    for _ in range(3):
        assert poller.poll(after_s=10).expect(200).headers["skerry-unavailable-sites"] == "1"
        assert poller.latest == {}
    fleet.heal()
    poller.poll(after_s=20).expect(200)
    assert poller.latest == {doomed: "DELETED", idle: "ACTIVE"}


def test_only_the_side_of_a_split_with_most_sites_answers(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1)
    few, most = ["site-001", "site-002", "site-003"], [f"site-00{n}" for n in range(4, 10)]
    doomed = fleet.tenant.at(few[0]).boot(site=few[0])
    fleet.world.run_for(20)
    pollers = [Poller(fleet, fleet.tenant.at(side[0])) for side in (few, most)]
    fleet.world.internet.partition(
        *([n for s in side for n in at(fleet, s)] for side in (few, most))
    )
    fleet.tenant.at(few[0]).destroy(doomed).expect(204)
    for _ in range(2):
        assert [poller.poll(after_s=10).status for poller in pollers] == [503, 200]
    kill(fleet, "region-02", "region-03")
    fleet.world.internet.heal()
    pollers[1].client = pollers[0].client
    pollers[1].poll(after_s=30).expect(200)
    assert pollers[1].seen == {doomed: "DELETED"}


def test_an_index_that_reaches_neither_its_peer_nor_most_sites_names_no_site(make_fleet):
    fleet = make_fleet(sites=5)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    poller.poll(after_s=10).expect(200)
    fleet.cut("site-002", "site-003", "site-005")
    poller.poll(after_s=10).expect(503)
    fleet.heal()
    fleet.cut("site-003")
    poller.poll(after_s=30).expect(200)
    for node in fleet.nodes("region-01"):
        node.drive.stalled_until = fleet.world.now + 200
    for _ in range(2):
        poller.poll(after_s=60).expect(200)


def test_one_poll_lists_everything_if_an_index_restarts_while_its_peers_are_lost(make_fleet):
    fleet = make_fleet(sites=5)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    happenings_in_a_cut(fleet, poller, "site-003")
    first, second, _ = fleet.nodes("region-01")
    second.kill()
    restart(first)
    seen = poller.seen
    poller.poll(after_s=20).expect(200)
    assert poller.latest.keys() == seen.keys()
    poller.poll(after_s=15).expect(200)
    assert poller.latest == {}


def test_an_index_learns_that_it_was_untold_after_a_power_cut_at_every_site(make_fleet):
    fleet = make_fleet(sites=5)
    first, second, third = fleet.nodes("region-01")
    idle = fleet.tenant.at("site-005").boot(site="site-005")
    fleet.world.run_for(40)
    second.pause()
    fleet.cut("site-005")
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    poller._since -= 100
    poller.poll(after_s=20).expect(200)
    assert poller.seen == {idle: "UNKNOWN"}
    nodes = [node for site in fleet.sites for node in fleet.nodes(site)]
    for node in (first, third, *nodes):
        node.power_off()
    fleet.heal()
    for node in nodes:
        node.start()
    fleet.world.run_for(60)
    second.resume()
    poller.poll(after_s=20).expect(200)
    assert poller.seen == {idle: "ACTIVE"}


@pytest.mark.parametrize("cut", [None, "site-005", "site-002"])
def test_a_poll_takes_as_long_as_a_page(make_fleet, cut):
    fleet = make_fleet(sites=5)
    tenant = fleet.tenant.at("site-004/node-1")
    fleet.world.run_for(60)
    poller = Poller(fleet, tenant)
    fleet.cut(*filter(None, [cut]))
    poller.poll(after_s=15).expect(200)

    def median_s(send):
        took = []
        for _ in range(41):
            fleet.world.run_for(0.9)
            began_at = fleet.world.now
            send().expect(200)
            took.append(fleet.world.now - began_at)
        return sorted(took)[20]

    assert median_s(lambda: poller.poll(after_s=0)) < 1.2 * median_s(tenant.list)


@pytest.mark.parametrize("fault", ["frozen", "unplugged"])
def test_an_index_that_was_away_makes_no_poll_list_a_sound_site_again(make_fleet, fault):
    fleet = make_fleet(sites=5)
    for site in ("site-004", "site-005"):
        fleet.tenant.at(site).boot(site=site)
    fleet.world.run_for(40)
    index = fleet["region-01/node-1"]
    index.pause() if fault == "frozen" else lose_uplink(fleet, index.name, "site-001")
    fleet.world.run_for(20)
    poller = Poller(fleet, fleet.tenant.at("site-002"))
    fleet.heal()
    index.resume()
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {}


def test_a_node_that_lacks_a_site_which_others_hear_makes_no_poll_long(make_fleet):
    fleet = make_fleet(sites=18, regions=9, replicas=1)
    fleet.tenant.at("site-018").boot(site="site-018")
    fleet.world.run_for(40)
    slow = fleet["region-01/node-1"].program.listing.collection.omissions
    slow.tend = lambda _, tend=slow.tend: tend({18: 0})
    poller = Poller(fleet, fleet.tenant.at("site-010"))
    for _ in range(2):
        poller.poll(after_s=8).expect(200)
    assert poller.seen == {}
    assert fleet["region-01/node-1"].call(slow.permitted, {18: 0}) == {}


def test_a_recall_is_asked_of_one_peer_and_only_after_a_restart(make_fleet, monkeypatch):
    async def counted(omissions, peer, request, serve=Omissions._serve_recall):
        asked[peer.name] += 1
        return await serve(omissions, peer, request)

    monkeypatch.setattr(Omissions, "_serve_recall", counted)
    asked, fleet = Counter(), make_fleet(sites=6, regions=2, replicas=1)
    idle = fleet.tenant.at("site-006").boot(site="site-006")
    fleet.world.run_for(20)
    poller = Poller(fleet, fleet.tenant.at("site-002"))
    fleet.cut("site-003")
    poller.poll(after_s=10).expect(200)
    indexes = [node for region in fleet.regions for node in index_nodes(fleet, region)]
    indexes[0].pause()
    fleet.world.run_for(20)
    asked.clear()
    indexes[0].resume()
    fleet.world.run_for(10)
    assert not asked
    for node in fleet.world.processes.values():
        if node.identity.role in ("site", "region") and node.identity.site != "site-003":
            restart(node)
            fleet.world.run_for(15)
    assert set(asked.values()) == {1}
    poller.poll().expect(200)
    assert idle not in poller.seen


def test_a_poller_loses_nothing_while_the_voters_change(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1)
    doomed, idle = (fleet.tenant.at(site).boot(site=site) for site in ("site-009", "site-005"))
    fleet.world.run_for(40)
    poller, seldom = (Poller(fleet, fleet.tenant.at("site-001")) for _ in range(2))
    fleet.cut("site-009")
    fleet.tenant.at("site-009").destroy(doomed).expect(204)
    poller.poll(after_s=10).expect(200)
    old = Electorate.of(Topology(fleet.groups.values()))
    region = fleet.groups["region-02"]
    members = (*region.members[:2], replace(region.members[2], awaits_promotion=True))
    fleet.groups[region.name] = region = replace(region, members=members, version=9)
    assert Electorate.of(Topology(fleet.groups.values())) != old
    for node in (node for name in fleet.groups for node in fleet.nodes(name)):
        node.call(node.program.homes.topology.put, region)
        poller.poll(after_s=0.5).expect(200)
    fleet.heal()
    poller.client = fleet.tenant.at("site-007")
    poller.poll(after_s=30).expect(200)
    seldom.poll().expect(200)
    assert poller.seen[doomed] == "DELETED"
    assert seldom.seen[doomed] == "DELETED" and idle not in seldom.seen


def test_a_gap_is_passed_though_the_voters_vouch_from_different_times(make_fleet):
    fleet = make_fleet(sites=3, replicas=1)
    fleet.world.run_for(10)
    node = fleet["region-01/node-1"]
    known = node.program.listing.collection.omissions
    (electorate,), begun = known._electorates, known._until + 10
    known._reports = {
        name: _Report(begun + n, begun + n + 0.5, electorate.digest, [(math.inf, {n: 1})])
        for n, name in enumerate(electorate.names)
    }
    node.call(known._learn_onward)
    assert known._since == known._until > begun


def test_an_idle_node_trusts_no_calm_that_a_peer_has_ended(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    fleet.world.run_for(45)
    node, peer = fleet["region-01/node-1"], fleet["region-02/node-1"]
    known, asking = (each.program.listing.collection.omissions for each in (node, peer))

    def left_out():
        now = node.runtime.clock.monotonic()
        return node.run(known.since(now - 5, now)), node.runtime.clock.monotonic() - now

    assert left_out() == ({}, 0)
    known._polled_at = -math.inf
    fleet.world.run_for(5)
    asking.tend = lambda _, tend=asking.tend: tend({6: 0})
    fleet.world.run_for(3)
    assert peer.call(asking.permitted, {6: 0}) == left_out()[0] == {6: 0}
