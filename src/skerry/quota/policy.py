"""Where idle rights should sit. It decides how often a launch waits, and never what is allowed.

Spare rights go wherever they save the most waits, and a wait on the region's pool counts for much
less than a wait on the ledger. So a tight project funds only its busy sites, a looser one also its
bursts and each region's pool, and a large one a standing share at every site.
"""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Any, NamedTuple, cast

from skerry.models.quota import NOTHING, Band, Ledger, Loan, Rights
from skerry.models.size import Size
from skerry.quota.auction import Bid, auction
from skerry.quota.edges import beyond
from skerry.quota.ladder import FLAVOR_ODDS, MEAN_CORES, ladders_for
from skerry.quota.tree import Tree, is_pool
from skerry.runtime import Runtime

# What an unlimited project is taken to have spare. Totals only rise, so they must rise slowly.
MOST_SPARE = Size(instances=2**20, cores=2**23, ram_mb=2**35)
MOST_PER_CORE = Size(instances=4, cores=1, ram_mb=2**16)
USUAL_RAM_MB_PER_CORE = 2048

DEMAND_HALF_LIFE_MS = 600_000
RESIDENT_DEMAND = 8.0
"""A site where the project has a server counts as this many more recent launches."""
STRAY_SHARE = 0.035
"""Of launches, those that are expected at sites where the ledger knows of no demand."""
BUSY_SERVERS = 100
"""A smaller project seldom launches twice at a site before a delete has refilled it."""
FEW_POOLS = 7
SCANT = Size(instances=3, cores=10, ram_mb=MOST_SPARE.ram_mb)
"""A site with no more than this is short after one launch, so it soon asks for a refill."""
MAX_VICTIMS = 8
_MORE_THAN_ONE = 1.2


class Pooling(NamedTuple):
    """How far waits on a pool are accepted, to save waits on the ledger."""

    near_cost: float
    """Of a wait on the pool, where a wait on the ledger costs 1."""
    kept_cores: tuple[tuple[int, int], ...]
    """With this many spare cores a site, those that share a pool keep so many and pool the rest."""
    top_cores: tuple[tuple[int, int], ...] = ()
    """Of this many cores in a region with one site, so many lie in the pool."""


EAGER = Pooling(0.15, kept_cores=((100, 16), (14, 2)), top_cores=((28, 16), (14, 8), (7, 4)))
SPARING = Pooling(0.5, kept_cores=((30, 16), (7, 4), (0, 2)))


class Plan(NamedTuple):
    bands: dict[str, Band]
    """For a pool, its sites' shares are included."""
    share: Size


