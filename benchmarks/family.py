"""The launch's tail on each kind of load, each round on a new lab with 1% loss.

    python benchmarks/family.py --sites 100 --seed 201
    python benchmarks/family.py --skerry ../old/.venv/bin/skerry --kinds tight full

`--skerry` runs the labs, and this checkout always sends the load, so two versions meet the same
calls. Exits with 1 if any answer was wrong or any round failed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import fmean

from skerry.lab.bench.driver import LATENESS
from skerry.lab.bench.family import FULL, KINDS
from skerry.lab.bench.headlines import table
from skerry.lab.bench.workload import STATED

OURS = [sys.executable, "-m", "skerry"]
# The family tests quota. Its largest flavors and hottest sites would not fit the usual hosts.
ROOMY_HOSTS = "8192,67108864,81920"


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
        load += [f"--kind={kind}" for kind in kinds]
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
    print(*table(rows), sep="\n")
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
    parser.add_argument("--warmup", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--json", type=Path, help="also write every figure here")
    sys.exit(main(parser.parse_args()))
