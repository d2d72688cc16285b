"""Many chaos runs on new seeds, each in a small lab of its own."""

import os
import random
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path
from typing import Any

import click

from skerry.lab import launch
from skerry.lab.bench.family import FULL, KINDS
from skerry.lab.bench.workload import STATED
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.verdict import Verdict, resumption_lines
from skerry.lab.chaos.run import Plan, run_chaos
from skerry.runtime.errors import SkerryError

LAB: dict[str, Any] = {
    "sites": 6,
    "regions": 2,
    "hosts": 10,
    "lone_hosts": 1,
    "host_size": (64, 262144, 1000),
    "loss": 1.0,
    "boot_ms": 50,
}
FIVE_REPLICAS_EVERY = 4
# Only a whole fleet can give a complete listing, or say that no site has room.
WHOLE_EVERY = 5
FAMILY = (*KINDS, FULL)
# The family's VMs need that much room. The stated load keeps its number of VMs.
FAMILY_HOST_SCALE = 10


def kind_of(seed: int) -> str | None:
    """Half of the runs, with either number of replicas, also have a load of the family."""
    return FAMILY[seed % len(FAMILY)] if seed // FIVE_REPLICAS_EVERY % 2 else None


def run_in_new_lab(directory: Path, seed: int, replicas: int, seconds: float) -> Verdict:
    """The lab's disks and logs are kept only if a promise was broken."""
    home = directory / f"lab-{seed}"
    plan, shape = Plan(seed, seconds, whole=seed % WHOLE_EVERY == 0), LAB
    if kind := kind_of(seed):
        plan = replace(plan, kind=kind, fullness=plan.fullness / FAMILY_HOST_SCALE)
        shape = LAB | {"host_size": tuple(FAMILY_HOST_SCALE * unit for unit in LAB["host_size"])}
    lab = launch.up(home, owner=os.getpid(), seed=seed, replicas=replicas, **shape)
    try:
        verdict = run_chaos(home, directory / f"history-{seed}", plan)
    finally:
        lab.down()
    if verdict.is_clean:
        shutil.rmtree(home)
    return verdict


@click.command()
@click.option("--dir", "directory", type=Path, default="campaign", help="For labs and histories.")
@click.option("--runs", type=click.IntRange(1), default=20, help="Every fourth has five replicas.")
@click.option("--seconds", type=click.FloatRange(1), default=300, help="Of faults in each run.")
@click.option("--at-once", type=click.IntRange(1), default=1, help="Each needs about 8 cores.")
@click.option("--first-seed", type=int, help="The default is a new one.")
def campaign(
    directory: Path, runs: int, seconds: float, at_once: int, first_seed: int | None
) -> None:
    """The exit status is 1 unless every run finished and broke no promise."""
    first = random.randrange(1_000_000) if first_seed is None else first_seed
    verdicts: list[Verdict] = []
    with ProcessPoolExecutor(at_once) as pool:
        started = {}
        for seed in range(first, first + runs):
            replicas = 5 if seed % FIVE_REPLICAS_EVERY == 0 else 3
            run = pool.submit(run_in_new_lab, directory, seed, replicas, seconds)
            started[run] = f"Seed {seed}, {replicas} replicas, {kind_of(seed) or STATED} load"
        for run in as_completed(started):
            try:
                verdicts.append(verdict := run.result())
            except SkerryError as error:
                click.echo(f"{started[run]}: did not finish. {error.message}")
            else:
                click.echo(f"{started[run]}: " + ("clean" if verdict.is_clean else f"\n{verdict}"))
    clean = sum(verdict.is_clean for verdict in verdicts)
    _sum_up(verdicts)
    click.echo(f"{clean} of {runs} runs broke no promise.")
    sys.exit(clean < runs)


def _sum_up(verdicts: list[Verdict]) -> None:
    total = Findings()
    for verdict in verdicts:
        total.merge(verdict.findings)
    click.echo("\n".join(total.table()))
    episodes = [episode for verdict in verdicts for episode in verdict.run.episodes]
    click.echo(f"Faults: {len(episodes):,}")
    click.echo("\n".join(resumption_lines(episodes)))


if __name__ == "__main__":
    campaign()
