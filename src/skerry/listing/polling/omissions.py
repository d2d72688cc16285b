"""How an index node knows what any poll has left out, with no call for each poll.

1. A poll leaves a site out only if most voters have lately voted for that (`voters.py`).
2. A poll lists a site again unless most voters have cast no such vote since the poll before it.

Two majorities share a voter, so a site that one poll left out is listed again at any node. A node
that is slow or cut off gets no majority, and so costs the others nothing.

A vote counts only once it is `NOTICE_S` old. So a voter's word holds for that long after it was
asked, and a poll need not wait for it. `verification/polls` checks these rules.

While no index node asks for votes, and each hears that from all the others, voters are not needed.

When the fleet map changes the voters, both rules need most of the old ones too, until most of those
have the new map. All times are on this process's monotonic clock.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import reduce
from itertools import pairwise
from typing import NamedTuple

from skerry.listing.copies.shelf import LAST_NUMBER
from skerry.listing.polling.arrivals import Arrivals, Revisions, SentArrivals
from skerry.listing.polling.polls import DOUBT_S
from skerry.listing.polling.voters import VOTE, Ballot, Canvass, Electorate, Voter, lowest, without
from skerry.listing.rounds import BOUND_S, DOUBTED_S, MARGIN_S, ROUND_S, SILENT_S
from skerry.listing.routes import index_members, index_nodes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError, Unavailable

# A vote counts from when it is the first of these old, until it is the second.
NOTICE_S, LAPSE_S = 1.6, 4.6
# Between two canvasses, while polls come or a site lags, and otherwise, which keeps links open.
BUSY_EVERY_S, IDLE_EVERY_S = 2 * ROUND_S - MARGIN_S, 3 * BOUND_S
BUSY_FOR_S = 300.0
# A site's history then has about 128 marks at most, and the largest fleet's fit in one message.
COARSENESS = 8
WAKE_S = 0.05
FLOORS_KEPT = 64


class Recalled(NamedTuple):
    known_s: tuple[float, float]
    left_out: dict[int, SentArrivals]


# From an index node whose knowledge begins later than this one's.
RECALL = Method[None, Recalled]("listing.recall_omissions", None, Recalled)


class _Report(NamedTuple):
    """A voter's word on every moment from `first` to `last`."""

    first: float
    last: float
    digest: int
    # Each with the last moment at which it counts.
    spells: list[tuple[float, Revisions]]

    def votes_from(self, time: float) -> Revisions:
        return _joined(votes for until, votes in self.spells if until >= time)


class _Votes(NamedTuple):
    """That this node was given, with the first and last moments at which they count."""

    first: float
    last: float
    votes: Revisions


