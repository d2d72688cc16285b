"""The receiving end of a stream of updates: an index node's subscription to one publisher.

Another index node is trusted for any site. A site is believed only about its own rows, and each of
them is checked once, here, so that the other index nodes need never decode it.
"""

import asyncio
import logging
import math
from contextlib import suppress

from skerry.listing import rounds, rows
from skerry.listing.arrears import Arrears
from skerry.listing.clocks import PeerClock
from skerry.listing.index import Fit, Index, Update
from skerry.listing.protocol import PULL, SUBSCRIBE, Codec, Pull, Push, Subscribe
from skerry.listing.query import BOUND_MS
from skerry.net.rpc import Rpc
from skerry.runtime.errors import Invalid, SkerryError, Unavailable

LONG_OUTDATED_S = 86_400.0
RENEW_S = 5.0
RETRY_S = 0.3
# Between two sites of a region.
LONGEST_NEAR_TRIP_S = 0.06
# A site has other replicas to try. A peer's late reply still says what this node lacks.
SITE_TIMEOUT_S = 2.0
PEER_TIMEOUT_S = 8.0
PULL_TIMEOUT_S = 8.0
# A site is pulled from one publisher, unless that has taken this long over a part, or another
# answers this many times as fast.
STALLED_S = 1.5
SLOWER_TIMES = 4
MAX_PULLS_PER_PUBLISHER = 3
MAX_PULLS_PER_SITE = 3
MAX_SITE_BYTES = 512 << 20
MAX_REVISION = 2**63
log = logging.getLogger(__name__)


class Intake:
    """What all of an index node's subscriptions share."""

    def __init__(self, rpc: Rpc, index: Index, codec: Codec, run: int) -> None:
        self.rpc, self.index, self.codec, self.run = rpc, index, codec, run
        # This node publishes a whole number of rounds from this time.
        self.beat_at = rpc.runtime.clock.monotonic()
        self.live_sites: dict[int, str] = {}
        self.arrears = Arrears(index)
        # For each site that is being pulled: from whom, and when each was last asked for a part.
        self.pulling: dict[int, dict[Upstream, float]] = {}
        # When a site that this node has no copy of, or only a saved one, was last on offer.
        self.offered_at = -math.inf
        # Sites heard from directly since this node last published.
        self.collected: dict[int, None] = {}
        self._awaited: set[int] = set()
        self._all_collected = asyncio.Event()

    def collect(self, site: int) -> None:
        self.collected[site] = None
        if site in self._awaited:
            self._awaited.remove(site)
            if not self._awaited:
                self._all_collected.set()

    async def wait_for(self, sites: set[int], timeout_s: float) -> set[int]:
        """Until each of these is next heard from directly. Returns those that were not."""
        self._awaited = sites
        self._all_collected.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._all_collected.wait()
        return self._awaited

    def lacking(self, age_s: float = BOUND_MS / 1000) -> list[int]:
        """The sites that this node has no copy of, or only an older one."""
        held, oldest = self.index.watermarks, self.rpc.runtime.clock.monotonic() - age_s
        if len(held) == len(self.live_sites) and min(held.values(), default=oldest) >= oldest:
            return []
        return [n for n in self.live_sites if held.get(n, -math.inf) < oldest]

    def hears_two_sites(self) -> bool:
        """A node that is cut off still hears the site where it stands."""
        oldest = self.rpc.runtime.clock.monotonic() - BOUND_MS / 1000
        fresh = (True for at in self.index.watermarks.values() if at >= oldest)
        return next(fresh, False) and next(fresh, False)


