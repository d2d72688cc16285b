"""The receiving end of a stream of updates: an index node's subscription to one publisher.

Another index node is trusted for any site. A site is believed only about its own rows, and each of
them is checked once, here, so that the other index nodes need never decode it.
"""

import asyncio
import logging
import math
from collections import deque
from itertools import filterfalse
from operator import attrgetter

from msgspec.structs import replace

from skerry.listing import rows
from skerry.listing.clocks import PeerClock
from skerry.listing.copies.index import Fit, Index, Key
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import MAX_LATE_PROJECTS, Mark, Update
from skerry.listing.deletions import Grave
from skerry.listing.indexing.lateness import LAGGING_S, Lateness, Reached
from skerry.listing.parts import part_of_row
from skerry.listing.polling.consensus import Consensus
from skerry.listing.polling.polls import Polls
from skerry.listing.protocol import (
    PULL,
    SUBSCRIBE,
    Calm,
    Codec,
    Part,
    Pull,
    Push,
    Subscribe,
    Subscribed,
)
from skerry.listing.rounds import BOUND_S, LEASE_S, MARGIN_S, ROUND_S, SILENT_S
from skerry.listing.streams.publisher import Publisher
from skerry.listing.streams.transfers import MAX_OTHERS
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Rpc
from skerry.runtime.errors import Invalid, SkerryError, Unavailable

# Of sites, and as many again of late projects, which can take minutes.
MAX_PULLS_PER_PUBLISHER = 8
# Once a copy waits its turn at so many publishers, and one is sending, only one in so many of the
# others that offer it is tried. At a start or a heal, every peer offers every site.
ENOUGH_QUEUES, SPREAD = 2, 8
# At 250 ms and 1% loss a link carries 70 kB/s, so more are opened once a part has been slow. Each
# costs its publisher a handshake, so all of its peers together open only so many.
MAX_LINKS = 24
MAX_LINKS_OF_ALL_PEERS = 200
# So that a link does not stand idle while the next is asked for.
PARTS_A_LINK = 2
# A smaller one is slow only if it lost a packet, and more links would not help.
SLOW_PART_BYTES = 8 << 10
MAX_SITE_BYTES = 512 << 20
MAX_REVISION = 2**63
MAX_PROJECT_BYTES = 255
log = logging.getLogger(__name__)


class Intake:
    """What all of an index node's subscriptions share."""

    def __init__(self, rpc: Rpc, index: Index, codec: Codec, publisher: Publisher) -> None:
        self.rpc, self.index, self.codec, self.run = rpc, index, codec, publisher.run
        self.time = Consensus(rpc.runtime.clock)
        # This node publishes a whole number of rounds from this time.
        self.beat_at = rpc.runtime.clock.monotonic()
        self.lateness = Lateness(index, rpc.runtime.clock, rpc.topology)
        self.polls = Polls(index, rpc.runtime.clock, self.lateness.unheld)
        # For each copy that is being pulled: from whom.
        self.pulling: dict[Key, set[Upstream]] = {}
        self.queued: dict[Key, list[Upstream]] = {}
        # Sites heard from directly since this node last published, and those that it waits for.
        self.collected: dict[int, None] = {}
        self.awaited: set[int] = set()
        self.all_collected = asyncio.Event()

    def collect(self, site: int) -> None:
        self.collected[site] = None
        self.awaited.discard(site)
        if not self.awaited:
            self.all_collected.set()


