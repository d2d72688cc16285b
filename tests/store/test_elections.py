"""A group that can elect a leader does so soon, whoever else stands at the same moment."""

import pytest

from simulation.world import World
from tests.store.group import SimulatedGroup
from tests.store.test_races import Script


@pytest.mark.parametrize("rivals", ["ab", "ba"])
def test_two_replicas_that_stand_at_once_do_not_split_the_vote(rivals):
    script = Script("abc")
    for name in rivals:
        script.time_out(name)
    script.talk("ab")
    assert [script[name].state.term for name in "ab"] == [2, 2]
    assert sum(bool(script[name].leadership) for name in "ab") == 1


def test_a_rival_that_hears_nothing_holds_up_one_round_at_most():
    script = Script("abc")
    for _ in range(2):
        for name in "ca":
            script.now = script[name].deadline
            script[name].tick(script.now)
            script.step(name)
        script.talk("abc", delay=lambda _, to, message: to == "c")
    assert script["a"].leadership


@pytest.mark.parametrize("round_trip_s", [0.127, 0.25])
def test_a_far_flung_region_replaces_a_frozen_leader_before_it_refuses_anything(round_trip_s):
    with World(1) as world:
        world.internet.round_trip_s = lambda *_: round_trip_s
        group = SimulatedGroup(world, kind="region")
        for _ in range(40):
            leader = group.leader()
            world.run_for(3)
            began, term = world.now, group.status(leader).term
            leader.pause()
            assert group.status(group.leader()).term == term + 1
            assert world.now - began < group.replica(leader).raft.timing.leaderless_s
            leader.resume()
            group.settle()
