"""Each copy's `as_of` again, so that no page need visit every copy.

Most sites are dated in groups, by one time, so that a round costs little for each quiet site.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from heapq import heappop, heappush
from itertools import count

# Dates that have been overtaken are dropped at least this often.
TIDY_EVERY = 64


class Watermarks(dict[int, float]):
    """By site. Only `note` and `forget` may change it."""

    def __init__(self) -> None:
        # Every site is in one of these with its time. The heap also has dates that are overtaken.
        self._old: dict[int, float] = {}
        self._recent: list[tuple[float, int, Sequence[int]]] = []
        self._numbers = count()
        # The old ones' times and sites, oldest first. It is made anew after any change.
        self._ranked: tuple[list[float], list[int]] | None = None

    def note(self, sites: Sequence[int], as_of: float) -> None:
        self.update(dict.fromkeys(sites, as_of))
        for site in self._old.keys() & sites if self._old else ():
            del self._old[site]
            self._ranked = None
        heappush(self._recent, (as_of, number := next(self._numbers), sites))
        if not number % TIDY_EVERY:
            self._oldest_recent()

    def forget(self, site: int) -> None:
        del self[site]
        self._old.pop(site, None)
        self._ranked = None

    def older_than(self, time: float) -> list[int]:
        """Oldest first."""
        times, sites = self._rank(time)
        return sites[: bisect_left(times, time)]

    def oldest_since(self, time: float) -> float:
        """The oldest that is no earlier, or infinity."""
        times = self._rank(time)[0]
        first = bisect_left(times, time)
        return min([self._oldest_recent(), *times[first : first + 1]])

    def _rank(self, time: float) -> tuple[list[float], list[int]]:
        while self._oldest_recent() < time:
            as_of, _, sites = heappop(self._recent)
            self._old |= {site: as_of for site in sites if self.get(site) == as_of}
            self._ranked = None
        if self._ranked is None:
            self._ranked = sorted(self._old.values()), sorted(self._old, key=self._old.__getitem__)
        return self._ranked

    def _oldest_recent(self) -> float:
        recent = self._recent
        while recent and recent[0][0] not in map(self.get, recent[0][2]):
            heappop(recent)
        return recent[0][0] if recent else math.inf
