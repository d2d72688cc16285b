"""The least share of small tenants' launches that must leave their region, with whole servers.

Like `floor.py`'s oracle, this one knows the true odds and deals afresh before each launch or burst.
But it needs an instance for each server, and splits no flavor. Dynamic programming finds its deal.
"""

import itertools
import multiprocessing
from collections import Counter
from functools import cache, partial
from random import Random

import click
from floor import SAMPLES, SITE_CORES, SITES, SITES_PER_REGION, odds_by_group, spares

from skerry.lab.bench.workload import BURST_SHARE, Workload, draw_cores, plan_workload

SMALL = 15
MOST_CORES = 32


@cache
def holdings(burst: int) -> list[tuple[int, int, float]]:
    """Instances, cores and the share of launches that they fit, a burst's smallest first."""
    random, needs = Random(burst), Counter()
    for _ in range(SAMPLES):
        needs[1, draw_cores(random)] += (1 - BURST_SHARE) / SAMPLES
    bursts = [round(burst * random.uniform(0.75, 1.25)) for _ in range(SAMPLES // burst)]
    each = BURST_SHARE / sum(bursts)
    for count in bursts:
        totals = itertools.accumulate(sorted(draw_cores(random) for _ in range(count)))
        for need in enumerate(totals, start=1):
            needs[need] += each
    return [
        (i, c, sum(share for (ni, nc), share in needs.items() if ni <= i and nc <= c))
        for i in range(1, max(bursts) + 1)
        for c in range(1, MOST_CORES + 1)
    ]


def missed(workload: Workload, number: int) -> float:
    tenant = workload.tenants[number]
    states = list(spares(workload, tenant, Random(number)))
    instances, cores = map(max, zip(*states, strict=True))
    best = [[0.0] * (cores + 1) for _ in range(instances + 1)]
    for odds in odds_by_group(tenant, SITES_PER_REGION).values():
        before, best = best, [row[:] for row in best]
        for i, c, fits in holdings(tenant.burst_size):
            for row, rest in zip(best[i:], before, strict=False):
                row[c:] = [max(a, b + odds * fits) for a, b in zip(row[c:], rest, strict=False)]
    return 1 - sum(best[i][c] for i, c in states) / len(states)


@click.command(help=__doc__)
@click.option("--seed", default=1)
@click.option("--processes", default=4)
def main(seed: int, processes: int) -> None:
    workload = plan_workload([SITE_CORES] * SITES, seed)
    for name, is_tight, every in (("tight", True, 1), ("usual", False, 8)):
        small = [t for t in workload.tenants if t.mean_vms < SMALL and t.is_tight == is_tight]
        sample = small[::every]
        with multiprocessing.Pool(processes) as pool:
            misses = pool.map(partial(missed, workload), [tenant.number for tenant in sample])
        mean = sum(t.share * miss for t, miss in zip(sample, misses, strict=True))
        mean /= sum(tenant.share for tenant in sample)
        share = mean * sum(tenant.share for tenant in small)
        click.echo(f"{name}, under {SMALL} servers: {share:.3%} of all launches")


if __name__ == "__main__":
    main()
