"""The launch's tail on each kind of load, each round on a new lab with 1% loss.

    python benchmarks/family.py --sites 100 --seed 201
    python benchmarks/family.py --kinds stated --keys all
    python benchmarks/family.py --skerry ../old/.venv/bin/skerry --kinds tight full

`--skerry` runs the labs, and this checkout always sends the load, so two versions meet the same
calls. The last table has the figures that have targets, in ms unless they say otherwise.
Exits with 1 if any answer was wrong or any round failed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import fmean
from typing import get_args

from skerry.lab.bench import calls
from skerry.lab.bench.driver import LATENESS
from skerry.lab.bench.family import FULL, KINDS
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.headlines import shown, table
from skerry.lab.bench.report import SLOW_LAUNCH_MS
from skerry.lab.bench.workload import STATED, Keys

OURS = [sys.executable, "-m", "skerry"]
# The family tests quota. Its largest flavors and hottest sites would not fit the usual hosts.
ROOMY_HOSTS = "8192,67108864,81920"
# Each row's series, and its percentiles.
TIMES = {
    "launch": (calls.OWN_SITE_LAUNCH, 50, 99, 99.9),
    "keyed": (calls.KEYED, 50),
    "unkeyed": (calls.UNKEYED, 50),
    "lone": (calls.ALONE, 99),
    "in a burst": (calls.IN_BURST, 99),
    "in hand": (calls.RIGHTS_IN_HAND, 99),
    "in hand, lone": (calls.ALONE_IN_HAND, 50),
    "in hand, burst of 24": (calls.FULL_BURST_IN_HAND, 50),
    "403": (calls.OVER_QUOTA, 99),
    "status": (calls.OWN_SITE_STATUS, 99),
    "far status, extra": (calls.FAR_STATUS_LESS_TRIP, 99),
    "far launch, extra": (calls.FAR_LAUNCH_LESS_WAIT, 99),
    "to ACTIVE": (calls.SEEN_ACTIVE, 99),
    "largest's page": (calls.LARGEST_TENANTS_PAGE, 50, 99),
    "page": (calls.FIRST_PAGE, 50, 99),
    "poll": (calls.POLL, 50, 99),
    "full 1,000": (calls.FULL_LARGE_PAGE, 50),
    "age": (calls.AGE, 99, 100),
    "load late": (LATENESS, 99),
}


def rounds(kinds, together):
    """The stated load fills the fleet, and refusals would disturb others, so those run alone."""
    shared = [kind for kind in kinds if kind in KINDS]
    groups = [shared[n : n + together] for n in range(0, len(shared), together)]
    return groups + [[kind] for kind in kinds if kind not in KINDS]


def run_round(kinds, given):
    """The bench's JSON, or None if the round failed."""
    skerry = [given.skerry] if given.skerry else OURS
    with tempfile.TemporaryDirectory(prefix="family-") as scratch:
        lab, result = ["--dir", f"{scratch}/lab"], Path(scratch, "result.json")
        shape = [f"--sites={given.sites}", f"--seed={given.seed}", "--loss=1"]
        shape += [] if STATED in kinds else [f"--host-size={ROOMY_HOSTS}"]
        load = [f"--seed={given.seed}", f"--warmup={given.warmup}", f"--seconds={given.seconds}"]
        load += [f"--kind={kind}" for kind in kinds] + [f"--keys={given.keys}"]
        load += ["--whole"] * given.whole
        try:
            if call(*skerry, "lab", "up", *lab, *shape):
                call(*OURS, "bench", *lab, *load, "--keep", f"--json={result}")
        finally:
            call(*skerry, "lab", "down", *lab)
        text = result.read_text() if result.exists() else ""
        return json.loads(text) if text else None


