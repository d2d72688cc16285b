"""A giant: one tenant with servers at every site, large bursts, and little quota to spare."""

import heapq
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate
from random import Random

from skerry.lab.bench.traces import LONE, Amount, Burst, Life, Trace, changes, peak
from skerry.lab.bench.workload import FLAVOR_CORES, RAM_MB_PER_CORE

GIANT = "giant"
# Of the fleet's launches, and of its servers.
LAUNCHES_SHARE, SERVERS_SHARE = 0.125, 0.145
_CORES_ODDS = (35, 35, 18, 9, 3)
_RAM_MB_A_CORE = (1024, 2048, 4096, 8192)
_SHORT_LIFE_S = 30.0
_SHOCK_AT_S, _SHOCK_S = 10.0, 5.0


@dataclass(frozen=True)
class Giant:
    """The defaults are for 300 sites at the peak."""

    rate: float = 250.0
    servers: int = 58_000
    spare: float = 0.09
    """Of its limit, in each unit, at the start."""
    has_room: bool = True
    """The limit is raised above the load's peak if need be, so that every refusal is wrong."""
    skew: float = 0.9
    in_bursts: float = 0.35
    mean_burst: float = 30.0
    largest_burst: int = 150
    short_lived: float = 0.7
    """The share of launches that live for about half a minute."""
    shock: float = 0.0
    """One burst of the largest flavor takes this share of the spare RAM, at 10 s, for 5 s."""
    growth: float = 0.0
    """Its first servers live this much longer than would keep its use level."""
    drift_s: float = 0.0
    """If set, the sites' odds are drawn anew this often, so that rights must cross the fleet."""


def giant_for(rate: float, servers: int, spare: float) -> Giant:
    """A small one has smaller bursts. With nothing to `spare`, it meets its limit."""
    largest = max(2, min(Giant.largest_burst, servers // 50))
    mean = min(Giant.mean_burst, largest / 2)
    return Giant(rate, servers, spare, spare > 0, mean_burst=mean, largest_burst=largest)


def draw_giant(
    giant: Giant, sites: int, seed: int, seconds: float, sizes: Sequence[float] = ()
) -> Trace:
    """The first servers are deleted at a pace that keeps its use level."""
    random, sizes = Random(f"giant {seed}"), sizes or [1.0] * sites

    def odds() -> list[float]:
        return list(accumulate(size * random.lognormvariate(0, giant.skew) for size in sizes))

    def flavor() -> tuple[int, int]:
        cores = random.choices(FLAVOR_CORES, _CORES_ODDS)[0]
        return cores, cores * random.choice(_RAM_MB_A_CORE)

    def site() -> int:
        return random.choices(range(sites), cum_weights=heat)[0]

    heat, short_rate = odds(), giant.rate * giant.short_lived
    short_s = min(_SHORT_LIFE_S, giant.servers / 2 / short_rate)
    long_s = (giant.servers - short_rate * short_s) / (giant.rate - short_rate)
    prefill = []
    for n in range(giant.servers):
        life_s = random.expovariate(1 / (short_s if n < short_rate * short_s else long_s))
        prefill.append(Life(-1.0, life_s * (1 + giant.growth), site(), *flavor()))
    lone, bursts = 1 - giant.in_bursts, giant.in_bursts / giant.mean_burst
    launches, at_s, drawn_at = [], 0.0, 0.0
    while (at_s := at_s + random.expovariate(giant.rate * (lone + bursts))) < seconds:
        if giant.drift_s and at_s > drawn_at + giant.drift_s:
            heat, drawn_at = odds(), at_s
        count = 1
        if random.random() < bursts / (lone + bursts):
            count = round(random.lognormvariate(-0.32, 0.8) * giant.mean_burst)
            count = min(giant.largest_burst, max(2, count))
        where, size, burst = site(), flavor(), Burst(at_s, count) if count > 1 else LONE
        is_short = random.random() < giant.short_lived
        life_s = random.expovariate(1 / (short_s if is_short else long_s))
        gap_s = random.choice((0.0005, 0.005, 0.03))
        for born_s in (at_s + n * gap_s for n in range(count)):
            launches.append(Life(born_s, born_s + 1 + life_s, where, *size, burst))
    launches = sorted(vm for vm in launches + _shock(giant, prefill, site()) if vm.born_s < seconds)
    start = peak(prefill, [])
    most = peak(prefill, changes(prefill, launches, seconds)) if giant.has_room else (0, 0, 0)
    limits = (max(a / (1 - giant.spare), b * 1.005) for a, b in zip(start, most, strict=True))
    return Trace(seed, Amount(*map(math.ceil, limits)), prefill, launches)


def _shock(giant: Giant, prefill: list[Life], site: int) -> list[Life]:
    cores, ram_mb = FLAVOR_CORES[-1], FLAVOR_CORES[-1] * _RAM_MB_A_CORE[-1]
    spare_mb = sum(vm.ram_mb for vm in prefill) * giant.spare / (1 - giant.spare)
    burst = Burst(_SHOCK_AT_S, int(giant.shock * spare_mb / ram_mb))
    times = (_SHOCK_AT_S + n * 0.005 for n in range(burst.size))
    return [Life(at_s, at_s + _SHOCK_S, site, cores, ram_mb, burst) for at_s in times]


def spilled(trace: Trace, most_cores: Sequence[float]) -> Trace:
    """A server that would take a site past the giant's part of it goes to the next with room."""
    free, ending = list(most_cores), list[tuple[float, int, float]]()

    def placed(vm: Life) -> Life:
        while ending and ending[0][0] < vm.born_s:
            _, site, cores = heapq.heappop(ending)
            free[site] += cores
        cores = max(vm.cores, vm.ram_mb / RAM_MB_PER_CORE)
        onward = ((vm.site + step) % len(free) for step in range(len(free)))
        site = next((site for site in onward if free[site] >= cores), vm.site)
        free[site] -= cores
        heapq.heappush(ending, (vm.dies_s, site, cores))
        return vm._replace(site=site)

    prefill = [*map(placed, trace.prefill)]
    return replace(trace, prefill=prefill, launches=[*map(placed, trace.launches)])
