"""A data directory with a file that is not this replica's, or that the disk cannot read."""

import errno
import struct
import zlib

import pytest
from msgspec.structs import replace

from skerry.runtime.errors import Conflict, Invalid
from skerry.store.files import MAGIC
from skerry.store.frames import FrameWriter
from skerry.store.messages import Write
from tests.store.test_files import HISTORY, SNAPSHOT, SNAPSHOT_BYTES, Machine, entries


def of_another_group(name):
    if name.startswith("log"):
        writer = FrameWriter(b"saltsalt")
        return writer.header(MAGIC) + writer.frame("other")
    theirs = SNAPSHOT._replace(head=replace(SNAPSHOT.head, group="other"))
    return b"".join(theirs.pieces(b"saltsalt"))


def of_a_newer_version(_):
    header = SNAPSHOT_BYTES[:8] + struct.pack(">H", 2) + SNAPSHOT_BYTES[10:18]
    return header + struct.pack(">I", zlib.crc32(header))


@pytest.mark.parametrize("name", ["snapshot-1", "snapshot-2", "snapshot-0", "log-0", "log-2"])
@pytest.mark.parametrize(
    ("content", "error", "cause"),
    [(of_another_group, Conflict, "belongs to other,"), (of_a_newer_version, Invalid, "format 2")],
)
def test_a_strange_file_stops_the_replica_wherever_it_is(world, name, content, error, cause):
    machine = Machine(world)
    machine.node.drive.files[name] = bytearray(content(name))
    with pytest.raises(error, match=cause) as raised:
        machine.load()
    assert name in raised.value.message


def fail_reads(monkeypatch, machine, failing, code):
    read = type(machine.node.disk).read

    def read_or_fail(disk, name, *part):
        if name == failing:
            raise OSError(code, "It cannot be read")
        return read(disk, name, *part)

    monkeypatch.setattr(type(machine.node.disk), "read", read_or_fail)


@pytest.mark.parametrize("name", ["log-1", "snapshot-1"])
def test_an_unreadable_file_is_damage_and_counts_again_if_it_comes_back(world, monkeypatch, name):
    machine = Machine(world)
    fail_reads(monkeypatch, machine, name, errno.EIO)
    for _ in range(2):
        files = machine.files()
        loaded = machine.node.run(files.load())
        assert loaded.state.damaged and not loaded.state.epoch and not loaded.log.last
        machine.node.run(files.append(Write(loaded.state, 0, [], 0)))
    monkeypatch.undo()
    machine.node.boot_memory.content = None
    loaded = machine.load()
    assert loaded.state.damaged and not loaded.state.epoch
    assert (entries(loaded), loaded.snapshot) == (HISTORY[-1][1], SNAPSHOT)


@pytest.mark.parametrize("code", [errno.EACCES, errno.EMFILE])
def test_an_error_that_is_not_the_disks_is_no_damage(world, monkeypatch, code):
    machine = Machine(world)
    fail_reads(monkeypatch, machine, "log-1", code)
    with pytest.raises(OSError, match="cannot be read"):
        machine.load()
