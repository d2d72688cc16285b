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
