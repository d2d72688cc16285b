"""How one tenant of the family behaves: where it launches, what, how often and for how long."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from random import Random

from skerry.lab.bench.traces import LONE, Burst, Life
from skerry.lab.bench.workload import pick

FLAVOR_CORES = (1, 2, 4, 8, 16, 32, 64)
RAM_MB_A_CORE = (1024, 2048, 4096, 4096, 8192)
ONE_SITE_SHARE = 0.08
SHORTEST_LIFE_S = 2.0
# The long-lived VMs were launched over this span before the start.
HISTORY_S = 600.0


@dataclass(frozen=True)
class Mix:
    """What a load's tenants have in common. Each tenant varies it further."""

    zipf: float  # The exponent of the tenants' sizes.
    launches_per_s: float  # Of the mean tenant.
    vms: float  # Of the mean tenant.
    life_s: float
    flavor_skew: float  # A flavor's odds fall as this power of its cores.
    spread: float  # A tenant's sites rise as this power of its VMs.
    burst_cap: float
    # Shares of launches: in a burst, and at any site at all.
    in_bursts: float
    stray: float
    # Shares of tenants: with under 30% of headroom, at every site, at sites near each other, with
    # demand that moves, and with limits below their peak.
    tight: float
    everywhere: float
    clustered: float
    drifting: float
    over: float = 0.0

    @classmethod
    def draw(cls, random: Random) -> "Mix":
        return cls(
            zipf=random.uniform(0.7, 1.1),
            launches_per_s=log_uniform(random, 0.15, 0.4),
            vms=log_uniform(random, 30, 100),
            life_s=log_uniform(random, 10, 120),
            flavor_skew=random.uniform(0.6, 1.4),
            spread=random.uniform(0.35, 0.6),
            burst_cap=log_uniform(random, 10, 60),
            in_bursts=random.uniform(0.05, 0.3),
            stray=log_uniform(random, 0.003, 0.05),
            tight=random.uniform(0.1, 0.35),
            everywhere=random.uniform(0, 0.03),
            clustered=random.uniform(0.1, 0.6),
            drifting=random.uniform(0, 0.2),
        )


class Places:
    """Where a tenant launches. Its demand stays put, hops to new sites, or follows the sun."""

    def __init__(
        self,
        mix: Mix,
        vms: float,
        positions: Sequence[Sequence[float]],
        heat: Sequence[float],
        random: Random,
    ) -> None:
        self._stray, self._positions, self._random = mix.stray, positions, random
        sites = range(len(positions))
        if random.random() < ONE_SITE_SHARE:
            count = 1
        elif random.random() < mix.everywhere:
            count = len(sites)
        else:
            count = max(1, min(len(sites), round(vms**mix.spread * random.lognormvariate(0, 0.5))))
        if random.random() < mix.clustered:
            centre, reach_ms = random.choice(positions), log_uniform(random, 5, 40)
            ranks = [math.dist(centre, at) + random.expovariate(1 / reach_ms) for at in positions]
        else:
            ranks = [random.expovariate(own) for own in heat]
        self._favourites = sorted(sites, key=ranks.__getitem__)
        lean = random.uniform(0, 1.3)
        self._steps = list(accumulate(rank**-lean for rank in range(1, count + 1)))
        self.drift = random.choice(("hop", "sun")) if random.random() < mix.drifting else None
        self._period_s, self._phase = log_uniform(random, 100, 900), random.random()

    def site(self, at_s: float) -> int:
        if self._random.random() < self._stray:
            return self._random.randrange(len(self._favourites))
        periods = at_s / self._period_s
        if self.drift == "hop":
            # Each of its places moves once a period. The golden ratio spaces their moves evenly.
            rank = self._rank()
            hops = math.floor(periods + self._phase + rank * 0.618)
            return self._favourites[(rank + hops * len(self._steps)) % len(self._favourites)]
        if self.drift == "sun":
            return self._in_daylight(math.tau * (periods / 2 + self._phase))
        return self._favourites[self._rank()]

    def _in_daylight(self, sun: float) -> int:
        for _ in range(20):
            site = self._favourites[self._rank()]
            x, y = self._positions[site]
            if self._random.random() < math.exp(2.5 * (math.cos(math.atan2(y, x) - sun) - 1)):
                break
        return site

    def _rank(self) -> int:
        return pick(range(len(self._steps)), self._steps, self._random)


