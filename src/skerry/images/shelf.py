"""The image files on one node's disk.

A file is a row of blocks, each behind its own checksum. So damage is found by whoever reads that
block, and only that block has to be fetched again. A seal beside the file says that all of it was
once synced and matched its SHA-256.
"""

import math
import re
import shutil
import zlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from skerry.models.images import FILE_NAME, ImageFile
from skerry.runtime.disk import DirectoryDisk, Disk, sync_directory
from skerry.runtime.errors import Unavailable, cause_of

# About a second of the worst link.
BLOCK_BYTES = 64 << 10
# Images must never stop the replica that shares their file system.
KEPT_FREE_BYTES = 4 << 30
_CHECK_BYTES = 4
_STRIDE = _CHECK_BYTES + BLOCK_BYTES
_SEAL = ".seal"


def blocks_in(size: int) -> int:
    return -(-size // BLOCK_BYTES)


class Shelf:
    """A failure of its disk is raised as Unavailable."""

    def __init__(self, disk: Disk, room_bytes: Callable[[], float] = lambda: math.inf) -> None:
        self._disk, self._room_bytes = disk, room_bytes
        # Every file, with what its seal says if it has one.
        self.files: dict[str, ImageFile | None] = {}
        # Sealed files in which a block has been found bad.
        self.damaged: set[str] = set()
        self.on_change: Callable[[], None] = lambda: None
        self._is_open = False

    @classmethod
    def at(cls, path: Path) -> "Shelf":
        def room_bytes() -> float:
            """It is asked before each write. Somebody who needed room may have removed it all."""
            if not path.is_dir():
                path.mkdir(mode=0o700)
                sync_directory(path.parent)
            return shutil.disk_usage(path).free - KEPT_FREE_BYTES

        return cls(DirectoryDisk(path), room_bytes)

    def room_bytes(self) -> float:
        try:
            return self._room_bytes()
        except OSError as error:
            raise _failure(error) from None

    async def open(self) -> None:
        if self._is_open:
            return
        try:
            names = dict.fromkeys(sorted(await self._disk.names()))
        except OSError as error:
            raise _failure(error) from None
        for name in dict.fromkeys(each[0] for n in names if (each := re.match(FILE_NAME, n))):
            try:
                seal = msgspec.msgpack.decode(await self._disk.read(name + _SEAL), type=ImageFile)
            except (OSError, msgspec.DecodeError, UnicodeDecodeError):
                seal = None
            self.files.setdefault(name, seal if name in names else None)
        self._is_open = True

    def require_open(self) -> None:
        """Before saying that it lacks a file."""
        if not self._is_open:
            raise Unavailable("It has yet to read its disk.")

    def is_whole(self, name: str) -> bool:
        return self.files.get(name) is not None and name not in self.damaged

    async def still_has(self, name: str) -> bool:
        """A whole file may have gone since, or been cut short. It may have rotted all the same."""
        if file := self.files.get(name):
            await self.read(file, blocks_in(file.size) - 1, 1)
        return self.is_whole(name)

    async def read(self, file: ImageFile, first: int, count: int) -> bytes:
        """Those blocks, up to the first that is missing or bad."""
        name, count = file.name, min(count, blocks_in(file.size) - first)
        if name not in self.files or count <= 0:
            return b""
        try:
            stored = memoryview(await self._disk.read(name, first * _STRIDE, count * _STRIDE))
        except OSError as error:
            stored = memoryview(b"")
            # It is begun anew, or its blocks would be mended in a file that has no name any more.
            if isinstance(error, FileNotFoundError) and self.files.get(name):
                await self.remove(name)
                self.on_change()
        sound = []
        for start in range(0, len(stored), _STRIDE):
            block = stored[start + _CHECK_BYTES : start + _STRIDE]
            if stored[start : start + _CHECK_BYTES] != _check(first + start // _STRIDE, block):
                break
            sound.append(block)
        if len(sound) < count and self.is_whole(name) and self.files[name] == file:
            self.damaged.add(name)
            self.on_change()
        return b"".join(sound)

    async def read_bytes(self, file: ImageFile, offset: int, length: int) -> bytes:
        first, skipped = divmod(offset, BLOCK_BYTES)
        return (await self.read(file, first, blocks_in(skipped + length)))[skipped:][:length]

    async def write(self, name: str, first: int, data: bytes) -> None:
        parts: list[bytes | memoryview] = []
        for index in range(blocks_in(len(data))):
            block = memoryview(data)[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
            parts += _check(first + index, block), block
        try:
            self.require_room(len(data))
            if name not in self.files:
                self.files[name] = None
                await self._disk.replace(name, ())
            await self._disk.write_synced(name, first * _STRIDE, b"".join(parts))
        except OSError as error:
            if isinstance(error, FileNotFoundError):
                await self.remove(name)
            raise _failure(error) from None

    def require_room(self, size: int) -> None:
        if size > self.room_bytes():
            raise Unavailable("Its disk has no room for the image.")

    async def seal(self, file: ImageFile) -> None:
        try:
            await self._disk.replace(file.name + _SEAL, [msgspec.msgpack.encode(file)])
        except OSError as error:
            raise _failure(error) from None
        self.files[file.name] = file
        self.damaged.discard(file.name)

    async def remove(self, name: str) -> None:
        self.files[name] = None
        try:
            await self._disk.remove(name + _SEAL)
            await self._disk.remove(name)
        except OSError as error:
            raise _failure(error) from None
        self.files.pop(name, None)
        self.damaged.discard(name)


def _check(index: int, block: memoryview) -> bytes:
    """It depends on the block's place too."""
    return zlib.crc32(block, index + 1).to_bytes(_CHECK_BYTES)


def _failure(error: OSError) -> Unavailable:
    return Unavailable(f"Its disk failed: {cause_of(error)}.")
