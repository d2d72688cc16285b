"""Where idle rights should sit. It decides how often a launch waits, and never what is allowed.

A project's spare rights go, rung by rung, wherever they save the most waits. A wait on the region's
pool counts for much less than a wait on the ledger. So a tight project funds only its busy sites, a
looser one also its bursts and each region's pool, and a large one a standing share at every site.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from skerry.models.quota import NOTHING, Band, Ledger, Loan, Rights
from skerry.models.size import Size
from skerry.quota.edges import beyond
from skerry.quota.ladder import Ladder, ladders_for
from skerry.quota.tree import Tree, is_pool

# What an unlimited project is taken to have spare. Totals only rise, so they must rise slowly.
MOST_SPARE = Size(instances=2**20, cores=2**23, ram_mb=2**35)
MOST_RAM_MB_PER_CORE = 2**16
USUAL_RAM_MB_PER_CORE = 2048
_MORE_THAN_ONE = 1.2


class Plan(NamedTuple):
    bands: dict[str, Band]
    """For a pool, its sites' shares are included."""
    share: Size


class _Bid(NamedTuple):
    weight: float
    """The share of the project's launches that this holder serves."""
    start: int = 0
    """Up to this many cores, others serve them first."""
    end: float = math.inf
    backed_from: float = math.inf
    """Past this many cores a pool stands behind it, so it saves only near waits."""


