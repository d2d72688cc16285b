"""Where idle rights should sit. It decides how often a launch waits, and never what is allowed.

A project's spare rights go, rung by rung, wherever they save the most waits for their size. A wait
on the region's pool counts for much less than a wait on the ledger. So a tight project funds only
its busy sites; a looser one also its bursts and each region's pool; and a large one a standing
share at every site in the fleet.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from skerry.models.quota import NOTHING, Loan, Rights
from skerry.models.size import Size
from skerry.quota.edges import beyond
from skerry.quota.ladder import Rung, ladder_for
from skerry.quota.tree import Tree, is_pool

# What an unlimited project is taken to have spare. Totals only rise, so they must rise slowly.
MOST_SPARE = Size(instances=2**20, cores=2**23, ram_mb=2**35)
MOST_RAM_MB_PER_CORE = 2**16
_EVERY_SITE = ""


class Plan(NamedTuple):
    targets: dict[str, Size]
    """The idle rights that each holder should have; for a pool, its sites' shares included."""
    share: Size
    reserve: Size
    """What the ledger keeps, so that a launch that it hears of needs no recall."""


class _Bid(NamedTuple):
    holder: str
    rungs: Sequence[Rung]
    weight: float
    """The share of the project's launches that these rungs serve, times how much that matters."""
    copies: int = 1


