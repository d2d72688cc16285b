"""A group goes on serving at every node that can reach a majority, whichever links are broken."""

from itertools import combinations
from random import Random

import pytest
from msgspec import Raw

from skerry.net.channel import encode
from skerry.net.routes import COME_AROUND, GO_AROUND, Delivered, Relayed
from skerry.runtime.errors import Forbidden
from skerry.store import compaction
from skerry.store.operations import HAND_OVER
from skerry.store.requests import READ, ReadRequest
from skerry.store.transfer import PIECE, PieceRequest
from tests.store.group import SimulatedGroup

kinds = pytest.mark.parametrize("kind", ["site", "region"])


@kinds
@pytest.mark.parametrize("voters", [3, 5])
@pytest.mark.parametrize("way", ["both", "to the leader", "from the leader"])
def test_a_follower_that_loses_only_its_leader_goes_on_serving(world, kind, voters, way):
    group = SimulatedGroup(world, voters, kind)
    leader, follower, *_ = group.roles()
    term = group.status(leader).term
    if way != "to the leader":
        world.internet.block([leader.name], [follower.name])
    if way != "from the leader":
        world.internet.block([follower.name], [leader.name])
    calls = []
    for _ in range(40):
        calls += [group.begin(node, name) for node in group.nodes for name in ("add", "get")]
        world.run_for(1)
    totals = [int(call.result() or 0) for call in calls]
    assert sorted(totals[::2]) == list(range(1, 40 * voters + 1))
    assert group.status(group.leader()).term == term + 1


@kinds
@pytest.mark.parametrize("fault", ["dead", "frozen", "deaf", "mute", "frozen now and then"])
def test_a_follower_that_nobody_reaches_moves_no_leader(world, kind, fault):
    group = SimulatedGroup(world, kind=kind)
    leader, follower, other = group.roles()
    term, others = group.status(leader).term, [leader.name, other.name]
    if fault == "dead":
        follower.kill()
    elif fault == "deaf":
        world.internet.block(others, [follower.name])
    elif fault == "mute":
        world.internet.block([follower.name], others)
    for _ in range(10):
        if "frozen" in fault:
            follower.pause()
        world.run_for(3)
        if fault == "frozen now and then":
            follower.resume()
            world.run_for(0.05)
    assert (group.leader(), group.status(leader).term) == (leader, term)


def test_a_leader_does_not_make_way_for_one_that_reaches_no_more(world):
    group = SimulatedGroup(world, 5)
    leader, first, *others = group.roles()
    term = group.status(leader).term
    world.internet.partition([leader.name], [first.name])
    world.internet.partition([others[0].name], [node.name for node in others[1:]])
    world.run_for(20)
    assert (group.leader(), group.status(leader).term) == (leader, term)


@pytest.mark.parametrize(("kind", "within_s"), [("site", 2.3), ("region", 4.0)])
def test_a_deaf_leader_is_replaced_before_it_would_step_down(world, kind, within_s):
    group = SimulatedGroup(world, kind=kind)
    group.do("add")
    leader, *followers = group.roles()
    world.internet.block([node.name for node in followers], [leader.name])
    assert group.begin(followers[0], "add").result(within_s=within_s) == b"2"


def test_a_follower_whose_links_come_back_one_by_one_moves_no_leader(world):
    group = SimulatedGroup(world, kind="region")
    leader, follower, _ = group.roles()
    term = group.status(leader).term
    group.isolate(follower)
    world.run_for(20)
    world.internet.heal()
    world.internet.partition([leader.name], [follower.name])
    world.run_for(4)
    world.internet.heal()
    group.settle()
    assert (group.leader(), group.status(leader).term) == (leader, term)


def strand(group, way="both"):
    """Parts a follower from its leader, where no voter reaches more than the leader does."""
    leader, first, *others = group.roles()
    internet = group.world.internet
    internet.partition([others[0].name], [node.name for node in others[1:]])
    if way != "to the leader":
        internet.block([leader.name], [first.name])
    if way != "from the leader":
        internet.block([first.name], [leader.name])
    return leader, first