class Upstream:
    def __init__(self, intake: Intake, publisher: str, only_site: int | None = None) -> None:
        self.publisher = publisher
        # Of the last subscription, so with any queue on the way.
        self.round_trip_s = math.inf
        # When each site last came in a push that was within the bound.
        self.pushed_at: dict[int, float] = {}
        self._intake, self._runtime, self._only_site = intake, intake.rpc.runtime, only_site
        self.began_at = self._runtime.clock.monotonic()
        # When it first answered, and when it last sent anything.
        self.introduced_at = self.heard_at = -math.inf
        # When it was last asked what this node lacks, and answered.
        self.compared_at = -math.inf
        self._shortest_trip_s = LONGEST_NEAR_TRIP_S
        self._clock: PeerClock | None = None
        self._renew_at = -math.inf
        self._gaps: dict[int, Update] = {}
        self._pullers = self._requests = 0
        self._is_subscribing = False

    @property
    def is_being_introduced(self) -> bool:
        """Whether the first request is under way. Silence during a later one is no excuse."""
        return self._is_subscribing and self._requests == 1

    def tend(self, now: float) -> None:
        if now >= self._renew_at and not self._is_subscribing:
            self._is_subscribing = True
            self._requests += 1
            self._runtime.spawn(self._subscribe(), "subscribe to listing updates")

    def renew_now(self) -> None:
        self._renew_at = -math.inf

    def notice_run(self, run: int) -> None:
        """A publisher that has restarted has forgotten its subscribers."""
        if self._clock is None or self._clock.run != run:
            self.renew_now()

    def receive(self, push: Push) -> None:
        self.heard_at = now = self._runtime.clock.monotonic()
        try:
            updates = self._unpack(push.run, push.updates)
        except SkerryError:
            self._runtime.counts["listing_pushes_dropped"] += 1
            return
        for update in updates:
            if now - update.as_of < BOUND_MS / 1000:
                self.pushed_at[update.site] = now
            self._take(update)

    async def _subscribe(self) -> None:
        intake, clock = self._intake, self._runtime.clock
        is_peer = self._only_site is None
        request = Subscribe(intake.run, intake.lacking() if is_peer else [])
        timeout_s = PEER_TIMEOUT_S if is_peer else SITE_TIMEOUT_S
        asked_at = clock.monotonic()
        if not is_peer:
            due_at = intake.beat_at - rounds.MARGIN_S - self._shortest_trip_s
            request.push_in_s = (due_at - asked_at) % rounds.ROUND_S
        try:
            reply = await intake.rpc.call(self.publisher, SUBSCRIBE, request, timeout_s)
            self.round_trip_s = clock.monotonic() - asked_at
            self._shortest_trip_s = min(self._shortest_trip_s, self.round_trip_s)
            if not math.isfinite(reply.clock):
                raise Invalid("Its clock reading is not a number.")
            if self._clock and self._clock.run == reply.run:
                self._clock.refine(asked_at, reply.clock, clock.monotonic())
            else:
                self._clock = PeerClock(reply.run, asked_at, reply.clock)
                self.introduced_at = clock.monotonic()
            for offer in self._admit(reply.run, reply.offers):
                self._take(offer)
            self.compared_at = asked_at
            self._renew_at = asked_at + RENEW_S * self._runtime.random.uniform(0.8, 1)
        except SkerryError:
            self._renew_at = clock.monotonic() + RETRY_S
        finally:
            self._is_subscribing = False

    def _unpack(self, run: int, packed: bytes) -> list[Update]:
        return self._admit(run, self._intake.codec.unpack_updates(packed))

    def _admit(self, run: int, updates: list[Update]) -> list[Update]:
        """The updates for live sites, with their watermarks moved to this node's clock."""
        if self._clock is None or self._clock.run != run:
            self.notice_run(run)
            raise Unavailable(f"{self.publisher} has restarted.")
        now = self._runtime.clock.monotonic()
        for update in updates:
            if self._only_site is not None and not _is_own(update, self._only_site):
                log.warning("%s sent listing rows that are not its site's", self.publisher)
                raise Invalid(f"{self.publisher} may send only its own site's rows.")
            update.as_of = min(self._clock.no_later_than(update.as_of), now)
        return [update for update in updates if update.site in self._intake.live_sites]

    def _take(self, update: Update) -> None:
        if self._apply(update) is Fit.GAP:
            held, now = self._intake.index.copies.get(update.site), self._runtime.clock.monotonic()
            if held is None or update.as_of - held.as_of > LONG_OUTDATED_S:
                self._intake.offered_at = now
            if self._only_site is None:
                self._intake.arrears.note(update, now)
            self._gaps[update.site] = Update(update.site, update.revision, 0, update.as_of)
            if self._pullers < MAX_PULLS_PER_PUBLISHER:
                self._pullers += 1
                self._runtime.spawn(self._fill_gaps(), "pull listing rows")
        elif self._gaps:
            self._gaps.pop(update.site, None)

    def _apply(self, update: Update) -> Fit:
        if update.site not in self._intake.live_sites:
            return Fit.OUTDATED
        fit = self._intake.index.apply(update)
        if fit is Fit.APPLIED and self._only_site is not None:
            self._intake.collect(update.site)
        return fit

    async def _fill_gaps(self) -> None:
        intake = self._intake
        try:
            while self._gaps:
                offer = self._gaps.pop(next(iter(self._gaps)))
                copy = intake.index.copies.get(offer.site)
                if not self._may_pull(offer.site) or (copy and not copy.is_behind(offer)):
                    continue
                try:
                    if not copy or await self._pull(offer.site, copy.revision) is Fit.GAP:
                        await self._pull(offer.site, None)
                finally:
                    del intake.pulling[offer.site][self]
                    if not intake.pulling[offer.site]:
                        del intake.pulling[offer.site]
        except SkerryError:
            # The next push or renewal shows the gaps again.
            self._runtime.counts["listing_pulls_failed"] += 1
            self._gaps.clear()
        finally:
            self._pullers -= 1

    def _may_pull(self, site: int) -> bool:
        pulls = self._intake.pulling.get(site, {})
        stalled_at = self._runtime.clock.monotonic() - STALLED_S
        return (
            self not in pulls
            and len(pulls) < MAX_PULLS_PER_SITE
            and all(
                asked_at < stalled_at or other.round_trip_s > SLOWER_TIMES * self.round_trip_s
                for other, asked_at in pulls.items()
            )
        )

    async def _pull(self, site: int, since: int | None) -> Fit:
        self._runtime.counts["listing_whole_pulls" if since is None else "listing_pulls"] += 1
        request = Pull(site, since)
        arrived: list[rows.Row] = []
        size = 0
        while size <= MAX_SITE_BYTES:
            self._intake.pulling.setdefault(site, {})[self] = self._runtime.clock.monotonic()
            part = await self._intake.rpc.call(self.publisher, PULL, request, PULL_TIMEOUT_S)
            updates = self._unpack(part.run, part.update)
            if len(updates) != 1 or updates[0].site != site:
                break
            update = updates[0]
            arrived += update.rows
            size += sum(map(len, update.rows))
            if part.is_last:
                update.rows = tuple(arrived)
                if self._only_site is not None and _repeats_an_id(update):
                    break
                return self._apply(update)
            if not update.rows:
                break
            if (copy := self._intake.index.copies.get(site)) and not copy.is_behind(update):
                return Fit.OUTDATED
            request = Pull(site, since, part.transfer, len(arrived))
        raise Invalid(f"{self.publisher} sent a transfer that is malformed or too large.")


def _is_own(update: Update, site: int) -> bool:
    return (
        update.site == site
        and 0 <= update.revision < MAX_REVISION
        and math.isfinite(update.as_of)
        and len(update.gone) % rows.ID_BYTES == 0
        and all(rows.is_well_formed(row, site) for row in update.rows)
        and not _repeats_an_id(update)
    )


def _repeats_an_id(update: Update) -> bool:
    """A repeat would cancel out of the digest."""
    ids = [row[: rows.ID_BYTES] for row in update.rows] + update.gone_ids()
    return len(set(ids)) < len(ids)