@dataclass(frozen=True)
class Policy:
    uses_pools: bool = True
    uses_shares: bool = True
    half_life_ms: float = 600_000
    stray_share: float = 0.02
    """Of launches, the share that is expected at sites that the project does not use."""
    near_cost: float = 0.15
    """Of a wait on the pool, where a wait on the ledger costs 1."""
    site_rungs: int = 3
    """Where a project has several sites in a region, the rungs above these are pooled."""
    reserve_share: float = 0.02
    low_share: float = 0.5
    slack: float = 0.5
    trim: float = 0.25
    prior: float = 0.0
    power: float = 1.0
    unseen: float = 0.5
    most_victims: int = 8
    margin: float = 1.0

    def demand(self, rights: Rights, now_ms: int) -> float:
        age_ms = max(0, now_ms - rights.launched_at_ms)
        return rights.launches * math.exp2(-age_ms / self.half_life_ms)

    def low_water(self, target: Size) -> Size:
        if not target.instances:
            return NOTHING
        low = _part(target, self.low_share)
        return low.at_least(Size(1, 1, 1)).at_most(target)

    def surplus(self, idle: Size, target: Size) -> Size:
        is_within_slack = (target + _part(target, self.slack)).covers(idle)
        return NOTHING if is_within_slack else beyond(idle, target)

    def asks_refill(self, demand: float, idle: Size, target: Size) -> bool:
        """One launch may be a stray; from the second on, the ledger should know of the site."""
        return demand > 1.2 and not (target and idle.covers(target))

    def is_worth_sending(self, amount: Size, lacking: Size) -> bool:
        return bool(amount) and (amount * 2).covers(lacking)

    def is_worth_trimming(self, idle: Size, target: Size) -> bool:
        return not (target + _part(target, self.trim)).covers(idle)

    def victims(self, loans: Collection[Loan], lacking: Size) -> list[str]:
        """Whose idle rights to recall before disturbing everybody; none if a few will not do."""
        found, victims = NOTHING, []
        useful = (loan for loan in loans if loan.idle.at_most(lacking))
        for loan in sorted(useful, key=lambda loan: -loan.idle.cores)[: self.most_victims]:
            found += loan.idle
            victims.append(loan.holder)
            if found.covers(lacking + _part(lacking, self.margin)):
                break
        return victims if found.covers(lacking) else []

    def plan(self, limit: Size, reserve: Size, loans: Collection[Loan], tree: Tree) -> Plan:
        spare = sum((loan.idle for loan in loans), reserve)
        used = beyond(limit, spare)
        spare = _capped(spare)
        # Cores and RAM move together, measured in cores by whichever runs out first.
        cores = min(
            spare.cores, spare.ram_mb * used.cores // used.ram_mb if used.ram_mb else spare.cores
        )
        if not cores or not spare.instances:
            return Plan({loan.holder: NOTHING for loan in loans}, NOTHING, NOTHING)

        launches = sum(loan.demand for loan in loans)
        unseen = self.unseen / (launches + 1)
        kept = min(0.5, self.reserve_share + unseen)
        weights = {
            loan.holder: (loan.demand + self.prior) ** self.power for loan in loans if loan.demand
        }
        scale = (1 - unseen) / (sum(weights.values()) or 1)
        weights = {site: weight * scale for site, weight in weights.items()}
        bids = list(self._bids(ladder_for(used.instances), weights, unseen, tree))
        budget = spare.instances - int(spare.instances * kept), cores - int(cores * kept)
        won = _auction(bids, *budget)

        def size(holder: str) -> Size:
            instances, part = won.get(holder, (0, 0))
            return Size(instances, spare.cores * part // cores, spare.ram_mb * part // cores)

        share = size(_EVERY_SITE)
        targets = {loan.holder: size(loan.holder) for loan in loans}
        for pool in filter(is_pool, targets) if share else ():
            targets[pool] += share * len(tree.sites_near(pool))
        return Plan(targets, share, _part(spare, kept / 2))

    def _bids(
        self, ladder: Sequence[Rung], weights: dict[str, float], unseen: float, tree: Tree
    ) -> Iterator[_Bid]:
        strays, low = self.stray_share + unseen, self.site_rungs
        pools = tree.pools() if self.uses_pools else []
        neighbours: dict[str | None, list[float]] = {}
        for site, weight in weights.items():
            neighbours.setdefault(tree.pool_near(site) if pools else None, []).append(weight)
        # What a region's sites would save by pooling: all of their weight but the busiest's.
        pooled = {p: sum(n) for p, n in neighbours.items() if p and max(n) < 0.8 * sum(n)}
        for site, weight in weights.items():
            if pools and tree.pool_near(site) in pooled:
                yield _Bid(
                    site,
                    [
                        r if i < low else r._replace(saves=r.saves * self.near_cost)
                        for i, r in enumerate(ladder)
                    ],
                    weight,
                )
            else:
                yield _Bid(site, ladder, weight)
        for pool in pools:
            own = strays / len(pools)
            if pool in pooled:
                yield _Bid(pool, ladder[low:], pooled[pool] + own)
            else:
                yield _Bid(pool, ladder, own)
        if pools and self.uses_shares:
            yield _Bid(_EVERY_SITE, ladder, strays * self.near_cost, len(tree.sites()))


def _auction(bids: list[_Bid], instances: int, cores: int) -> dict[str, tuple[int, int]]:
    """The instances and cores that each bidder gets, per copy."""
    offers = []
    for number, bid in enumerate(bids):
        worth = math.inf
        for rung in bid.rungs:
            cost = (rung.instances / instances + rung.cores / cores) * bid.copies
            worth = min(worth, bid.weight * rung.saves / cost)
            offers.append((-worth, len(offers), number, rung))
    offers.sort()
    won = [[0, 0] for _ in bids]
    outbid = [False] * len(bids)
    for _, _, number, rung in offers:
        copies = bids[number].copies
        if outbid[number] or rung.instances * copies > instances or rung.cores * copies > cores:
            outbid[number] = True
            continue
        won[number][0] += rung.instances
        won[number][1] += rung.cores
        instances -= rung.instances * copies
        cores -= rung.cores * copies
    # What is left goes to the winners, so that a busy site can take more than one burst.
    pulls = [
        math.sqrt(b.weight * b.copies) if got[1] else 0.0 for b, got in zip(bids, won, strict=True)
    ]
    total = sum(pulls) or 1.0
    result = {}
    for bid, got, pull in sorted(zip(bids, won, pulls, strict=True), key=lambda x: x[2]):
        part = min(1.0, pull / total / bid.copies) if total > 1e-12 else 0.0
        more = int(instances * part + 1e-6), int(cores * part + 1e-6)
        instances, cores, total = (
            instances - more[0] * bid.copies,
            cores - more[1] * bid.copies,
            total - pull,
        )
        result[bid.holder] = got[0] + more[0], got[1] + more[1]
    return result


def _capped(spare: Size) -> Size:
    cores = min(spare.cores, MOST_SPARE.cores)
    return spare.at_most(Size(cores, cores, cores * MOST_RAM_MB_PER_CORE)).at_most(MOST_SPARE)


def _part(size: Size, fraction: float) -> Size:
    return Size(
        int(size.instances * fraction), int(size.cores * fraction), int(size.ram_mb * fraction)
    )
