"""A group's whole state at one index. The same bytes serve as a file, a transfer and a backup."""

from collections import deque
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple, TypeVar

import msgspec

from skerry.native import take_pairs
from skerry.store.frames import Damaged, FrameReader, FrameWriter
from skerry.store.messages import Base, Count

T = TypeVar("T")
Chunks = Iterable[dict[bytes, bytes]]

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
    # The release's format that its group had moved on to.
    group_format: Count = 0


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


def pieces_of(head: SnapshotHead, chunks: Chunks, salt: bytes) -> Iterator[bytes]:
    """Small enough that making one on another thread does not hold up the event loop."""
    writer = FrameWriter(salt)
    yield writer.header(MAGIC, head.group_format) + writer.frame(head)
    yield from map(writer.frame, chunks)


class SnapshotReader:
    """Checks and decodes a snapshot from its pieces, or from all of it as one piece."""

    def __init__(self, first_piece: bytes, only: Collection[bytes] | None = None) -> None:
        """With `only`, it counts the other keys and drops them."""
        self._frames, self._piece, self._only = FrameReader(MAGIC, first_piece), first_piece, only
        self._snapshot, self._dropped = Snapshot(_next_head(self._frames), {}), 0

    @property
    def is_complete(self) -> bool:
        return len(self._snapshot.values) + self._dropped == self._snapshot.head.keys

    def continue_with(self, piece: bytes) -> None:
        self._frames.continue_with(piece)
        self._piece = piece

    def steps(self) -> Iterator[None]:
        """Each reads a chunk of the present piece."""
        while (chunk := self._frames.next(_CHUNK)) is not None:
            kept = chunk if self._only is None else among(chunk, self._only)
            self._snapshot.values.update(kept)
            self._dropped += len(chunk) - len(kept)
            yield None
        if self._frames.offset != len(self._piece):
            raise Damaged("Part of the snapshot fails its checksum.")

    def read(self) -> None:
        deque(self.steps(), maxlen=0)

    def finish(self) -> Snapshot:
        self.read()
        if not self.is_complete:
            raise Damaged("The snapshot is cut short.")
        return self._snapshot


def among(values: dict[bytes, T], keys: Collection[bytes]) -> dict[bytes, T]:
    return {key: values[key] for key in keys if key in values}


def _next_head(frames: FrameReader) -> SnapshotHead:
    head = frames.next(_HEAD)
    if head is None:
        raise Damaged("The snapshot's first record fails its checksum.")
    return head


def read_head(start: bytes) -> SnapshotHead:
    return _next_head(FrameReader(MAGIC, start))


def read_snapshot(data: bytes) -> Snapshot:
    return SnapshotReader(data).finish()
