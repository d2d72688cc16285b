"""Whether memory and disk level off: the checked load of `skerry bench`, sampled sixty times.

    skerry lab up --sites 3
    python benchmarks/churn.py --minutes 60

Prints each role's largest process and largest directory. The last lines compare the run's last
third with its middle one. The exit status is 1 if any answer was wrong.
"""

import argparse
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from skerry.lab.bench.fleet import Fleet
from skerry.lab.bench.usage import FLEET_ROLES, pids_by_role

SAMPLES = 60


def disk_mb(directory):
    size = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):  # Compaction removes files as they are counted.
            size += path.stat().st_size
    return size / 1e6


def sample(directory):
    cluster = Fleet(directory).cluster
    pids = pids_by_role(cluster)
    found = {
        f"{role}, resident MB": max(psutil.Process(p).memory_info().rss for p in pids[role]) / 1e6
        for role in FLEET_ROLES
    }
    machines = directory.glob("machines/*/node-*")
    return found | {"a node's files, MB": max(map(disk_mb, machines))}


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--load", default="5", help="times the peak's rates")
    options = parser.parse_args()
    seconds, samples = options.minutes * 60, []
    command = [sys.executable, "-m", "skerry", "bench", "--dir", options.dir, "--warmup", "0"]
    command += ["--load", options.load, "--seconds", str(seconds)]
    with subprocess.Popen(command) as bench:
        while len(samples) < SAMPLES and bench.poll() is None:
            with suppress(subprocess.TimeoutExpired):
                bench.wait(seconds / SAMPLES)
            samples.append(sample(options.dir))
            print("; ".join(f"{name} {mb:.0f}" for name, mb in samples[-1].items()), flush=True)
    if bench.returncode == 0:
        third = len(samples) // 3
        for name in samples[0]:
            middle = max(row[name] for row in samples[third : 2 * third])
            last = max(row[name] for row in samples[2 * third :])
            print(f"{name}: at most {middle:.1f} in the middle third, {last:.1f} in the last")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
