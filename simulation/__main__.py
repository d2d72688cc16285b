"""python -m simulation --seeds 0:1000 --jobs 8"""

import os
import sys
import time
from collections import Counter, defaultdict

import click

from simulation.campaign import SCENARIOS, Seed, Verdict, run_seed, run_seeds

PROGRESS_EVERY_S = 30.0
FAILURES_SHOWN_OF_A_KIND = 2
SEEDS_NAMED_OF_A_KIND = 20


def _seed_range(_: click.Context, __: click.Parameter, text: str) -> range:
    first, _, end = text.partition(":")
    if not first.isdecimal() or not (end or "0").isdecimal() or (end and int(end) <= int(first)):
        raise click.BadParameter("give one seed, or FIRST:END with END past the last seed")
    return range(int(first), int(end or int(first) + 1))


def _share(_: click.Context, __: click.Parameter, text: str) -> tuple[int, int]:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise click.BadParameter("give INDEX/COUNT, with INDEX counted from 0")
    return int(index), int(count)


@click.command()
@click.option("--seeds", default="0:200", callback=_seed_range, help="One seed, or FIRST:END.")
@click.option("--scenario", type=click.Choice(SCENARIOS), help="By default, a mix of them.")
@click.option("--jobs", type=click.IntRange(1), default=len(os.sched_getaffinity(0)))
@click.option("--share", default="0/1", callback=_share, help="This machine's part: INDEX/COUNT.")
@click.option("--trace", is_flag=True, help="Print every fault, request and log line.")
def main(
    seeds: range, scenario: str | None, jobs: int, share: tuple[int, int], trace: bool
) -> None:
    """Run Skerry's production code through seeded faults, and check its promises."""
    everything = [Seed(scenario, n) if scenario else Seed.of_the_mix(n) for n in seeds]
    # Sorted, so that each share gets as many of the costly seeds, and starts with them.
    chosen = sorted(everything, key=lambda seed: seed.scenario != "fleet")[share[0] :: share[1]]
    verdicts = (run_seed(seed, trace) for seed in chosen) if trace else run_seeds(chosen, jobs)
    began = reported = time.monotonic()
    ran: Counter[str] = Counter()
    tallies: dict[str, Counter[str]] = defaultdict(Counter)
    failures: dict[str, list[Verdict]] = defaultdict(list)
    for verdict in verdicts:
        ran[verdict.seed.scenario] += 1
        tallies[verdict.seed.scenario].update(verdict.tally)
        if verdict.failure:
            kind = failures[f"{verdict.seed.scenario}: {verdict.failure}"]
            kind.append(verdict)
            if len(kind) <= FAILURES_SHOWN_OF_A_KIND:
                click.echo(f"FAILED {verdict.seed.command}\n{verdict.evidence}\n")
        if len(chosen) == 1:
            click.echo(f"digest {verdict.digest}")
        if time.monotonic() - reported > PROGRESS_EVERY_S:
            reported = time.monotonic()
            failed = sum(map(len, failures.values()))
            click.echo(f"{ran.total()} of {len(chosen)} seeds, {failed} failed", err=True)
    for name, tally in sorted(tallies.items()):
        click.echo(f"{name}: " + ", ".join(f"{n} {what}" for what, n in sorted(tally.items())))
    for kind_name, kind in sorted(failures.items()):
        numbers = sorted(verdict.seed.number for verdict in kind)[:SEEDS_NAMED_OF_A_KIND]
        click.echo(f"{len(kind)} failed {kind_name}: {' '.join(map(str, numbers))}")
    counts = ", ".join(f"{count} {name}" for name, count in sorted(ran.items()))
    failed = sum(map(len, failures.values()))
    click.echo(
        f"{ran.total()} seeds ({counts}) in {time.monotonic() - began:.0f} s: {failed} failed"
    )
    sys.exit(1 if failed else 0)


if __name__ == "__main__":
    main()
