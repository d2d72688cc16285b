"""python -m simulation.planted"""

import os
import sys
from contextlib import closing

import click

from simulation.campaign import Seed, Verdict, run_seeds
from simulation.planted import (
    Bug,
    in_access,
    in_archives,
    in_deadlines,
    in_disks,
    in_fleet,
    in_guests,
    in_hosts,
    in_hubs,
    in_listings,
    in_networks,
    in_quota,
    in_repairs,
    in_room,
    in_sets,
    in_store,
    in_volumes,
    in_witnesses,
    in_workers,
)

BUGS = {
    bug.name: bug
    for bug in (
        *in_store.BUGS,
        *in_fleet.BUGS,
        *in_access.BUGS,
        *in_archives.BUGS,
        *in_guests.BUGS,
        *in_disks.BUGS,
        *in_volumes.BUGS,
        *in_hosts.BUGS,
        *in_hubs.BUGS,
        *in_listings.BUGS,
        *in_networks.BUGS,
        *in_quota.BUGS,
        *in_repairs.BUGS,
        *in_room.BUGS,
        *in_sets.BUGS,
        *in_witnesses.BUGS,
        *in_workers.BUGS,
        *in_deadlines.IN_FLEET,
        *in_deadlines.IN_STORE,
    )
}
MOST_SEEDS = {
    "networks": 200,
    "store": 3000,
    "resumption": 1000,
    "fleet": 600,
    "quota": 600,
    "guests": 600,
    "disks": 600,
    "volumes": 200,
    "hosts": 300,
    "sets": 200,
    "hubs": 100,
    "room": 200,
}


def hunt(bug: Bug, jobs: int) -> tuple[int, Verdict | None]:
    """How many seeds ran, and the first that broke one of the bug's promises."""
    seeds = [Seed(bug.scenario, number) for number in range(MOST_SEEDS[bug.scenario])]
    with bug.planted(), closing(run_seeds(seeds, jobs)) as verdicts:
        for ran, verdict in enumerate(verdicts, start=1):
            if verdict.failure in bug.caught_by:
                return ran, verdict
    return len(seeds), None


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(BUGS)), metavar="[BUG]...")
@click.option("--jobs", type=click.IntRange(1), default=len(os.sched_getaffinity(0)))
def main(names: tuple[str, ...], jobs: int) -> None:
    """Plant each bug alone, and run seeds until a check catches it."""
    missed = 0
    for name in names or BUGS:
        ran, verdict = hunt(BUGS[name], jobs)
        missed += verdict is None
        if verdict:
            click.echo(f"caught {name:46} seed {verdict.seed.number:4}  {verdict.failure}")
        else:
            click.echo(f"MISSED {name:46} in {ran} seeds")
    click.echo(f"{len(names or BUGS) - missed} caught, {missed} missed")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
