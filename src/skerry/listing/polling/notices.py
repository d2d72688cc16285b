"""How every index node knows what any poll has left out, with no call for each poll.

A node leaves a site out only after it has given *notice* of that, and of its revision, to every
other. It does so as soon as the site lags, and renews it while that lasts. A node that does not
answer is marked as untold at most sites instead (`untold.py`).

So a node that hears most sites, and no mark against itself, has every notice. One that was marked,
or has restarted, asks the others. It has them all once one has answered that does, or once every
index node has. Otherwise its polls list everything. `verification/polls` checks these rules.
A poll that cannot do that, for lack of some deletions, is refused only once nobody has the notices.

A node is often marked because it is busy, so a recall costs no more than the absence did. The node
first asks how much each peer could tell it. It then takes the notices from one, and only those that
were given since it last had them all (journal/design/index-at-the-peak.md).

Each part of a split index does this by itself. A node of another part is given notices only until
it has taken one, which shows that it knows of the split, and answers for this part no more.

Times are the fleet's (`fleet_time.py`). A poll is known by its *stamp*, which is its endpoint's
wall clock, as its client takes the next time from that.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from skerry.listing.polling.arrivals import Arrivals, Revisions, SentArrivals
from skerry.listing.polling.consensus import MAX_AHEAD_S, Consensus
from skerry.listing.polling.polls import DOUBT_S
from skerry.listing.polling.untold import (
    HEARD_S,
    MAX_SET_BACK_S,
    Electorate,
    Keepers,
    Marks,
)
from skerry.listing.rounds import BOUND_S, ROUND_S, SILENT_S
from skerry.listing.routes import index_nodes
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError, Unavailable

# A notice outlasts the next renewal by as long as it takes to mark a node that misses that one.
RENEW_S = 2.0
NOTICE_S = 7
# How long a mark is counted on before the sites are asked again.
EXCUSE_S = 13
# A mark lasts longer by this share of the node's silence, which spares the sites most writes.
SILENCE_SHARE = 0.25
MAX_MARK_S = 600
# For so long after its own cut or stall, a node does not blame others for their silence.
SETTLING_S = 2 * SILENT_S
# After a restart or a mark a node asks several times, as the others may be catching up too.
MAX_RECALLS = 5
ASKED_AT_ONCE = 12
# A site's history then has about 128 marks at most, and the largest fleet's fit in one message.
COARSENESS = 8
WAKE_S = 0.05


class Notice(NamedTuple):
    keepers: int
    until: int
    left_out: Revisions


class Recalled(NamedTuple):
    # By site: until when, and from which revision.
    notices: dict[int, list[tuple[float, int]]]
    # When those were given, each with the time until which it held.
    given: SentArrivals
    listened_s: float
    # From an index node: it has the notices of every poll with a later stamp, and of its own.
    since: float | None = None
    own_since: float = math.inf


class _Known(NamedTuple):
    """At that time by its own clock, a node had the notices of every poll with a later stamp."""

    at: float = -math.inf
    since: float = math.inf


NOTICE = Method[Notice, None]("listing.notice", Notice, None)
# For the notices that were given in so many seconds before it arrived. With 0 it gets none.
RECALL = Method[float, Recalled]("listing.recall_notices", float, Recalled)


class NoticeBoard:
    """Any region node's memory of the notices that it was given."""

    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._now = rpc, rpc.runtime.clock.monotonic
        self._notices: defaultdict[int, Arrivals] = defaultdict(partial(Arrivals, COARSENESS))
        # From a time by this node's clock, to the earliest end of a notice given since.
        self._given = Arrivals()
        self._keepers, self._began_at = Keepers.of(rpc.topology), self._now()
        rpc.topology.watch(lambda _: self._read_fleet_map())
        rpc.serve(NOTICE, self._serve_notice, index_nodes(rpc.topology))
        rpc.serve(RECALL, self._serve_recall, index_nodes(rpc.topology))

    def _read_fleet_map(self) -> None:
        if (keepers := Keepers.of(self._rpc.topology)) != self._keepers:
            self._keepers, self._began_at = keepers, self._now()

    async def _serve_notice(self, _peer: Identity, notice: Notice) -> None:
        self._keepers.require(notice.keepers)
        for site, revision in notice.left_out.items():
            if self._notices[site].latest > notice.until + MAX_SET_BACK_S:
                revision = self._notices.pop(site).floor(-math.inf, revision)
            self._notices[site].note(notice.until, revision)
        self._given.note(self._now(), notice.until)

    async def _serve_recall(self, _peer: Identity, missed_s: float) -> Recalled:
        now, notices = self._now(), {}
        if given := self._given.marks(now - missed_s) if missed_s else []:
            held, after = self._notices.items(), given[0][1]
            notices = {site: each.marks(after) for site, each in held if each.latest >= after}
        ages = SentArrivals([(now - at, until) for at, until in given])
        is_keeper = self._rpc.name in self._keepers.others
        return Recalled(notices, ages, now - self._began_at if is_keeper else -math.inf)


