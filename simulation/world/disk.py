"""A disk that is slow, fills up, tears writes, rots and goes back in time when told to.

A write lands in the page cache at once and is durable only when its call returns. So a killed
process leaves its unfinished writes readable, and a later power cut may still take them away.
As on Linux, a sync that fails leaves its bytes in the cache and marks them clean: they can be read,
no later sync saves them, and only writing them again does.
"""

import asyncio
import errno
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from simulation.world.loop import Loop

# Far smaller than a real sector, so that the short records of a simulation tear too.
SECTOR_BYTES = 64

DiskImage = dict[str, bytes]


@dataclass(eq=False)
class _UnsyncedWrite:
    name: str
    offset: int
    # What the medium holds there, which is shorter than `length` if the file ends sooner.
    before: bytearray
    length: int
    has_failed: bool = False


class Drive:
    """The medium, which outlives processes. Faults are applied here."""

    def __init__(self, chance: random.Random) -> None:
        self.files: dict[str, bytearray] = {}
        self.sync_s = (0.0002, 0.002)
        self.full = False
        self.fails_syncs = False
        self.stalled_until = 0.0
        self.syncs = 0
        self.was_tampered_with = False
        self.on_write: Callable[[], None] | None = None
        self.chance = chance
        self._unsynced: list[_UnsyncedWrite] = []

    @property
    def has_failed_writes(self) -> bool:
        return any(write.has_failed for write in self._unsynced)

    def image(self) -> DiskImage:
        """What a backup taken now would hold."""
        return {name: bytes(content) for name, content in self.files.items()}

    def restore(self, image: DiskImage) -> None:
        self.files = {name: bytearray(content) for name, content in image.items()}
        self.was_tampered_with = True
        self._unsynced.clear()

    def wipe(self) -> None:
        self.restore({})

    def corrupt(self) -> None:
        """Flip one bit in the written part of one file."""
        used = {name: len(content.rstrip(b"\0")) for name, content in sorted(self.files.items())}
        names = [name for name, length in used.items() if length]
        if names:
            self.was_tampered_with = True
            name = self.chance.choice(names)
            self.files[name][self.chance.randrange(used[name])] ^= 1 << self.chance.randrange(8)

    def holds_durably(self, data: bytes) -> bool:
        """Whether these bytes are in some file, and would still be after a power cut."""
        # The newest file first, as it nearly always has them and the others may be large.
        for name, content in reversed(self.files.items()):
            ends = (
                write.offset
                for write in self._unsynced
                # Writing the same bytes again puts none of them at risk.
                if write.name == name
                and write.before != content[write.offset : write.offset + write.length]
            )
            if content.rfind(data, 0, min(ends, default=len(content))) >= 0:
                return True
        return False

    def lose_power(self) -> None:
        """Each unsynced write is kept, lost, cut short, or kept in scattered sectors."""
        for write in reversed(self._unsynced):
            content = self.files[write.name]
            written = content[write.offset : write.offset + write.length]
            surviving = [] if write.has_failed else self._surviving_sectors(write.length)
            is_last = write.offset + write.length >= len(content)
            before = write.before if is_last else write.before.ljust(write.length, b"\0")
            content[write.offset : write.offset + write.length] = before
            for start in surviving:
                _overwrite(content, write.offset + start, written[start : start + SECTOR_BYTES])
        self._unsynced.clear()

    def _surviving_sectors(self, length: int) -> list[int]:
        sectors = list(range(0, length, SECTOR_BYTES))
        kept = self.chance.choice((0, len(sectors), self.chance.randint(0, len(sectors)), None))
        if kept is None:
            return [start for start in sectors if self.chance.random() < 0.5]
        return sectors[:kept]

    def write(self, name: str, offset: int, data: bytes) -> _UnsyncedWrite:
        content = self.file(name)
        write = _UnsyncedWrite(name, offset, content[offset : offset + len(data)], len(data))
        self._unsynced.append(write)
        _overwrite(content, offset, data)
        if self.on_write is not None:
            self.on_write()
        return write

    def sync(self, write: _UnsyncedWrite) -> None:
        """Like O_DSYNC, it saves this write's own bytes and no others."""
        self.syncs += 1
        content = self.file(write.name)
        for other in [other for other in self._unsynced if other.name == write.name]:
            end = other.offset + other.length
            start, stop = max(other.offset, write.offset), min(end, write.offset + write.length)
            if start < stop:
                _overwrite(other.before, start - other.offset, content[start:stop])
            if other.before == content[other.offset : end]:
                self._unsynced.remove(other)

    def unlink(self, name: str) -> None:
        self.syncs += 1
        self._unsynced = [write for write in self._unsynced if write.name != name]
        self.files.pop(name, None)

    def file(self, name: str) -> bytearray:
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
        return self.files[name]


