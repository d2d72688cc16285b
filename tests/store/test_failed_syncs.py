"""A sync that fails leaves bytes that can be read, and that no later sync will save."""

from simulation.world import World
from skerry.runtime.release import FORMAT
from skerry.store.files import MAGIC
from skerry.store.frames import FrameReader
from tests.store.group import SimulatedGroup

HEADER_BYTES = 22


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


def test_a_header_whose_new_format_failed_to_sync_is_saved_by_the_next_process():
    group = SimulatedGroup(World(1))
    leader, follower, _ = group.roles()
    group.world.run_until(lambda: stated_format(follower) == FORMAT, 20, "the group's format")
    follower.kill()
    # As if the write that raised the format had failed: only the page cache has it.
    log = follower.drive.files["log-1"]
    raised = bytes(log[:HEADER_BYTES])
    log[:HEADER_BYTES] = FrameReader(MAGIC, bytes(log)).writer().header(MAGIC)
    follower.drive.write("log-1", 0, raised).has_failed = True

    follower.start()
    group.begin(leader, "put", b"k=v").result()
    group.world.run_for(2)
    follower.power_off()
    assert stated_format(follower) == FORMAT


def stated_format(node):
    return FrameReader(MAGIC, bytes(node.drive.files["log-1"])).version
