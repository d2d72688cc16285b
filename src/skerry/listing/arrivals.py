"""When a copy received its site's changes, which is what a poll goes by.

A change's own stamp comes from its site's wall clock, and says nothing of how long the change took
to commit, or waited behind a cut. Every rounding here is toward later, so it reports too much.
"""

import math
from array import array
from bisect import bisect_left
from typing import NamedTuple, Self

import msgspec

from skerry.listing.rounds import BOUND_S, LEASE_S
from skerry.mapper.ages import MAX_DRIFT

MAX_MARKS = 1024
# Past that many, marks are joined until each spans this share of its age.
BLUR = 1 / 32
MAX_OUTAGES = 16
# How much more than the bound a client may overlap its polls, and still be told of an outage's end.
MAX_OVERLAP_S = 600.0
# Every revision is after this one.
FROM_THE_START = -1


class Outage(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Meanwhile a poll may have shown the site as it was at this revision, and as UNKNOWN."""

    began: float
    ended: float
    revision: int

    def to_ages(self, now: float) -> "Outage":
        return Outage(now - self.began, now - self.ended, self.revision)

    def to_times(self, now: float) -> "Outage":
        """No narrower than it was, though the call that brought it took a while."""
        began = now - LEASE_S - self.began * (1 + MAX_DRIFT)
        return Outage(began, _no_earlier_than(self.ended, now), self.revision)


class Floors(NamedTuple):
    """A poll lists the site's rows that have later revisions."""

    living: int
    deleted: int


class SentArrivals(msgspec.Struct, array_like=True):
    """Arrivals as they travel with a whole copy, in seconds before it was sent."""

    marks: list[tuple[float, int]]
    outages: list[Outage]


class Arrivals:
    __slots__ = ("_outages", "_revisions", "_times")

    def __init__(self) -> None:
        # Both rise. The changes between one revision and the next had arrived by the former's time.
        self._times, self._revisions = array("d"), array("q")
        self._outages: list[Outage] = []

    @classmethod
    def from_ages(cls, ages: SentArrivals, now: float) -> Self:
        arrivals = cls()
        for age_s, revision in ages.marks:
            arrivals.note(_no_earlier_than(age_s, now), revision)
        arrivals._outages = [outage.to_times(now) for outage in ages.outages]
        return arrivals

    def to_ages(self, now: float) -> SentArrivals:
        marks = zip([now - at for at in self._times], self._revisions, strict=True)
        return SentArrivals(list(marks), [outage.to_ages(now) for outage in self._outages])

    def note(self, now: float, after_revision: int) -> None:
        times, revisions = self._times, self._revisions
        while revisions and revisions[-1] >= after_revision:
            del times[-1], revisions[-1]
        times.append(now)
        revisions.append(after_revision)
        if len(times) > MAX_MARKS:
            self._blur(now)

    def note_outage(self, new: Outage) -> None:
        outages = self._outages
        outages.append(new)
        # One whose start is unknown would bring back the revision of one that is long over.
        if len(outages) > 1 and outages[-2].began - MAX_OVERLAP_S <= new.began <= outages[-2].ended:
            outages[-2:] = [joined(*outages[-2:])]
        if len(outages) > MAX_OUTAGES:
            outages[:2] = [joined(*outages[:2])]

    def covers(self, other: Outage) -> bool:
        """A poll's successor asks for a time that is a bound earlier."""
        return any(
            each.revision <= other.revision and other.ended - BOUND_S <= each.ended
            for each in self._outages
            if each.began - MAX_OVERLAP_S / 2 <= other.began
        )

    def floor(self, since: float, latest: int) -> int:
        """Whatever arrived at that time or later is after this revision."""
        at = bisect_left(self._times, since)
        return min(self._revisions[at], latest) if at < len(self._times) else latest

    def floors(self, since: float, latest: int, is_available: bool = True) -> Floors:
        """Once an outage is over, all its rows are listed again, so that none stays UNKNOWN."""
        floor = self.floor(since, latest)
        missed = [o.revision for o in self._outages if o.began - MAX_OVERLAP_S <= since <= o.ended]
        deleted = min([floor, *missed])
        return Floors(FROM_THE_START if missed and is_available else deleted, deleted)

    def time_of(self, revision: int) -> float:
        """By when that change had arrived."""
        at = bisect_left(self._revisions, revision)
        return self._times[at - 1] if at else -math.inf

    def _blur(self, now: float) -> None:
        times, revisions = self._times[:1], self._revisions[:1]
        for at, revision in zip(self._times[1:], self._revisions[1:], strict=True):
            if len(times) > 1 and at - times[-2] <= (now - at) * BLUR:
                times[-1] = at
            else:
                times.append(at)
                revisions.append(revision)
        self._times, self._revisions = times, revisions


def _no_earlier_than(age_s: float, now: float) -> float:
    return now - age_s * (1 - MAX_DRIFT)


def joined(one: Outage, other: Outage) -> Outage:
    began, ended = min(one.began, other.began), max(one.ended, other.ended)
    return Outage(began, ended, min(one.revision, other.revision))
