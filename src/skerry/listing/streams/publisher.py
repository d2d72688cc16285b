"""The sending end of a stream of updates, at a site or at an index node.

No message keeps a link busy for long, so one project's burst cannot age the others' rows. A push
that would be too large sets its bulky projects apart, or else leaves out its busiest sites' rows.
Subscribers pull those over other links, as they pull whatever else they lack.

Every subscriber that keeps up is pushed the same bytes, and nothing is resent. One whose link or
processor is too slow is skipped until it has caught up, and then gets what it missed in one push.
"""

import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import Quiet, SiteCopy, Update
from skerry.listing.protocol import (
    CONFIRM,
    PULL,
    PUSH,
    Calm,
    Codec,
    Part,
    Pull,
    Push,
    Subscribe,
    Subscribed,
)
from skerry.listing.rounds import LEASE_S, SILENT_S
from skerry.listing.routes import index_nodes
from skerry.listing.streams.transfers import MAX_PLAIN_BYTES, Transfers, without_bulk
from skerry.net.rpc import Rpc, regions
from skerry.net.topology import Identity, IndexPart
from skerry.runtime.errors import SkerryError, Unavailable

# After compression, this takes half a second on the worst link.
MAX_PUSH_BYTES = 32 << 10
CONFIRM_EVERY_BYTES = 64 << 10
# An index node rounds its watermarks down to this, so that many sites share one.
GRID_S = 1 / 64
# In so many pushes a quiet site is sent in full once, in case the news of its hosts was lost.
FULL_EVERY = 16


