"""A giant tenant alone on a lab of real processes, whose quota steps are slowed after the fill."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

from compare import changed

from skerry.lab.bench import run
from skerry.lab.bench.giants import Giant
from skerry.lab.bench.traced import giant_workload

GIANT = Giant(rate=24, servers=1500, spare=0.12, mean_burst=10, largest_burst=40, shock=0.4)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=24)
    parser.add_argument("--regions", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--slower", default="60", help="a step takes this many times as long")
    parser.add_argument("--rest-s", type=float, default=10, help="after the fill")
    parser.add_argument("--without-pools", action="store_true")
    parser.add_argument("--giant", nargs="*", default=[], metavar="NAME=VALUE")
    parser.add_argument("--python", default=sys.executable, help="of the release that the lab runs")
    options = parser.parse_args()
    giant = changed(GIANT, options.giant)

    def alone(fleet, _plan):
        return [giant_workload(giant, options.seed, fleet.site_cores(), options.seconds)]

    with tempfile.TemporaryDirectory() as folder, patch.object(run, "_workloads", alone):
        lab, switch = Path(folder, "lab"), Path(folder, "slower")
        hook = {"PYTHONPATH": str(Path(__file__).parent / "slow_steps"), "SLOW_STEPS": str(switch)}
        hook |= {"WITHOUT_POOLS": "1"} if options.without_pools else {}

        def command(*words: str) -> None:
            whole = [options.python, "-m", "skerry", "lab", *words, f"--dir={lab}"]
            subprocess.run(whole, env=os.environ | hook, check=True, stdout=subprocess.DEVNULL)

        def slow_down() -> float:
            time.sleep(options.rest_s)
            (draft := switch.with_suffix(".new")).write_text(options.slower)
            draft.rename(switch)
            return time.time() + 1

        shape = [f"--{name}={vars(options)[name]}" for name in ("sites", "regions", "seed")]
        plan = run.Plan(
            options.seed,
            options.seconds,
            0,
            reads=False,
            follow=0,
            keep=True,
            whole=True,
            kinds=("giant",),
        )
        try:
            command("up", *shape, "--loss=1", "--hosts=4", "--host-size=2048,8388608,40000")
            print(*run.run_bench(lab, plan, lambda _: None, slow_down).lines(), sep="\n")
        finally:
            command("down")


if __name__ == "__main__":
    main()
