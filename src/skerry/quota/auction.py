"""Divides a project's spare rights by what each further lot is worth. Amounts are shares of it.

A draw is what a site needed in hand for a launch not to wait. The sample of a project's draws says
how many launches a pile of rights would serve.
"""

from bisect import bisect
from collections.abc import Generator
from itertools import pairwise
from operator import mul

from skerry.models.size import Size
from skerry.quota.policy import Policy

# Some bidders, and the worth of what they hold between them.
Pools = dict[tuple[str, ...], float]


class Cover:
    """The share of a project's draws that a part of its spare would cover, made concave."""

    def __init__(self, draws: list[Size], spare: Size, policy: Policy) -> None:
        self.draws = sizes = sorted(max(1e-9, draw.share_of(spare)) for draw in draws)
        points = [(size, (n + 1) / len(sizes)) for n, size in enumerate(sizes)]
        # The next draw may be larger than any so far: twice as large is half as likely.
        size, unseen = sizes[-1], policy.unseen_draws / len(sizes)
        while size < 1:
            size *= 1.5
            points.append((size, 1 + unseen * (1 - sizes[-1] / size)))
        xs, ys = [0.0], [0.0]
        for x, y in points:
            while xs[1:] and (ys[-1] - ys[-2]) * (x - xs[-1]) <= (y - ys[-1]) * (xs[-1] - xs[-2]):
                del xs[-1], ys[-1]
            xs.append(x)
            ys.append(y)
        self._sizes, self._covered = [*xs, xs[-1] + 9], [*ys, ys[-1]]

    def __call__(self, part: float) -> float:
        xs, ys = self._sizes, self._covered
        n = bisect(xs, part, hi=len(xs) - 1)
        return ys[n - 1] + (ys[n] - ys[n - 1]) * (part - xs[n - 1]) / (xs[n] - xs[n - 1])


def auction(
    amount: float, most_lots: int, pools: Pools, had: dict[str, float], cover: Cover, policy: Policy
) -> Generator[int, None, dict[str, float]]:
    """What each bidder wins, given what it had. It yields its cost, so that it can be paused."""
    if amount <= 0 or len(had) == 1:
        return dict.fromkeys(had, max(0.0, amount))
    lots = max(1, min(most_lots, int(amount / cover.draws[0])))
    lot = amount / lots
    gains = [more - less for less, more in pairwise(cover(n * lot) for n in range(lots + 2))]
    offers, won, held = dict.fromkeys(had, 0.0), dict.fromkeys(had, 0), dict.fromkeys(pools, 0)
    favour = {name: 1 + policy.incumbency * (share > lot / 2) for name, share in had.items()}
    pools_of: dict[str, list[tuple[str, ...]]] = {name: [] for name in had}
    for pool, worth in pools.items():
        for name in pool:
            offers[name] += worth * gains[0]
            pools_of[name].append(pool)
    for _ in range(lots):
        _, winner = max(zip(map(mul, offers.values(), favour.values()), offers, strict=True))
        won[winner] += 1
        if had[winner] < (won[winner] + 0.5) * lot:
            favour[winner] = 1.0
        for pool in pools_of[winner]:
            held[pool] = count = held[pool] + 1
            if change := pools[pool] * (gains[count] - gains[count - 1]):
                for name in pool:
                    offers[name] += change
        yield 2 + len(pools_of[winner])
    return {name: count * lot for name, count in won.items()}
