"""How many launches each further core, or instance, of idle rights saves from waiting.

This is a prior, not a measurement of the tenant: most flavors are small, and about a tenth of
launches come in bursts that grow with the tenant, up to a couple of dozen servers.
"""

import math
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

FLAVOR_ODDS = {1: 0.35, 2: 0.35, 4: 0.18, 8: 0.09, 16: 0.03}
MEAN_CORES = 3
BURST_SHARE = 0.1
LARGEST_BURST = 24
# How many earlier servers still hold part of a usual site's rights, per root of the burst size.
_LINGERING = 0.1
_MOST_LINGERING = 3
_HEIGHTS = (*range(1, 8), *range(8, 28, 2), *range(28, 40, 4), *range(40, 80, 8), 80, 96, 112, 144)
_NEGLIGIBLE = 3e-4


class Rung(NamedTuple):
    height: int
    worth: float
    """The share of launches that each unit between the rung below and this one saves."""
    stray_worth: float
    """The same for launches at a new site, where no earlier server is in the way."""


# Heights, each with the worth of a unit between it and the one below.
_Steps = tuple[tuple[int, float], ...]


class Ladder:
    """Each rung is worth no more than the one below."""

    def __init__(self, burst: int, size_odds: dict[int, float]) -> None:
        mean = _LINGERING * math.sqrt(burst)
        odds = [math.exp(-mean) * mean**n / math.factorial(n) for n in range(_MOST_LINGERING + 1)]
        self._usual = _concave(_fitting(burst, size_odds, odds))
        self._stray = _concave(_fitting(burst, size_odds, [1.0]))
        self._rungs: dict[int, list[Rung]] = {}

    def above(self, start: int) -> list[Rung]:
        """For rights that come on top of `start` at a usual site, and on nothing at a new one."""
        if start not in self._rungs:
            usual = tuple(
                (height - start, worth) for height, worth in self._usual if height > start
            )
            self._rungs[start] = [
                Rung(height, _worth_at(usual, height), _worth_at(self._stray, height))
                for height in sorted({height for height, _ in usual + self._stray})
            ]
        return self._rungs[start]


def ladders_for(servers: int) -> tuple[Ladder, Ladder]:
    """For instances and for cores."""
    return _ladders(max(1, min(LARGEST_BURST, round(servers / 4))))


@lru_cache(maxsize=LARGEST_BURST)
def _ladders(burst: int) -> tuple[Ladder, Ladder]:
    return Ladder(burst, {1: 1.0}), Ladder(burst, FLAVOR_ODDS)


def _worth_at(steps: _Steps, height: int) -> float:
    return next((worth for top, worth in steps if top >= height), 0.0)


def _fitting(burst: int, size_odds: dict[int, float], lingering_odds: list[float]) -> list[float]:
    """For each amount of idle rights, the share of launches that it is enough for."""
    longest = round(1.25 * burst)
    # The share of launches that are the first, the second... of those that need rights at once.
    places = [0.0] * (longest + len(lingering_odds))
    for place in range(longest):
        is_reached = min(1.0, 2.5 - 2 * (place + 0.5) / burst)
        share = BURST_SHARE * is_reached / burst + (1 - BURST_SHARE) * (place == 0)
        for lingering, odds in enumerate(lingering_odds):
            places[place + lingering] += share * odds
    needs = [0.0] * (_HEIGHTS[-1] + 1)
    taken = [1.0, *needs[1:]]
    for share in places:
        taken = [
            sum(odds * taken[total - size] for size, odds in size_odds.items() if size <= total)
            for total in range(len(taken))
        ]
        needs = [need + share * odds for need, odds in zip(needs, taken, strict=True)]
    return list(accumulate(needs))


def _concave(fitting: list[float]) -> _Steps:
    steps, top = [], 0
    while higher := [height for height in _HEIGHTS if fitting[height] - fitting[top] > _NEGLIGIBLE]:
        worth, top = max(((fitting[h] - fitting[top]) / (h - top), h) for h in higher)
        steps.append((top, worth))
    return tuple(steps)
