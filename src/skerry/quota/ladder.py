"""How many launches each further bit of idle rights saves from waiting.

This is a prior, not a measurement of the tenant: most flavors are small, and about a tenth of
launches come in bursts that grow with the tenant, up to a couple of dozen servers.
"""

import math
from functools import lru_cache
from typing import NamedTuple

BURST_SHARE = 0.1
LARGEST_BURST = 24
MEAN_CORES = 3
# Idle cores, and the share of lone launches that they are too few for.
_LONE_TAIL = ((2, 0.33), (4, 0.15), (8, 0.05), (16, 0.008), (24, 0.002))
_BURST_CORES = (36, 48, 64, 80, 96, 128)


class Rung(NamedTuple):
    """What it adds to the rungs below it."""

    instances: int
    cores: int
    saves: float


def ladder_for(servers: int) -> tuple[Rung, ...]:
    return _ladder(max(1, min(LARGEST_BURST, round(servers / 4))))


@lru_cache(maxsize=LARGEST_BURST)
def _ladder(burst: int) -> tuple[Rung, ...]:
    rungs, below = [], Rung(0, 0, 0.0)
    for cores, lone_tail in (*_LONE_TAIL, *((cores, 0.0) for cores in _BURST_CORES)):
        instances = min(math.ceil(cores / MEAN_CORES), math.ceil(1.25 * burst) + 2)
        burst_tail = math.exp(-1.2 * (x := cores / (burst * MEAN_CORES)) - 1.2 * x**3)
        saved = 1 - (1 - BURST_SHARE) * lone_tail - BURST_SHARE * burst_tail
        if saved - below.saves > 1e-5:
            rungs.append(
                Rung(instances - below.instances, cores - below.cores, saved - below.saves)
            )
            below = Rung(instances, cores, saved)
    return tuple(rungs)
