"""Runs quota policies on the peak load, in an event model, and prints a table row for each."""

import multiprocessing
from functools import cache, partial

import click
from model import Geography, Run, Tally
from neighbourhoods import Neighbourhoods
from policies import POLICIES

from skerry.lab.bench.workload import Workload, plan_workload

SITE_CORES = 40 * 144
COLUMNS = (
    *("policy", "wait", "wait on a ledger", "over 42 ms", "p99", "p99.9"),
    *("tight: wait", "tight: on a ledger", "notes a launch", "in the fill", "cut site has room"),
)


@cache
def fleet(sites: int, seed: int, regions: int, radius_ms: float) -> tuple[Workload, Geography]:
    places = (
        Neighbourhoods(sites, seed, radius_ms) if radius_ms else Geography(sites, seed, regions)
    )
    return plan_workload([SITE_CORES] * sites, seed), places


def run_tenant(name: str, shape: tuple, seconds: float, number: int) -> Tally:
    (workload, geography), seed = fleet(*shape), shape[1]
    return Run(geography, POLICIES[name], workload.tenants[number], seed).measure(workload, seconds)


def row(name: str, everyone: Tally, tight: Tally) -> list[str]:
    def share(tally: Tally, count: str) -> float:
        return tally.counts[count] / tally.counts["quota_spends"]

    def wait_ms(slowest: float) -> str:
        place = int(slowest * everyone.counts["quota_spends"])
        waits_s = sorted(everyone.waits_s, reverse=True)
        return f"{1000 * waits_s[place] if place < len(waits_s) else 0:.0f} ms"

    return [
        name,
        *(f"{share(everyone, n):.2%}" for n in ("quota_waits", "quota_far_waits", "slow")),
        *(wait_ms(slowest) for slowest in (0.01, 0.001)),
        *(f"{share(tight, n):.1%}" for n in ("quota_waits", "quota_far_waits")),
        f"{share(everyone, 'notes'):.2f}",
        f"{everyone.counts['fill_notes'] / everyone.counts['fill_quota_spends']:.2f}",
        f"{share(everyone, 'cut_fits'):.0%}",
    ]


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(POLICIES)))
@click.option("--sites", default=300)
@click.option("--regions", default=0, help="By default, one to 20 sites.")
@click.option("--radius", default=0.0, help="Pools serve the sites this many ms away, not regions.")
@click.option("--seconds", default=600.0)
@click.option("--seed", default=1)
@click.option("--processes", default=4)
def main(
    names: tuple[str, ...],
    sites: int,
    regions: int,
    radius: float,
    seconds: float,
    seed: int,
    processes: int,
) -> None:
    shape = sites, seed, regions, radius
    tenants = fleet(*shape)[0].tenants
    click.echo(f"| {' | '.join(COLUMNS)} |\n|{'---|' * len(COLUMNS)}")
    with multiprocessing.Pool(processes) as pool:
        for name in names or POLICIES:
            everyone, tight = Tally(), Tally()
            runs = pool.imap(partial(run_tenant, name, shape, seconds), range(len(tenants)))
            for tenant, tally in zip(tenants, runs, strict=True):
                everyone.counts.update(tally.counts)
                everyone.waits_s += tally.waits_s
                tight.counts.update(tally.counts if tenant.is_tight else ())
            click.echo(f"| {' | '.join(row(name, everyone, tight))} |")
            refused = {kind: everyone.counts[kind] for kind in ("refused", "unavailable")}
            click.echo(f"{everyone.counts['quota_spends']} launches, {refused}", err=True)


if __name__ == "__main__":
    main()
