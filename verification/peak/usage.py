"""Records how busy a machine is, without which a refusal cannot be told from a lack of CPU."""

import json
import time
from contextlib import suppress
from pathlib import Path

import psutil

from skerry.lab.bench.usage import cpu_seconds_of
from skerry.lab.control import Lab
from skerry.runtime.errors import SkerryError

EVERY_S = 5.0


def record_usage(lab: Lab, path: Path) -> None:
    """A line of JSON for each span, which ends at its `at`."""
    began, before = time.time(), _cpu_seconds(lab)
    psutil.cpu_times_percent()
    while True:
        time.sleep(EVERY_S)
        ended, after, shares = time.time(), _cpu_seconds(lab), psutil.cpu_times_percent()
        cores = {
            name: round((after[name, pid] - before[name, pid]) / (ended - began), 3)
            for name, pid in after.keys() & before.keys()
        }
        line = {"at": ended, "idle": shares.idle, "stolen": shares.steal, "cores": cores}
        with path.open("a") as file:
            print(json.dumps(line), file=file)
        began, before = ended, after


def _cpu_seconds(lab: Lab) -> dict[tuple[str, int], float]:
    used = {}
    with suppress(SkerryError):  # No lab runs on a machine that only sends load.
        for process in lab.processes():
            with suppress(psutil.Error):
                if process.pid:
                    used[process.name, process.pid] = cpu_seconds_of(process.pid)
    return used
