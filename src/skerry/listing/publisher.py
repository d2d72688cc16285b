"""The sending end of a stream of updates, at a site or at an index node.

Every subscriber that keeps up is pushed the same bytes, and nothing is resent. One whose link or
processor is too slow is skipped until it has caught up, and then gets what it missed in one push,
so old news never queues ahead of new. A subscriber that finds a gap pulls what it lacks, a part at
a time, so that bulk never crowds a shared connection.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.listing.index import Index, SiteCopy, Update
from skerry.listing.protocol import (
    CONFIRM,
    PULL,
    PUSH,
    Codec,
    Part,
    Pull,
    Push,
    Subscribe,
    Subscribed,
)
from skerry.net.rpc import Allow, Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import SkerryError, Unavailable

LEASE_S = 12.0
# Both before compression. A change past the first is announced by its watermark, and pulled.
MAX_PUSH_BYTES = 256 << 10
PART_BYTES = 64 << 10
# After compression: about a second's worth on the worst link.
CONFIRM_EVERY_BYTES = 64 << 10
CONFIRM_WITHIN_S = 1.5
CONFIRM_TIMEOUT_S = 10.0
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


@dataclass(slots=True)
class _Lease:
    ends_at: float = 0.0
    # Pushed since the subscriber was last asked to confirm.
    pushed_bytes: int = 0
    unconfirmed_since: float = math.inf
    # While it is skipped: the revision that it was last pushed of each copy that it has missed.
    missed: dict[SiteCopy, int] = field(default_factory=dict)

    def is_backed_up(self, now: float) -> bool:
        return self.unconfirmed_since <= now and (
            self.pushed_bytes > CONFIRM_EVERY_BYTES
            or now - self.unconfirmed_since > CONFIRM_WITHIN_S
        )


class Publisher:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec) -> None:
        self.has_subscribers = asyncio.Event()
        self._rpc, self._clock, self._index, self._codec = rpc, rpc.runtime.clock, index, codec
        self._counts = rpc.runtime.counts
        self.run = int.from_bytes(rpc.runtime.secret_bytes(6))
        self._leases: dict[str, _Lease] = {}
        self._published: dict[int, int] = {}
        self._transfers: dict[tuple[str, int], _Transfer] = {}
        self._last_transfer = 0
        rpc.serve(PULL, self._serve_pull, index_nodes(rpc.topology))

    def subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        now = self._clock.monotonic()
        self._leases.setdefault(peer.name, _Lease()).ends_at = now + LEASE_S
        self.has_subscribers.set()
        copies = (self._index.copies.get(site) for site in request.lacking)
        return Subscribed(self.run, now, [c.watermark() for c in copies if c])

    def unsubscribe(self, peer: Identity, _message: None) -> None:
        self._leases.pop(peer.name, None)

    def publish(self, copies: Iterable[SiteCopy]) -> None:
        """Push what has changed in these copies since they were last published."""
        now = self._clock.monotonic()
        self._expire(now)
        news = {copy: self._published.get(copy.number, copy.revision) for copy in copies}
        self._published.update((copy.number, copy.revision) for copy in news)
        shared = self._pack(news) if news and self._leases else None
        for subscriber, lease in self._leases.items():
            if lease.is_backed_up(now):
                lease.missed = news | lease.missed
                self._counts["listing_pushes_deferred"] += 1
            elif lease.missed:
                missed, lease.missed = lease.missed, {}
                self._push(subscriber, lease, self._pack(news | missed), now)
            elif shared:
                self._push(subscriber, lease, shared, now)

    def resume(self, copy: SiteCopy) -> None:
        """Subscribers hold what this node does, so the next push can spare each of them a pull."""
        self._published.setdefault(copy.number, copy.revision)

    def forget(self, site: int) -> None:
        """Another node publishes the site now, so subscribers will have had its changes."""
        self._published.pop(site, None)

    def _pack(self, revisions: dict[SiteCopy, int]) -> Push:
        updates, room = [], MAX_PUSH_BYTES
        for copy, revision in revisions.items():
            update = copy.since(revision)
            size = sum(map(len, update.rows)) + len(update.gone)
            if size > room:
                update, size = copy.watermark(), 0
            room -= size
            updates.append(update)
        return Push(self.run, self._codec.pack_updates(updates))

    def _push(self, subscriber: str, lease: _Lease, push: Push, now: float) -> None:
        self._rpc.send(subscriber, PUSH, push)
        self._counts["listing_pushed_bytes"] += len(push.updates)
        lease.pushed_bytes += len(push.updates)
        if lease.pushed_bytes > CONFIRM_EVERY_BYTES and lease.unconfirmed_since > now:
            lease.pushed_bytes, lease.unconfirmed_since = 0, now
            self._rpc.runtime.spawn(self._confirm(subscriber, lease), "confirm listing pushes")

    async def _confirm(self, subscriber: str, lease: _Lease) -> None:
        with suppress(SkerryError):
            await self._rpc.call(subscriber, CONFIRM, None, CONFIRM_TIMEOUT_S)
        lease.unconfirmed_since = math.inf

    def _expire(self, now: float) -> None:
        self._leases = {name: lease for name, lease in self._leases.items() if lease.ends_at > now}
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
        self._counts["listing_pulled_bytes"] += len(packed)
        return Part(self.run, transfer.number, packed, is_last)

    def _begin(self, pull: Pull) -> _Transfer:
        copy = self._index.copies.get(pull.site)
        if copy is None:
            raise Unavailable(f"{self._rpc.name} has no rows of site number {pull.site}.")
        is_whole = pull.since is None or not 0 <= pull.since <= copy.revision
        self._last_transfer += 1
        update = copy.whole() if is_whole else copy.since(pull.since or 0)
        return _Transfer(self._last_transfer, update, self._clock.monotonic())
