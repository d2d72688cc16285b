"""A group's whole state at one index. The same bytes serve as a file, a transfer and a backup."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from skerry.native import take_pairs
from skerry.store.frames import Damaged, FrameReader, FrameWriter
from skerry.store.messages import Base, Count

MAGIC = b"SKERSNAP"
CHUNK_BYTES = 128 << 10


class SnapshotHead(msgspec.Struct, frozen=True):
    group: str
    base: Base
    # The term that its maker was in, which may be later than that of its last entry.
    term: Count
    # Request outcomes are left out, so whoever loads it runs no request stamped at or below this.
    stamp_floor_ms: int
    keys: Count
    # How many entries at its end were of no transaction, such as those of elections.
    unwritten: Count = 0


_HEAD = msgspec.msgpack.Decoder(SnapshotHead)
_CHUNK = msgspec.msgpack.Decoder(dict[bytes, bytes])


class Snapshot(NamedTuple):
    head: SnapshotHead
    values: dict[bytes, bytes]

    def pieces(self, salt: bytes) -> Iterator[bytes]:
        return pieces_of(self.head, chunks_of(self.values.items()), salt)


def chunks_of(pairs: Iterable[tuple[bytes, bytes]]) -> Iterator[dict[bytes, bytes]]:
    rest = iter(pairs)
    while chunk := take_pairs(rest, CHUNK_BYTES):
        yield chunk


def pieces_of(
    head: SnapshotHead, chunks: Iterable[dict[bytes, bytes]], salt: bytes
) -> Iterator[bytes]:
    """Small enough that making one on another thread does not hold up the event loop."""
    writer = FrameWriter(salt)
    yield writer.header(MAGIC) + writer.frame(head)
    yield from map(writer.frame, chunks)


class SnapshotReader:
    """Checks and decodes a snapshot from its pieces, or from all of it as one piece."""

    def __init__(self, first_piece: bytes) -> None:
        self._frames = FrameReader(MAGIC, first_piece)
        self.snapshot = Snapshot(_next_head(self._frames), {})
        self._read_chunks(first_piece)

    @property
    def is_complete(self) -> bool:
        return len(self.snapshot.values) == self.snapshot.head.keys

    def feed(self, piece: bytes) -> None:
        self._frames.continue_with(piece)
        self._read_chunks(piece)

    def _read_chunks(self, piece: bytes) -> None:
        while (chunk := self._frames.next(_CHUNK)) is not None:
            self.snapshot.values.update(chunk)
        if self._frames.offset != len(piece):
            raise Damaged("Part of the snapshot fails its checksum.")


def _next_head(frames: FrameReader) -> SnapshotHead:
    head = frames.next(_HEAD)
    if head is None:
        raise Damaged("The snapshot's first record fails its checksum.")
    return head


def read_head(start: bytes) -> SnapshotHead:
    return _next_head(FrameReader(MAGIC, start))


def read_snapshot(data: bytes) -> Snapshot:
    reader = SnapshotReader(data)
    if not reader.is_complete:
        raise Damaged("The snapshot is cut short.")
    return reader.snapshot