class Upstream:
    def __init__(self, intake: Intake, publisher: str, only_site: int | None = None) -> None:
        self.publisher = publisher
        # When each site last came in a push that was within the bound.
        self.pushed_at: dict[int, float] = {}
        self._intake, self._runtime, self._only_site = intake, intake.rpc.runtime, only_site
        self._now = self._runtime.clock.monotonic
        # When it was last asked for a subscription, first answered, and last pushed anything.
        self.asked_at = self.introduced_at = self.heard_at = -math.inf
        self._shortest_trip_s, self.is_busy = math.inf, False
        self._clock: PeerClock | None = None
        # One that overtook the first answer, without which its times mean nothing.
        self._early_push: Push | None = None
        self._renew_at, self._must_compare = -math.inf, False
        # When the last subscription that was answered was asked for.
        self.answered_at = -math.inf
        self._requests, self._is_subscribing = 0, False
        self._gaps: dict[Key, Mark] = {}
        self._turns = [asyncio.Semaphore(MAX_PULLS_PER_PUBLISHER) for _ in range(2)]
        self._calm: tuple[Calm | None, float] = None, 0.0
        # When a pull last began or got a part.
        self.pulled_at = -math.inf
        # Of sites, and of late projects, which must not keep those waiting.
        self._parts_asked, self._part_ended = [0, 0], asyncio.Condition()
        # A lock is given in the order of asking, so a pull that goes on asking passes no other.
        self._lines = [asyncio.Lock() for _ in range(2)]

    @property
    def is_being_introduced(self) -> bool:
        """Whether the first request is under way. Silence during a later one is no excuse."""
        return self._is_subscribing and self._requests == 1

    def calm_between(self, digest: int) -> tuple[float, float]:
        """No votes of its asking count from the first of these, nor were asked by the second."""
        calm, heard_at = self._calm
        if not (calm and self._clock and calm.digest == digest):
            return math.inf, -math.inf
        first = heard_at - calm.for_s + abs(calm.for_s) * MAX_DRIFT
        return first, min(self._clock.no_later_than(calm.clock), heard_at)

    def tend(self, now: float) -> None:
        if (now >= self._renew_at or self._must_compare) and not self._is_subscribing:
            self._is_subscribing, self.asked_at = True, now
            self._requests += 1
            self._runtime.spawn(self._subscribe(), "subscribe to listing updates")

    def renew_now(self) -> None:
        self._renew_at = -math.inf

    def compare_now(self) -> None:
        """Only the sites that have begun to lag, as hundreds may have been silent for long."""
        self._must_compare = True

    def notice_run(self, run: int) -> None:
        """A publisher that has restarted has forgotten its subscribers."""
        if self._clock is None or self._clock.run != run:
            self.renew_now()

    def receive(self, push: Push) -> None:
        self.heard_at = now = self._now()
        if self._clock is None and self._is_subscribing:
            self._early_push = push
            return
        try:
            updates = self._admit(push.run, self._intake.codec.unpack_updates(push.updates))
        except SkerryError:
            self._runtime.counts["listing_pushes_dropped"] += 1
            return
        assert self._clock is not None
        index, pushed_at = self._intake.index, self.pushed_at
        pushed_at |= {update.site: now for update in updates if now - update.as_of < BOUND_S}
        self._calm = push.calm, now
        others = index.advance(updates)
        if self._only_site is not None and updates and not others:
            self._intake.collect(self._only_site)
        for quiet in push.quiet if self._only_site is None else ():
            quiet.as_of = min(self._clock.no_later_than(quiet.as_of), now)
            if now - quiet.as_of < BOUND_S:
                pushed_at.update(dict.fromkeys(quiet.sites, now))
            others += (u for u in index.date(quiet) if u.site in self._intake.lateness.live_sites)
        for update in others:
            self._take(update)

    async def _subscribe(self) -> None:
        intake, asked_at = self._intake, self._now()
        lateness, is_whole, self._must_compare = intake.lateness, asked_at >= self._renew_at, False
        if self._only_site is None:
            is_whole = is_whole or lateness.cut_off_at(SILENT_S) > self.answered_at - ROUND_S
            lacking = lateness.lacking(LAGGING_S)
            if not is_whole:
                lacking = lateness.lagging_since(self.answered_at - ROUND_S, self.publisher)
            lacking = list(filterfalse(lateness.is_coming, lacking))
            request = Subscribe(intake.run, lacking, takes_quiet=True)
        else:
            due_at = intake.beat_at - MARGIN_S - min(self._shortest_trip_s, ROUND_S / 2)
            request = Subscribe(intake.run, [], (due_at - asked_at) % ROUND_S)
        request.part = intake.index.part
        try:
            reply = await intake.rpc.call(self.publisher, SUBSCRIBE, request, BOUND_S)
            self._shortest_trip_s = min(self._shortest_trip_s, self._now() - asked_at)
            if not math.isfinite(reply.clock):
                raise Invalid("Its clock reading is not a number.")
            if self._clock and self._clock.run == reply.run:
                self._clock.refine(asked_at, reply.clock, self._now())
            else:
                self._clock = PeerClock(reply.run, asked_at, reply.clock)
                self.introduced_at, self._calm = self._now(), (None, 0.0)
            self.is_busy = reply.is_busy
            self.answered_at = asked_at
            self._take_reply(request, reply, asked_at, is_whole)
            offers = self._admit(reply.run, reply.offers)
            for offer in intake.index.advance(offers) if self._only_site is None else offers:
                self._take(offer)
            if early := self._early_push:
                self._early_push = None
                self.receive(early)
            if self.publisher in intake.lateness.compared_at:
                intake.lateness.compared_at[self.publisher] = asked_at
            if is_whole:
                self._renew_at = asked_at + BOUND_S * self._runtime.random.uniform(0.8, 1)
        except SkerryError:
            self.renew_now()
        finally:
            self._is_subscribing = False

    def _take_reply(
        self, request: Subscribe, reply: Subscribed, asked_at: float, is_whole: bool
    ) -> None:
        intake, site = self._intake, self._only_site
        walls = {n: span for n, span in reply.walls.items() if site in (None, n)}
        intake.time.take(walls, asked_at, is_own=site is not None)
        if site is None and reply.omissions:
            intake.polls.take_retirements(reply.omissions)
        if site is None and is_whole and reply.sure_of is not None:
            reached = dict.fromkeys(request.lacking, 0) | {o.site: o.revision for o in reply.offers}
            intake.lateness.reached[self.publisher] = Reached(asked_at, reached, set(reply.sure_of))

    def _admit(self, run: int, updates: list[Update]) -> list[Update]:
        """The updates for live sites, with their watermarks moved to this node's clock."""
        if self._clock is None or self._clock.run != run:
            self.notice_run(run)
            raise Unavailable(f"{self.publisher} has restarted.")
        now = self._now()
        if updates and updates[0].part != self._intake.index.part:
            raise Unavailable(f"{self.publisher} sent another part of the index.")
        if self._only_site is not None and not all(_is_own(u, self._only_site) for u in updates):
            log.warning("%s sent listing rows that are not its site's", self.publisher)
            raise Invalid(f"{self.publisher} may send only its own site's rows.")
        times = self._clock.all_no_later_than(map(attrgetter("as_of"), updates), now)
        for update, as_of in zip(updates, times, strict=True):
            update.as_of = as_of
        for update in filter(attrgetter("apart"), updates):
            for mark in update.apart.values():
                mark.as_of = min(self._clock.no_later_than(mark.as_of), now)
        return [update for update in updates if update.site in self._intake.lateness.live_sites]

    def _take(self, update: Update) -> None:
        if self._apply(update) is Fit.GAP:
            self._note_gap((update.site, EVERY_PROJECT), Mark(update.revision, update.as_of))

    def _apply(self, update: Update) -> Fit:
        fit = self._intake.index.apply(update)
        if update.project:
            return fit
        if fit is Fit.APPLIED and self._only_site is not None:
            self._intake.collect(update.site)
        if copy := self._intake.index.partial.get(update.site):
            for project in copy.late:
                offer = update.apart.get(project) or Mark(update.revision, update.as_of)
                self._note_gap((update.site, project), offer)
        return fit

    def _note_gap(self, key: Key, offer: Mark) -> None:
        if self._only_site is None:
            self._intake.lateness.note_offer(key, offer, self.publisher)
        if key not in self._gaps:
            queued, silent_at = self._intake.queued.setdefault(key, []), self._now() - SILENT_S
            is_spare = len(queued) >= ENOUGH_QUEUES and self._runtime.random.randrange(SPREAD)
            if is_spare and any(u.pulled_at > silent_at for u in queued):
                return
            queued.append(self)
            self._runtime.spawn(self._fill(key, self._gaps), "pull listing rows")
        self._gaps[key] = offer

    async def _fill(self, key: Key, gaps: dict[Key, Mark]) -> None:
        """Pull until the latest offer has been met. Offers may never end, so each takes a turn."""
        tried = None
        try:
            while tried is not gaps[key]:
                async with self._turns[bool(key[1])]:
                    if gaps is not self._gaps or not self._needs(key, tried := gaps[key]):
                        return
                    await self._catch_up(key)
        except SkerryError:
            # The next push or renewal shows the gaps again.
            self._runtime.counts["listing_pulls_failed"] += 1
            self._gaps = {}
        finally:
            del gaps[key]
            (queued := self._intake.queued[key]).remove(self)
            if not queued:
                del self._intake.queued[key]

    async def _catch_up(self, key: Key) -> None:
        pulling, held = self._intake.pulling, self._intake.index.version(*key)
        try:
            if not held or await self._pull(key, held.revision) is Fit.GAP:
                await self._pull(key, None)
        finally:
            pulling.get(key, set()).discard(self)
            if not pulling.get(key, True):
                del pulling[key]

    def _needs(self, key: Key, offer: Mark) -> bool:
        """A copy is pulled from one publisher at a time, unless that one has stalled.

        Never twice from the same, which keeps one transfer of it, so each would end the other.
        """
        pulls = self._intake.pulling.get(key, ())
        is_free = all(u is not self and self._now() - u.pulled_at > SILENT_S for u in pulls)
        return is_free and self._intake.index.is_behind(key, offer)

    async def _pull(self, key: Key, since: int | None) -> Fit:
        self._runtime.counts["listing_whole_pulls" if since is None else "listing_pulls"] += 1
        intake, (site, project) = self._intake, key
        intake.pulling.setdefault(key, set()).add(self)
        self.pulled_at = self._now()
        apart = tuple(intake.index.partial[site].late) if site in intake.index.partial else ()
        request = Pull(site, since, 0, 0, project, apart, part=intake.index.part)
        parts: dict[int, Update] = {}
        wanted, size = deque([0]), 0

        async def fetch() -> None:
            nonlocal size
            while wanted:
                part, update = await self._part(replace(request, offset=(at := wanted.popleft())))
                parts[at], count = update, len(update.rows) + len(update.graves)
                size += update.size_bytes()
                if size > MAX_SITE_BYTES or not (count or part.is_last):
                    raise Invalid(f"{self.publisher} sent a transfer that is empty or too large.")
                if not (part.is_last or intake.index.is_behind(key, update)):
                    raise _Overtaken
                if not request.transfer:
                    request.transfer = part.transfer
                    return wanted.extend(part.offsets)

        try:
            await fetch()
            await asyncio.gather(
                *(fetch() for _ in range(min(len(wanted), MAX_LINKS * PARTS_A_LINK)))
            )
        except _Overtaken:
            return Fit.OUTDATED
        finally:
            wanted.clear()
        in_order = [parts[at] for at in sorted(parts)]
        update = in_order[-1]
        update.rows = tuple(row for each in in_order for row in each.rows)
        update.graves = tuple(grave for each in in_order for grave in each.graves)
        if self._only_site is not None and _repeats_an_id(update):
            raise Invalid(f"{self.publisher} sent a server twice.")
        return self._apply(update)

    async def _part(self, request: Pull) -> tuple[Part, Update]:
        """It waits its turn here, and not on a link, as more links may open meanwhile."""
        rpc, publisher, kind = self._intake.rpc, self.publisher, bool(request.project)
        async with self._lines[kind], self._part_ended:
            await self._part_ended.wait_for(
                lambda: self._parts_asked[kind] < PARTS_A_LINK * rpc.bulk_links(publisher)
            )
        self._parts_asked[kind] += 1
        if not (kind or request.transfer) and len(self._gaps) > MAX_PULLS_PER_PUBLISHER:
            request = replace(request, others=self._other_gaps())
        asked_at = self._now()
        try:
            part = await rpc.call(publisher, PULL, request, LEASE_S)
        finally:
            self._parts_asked[kind] -= 1
            async with self._part_ended:
                self._part_ended.notify_all()
        self.pulled_at = self._now()
        self._intake.lateness.note_part(publisher)
        size = len(part.update) + len(part.others)
        is_slow = self.pulled_at - asked_at > ROUND_S and size > SLOW_PART_BYTES
        # Handshakes would only slow a process that is short of time.
        if is_slow and not self._runtime.strain.was_late_lately:
            peers = max(len(self._intake.lateness.compared_at), 1)
            rpc.widen(publisher, min(MAX_LINKS, max(MAX_LINKS_OF_ALL_PEERS // peers, 3)))
        updates = self._admit(part.run, self._intake.codec.unpack_updates(part.update))
        if [(each.site, each.project) for each in updates] != [(request.site, request.project)]:
            raise Invalid(f"{publisher} sent a part of something else.")
        if part.others and request.others:
            for other in self._admit(part.run, self._intake.codec.unpack_updates(part.others)):
                self._apply(other)
        return part, updates[0]

    def _other_gaps(self) -> dict[int, int | None]:
        """Drawn at random, as every peer may be offering the same."""
        gaps, copies = list(self._gaps.items()), self._intake.index.copies
        drawn = self._runtime.random.sample(gaps, min(len(gaps), MAX_OTHERS))
        sites = (key[0] for key, offer in drawn if not key[1] and self._needs(key, offer))
        return {site: copies[site].revision if site in copies else None for site in sites}


class _Overtaken(Exception):
    """What is being pulled has come from elsewhere."""


def _is_own(update: Update, site: int) -> bool:
    marks = [Mark(update.revision, update.as_of), *update.apart.values()]
    sent = *update.rows, *(grave.row for grave in update.graves if grave.row)
    return (
        update.site == site
        and len(update.apart) <= MAX_LATE_PROJECTS
        and all(0 < len(project) <= MAX_PROJECT_BYTES for project in update.apart)
        and all(0 <= mark.revision < MAX_REVISION and math.isfinite(mark.as_of) for mark in marks)
        and all(rows.is_well_formed(row, site) for row in update.rows)
        and all(0 <= each < MAX_REVISION for each in (update.forgotten or 0, update.omitted))
        and all(_is_own_grave(grave, site) for grave in update.graves)
        and (update.part is None or all(part_of_row(row) == update.part for row in sent))
        and update.arrivals is None
        and set((update.hosts or {}).values()) <= {"DOWN", "MAINTENANCE", "UNKNOWN"}
        and not _repeats_an_id(update)
    )


def _is_own_grave(grave: Grave, site: int) -> bool:
    row = grave.row
    return (
        len(grave.id) == rows.ID_BYTES
        and rows.site_of(grave.id) == site
        and 0 <= grave.revision < MAX_REVISION > abs(grave.at_ms)
        and (not row or (row.startswith(grave.id) and rows.is_well_formed(row, site)))
    )


def _repeats_an_id(update: Update) -> bool:
    """A repeat would cancel out of the digest."""
    ids = [*(row[: rows.ID_BYTES] for row in update.rows), *update.gone_ids()]
    return len(set(ids)) < len(ids)
