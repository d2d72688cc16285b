"""Who launches what, where and when. Everything here follows from the seed and the fleet's shape.

Tenants follow Zipf's law, a tenant with n VMs uses about √n sites, and the hottest site has ten
times the mean launch rate. Short-lived VMs come and go over a long-lived base that fills every
site equally. Where sites differ in size, their load does too, and only large ones are hot.
"""

import math
from bisect import bisect
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, chain
from random import Random
from typing import Literal, NamedTuple, TypeVar

from skerry.lab.bench.totals import Totals
from skerry.lab.bench.traces import LONE, Amount, Burst, Life

T = TypeVar("T")
# Which of the tenants send idempotency keys.
Keys = Literal["half", "all", "none"]

STATED = "stated"
LAUNCHES_PER_SITE_S = 2000 / 300
RESIZES_A_LAUNCH = 0.025
TENANTS_PER_SITE = 5000 / 300
# 400,000 VMs on 12,000 hosts of 144 cores.
FULLNESS = 0.6875
FLAVOR_CORES = (1, 2, 4, 8, 16)
FLAVOR_SHARES = (0.35, 0.35, 0.18, 0.09, 0.03)
MEAN_CORES = sum(cores * share for cores, share in zip(FLAVOR_CORES, FLAVOR_SHARES, strict=True))
RAM_MB_PER_CORE = 4096
HOTTEST_SITE = 10
BURST_SHARE = 0.1
BURST_SIZE = 24
ANYWHERE_SHARE = 0.02
ENTER_ELSEWHERE_SHARE = 0.15
TIGHT_EVERY = 20
TIGHT_QUOTA, USUAL_QUOTA = 1.25, 3.0
MEAN_LIFE_S = 10.0
LIFE_SIGMA = 1.2
# Of a site's cores, the most by which chance may take its long-lived VMs past their mean.
BASE_EXCESS = 0.05
TRIES_FOR_A_LARGE_SITE = 20
# Among more, sorting them all for each tenant would take minutes.
MOST_SITES_SORTED = 500
_FLAVOR_STEPS = tuple(accumulate(FLAVOR_SHARES))


class Launch(NamedTuple):
    at_s: float
    tenant: int
    site: int
    cores: int
    life_s: float
    ram_mb: int
    burst: Burst = LONE


@dataclass
class Tenant:
    number: int
    share: float
    mean_vms: float
    is_tight: bool
    sites: list[int]
    launch_steps: list[float]
    base: list[tuple[int, int]]  # The site and cores of each long-lived VM.
    instances_limit: int
    cores_limit: int
    # Starts the names of its VMs. Each slice of a tenant has its own.
    prefix: str = "vm-"
    # The slices of a tenant share them.
    totals: Totals | None = field(default=None, compare=False)

    @property
    def limits(self) -> Amount:
        return Amount(self.instances_limit, self.cores_limit, self.cores_limit * RAM_MB_PER_CORE)

    def prefill(self) -> list[Life]:
        return [
            Life(-math.inf, math.inf, site, cores, cores * RAM_MB_PER_CORE)
            for site, cores in self.base
        ]

    def sliced(self, count: int) -> list["Tenant"]:
        """The same project as several senders, each with a part of its rate and of its VMs."""
        share = self.share / count
        return [
            replace(self, share=share, base=self.base[n::count], prefix=f"vm{n}-", totals=totals)
            for n, totals in enumerate(Totals.shared(count))
        ]

    @property
    def is_slice(self) -> bool:
        return self.prefix != Tenant.prefix

    @property
    def burst_size(self) -> int:
        return max(1, min(BURST_SIZE, round(self.mean_vms / 4)))


