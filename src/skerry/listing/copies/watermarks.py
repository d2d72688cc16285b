"""Each copy's `as_of` again, so that no page need visit every copy.

Most sites are dated in groups, by one time, so that a round costs little for each quiet site.
"""

import math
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

    def note(self, sites: Sequence[int], as_of: float) -> None:
        self.update(dict.fromkeys(sites, as_of))
        for site in self._old.keys() & sites if self._old else ():
            del self._old[site]
        heappush(self._recent, (as_of, number := next(self._numbers), sites))
        if not number % TIDY_EVERY:
            self._oldest_recent()

    def forget(self, site: int) -> None:
        del self[site]
        self._old.pop(site, None)

    def older_than(self, time: float) -> list[int]:
        while self._oldest_recent() < time:
            as_of, _, sites = heappop(self._recent)
            self._old |= {site: as_of for site in sites if self.get(site) == as_of}
        return [site for site, as_of in self._old.items() if as_of < time]

    def oldest_since(self, time: float) -> float:
        """The oldest that is no earlier, or infinity."""
        self.older_than(time)
        return min([self._oldest_recent(), *(at for at in self._old.values() if at >= time)])

    def _oldest_recent(self) -> float:
        recent = self._recent
        while recent and recent[0][0] not in map(self.get, recent[0][2]):
            heappop(recent)
        return recent[0][0] if recent else math.inf
