"""Counts the bytecodes, messages, syncs and wake-ups of five jobs, and holds them to ceilings.

python -m simulation.costs [check]      fails if a count is above its ceiling
python -m simulation.costs lower        lowers the ceilings after a gain
python -m simulation.costs show life    lists the functions that a job's counts are spent in
"""

import argparse
import json
import os
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from simulation.costs import ceilings
from simulation.costs.jobs import JOBS, SITE, Costs, measure
from simulation.costs.meter import BYTECODES, MEASURES, Item
from simulation.forks import Died, in_forks

SEEDS = 3


def main() -> int:
    options = _parser().parse_args()
    if unknown := set(options.jobs) - set(JOBS):
        sys.exit(f"There is no job {min(unknown)}. The jobs are {', '.join(JOBS)}.")
    costs = _mean(options.jobs or list(JOBS), options.first_seed)
    if options.save:
        saved = {job: [[*item, n] for item, n in each.items()] for job, each in costs.items()}
        options.save.write_text(json.dumps(saved))
    if options.command == "show":
        before = json.loads(options.against.read_text()) if options.against else {}
        for job, each in costs.items():
            changes = Counter(each)
            changes.subtract({Item(*item): n for *item, n in before.get(job, ())})
            _show(job, changes, options.at, options.by, options.top)
        return 0
    counts = {job: _totals(each) for job, each in costs.items()}
    if options.command == "lower":
        ceilings.write(ceilings.lowered(counts, ceilings.read()))
    return _check(costs, counts, ceilings.read())


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("command", nargs="?", choices=("check", "lower", "show"), default="check")
    add("jobs", nargs="*", help=f"of {', '.join(JOBS)}; all by default")
    add("--save", type=Path, metavar="FILE", help="keep this run's counts")
    add("--against", type=Path, metavar="FILE", help="show what changed since a saved run")
    add("--by", choices=("function", "file", "package", "process"), default="function")
    add("--at", default="", metavar="NAME", help=f"only processes that begin so, as {SITE}/node")
    add("--top", type=int, default=25, help="how many lines to show of each count")
    add("--first-seed", type=int, default=0, help="to see how far chance moves the counts")
    return parser


def _mean(jobs: list[str], first_seed: int) -> dict[str, Costs]:
    seeds, cores = range(first_seed, first_seed + SEEDS), len(os.sched_getaffinity(0))
    runs = dict(in_forks(partial(measure, jobs), seeds, cores))
    means: dict[str, Costs] = {job: Counter() for job in jobs}
    for seed in seeds:
        if isinstance(runs[seed], Died):
            sys.exit(f"The jobs failed with seed {seed}: {runs[seed]}.")
        for job, costs in runs[seed].items():
            means[job].update({item: count / SEEDS for item, count in costs.items()})
    return means


def _totals(costs: Costs, at: str = "") -> dict[str, float]:
    totals = dict.fromkeys(MEASURES, 0.0)
    for item, count in costs.items():
        totals[item.measure] += count if item.process.startswith(at) else 0
    return totals


def _check(costs: dict[str, Costs], counts: ceilings.Table, most: ceilings.Table) -> int:
    passed = ceilings.passed(counts, most)
    print(f"{'':17}{'fleet':>11}{'ceiling':>11}{'site nodes':>12}")
    for job, row in counts.items():
        at_site = _totals(costs[job], f"{SITE}/node")
        for name, count in row.items():
            ceiling = _figure(name, most[job][name]) if ceilings.applies(name) else "-"
            figures = f"{_figure(name, count):>11}{ceiling:>11}{_figure(name, at_site[name]):>12}"
            print(f"{job:7}{name:10}{figures}{'  ABOVE ITS CEILING' * ((job, name) in passed)}")
    if not ceilings.applies(BYTECODES):
        print("Bytecodes have ceilings only on Python {}.{}.".format(*ceilings.PYTHON))
    if passed:
        print(
            "To find the cost, run `python -m simulation.costs --save FILE` before the change, "
            f"and `python -m simulation.costs show {passed[0][0]} --against FILE` after it."
        )
    return int(bool(passed))


def _show(job: str, costs: Costs, at: str, by: str, top: int) -> None:
    for name, total in _totals(costs, at).items():
        parts: Counter[str] = Counter()
        for item, count in costs.items():
            if item.measure == name and item.process.startswith(at):
                parts[_part(item, by)] += count
        print(f"{_figure(name, total):>10}  {name} of {job}")
        for part in sorted(parts, key=lambda part: -abs(parts[part]))[:top]:
            if abs(parts[part]) >= 0.005:
                print(f"{_figure(name, parts[part]):>10}    {part}")


def _part(item: Item, by: str) -> str:
    if by == "process":
        return item.process
    file, is_function, _ = item.cause.partition(".py ")
    if by == "function" or not is_function:
        return item.cause
    return f"{file}.py" if by == "file" else file.partition("/")[0]


def _figure(name: str, count: float) -> str:
    return f"{count:,.0f}" if name == BYTECODES else f"{count:.2f}"


if __name__ == "__main__":
    # The order of a set of strings decides how soon a search through it ends.
    if os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(sys.executable, sys.orig_argv, os.environ | {"PYTHONHASHSEED": "0"})
    sys.exit(main())