@dataclass
class Workload:
    site_count: int
    launches_per_s: float
    mean_life_s: float
    tenants: list[Tenant]
    kind: str = STATED
    resizes_a_launch: float = RESIZES_A_LAUNCH
    small_sites: frozenset[int] = frozenset()

    def flavors(self) -> set[tuple[int, int]]:
        """The cores and RAM of each."""
        return {(cores, cores * RAM_MB_PER_CORE) for cores in FLAVOR_CORES}

    def launches(self, tenants: Sequence[Tenant], random: Random) -> Iterator[Launch]:
        """Those tenants' launches in time order, without end. A burst comes at one instant."""
        arrivals = [(tenant, False) for tenant in tenants] + [(tenant, True) for tenant in tenants]
        steps = list(
            accumulate(
                t.share * (BURST_SHARE / t.burst_size if is_burst else 1 - BURST_SHARE)
                for t, is_burst in arrivals
            )
        )
        life_mu = math.log(self.mean_life_s) - LIFE_SIGMA**2 / 2
        at_s = 0.0
        while True:
            at_s += random.expovariate(steps[-1] * self.launches_per_s)
            tenant, is_burst = pick(arrivals, steps, random)
            site = self.site_for(tenant, random)
            for _ in range(TRIES_FOR_A_LARGE_SITE * is_burst):
                site = self.site_for(tenant, random) if site in self.small_sites else site
            count = round(tenant.burst_size * random.uniform(0.75, 1.25)) if is_burst else 1
            burst = Burst(at_s, count) if count > 1 else LONE
            for _ in range(count):
                life_s, cores = random.lognormvariate(life_mu, LIFE_SIGMA), draw_cores(random)
                ram_mb = cores * RAM_MB_PER_CORE
                yield Launch(at_s, tenant.number, site, cores, life_s, ram_mb, burst)

    def site_for(self, tenant: Tenant, random: Random) -> int:
        if random.random() < ANYWHERE_SHARE:
            return random.randrange(self.site_count)
        return pick(tenant.sites, tenant.launch_steps, random)

    def entry_for(self, home: int, random: Random) -> int:
        """The site that a call about a VM enters at."""
        if self.site_count == 1 or random.random() >= ENTER_ELSEWHERE_SHARE:
            return home
        return (home + random.randrange(1, self.site_count)) % self.site_count

    def entry_of(self, launch: Launch, random: Random) -> int:
        """A burst that enters elsewhere does so at one site, wherever its VMs go."""
        if launch.burst == LONE:
            return self.entry_for(launch.site, random)
        shared = Random(launch.burst.began_s)
        if shared.random() >= ENTER_ELSEWHERE_SHARE:
            return launch.site
        return shared.randrange(self.site_count)


def sends_keys(keys: Keys, tenant: int, seed: int) -> bool:
    """Whether that tenant gives every launch an idempotency key."""
    return keys == "all" or (keys == "half" and (tenant + seed) % 2 == 0)


def pick(choices: Sequence[T], steps: Sequence[float], random: Random) -> T:
    """What `random.choices` draws for cumulative weights, at a fraction of its cost."""
    return choices[bisect(steps, random.random() * steps[-1], 0, len(steps) - 1)]


def draw_cores(random: Random) -> int:
    return pick(FLAVOR_CORES, _FLAVOR_STEPS, random)


