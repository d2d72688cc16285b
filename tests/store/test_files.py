"""The log and snapshot parsers: whatever the bytes, they give a state that once was, or none."""

import asyncio
import errno
import struct
import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from simulation.world import World
from skerry.net.topology import Identity
from skerry.runtime import real_runtime
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.runtime.errors import Conflict, Invalid
from skerry.store.files import MAGIC, ReplicaFiles
from skerry.store.frames import Damaged, FrameWriter
from skerry.store.messages import Base, Config, Entry, HardState, Write
from skerry.store.snapshot import Snapshot, SnapshotHead, read_snapshot

EPOCH = 7
BASE = Base(10, 1, Config(("g/a", "g/b", "g/c")))
SNAPSHOT = Snapshot(SnapshotHead("g", BASE, 1, 0, 2), {b"t\0a": b"1", b"t\0b": b"2"})
SNAPSHOT_BYTES = b"".join(SNAPSHOT.pieces(b"saltsalt"))
A, B, C, D = Entry(1, b"a" * 40), Entry(1, b"b" * 40), Entry(2, b"c" * 40), Entry(2, b"d" * 40)
# Each write, and the entries that the log holds after it. The third replaces B.
HISTORY = [
    (Write(HardState(1, epoch=EPOCH), 10, [A], 10, BASE), [A]),
    (Write(HardState(1, epoch=EPOCH), 11, [B], 11), [A, B]),
    (Write(HardState(2, "g/b", epoch=EPOCH), 11, [C], 11), [A, C]),
    (Write(HardState(2, "g/b", epoch=EPOCH), 12, [D], 13), [A, C, D]),
]


class Machine:
    def __init__(self, world, writes=4):
        self.node = world.add(Identity("site", "g", "g/a")).start()
        files = self.files()
        self.node.run(files.prepare([SNAPSHOT_BYTES]))
        self.ends = []
        for write, _ in HISTORY[:writes]:
            self.node.run(files.append(write))
            self.ends.append(files.log_bytes)
        self.log = self.node.drive.files["log-1"]

    def files(self, group="g"):
        return ReplicaFiles(self.node.runtime, self.node.disk, self.node.boot_memory, group)

    def load(self):
        return self.node.run(self.files().load())


def entries(loaded):
    return loaded.log.entries_after(loaded.log.base.index)


def assert_whole_or_distrusted(loaded):
    if loaded.state.epoch:
        assert (entries(loaded), loaded.state) == (HISTORY[-1][1], HISTORY[-1][0].state)
    if loaded.log.last:
        assert loaded.snapshot == SNAPSHOT
        assert entries(loaded) in [log for _, log in HISTORY]
    if entries(loaded) != HISTORY[-1][1]:
        assert loaded.state.damaged


def test_an_intact_disk_with_its_mark_is_trusted(world):
    loaded = Machine(world).load()
    assert (loaded.state.epoch, loaded.log.commit, entries(loaded)) == (EPOCH, 13, [A, C, D])


def test_an_intact_disk_without_its_mark_is_neither_trusted_nor_called_damaged(world):
    machine = Machine(world)
    machine.node.boot_memory.content = None
    state = machine.load().state
    assert (state.epoch, state.damaged) == (0, False)


@pytest.mark.parametrize("name", ["log-1", "snapshot-1"])
def test_a_flipped_bit_anywhere_is_noticed(world, name):
    machine = Machine(world)
    content = machine.node.drive.files[name]
    for offset in range(machine.ends[-1] if name == "log-1" else len(content)):
        content[offset] ^= 1 << offset % 8
        loaded = machine.load()
        assert loaded.state.damaged and not loaded.state.epoch
        assert_whole_or_distrusted(loaded)
        content[offset] ^= 1 << offset % 8


def test_a_write_torn_at_any_byte_is_dropped_and_the_log_goes_on(world):
    whole = Machine(world)
    start, end = whole.ends[-2:]
    for cut in range(start, end):
        with World(1) as other:
            machine = Machine(other, writes=3)
            machine.log[start:cut] = whole.log[start:cut]
            files = machine.files()
            loaded = machine.node.run(files.load())
            assert (loaded.state.epoch, entries(loaded)) == (EPOCH, [A, C])
            machine.node.run(files.append(Write(loaded.state, 12, [Entry(2)], 12)))
            loaded = machine.load()
            assert (loaded.state.epoch, entries(loaded)) == (EPOCH, [A, C, Entry(2)])


def test_writes_beyond_a_damaged_one_show_the_damage_and_never_come_back(world):
    machine = Machine(world)
    machine.node.boot_memory.content = None
    machine.log[machine.ends[0] + 30] ^= 1
    files = machine.files()
    loaded = machine.node.run(files.load())
    assert loaded.state.damaged and entries(loaded) == [A]
    same_size = Entry(1, b"x" * 40)
    machine.node.run(files.append(Write(HardState(1, epoch=EPOCH), 11, [same_size], 11)))
    loaded = machine.load()
    assert not loaded.state.damaged and entries(loaded) == [A, same_size]


