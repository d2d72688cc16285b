"""An archive's files keep a whole archive through every fault of their disk."""

import pytest

from skerry.archive.files import ArchiveFiles, pieces_in
from skerry.archive.pieces import EMPTY, Label, Piece
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict


class Holder:
    def __init__(self, world):
        self.process = world.add(Identity("agent", "site", "host"), None).start()
        self.drive, self._serial = self.process.drive, 0
        self.open()

    def open(self):
        self.files = ArchiveFiles(self.process.runtime, self.process.disk, "archive-")
        self.process.run(self.files.open())

    def reboot(self):
        self.process.power_off()
        self.process.start()
        self.open()

    def piece(self, afresh=False, begins=False, ends=False):
        self._serial += 1
        last = EMPTY if afresh else self.files.stored
        follows, is_whole = None if afresh else last.id, last.is_whole or ends
        label = Label((1, self._serial), follows, afresh or begins, ends, is_whole)
        return Piece(label, b"", bytes([self._serial]) * 300)

    def store(self, **kind):
        self.process.run(self.files.store(piece := self.piece(**kind)))
        return piece.label

    def serials(self):
        files = (bytes(self.drive.files[name][:size]) for name, size in self.files.extents)
        return [piece.label.id[1] for file in files for piece in pieces_in(file)]


@pytest.fixture
def holder(world):
    holder = Holder(world)
    holder.store(afresh=True, ends=True)
    holder.store()
    return holder


def test_a_finished_sweep_replaces_all_before_it(holder):
    holder.store(begins=True)
    last = holder.store()
    holder.reboot()
    assert (holder.serials(), holder.files.stored) == ([1, 2, 3, 4], last)

    holder.store(begins=True)
    holder.store(ends=True)
    assert holder.serials() == [5, 6]
    assert len(holder.drive.files) == 1


@pytest.mark.parametrize("reboots", [False, True])
def test_a_fresh_start_leaves_the_whole_archive_until_it_is_whole_itself(holder, reboots):
    whole = holder.files.whole
    for _ in range(3):
        holder.store(afresh=True)
        holder.store()
        if reboots:
            holder.reboot()
        assert (holder.serials(), holder.files.whole) == ([1, 2], whole)
        assert len(holder.drive.files) <= 2

    holder.store(afresh=True)
    holder.store(ends=True)
    holder.reboot()
    assert holder.serials() == [9, 10]


def test_a_piece_that_does_not_follow_is_refused(holder):
    skipped = holder.piece()
    holder.store()
    with pytest.raises(Conflict):
        holder.process.run(holder.files.store(skipped))
    assert holder.serials() == [1, 2, 4]


def test_a_write_that_was_only_cached_is_synced_before_it_is_reported(holder):
    holder.drive.fails_syncs = True
    with pytest.raises(OSError, match="Input/output"):
        holder.store()
    holder.drive.fails_syncs = False
    holder.open()
    reported = holder.files.stored

    holder.reboot()
    assert holder.files.stored == reported
    assert holder.serials() == [1, 2, 3]


def test_damage_ends_the_archive_at_the_last_sound_piece(holder):
    holder.store()
    holder.store(begins=True)
    first = holder.drive.files[holder.files.extents[0].name]
    first[-10] ^= 1
    holder.reboot()
    assert holder.serials() == [1, 2]

    holder.store()
    holder.reboot()
    assert holder.serials() == [1, 2, 5]


def test_an_archive_on_a_disk_that_takes_no_write_can_still_be_read(holder):
    holder.drive.full = True
    with pytest.raises(OSError, match="No space"):
        holder.reboot()
    assert (holder.serials(), holder.files.stored) == ([1, 2], EMPTY)
