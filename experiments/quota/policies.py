"""The policies that lost, as variations on the one that Skerry uses."""

import math
from dataclasses import dataclass

from skerry.models.quota import NOTHING, Band
from skerry.models.size import Size
from skerry.quota.policy import EAGER, Plan, Policy


@dataclass(frozen=True)
class KeepWhatIsFreed(Policy):
    """Nothing is granted ahead of need, and nothing goes back until it is recalled."""

    uses_pools: bool = False

    def site_patience(self, rights, idle, band):
        return None

    def plan(self, ledger, loans, tree):
        return Plan({holder: Band(target=loan.idle) for holder, loan in loans.items()}, NOTHING)


@dataclass(frozen=True)
class ByDemand(Policy):
    """Each site is refilled, at half, to a part of the spare that follows its recent launches."""

    uses_pools: bool = False
    deficit_patience_s: float = 0.0
    scant_patience_s: float = math.inf
    surplus_patience_s: float = 2.0

    def plan(self, ledger, loans, tree):
        spare = sum((loan.idle for loan in loans.values()), ledger.limit - ledger.out)
        total = sum(math.sqrt(loan.demand) for loan in loans.values()) + 1

        def part(fraction: float) -> Size:
            return Size(*(int(n * fraction) for n in (spare.instances, spare.cores, spare.ram_mb)))

        shares = {holder: math.sqrt(loan.demand) / total for holder, loan in loans.items()}
        return Plan({h: Band(NOTHING, part(s / 2), part(s)) for h, s in shares.items()}, NOTHING)


POLICIES = {
    "keep": KeepWhatIsFreed(),
    "by-demand": ByDemand(),
    "auction": Policy(uses_pools=False),
    "auction+pools": Policy(shares_of_limit=0),
    "skerry": Policy(),
    "skerry-pooled": Policy(with_many_pools=EAGER._replace(near_cost=0.04)),
}