def plan_workload(
    site_cores: Sequence[int],
    seed: int,
    load: float = 1.0,
    fullness: float = FULLNESS,
    tenant_count: int | None = None,
) -> Workload:
    """`load` multiplies the peak's rates per site; `site_cores` is each site's capacity."""
    random = Random(seed)
    count = len(site_cores)
    rate = count * LAUNCHES_PER_SITE_S * load
    heat = launch_shares(site_cores, random)
    site_vms = [cores * fullness / MEAN_CORES for cores in site_cores]
    # No site is more than half short-lived, so the hottest keeps room for its bursts.
    life_s = min(MEAN_LIFE_S, *(v / 2 / (rate * h) for v, h in zip(site_vms, heat, strict=True)))
    base_vms = [vms - rate * share * life_s for vms, share in zip(site_vms, heat, strict=True)]

    shares = zipf(tenant_count or max(TIGHT_EVERY, round(count * TENANTS_PER_SITE)), 1.0)
    all_vms, all_base_vms, largest = sum(site_vms), sum(base_vms), max(site_cores)
    # Hot sites have more tenants, but cold ones need enough of them to be filled.
    odds = [math.sqrt(h * (cores / largest)) for h, cores in zip(heat, site_cores, strict=True)]
    steps = list(accumulate(odds))
    used = [_choose_sites(odds, steps, share * all_vms, random) for share in shares]
    launch_weights = _balance(used, shares, heat)
    base_weights = _balance(used, shares, [vms / all_base_vms for vms in base_vms])
    # The largest tenant is left out, or one draw would decide a tenth of the load.
    tight = set(random.sample(range(1, len(shares)), len(shares) // TIGHT_EVERY))

    bases = []
    for share, sites, weights in zip(shares, used, base_weights, strict=True):
        homes = random.choices(sites, weights, k=round(share * all_base_vms))
        bases.append([(site, draw_cores(random)) for site in homes])
    small = small_sites(site_cores)
    room = {site: base_vms[site] * MEAN_CORES + BASE_EXCESS * site_cores[site] for site in small}
    # The smallest tenants choose first, as they have the fewest sites.
    bases = [_fitted(*each, room) for each in zip(bases[::-1], used[::-1], strict=True)][::-1]

    tenants = []
    for number, (share, sites, base) in enumerate(zip(shares, used, bases, strict=True)):
        passing = share * rate * life_s
        headroom = TIGHT_QUOTA if number in tight else USUAL_QUOTA
        mean_cores = sum(cores for _, cores in base) + passing * MEAN_CORES
        tenants.append(
            Tenant(
                number,
                share,
                len(base) + passing,
                number in tight,
                sites,
                list(accumulate(launch_weights[number])),
                base,
                math.ceil(headroom * (len(base) + passing)),
                math.ceil(headroom * mean_cores),
            )
        )
    return Workload(count, rate, life_s, tenants, small_sites=small)


def small_sites(site_cores: Sequence[int]) -> frozenset[int]:
    largest = max(site_cores)
    return frozenset(site for site, cores in enumerate(site_cores) if 2 * cores <= largest)


def launch_shares(site_cores: Sequence[int], random: Random) -> list[float]:
    """Each site's. Those of a load are the first that its seed draws."""
    small, total = small_sites(site_cores), sum(site_cores)
    large_share = 1 - sum(site_cores[site] for site in small) / total
    heat = iter(_site_heat(len(site_cores) - len(small), random))
    return [
        cores / total if site in small else large_share * next(heat)
        for site, cores in enumerate(site_cores)
    ]


def zipf(count: int, exponent: float) -> list[float]:
    weights = [rank**-exponent for rank in range(1, count + 1)]
    total = sum(weights)
    return [weight / total for weight in weights]


def _site_heat(count: int, random: Random) -> list[float]:
    """Each site's share of launches. In a small fleet the hottest takes a third at most."""
    hottest = max(1 / count, min(HOTTEST_SITE / count, 1 / 3))
    low, high = 0.0, 4.0
    for _ in range(30):
        middle = (low + high) / 2
        low, high = (middle, high) if zipf(count, middle)[0] < hottest else (low, middle)
    return random.sample(zipf(count, low), count)


def _choose_sites(odds: list[float], steps: list[float], vms: float, random: Random) -> list[int]:
    sites = range(len(odds))
    wanted = max(1, min(len(sites), round(math.sqrt(vms))))
    if len(sites) <= max(MOST_SITES_SORTED, 2 * wanted):
        return sorted(sites, key=lambda site: random.expovariate(odds[site]))[:wanted]
    chosen: dict[int, None] = {}
    while len(chosen) < wanted:
        chosen[pick(sites, steps, random)] = None
    return list(chosen)


def _fitted(
    base: list[tuple[int, int]], sites: list[int], room: dict[int, float]
) -> list[tuple[int, int]]:
    """A VM that a small site has no `room` for goes to another of its tenant's, or is left out."""
    fitted = []
    for number, (home, cores) in enumerate(base):
        others = (sites[(number + step) % len(sites)] for step in range(len(sites)))
        for site in chain([home], others):
            if room.get(site, math.inf) >= cores:
                room[site] = room.get(site, math.inf) - cores
                fitted.append((site, cores))
                break
    return fitted


def _balance(used: list[list[int]], shares: list[float], goals: list[float]) -> list[list[float]]:
    """Spread each tenant's share over its sites so that each site's total nears its goal."""
    pull = [1.0] * len(goals)
    for _ in range(30):
        totals = [1e-12] * len(goals)
        for sites, share in zip(used, shares, strict=True):
            scale = share / sum(pull[site] for site in sites)
            for site in sites:
                totals[site] += pull[site] * scale
        pull = [p * goal / total for p, goal, total in zip(pull, goals, totals, strict=True)]
    return [[pull[site] for site in sites] for sites in used]
