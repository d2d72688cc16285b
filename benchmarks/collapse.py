"""A fleet runs short of processor time, and then gets it back.

    python benchmarks/collapse.py --cores 0,1,2,3 --squeeze-to 2
    python benchmarks/collapse.py --cores 0,1,2,3 --sites 70 --load 0.3 --stop --overload-s 8

It starts a lab on those cores, and sends `skerry bench`'s load from the others. For a while the
lab is then confined to fewer cores, or stopped. Goodput is the calls that were served within 2 s.
The share served counts each call that the load planned once, however often it was then repeated.
"""

import argparse
import math
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from contextvars import ContextVar
from pathlib import Path
from statistics import fmean
from unittest.mock import patch

from skerry.lab import launch
from skerry.lab.bench import machines, run, usage
from skerry.lab.bench.calls import SEEN_ACTIVE
from skerry.lab.bench.driver import Driver

STEP_S = 2
TIMELY_S = 2.0
STEP_WITHIN_S = 15.0
KINDS = ("good", "late", "429", "failed", "partial")
CALLS = ("launches", "deletes", "reads", "listings")

first_try = ContextVar("first_try", default=None)


class CountingDriver(Driver):
    """Counts every HTTP call by its outcome, in the step in which that came."""

    def __init__(self, fleet, *others):
        super().__init__(fleet, *others)
        calls, send, missing_sites = self.calls, fleet.call, others[-1]

        async def call(*request):
            began = time.monotonic()
            answer = await send(*request)
            now = time.monotonic()
            if request[1] == "DELETE" and answer.status == 204:
                deleted_at[request[2].rpartition("/")[2]] = now
            if planned := first_try.get():
                first_try.set(None)
                kind, due = planned
                step = int((due - calls.timed_from) // STEP_S)
                is_served = 200 <= answer.status < 429 and now - due < TIMELY_S
                calls.figures.counts[f"second {step}: {kind} planned"] += 1
                calls.figures.counts[f"second {step}: {kind} served"] += is_served
            if now >= calls.timed_from:
                step = int(now - calls.timed_from) // STEP_S
                if answer.status == 429:
                    kind = "429"
                    calls.figures.add(f"period {step}: 429", (now - began) * 1000)
                elif 200 <= answer.status < 500:
                    kind = "good" if now - began < TIMELY_S else "late"
                else:
                    kind = "failed"
                calls.figures.counts[f"second {step}: {kind}"] += 1
                if int(answer.headers.get(b"skerry-unavailable-sites", 0)) > missing_sites:
                    calls.figures.counts[f"second {step}: partial"] += 1
                calls.figures.add(f"period {step}", (now - began) * 1000)
            return answer

        async def status(books, vm, *others):
            shown = await read_status(books, vm, *others)
            since = vm.acked_at if shown == "BUILD" else deleted_at.get(vm.id, math.inf)
            if shown not in ("", "GONE") and others[-1] - since > STEP_WITHIN_S:
                calls.figures.counts["late steps"] += vm.id not in late
                late.add(vm.id)
            return shown

        read_status, deleted_at, late = calls.status, {}, set()
        fleet.call, calls.status = call, status

    async def _status(self, due):
        await self._planned("reads", super()._status(due), due)

    async def _listing(self, due):
        await self._planned("listings", super()._listing(due), due)

    async def _live(self, launch, entry, due, follow):
        await self._planned("launches", super()._live(launch, entry, due, follow), due)

    async def _end(self, books, vm, due, follow):
        ending = super()._end(books, vm, due, follow)
        await self._planned("deletes", ending, max(due, time.monotonic()))

    async def _planned(self, kind, work, due):
        first_try.set((kind, due))
        await work


def confine(pids, cores):
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


def upheavals(directory):
    """So far. A relay that has died takes its count of connections with it."""
    logs = "".join(log.read_text() for log in (directory / "logs").glob("*.log"))
    return Counter(
        {
            "WAN connections opened": usage.relayed_here(directory).opened,
            "handshakes abandoned": logs.count("refused a connection"),
            "leaders given up": logs.count("leader is None"),
            "elections": len(set(re.findall(r'"process":"([^/"]+)/.*?"term (\d+):', logs))),
            "of them hand-overs": logs.count("handing over to"),
        }
    )


def disturb(lab, given, cores, samples):
    """Overload the lab on schedule, and note after each step the CPU that it has used so far."""
    by_role = usage.pids_by_role(lab.cluster)
    pids = [pid for role in by_role if role != "load" for pid in by_role[role]]
    began, ends_s = time.monotonic(), given.before_s + given.overload_s
    for second in range(0, ends_s + given.after_s + 1, STEP_S):
        time.sleep(max(0, began + second - time.monotonic()))
        if second in (given.before_s, ends_s):
            if given.stop:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT if second == ends_s else signal.SIGSTOP)
            else:
                confine(pids, cores if second == ends_s else cores[: given.squeeze_to])
        samples.append(machines.read(lab.folder.path))