def serve_everywhere(group, seconds):
    before, calls = int(group.do("get") or 0), []
    for _ in range(seconds):
        calls += [group.begin(node, name) for node in group.awake() for name in ("add", "get")]
        group.world.run_for(1)
    totals = [int(call.result() or 0) for call in calls]
    assert sorted(totals[::2]) == list(range(before + 1, before + len(calls) // 2 + 1))


def carrier_of(group, follower):
    return follower.program.rpc.carrier_for(group.status(follower).leader)


def test_a_follower_that_reaches_a_majority_serves_however_many_links_are_broken(world):
    group = SimulatedGroup(world, 5)
    leader, first, *others = group.roles()
    world.internet.partition([leader.name], [first.name])
    world.internet.partition([others[0].name], [node.name for node in others[1:]])
    world.run_for(20)
    assert group.do("add", via=first) == b"1"


@kinds
@pytest.mark.parametrize("way", ["both", "to the leader", "from the leader"])
def test_a_detour_fails_no_call_and_ends_with_the_fault(world, kind, way):
    group = SimulatedGroup(world, 5, kind)
    leader, first = strand(group, way)
    term = group.status(leader).term
    serve_everywhere(group, 45)
    assert carrier_of(group, first)
    world.internet.heal()
    serve_everywhere(group, 15)
    assert not carrier_of(group, first)
    assert group.status(group.leader()).term == term


@kinds
def test_a_link_that_breaks_soon_after_a_hand_over_fails_no_call(world, kind):
    group = SimulatedGroup(world, kind=kind)
    leader, follower, other = group.roles()
    world.internet.partition([leader.name], [follower.name])
    assert group.leader(besides=leader) is other
    world.internet.heal()
    world.run_for(5)
    group.ask(HAND_OVER, leader.name, other)
    assert group.leader(besides=other) is leader
    world.internet.partition([leader.name], [follower.name])
    serve_everywhere(group, 40)


@kinds
def test_a_detour_outlasts_its_carrier(world, kind):
    group = SimulatedGroup(world, 7, kind)
    leader, first, *others = group.roles()
    world.internet.partition([leader.name], [first.name])
    for node, neighbour in zip(others, others[1:] + others[:1], strict=True):
        world.internet.partition([node.name], [neighbour.name])
    serve_everywhere(group, 10)
    world.processes[carrier_of(group, first)].pause()
    serve_everywhere(group, 20)


def test_a_follower_that_is_far_behind_gets_its_snapshot_by_the_detour(world, monkeypatch):
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 4)
    group = SimulatedGroup(world, 5)
    leader, first = strand(group)
    first.pause()
    group.fill(50, via=leader)
    world.run_for(15)
    first.resume()
    world.run_for(10)
    assert first.runtime.counts["store_snapshots_installed"] == 1
    assert group.do("add", via=first) == b"1"
    group.settle()


def test_a_leader_does_not_live_on_its_detours(world):
    """If it did, `last` would be two detours away from it."""
    group = SimulatedGroup(world, 5)
    leader, carrier, middle, *last = group.roles()
    world.internet.partition([leader.name], [middle.name])
    world.internet.partition([carrier.name], [node.name for node in last])
    world.internet.partition([last[0].name], [last[1].name])
    world.internet.partition([middle.name], [node.name for node in last])
    world.run_for(10)
    assert carrier_of(group, middle) == carrier.name
    world.internet.heal()
    world.internet.partition([leader.name], [middle.name])
    world.internet.partition([leader.name, carrier.name], [node.name for node in last])
    world.run_for(15)
    assert group.do("add", via=last[0]) == b"1"


@kinds
@pytest.mark.parametrize("needs_snapshot", [False, True])
def test_the_only_node_that_reaches_a_majority_serves_though_it_was_behind(
    world, monkeypatch, kind, needs_snapshot
):
    if needs_snapshot:
        monkeypatch.setattr(compaction, "KEPT_ENTRIES", 4)
    group = SimulatedGroup(world, 5, kind)
    leader, hub, *others = group.roles()
    group.isolate(hub)
    group.fill(20, via=leader)
    group.do("add")
    world.run_for(40)
    world.internet.heal()
    leader.kill()
    for one, other in combinations(others, 2):
        world.internet.partition([one.name], [other.name])
    world.run_for(20)
    assert group.do("add", via=hub) == b"2"
    assert hub.runtime.counts["store_snapshots_installed"] == needs_snapshot


@pytest.mark.parametrize("seed", range(20))
def test_every_node_that_reaches_a_majority_serves_whichever_links_are_broken(world, seed):
    random = Random(seed)
    group = SimulatedGroup(world, random.choice([3, 5, 5, 7]), random.choice(["site", "region"]))
    for share in (0.2, 0.4, 0.6):
        world.internet.heal()
        for node in group.nodes:
            group.begin(node, "add")
        world.run_for(random.choice([0.001, 0.01, 0.1]))
        broken = [pair for pair in combinations(group.nodes, 2) if random.random() < share]
        for one, other in broken:
            world.internet.partition([one.name], [other.name])
        world.run_for(25)
        for node in group.nodes:
            if 2 * sum(node in pair for pair in broken) < len(group.nodes):
                assert group.do("add", via=node) == group.do("get", via=node)


def test_a_member_carries_nothing_but_replication_between_members(world):
    group = SimulatedGroup(world)
    leader, follower, other = group.roles()
    rpc, read = follower.program.rpc, Raw(encode(ReadRequest("get", b"n", 1.0)))
    piece = Raw(encode(PieceRequest(1, 0)))
    for method, request in [
        (COME_AROUND, Delivered(other.program.rpc.identity, READ.name, read)),
        (COME_AROUND, Delivered(group.operator.program.rpc.identity, PIECE.name, piece)),
        (GO_AROUND, Relayed("site-2/node-1", PIECE.name, piece, 1.0)),
    ]:
        with pytest.raises(Forbidden):
            follower.run(rpc.call(leader.name, method, request, 1.0))
