"""Where idle rights should sit. It decides how often a launch waits, and never what is allowed."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from skerry.models.quota import NOTHING, Loan, Rights
from skerry.models.size import Size
from skerry.quota.edges import beyond
from skerry.quota.tree import Tree, is_pool

# An unlimited project is spread as if it had this much to spare.
MOST_SPARE = Size(instances=2**22, cores=2**25, ram_mb=2**37)


class Plan(NamedTuple):
    targets: dict[str, Size]
    """The idle rights that each holder should have; for a pool, its sites' shares included."""
    share: Size
    reserve: Size
    """What the ledger keeps, so that a launch that it hears of needs no recall."""


@dataclass(frozen=True)
class Policy:
    uses_pools: bool = True
    half_life_ms: float = 600_000

    def demand(self, rights: Rights, now_ms: int) -> float:
        age_ms = max(0, now_ms - rights.launched_at_ms)
        return rights.launches * math.exp2(-age_ms / self.half_life_ms)

    def low_water(self, target: Size) -> Size:
        return _part(target, 0.5)

    def surplus(self, idle: Size, target: Size) -> Size:
        return NOTHING if (target * 2).covers(idle) else beyond(idle, target)

    def asks_refill(self, demand: float, idle: Size, target: Size) -> bool:
        return demand > 1.5 and not (target and idle.covers(target))

    def is_worth_sending(self, amount: Size, lacking: Size) -> bool:
        return bool(amount) and (amount * 2).covers(lacking)

    def is_worth_trimming(self, idle: Size, target: Size) -> bool:
        return not (target + _part(target, 0.25)).covers(idle)

    def plan(self, limit: Size, reserve: Size, loans: Collection[Loan], tree: Tree) -> Plan:
        spare = sum((loan.idle for loan in loans), reserve).at_most(MOST_SPARE)
        total = sum(loan.demand for loan in loans) + 10
        weights = {
            loan.holder: math.sqrt(0.002 if is_pool(loan.holder) else loan.demand / total)
            for loan in loans
        }
        scale = 0.8 / (sum(weights.values()) + math.sqrt(10 / total))
        targets = {holder: _part(spare, weight * scale) for holder, weight in weights.items()}
        return Plan(targets, NOTHING, _part(spare, 0.05))


def _part(size: Size, fraction: float) -> Size:
    return Size(
        int(size.instances * fraction), int(size.cores * fraction), int(size.ram_mb * fraction)
    )
