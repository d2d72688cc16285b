"""The time of day on which most of the sites that an index node hears agree.

Each site's clock is read with its subscription, and collectors pass the readings on. Index nodes
learn of a jump some seconds apart. So for that long, each checks a poll's stamp against the earlier
of the two times, and places a poll's start by the later.
"""

import math
from array import array
from collections import deque
from itertools import compress
from typing import NamedTuple

from skerry.listing.polling.arrivals import Arrivals
from skerry.listing.rounds import BOUND_S, LEASE_S
from skerry.mapper.ages import MAX_DRIFT
from skerry.runtime import Clock
from skerry.runtime.errors import Unavailable

# How far a stamp may be from the fleet's time. It is also behind by its request's way here.
MAX_AHEAD_S = 2.0
MAX_BEHIND_S = 12.0
# The same from the earliest that the time can be, which is behind by the readings' ways.
MAX_LEAD_S = MAX_AHEAD_S + 0.5
# A reading waits for two subscriptions.
SPREAD_S = 3 * BOUND_S


class Span(NamedTuple):
    """In an answer: the earliest as it was made, and the latest as it was asked for."""

    earliest: float
    latest: float

    @property
    def is_bounded(self) -> bool:
        return self.latest < math.inf


class Reading(NamedTuple):
    """A span, with when it was asked for and heard by this process's monotonic clock."""

    span: Span
    asked_at: float
    heard_at: float

    def at(self, now: float) -> Span:
        return Span(
            self.span.earliest + (now - self.heard_at) * (1 - MAX_DRIFT),
            self.span.latest + (now - self.asked_at) * (1 + MAX_DRIFT),
        )


class Consensus:
    def __init__(self, clock: Clock) -> None:
        self._now, self._wall = clock.monotonic, clock.wall
        self._own: dict[int, Reading] = {}
        # By site, of the latest from anywhere: when it was heard, and its span's bounds less their
        # clocks' rates times then. Thousands of small objects would take ten times as long to rank.
        self._heard_at, self._lows, self._highs = array("d"), array("d"), array("d")
        self._agreed: deque[Reading] = deque()
        # By the latest time shown, how many milliseconds the monotonic clock was ahead of it.
        self._offsets = Arrivals()

    def now(self) -> Span | None:
        if not self._agreed:
            return None
        spans = [each.at(self._now()) for each in self._agreed]
        return Span(min(span.earliest for span in spans), spans[-1].latest)

    def take(self, walls: dict[int, Span], asked_at: float, is_own: bool) -> None:
        now = self._now()
        slow, fast = now * (1 - MAX_DRIFT), asked_at * (1 + MAX_DRIFT)
        for site, span in walls.items():
            if math.isfinite(span.earliest + span.latest) and 0 <= site < 1 << 15:
                if (lacked := site + 1 - len(self._lows)) > 0:
                    for column in (self._heard_at, self._lows, self._highs):
                        column.extend([-math.inf] * lacked)
                self._heard_at[site] = now
                self._lows[site], self._highs[site] = span.earliest - slow, span.latest - fast
                if is_own:
                    self._own[site] = Reading(span, asked_at, now)

    def own_walls(self) -> dict[int, Span]:
        now = self._now()
        return {n: each.at(now) for n, each in self._own.items() if now - each.heard_at < LEASE_S}

    @property
    def is_due(self) -> bool:
        return not self._agreed or self._now() > self._agreed[-1].heard_at + BOUND_S / 2

    def agree(self, sites_heard: int) -> None:
        """Most of their clocks are no earlier than the span, and most are no later."""
        now = self._now()
        are_recent = list(map((now - LEASE_S).__lt__, self._heard_at))
        lows, highs = list(compress(self._lows, are_recent)), compress(self._highs, are_recent)
        if len(lows) < (most := max(sites_heard, len(lows)) // 2 + 1):
            return
        earliest = sorted(lows)[-most] + now * (1 - MAX_DRIFT)
        latest = sorted(highs)[most - 1] + now * (1 + MAX_DRIFT)
        if latest - earliest <= MAX_AHEAD_S:
            if before := self.now():
                self._offsets.note(before.latest + SPREAD_S, int((now - before.latest) * 1000))
            self._agreed.append(Reading(Span(earliest, latest), now, now))
            while self._agreed[0].heard_at < now - SPREAD_S:
                self._agreed.popleft()

    def check(self, stamp: float) -> None:
        """A stamp that is far off would make every later poll list too much, or too little."""
        if (span := self.now()) is None:
            raise Unavailable("Too few sites have been heard, or agree on the time.")
        last = min(span.latest + MAX_AHEAD_S, span.earliest + MAX_LEAD_S)
        # An early one loses nothing, and most clocks may have gone back with this node's.
        is_early = stamp < span.earliest - MAX_BEHIND_S and abs(stamp - self._wall()) > MAX_BEHIND_S
        if is_early or stamp > last:
            why = f"the endpoint's clock is {abs(stamp - span.earliest):.0f} s from most sites'."
            raise Unavailable(why, by_clock=True)

    def first_stamped(self, stamp: float) -> float:
        """No index node took a poll with that stamp any earlier, by the monotonic clock."""
        span, now, time = self.now(), self._now(), stamp - MAX_LEAD_S
        assert span is not None
        ago_s = now - time - self._offsets.floor(time, int((now - span.latest) * 1000)) / 1000
        return now - ago_s - abs(ago_s) * MAX_DRIFT
