"""Dealing a project's spare rights, rung by rung, to whichever holder saves the most waits."""

import math
from typing import NamedTuple

from skerry.quota.ladder import Ladder

# A holder keeps a rung unless another needs it this much more, as each move costs three notes.
INCUMBENT_BONUS = 1.15


class Bid(NamedTuple):
    """Heights are in the ladder's unit."""

    weight: float
    """The share of the project's launches that this holder serves at the usual sites."""
    held: int
    strays: float = 0.0
    """The share that it serves at new sites."""
    start: int = 0
    """The rungs up to here are the sites' own, and a pool's rights come on top of them."""
    most: float = math.inf
    backed_from: float = math.inf
    """Above this a pool stands behind the site, whose own rights then save only near waits."""


def auction(bids: dict[str, Bid], ladder: Ladder, budget: int, near_cost: float) -> dict[str, int]:
    """What each holder wins, for those that win anything."""
    offers = []
    for holder, bid in bids.items():
        below = 0
        for rung in ladder.above(bid.start):
            height = int(min(rung.height, bid.most))
            worth = bid.weight * rung.worth + bid.strays * rung.stray_worth
            if height <= below or not worth:
                break
            worth *= near_cost if height > bid.backed_from else 1
            worth *= INCUMBENT_BONUS if height <= bid.held else 1
            offers.append((-worth, holder, below, height))
            below = height
    won: dict[str, int] = {}
    for _, holder, below, height in sorted(offers):
        # Part of an upper rung is still of use, but part of the first may fit no server.
        if won.get(holder, 0) == below and (below or height <= budget):
            won[holder] = min(height, below + budget)
            budget -= won[holder] - below
            if not budget:
                break
    return won
