"""When a copy received its site's changes, which is what a poll goes by.

A change's own stamp comes from its site's wall clock, and says nothing of how long the change took
to commit, or waited behind a cut. Every rounding here is toward later, so it reports too much.
"""

import math
from array import array
from bisect import bisect_left
from typing import NamedTuple, Self

import msgspec

from skerry.mapper.ages import MAX_DRIFT

MAX_MARKS = 1024
# Past that many, marks are joined until each spans this share of its age.
BLUR = 1 / 32
# Every revision is after this one.
FROM_THE_START = -1

# By site, the last revision that a poll was sure to be given.
Revisions = dict[int, int]


class Floors(NamedTuple):
    """A poll lists the site's rows that have later revisions."""

    living: int
    deleted: int


class SentArrivals(msgspec.Struct, array_like=True):
    """Arrivals as they travel with a whole copy, in seconds before it was sent."""

    marks: list[tuple[float, int]]


class Arrivals:
    """From a time to the lowest number that was noted then or later."""

    __slots__ = ("_coarseness", "_revisions", "_times")

    def __init__(self, coarseness: int = 1) -> None:
        """It keeps that many times fewer marks, each of which spans as many times longer."""
        self._coarseness = coarseness
        # Both rise. The changes between one revision and the next had arrived by the former's time.
        self._times, self._revisions = array("d"), array("q")

    @classmethod
    def from_ages(cls, ages: SentArrivals, now: float) -> Self:
        arrivals = cls()
        for age_s, revision in ages.marks:
            arrivals.note(_no_earlier_than(age_s, now), revision)
        return arrivals

    @property
    def latest(self) -> float:
        return self._times[-1] if self._times else -math.inf

    def marks(self, since: float = -math.inf) -> list[tuple[float, int]]:
        first = bisect_left(self._times, since)
        return list(zip(self._times[first:], self._revisions[first:], strict=True))

    def to_ages(self, now: float) -> SentArrivals:
        return SentArrivals([(now - at, revision) for at, revision in self.marks()])

    def add(self, marks: list[tuple[float, int]]) -> None:
        """A peer's are mostly known here, so it begins at the first that lowers a floor."""
        unheld = set(marks).difference(zip(self._times, self._revisions, strict=True))
        new = [(at, revision) for at, revision in unheld if revision < self.floor(at, revision + 1)]
        since = min(new)[0] if new else math.inf
        marks, first = sorted([*self.marks(since), *new]), bisect_left(self._times, since)
        del self._times[first:], self._revisions[first:]
        for at, revision in marks:
            self.note(at, revision)

    def note(self, now: float, after_revision: int) -> None:
        times, revisions, now = self._times, self._revisions, max(now, self.latest)
        while revisions and revisions[-1] >= after_revision:
            del times[-1], revisions[-1]
        times.append(now)
        revisions.append(after_revision)
        if len(times) * self._coarseness > MAX_MARKS:
            self._blur(now)

    def backdate(self, revision: int, by: float) -> None:
        """The changes up to that revision had arrived elsewhere by that time.

        Not if the site has since gone back, and so may have used the revision twice.
        """
        late = [(at, after) for at, after in self.marks() if at > by and after < revision]
        if late and late[0][1] != FROM_THE_START:
            marks = [mark for mark in self.marks() if mark[0] <= by or mark[1] >= revision]
            del self._times[:], self._revisions[:]
            self.add([*marks, (by, late[0][1]), (late[-1][0], revision)])

    def floor(self, since: float, latest: int) -> int:
        """Whatever arrived at that time or later is after this revision."""
        at = bisect_left(self._times, since)
        return min(self._revisions[at], latest) if at < len(self._times) else latest

    def time_of(self, revision: int) -> float:
        """By when that change had arrived."""
        at = bisect_left(self._revisions, revision)
        return self._times[at - 1] if at else -math.inf

    def _blur(self, now: float) -> None:
        times, revisions = self._times[:1], self._revisions[:1]
        for at, revision in zip(self._times[1:], self._revisions[1:], strict=True):
            if len(times) > 1 and at - times[-2] <= (now - at) * BLUR * self._coarseness:
                times[-1] = at
            else:
                times.append(at)
                revisions.append(revision)
        self._times, self._revisions = times, revisions


def _no_earlier_than(age_s: float, now: float) -> float:
    return now - age_s * (1 - MAX_DRIFT)
