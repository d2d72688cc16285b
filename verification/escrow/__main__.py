"""python -m verification.escrow"""

import os
import sys
import time
import traceback

import click

from simulation.forks import Died, in_forks
from verification.escrow.pooled_refusals import LATE_ANSWERS, LATE_READINGS, SPOKEN_FOR
from verification.escrow.refusals import Race
from verification.escrow.rights import Bounds
from verification.escrow.rules import DEPOSITED, RULES
from verification.escrow.search import explore
from verification.escrow.stage import LEDGER, Broken
from verification.escrow.walk import Walk

SEARCHES = {
    "three sites trade": Bounds("abc", pays=2, recounts=1, launches=0),
    "recounts overlap": Bounds(recounts=2, pays=2, burns=1, launches=0),
    "two notes are late": Bounds(recounts=1, delays=2, launches=0),
    "a limit is lowered": Bounds(limit=2, mints=2, launches=2, limits=(1,)),
    "lowered, with a reserve": Bounds(
        limit=2, mints=2, launches=2, limits=(1, 2), reserves="a", delays=0
    ),
    "a payer is restored": Bounds(restores=("a",)),
    "restored in a recount": Bounds(restores=("b",), recounts=1, launches=0),
    "restored twice": Bounds(restores=("a", "a"), delays=0),
    "both are restored": Bounds(restores=("a", "b"), delays=0),
    "restored and lowered": Bounds(restores=("a",), limits=(0,), delays=0),
    "a go-between is restored": Bounds("abc", pays=2, restores=("b",), launches=0, delays=0),
    "the ledger is restored": Bounds(restores=(LEDGER,), mints=2, burns=1),
    "ledger restored and lowered": Bounds(restores=(LEDGER,), limits=(0,), delays=0),
    "site and ledger restored": Bounds(restores=("a", LEDGER), delays=0),
    "a project is newer than the backup": Bounds(restores=(LEDGER,), is_young=True, mints=2),
    "a lowered limit is taken back": Bounds(
        restores=(LEDGER,), limits=(0,), takes_back=True, delays=0
    ),
    "a deletion is undone": Bounds(restores=(LEDGER,), is_revived=True),
    "undone, and a site is restored": Bounds(
        restores=(LEDGER, "a"), is_revived=True, launches=0, delays=0
    ),
    "a reserve's site is restored": Bounds(limit=2, reserves="a", restores=("a",), delays=0),
    "an emptied reserve is restored": Bounds(
        limit=2, reserves="a", limits=(0, 1), restores=("a",), pays=0, launches=0, delays=0
    ),
    "a reserve's ledger is restored": Bounds(
        limit=2, reserves="a", restores=(LEDGER,), is_revived=True, launches=0, delays=0
    ),
    "a retired site runs on": Bounds(retirements="a", recounts=2),
    "a go-between is retired": Bounds(
        "abc", pays=2, retirements="b", recounts=1, launches=0, delays=0
    ),
    "retired, ledger restored": Bounds(retirements="a", restores=(LEDGER,), recounts=1, delays=0),
    "the ledger is taken back": DEPOSITED._replace(mints=2, delays=1),
    "taken back in a recount": DEPOSITED._replace(recounts=1),
    "taken back and lowered": DEPOSITED._replace(sites="a", limits=(0, 1), launches=1),
    "taken back, and a site is restored": DEPOSITED._replace(restores=(LEDGER, "a")),
    "taken back twice": DEPOSITED._replace(restores=(LEDGER, LEDGER), pays=0, sites="a"),
    "taken back after its deletion": DEPOSITED._replace(is_revived=True),
    "403: censuses overlap": Race(censuses=2, changes=2, elections=0),
    "403: room goes to others": Race(censuses=2, changes=2, elections=0, finds_room=True),
    "403: a leader changes": Race(censuses=1, changes=2, elections=1),
    "403: a depot's readings are late": LATE_READINGS,
    "403: a depot's answers are late": LATE_ANSWERS,
    "403: a depot speaks for launches": SPOKEN_FOR._replace(elections=1),
}
WALKS_A_JOB = 25


def search(name):
    return True, f"holds   {explore(SEARCHES[name].model()):9,} states  {name}"


def search_without(rule):
    rule.take_away()
    try:
        explore(rule.bounds.model())
    except Broken as broken:
        return broken.args[0] in rule.breaks, f"needed  {rule.name}: or else not {broken.args[0]!r}"
    return False, f"nothing breaks without: {rule.name}"


def walk(seeds, is_pooled=False):
    events, proxied, name = 0, 0, "pooled walk" if is_pooled else "walk"
    for seed in seeds:
        try:
            events += (each := Walk(seed, is_pooled)).run()
        except Exception:
            return False, f"{name} {seed}\n{traceback.format_exc()}"
        proxied += each.runtime.counts["quota_proxied_waits"]
    if is_pooled and not proxied:
        return False, f"no depot spoke for a launch in {name}s {seeds.start}:{seeds.stop}"
    return True, f"holds   {events:9,} events  {name}s {seeds.start}:{seeds.stop}"


def pooled_walk(seeds):
    return walk(seeds, is_pooled=True)


def do(job):
    began = time.process_time()
    try:
        is_good, line = job[0](job[1])
    except Broken as broken:
        is_good, line = False, "\n  ".join(map(str, (job[1], *broken.args)))
    return is_good, f"{time.process_time() - began:4.0f} s  {line}"


@click.command()
@click.argument("parts", nargs=-1, type=click.Choice(["searches", "rules", "walks", "pooled"]))
@click.option("--walks", default="0:1000", help="The seeds of the walks, as FIRST:END.")
@click.option("--jobs", type=click.IntRange(1), default=len(os.sched_getaffinity(0)))
def main(parts, walks, jobs):
    """Search the quota protocol's states, again without each rule, and then walk it at random."""
    seeds = range(*map(int, walks.split(":")))
    batches = [seeds[n : n + WALKS_A_JOB] for n in range(0, len(seeds), WALKS_A_JOB)]
    work = {
        "searches": [(search, name) for name in SEARCHES],
        "rules": [(search_without, rule) for rule in RULES],
        "walks": [(walk, some) for some in batches],
        "pooled": [(pooled_walk, some) for some in batches[: 1 + len(batches) // 5]],
    }
    failures = 0
    # A process does one job, as a rule that is taken away stays away.
    for job, outcome in in_forks(do, [j for p in parts or work for j in work[p]], jobs):
        is_good, line = (False, f"{job[1]}: {outcome}") if isinstance(outcome, Died) else outcome
        failures += not is_good
        click.echo(line if is_good else f"FAILED {line}")
    click.echo(f"{failures} failed")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
