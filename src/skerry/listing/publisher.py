"""The sending end of a stream of updates, at a site or at an index node.

Every subscriber is pushed the same bytes, and nothing is acknowledged or resent. A subscriber that
finds a gap pulls what it lacks, a part at a time, so that bulk never crowds a shared connection.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from skerry.listing.index import Index, SiteCopy, Update
from skerry.listing.protocol import PULL, PUSH, Codec, Part, Pull, Push, Subscribe, Subscribed
from skerry.net.rpc import Allow, Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import Unavailable

LEASE_S = 12.0
# Both before compression. A change past the first is announced by its watermark, and pulled.
MAX_PUSH_BYTES = 512 << 10
PART_BYTES = 64 << 10
MAX_TRANSFERS = 128
TRANSFER_IDLE_S = 30.0


def index_nodes(topology: Topology) -> Allow:
    def allow(peer: Identity) -> bool:
        member = topology.member(peer.name)
        return peer.role == "region" and member is not None and member.keeps_index

    return allow


@dataclass(slots=True)
class _Transfer:
    number: int
    update: Update
    asked_at: float


class Publisher:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec) -> None:
        self.has_subscribers = asyncio.Event()
        self._rpc, self._clock, self._index, self._codec = rpc, rpc.runtime.clock, index, codec
        self.run = int.from_bytes(rpc.runtime.secret_bytes(6))
        self._leases: dict[str, float] = {}
        self._published: dict[int, int] = {}
        self._transfers: dict[tuple[str, int], _Transfer] = {}
        self._last_transfer = 0
        rpc.serve(PULL, self._serve_pull, index_nodes(rpc.topology))

    def subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        now = self._clock.monotonic()
        self._leases[peer.name] = now + LEASE_S
        self.has_subscribers.set()
        copies = (self._index.copies.get(site) for site in request.lacking)
        return Subscribed(self.run, now, [c.watermark() for c in copies if c])

    def publish(self, copies: Iterable[SiteCopy]) -> None:
        """Push what has changed in these copies since they were last published."""
        updates, room = [], MAX_PUSH_BYTES
        for copy in copies:
            update = copy.since(self._published.get(copy.number, copy.revision))
            self._published[copy.number] = copy.revision
            size = sum(map(len, update.rows)) + len(update.gone)
            if size > room:
                update, size = copy.watermark(), 0
            room -= size
            updates.append(update)
        self._expire()
        if updates and self._leases:
            push = Push(self.run, self._codec.pack_updates(updates))
            for subscriber in self._leases:
                self._rpc.send(subscriber, PUSH, push)
            self._rpc.runtime.counts["listing_pushed_bytes"] += len(push.updates) * len(
                self._leases
            )

    def _expire(self) -> None:
        now = self._clock.monotonic()
        self._leases = {name: end for name, end in self._leases.items() if end > now}
        if not self._leases:
            self.has_subscribers.clear()
        for key in [k for k, t in self._transfers.items() if now - t.asked_at > TRANSFER_IDLE_S]:
            del self._transfers[key]

    async def _serve_pull(self, peer: Identity, pull: Pull) -> Part:
        key = peer.name, pull.site
        transfer = self._transfers.pop(key, None) if pull.transfer else self._begin(pull)
        if transfer is None or pull.transfer not in (0, transfer.number):
            raise Unavailable(f"{self._rpc.name} no longer has that transfer. Start again.")
        rows = transfer.update.rows
        start = end = max(pull.offset, 0)
        size = 0
        while end < len(rows) and size < PART_BYTES:
            size += len(rows[end])
            end += 1
        is_last = end >= len(rows)
        if not is_last:
            if len(self._transfers) >= MAX_TRANSFERS:
                del self._transfers[next(iter(self._transfers))]
            transfer.asked_at = self._clock.monotonic()
            self._transfers[key] = transfer
        gone = transfer.update.gone if is_last else b""
        packed = self._codec.pack_updates(
            [replace(transfer.update, rows=rows[start:end], gone=gone)]
        )
        self._rpc.runtime.counts["listing_pulled_bytes"] += len(packed)
        return Part(self.run, transfer.number, packed, is_last)

    def _begin(self, pull: Pull) -> _Transfer:
        copy = self._index.copies.get(pull.site)
        if copy is None:
            raise Unavailable(f"{self._rpc.name} has no rows of site number {pull.site}.")
        is_whole = pull.since is None or not 0 <= pull.since <= copy.revision
        self._last_transfer += 1
        update = copy.whole() if is_whole else copy.since(pull.since or 0)
        return _Transfer(self._last_transfer, update, self._clock.monotonic())
