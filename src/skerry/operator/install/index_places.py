"""Which regions keep the listing index.

Every copy takes every change in the fleet, so a site's share of the cost stays flat only if the
copies stop multiplying. How far a listing travels depends on the fleet's extent and not its size,
so a fixed number, well placed, are as near in a large fleet as in a smaller one.

Up to 0.8.0, a large fleet's index was split by project. Its later regions are given parts too.
"""

import math
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from skerry.net.topology import INDEX_PARTS, Group

INDEX_REGIONS = 15
# A region that is farther than this from every copy gets one all the same.
FAR_MS = 60.0

Position = Sequence[float]


def choose_index_regions(
    kept_at: list[Position], new: Mapping[str, Position], is_split: bool = False
) -> list[str]:
    """One at a time, the region that most shortens the new regions' ways to their nearest copy."""
    ways = {name: min([math.inf, *(_way(at, k) for k in kept_at)]) for name, at in new.items()}
    chosen: list[str] = []
    needed = INDEX_REGIONS * (INDEX_PARTS if is_split else 1) - len(kept_at)

    def total_with(candidate: str) -> float:
        return sum(min(ways[name], _way(at, new[candidate])) for name, at in new.items())

    while candidates := [
        name for name in new if name not in chosen and (len(chosen) < needed or ways[name] > FAR_MS)
    ]:
        chosen.append(min(candidates, key=total_with))
        ways = {name: min(ways[name], _way(at, new[chosen[-1]])) for name, at in new.items()}
    return chosen


def with_parts(old: list[Group], new: list[Group]) -> list[Group]:
    """The new regions, each with its part of the index, if the fleet has parts."""
    parts = dict(pair for region in old for pair in region.index_parts)
    keepers = [g for g in old + new if not g.retired and any(m.keeps_index for m in g.members)]
    if not parts:
        return new
    parts = {region.name: region.number % INDEX_PARTS for region in old} | parts
    dealt, older = _deal(keepers, parts).items(), {region.name for region in old}
    return [
        replace(region, index_parts=tuple(p for p in dealt if p[0] in {*older, region.name}))
        for region in new
    ]


def _deal(keepers: list[Group], parts: dict[str, int]) -> dict[str, int]:
    """The part with the fewest regions takes the one that most shortens the ways to that part."""
    places = [[g.position for g in keepers if parts.get(g.name) == n] for n in range(INDEX_PARTS)]
    dealt: dict[str, int] = {}
    while left := [g for g in keepers if g.name not in parts and g.name not in dealt]:
        # The regions that run already are shared out first.
        left = [g for g in left if g.is_enrolled] or left
        part = min(range(INDEX_PARTS), key=lambda each: len(places[each]))
        ways = [min([math.inf, *(_way(g.position, at) for at in places[part])]) for g in keepers]
        totals = [
            sum(map(min, ways, (_way(g.position, each.position) for g in keepers))) for each in left
        ]
        best = left[totals.index(min(totals))]
        dealt[best.name] = part
        places[part].append(best.position)
    return dealt


def _way(one: Position, other: Position) -> float:
    """A region whose position is not given counts as far."""
    return math.dist(one, other) if one and len(one) == len(other) else 2 * FAR_MS