class Omissions:
    def __init__(self, rpc: Rpc, voter: Voter) -> None:
        self._rpc, self._voter, self._now = rpc, voter, rpc.runtime.clock.monotonic
        self._electorates = [voter.electorate]
        # By site: from a moment, to the lowest revision at which a poll may since have left it out.
        self._left_out = defaultdict[int, Arrivals](lambda: Arrivals(COARSENESS))
        self._last_left_out: dict[int, float] = {}
        # What polls have looked up in that.
        self._floors: dict[float, Revisions] = {}
        # It is whole between these two moments.
        self._since, self._until = math.inf, -math.inf
        self._began_at = self._now()
        # No votes that this process has asked for count after this.
        self.calm_from = self._now()
        self.calm_of_peers: Callable[[], list[tuple[float, float]]] = list
        # Each voter's latest, and its first since `_since` was set, which reaches furthest back.
        self._reports: dict[str, _Report] = {}
        self._histories: dict[str, _Report] = {}
        self._has_new_report = self._has_new_history = self._is_recalling = False
        self._given = defaultdict[str, deque[_Votes]](lambda: deque(maxlen=16))
        # What polls may leave out, and until when that need not be counted again.
        self._permitted: tuple[float, Revisions] = -math.inf, {}
        self._lacking: Revisions = {}
        self._asked_at = self._polled_at = -math.inf
        self._answered_at: dict[str, float] = {}
        self._awaited = defaultdict[str, int](int)
        # By when most of an earlier electorate had a later map.
        self._moved_at: dict[int, float] = {}
        self._ended = deque[int](maxlen=16)
        voter.known_s = self._known_s
        rpc.serve(RECALL, self._serve_recall, index_nodes(rpc.topology))

    def tend(self, lacking: Revisions) -> None:
        """Once a round, with the sites that a poll may soon have to leave out."""
        self._follow_map()
        self._learn()
        is_new = any(at < self._lacking.get(site, math.inf) for site, at in lacking.items())
        # The same object makes the votes quick to count.
        self._lacking, now = self._lacking if lacking == self._lacking else lacking, self._now()
        is_busy = lacking or now < max(self._polled_at + BUSY_FOR_S, self._began_at + BOUND_S)
        is_changing = len(self._electorates) > 1 or not self._voter.is_upgraded()
        is_sure = self._until > self._asked_at
        every_s = BUSY_EVERY_S if is_busy or is_changing or not is_sure else IDLE_EVERY_S
        if every_s == IDLE_EVERY_S and now >= self._until + BOUND_S:
            self._learn_from_calm()
        last_at = max(self._asked_at, self._until) if every_s == IDLE_EVERY_S else self._asked_at
        if is_new or now >= last_at + every_s:
            self._canvass()

    def permitted(self, lagging: Revisions) -> Revisions:
        """Those of the sites that a poll may leave out now. This is the first rule."""
        now, (until, permitted) = self._now(), self._permitted
        is_short = not lagging.items() <= permitted.items()
        if lagging and (now > until or (is_short and until > now + WAKE_S)):
            # Counting is dear in a cut, so it is for a whole round if the votes last that long.
            self._permitted = now + ROUND_S, self._count(now, now + ROUND_S)
            if not lagging.items() <= self._permitted[1].items():
                self._permitted = now + WAKE_S, self._count(now, now + WAKE_S)
        permitted = self._permitted[1]
        return {site: at for site, at in lagging.items() if permitted.get(site, math.inf) <= at}

    async def since(self, time: float, arrived_at: float) -> Revisions | None:
        """What polls have left out from that time on. None if that may be anything."""
        self._polled_at = arrived_at
        if self._until < arrived_at:
            self._learn_from_calm()
        while self._until < arrived_at or (time < self._since and self._may_learn_more()):
            self._learn()
            if self._since <= time and arrived_at <= self._until:
                break
            if self.is_mixed() or self._now() > arrived_at + 2 * SILENT_S:
                return None
            # Polls that come together share their calls.
            if self._now() > self._asked_at + ROUND_S:
                self._canvass()
            await asyncio.sleep(WAKE_S)
        if time < self._since:
            return None
        # A poll has many pages, which ask for nearly the same time.
        if (time := time - time % WAKE_S) not in self._floors:
            if len(self._floors) > FLOORS_KEPT:
                self._floors.clear()
            sites = (site for site, last in self._last_left_out.items() if last >= time)
            self._floors[time] = {n: self._left_out[n].floor(time, LAST_NUMBER) for n in sites}
        return self._floors[time]

    def require_lost(self, arrived_at: float) -> None:
        """For a poll that `since` could not place. It raises while a voter might yet do so."""
        names = self._electorates[-1].names
        is_doubted = self._now() < self._began_at + DOUBT_S and any(
            name not in self._histories for name in names
        )
        if self._until < arrived_at or self._is_recalling or is_doubted:
            raise Unavailable(f"{self._rpc.name} does not know what other polls leave out.")

    def _may_learn_more(self) -> bool:
        is_new = self._now() < self._began_at + 2 * SILENT_S
        return is_new or self._is_recalling or self._has_new_history

    def _index_nodes(self) -> list[str]:
        regions = self._rpc.topology.index_regions()
        return [name for r in regions if r.has_started for name in index_members(r)]

    def is_mixed(self) -> bool:
        """Whether some index node may run 0.8.0."""
        lately = self._now() - DOUBTED_S
        return not self._voter.is_upgraded() and any(
            self._answered_at.get(name, lately) <= lately for name in self._index_nodes()
        )

    def _follow_map(self) -> None:
        if (present := self._voter.electorate) != self._electorates[-1]:
            self._electorates = [*(each for each in self._electorates if each != present), present]
            self._moved_at.pop(present.digest, None)
            self._permitted = -math.inf, {}
        for old in self._electorates[:-1]:
            reports = (self._reports.get(name) for name in old.names)
            if sum(bool(each and each.digest != old.digest) for each in reports) >= old.most:
                self._moved_at.setdefault(old.digest, self._now())
            is_gone = sum(map(bool, map(self._rpc.topology.member, old.names))) < old.most
            if is_gone or self._until > self._moved_at.get(old.digest, math.inf) + _late(LAPSE_S):
                self._electorates.remove(old)
                self._moved_at.pop(old.digest, None)
                self._ended += () if is_gone else (old.digest,)
                # They may reach back to when that electorate still counted.
                self._histories = {
                    n: r._replace(first=math.inf) for n, r in self._histories.items()
                }
                self._reports, self._asked_at = {}, -math.inf

    def _canvass(self) -> None:
        self._asked_at, is_mixed = self._now(), self.is_mixed()
        if self._lacking:
            self.calm_from = self._asked_at + LAPSE_S
        names = [name for electorate in self._electorates for name in electorate.names]
        names += () if self._voter.is_upgraded() else self._index_nodes()
        digests = [electorate.digest for electorate in self._electorates]
        # It reaches back far enough even if it takes as long as it may.
        span_s = _late(self._asked_at - self._until + LAPSE_S + 2 * SILENT_S)
        for name in filter(self._rpc.topology.member, dict.fromkeys(names)):
            if self._awaited[name] < 2:
                self._awaited[name] += 1
                asked = Canvass(digests, self._lacking, span_s, is_mixed, list(self._ended))
                if name not in self._histories:
                    asked = asked._replace(span_s=math.inf, ended=())
                self._rpc.runtime.spawn(self._ask(name, asked, self._asked_at), "ask for votes")

    async def _ask(self, name: str, asked: Canvass, asked_at: float) -> None:
        try:
            ballot = await self._rpc.call(name, VOTE, asked, 2 * SILENT_S)
        except SkerryError as error:
            # A node of 0.8.0 will vouch for no time before its upgrade.
            if f"{name} does not serve" in error.message:
                self._count_on(name, asked.lacking, asked_at)
            return
        finally:
            self._awaited[name] -= 1
        self._answered_at[name] = asked_at
        if asked.digests == [electorate.digest for electorate in self._electorates]:
            self._take(name, asked, ballot, asked_at)

    def _count_on(self, name: str, votes: Revisions, asked_at: float) -> None:
        if votes:
            first = self._now() + _late(NOTICE_S)
            self._given[name].append(_Votes(first, asked_at + LAPSE_S, votes))

    def _take(self, name: str, asked: Canvass, ballot: Ballot, asked_at: float) -> None:
        now, lacking = self._now(), asked.lacking
        self._count_on(name, without(lacking, ballot.denied), asked_at)
        report = _Report(
            now - _early(ballot.whole_s) + _late(LAPSE_S),
            asked_at + NOTICE_S,
            ballot.digest,
            [(now - _early(ago_s) + _late(LAPSE_S), votes) for ago_s, votes in ballot.spells],
        )
        if name not in self._reports or report.last > self._reports[name].last:
            self._reports[name], self._has_new_report = report, True
        if asked.span_s == math.inf and ballot.whole_s >= 0:
            self._histories[name], self._has_new_history = report, True
        if ballot.known_s and self._would_gain(ballot.known_s, asked_at) and not self._is_recalling:
            self._is_recalling = True
            self._rpc.runtime.spawn(self._recall(name), "learn what polls left out")

    def _count(self, first: float, last: float) -> Revisions:
        """The votes of most, throughout that time."""
        permitted: Revisions | None = None
        for electorate in self._electorates:
            votes = [
                _joined(v.votes for v in given if v.first <= first and last <= v.last)
                for given in (self._given.get(name, ()) for name in electorate.names)
            ]
            agreed = _agreed(votes, electorate.most)
            both = agreed.keys() & (agreed if permitted is None else permitted)
            permitted = {site: max(agreed[site], (permitted or agreed)[site]) for site in both}
        return permitted or {}

    def _learn(self) -> None:
        if self._has_new_report:
            self._has_new_report = False
            self._learn_onward()
        if self._has_new_history and self._since < math.inf:
            self._has_new_history = False
            self._learn_backward()

    def _learn_from_calm(self) -> None:
        firsts, lasts = zip((self.calm_from, self._now()), *self.calm_of_peers(), strict=True)
        if max(firsts) <= self._until and len(self._electorates) == 1:
            self._until = max(self._until, min(lasts) + NOTICE_S)

    def _learn_onward(self) -> None:
        joining = {name: r for name, r in self._reports.items() if r.first <= self._until}
        if (last := self._by_most({name: r.last for name, r in joining.items()})) > self._until:
            self._note(joining, self._until, last)
            self._until = last
            return
        # Most have restarted, or this node has. Unless most can vouch for the gap, it begins anew.
        later = {name: r for name, r in self._reports.items() if r.first <= r.last}
        last = self._by_most({name: r.last for name, r in later.items()})
        if last > self._until + 2 * SILENT_S:
            self._since = self._until = last
            self._histories = {name: r for name, r in self._histories.items() if r.last >= last}
            self._has_new_history, self._began_at = True, self._now()

    def _learn_backward(self) -> None:
        joining = {name: r for name, r in self._histories.items() if r.last >= self._since}
        first = -self._by_most({name: -report.first for name, report in joining.items()})
        if first < self._since:
            self._note(joining, first, self._since)
            self._since = first

    def _by_most(self, times: dict[str, float]) -> float:
        """The latest that most of each electorate have reached."""
        reached, present = math.inf, self._electorates[-1]
        for electorate in self._electorates:
            names = [name for name in electorate.names if name in times]
            if electorate is present:
                # Most of them may have a later map, and then have let other voters take over.
                names = [name for name in names if self._has_map(name, present)]
            enough = sorted(map(times.__getitem__, names), reverse=True)[electorate.most - 1 :]
            reached = min(reached, enough[0] if enough else -math.inf)
        return reached

    def _has_map(self, name: str, electorate: Electorate) -> bool:
        return name in self._reports and self._reports[name].digest == electorate.digest

    def _note(self, reports: dict[str, _Report], first: float, last: float) -> None:
        """This is the second rule. It goes back in ever longer steps."""
        marks = defaultdict[int, list[tuple[float, int]]](list)
        for end, start in pairwise(_steps_back(last, first)):
            for electorate in self._electorates:
                heard = filter(None, map(reports.get, electorate.names))
                votes = [r.votes_from(start) for r in heard if r.first <= start and r.last >= last]
                assert len(votes) >= electorate.most, "a time was taken as known on the word of few"
                # The voters that are not heard may have voted for anything.
                for site, revision in _agreed(votes, len(votes) - electorate.most + 1).items():
                    marks[site].append((end, revision))
        for site, new in marks.items():
            self._add(site, new)

    def _add(self, site: int, marks: list[tuple[float, int]]) -> None:
        history = self._left_out[site]
        self._floors.clear()
        if min(marks)[0] < history.latest:
            history.add(marks)
        else:
            for at, revision in sorted(marks):
                history.note(at, revision)
        self._last_left_out[site] = history.latest

    def _known_s(self) -> tuple[float, float] | None:
        now = self._now()
        return (now - self._since, self._until - now) if self._since < math.inf else None

    def _would_gain(self, known_s: tuple[float, float], asked_at: float) -> bool:
        """Each telling makes it a little shorter, so a small gain is none."""
        since = self._now() - _early(known_s[0])
        return since + SILENT_S < self._since <= asked_at + _early(known_s[1])

    async def _recall(self, name: str) -> None:
        asked_at = self._now()
        with suppress(SkerryError):
            recalled = await self._rpc.call(name, RECALL, None, BOUND_S)
            if self._would_gain(recalled.known_s, asked_at):
                for site, sent in recalled.left_out.items():
                    self._add(site, [(self._now() - _early(s), at) for s, at in sent.marks])
                self._since = self._now() - _early(recalled.known_s[0])
        self._is_recalling = False

    async def _serve_recall(self, _peer: Identity, _request: None) -> Recalled:
        if (known_s := self._known_s()) is None:
            raise Unavailable(f"{self._rpc.name} has restarted.")
        now = self._now()
        return Recalled(known_s, {site: each.to_ages(now) for site, each in self._left_out.items()})


def _joined(votes: Iterable[Revisions]) -> Revisions:
    return reduce(lowest, votes, Revisions())


def _agreed(votes: Sequence[Revisions], count: int) -> Revisions:
    """The sites that so many have voted for, each with the lowest revision that they all allow."""
    kinds: list[Revisions] = []
    # They are mostly alike, and in a cut each has hundreds of sites.
    kinds += (each for each in votes if each not in kinds)
    if len(kinds) == 1:
        return votes[0] if len(votes) >= count else {}
    by_site = defaultdict[int, list[int]](list)
    for each in kinds:
        times = votes.count(each)
        for site, revision in each.items():
            by_site[site] += [revision] * times
    return {site: sorted(ats)[count - 1] for site, ats in by_site.items() if len(ats) >= count}


def _steps_back(last: float, first: float) -> Iterable[float]:
    yield last
    step_s = 2 * SILENT_S
    while last - step_s > first:
        yield last - step_s
        step_s *= 1.25
    yield first


def _early(span_s: float) -> float:
    """A span on another clock, as no longer than it is on this one."""
    return span_s * (1 - math.copysign(MAX_DRIFT, span_s))


def _late(span_s: float) -> float:
    return span_s * (1 + MAX_DRIFT)
