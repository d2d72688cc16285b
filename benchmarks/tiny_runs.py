"""Runs every benchmark and experiment at a tiny size, to show that it still works.

    benchmarks/tiny                     # installs what they need, and runs all
    benchmarks/tiny listing hot_site    # those whose commands contain one of these words

The figures mean nothing at this size. A script that is not in tiny.toml fails the run.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = ("benchmarks", "experiments")
LONGEST_S = 600


class Run(NamedTuple):
    command: str
    lab: str = ""


TABLE = tomllib.loads((ROOT / "benchmarks/tiny.toml").read_text())
RUNS = [Run(**run) for run in TABLE["runs"]]


def unlisted() -> list[str]:
    words = {word for run in RUNS for word in run.command.split()} | {*TABLE["started_by_others"]}
    paths = (path for folder in FOLDERS for path in (ROOT / folder).rglob("*.py"))
    scripts = (path for path in paths if '__name__ == "__main__"' in path.read_text())
    names = {str(path.relative_to(ROOT)) for path in scripts if not path.samefile(__file__)}
    return sorted(name for name in names if not words & {name, name[:-3].replace("/", ".")})


def copy_shrunken(copy: Path) -> None:
    for folder in FOLDERS:
        shutil.copytree(ROOT / folder, copy / folder, ignore=shutil.ignore_patterns("__pycache__"))
    for folder in ("simulation", "tests", "verification"):
        (copy / folder).symlink_to(ROOT / folder)
    for name, lines in TABLE["smaller"].items():
        source = (copy / name).read_text()
        for line in lines:
            names = line.partition(" = ")[0]
            source, count = re.subn(rf"(?m)^{names} = .*(\n[ \])].*)*", line, source)
            if count != 1:
                sys.exit(f"{name} no longer sets {names}. Mend benchmarks/tiny.toml.")
        (copy / name).write_text(source)


def shell(command: str, copy: Path, lab: Path) -> tuple[int, str]:
    environment = os.environ | {"LAB": str(lab)}
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    with tempfile.TemporaryFile("w+") as log:
        options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "process_group": 0}
        process = subprocess.Popen(command, shell=True, cwd=copy, env=environment, **options)
        try:
            process.wait(LONGEST_S)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return process.wait(), log.read()


def works(copy: Path, run: Run) -> bool:
    began, lab = time.monotonic(), copy / f"lab-{RUNS.index(run)}"
    with contextlib.ExitStack() as stack:
        command = run.command
        if run.lab:
            stack.callback(shell, "skerry lab down --dir $LAB", copy, lab)
            command = f"skerry lab up --dir $LAB {run.lab} && {command}"
        status, output = shell(command, copy, lab)
    # A child's crash need not change its parent's status.
    is_well = status == 0 and "Traceback" not in output
    report = f"{'ok' if is_well else 'FAILED':6} {time.monotonic() - began:4.0f} s  {run.command}"
    print(report if is_well else f"{report}\n{output[-3000:]}", flush=True)
    return is_well


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", default=[""])
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    options = parser.parse_args()
    if not (runs := [run for run in RUNS if any(word in run.command for word in options.words)]):
        parser.error("no command contains such a word")
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as pool:
        copy_shrunken(copy := Path(folder))
        failures = list(pool.map(partial(works, copy), runs)).count(False)
    for name in (missing := unlisted()):
        print(f"FAILED: {name} is not in benchmarks/tiny.toml.")
    print(f"{len(runs) - failures} of {len(runs)} ran.")
    sys.exit(bool(failures or missing))


if __name__ == "__main__":
    main()