class Notices(NoticeBoard):
    """An index node's board, which also knows since when it has lacked none."""

    def __init__(self, homes: Homes, marks: Marks, time: Consensus) -> None:
        super().__init__(homes.rpc)
        self._marks, self._time, self._started_at = marks, time, self._now()
        self.electorate = Electorate(homes, marks)
        self._since = self._own_since = math.inf
        self._mark_seen, self._latest = 0, -math.inf
        self._recalls, self._recall_at = 0, -math.inf
        # What the last recall showed, and what the next one need only add to.
        self._recalled = self._base = _Known()
        # When the last recall began, and the last of those that have ended.
        self._recall_began_at = self._asked_at = -math.inf
        # Nobody has the notices of polls up to this stamp, as a recall from every keeper showed.
        self._lost_until = -math.inf
        self._search: asyncio.Task[None] | None = None
        self._asking_the_rest, self._fetching = asyncio.Lock(), asyncio.Lock()

    async def left_out(self, stamp: float, arrived_at: float) -> Revisions | None:
        """By any poll with that stamp or a later one. None if that may be anything."""
        while self._best_since(arrived_at) >= stamp:
            is_in_touch = self.electorate.is_in_touch(arrived_at)
            is_settled = self._recalls == MAX_RECALLS and not self._is_marked
            is_final = is_settled or self._asked_at >= arrived_at
            if (is_in_touch and is_final) or self._now() > arrived_at + HEARD_S + SILENT_S:
                return None
            # Polls that come together share their calls.
            if self._now() > self._recall_began_at + ROUND_S / 2:
                self._begin_recall()
            await asyncio.sleep(WAKE_S)
        notices = self._notices.items()
        return {site: each.floor(stamp, 2**63) for site, each in notices if each.latest >= stamp}

    async def insist(self, stamp: float, arrived_at: float) -> Revisions | None:
        """As `left_out`, but it asks every keeper, and raises if a silent one may have them."""
        if stamp > self._lost_until and self._may_recall and not self._is_blind:
            if self._search is None or self._search.done():
                self._search = self._rpc.runtime.spawn(self._recall(True), "look for lost notices")
            ends_at = self._now() + 2 * SILENT_S
            while self._best_since(arrived_at) >= stamp > self._lost_until:
                if self._search.done() or self._now() > ends_at:
                    break
                await asyncio.sleep(WAKE_S)
        if self._best_since(arrived_at) < stamp:
            return await self.left_out(stamp, arrived_at)
        self.require_lost(stamp)
        return None

    def require_lost(self, stamp: float) -> None:
        if self._is_blind or stamp > self._lost_until:
            raise Unavailable(f"{self._rpc.name} does not know what other polls leave out.")

    def tend(self) -> None:
        """Once a round."""
        now = self._now()
        since = self._known_since(now)
        is_mended = since <= self._base.since or self._recalls == MAX_RECALLS
        if since < math.inf and is_mended and not self._is_marked:
            self._base = _Known(now, since)
        is_due = self._recalls < MAX_RECALLS and now >= self._recall_at
        if is_due and self.electorate.is_in_touch(now) and self._begin_recall():
            self._recall_at = now + SILENT_S * 2**self._recalls
            self._recalls += 1

    @property
    def _is_blind(self) -> bool:
        """Whether even a poll that began now would be unable to go on."""
        return self._known_since(self._now()) > self._latest

    @property
    def _is_marked(self) -> bool:
        return self._mark_seen + MAX_AHEAD_S >= self._latest

    def _known_since(self, at: float) -> float:
        if (span := self._time.now()) is None:
            return math.inf
        if self._own_since == math.inf:
            ran_s = (self._now() - self._started_at) * (1 - MAX_DRIFT)
            self._own_since = span.latest - ran_s + MAX_AHEAD_S
            self._since = self._own_since + NOTICE_S + 1
        was_marked = self._is_marked
        was_set_back, self._latest = span.latest < self._latest - MAX_AHEAD_S, span.latest
        mark = self._marks.against(self._rpc.name)
        if mark != self._mark_seen or was_marked or was_set_back:
            self._mark_seen, self._since = mark, max(self._since, mark)
            self._lost_until = -math.inf
            if not self._is_marked:
                self._recalls, self._recall_at = 0, -math.inf
        return self._since if self.electorate.is_in_touch(at) else math.inf

    def _read_fleet_map(self) -> None:
        super()._read_fleet_map()
        self.electorate.keepers = self._keepers

    async def _serve_recall(self, peer: Identity, missed_s: float) -> Recalled:
        recalled = await super()._serve_recall(peer, missed_s)
        since = self._known_since(self._now())
        return recalled._replace(since=since, own_since=self._own_since)

    @property
    def _may_recall(self) -> bool:
        """Not until every round of notices that its last process answered has ended."""
        has_waited = self._now() >= self._started_at + SILENT_S * (1 + MAX_DRIFT)
        return has_waited and self._time.now() is not None

    def _begin_recall(self) -> bool:
        if not self._may_recall:
            return False
        self._recall_began_at = self._now()
        self._rpc.runtime.spawn(self._recall(), "learn what polls left out")
        return True

    async def _recall(self, asks_all: bool = False) -> None:
        asked_at, keepers, own_name = self._now(), self._keepers, self._rpc.name
        own_since = {name: math.inf for name in keepers.indexes} | {own_name: self._own_since}
        offers, tried, exhausted = dict[str, float](), set[str](), set[str]()

        async def from_one(name: str, after: float) -> float:
            began_at = self._now()
            return self._since_at(name, await self._fetch(name, after), began_at)

        async def from_everybody(after: float) -> float:
            calls = (self._fetch(name, after) for name in keepers.indexes if name != own_name)
            return max([own_since[own_name], *(r.own_since for r in await asyncio.gather(*calls))])

        async def ask(name: str) -> None:
            with suppress(SkerryError):
                reply = await self._rpc.call(name, RECALL, 0.0, SILENT_S)
                offers[name] = offered = self._since_at(name, reply, asked_at)
                if offered < self._base.since and self._would_gain(asked_at, offered):
                    # That takes the whole history, and so would each better offer after it.
                    await asyncio.sleep(asked_at + ROUND_S - self._now())
                    best = min(offers, key=offers.__getitem__)
                    if best not in tried:
                        tried.add(best)
                        with suppress(SkerryError):
                            await self._mend(asked_at, offers[best], partial(from_one, best))
                await self._mend(asked_at, offered, partial(from_one, name))
                if name in own_since:
                    own_since[name] = reply.own_since
                    await self._mend(asked_at, max(own_since.values()), from_everybody)
                if offered < math.inf:
                    exhausted.add(name)

        def needs_everybody(asked: list[str]) -> bool:
            """Never once one has failed to answer, and the next recall begins with others."""
            at_best = max(own_since.get(name, -math.inf) for name in (own_name, *asked))
            return self._would_gain(asked_at, at_best)

        await self._mend(asked_at, max(own_since.values()), from_everybody)
        names = [name for name in keepers.indexes + keepers.others if name != own_name]
        if asks_all:
            await asyncio.gather(*map(ask, names))
            awaited = [n for n in names if n not in exhausted and _shares_part(self._rpc, n)]
            since = self._best_since(asked_at)
            if since < self._latest - (DOUBT_S if awaited else 0):
                self._lost_until = since
            return
        if len(names) > ASKED_AT_ONCE:
            self._rpc.runtime.random.shuffle(names)
            names.sort(key=lambda n: (self._rpc.is_down(n), not _shares_part(self._rpc, n)))
        await asyncio.gather(*map(ask, names[:ASKED_AT_ONCE]))
        if not self._asking_the_rest.locked():
            async with self._asking_the_rest:
                for first in range(ASKED_AT_ONCE, len(names), ASKED_AT_ONCE):
                    if needs_everybody(names[:first]):
                        await asyncio.gather(*map(ask, names[first : first + ASKED_AT_ONCE]))
        self._asked_at = max(self._asked_at, asked_at)

    def _best_since(self, at: float) -> float:
        recalled = self._recalled.since if self._recalled.at >= at else math.inf
        return min(recalled, self._known_since(at))

    def _would_gain(self, asked_at: float, offered: float) -> bool:
        return offered < self._best_since(asked_at)

    async def _mend(
        self, asked_at: float, offered: float, fetch: Callable[[float], Awaitable[float]]
    ) -> None:
        """`fetch` takes the notices after a time, and says since when its source had all."""
        async with self._fetching:
            if not self._would_gain(asked_at, offered):
                return
            now, mark, was_marked = self._now(), self._mark_seen, self._is_marked
            if offered < (base := self._base).since:
                since = await fetch(-math.inf)
            else:
                since = max(await fetch(base.at), base.since)
            self._recalled, self._own_since = _Known(now, since), min(self._own_since, since)
            if since <= self._base.since:
                self._base = self._recalled
            if not was_marked and mark == self._mark_seen:
                self._since = min(self._since, since)

    async def _fetch(self, name: str, after: float) -> Recalled:
        """Also the notices of any round that was under way at that time."""
        ends_at = self._now() + BOUND_S
        missed_s = (ends_at - after + SILENT_S) * (1 + MAX_DRIFT)
        reply = await self._rpc.call(name, RECALL, missed_s, BOUND_S)
        if self._now() > ends_at:
            raise Unavailable(f"{name} may have counted back from too late a time.")
        self._given.add(Arrivals.from_ages(reply.given, self._now()).marks())
        for site, marks in reply.notices.items():
            self._notices[site].add(marks)
        return reply

    def _since_at(self, name: str, reply: Recalled, asked_at: float) -> float:
        """A node with no index hears no sites, so this one judges for it."""
        if not _shares_part(self._rpc, name):
            return math.inf
        if reply.since is not None:
            return reply.since
        if self._known_since(asked_at) == math.inf:
            return math.inf
        began = self._latest - reply.listened_s * (1 - MAX_DRIFT) + MAX_AHEAD_S + NOTICE_S + 1
        return max(began, self._marks.against(name))


