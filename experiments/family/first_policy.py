"""The quota policy of 0.3.0 on the family of loads, in that version's own event model.

    git archive d613cf1 | tar x -C old
    cp src/skerry/lab/bench/{family,habits,traces,workload}.py old/src/skerry/lab/bench
    PYTHONPATH=old/src:old/experiments/quota python experiments/family/first_policy.py 300 201 202

Prints one line of JSON for each load. Times are waits for rights, in milliseconds.
"""

import json
import multiprocessing
import sys
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace

import model

from skerry.lab.bench.family import FULL, KINDS, FamilyLoad, StatedLoad, draw_geography

model.SITE_COMMIT_S = 0.002
FILL_FROM_S, FILL_S, START_S = 5, 25, 60
# Of the load itself, which is timed between the two.
WARMUP_S, END_S = 60, 240
JOBS = 5


class Launch:
    patience_s = 7.7

    def __init__(self, run, vm, tally):
        self.run, self.site, self.tally = run, f"site-{vm.site + 1:03}", tally
        self.size, self.at = model.Size(1, vm.cores, vm.ram_mb), run.now
        self.done = self.granted = self.is_dead = False

    def retry(self):
        run = self.run
        try:
            run.party(self.site).spend(run.books(self.site), model.PROJECT, self.size, 1, 1)
        except model.Postponed as postponed:
            return postponed.hold(self)
        except model.Refused:
            self.tally["refusals"].append(1000 * (run.now - self.at))
        else:
            self.granted, run.used = True, run.used + self.size
            assert run.limit.covers(run.used), "the quota was exceeded"
            self.tally["waits"].append(1000 * (run.now - self.at))
            if self.is_dead:
                run.later(0.001, self.delete)
        self.done = True

    def delete(self):
        self.is_dead = True
        if self.granted:
            self.run.delete(self.site, self.size)


def play(geography, trace, seed, tally, counts):
    tenant = SimpleNamespace(number=trace.number, cores_limit=1, instances_limit=1)
    run, launches, untimed = (
        model.Run(geography, model.Policy(), tenant, seed),
        {},
        defaultdict(list),
    )
    run.limit = limit = model.Size(*trace.limits)
    run.books(run._ledger).put(model.Ledger(project_id=model.PROJECT, limit=limit, enforced=limit))
    run._wake(run._ledger)
    for number, vm in enumerate(run._random.sample(trace.prefill, len(trace.prefill))):
        run._run_until(FILL_FROM_S + FILL_S * number / len(trace.prefill))
        launches[id(vm)] = Launch(run, vm, untimed)
        launches[id(vm)].retry()
    run.later(START_S + WARMUP_S - run.now, run.counts.clear)
    for at_s, sign, vm in trace.changes(END_S):
        run._run_until(START_S + at_s)
        if sign < 0:
            launches.pop(id(vm)).delete()
            continue
        launches[id(vm)] = launch = Launch(run, vm, tally if at_s >= WARMUP_S else untimed)
        if at_s >= WARMUP_S:
            rights = model.held.read_rights(run.books(launch.site), model.PROJECT)
            counts["fits four"] += model.held.idle(rights, 0).covers(launch.size * 4)
        launch.retry()
    run._run_until(START_S + END_S + 8)
    counts["notes"] += run.counts["notes"]


def measure(sites, kind_and_seed):
    kind, seed = kind_and_seed
    if kind == "stated":
        load = StatedLoad(seed, sites, END_S)
    else:
        load = FamilyLoad(kind, seed, draw_geography(sites, seed).positions)
    geography, tally, counts = model.Geography(sites, seed), defaultdict(list), Counter()
    for number in range(load.tenant_count):
        play(geography, load.tenant(number), seed, tally, counts)
    waits, refusals = sorted(tally["waits"]), sorted(tally["refusals"])
    launches = len(waits) + len(refusals)
    return {
        "kind": kind,
        "sites": sites,
        "seed": seed,
        "launches": launches,
        "waited %": 100 * sum(wait > 0 for wait in waits) / len(waits),
        "over 50 ms %": 100 * sum(wait > 50 for wait in waits) / len(waits),
        "p99": waits[int(0.99 * len(waits))],
        "p99.9": waits[int(0.999 * len(waits))],
        "notes a launch": counts["notes"] / launches,
        "fits four %": 100 * counts["fits four"] / launches,
        "refused": len(refusals),
        "refusal p99": refusals[int(0.99 * len(refusals))] if refusals else None,
    }


if __name__ == "__main__":
    site_count, *seeds = map(int, sys.argv[1:])
    loads = [(kind, seed) for seed in seeds for kind in ("stated", *KINDS, FULL)]
    with multiprocessing.Pool(JOBS) as pool:
        for row in pool.imap_unordered(partial(measure, site_count), loads):
            print(json.dumps(row), flush=True)
