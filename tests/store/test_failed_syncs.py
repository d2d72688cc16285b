"""A sync that fails leaves bytes that can be read, and that no later sync will save."""

from simulation.world import World
from tests.store.group import SimulatedGroup


def test_what_a_replica_acknowledges_after_a_failed_sync_and_a_restart_survives_a_power_cut():
    group = SimulatedGroup(World(1))
    leader, follower, absent = group.roles()
    absent.kill()
    follower.drive.fails_syncs = True
    write = group.begin(leader, "put", b"k=acknowledged")
    group.world.run_until(lambda: group.status(follower).disk_trouble, 2, "a failed sync")
    follower.kill()
    follower.drive.fails_syncs = False
    follower.start()
    write.result()

    follower.power_off()
    assert any(b"acknowledged" in content for content in follower.drive.files.values())
    follower.start()
    group.world.run_until(lambda: follower.program, 2, "the replica to load")
    assert not group.status(follower).is_damaged