def report(result, samples, given):
    figures, rows = result.figures, []
    heads = (*KINDS, "p50 ms", "p99 ms", "sites", "regions", "relays")
    print("second" + "".join(f"{head:>8}" for head in heads))
    for step in range(len(samples) - 1):
        row = {kind: figures.counts[f"second {step}: {kind}"] / STEP_S for kind in KINDS}
        rows.append(row)
        cells = [*row.values(), *(figures.percentile_ms(f"period {step}", p) for p in (50, 99))]
        used = machines.between(samples[step], samples[step + 1]).cores()
        used["region nodes"] += used[machines.INDEX_NODES]
        cores = "".join(f"{used[r]:8.2f}" for r in ("site nodes", "region nodes", "WAN relay"))
        print(f"{step * STEP_S:6}" + "".join(f"{cell:8.0f}" for cell in cells) + cores)
    first, last = given.before_s // STEP_S, (given.before_s + given.overload_s) // STEP_S
    before, during = (
        fmean(row["good"] for row in part) for part in (rows[:first], rows[first:last])
    )
    troubled = [
        step
        for step, row in enumerate(rows[last:], start=1)
        if sum(row[kind] for kind in KINDS[1:]) > 0.01 * row["good"] or row["good"] < before / 2
    ]
    recovery_s = max(troubled, default=0) * STEP_S
    recovery = "never" if recovery_s >= given.after_s else f"{recovery_s} s"
    print(
        f"seed {result.seed}: goodput {before:.0f}/s before and {during:.0f}/s during; "
        f"normal after: {recovery}; "
        f"{result.wrong} wrong answers"
    )

    def share_served(kinds):
        steps = range(first, last)
        served, planned = (
            sum(figures.counts[f"second {n}: {k} {what}"] for n in steps for k in kinds)
            for what in ("served", "planned")
        )
        return f"{served / max(planned, 1):.0%}"

    shares = ", ".join(f"{kind} {share_served([kind])}" for kind in CALLS)
    print(f"Served within {TIMELY_S:g} s at the first try: {share_served(CALLS)} ({shares})")
    spans = {"a 429": (0, len(rows)), "in the overload's second half": ((first + last) // 2, last)}
    for series, span in spans.items():
        for step in range(*span):
            figures.durations[series] += figures.durations[f"period {step}: 429"]
    for series in (*spans, SEEN_ACTIVE):
        tail = ", ".join(f"p{p} {figures.percentile_ms(series, p):.0f}" for p in (50, 90, 99))
        print(f"{series}, ms: {tail}")
    late = figures.counts["late steps"]
    print(f"{late} acknowledged boots and deletes were seen unfinished after {STEP_WITHIN_S:g} s")
    for example in figures.wrong_examples:
        print(f"seed {result.seed}: wrong: {example}")


def main(given):
    allowed = os.sched_getaffinity(0)
    cores = given.cores or sorted(allowed)[:-1]
    os.sched_setaffinity(0, cores)
    directory = given.dir or Path(tempfile.mkdtemp()) / "lab"
    lab = launch.up(directory, owner=os.getpid(), sites=given.sites, loss=1, hosts=given.hosts)
    samples, before = [], Counter()
    disturber = threading.Thread(target=disturb, args=(lab, given, cores, samples))

    def say(text):
        print(text, file=sys.stderr)
        if text == "Timing starts":
            disturber.start()
            before.update(upheavals(directory))

    try:
        os.sched_setaffinity(0, allowed - set(cores))
        seconds = given.before_s + given.overload_s + given.after_s
        plan = run.Plan(given.seed, seconds, given.warmup_s, given.load, 0.2, keep=True)
        with patch.object(run, "Driver", CountingDriver):
            result = run.run_bench(directory, plan, say)
        disturber.join()
        print(*result.lines(), sep="\n", file=sys.stderr)
        report(result, samples, given)
        print(", ".join(f"{n - before[what]} {what}" for what, n in upheavals(directory).items()))
        return result.wrong
    finally:
        lab.down()
        if not given.dir:
            shutil.rmtree(directory.parent)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--hosts", type=int, default=40, help="at each site")
    parser.add_argument(
        "--cores",
        type=lambda text: [*map(int, text.split(","))],
        help="the lab's, with commas; by default all but the last",
    )
    parser.add_argument("--load", type=float, default=1.0, help="times the peak's rates")
    parser.add_argument("--squeeze-to", type=int, default=2, help="cores left in the overload")
    parser.add_argument("--stop", action="store_true", help="stop every process instead")
    for name, seconds in {"warmup": 10, "before": 6, "overload": 20, "after": 24}.items():
        parser.add_argument(f"--{name}-s", type=int, default=seconds, help="an even number")
    parser.add_argument("--dir", type=Path, help="keep the lab's files here")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    sys.exit(1 if main(parser.parse_args()) else 0)
