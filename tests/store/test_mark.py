"""The counterexample that verification/recovery/mark.pml found."""

from skerry.net.topology import Identity
from skerry.store.files import ReplicaFiles
from skerry.store.messages import HardState, Write

EPOCH = 7


def test_a_copy_with_an_unmarked_write_cannot_stand_in_for_a_later_vote(world):
    node = world.add(Identity("site", "g", "g/a")).start()

    def start():
        files = ReplicaFiles(node.runtime, node.disk, node.boot_memory, "g")
        return files, node.run(files.load()).state

    def write(files, voted_for):
        node.run(files.append(Write(HardState(2, voted_for, epoch=EPOCH), 0, [], 0)))

    files, _ = start()
    write(files, None)
    before, mark = node.drive.image(), node.boot_memory.content
    write(files, None)
    # As if the process had died between that sync and its mark.
    unmarked, node.boot_memory.content = node.drive.image(), mark

    node.drive.restore(before)
    files, state = start()
    assert state.epoch == EPOCH
    write(files, "g/b")

    node.drive.restore(unmarked)
    assert start()[1].epoch == 0
