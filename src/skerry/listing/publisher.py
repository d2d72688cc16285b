"""The sending end of a stream of updates, at a site or at an index node.

No message keeps a link busy for long, so one project's burst cannot age the others' rows. A push
that would be too large sets its bulky projects apart, and subscribers pull those a part at a time,
as they pull whatever else they lack.

Every subscriber that keeps up is pushed the same bytes, and nothing is resent. One whose link or
processor is too slow is skipped until it has caught up, and then gets what it missed in one push.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.listing.deletions import Grave
from skerry.listing.index import Index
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
from skerry.listing.rounds import LEASE_S, SILENT_S
from skerry.listing.rows import Row, project_of
from skerry.listing.site_copy import SiteCopy, Update
from skerry.net.rpc import Allow, Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import SkerryError, Unavailable

# After compression, these take half a second on the worst link.
MAX_PUSH_BYTES = PART_BYTES = 32 << 10
CONFIRM_EVERY_BYTES = 64 << 10
# Before compression, which takes a few milliseconds for this much.
MAX_PLAIN_BYTES = 2 << 20
MAX_TRANSFERS = 128


def index_nodes(topology: Topology) -> Allow:
    def allow(peer: Identity) -> bool:
        member = topology.member(peer.name)
        return peer.role == "region" and member is not None and member.keeps_index

    return allow


@dataclass(slots=True)
class _Transfer:
    number: int
    update: Update
    items: list[Row | Grave]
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
            self.pushed_bytes > CONFIRM_EVERY_BYTES or now - self.unconfirmed_since > SILENT_S
        )


class Publisher:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec) -> None:
        self.has_subscribers = asyncio.Event()
        self._rpc, self._clock, self._index, self._codec = rpc, rpc.runtime.clock, index, codec
        self._counts = rpc.runtime.counts
        self.run = int.from_bytes(rpc.runtime.secret_bytes(6))
        self._leases: dict[str, _Lease] = {}
        self._published: dict[int, int] = {}
        self._transfers: dict[tuple[str, int, bytes], _Transfer] = {}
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

    def restart(self, site: int) -> None:
        """Subscribers hold what this node does, so the next push can spare each of them a pull."""
        if copy := self._index.copies.get(site):
            self._published[site] = copy.revision

    def _pack(self, revisions: dict[SiteCopy, int]) -> Push:
        """All the changes if they fit, else all but the bulky ones, else fewer sites' too."""
        updates = [copy.since(revision) for copy, revision in revisions.items()]
        if not (packed := self._pack_within(updates, MAX_PUSH_BYTES)):
            self._counts["listing_pushes_thinned"] += 1
            updates = sorted((_without_bulk(*each) for each in revisions.items()), key=_size)
            # Many projects' changes would take no less of the link if they were pulled.
            kept, most_bytes = len(updates), 4 * MAX_PUSH_BYTES
            while not (packed := self._pack_within(updates, most_bytes if kept else math.inf)):
                kept //= 2
                updates[kept:] = map(Update.as_watermark, updates[kept:])
        return Push(self.run, packed)

    def _pack_within(self, updates: list[Update], most_bytes: float) -> bytes | None:
        if sum(map(_size, updates)) > MAX_PLAIN_BYTES:
            return None
        packed = self._codec.pack_updates(list(map(_with_gone, updates)))
        return packed if len(packed) <= most_bytes else None

    def _push(self, subscriber: str, lease: _Lease, push: Push, now: float) -> None:
        self._rpc.send(subscriber, PUSH, push)
        self._counts["listing_pushed_bytes"] += len(push.updates)
        lease.pushed_bytes += len(push.updates)
        if lease.pushed_bytes > CONFIRM_EVERY_BYTES and lease.unconfirmed_since > now:
            lease.pushed_bytes, lease.unconfirmed_since = 0, now
            self._rpc.runtime.spawn(self._confirm(subscriber, lease), "confirm listing pushes")

    async def _confirm(self, subscriber: str, lease: _Lease) -> None:
        with suppress(SkerryError):
            await self._rpc.call(subscriber, CONFIRM, None, LEASE_S)
        lease.unconfirmed_since = math.inf

    def _expire(self, now: float) -> None:
        self._leases = {name: lease for name, lease in self._leases.items() if lease.ends_at > now}
        if not self._leases:
            self.has_subscribers.clear()
        for key in [k for k, t in self._transfers.items() if now - t.asked_at > LEASE_S]:
            del self._transfers[key]

    async def _serve_pull(self, peer: Identity, pull: Pull) -> Part:
        key = peer.name, pull.site, pull.project
        transfer = self._transfers.pop(key, None) if pull.transfer else self._begin(pull)
        if transfer is None or pull.transfer not in (0, transfer.number):
            raise Unavailable(f"{self._rpc.name} no longer has that transfer. Start again.")
        # How many rows fill a part is known only once some have been compressed.
        size = most = min(PART_BYTES * max(pull.stretch, 1), MAX_PLAIN_BYTES)
        part = self._part(transfer, pull.offset, size)
        while not part.is_last and 2 * len(part.update) < most and size < MAX_PLAIN_BYTES:
            size = min(size * most // len(part.update), MAX_PLAIN_BYTES)
            if len((larger := self._part(transfer, pull.offset, size)).update) > 2 * most:
                break
            part = larger
        if not part.is_last:
            if len(self._transfers) >= MAX_TRANSFERS:
                del self._transfers[next(iter(self._transfers))]
            transfer.asked_at = self._clock.monotonic()
            self._transfers[key] = transfer
        self._counts["listing_pulled_bytes"] += len(part.update)
        return part

    def _part(self, transfer: _Transfer, offset: int, size: int) -> Part:
        update, items = transfer.update, transfer.items
        start = end = max(offset, 0)
        while end < len(items) and size > 0:
            size -= _size_of(items[end])
            end += 1
        is_last, part, first_grave = end >= len(items), items[start:end], len(update.rows) - start
        rows, graves = part[: max(first_grave, 0)], part[max(first_grave, 0) :]
        update = replace(update, rows=tuple(rows), graves=tuple(graves), gone=update.gone * is_last)
        copy = self._index.copies.get(update.site)
        if is_last and update.is_whole and copy and self._rpc.identity.role == "region":
            update.arrivals = copy.arrivals.to_ages(self._clock.monotonic())
        return Part(self.run, transfer.number, self._codec.pack_updates([update]), is_last)

    def _begin(self, pull: Pull) -> _Transfer:
        copy = self._index.copies.get(pull.site)
        if copy is None:
            raise Unavailable(f"{self._rpc.name} has no rows of site number {pull.site}.")
        if pull.since is None or not 0 <= pull.since <= copy.late.get(pull.project, copy).revision:
            update = copy.whole(pull.project)
        elif pull.project:
            update = copy.since(pull.since, pull.project)
        else:
            update = _without_bulk(copy, pull.since, pull.apart)
        self._last_transfer += 1
        if not pull.reads_graves:
            update = replace(update if update.is_whole else _with_gone(update), graves=())
        items: list[Row | Grave] = [*update.rows, *update.graves]
        return _Transfer(self._last_transfer, update, items, self._clock.monotonic())


def _without_bulk(copy: SiteCopy, revision: int, apart: tuple[bytes, ...] = ()) -> Update:
    update, sizes = copy.since(revision, apart=apart), Counter[bytes]()
    for row in (*update.rows, *(grave.row for grave in update.graves if grave.row)):
        sizes[project_of(row)] += len(row)
    bulky = [project for project, size in sizes.most_common() if size > 2 * PART_BYTES]
    return copy.since(revision, apart=[*apart, *bulky]) if bulky else update


def _with_gone(update: Update) -> Update:
    if update.graves:
        update.gone = b"".join([grave.id for grave in update.graves])
    return update


def _size(update: Update) -> int:
    return sum(map(len, update.rows)) + sum(map(_size_of, update.graves))


def _size_of(item: Row | Grave) -> int:
    return len(item) if isinstance(item, bytes) else 2 * len(item.id) + len(item.row)
