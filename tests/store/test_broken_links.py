"""A group goes on serving at every node that can reach a majority, whichever link is broken."""

import pytest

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


@pytest.mark.xfail(strict=True, reason="no voter reaches more than the leader does")
def test_a_follower_that_reaches_a_majority_serves_however_many_links_are_broken(world):
    group = SimulatedGroup(world, 5)
    leader, first, *others = group.roles()
    world.internet.partition([leader.name], [first.name])
    world.internet.partition([others[0].name], [node.name for node in others[1:]])
    world.run_for(20)
    assert group.do("add", via=first) == b"1"
