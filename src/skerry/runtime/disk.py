"""A replica's files, and the memory that outlives its process but not the boot."""

import asyncio
import copy
import os
import threading
import weakref
from collections import deque
from collections.abc import Awaitable, Iterable
from pathlib import Path
from typing import Protocol

from skerry.native import Syncer
from skerry.runtime.prompt import Prompt

PARTIAL_SUFFIX = ".partial"
# A large file is synced as it grows, or its one final sync would hold up the log's for as long.
SYNC_EVERY_BYTES = 4 << 20
MAX_MARK_BYTES = 64
MAX_OPEN_FILES = 32
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class Disk(Protocol):
    """One flat directory. No call blocks the event loop, and failures are OSError."""

    def names(self) -> Awaitable[list[str]]: ...

    def read(self, name: str, offset: int = 0, length: int | None = None) -> Awaitable[bytes]: ...

    def write_synced(self, name: str, offset: int, data: bytes) -> asyncio.Future[None]:
        """Write into an existing file and sync it. A crash before the end may tear the write.

        Only these bytes are synced. Those of a write that failed or never returned can be read
        back from the page cache, but are not durable until they are written again.
        """

    def replace(self, name: str, chunks: Iterable[bytes]) -> Awaitable[None]:
        """Create or replace a whole file, durably and atomically."""

    def remove(self, name: str) -> Awaitable[None]: ...


class BootMemory(Protocol):
    """A few bytes outside the data directory that survive a restart but not a reboot."""

    def read(self) -> bytes | None: ...

    def write(self, data: bytes) -> None: ...

    def part(self, number: int) -> "BootMemory":
        """As many bytes again, for each number from 1 on."""


class PrefixedDisk:
    """Those files of a disk whose names begin in one way."""

    def __init__(self, disk: Disk, prefix: str) -> None:
        self._disk, self._prefix = disk, prefix

    async def names(self) -> list[str]:
        names, prefix = await self._disk.names(), self._prefix
        return [name.removeprefix(prefix) for name in names if name.startswith(prefix)]

    def read(self, name: str, offset: int = 0, length: int | None = None) -> Awaitable[bytes]:
        return self._disk.read(self._prefix + name, offset, length)

    def write_synced(self, name: str, offset: int, data: bytes) -> asyncio.Future[None]:
        return self._disk.write_synced(self._prefix + name, offset, data)

    def replace(self, name: str, chunks: Iterable[bytes]) -> Awaitable[None]:
        return self._disk.replace(self._prefix + name, chunks)

    def remove(self, name: str) -> Awaitable[None]:
        return self._disk.remove(self._prefix + name)


class DirectoryDisk:
    """Synced writes have a thread of their own, so they never queue behind slower work."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self._path.parent)
        self._prefix = os.fsencode(self._path) + b"/"
        # The first is under way.
        self._writes: deque[tuple[str, int, bytes, asyncio.Future[None]]] = deque()
        self._syncer: Syncer | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._open: dict[str, int] = {}
        _close_when_dropped(self, self._open.values())
        # One at a time, so that any partial file that the first one finds is a crash's leftover.
        self._replacing, self._is_swept = threading.Lock(), False

    async def names(self) -> list[str]:
        return await asyncio.to_thread(os.listdir, self._path)

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        return await asyncio.to_thread(self._read, name, offset, length)

    def write_synced(self, name: str, offset: int, data: bytes) -> asyncio.Future[None]:
        loop, syncer = asyncio.get_running_loop(), self._syncer or Syncer()
        if loop is not self._loop:
            self._loop, self._syncer = loop, syncer
            loop.add_reader(syncer.events, self._end_write, syncer)
        done: Prompt[None] = Prompt()
        self._writes.append((name, offset, data, done))
        if len(self._writes) == 1:
            self._start_write(syncer)
        return done

    async def replace(self, name: str, chunks: Iterable[bytes]) -> None:
        def replace_in_turn() -> None:
            with self._replacing:
                self._replace(name, chunks)

        await asyncio.to_thread(replace_in_turn)

    async def remove(self, name: str) -> None:
        await asyncio.to_thread(self._remove, name)

    def _read(self, name: str, offset: int, length: int | None) -> bytes:
        with (self._path / name).open("rb") as file:
            file.seek(offset)
            return file.read(length)

    def _start_write(self, syncer: Syncer) -> None:
        name, offset, data, _ = self._writes[0]
        syncer.start(self._prefix + name.encode(), self._open.get(name, -1), offset, data)

    def _end_write(self, syncer: Syncer) -> None:
        if (ending := syncer.finish()) is None:
            return
        (name, _, _, done), (descriptor, error) = self._writes.popleft(), ending
        if descriptor >= 0:
            self._open[name] = descriptor
            if len(self._open) > MAX_OPEN_FILES:
                self._close(next(iter(self._open.copy())))
        if self._writes:
            self._start_write(syncer)
        if done.done():
            return
        if error:
            done.set_exception(OSError(error, os.strerror(error), name))
        else:
            done.set_result(None)

    def _replace(self, name: str, chunks: Iterable[bytes]) -> None:
        for leftover in () if self._is_swept else self._path.glob(f"*{PARTIAL_SUFFIX}"):
            leftover.unlink()
        self._is_swept = True
        partial = self._path / (name + PARTIAL_SUFFIX)
        try:
            with open(partial, "wb", opener=private_opener) as file:
                unsynced = 0
                for chunk in chunks:
                    unsynced += file.write(chunk)
                    if unsynced >= SYNC_EVERY_BYTES:
                        os.fdatasync(file.fileno())
                        unsynced = 0
                file.flush()
                os.fsync(file.fileno())
            partial.replace(self._path / name)
        finally:
            partial.unlink(missing_ok=True)
        self._close(name)
        sync_directory(self._path)

    def _remove(self, name: str) -> None:
        self._close(name)
        (self._path / name).unlink(missing_ok=True)

    def _close(self, name: str) -> None:
        if (descriptor := self._open.pop(name, None)) is not None:
            os.close(descriptor)


class FileBootMemory:
    """A file that is never synced, best on a tmpfs. It names its boot, so any place is safe."""

    _whole: "FileBootMemory"

    def __init__(self, path: Path | str) -> None:
        Path(path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._descriptor = private_opener(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW)
        _close_when_dropped(self, [self._descriptor])
        # Where the system does not name its boots, no mark outlives its process.
        self._boot = BOOT_ID.read_bytes() if BOOT_ID.exists() else os.urandom(16)
        self._offset, self._size = 0, len(self._boot) + 1 + MAX_MARK_BYTES

    def part(self, number: int) -> "FileBootMemory":
        part = copy.copy(self)
        part._offset, part._whole = number * self._size, self  # Which keeps the file open.
        return part

    def read(self) -> bytes | None:
        stored = os.pread(self._descriptor, self._size, self._offset)
        boot, mark = stored[: len(self._boot)], stored[len(self._boot) :]
        return mark[1 : 1 + mark[0]] if boot == self._boot and mark else None

    def write(self, data: bytes) -> None:
        os.pwrite(self._descriptor, self._boot + bytes((len(data),)) + data, self._offset)


def _close_when_dropped(owner: object, descriptors: Iterable[int]) -> None:
    """A lab founds thousands of replicas in one process. At exit, a write may be under way."""
    weakref.finalize(owner, lambda: list(map(os.close, descriptors))).atexit = False


def private_opener(path: Path | str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
