"""Failures at peak: the hottest site's leader is killed, and then 5% of the sites are cut for 60 s.

    python benchmarks/failures.py run failures.json --dir lab
    python benchmarks/failures.py read failures.json

`run` needs a lab on this machine. Over several, run `inject --seed S --timing-starts T` on each,
beside its part of `skerry bench --seed S --seconds 210`, and pass the combined JSON to `read`.
"""

import argparse
import json
import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from skerry.lab.bench.calls import PERIOD_S
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import Fleet
from skerry.lab.bench.workload import plan_workload
from skerry.lab.control import Lab
from skerry.lab.status import lab_status

KILL_AT_S, RESTART_AT_S, CUT_AT_S, HEAL_AT_S, END_S = 65, 80, 120, 180, 210


def victims(site_count, seed):
    """The hottest site, and the sites to cut."""
    workload = plan_workload([40 * 144] * site_count, seed)
    launches = workload.launches(workload.tenants, random.Random(0))
    hottest = Counter(next(launches).site for _ in range(20_000)).most_common(1)[0][0]
    cut = random.Random(seed).sample(range(site_count), max(1, round(site_count / 20)))
    return f"site-{hottest + 1:03}", [f"site-{number + 1:03}" for number in cut]


def run(directory, result, seed):
    options = f"--dir {directory} --seed {seed} --seconds {END_S} --json {result}".split()
    bench = subprocess.Popen(
        [sys.executable, "-m", "skerry", "bench", *options], stderr=subprocess.PIPE, text=True
    )
    if not any("Timing starts" in line for line in bench.stderr):
        sys.exit("The load did not start. Run `skerry bench` alone to see why.")
    inject(directory, seed, time.time())
    bench.communicate()


def inject(directory, seed, began):
    lab = Lab(directory)
    hottest, cut = victims(len(Fleet(lab.folder.path).sites), seed)

    def wait_until(second):
        time.sleep(max(0, began + second - time.time()))

    wait_until(KILL_AT_S - 5)
    nodes = lab_status(lab)["nodes"]
    leader = [n["name"] for n in nodes if n["leader"] and n["name"].startswith(f"{hottest}/")]
    for second, action, names in (
        (KILL_AT_S, lab.kill, leader),
        (RESTART_AT_S, lab.start, leader),
        (CUT_AT_S, lab.cut, cut),
        (HEAL_AT_S, lab.heal, cut),
    ):
        wait_until(second)
        if names:  # The leader is on one machine only.
            action(*names)


def read(result):
    stored = json.loads(result.read_text())
    figures = Figures.from_json(stored["figures"])
    hottest, cut = victims(stored["sites"], stored["seed"])
    others = {f"site-{number + 1:03}" for number in range(stored["sites"])} - set(cut)

    def launches(sites, start_s, end_s):
        name = f"{len(sites)} sites from {start_s}"
        for period in range(start_s // PERIOD_S, end_s // PERIOD_S):
            for site in sites:
                figures.durations[name].update(figures.durations[f"period {period} at {site}"])
        shown = (f"p{p} {figures.percentile_ms(name, p):.0f}" for p in (50, 95, 99, 100))
        return f"{figures.size(name)} launches, ms: {', '.join(shown)}"

    def events(start_s, end_s):
        found = Counter()
        for name, count in figures.counts.items():
            second, _, what = name.removeprefix("second ").partition(": ")
            if name.startswith("second ") and start_s <= int(second) < end_s:
                found[what] += count
        return dict(found)

    stale = [s for s in range(HEAL_AT_S, END_S) if "partial listings" in events(s, s + 1)]
    print(f"{hottest} around its leader's death: {launches([hottest], 60, 90)}")
    print(f"  failed calls: {events(KILL_AT_S - 5, RESTART_AT_S + 10)}")
    print(f"others before the cut: {launches(others, 0, 60)}")
    print(f"others during the cut: {launches(others, CUT_AT_S, HEAL_AT_S)}")
    print(f"{len(cut)} cut sites: {launches(cut, CUT_AT_S, HEAL_AT_S)}")
    print(f"  failed calls: {events(CUT_AT_S, HEAL_AT_S)}")
    print(f"listings whole {max(stale, default=HEAL_AT_S) + 1 - HEAL_AT_S} s after the heal")
    print(f"{figures.counts['wrong']} wrong answers")
    return figures.counts["wrong"]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["run", "inject", "read"])
    parser.add_argument("json", type=Path, nargs="?", default=Path("failures.json"))
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--timing-starts", type=float, help="a Unix time")
    given = parser.parse_args()
    if given.action == "inject":
        sys.exit(inject(given.dir, given.seed, given.timing_starts))
    if given.action == "run":
        run(given.dir, given.json, given.seed)
    sys.exit(1 if read(given.json) else 0)