class Habits:
    """`weight` is the tenant's size against the mean tenant's."""

    def __init__(
        self,
        mix: Mix,
        weight: float,
        positions: Sequence[Sequence[float]],
        heat: Sequence[float],
        random: Random,
    ) -> None:
        self._random = random
        self._vms = max(2, weight * mix.vms * random.lognormvariate(0, 0.5))
        self._rate = _around(random, weight * mix.launches_per_s, 0.5)
        self._places = Places(mix, self._vms, positions, heat, random)

        self._flavors = [(cores, cores * random.choice(RAM_MB_A_CORE)) for cores in FLAVOR_CORES]
        odds = (
            random.gammavariate(0.7, 1) * cores**-mix.flavor_skew * (1 if cores < 32 else 0.3)
            for cores in FLAVOR_CORES
        )
        self._flavor_steps = list(accumulate(odds))

        # A tenant that drifts turns all of its VMs over, or its old sites would stay in use.
        turnover_s = self._vms / self._rate
        usual_s = max(3, min(mix.life_s * random.lognormvariate(0, 0.7), 0.7 * turnover_s))
        self._mean_life_s = min(400, turnover_s) if self._places.drift else usual_s
        self._life_sigma = random.uniform(0.3, 1.3)

        self._in_bursts = min(0.95, mix.in_bursts * random.choice((0, 0.5, 1, 2.5)))
        largest = min(mix.burst_cap, self._vms * random.uniform(0.1, 0.6))
        self._mean_burst = max(2, largest * random.uniform(0.4, 1))
        self._gap_s = random.choice((0, 0.0005, 0.0005, 0.005, 0.05, 0.3))
        self._one_flavor_a_burst = random.random() < 0.6
        self._one_life_a_burst = random.random() < 0.5
        self._one_site_a_burst = random.random() < 0.85

    def vms(self, until_s: float) -> list[Life]:
        """They begin well before time 0, so that the load is steady from then on."""
        random = self._random
        vms = []
        for _ in range(round(self._vms - self._rate * self._mean_life_s)):
            site = self._places.site(-random.uniform(0, HISTORY_S))
            vms.append(Life(-math.inf, math.inf, site, *self._flavor()))
        singles = self._rate * (1 - self._in_bursts)
        arrivals = singles + self._rate * self._in_bursts / self._mean_burst
        at_s = -min(4 * self._mean_life_s, 1000)
        while (at_s := at_s + random.expovariate(arrivals)) < until_s:
            is_single = random.random() * arrivals < singles
            count = 1 if is_single else max(2, round(_around(random, self._mean_burst, 0.6)))
            vms += self._burst(at_s, count)
        return vms

    def _burst(self, at_s: float, count: int) -> Iterator[Life]:
        site, flavor, life_s = self._places.site(at_s), self._flavor(), self._life_s()
        burst = Burst(at_s, count) if count > 1 else LONE
        yield Life(at_s, at_s + life_s, site, *flavor, burst)
        for _ in range(count - 1):
            at_s += self._gap_s * self._random.uniform(0.5, 1.5)
            site = site if self._one_site_a_burst else self._places.site(at_s)
            flavor = flavor if self._one_flavor_a_burst else self._flavor()
            life_s = life_s if self._one_life_a_burst else self._life_s()
            yield Life(at_s, at_s + life_s, site, *flavor, burst)

    def _flavor(self) -> tuple[int, int]:
        return pick(self._flavors, self._flavor_steps, self._random)

    def _life_s(self) -> float:
        return SHORTEST_LIFE_S + _around(self._random, self._mean_life_s, self._life_sigma)


def log_uniform(random: Random, low: float, high: float) -> float:
    return low * math.pow(high / low, random.random())


def _around(random: Random, mean: float, sigma: float) -> float:
    """Lognormal, with that mean."""
    return mean * random.lognormvariate(-(sigma**2) / 2, sigma)
