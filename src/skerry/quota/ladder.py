"""How many launches each further core, or instance, of idle rights saves from waiting.

This is a prior, not a measurement of the tenant: most flavors are small, and about a tenth of
launches come in bursts that grow with the tenant, up to a couple of dozen servers.
"""

from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

FLAVOR_ODDS = {1: 0.35, 2: 0.35, 4: 0.18, 8: 0.09, 16: 0.03}
MEAN_CORES = 3
BURST_SHARE = 0.1
LARGEST_BURST = 24
# The odds that 0, 1 or 2 earlier servers still hold part of a site's rights.
_LINGERING_ODDS = (0.8, 0.16, 0.04)
_HEIGHTS = (1, 2, 3, 4, 6, 8, 12, 16, 20, 24, 32, 40, 48, 56, 64, 80, 96, 112, 144)
_NEGLIGIBLE = 3e-4


class Rung(NamedTuple):
    height: int
    worth: float
    """The share of launches that each unit between the rung below and this one saves."""


Ladder = tuple[Rung, ...]


def ladders_for(servers: int) -> tuple[Ladder, Ladder]:
    """For instances and for cores. Each rung is worth less than the one below."""
    return _ladders(max(1, min(LARGEST_BURST, round(servers / 4))))


@lru_cache(maxsize=LARGEST_BURST)
def _ladders(burst: int) -> tuple[Ladder, Ladder]:
    return _concave(_fitting(burst, {1: 1.0})), _concave(_fitting(burst, FLAVOR_ODDS))


def _fitting(burst: int, size_odds: dict[int, float]) -> list[float]:
    """For each amount of idle rights, the share of launches that it is enough for."""
    longest = round(1.25 * burst)
    # The share of launches that are the first, the second... of those that need rights at once.
    places = [0.0] * (longest + len(_LINGERING_ODDS))
    for place in range(longest):
        is_reached = min(1.0, 2.5 - 2 * (place + 0.5) / burst)
        share = BURST_SHARE * is_reached / burst + (1 - BURST_SHARE) * (place == 0)
        for lingering, odds in enumerate(_LINGERING_ODDS):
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


def _concave(fitting: list[float]) -> Ladder:
    rungs, top = [], 0
    while higher := [height for height in _HEIGHTS if fitting[height] - fitting[top] > _NEGLIGIBLE]:
        worth, top = max(((fitting[h] - fitting[top]) / (h - top), h) for h in higher)
        rungs.append(Rung(top, worth))
    return tuple(rungs)
