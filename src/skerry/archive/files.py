"""An archive on its holder's disk: one file for each sweep, with the pieces up to the next one.

A whole archive is removed only once a later one is whole. A torn or damaged piece ends it there.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from skerry.archive.pieces import EMPTY, TRIAL, Label, Piece
from skerry.runtime import Runtime
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Conflict
from skerry.store.frames import SALT_BYTES, Damaged, FrameReader, FrameWriter

MAGIC = b"SKERARCH"
_PIECE = msgspec.msgpack.Decoder(Piece)


class Extent(NamedTuple):
    """So much of a file's start holds pieces."""

    name: str
    size: int


def pieces_in(file: bytes) -> Iterator[Piece]:
    frames = FrameReader(MAGIC, file)
    while piece := frames.next(_PIECE):
        yield piece


class _Scan(NamedTuple):
    name: str
    first: Label
    last: Label
    has_sweep: bool
    # Its last piece as it is stored, where that ends, and what continues it.
    last_frame: bytes
    size: int
    writer: FrameWriter


def _scan(name: str, file: bytes) -> _Scan | None:
    try:
        frames, labels, start = FrameReader(MAGIC, file), list[Label](), 0
        while True:
            offset = frames.offset
            if (piece := frames.next(_PIECE)) is None:
                break
            labels.append(piece.label)
            start = offset
    except Damaged:
        return None
    if not labels:
        return None
    has_sweep = any(label.ends_sweep for label in labels)
    return _Scan(
        name, labels[0], labels[-1], has_sweep, file[start:offset], offset, frames.writer()
    )


class ArchiveFiles:
    """One call at a time. After an OSError, `open` it again before storing more."""

    def __init__(self, runtime: Runtime, disk: Disk, prefix: str) -> None:
        self._runtime, self._disk, self._prefix = runtime, disk, prefix
        # The last piece that is synced, and the last one of the whole archive, if there is one.
        self.stored = self.whole = EMPTY
        self.is_read = False
        self._sizes: dict[str, int] = {}
        # The files of the whole archive, and the one that takes the next piece.
        self._whole_names: list[str] = []
        self._name, self._writer, self._number = "", FrameWriter(b""), 0

    @property
    def extents(self) -> list[Extent]:
        return [Extent(name, self._sizes[name]) for name in self._whole_names]

    async def open(self) -> None:
        """`whole` and `extents` are right even if the disk then refuses a write."""
        disk, prefix, chain = self._disk, self._prefix, list[_Scan]()
        listed = (
            name.removeprefix(prefix) for name in await disk.names() if name.startswith(prefix)
        )
        numbers = sorted(int(rest) for rest in listed if rest.isdecimal())
        names = [f"{prefix}{number}" for number in numbers]
        for name in names:
            scan = _scan(name, await disk.read(name))
            if scan and scan.has_sweep:
                chain = [scan]
            elif scan and chain and scan.first.follows == chain[-1].last.id:
                chain.append(scan)
        self._number, self._whole_names = max(numbers, default=0), [each.name for each in chain]
        self._sizes = dict.fromkeys(names, 0) | {each.name: each.size for each in chain}
        self.stored, self.whole = EMPTY, chain[-1].last if chain else EMPTY
        self.is_read = True
        await self._remove_all_but(self._whole_names)
        if chain:
            last = chain[-1]
            # A write that never returned can be read from the cache, and yet not be on the disk.
            await disk.write_synced(last.name, last.size - len(last.last_frame), last.last_frame)
            self.stored, self._name, self._writer = last.last, last.name, last.writer

    async def read(self, name: str, offset: int, most_bytes: int) -> bytes:
        """Of the whole archive. Empty past its end."""
        left = self._sizes[name] - offset if name in self._whole_names and offset >= 0 else 0
        return await self._disk.read(name, offset, min(left, most_bytes)) if left > 0 else b""

    async def store(self, piece: Piece) -> None:
        if piece == TRIAL:
            return await self._disk.replace(f".trial{self._prefix}", [MAGIC])
        label = piece.label
        if label.follows != self.stored.id and not (label.follows is None and label.begins_sweep):
            raise Conflict("That piece does not follow the last one of this archive.")
        if label.begins_sweep:
            await self._remove_all_but(self._whole_names)
            self._number += 1
            self._name = f"{self._prefix}{self._number}"
            self._writer = FrameWriter(self._runtime.secret_bytes(SALT_BYTES))
            data = self._writer.header(MAGIC) + self._writer.frame(piece)
            await self._disk.replace(self._name, [data])
            self._sizes[self._name] = len(data)
            if label.follows and label.is_whole:
                self._whole_names.append(self._name)
        else:
            data = self._writer.frame(piece)
            await self._disk.write_synced(self._name, self._sizes[self._name], data)
            self._sizes[self._name] += len(data)
        self.stored = label
        if label.is_whole:
            self.whole = label
        if label.ends_sweep:
            self._whole_names = [self._name]
            await self._remove_all_but(self._whole_names)

    async def _remove_all_but(self, kept: list[str]) -> None:
        for name in [name for name in self._sizes if name not in kept]:
            await self._disk.remove(name)
            del self._sizes[name]