def _overwrite(content: bytearray, offset: int, data: bytes | bytearray) -> None:
    if len(content) < offset:
        content.extend(bytes(offset - len(content)))
    content[offset : offset + len(data)] = data


class SimulatedDisk:
    """One process's view of a drive."""

    def __init__(self, drive: Drive, loop: Loop) -> None:
        self._drive = drive
        self._loop = loop

    def names(self) -> asyncio.Future[list[str]]:
        return self._later(lambda: sorted(self._drive.files))

    def read(self, name: str, offset: int = 0, length: int | None = None) -> asyncio.Future[bytes]:
        end = None if length is None else offset + length
        return self._later(lambda: bytes(self._drive.file(name)[offset:end]))

    def write_synced(self, name: str, offset: int, data: bytes) -> asyncio.Future[None]:
        drive = self._drive
        is_full, write = drive.full, None
        if self._loop.alive and name in drive.files:
            part = data[: drive.chance.randint(0, len(data))] if is_full else data
            write = drive.write(name, offset, part)

        def finish() -> None:
            if write is None or name not in drive.files:
                raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
            if is_full:
                raise _no_space(name)
            if drive.fails_syncs:
                write.has_failed = True
                raise OSError(errno.EIO, "Input/output error", name)
            drive.sync(write)

        return self._later(finish)

    def replace(self, name: str, chunks: Iterable[bytes]) -> asyncio.Future[None]:
        drive = self._drive

        def finish() -> None:
            # A real disk consumes the chunks on a thread, some time after the call.
            content = bytearray().join(chunks)
            if drive.full:
                raise _no_space(name)
            if drive.fails_syncs:
                raise OSError(errno.EIO, "Input/output error", name)
            drive.unlink(name)
            drive.files[name] = content

        return self._later(finish)

    def remove(self, name: str) -> asyncio.Future[None]:
        return self._later(lambda: self._drive.unlink(name))

    def _later(self, operation: Callable[[], Any]) -> asyncio.Future[Any]:
        """Take effect after the drive's delay, and tell the process a moment after that."""
        loop, drive = self._loop, self._drive
        future = loop.create_future()

        def take_effect() -> None:
            if not loop.alive:
                return
            try:
                loop.after(0.00001, _settle, future, future.set_result, operation())
            except OSError as error:
                loop.after(0.00001, _settle, future, future.set_exception, error)

        if loop.alive:
            stall_s = max(0.0, drive.stalled_until - loop.timeline.now)
            loop.timeline.after(stall_s + drive.chance.uniform(*drive.sync_s), take_effect)
        return future


def _settle(future: asyncio.Future[Any], setter: Callable[[Any], None], outcome: object) -> None:
    if not future.done():
        setter(outcome)


def _no_space(name: str) -> OSError:
    return OSError(errno.ENOSPC, "No space left on device", name)


class SimulatedBootMemory:
    def __init__(self) -> None:
        self.content: bytes | None = None
        self._parts: dict[int, SimulatedBootMemory] = {}

    def part(self, number: int) -> "SimulatedBootMemory":
        return self._parts.setdefault(number, SimulatedBootMemory())

    def copy(self) -> "SimulatedBootMemory":
        other = SimulatedBootMemory()
        other.content = self.content
        other._parts = {number: part.copy() for number, part in self._parts.items()}
        return other

    def read(self) -> bytes | None:
        return self.content

    def write(self, data: bytes) -> None:
        self.content = data