splices = st.lists(
    st.tuples(
        st.integers(0, 600), st.integers(0, 200), st.binary(max_size=30) | st.integers(0, 600)
    ),
    min_size=1,
    max_size=3,
)


def splice(content, edits):
    for at, length, source in edits:
        piece = source if isinstance(source, bytes) else content[source : source + length]
        content[at : at + length] = piece


@given(st.sampled_from(["log-1", "snapshot-1"]), splices)
@settings(max_examples=300, deadline=None)
def test_mangled_files_load_whole_or_distrusted(name, edits):
    with World(1) as world:
        machine = Machine(world)
        splice(machine.node.drive.files[name], edits)
        assert_whole_or_distrusted(machine.load())


@given(splices)
@settings(max_examples=300, deadline=None)
def test_a_mangled_backup_is_refused(edits):
    content = bytearray(SNAPSHOT_BYTES)
    splice(content, edits)
    if content != SNAPSHOT_BYTES:
        with pytest.raises(Damaged):
            read_snapshot(bytes(content))


small = st.integers(-1, 14)
junk = st.recursive(st.none() | small | st.binary(max_size=3), lambda s: st.lists(s, max_size=5))
logs = st.lists(st.tuples(small), max_size=3)
bases = st.none() | st.tuples(small, small)


@given(st.lists(junk | st.tuples(small, st.tuples(st.just(()), small, logs, small, bases))))
@settings(max_examples=300, deadline=None)
def test_nonsense_under_valid_checksums_loads_as_a_distrusted_log(records):
    writer = FrameWriter(b"saltsalt")
    content = writer.header(MAGIC) + b"".join(map(writer.frame, ["g", *records]))
    with World(1) as world:
        machine = Machine(world)
        machine.log[:] = content
        state, log, _ = machine.load()
        assert not state.epoch and log.base.index <= log.commit <= log.last


def test_a_newer_format_is_refused_and_left_alone(world):
    machine = Machine(world)
    machine.log[8:10] = struct.pack(">H", 2)
    machine.log[18:22] = struct.pack(">I", zlib.crc32(machine.log[:18]))
    with pytest.raises(Invalid, match="has format 2"):
        machine.load()


def test_another_groups_directory_is_refused(world):
    machine = Machine(world)
    with pytest.raises(Conflict, match="belongs to g,"):
        machine.node.run(machine.files("other").load())


def test_real_files_survive_a_restart_and_are_private(tmp_path):
    def files():
        mark = FileBootMemory(tmp_path / "mark")
        return ReplicaFiles(real_runtime(), DirectoryDisk(tmp_path / "data"), mark, "g")

    async def write_and_load():
        first = files()
        await first.append(Write(HardState(), 0, [], 0))
        await first.prepare([SNAPSHOT_BYTES])
        for write, _ in HISTORY:
            await first.append(write)
        await first.remove_other_generations()
        return await files().load()

    loaded = asyncio.run(write_and_load())
    assert (loaded.state.epoch, entries(loaded), loaded.snapshot) == (EPOCH, [A, C, D], SNAPSHOT)
    modes = {path.name: path.stat().st_mode & 0o777 for path in (tmp_path / "data").iterdir()}
    assert modes == {"log-2": 0o600, "snapshot-2": 0o600}


def test_a_failed_replacement_leaves_the_old_file_and_nothing_else(tmp_path):
    def chunks():
        yield b"new"
        raise OSError(28, "No space left on device")

    async def attempt():
        disk = DirectoryDisk(tmp_path)
        await disk.replace("file", [b"old"])
        with pytest.raises(OSError, match="No space"):
            await disk.replace("file", chunks())
        with pytest.raises(FileNotFoundError):
            await disk.write_synced("absent", 0, b"x")
        return await disk.names(), await disk.read("file")

    assert asyncio.run(attempt()) == (["file"], b"old")


def test_real_writes_end_in_order_and_one_that_fails_spoils_no_other(tmp_path):
    (tmp_path / "full").symlink_to("/dev/full")

    async def attempt():
        disk = DirectoryDisk(tmp_path)
        await disk.replace("file", [b"......"])
        wanted = [("file", 0, b"aaaa"), ("full", 0, b"x"), ("file", 1, b"bb"), ("file", 2, b"c")]
        writes = [disk.write_synced(*write) for write in wanted]
        writes.pop(2).cancel()
        endings = await asyncio.gather(*writes, return_exceptions=True)
        await disk.replace("file", [await disk.read("file")])
        await disk.write_synced("file", 5, b"d")
        return [ending and ending.errno for ending in endings], await disk.read("file")

    assert asyncio.run(attempt()) == ([None, errno.ENOSPC, None], b"abca.d")


def test_a_mark_from_another_boot_is_no_mark(tmp_path):
    path = tmp_path / "mark"
    FileBootMemory(path).write(b"mark")
    assert FileBootMemory(path).read() == b"mark"
    path.write_bytes(b"-" + path.read_bytes()[1:])
    assert FileBootMemory(path).read() is None
