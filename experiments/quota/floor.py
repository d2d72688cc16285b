"""The least share of launches that any policy sends off their site, or out of their region.

The oracle knows each tenant's true odds, moves every spare core for free before each launch or
burst, and ignores instances and RAM. It may even split a flavor, so this is a lower bound.
"""

import itertools
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator
from functools import cache
from random import Random

import click

from skerry.lab.bench.workload import (
    ANYWHERE_SHARE,
    BURST_SHARE,
    Tenant,
    Workload,
    draw_cores,
    plan_workload,
)

SITES, SITES_PER_REGION, SITE_CORES = 300, 20, 40 * 144
SAMPLES = 20_000


@cache
def gains(burst: int) -> list[tuple[int, float]]:
    """The concave hull of the share of launches that fit, as steps of cores and gain per core."""
    random, needs = Random(burst), Counter()
    for _ in range(SAMPLES):
        needs[draw_cores(random)] += (1 - BURST_SHARE) / SAMPLES
    bursts = [round(burst * random.uniform(0.75, 1.25)) for _ in range(SAMPLES // burst)]
    for count in bursts:
        for need in itertools.accumulate(draw_cores(random) for _ in range(count)):
            needs[need] += BURST_SHARE / sum(bursts)
    sizes = sorted(needs)
    fits = list(zip(sizes, itertools.accumulate(needs[size] for size in sizes), strict=True))
    steps, (x, y) = [], (0, 0.0)
    while rest := [((b - y) / (a - x), a, b) for a, b in fits if a > x]:
        slope, next_x, y = max(rest)
        steps.append((next_x - x, slope))
        x = next_x
    return steps


def odds_by_group(tenant: Tenant, group_size: int) -> Counter:
    odds = Counter(dict.fromkeys(range(SITES // group_size), ANYWHERE_SHARE * group_size / SITES))
    steps = [0.0, *tenant.launch_steps]
    for site, (low, high) in zip(tenant.sites, itertools.pairwise(steps), strict=True):
        odds[site // group_size] += (1 - ANYWHERE_SHARE) * (high - low) / steps[-1]
    return odds


def floor(workload: Workload, tenant: Tenant, group_size: int, random: Random) -> float:
    odds = odds_by_group(tenant, group_size)
    offers = [(p * gain, cores) for p in odds.values() for cores, gain in gains(tenant.burst_size)]
    offers.sort(reverse=True)
    spent = [0, *itertools.accumulate(cores for _, cores in offers)]
    saved = [0.0, *itertools.accumulate(gain * cores for gain, cores in offers)]

    misses = []
    for _, spare in spares(workload, tenant, random):
        place = bisect_right(spent, spare) - 1
        part = offers[place][0] * (spare - spent[place]) if place < len(offers) else 0
        misses.append(1 - saved[place] - part)
    return sum(misses) / len(misses)


def spares(workload: Workload, tenant: Tenant, random: Random) -> Iterator[tuple[int, int]]:
    """The instances and cores that are spare before each launch or burst."""
    free, alive = tenant.cores_limit - sum(cores for _, cores in tenant.base), []
    launches = itertools.islice(workload.launches([tenant], random), 300)
    for at_s, together in itertools.groupby(launches, key=lambda launch: launch.at_s):
        alive = [vm for vm in alive if vm.at_s + vm.life_s > at_s]
        spare = max(0, free - sum(vm.cores for vm in alive))
        yield max(0, tenant.instances_limit - len(tenant.base) - len(alive)), spare
        for launch in together:
            if launch.cores <= spare:
                alive.append(launch)
                spare -= launch.cores


@click.command(help=__doc__)
@click.option("--seed", default=1)
def main(seed: int) -> None:
    workload, random = plan_workload([SITE_CORES] * SITES, seed), Random(seed)
    for name, group_size in (("off their site", 1), ("out of their region", SITES_PER_REGION)):
        shares = Counter()
        for tenant in workload.tenants:
            shares[tenant.is_tight] += tenant.share * floor(workload, tenant, group_size, random)
        total = shares[True] + shares[False]
        click.echo(f"{name}: {total:.2%} of launches ({shares[True]:.2%} from tight quotas)")


if __name__ == "__main__":
    main()