def _shares_part(rpc: Rpc, name: str) -> bool:
    return rpc.topology.index_part_at(name) == rpc.topology.index_part_at(rpc.name)


@dataclass(slots=True)
class _Permit:
    left_out: Revisions
    until: float = -math.inf


class Notifier:
    """The giving of one index node's notices."""

    def __init__(self, rpc: Rpc, marks: Marks, electorate: Electorate, time: Consensus) -> None:
        self._rpc, self._marks, self._electorate, self._time = rpc, marks, electorate, time
        self._now = rpc.runtime.clock.monotonic
        self._permits: deque[_Permit] = deque(maxlen=math.ceil(NOTICE_S / ROUND_S))
        # For the nodes that did not answer the last notice: since when, and until when excused.
        self._silent_since: dict[str, float] = {}
        self._excused: dict[str, float] = {}
        self._being_marked: set[str] = set()
        self._renew_at = -math.inf
        self._of_other_parts: set[str] = set()

    def permits(self, left_out: Revisions, stamp: float) -> bool:
        return not left_out or any(
            stamp <= permit.until
            and all(permit.left_out.get(site, math.inf) <= left_out[site] for site in left_out)
            for permit in reversed(self._permits)
        )

    def tend(
        self,
        lagging: Revisions,
        is_near: bool,
        stands_at_one: Callable[[str], bool],
        back_at: float,
    ) -> None:
        """Once a round, with the sites that a poll may soon have to leave out.

        It begins as soon as any site `is_near` that, as an empty notice shows who must be marked.
        """
        if (span := self._time.now()) is None:
            return
        spawn, now = self._rpc.runtime.spawn, math.ceil(span.latest)
        if None in self._marks.stored.values():
            spawn(self._electorate.readmit_restored(now + EXCUSE_S), "readmit a restored site")
        if not is_near:
            self._silent_since.clear()
            return
        keepers = self._electorate.keepers
        names = [n for n in keepers.indexes + keepers.others if n not in self._of_other_parts]
        # An excuse that has ended must not count again if the clocks are set back.
        self._excused = {name: at for name, at in self._excused.items() if at > span.latest}
        doubted = [n for n in names if n in self._silent_since or stands_at_one(n)]
        if self._now() < back_at + SETTLING_S:
            # The others mark this node, so nobody would be left that surely has every notice.
            doubted = [n for n in doubted if n in self._excused]
        due = now + NOTICE_S + HEARD_S + SILENT_S
        if unexcused := [
            n for n in doubted if self._excused.get(n, 0) < due and n not in self._being_marked
        ]:
            self._being_marked.update(unexcused)
            self._rpc.runtime.keep("mark nodes as untold", self._excuse, unexcused, now)
        if self._now() >= self._renew_at or not self.permits(lagging, now + MAX_AHEAD_S):
            self._renew_at = self._now() + RENEW_S
            notice = Notice(keepers.digest, now + NOTICE_S, lagging)
            spawn(self._give(notice, names), "say what polls may leave out")

    async def _give(self, notice: Notice, names: list[str]) -> None:
        # Only earlier marks count. A node that restarts may rely on one that is unmarked now.
        covered = {name: min(self._excused.get(name, 0), notice.until) for name in names}
        ends_at, permit = self._now() + SILENT_S, _Permit(notice.left_out)
        self._permits.append(permit)

        def cover(name: str) -> None:
            if self._now() <= ends_at:
                self._silent_since.pop(name, None)
                covered[name] = notice.until
                permit.until = min(covered.values())

        async def tell(name: str) -> None:
            try:
                await self._rpc.call(name, NOTICE, notice, SILENT_S)
                cover(name)
                is_current = notice.keepers == self._electorate.keepers.digest
                if is_current and not _shares_part(self._rpc, name):
                    self._of_other_parts.add(name)
            except SkerryError:
                self._silent_since.setdefault(name, self._now())

        await asyncio.gather(*map(tell, names))

    async def _excuse(self, names: list[str], now: int) -> None:
        until = {}
        for name in names:
            silent_s = self._now() - self._silent_since.get(name, self._now())
            wanted = now + EXCUSE_S + min(silent_s * SILENCE_SHARE, MAX_MARK_S)
            # Rounded, so that all index nodes ask for the same.
            until[name] = int(math.ceil(wanted / BOUND_S) * BOUND_S)
            if now + EXCUSE_S <= self._marks.until.get(name, 0) <= until[name]:
                until[name] = self._marks.until[name]
        if await self._electorate.mark(until):
            await asyncio.sleep(HEARD_S * (1 + MAX_DRIFT))
            self._excused.update(dict.fromkeys(names, now + EXCUSE_S))
        self._being_marked.difference_update(names)
