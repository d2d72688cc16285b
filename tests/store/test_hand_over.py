"""A hand-over under load ends with the chosen successor, and costs no second election."""

import pytest

from simulation.world import World
from skerry.store.operations import HAND_OVER
from tests.store.group import SimulatedGroup


@pytest.mark.parametrize("seed", range(12))
def test_writes_that_wait_for_company_do_not_cost_the_successor_its_election(seed):
    with World(seed) as world:
        group = SimulatedGroup(world)
        leader, _, lazy = group.roles()
        term = group.status(leader).term
        writes = [group.begin(via, "add") for via in group.nodes * 10]
        group.ask(HAND_OVER, lazy.name, leader)
        assert sorted(int(write.result()) for write in writes) == list(range(1, 31))
        assert (group.leader(), group.status(lazy).term) == (lazy, term + 1)


def test_a_parked_write_does_not_cost_the_successor_its_election(world):
    group = SimulatedGroup(world, kind="region")
    leader, successor, _ = group.roles()
    replica, term = group.replica(leader), group.status(leader).term
    waiting = group.begin(leader, "wait")
    group.do("put", b"open=yes")
    leadership = replica.raft.leadership
    leader.begin(replica.hand_over(successor.name))
    world.run_until(lambda: leadership.is_sealed)
    leader.call(leader.program.parked[0].retry)
    assert waiting.result() == b"1"
    world.run_for(10)
    assert (group.leader(), group.status(successor).term) == (successor, term + 1)


def test_a_parked_write_that_was_held_runs_once_the_hand_over_has_failed(world):
    group = SimulatedGroup(world, kind="region")
    leader, successor, _ = group.roles()
    replica = group.replica(leader)
    waiting = group.begin(leader, "wait")
    group.do("put", b"open=yes")
    leader.begin(replica.hand_over(successor.name))
    world.run_until(lambda: replica.raft.leadership.is_sealed)
    successor.kill()
    leader.call(leader.program.parked[0].retry)
    assert (waiting.result(), group.leader()) == (b"1", leader)
