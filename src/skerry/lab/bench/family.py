"""A family of loads that differ in headroom, bursts, flavors, spread, drift and lifetimes.

A kind pushes one of those axes to its end, and the seed draws the rest. Each tenant has a random
stream of its own, so any process can draw any tenant without the others.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from random import Random

from skerry.lab.bench.habits import Habits, Mix, log_uniform
from skerry.lab.bench.traces import Amount, Life, Trace, changes, peak
from skerry.lab.bench.workload import plan_workload, zipf
from skerry.lab.geography import Position, region_centres, site_position
from skerry.lab.settings import SITES_A_REGION, Settings

# Limits follow from a tenant's peak over this long, so a shorter run is the start of the same load.
SECONDS = 600.0
TENANTS_A_SITE, MOST_TENANTS = 10, 1000
# Of the tenants, those with one unit whose limit is looser than the others.
LOOSE_UNIT_SHARE = 0.4
SMALLEST_LIMITS = Amount(1, 1, 1024)

_AXES: dict[str, Callable[[Random], dict[str, float]]] = {
    "roomy": lambda r: {"tight": r.uniform(0.02, 0.06), "in_bursts": r.uniform(0.05, 0.15)},
    "mixed": lambda _: {},
    "tight": lambda r: {"tight": r.uniform(0.6, 0.9)},
    "bursty": lambda r: {"in_bursts": r.uniform(0.4, 0.7), "burst_cap": log_uniform(r, 60, 250)},
    "drift": lambda r: {"drifting": r.uniform(0.6, 0.9)},
    "clustered": lambda r: {"clustered": r.uniform(0.85, 1), "tight": r.uniform(0.3, 0.5)},
    "wide": lambda r: {
        "spread": r.uniform(0.7, 0.9),
        "everywhere": r.uniform(0.1, 0.3),
        "clustered": 0,
        "stray": r.uniform(0.05, 0.15),
    },
    "large": lambda r: {"flavor_skew": r.uniform(-0.3, 0.2), "tight": r.uniform(0.3, 0.5)},
    "full": lambda _: {"over": 0.3},
}
# Not one of the eight. Some of its limits lie below the peak, so that 403s can be timed.
FULL = "full"
KINDS = tuple(kind for kind in _AXES if kind != FULL)


@dataclass(frozen=True)
class Geography:
    regions: list[int]
    positions: list[Position]


def draw_geography(sites: int, seed: int) -> Geography:
    """Sites that lie as a lab's do."""
    centres = region_centres(seed, max(1, round(sites / SITES_A_REGION)))
    regions = [number * len(centres) // sites for number in range(sites)]
    positions = [
        site_position(seed, f"site-{number + 1:03}", centres[region])
        for number, region in enumerate(regions)
    ]
    return Geography(regions, positions)


class FamilyLoad:
    """`load` multiplies the number of tenants. Tenant 0 is the largest, on average."""

    def __init__(
        self,
        kind: str,
        seed: int,
        positions: Sequence[Sequence[float]],
        seconds: float = SECONDS,
        load: float = 1.0,
    ) -> None:
        self._name, self._positions = f"{kind} {seed}", positions
        self._seconds = max(seconds, SECONDS)
        random = Random(self._name)
        self.mix = replace(Mix.draw(random), **_AXES[kind](random))
        self.tenant_count = math.ceil(load * min(MOST_TENANTS, TENANTS_A_SITE * len(positions)))
        self._heat = [random.lognormvariate(0, 0.7) for _ in positions]
        self._shares = zipf(self.tenant_count, self.mix.zipf)

    @property
    def mean_rate(self) -> float:
        """Launches a second. One draw of the largest tenants can be a tenth off it."""
        return self.mix.launches_per_s * self.tenant_count

    def tenant(self, number: int) -> Trace:
        random = Random(f"{self._name} tenant {number}")
        weight = self._shares[number] * self.tenant_count
        vms = Habits(self.mix, weight, self._positions, self._heat, random).vms(self._seconds)
        prefill = sorted(vm for vm in vms if vm.born_s < 0 < vm.dies_s)
        launches = sorted(vm for vm in vms if 0 <= vm.born_s < self._seconds)
        most = peak(prefill, changes(prefill, launches, self._seconds))
        return Trace(number, self._limits(most, random), prefill, launches)

    def _limits(self, most: Amount, random: Random) -> Amount:
        if random.random() < self.mix.over:
            headroom = random.uniform(0.7, 0.95)
        elif random.random() < self.mix.tight:
            headroom = 1 + log_uniform(random, 0.02, 0.3)
        else:
            headroom = log_uniform(random, 1.3, 5)
        limits = [headroom * max(pair) for pair in zip(most, SMALLEST_LIMITS, strict=True)]
        if random.random() < LOOSE_UNIT_SHARE:
            limits[random.randrange(len(limits))] *= random.uniform(1, 3)
        return Amount(*map(math.ceil, limits))


class StatedLoad:
    """The load of `workload.py`, on a lab's usual hosts, in the same shape. It has real 403s."""

    def __init__(self, seed: int, sites: int, seconds: float = SECONDS) -> None:
        lab = Settings(sites=sites)
        self._workload = plan_workload([lab.hosts * lab.host_size[0]] * sites, seed)
        self._seed, self._seconds = seed, seconds
        self.tenant_count = len(self._workload.tenants)

    def tenant(self, number: int) -> Trace:
        tenant, random = self._workload.tenants[number], Random(f"{self._seed} tenant {number}")
        launches = []
        for vm in self._workload.launches([tenant], random):
            if vm.at_s >= self._seconds:
                break
            dies_s = vm.at_s + vm.life_s
            launches.append(Life(vm.at_s, dies_s, vm.site, vm.cores, vm.ram_mb, vm.burst))
        return Trace(number, tenant.limits, tenant.prefill(), launches)
