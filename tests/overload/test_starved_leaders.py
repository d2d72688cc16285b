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


def test_a_starved_leader_blames_its_disk_only_once_that_is_stuck(world):
    group = SimulatedGroup(world, kind="region")
    leader = group.leader()
    starve(world, group.nodes, 5)
    leader.drive.stalled_until = world.now + 60
    group.begin(leader, "add")
    starve(world, group.nodes, 7)
    assert group.status(leader).term == 2
    starve(world, group.nodes, 8)
    assert group.leader() is not leader
