"""The peak load, while a machine that holds one replica of every group fails for 20 s.

    skerry lab up --sites 12 --regions 3 --loss 1
    python benchmarks/lost_machine.py --seed 201 --how killed

Clients call only the nodes that survive. To those, a machine that is cut off or has lost power is
as silent as a frozen one. A slow one runs a tenth of the time. Exits with 1 if an answer was wrong
or a call failed.
"""

import argparse
import asyncio
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from random import Random
from unittest.mock import patch

from skerry.lab.bench import calls, run
from skerry.lab.bench.figures import Figures
from skerry.lab.control import Lab
from skerry.lab.status import lab_status
from skerry.lab.stutter import stutter
from skerry.net.topology import group_of

BEFORE_S, AFTER_S = 5, 5
FIRST_S = 6
SHOWN = (
    calls.OWN_SITE_LAUNCH,
    calls.WAITED_FOR_RIGHTS,
    calls.FAR_LAUNCH,
    calls.OWN_SITE_STATUS,
    calls.FAR_STATUS_LESS_TRIP,
    calls.FIRST_PAGE,
)


def one_of_each_group(lab, seed):
    groups, random = defaultdict(list), Random(seed)
    for node in lab_status(lab)["nodes"]:
        if node["role"] in ("site", "region"):
            groups[group_of(node["name"])].append(node["name"])
    return [random.choice(names) for names in groups.values()]


def frozen(lab, victims, seconds):
    lab.pause(*victims)
    time.sleep(seconds)
    lab.resume(*victims)


def killed(lab, victims, seconds):
    lab.kill(*victims)
    time.sleep(seconds + AFTER_S)  # Their start takes whole cores, so it is not timed.
    lab.start(*victims)


def slow(lab, victims, seconds):
    asyncio.run(stutter([process.pid for process in lab.processes(*victims)], seconds))


FAULTS = {fault.__name__: fault for fault in (frozen, killed, slow)}


def main(given):
    lab = Lab(given.dir)
    victims = one_of_each_group(lab, given.seed)
    fault = threading.Timer(BEFORE_S, FAULTS[given.how], (lab, victims, given.frozen_s))

    def say(text):
        if text == "Timing starts":
            fault.start()

    seconds = BEFORE_S + given.frozen_s + AFTER_S
    plan = run.Plan(given.seed, seconds, given.warmup, fullness=0.2, spare_leaders=True, whole=True)
    with patch.object(run, "leaders_of", lambda _: victims):
        result = run.run_bench(given.dir, plan, say)
    fault.join()
    figures, first = result.figures, Figures()
    for second in range(BEFORE_S, BEFORE_S + FIRST_S):
        first.durations["launch"] += figures.durations[f"second {second}"]
    tail = ", ".join(f"p{p} {first.rounded_ms('launch', p)}" for p in (99, 100))
    print(f"launches at their own site in the first {FIRST_S} s, ms: {tail}")
    for series in SHOWN:
        tail = ", ".join(f"p{p} {figures.rounded_ms(series, p)}" for p in (50, 99, 99.9, 100))
        print(f"{series}: {figures.size(series)} calls, ms: {tail}")
    failed = {name: count for name, count in figures.counts.items() if name.startswith("failed")}
    print(f"{len(victims)} nodes {given.how}, {result.wrong} wrong answers, failed: {failed or 0}")
    print(*figures.error_examples.values(), sep="\n")
    return 1 if result.wrong or failed else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--warmup", type=float, default=10)
    parser.add_argument("--how", choices=FAULTS, default="frozen")
    parser.add_argument("--frozen-s", type=float, default=20, help="or dead, or slow")
    sys.exit(main(parser.parse_args()))