@dataclass(frozen=True)
class Policy:
    uses_pools: bool = True
    half_life_ms: float = 600_000
    stray_share: float = 0.02
    near_cost: float = 0.15
    site_cores: int = 16
    low_share: float = 0.9
    slack: float = 0.25
    alarm_share: float = 0.4
    busy: float = 100
    growth: float = 2
    deficit_patience_s: float = 20
    surplus_patience_s: float = 2
    repay_patience_s: float = 8
    bonus: float = 2
    unseen: float = 0.3
    incumbent: float = 2
    share_of_limit: float = 0.15
    pools_of_limit: float = 0.25
    extra: float = 0.6
    most_victims: int = 8
    margin: float = 1.0
    dominant: float = 0.8

    def launches(self, rights: Rights, now_ms: int) -> float:
        age_ms = max(0, now_ms - rights.launched_at_ms)
        return rights.launches * math.exp2(-age_ms / self.half_life_ms)

    def demand(self, rights: Rights, now_ms: int) -> float:
        """A site's weight. One launch that was soon deleted is taken for a stray, and has none."""
        if not rights.used and rights.launches < _MORE_THAN_ONE:
            return 0.0
        return self.launches(rights, now_ms) + self.bonus * bool(rights.used)

    def patience(self, idle: Size, told: Size, band: Band) -> float | None:
        """How long a holder may keep its idle rights to itself; None while nobody need know."""
        if not idle.covers(band.low.at_most(told)):
            return self.deficit_patience_s if idle.covers(band.alarm.at_most(told)) else 0.0
        if not told.covers(idle) and not (told + _part(band.target, self.slack)).covers(idle):
            return self.surplus_patience_s
        return None

    def site_patience(self, rights: Rights, idle: Size, band: Band) -> float | None:
        if not rights.told_demand and rights.launches > _MORE_THAN_ONE:
            return 0.0
        # A stray that lives on its share, or on what it borrowed, is no news to the ledger.
        is_known = rights.told_demand or not all(map(is_pool, rights.sources))
        if is_known and (patience_s := self.patience(idle, rights.told_idle, band)) is not None:
            return patience_s
        has_grown = rights.used and rights.launches > self.growth * rights.told_demand
        return self.deficit_patience_s if has_grown else None

    def band_for_share(self, share: Size) -> Band:
        return Band(_part(share, 0.3), _part(share, 0.6), share)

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

    def plan(self, ledger: Ledger, loans: dict[str, Loan], tree: Tree) -> Plan:
        spare = sum((loan.idle for loan in loans.values()), ledger.limit - ledger.out)
        used, limit, spare = beyond(ledger.limit, spare), _capped(ledger.limit), _capped(spare)
        share = self._share(limit, spare, ledger.share, len(tree.sites()))
        spare = beyond(spare, share * len(tree.sites()))
        # Cores and RAM move together, measured in cores by whichever runs out first.
        cores = min(spare.cores, -(-spare.ram_mb // USUAL_RAM_MB_PER_CORE))

        def size(instances: int, part: int) -> Size:
            return Size(instances, spare.cores * part // cores, spare.ram_mb * part // cores)

        bids = self._bids(loans, limit, tree)
        instance_ladder, core_ladder = ladders_for(used.instances)
        shares = {
            h: share * len(tree.sites_near(h)) if share and is_pool(h) else NOTHING for h in loans
        }
        held = {h: beyond(loans[h].band.target, shares[h]) for h in bids}
        won_cores = self._auction(
            bids, core_ladder, cores, {h: s.cores for h, s in held.items()}, 1
        )
        bids = {holder: bids[holder] for holder in won_cores}
        won = self._auction(
            bids, instance_ladder, spare.instances, {h: s.instances for h, s in held.items()}, 3
        )
        needed = {holder: size(instances, won_cores[holder]) for holder, instances in won.items()}

        left = _part(spare - sum(needed.values(), NOTHING), self.extra)
        pulls = {h: math.sqrt(bids[h].weight) for h in needed if bids[h].end == math.inf}
        total = sum(pulls.values())
        is_busy = used.instances > self.busy
        bands = {holder: Band(size, size, size) for holder, size in shares.items()}
        for holder, least in needed.items():
            target = least + _part(left, pulls[holder] / total) if holder in pulls else least
            low = least if least.cores <= 16 else _part(least, self.low_share)
            low = low.at_least(_part(target, 0.5))
            alarm = (
                _part(low, self.alarm_share)
                if is_busy or target.cores > 2 * least.cores
                else NOTHING
            )
            bands[holder] = Band(*(amount + shares[holder] for amount in (alarm, low, target)))
        return Plan(bands, share)

    def _share(self, limit: Size, spare: Size, before: Size, sites: int) -> Size:
        """Dealing a share costs a note to every site, so it changes seldom and in large steps."""
        most = _part(_part(limit, self.share_of_limit).at_most(_part(spare, 0.3)), 1 / sites)
        if before and (most * 3).covers(before * 2) and not most.covers(before * 3):
            return before
        if not self.uses_pools or most.cores < 2 or not most.instances:
            return NOTHING
        cores = 1 << most.cores.bit_length() - 1
        return Size(most.instances, cores, most.ram_mb * cores // most.cores)

    def _bids(self, loans: dict[str, Loan], limit: Size, tree: Tree) -> dict[str, _Bid]:
        total = sum(loan.demand for loan in loans.values())
        weights = {site: loan.demand / total for site, loan in loans.items() if loan.demand}
        pools = tree.pools() if self.uses_pools else []
        served: dict[str | None, list[float]] = {}
        for site, weight in weights.items():
            served.setdefault(tree.pool_near(site), []).append(weight)
        bids = {}
        for pool in pools:
            strays = (self.stray_share + self.unseen / (total + 1)) / len(pools)
            near = served.get(pool, [0.0])
            if max(near) < self.dominant * sum(near):
                bids[pool] = _Bid(strays + sum(near), start=self.site_cores)
            else:
                bids[pool] = _Bid(strays, end=self.pools_of_limit * limit.cores / len(pools))
        for site, weight in weights.items():
            pool_bid = bids.get(tree.pool_near(site) or "")
            is_backed = pool_bid is not None and pool_bid.start
            bids[site] = _Bid(weight, backed_from=self.site_cores if is_backed else math.inf)
        return bids

    def _auction(
        self, bids: dict[str, _Bid], ladder: Ladder, budget: int, held: dict[str, int], scale: int
    ) -> dict[str, int]:
        offers = []
        for holder, bid in bids.items():
            start, below = bid.start // scale, 0
            for rung in ladder:
                height = rung.height - start
                if height > bid.end:
                    break
                if height > 0:
                    worth = bid.weight * rung.worth
                    if rung.height * scale > bid.backed_from + scale - 1:
                        worth *= self.near_cost
                    if height <= held[holder]:
                        worth *= self.incumbent
                    offers.append((-worth, holder, below, height))
                    below = height
        won: dict[str, int] = {}
        for _, holder, below, height in sorted(offers):
            if won.get(holder, 0) == below and height - below <= budget:
                won[holder] = height
                budget -= height - below
        return won


def _capped(size: Size) -> Size:
    cores = max(0, min(size.cores, MOST_SPARE.cores))
    most = Size(4 * cores, cores, cores * MOST_RAM_MB_PER_CORE).at_most(MOST_SPARE)
    return size.at_most(most).at_least(NOTHING)


def _part(size: Size, fraction: float) -> Size:
    return Size(
        int(size.instances * fraction), int(size.cores * fraction), int(size.ram_mb * fraction)
    )
