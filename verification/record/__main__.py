"""The commands in this folder's README."""

import json
import os
import random
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import click

from verification.record.checks.judge import judge
from verification.record.checks.record import Record
from verification.record.checks.report import report, violations
from verification.record.doctor.examine import examine
from verification.record.faults.clocks import CLOCK_PROFILES
from verification.record.faults.disks import DISK_PROFILES
from verification.record.faults.hubs import HUB_PROFILES
from verification.record.faults.profiles import PROFILES
from verification.record.faults.wan import enter_own_network
from verification.record.lab import CouldNotRun
from verification.record.run import Settings, record_run

_PROFILES = PROFILES | DISK_PROFILES | CLOCK_PROFILES | HUB_PROFILES
_folder_argument = click.argument("folder", type=Path)
_seed_option = click.option("--seed", type=int, default=lambda: random.randrange(10**6))
_show_option = click.option("--show", default=3, help="Cases to print of each kind of finding.")


def _setting(name: str, text: str) -> Callable:
    default = getattr(Settings, name.replace("-", "_"))
    return click.option(f"--{name}", default=default, show_default=True, help=text)


def _give_verdict(failures: list[str]) -> NoReturn:
    print("BROKEN: " + "; ".join(failures) if failures else "held")
    sys.exit(1 if failures else 0)


def _judge_folder(folder: Path, show: int) -> NoReturn:
    with (folder / "record.jsonl").open() as file:
        lines = [json.loads(line) for line in file]
    record = judge(Record(lines))
    report(record, show)
    _give_verdict(violations(record))


def _run_and_judge(folder: Path, settings: Settings, show: int) -> NoReturn:
    if settings.profile == "grey":
        enter_own_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # So that the lab is taken down.
    print("seed", settings.seed, flush=True)
    record_run(Path(os.environ.get("SKERRY", ".venv/bin/skerry")).absolute(), folder, settings)
    _judge_folder(folder, show)


@click.group()
def main() -> None:
    """Records real clients of a lab under faults, and judges the record."""


@main.command()
@_folder_argument
@_seed_option
@_show_option
@_setting("profile", f"{', '.join(_PROFILES)}, or kinds of fault joined by commas.")
@_setting("seconds", "How long faults go on.")
@_setting("sites", "Sites in the lab.")
@_setting("regions", "Regions in the lab.")
@_setting("replicas", "Replicas of each group.")
@_setting("hosts", "Hosts of each site: 3, or 6 to give it witnesses.")
@_setting("overlap", "Faults that may be in force at once.")
@_setting("gap", "The mean pause before each fault, in seconds.")
@_setting("pace", "The clients' speed.")
@_setting("loss", "The lab's packet loss.")
@_setting("boot-ms", "How long a guest takes to boot.")
@_setting("hot", "Clients that churn servers at the first site, whose leader is then the target.")
@_setting("parts", "The clients to run beside those of servers.")
@_setting("new-region", "Regions to add with no homes, for the profile `homes`.")
def run(folder: Path, show: int, **settings: Any) -> None:
    """Record a run in FOLDER, and judge it."""
    _run_and_judge(folder, Settings(**settings), show)


@main.command()
@_folder_argument
@_seed_option
@_show_option
@click.option("--seconds", default=150, help="How long faults go on.")
def grey(folder: Path, seed: int, show: int, seconds: int) -> None:
    """The same over real TCP, with sick links and slow nodes."""
    _run_and_judge(folder, Settings(seed, "grey", seconds, overlap=3, pace=0.5), show)


@main.command()
@_folder_argument
@_show_option
def check(folder: Path, show: int) -> None:
    """Judge the record in FOLDER again."""
    _judge_folder(folder, show)


@main.command()
def doctor() -> None:
    """Show that each check can fail."""
    _give_verdict(examine())


if __name__ == "__main__":
    try:
        main()
    except CouldNotRun as error:
        print(f"COULD NOT RUN: {error}")
        sys.exit(2)