@dataclass(frozen=True)
class Policy:
    uses_pools: bool = True
    with_many_pools: Pooling = EAGER
    with_few_pools: Pooling = SPARING
    """Spare rights then cover every region, and few launches go to the ledger either way."""
    shares_of_limit: float = 0.15
    """The most that all the sites' standing shares may add up to."""
    deficit_patience_s: float = 20.0
    churn_patience_s: float = 120.0
    """For a deficit at a site where the project also deletes, which usually undoes it."""
    scant_patience_s: float = 2.0
    surplus_patience_s: float = 0.1
    repay_patience_s: float = 1.0

    def launches(self, rights: Rights, now_ms: int) -> float:
        age_ms = max(0, now_ms - rights.launched_at_ms)
        return rights.launches * math.exp2(-age_ms / DEMAND_HALF_LIFE_MS)

    def demand(self, rights: Rights, now_ms: int) -> float:
        """A site's weight. One launch that was soon deleted is taken for a stray, and has none."""
        if not rights.used and rights.launches < _MORE_THAN_ONE:
            return 0.0
        return self.launches(rights, now_ms) + RESIDENT_DEMAND * bool(rights.used)

    def patience(self, idle: Size, told: Size, band: Band) -> float | None:
        """How long the ledger may go on believing `told`; None while that is near enough."""
        if not (idle.covers(band.low) or idle.covers(band.low.at_most(told))):
            return self.deficit_patience_s if idle.covers(band.alarm.at_most(told)) else 0.0
        if not (told.covers(idle) or (told + _part(band.target, 0.25)).covers(idle)):
            return self.surplus_patience_s
        return None

    def site_patience(self, rights: Rights, idle: Size, band: Band) -> float | None:
        if not rights.told_demand and rights.launches > _MORE_THAN_ONE:
            return 0.0
        patience_s = self.patience(idle, rights.told_idle, band)
        if patience_s and SCANT.covers(band.target):
            return min(patience_s, self.scant_patience_s)
        if patience_s is None and rights.launches > 2 * rights.told_demand and rights.used:
            patience_s = self.deficit_patience_s
        is_churning = rights.released_at_ms > max(0, rights.launched_at_ms - DEMAND_HALF_LIFE_MS)
        if is_churning and patience_s == self.deficit_patience_s:
            return self.churn_patience_s
        return patience_s

    def victims(self, loans: Collection[Loan], lacking: Size) -> list[str]:
        """Whose idle rights to recall before disturbing everybody; none if a few will not do."""
        found, victims = NOTHING, []
        useful = (loan for loan in loans if loan.idle.at_most(lacking))
        for loan in sorted(useful, key=lambda loan: -loan.idle.cores)[:MAX_VICTIMS]:
            found += loan.idle
            victims.append(loan.holder)
            # The ledger's figures are estimates.
            if found.covers(lacking * 2):
                break
        return victims if found.covers(lacking) else []

    def plan(self, ledger: Ledger, loans: dict[str, Loan], tree: Tree) -> Plan:
        spare = sum((loan.idle for loan in loans.values()), ledger.limit - ledger.out)
        servers = ledger.limit.instances - spare.instances
        limit, spare, site_count = _capped(ledger.limit), _capped(spare), len(tree.sites())
        share = self._share(limit, spare, ledger.share, site_count)
        spare = beyond(spare, share * site_count)
        shares = {h: share * len(tree.sites_near(h)) if is_pool(h) else NOTHING for h in loans}
        held = {holder: loans[holder].band.target - shares[holder] for holder in loans}
        # Cores and RAM move together, measured in cores by whichever runs out first.
        cores = min(spare.cores, -(-spare.ram_mb // USUAL_RAM_MB_PER_CORE))

        def size(instances: int, part: int) -> Size:
            return Size(instances, spare.cores * part // cores, spare.ram_mb * part // cores)

        pooling = self.with_many_pools if len(tree.pools()) > FEW_POOLS else self.with_few_pools
        bids = _bids(loans, held, limit, servers, cores, tree, pooling)
        won = _deal(bids, held, servers, spare.instances, cores, pooling.near_cost)
        _pool_tops(won, bids, tree, pooling)
        # The sites share most of what is left, so that a busy one can take several bursts.
        pulls = {h: math.sqrt(bids[h].weight) for h in won if bids[h].most == math.inf}
        left_instances = spare.instances - sum(instances for instances, _ in won.values())
        left_cores = cores - sum(part for _, part in won.values())
        scale = 0.7 / (sum(pulls.values()) or 1)
        bands = {holder: Band(share, share, share) for holder, share in shares.items()}
        for holder, (instances, part) in won.items():
            pull = pulls.get(holder, 0) * scale
            target = size(instances + int(left_instances * pull), part + int(left_cores * pull))
            # Strays seldom come twice to a region, so a pool that has only them can wait.
            is_busy = servers > BUSY_SERVERS and bids[holder].weight > 0
            band = _band(size(instances, part), target, is_busy)
            extra = shares[holder]
            bands[holder] = Band(band.alarm + extra, band.low + extra, band.target + extra)
        return Plan(bands, share)

    def _share(self, limit: Size, spare: Size, before: Size, sites: int) -> Size:
        """Dealing a share costs a note to every site, so it changes seldom and in large steps."""
        most = _part(_part(limit, self.shares_of_limit).at_most(_part(spare, 0.3)), 1 / sites)
        if before and (most * 3).covers(before * 2) and not most.covers(before * 3):
            return before
        if not self.uses_pools or most.cores < 2 or not most.instances:
            return NOTHING
        cores = 1 << (most.cores.bit_length() - 1)
        return Size(most.instances, cores, most.ram_mb * cores // most.cores)


class _Guarded:
    def __init__(self, policy: Policy, runtime: Runtime) -> None:
        self._policy, self._runtime = policy, runtime

    def __getattr__(self, name: str) -> Any:
        advice = getattr(self._policy, name)
        if name not in _NO_ADVICE:
            return advice

        def ask(*arguments: Any) -> Any:
            try:
                return advice(*arguments)
            except Exception as error:
                self._runtime.report_bug(error, "the quota policy")
                return _NO_ADVICE[name](*arguments)

        return ask


_NO_ADVICE: dict[str, Callable[..., Any]] = {
    "launches": lambda *_: 0.0,
    "demand": lambda *_: 0.0,
    "patience": lambda *_: None,
    "site_patience": lambda *_: None,
    "victims": lambda *_: [],
    "plan": lambda ledger, loans, _: Plan({h: n.band for h, n in loans.items()}, ledger.share),
}


def guarded(policy: Policy, runtime: Runtime) -> Policy:
    """The policy, but a fault in it is logged and leaves the rights where they are."""
    return cast(Policy, _Guarded(policy, runtime))


def _bids(
    loans: dict[str, Loan],
    held: dict[str, Size],
    limit: Size,
    servers: int,
    cores: int,
    tree: Tree,
    pooling: Pooling,
) -> dict[str, Bid]:
    """For cores."""
    total = sum(loan.demand for loan in loans.values())
    weights = {site: loan.demand / total for site, loan in loans.items() if loan.demand}
    served: dict[str | None, list[float]] = {}
    for site, weight in weights.items():
        served.setdefault(tree.pool_near(site), []).append(weight)
    bids, pools = {}, [pool for pool in tree.pools() if pool in loans]
    kept = _step_at(pooling.kept_cores, cores / max(1, len(weights)))
    # A project that has deleted nothing is growing: full pools would only be trimmed again.
    is_growing = total - RESIDENT_DEMAND * len(weights) <= servers
    for_strays = limit.cores // (2 if is_growing else 1)
    for pool in pools:
        # The fewer launches it has seen, the likelier the next is somewhere new.
        strays = (STRAY_SHARE + 0.3 / (total + 1)) / len(pools)
        near = served.get(pool, [])
        if len(near) > 1:
            bids[pool] = Bid(sum(near), held[pool].cores, strays, start=kept)
        else:
            most = (1 << (for_strays // len(pools)).bit_length()) >> 1
            bids[pool] = Bid(0.0, held[pool].cores, strays, most=most if most > 1 else 0)
    for site, weight in weights.items():
        pool_bid = bids.get(tree.pool_near(site) or "")
        backed_from = pool_bid.start if pool_bid and pool_bid.weight else math.inf
        bids[site] = Bid(weight, held[site].cores, backed_from=backed_from)
    return bids


def _deal(
    bids: dict[str, Bid],
    held: dict[str, Size],
    servers: int,
    instances: int,
    cores: int,
    near_cost: float,
) -> dict[str, tuple[int, int]]:
    """The instances and cores of each holder that gets some of both."""
    instance_ladder, core_ladder = ladders_for(servers)
    won_cores = auction(bids, core_ladder, cores, near_cost)
    instance_bids = {
        holder: bids[holder]._replace(
            held=held[holder].instances,
            start=math.ceil(bids[holder].start / MEAN_CORES),
            most=part // 2 + 1,
            backed_from=bids[holder].backed_from / MEAN_CORES + 0.7,
        )
        for holder, part in won_cores.items()
    }
    won = auction(instance_bids, instance_ladder, instances, near_cost)
    if len(won) < len(won_cores):
        won_cores = auction({h: bids[h] for h in won}, core_ladder, cores, near_cost)
    return {holder: (won[holder], part) for holder, part in won_cores.items()}


def _pool_tops(
    won: dict[str, tuple[int, int]], bids: dict[str, Bid], tree: Tree, pooling: Pooling
) -> None:
    """A lone site seldom needs its last cores. In the pool they serve it still, and strays too."""
    for site in [holder for holder in won if not is_pool(holder)]:
        pool = tree.pool_near(site) or ""
        (instances, cores), (pooled_instances, pooled) = won[site], won.get(pool, (0, 0))
        moved = _step_at(pooling.top_cores, cores + pooled) - pooled
        if pool in bids and not bids[pool].weight and moved > 0 and instances > 2:
            won[site] = instances - (not pooled_instances), cores - moved
            won[pool] = pooled_instances or 1, pooled + moved


def _step_at(steps: tuple[tuple[int, int], ...], cores: float) -> int:
    return next((value for least, value in steps if cores >= least), 0)


def _band(needed: Size, target: Size, is_busy: bool) -> Band:
    # Below the largest flavor, each missing core can cost a whole kind of launch.
    low = needed if needed.cores <= max(FLAVOR_ODDS) else _part(needed, 0.9)
    low = low.at_least(_part(target, 0.5))
    is_worth_haste = is_busy or target.cores > 2 * needed.cores
    return Band(_part(low, 0.4) if is_worth_haste else NOTHING, low, target)


def _capped(size: Size) -> Size:
    size = size.at_most(MOST_SPARE).at_least(NOTHING)
    return size.at_most(MOST_PER_CORE * size.cores)


def _part(size: Size, fraction: float) -> Size:
    return Size(
        int(size.instances * fraction), int(size.cores * fraction), int(size.ram_mb * fraction)
    )
