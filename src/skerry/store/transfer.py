"""Snapshots over the network. The receiver pulls a few pieces at a time, so it sets the pace."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import msgspec

from skerry.net.rpc import Method, Rpc, operators
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded, Unavailable
from skerry.store.frames import SALT_BYTES
from skerry.store.snapshot import Chunks, Snapshot, SnapshotHead, SnapshotReader, pieces_of

Request = TypeVar("Request")
Reply = TypeVar("Reply")
# It takes a request's `whole_log`.
Capture = Callable[[bool], Awaitable[tuple[SnapshotHead, Chunks]]]

MAX_EXPORTS = 8
PIECE_TIMEOUT_S = 10.0
# A download asks for more at once as it goes on, so a short one asks for little past its end.
MOST_AT_ONCE, ONE_MORE_AFTER = 4, 16
# The log after an export is kept this long past its last piece, while the receiver stores it.
EXPORT_LINGER_S = 60.0


class PieceRequest(msgspec.Struct, frozen=True):
    transfer: int
    number: int
    # With the entries that it does not know to be committed, for a group that has lost the others.
    whole_log: bool = False


PIECE: Method[PieceRequest, bytes] = Method(
    "store.snapshot_piece", PieceRequest, bytes, may_detour=True
)


class Caller(Protocol):
    """An `Rpc`, or what also reaches a replica that a parent keeps for its hub."""

    async def call(
        self, member: str, method: Method[Request, Reply], request: Request, timeout_s: float
    ) -> Reply: ...


@dataclass
class _Export:
    transfer: int
    index: int
    pieces: Iterator[bytes]
    next_number: int = 0
    used_at: float = 0.0
    # Pieces whose requests were overtaken by later ones.
    made: dict[int, bytes] = field(default_factory=dict)


class Exports:
    """Frozen copies of the state that others are downloading, one for each of them."""

    def __init__(self, runtime: Runtime, rpc: Rpc, capture: Capture) -> None:
        self._runtime, self._capture = runtime, capture
        self._exports: dict[str, _Export] = {}
        rpc.serve(PIECE, self.serve, lambda peer: rpc.own_group(peer) or operators(peer))

    def indexes(self, now: float) -> dict[str, int]:
        """Where each receiver will need the log from."""
        self._exports = {
            name: export
            for name, export in self._exports.items()
            if now - export.used_at < EXPORT_LINGER_S
        }
        return {name: export.index for name, export in self._exports.items()}

    async def serve(self, peer: Identity, request: PieceRequest) -> bytes:
        now = self._runtime.clock.monotonic()
        if request.number == 0:
            self._exports.pop(peer.name, None)
            if len(self.indexes(now)) >= MAX_EXPORTS:
                raise Overloaded("Too many snapshots are being downloaded. Try again in a minute.")
            head, chunks = await self._capture(request.whole_log)
            pieces = pieces_of(head, chunks, self._runtime.secret_bytes(SALT_BYTES))
            self._exports[peer.name] = _Export(request.transfer, head.base.index, pieces)
        export = self._exports.get(peer.name)
        if export and export.transfer == request.transfer:
            while export.next_number <= request.number and len(export.made) < MOST_AT_ONCE:
                export.made[export.next_number] = next(export.pieces, b"")
                export.next_number += 1
            if request.number in export.made:
                export.used_at = now
                return export.made.pop(request.number)
        raise Unavailable("That snapshot is no longer on offer. Start the download again.")


async def download(
    runtime: Runtime,
    rpc: Caller,
    member: str,
    *,
    whole_log: bool = False,
    only: Collection[bytes] | None = None,
) -> tuple[Snapshot, list[bytes]]:
    """A member's state, checked, and the bytes that it came as."""
    transfer = runtime.random.getrandbits(62)
    pieces: list[bytes] = []
    reader: SnapshotReader | None = None

    async def fetch(first: int, count: int) -> list[bytes]:
        requests = (PieceRequest(transfer, first + n, whole_log) for n in range(count))
        calls = [rpc.call(member, PIECE, each, count * PIECE_TIMEOUT_S) for each in requests]
        return await asyncio.gather(*calls) if count > 1 else [await calls[0]]

    fetched: list[bytes] = []
    while all(fetched):
        fetched = await fetch(len(pieces), min(1 + len(pieces) // ONE_MORE_AFTER, MOST_AT_ONCE))
        for piece in filter(None, fetched):
            pieces.append(piece)
            if reader:
                reader.continue_with(piece)
            reader = reader or SnapshotReader(piece, only)
            reader.read()
    if reader is None or not reader.is_complete:
        raise Unavailable(f"{member} sent only part of a snapshot. Try again.")
    return reader.finish(), pieces
