"""An index node that falls behind its peers catches up, and does not list in their place meanwhile.

With six sites in two regions, region-01's nodes collect sites 1 to 3.
"""

import asyncio

import pytest

from skerry.listing.indexing.lateness import State
from skerry.listing.protocol import PULL, PUSH
from skerry.listing.streams import publisher

FAR_NODES = ("region-02/node-1", "region-02/node-2")
COLLECTOR = "region-01/node-2"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    fleet.tenant.at("site-003").boot(name="old")
    fleet.world.run_for(2)
    # Or they would collect the site themselves.
    fleet.world.internet.partition(["site-003/node-1"], FAR_NODES)
    return fleet


def names(fleet, at):
    return {server["name"] for server in fleet.tenant.at(at).list().expect(200).json["servers"]}


def withhold_rows(fleet, node, subscribers):
    """Its pushes to them are lost, and their pulls hang. Returns what undoes it."""
    rpc = fleet[node].program.homes.rpc
    send, serve_pull = rpc.send, fleet[node].program.listing.collection._publisher._transfers.serve
    subscribers = set(subscribers)

    async def hang(peer, pull):
        while peer.name in subscribers:
            await asyncio.sleep(0.1)
        return await serve_pull(peer, pull)

    def lose(member, method, message):
        if method is not PUSH or member not in subscribers:
            send(member, method, message)

    rpc.serve(PULL, hang, lambda _: True)
    rpc.send = lose
    return subscribers.clear


def test_node_that_its_collector_fails_takes_the_rows_from_another_peer(fleet):
    withhold_rows(fleet, COLLECTOR, FAR_NODES)
    for number in range(6):
        fleet.tenant.at("site-003").boot(name=f"new-{number}")
        fleet.world.run_for(12)
        assert f"new-{number}" in names(fleet, "site-006")


def test_node_that_cannot_fetch_what_its_peers_have_is_passed_over(fleet):
    for node in ("region-01/node-1", COLLECTOR):
        withhold_rows(fleet, node, FAR_NODES)
    fleet.tenant.at("site-003").boot(name="new")
    fleet.world.run_for(15)
    assert names(fleet, "site-006") == {"old", "new"}


def test_listing_is_refused_rather_than_lose_a_row_that_was_listed(fleet):
    undo = [withhold_rows(fleet, node, FAR_NODES) for node in ("region-01/node-1", COLLECTOR)]
    fleet.world.internet.partition(["site-006/node-1"], ["region-01/node-1", COLLECTOR])
    fleet.tenant.at("site-003").boot(name="new")
    fleet.world.run_for(2)
    assert names(fleet, "site-001") == {"old", "new"}
    fleet.world.run_for(20)
    assert b"catching up" in fleet.tenant.at("site-006").list().expect(503).body
    for restore in undo:
        restore()
    fleet.world.run_for(2)
    assert names(fleet, "site-006") == {"old", "new"}


def test_cut_site_lists_its_own_servers_while_its_index_node_is_catching_up(fleet):
    fleet.tenant.at("site-004").boot(name="own")
    for node in ("region-01/node-1", COLLECTOR):
        withhold_rows(fleet, node, FAR_NODES)
    fleet.tenant.at("site-003").boot(name="new")
    fleet.world.run_for(25)
    fleet.cut("site-004")
    body = fleet.tenant.at("site-004").list("freshness=true").expect(200).json
    assert fleet[FAR_NODES[0]].runtime.counts["listing_pages_withheld"] > 0
    statuses = {server["name"]: server["status"] for server in body["servers"]}
    assert statuses == {"own": "ACTIVE", "old": "UNKNOWN", "new": "UNKNOWN"}
    assert len(body["freshness"]["unavailable_sites"]) == 5


def test_node_lists_what_it_has_once_the_peers_that_knew_better_are_gone(fleet):
    for node in ("region-01/node-1", COLLECTOR):
        withhold_rows(fleet, node, FAR_NODES)
    fleet.tenant.at("site-003").boot(name="new")
    fleet.world.run_for(25)
    for site in fleet.sites[:3]:
        fleet.cut(site)
    fleet.world.run_for(20)
    assert names(fleet, "site-006") == {"old"}


