"""A leader that lacks CPU hands over only to a follower that would do better."""

from tests.store.test_replication import SimulatedGroup, starve


def test_a_follower_that_is_on_time_only_for_a_moment_is_handed_nothing(world):
    group = SimulatedGroup(world, kind="region")
    leader = group.leader()
    for _ in range(3):
        starve(world, group.nodes, 5)
        starve(world, [leader], 4)
    assert group.status(leader).term == 2
    starve(world, [leader], 10)
    assert group.leader() is not leader