@dataclass(slots=True)
class _Lease:
    part: IndexPart
    ends_at: float = 0.0
    takes_quiet: bool = False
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
    def __init__(
        self,
        rpc: Rpc,
        index: Index,
        codec: Codec,
        catch_up: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """With `catch_up`, a copy is the state at its revision only just after that returns."""
        self._catch_up = catch_up
        self._rpc, self._clock, self._index, self._codec = rpc, rpc.runtime.clock, index, codec
        self._counts = rpc.runtime.counts
        self.run = int.from_bytes(rpc.runtime.secret_bytes(6))
        self._leases: dict[str, _Lease] = {}
        self._published: defaultdict[IndexPart, dict[int, int]] = defaultdict(dict)
        self._summaries: dict[int, object] = {}
        self._pushes = 0
        self.calm: Callable[[], Calm | None] = lambda: None
        self._transfers = Transfers(rpc, index, codec, self.run)
        # Any node of a region may try a pull from an index: see `second_opinions.py`.
        allow = regions if rpc.identity.role == "region" else index_nodes(rpc.topology)
        rpc.serve(PULL, self._serve_pull, allow)

    async def _serve_pull(self, peer: Identity, pull: Pull) -> Part:
        # A listing takes its project's deleted rows out of a site's copy before their graves come.
        if self._catch_up and not pull.transfer and pull.site in self._index.copies:
            await self._catch_up()
        return await self._transfers.serve(peer, pull)

    def subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        """A node that has missed the split hears no site."""
        if {self._index.part, self._rpc.topology.index_part_at(peer.name)} - {None, request.part}:
            raise Unavailable(f"{peer.name} has another version of the fleet map.")
        now = self._clock.monotonic()
        lease = self._leases.setdefault(peer.name, _Lease(request.part))
        lease.part, lease.ends_at = request.part, now + LEASE_S
        lease.takes_quiet = request.takes_quiet
        copies = (self._index.copies.get(site) for site in request.lacking)
        offers = [copy.narrowed(copy.watermark(), request.part) for copy in copies if copy]
        return Subscribed(self.run, now, offers)

    def has_subscribers(self, part: IndexPart) -> bool:
        return any(lease.part == part for lease in self._leases.values())

    def unsubscribe(self, peer: Identity, _message: None) -> None:
        self._leases.pop(peer.name, None)

    def publish(self, copies: Iterable[SiteCopy], part: IndexPart = None) -> None:
        """Push what has changed in these copies since they were last published."""
        now, published = self._clock.monotonic(), self._published[part]
        self._expire(now)
        news = {copy: published.get(copy.number, copy.revision) for copy in copies}
        published.update((copy.number, copy.revision) for copy in news)
        shared, self._pushes = dict[bool, Push](), self._pushes + 1
        for subscriber, lease in self._leases.items():
            if lease.part != part:
                continue
            if lease.is_backed_up(now):
                lease.missed = news | lease.missed
                self._counts["listing_pushes_deferred"] += 1
            elif lease.missed:
                missed, lease.missed = lease.missed, {}
                self._push(subscriber, lease, self._pack(news | missed, part), now)
            elif news:
                if lease.takes_quiet not in shared:
                    pack = self._pack_with_quiet if lease.takes_quiet else self._pack
                    shared[lease.takes_quiet] = pack(news, part)
                self._push(subscriber, lease, shared[lease.takes_quiet], now)

    def restart(self, site: int) -> None:
        """Subscribers hold what this node does, so the next push can spare each of them a pull."""
        if copy := self._index.copies.get(site):
            self._published[self._index.part][site] = copy.revision

    def _pack_with_quiet(self, revisions: dict[SiteCopy, int], part: IndexPart) -> Push:
        changed, groups = {}, defaultdict[float, list[tuple[int, int, int]]](list)
        for copy, revision in revisions.items():
            summary = copy.hosts, copy.room
            is_same = revision == copy.revision and summary == self._summaries.get(copy.number)
            is_plain = copy.part == part and not copy.late
            if is_same and is_plain and (self._pushes + copy.number) % FULL_EVERY:
                groups[_rounded(copy.as_of)].append((copy.number, revision, copy.digest))
            else:
                changed[copy], self._summaries[copy.number] = revision, summary
        push = self._pack(changed, part, is_rounded=True)
        quiet = [Quiet(as_of, *zip(*sites, strict=True)) for as_of, sites in groups.items()]
        return replace(push, quiet=quiet, calm=self.calm())

    def _pack(
        self, revisions: dict[SiteCopy, int], part: IndexPart, is_rounded: bool = False
    ) -> Push:
        """All the changes if they fit, else all but the bulky ones, else fewer sites' too."""
        updates = [copy.narrowed(copy.since(at), part) for copy, at in revisions.items()]
        for update in updates if is_rounded else ():
            update.as_of = _rounded(update.as_of)
        if not (packed := self._pack_within(updates, MAX_PUSH_BYTES)):
            self._counts["listing_pushes_thinned"] += 1
            updates = [
                copy.narrowed(without_bulk(copy, at), part) for copy, at in revisions.items()
            ]
            updates.sort(key=Update.size_bytes)
            kept = len(updates)
            while not (packed := self._pack_within(updates, MAX_PUSH_BYTES if kept else math.inf)):
                kept //= 2
                updates[kept:] = map(Update.as_watermark, updates[kept:])
        return Push(self.run, packed)

    def _pack_within(self, updates: list[Update], most_bytes: float) -> bytes | None:
        if sum(map(Update.size_bytes, updates)) > MAX_PLAIN_BYTES:
            return None
        packed = self._codec.pack_updates(updates)
        return packed if len(packed) <= most_bytes else None

    def _push(self, subscriber: str, lease: _Lease, push: Push, now: float) -> None:
        self._rpc.send(subscriber, PUSH, push)
        self._counts["listing_pushed_bytes"] += len(push.updates)
        lease.pushed_bytes += len(push.updates)
        if lease.pushed_bytes > CONFIRM_EVERY_BYTES and lease.unconfirmed_since > now:
            lease.pushed_bytes, lease.unconfirmed_since = 0, now
            self._rpc.runtime.keep("confirm listing pushes", self._confirm, subscriber, lease)

    async def _confirm(self, subscriber: str, lease: _Lease) -> None:
        with suppress(SkerryError):
            await self._rpc.call(subscriber, CONFIRM, None, LEASE_S)
        lease.unconfirmed_since = math.inf

    def _expire(self, now: float) -> None:
        self._leases = {name: lease for name, lease in self._leases.items() if lease.ends_at > now}
        self._transfers.expire()


def _rounded(as_of: float) -> float:
    return as_of - as_of % GRID_S
