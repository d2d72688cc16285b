"""Which regions keep the listing index.

Every copy takes every change in the fleet, so a site's share of the cost stays flat only if the
copies stop multiplying. How far a listing travels depends on the fleet's extent and not its size,
so a fixed number, well placed, are as near in a large fleet as in a smaller one.
"""

import math
from collections.abc import Mapping, Sequence

INDEX_REGIONS = 15
# More sites' changes than this would overfill the longest links, at the peak and with 1% loss.
SITES_PER_INDEX_REGION = 70
# A region that is farther than this from every copy gets one all the same.
FAR_MS = 60.0

Position = Sequence[float]


def choose_index_regions(
    kept_at: list[Position], new: Mapping[str, Position], sites: int
) -> list[str]:
    """One at a time, the region that most shortens the new regions' ways to their nearest copy."""
    ways = {name: min([math.inf, *(_way(at, k) for k in kept_at)]) for name, at in new.items()}
    chosen: list[str] = []
    needed = max(INDEX_REGIONS, sites / SITES_PER_INDEX_REGION) - len(kept_at)

    def total_with(candidate: str) -> float:
        return sum(min(ways[name], _way(at, new[candidate])) for name, at in new.items())

    while candidates := [
        name for name in new if name not in chosen and (len(chosen) < needed or ways[name] > FAR_MS)
    ]:
        chosen.append(min(candidates, key=total_with))
        ways = {name: min(ways[name], _way(at, new[chosen[-1]])) for name, at in new.items()}
    return chosen


def _way(one: Position, other: Position) -> float:
    """A region whose position is not given counts as far."""
    return math.dist(one, other) if one and len(one) == len(other) else 2 * FAR_MS