def call(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        print(done.stdout, done.stderr, file=sys.stderr)
    return done.returncode == 0


def targets(results):
    """The figures of those rounds, taken together."""
    figures = Figures()
    for result in results:
        figures.merge(Figures.from_json(result["figures"]))

    def percent(part, whole):
        return shown(round(100 * part / whole, 2) if whole else None)

    column = {
        f"{name} p{'/'.join(map(str, percents))}": "/".join(
            shown(figures.rounded_ms(series, p)) for p in percents
        )
        for name, (series, *percents) in TIMES.items()
    }
    size, site_seconds = figures.size, sum(r["sites"] * r["seconds"] for r in results)
    slow = figures.size_over(calls.ONE_SITE, SLOW_LAUNCH_MS)
    refused = size(calls.REFUSED_POLL)
    return column | {
        "waited %": percent(size(calls.WAITED_FOR_RIGHTS), size(calls.OWN_SITE_LAUNCH)),
        f"one-site over {SLOW_LAUNCH_MS} %": percent(slow, size(calls.ONE_SITE)),
        "launches timed out": str(size(calls.TIMED_OUT)),
        "polls refused %": percent(refused, refused + size(calls.WHOLE_POLL)),
        "failed calls": str(sum(n for k, n in figures.counts.items() if k.startswith("failed"))),
        "partial listings": str(figures.counts[calls.PARTIAL]),
        "cores": f"{fmean(result['fleet_cores'] for result in results):.2f}",
        "WAN kB/s a site": f"{figures.counts['WAN bytes'] / site_seconds / 1000:.1f}",
    }


def print_targets(results):
    """A column for the kinds of the family, and one for each load that ran alone."""
    loads = {}
    for result in results:
        kind = next(iter(result["kinds"]))
        loads.setdefault("family" if kind in KINDS else kind, []).append(result)
    columns = {load: targets(own) for load, own in loads.items()}
    print(" | ".join(["", *columns]))
    for name in next(iter(columns.values()), ()):
        print(" | ".join([name, *(column[name] for column in columns.values())]))


def main(given):
    rows, results, wrong, failed = {}, [], 0, []
    for kinds in rounds(list(dict.fromkeys(given.kinds)), given.together):
        began = time.monotonic()
        if (result := run_round(kinds, given)) is None:
            failed += kinds
            continue
        results.append(result)
        wrong += result["figures"]["counts"].get("wrong", 0)
        late_ms = result["figures"]["series"][LATENESS]["p99"]
        shared = {"cores": round(result["fleet_cores"], 1), "late p99": round(late_ms, 1)}
        rows |= {kind: row | shared for kind, row in result["kinds"].items()}
        steps = ", ".join(f"{step} {s:.0f}" for step, s in result["step_seconds"].items())
        print(f"{' + '.join(kinds)}: {time.monotonic() - began:.0f} s; {steps}", file=sys.stderr)
    if given.json:
        given.json.write_text(json.dumps({"kinds": rows, "rounds": results}))
    print(*table(rows), "", sep="\n")
    print_targets(results)
    for figure in ("p99", "p99.9"):
        print(figure, ", ".join(f"{kind} {shown(row[figure])}" for kind, row in rows.items()))
    if failed:
        print(f"FAILED: {', '.join(failed)}")
    print(f"{given.sites} sites, seed {given.seed}, {wrong} wrong answers")
    if tails := [row["p99"] for kind, row in rows.items() if kind in KINDS and row["p99"]]:
        print(f"{len(tails)} kinds: worst p99 {max(tails):.1f} ms, mean p99 {fmean(tails):.1f} ms")
    return 1 if wrong or failed else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skerry", help="the program to measure; the default is this checkout's")
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--seed", type=int, default=201, help="of the loads and the geography")
    parser.add_argument(
        "--kinds", nargs="+", choices=[*KINDS, STATED, FULL], default=[*KINDS, STATED]
    )
    parser.add_argument("--together", type=int, choices=range(1, 9), default=2, help="kinds a lab")
    parser.add_argument("--keys", choices=get_args(Keys), default="half", help="of the tenants")
    parser.add_argument("--whole", action="store_true", help="with no site cut or unbuilt")
    parser.add_argument("--warmup", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--json", type=Path, help="also write every figure here")
    sys.exit(main(parser.parse_args()))
