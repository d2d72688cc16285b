"""What one machine did in a run, small enough to collect from hundreds."""

import os
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
from msgspec import Struct

from skerry.lab.bench import machines, usage
from skerry.lab.bench.machines import MachineUse, Reading
from skerry.lab.control import Lab
from skerry.lab.wan.routes import RelayReport, combine, percentile_ms
from skerry.node.private_files import write_private

EVERY_S = 10.0
SPIN_S = 3.0


class Span(Struct, array_like=True):
    began: float
    seconds: float
    busy_percent: float
    stolen_percent: float
    memory_percent: float
    # Those that this machine's nodes dialled.
    wan_links: int
    dials_per_s: float
    wan_mb_per_s: float
    relays_late_ms: float
    cores: dict[str, float]


class Record(Struct):
    machine: int
    machines: int
    # By stage, in Unix time.
    reached: dict[str, float]
    # Of the load, if this machine sends one.
    part: int | None = None
    timed: tuple[float, float] | None = None
    spans: list[Span] = []
    # While the load was timed, and at the end of that.
    use: MachineUse | None = None
    memory_mb: dict[str, float] = {}

    def save(self, out: Path) -> None:
        write_private(out / f"machine-{self.machine}.json", msgspec.json.encode(self), sync=False)


class _Look(NamedTuple):
    reading: Reading
    wan: RelayReport


@contextmanager
def recording(lab: Lab, record: Record, out: Path) -> Iterator[None]:
    """It saves as it goes, since a machine may be lost."""
    ended = threading.Event()

    def look() -> _Look:
        return _Look(machines.read(lab.folder.path), usage.relayed_here(lab.folder.path))

    def keep_looking() -> None:
        last, first_timed = look(), None
        while True:
            # It wakes each second, as the timing may be announced at any moment.
            edges = [edge for edge in record.timed or () if edge > last.reading.at]
            if (wait_s := min([last.reading.at + EVERY_S, *edges]) - time.time()) > 0:
                if ended.wait(min(wait_s, 1.0)):
                    return
                continue
            record.spans.append(_span(last, last := look()))
            if record.timed and last.reading.at >= record.timed[0] and not first_timed:
                first_timed = last.reading
            elif first_timed and last.reading.at >= record.timed[1] and not record.use:
                record.use = machines.between(first_timed, last.reading)
                record.memory_mb = usage.mean_memory_mb(usage.pids_by_role(lab.cluster))
            record.save(out)

    thread = threading.Thread(target=keep_looking)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def _span(before: _Look, after: _Look) -> Span:
    seconds = after.reading.at - before.reading.at
    use, wan = machines.between(before.reading, after.reading), combine([after.wan], before.wan)
    return Span(
        before.reading.at,
        round(seconds, 3),
        round(100 - 100 * use.idle, 1),
        round(100 * use.stolen, 1),
        psutil.virtual_memory().percent,
        wan.connections,
        round(max(wan.opened, 0) / seconds, 1),
        round(max(wan.bytes, 0) / 1e6 / seconds, 3),
        percentile_ms(wan.late, 99),
        {role: round(cores, 3) for role, cores in cores_by_role(use).items()},
    )


def cores_by_role(use: MachineUse) -> Counter[str]:
    """The recorder is left out, though a reading counts it as load."""
    cores = Counter[str]()
    for process in use.processes:
        if process.role != "load":
            cores[process.role] += process.user_s + process.kernel_s
    return cores


def try_cores() -> str:
    """A host steals only from a busy machine, so this keeps every core busy for a moment."""
    cores = len(os.sched_getaffinity(0))
    psutil.cpu_times_percent()
    with ProcessPoolExecutor(cores) as pool:
        turns = sum(pool.map(_spin, [SPIN_S] * cores))
    stolen = psutil.cpu_times_percent().steal
    return f"{stolen:.0f}% stolen; {cores} cores, at {turns / cores / SPIN_S:.0f} turns a second"


def _spin(seconds: float) -> int:
    until, turns = time.monotonic() + seconds, 0
    while time.monotonic() < until:
        sum(number * number for number in range(10_000))
        turns += 1
    return turns
