"""Launches that outrun their quota, in the event model: a race, or tenants at their limits."""

import argparse
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import mean, median

from compare import load_of
from fleet import Fleet
from model import Launch, Run, Tally

from skerry.lab.bench.family import FULL, draw_geography
from skerry.lab.bench.traces import Amount, Life, Trace, peak
from skerry.models.quota import UNLIMITED, Ledger
from skerry.quota.policy import Policy

SITES, RACERS, CORES = 50, 1500, 500
WARM_UP_S = 20.0


class Race(Run):
    """The race of benchmarks/races.py. A group takes `note_s` over each note, one at a time."""

    def __init__(self, seed: int, note_s: float) -> None:
        fleet = Fleet(draw_geography(SITES, seed))
        Random(seed).shuffle(fleet.sites)
        trace = Trace(seed, Amount(UNLIMITED, CORES, UNLIMITED), [], [])
        super().__init__(fleet, Policy(), trace, seed, math.inf)
        self._note_s, self._busy_until = note_s, Counter()

    def _receive(self, name, *note) -> None:
        self._busy_until[name] = done_at = max(self.now, self._busy_until[name]) + self._note_s
        self.later(done_at - self.now, partial(super()._receive, name, *note))

    def run(self, spread_s: float) -> tuple[float, int]:
        """How long it took until all were answered, and how many notes."""
        limit, launches = self.limit, []
        self.store(self._ledger).put(Ledger(project_id=self.project, limit=limit, enforced=limit))
        for n in range(RACERS):
            self._run_until(spread_s * n / RACERS)
            launches.append(Launch(self, Life(0, math.inf, n % SITES, 1, 1024), 0, True))
            launches[-1].retry()
        while not all(launch.done for launch in launches):
            self._run_until(self.now + 0.005)
        assert (self.used.cores, len(self.tally.refusals_s)) == (CORES, RACERS - CORES)
        return self.now, self.counts["notes"]


def race(options, seed: int) -> tuple[float, int]:
    return Race(seed, options.note_ms / 1000).run(options.spread_ms / 1000)


def tenant_at_its_limit(options, seed: int, number: int) -> Tally:
    fleet, load = load_of(FULL, seed, options.sites, options.seconds)
    trace = load.tenant(number)
    trace.launches[:] = [vm for vm in trace.launches if vm.born_s < options.seconds]
    most = peak(trace.prefill, trace.changes(options.seconds))
    if all(used <= limit for used, limit in zip(most, trace.limits, strict=True)):
        return Tally()
    return Run(fleet, Policy(), trace, seed, options.seconds).measure(WARM_UP_S)


def report_races(options, pool) -> None:
    times_s, notes = zip(*pool.map(partial(race, options), options.seeds), strict=True)
    print(
        f"all answered in {median(times_s):.2f} s at the median, {mean(times_s):.2f} on average "
        f"and {max(times_s):.2f} at worst, with {mean(notes):.0f} notes"
    )


def report_refusals(options, pool) -> None:
    for seed in options.seeds:
        total = Tally()
        for tally in pool.map(partial(tenant_at_its_limit, options, seed), range(options.tenants)):
            total.add(tally)
        refused, launches = total.refusals_s, total.counts["launches"]
        waits_s = total.waits_s + [0.0] * (launches - len(total.waits_s))
        print(
            f"seed {seed}: {len(refused)} 403s, {_tails(refused)}; {launches} launches, "
            f"{_tails(waits_s)}; {total.counts['unavailable']} 503s; "
            f"{total.counts['notes'] / (launches + len(refused)):.1f} notes a call",
            flush=True,
        )


def _tails(times_s: list[float]) -> str:
    ordered = sorted(times_s) or [math.nan]
    return "p50 {:.0f} ms, p99 {:.0f}".format(
        *(1000 * ordered[int(share * len(ordered))] for share in (0.5, 0.99))
    )


def main() -> None:
    reports = {"race": report_races, "full": report_refusals}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=reports)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(1, 10))
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--note-ms", type=float, default=0.3, help="race: a note's CPU time")
    parser.add_argument("--spread-ms", type=float, default=200, help="race: first to last launch")
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seconds", type=float, default=140)
    parser.add_argument("--tenants", type=int, default=100, help="only so many of the largest")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        reports[options.load](options, pool)


if __name__ == "__main__":
    main()
