"""What one machine did in a run, small enough to collect from hundreds."""

import os
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
from msgspec import Struct

from benchmarks.many_machines.faults import Fault
from benchmarks.many_machines.profiles import PROFILE_S, Profile, profile_busiest
from benchmarks.many_machines.stalls import Stall
from skerry.lab.bench import machines, usage
from skerry.lab.bench.machines import MachineUse, Reading
from skerry.lab.control import Lab
from skerry.lab.plan import Plan
from skerry.lab.wan.routes import RelayReport, combine, percentile_ms
from skerry.node.private_files import write_private

EVERY_S = 10.0
SPIN_S = 3.0
MOST_ERROR_BYTES = 50_000
_ERROR = re.compile(rb"(ERROR|Traceback|Error:|Out of descriptors).{,3000}", re.DOTALL)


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
    links: dict[str, list[int]] = {}
    profiles: list[Profile] = []
    stalls: list[Stall] = []
    # Those that have a node here.
    sites: list[str] = []
    # Only the first machine keeps these.
    faults: list[Fault] = []
    # How many lists of the empty fleet had each status.
    lists: dict[int, int] = {}

    def save(self, out: Path) -> None:
        write_private(out / f"machine-{self.machine}.json", msgspec.json.encode(self), sync=False)


class ProfileDue(NamedTuple):
    phase: str
    at: float
    most_s: float


class _Look(NamedTuple):
    reading: Reading
    wan: RelayReport


@contextmanager
def recording(lab: Lab, record: Record, out: Path) -> Iterator[list[ProfileDue]]:
    """It saves as it goes, since a machine may be lost. It takes the profiles put in the list."""
    ended, profiles_due, profiler = threading.Event(), list[ProfileDue](), ThreadPoolExecutor(1)

    def profile(due: ProfileDue, before: Reading) -> None:
        time.sleep(1)
        seconds = int(min(PROFILE_S, due.most_s))
        record.profiles += profile_busiest(due.phase, before, look().reading, seconds)

    def look() -> _Look:
        return _Look(machines.read(lab.folder.path), usage.relayed_here(lab.folder.path))

    def keep_looking() -> None:
        last, first_timed = look(), None
        while True:
            for due in [due for due in profiles_due if due.at <= time.time()]:
                profiles_due.clear()
                profiler.submit(profile, due, last.reading)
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
                here = Plan.load(lab.folder).on_machine(record.machine)
                api_ports = {int(p.api.rpartition(":")[2]) for p in here if p.api}
                record.links = _links(last.reading, api_ports)
            record.save(out)

    thread = threading.Thread(target=keep_looking)
    thread.start()
    try:
        yield profiles_due
    finally:
        ended.set()
        thread.join()
        profiler.shutdown()


def keep_errors(lab: Lab, out: Path) -> None:
    """The start of the first error in each process's log."""
    logs = ((path, path.read_bytes()) for path in sorted(lab.folder.logs.glob("*.log")))
    found = (path.name.encode() + b": " + at[0] for path, log in logs if (at := _ERROR.search(log)))
    (out / "errors.txt").write_bytes(b"\n\n".join(found)[:MOST_ERROR_BYTES])


def _links(reading: Reading, api_ports: set[int]) -> dict[str, list[int]]:
    """Each node's connections, by its role. Those of its API are left out."""
    counts = Counter(
        connection.pid
        for connection in psutil.net_connections("tcp4")
        if connection.status == psutil.CONN_ESTABLISHED and connection.laddr[1] not in api_ports
    )
    links = defaultdict[str, list[int]](list)
    for pid, process in reading.processes.items():
        if process.role.endswith("nodes"):
            links[process.role].append(counts[pid])
    return dict(links)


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
    return Counter({role: cores for role, cores in use.cores().items() if role != "load"})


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