def test_slow_subscriber_is_skipped_and_then_needs_only_one_push(fleet, monkeypatch):
    monkeypatch.setattr(publisher, "CONFIRM_EVERY_BYTES", 200)
    slow, tenant, pushes = fleet[FAR_NODES[0]], fleet.tenant.at("site-003"), []
    fleet.world.internet.tap = lambda sender, receiver, frame: (
        (sender.name, receiver.name) == (COLLECTOR, slow.name)
        and b"listing.push" in frame
        and pushes.append(frame)
    )
    slow.pause()
    for number in range(8):
        tenant.launch(name=f"new-{number}").expect(202)
        fleet.world.run_for(0.3)
    assert len(pushes) <= 3
    slow.resume()
    fleet.world.run_for(1.5)
    assert len(slow.program.listing.index) == 9
    assert slow.runtime.counts["listing_pulls"] == 0


def whole_pulls(nodes):
    return sum(node.runtime.counts["listing_whole_pulls"] for node in nodes)


def test_collector_that_moves_to_another_replica_fetches_only_what_changed(make_fleet):
    fleet = make_fleet()
    feeder, tenant = fleet["site-003/node-1"], fleet.tenant.at("site-003/node-3")
    doomed = tenant.boot()
    tenant.list().expect(200)
    for _ in range(5):
        tenant.boot(name="kept")
    fleet.world.run_for(2)
    indexes = fleet.nodes("region-01")[:2]
    before = whole_pulls(indexes)
    feeder.program.listing._publisher.publish = lambda *_: None
    tenant.destroy(doomed).expect(204)
    fleet.world.run_for(4)
    assert names(fleet, "site-001") == {"kept"}
    assert whole_pulls(indexes) == before


@pytest.mark.parametrize("are_all_behind", [False, True])
def test_server_whose_home_is_silent_is_shown_by_an_index_that_has_it(fleet, are_all_behind):
    for node in ("region-01/node-1", COLLECTOR):
        withhold_rows(fleet, node, FAR_NODES)
        state = State.BEHIND if are_all_behind else State.LEVEL
        fleet[node].program.listing.collection.lateness.state = lambda *_, state=state: state
    server_id = fleet.tenant.at("site-003").boot(name="new")
    fleet.world.run_for(1)
    fleet.cut("site-003")
    shown = fleet.tenant.at("site-006").show(server_id).expect(200).server
    assert (shown["name"], shown["status"]) == ("new", "UNKNOWN")


@pytest.mark.parametrize("feeder_leads", [False, True])
def test_server_launched_just_before_its_leader_died_has_a_last_known_row(make_fleet, feeder_leads):
    fleet = make_fleet(sites=6, regions=2)
    home = next(s for s in fleet.sites[:5] if fleet.leader(s).name.endswith("1") == feeder_leads)
    leader = fleet.leader(home)
    server_id = fleet.tenant.at(leader.name).launch().expect(202).server["id"]
    fleet.world.run_for(0.17)
    leader.kill()
    fleet.world.run_for(3.5)
    fleet["site-006/node-1"].pause()
    fleet.world.internet.partition(["site-006/node-2"], [n.name for n in fleet.nodes(home)])
    for node in fleet.nodes(home):
        if node is not leader:
            node.pause()
    shown = fleet.tenant.at("site-006/node-2").show(server_id).expect(200).server
    assert shown["status"] == "UNKNOWN"


@pytest.mark.parametrize("outage", ["restart", "freeze"])
def test_index_that_is_just_back_names_no_site_that_its_neighbour_has(fleet, outage):
    node = fleet[FAR_NODES[0]]
    fleet.world.run_for(15)
    assert names(fleet, "site-006") == {"old"}
    if outage == "restart":
        node.kill()
        node.start()
    else:
        node.pause()
    fleet.world.run_for(2.5)
    node.resume()
    for peer in ("region-01/node-1", COLLECTOR):
        withhold_rows(fleet, peer, [node.name])
    withhold_rows(fleet, FAR_NODES[1], [node.name])
    for _ in range(16):
        fleet.tenant.at("site-003").launch().expect(202)
        fleet.world.run_for(0.5)
        fleet.tenant.at("site-006").list("complete=true").expect(200)
