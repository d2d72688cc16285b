"""A group with slow disks keeps its leader, and can elect another."""

import pytest

from simulation.world import World
from tests.store.group import SimulatedGroup


def slow_down(group, nodes, sync_s):
    """With a write always under way."""
    for node in nodes:
        node.drive.sync_s = (sync_s, 1.25 * sync_s)

    def write():
        group.begin(group.operator, "add")
        group.world.after(0.5, write)

    write()


def leaders(group):
    return [node for node in group.awake() if group.replica(node).is_leader]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_s", [1.1, 1.5, 3])
def test_the_lead_does_not_move_from_one_slow_disk_to_another(seed, sync_s):
    """The first slow sync may pass for one disk's trouble."""
    with World(seed) as world:
        group = SimulatedGroup(world)
        slow_down(group, group.nodes, sync_s)
        world.run_for(30)
        term = group.status(leader := group.leader()).term
        world.run_for(60)
        assert (leaders(group), group.status(leader).term) == ([leader], term)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_s", [1.1, 1.5, 3])
def test_slow_disks_elect_a_leader(seed, sync_s):
    with World(seed) as world:
        group = SimulatedGroup(world)
        slow_down(group, group.nodes, sync_s)
        world.run_for(30)
        group.leader().kill()
        world.run_until(lambda: leaders(group), 20 * sync_s, "a leader")


def test_a_leader_still_leaves_a_disk_that_alone_is_slow(group):
    slow_down(group, [leader := group.leader()], 1.5)
    group.world.run_for(3)
    assert leaders(group) not in ([], [leader])


@pytest.mark.parametrize(("voters", "sync_s"), [(5, 2), (3, 7)])
def test_fast_disks_elect_a_leader_with_slow_ones_votes(world, voters, sync_s):
    group = SimulatedGroup(world, voters)
    leader, *followers = group.roles()
    slow_down(group, followers[: voters // 2], sync_s)
    world.run_for(30)
    leader.kill()
    world.run_until(lambda: leaders(group), 20 * sync_s, "a leader")


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("death", ["kill", "power_off"])
def test_slow_votes_cost_a_few_syncs_and_no_terms(seed, death):
    with World(seed) as world:
        group = SimulatedGroup(world, 5)
        leader, *followers = group.roles()
        slow_down(group, followers[:2], 0.7)
        world.run_for(10)
        term = group.status(leader).term
        getattr(leader, death)()
        world.run_until(lambda: leaders(group), 5, "a leader")
        assert group.status(group.leader()).term <= term + 2
