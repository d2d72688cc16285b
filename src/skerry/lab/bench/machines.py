"""How each machine and each role spent a span: computing, waiting for a core, or for messages."""

import json
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import Struct

from skerry.lab.bench.headlines import columns, shown
from skerry.lab.bench.usage import pids_by_role
from skerry.lab.folder import Folder
from skerry.lab.status import workers_of

INDEX_NODES = "index nodes"


class Process(Struct, array_like=True):
    """Totals since it began in a `Reading`, and rates a second in a `MachineUse`."""

    name: str
    role: str
    # Of the thread that runs its event loop.
    on_core_s: float
    awaiting_core_s: float
    wake_ups: float
    # Of all its threads and workers, with those that have ended.
    user_s: float
    kernel_s: float

    @property
    def counters(self) -> tuple[float, ...]:
        return self.on_core_s, self.awaiting_core_s, self.wake_ups, self.user_s, self.kernel_s


class Reading(Struct):
    at: float  # The Unix time.
    # Seconds, summed over the cores that this process may use.
    total_s: float
    idle_s: float
    stolen_s: float
    disk_writes: int
    disk_write_ms: float
    processes: dict[int, Process]


class MachineUse(Struct):
    idle: float
    stolen: float
    disk_write_ms: float
    processes: list[Process]

    def cores(self) -> Counter[str]:
        """By role."""
        cores = Counter[str]()
        for process in self.processes:
            cores[process.role] += process.user_s + process.kernel_s  # type: ignore[assignment]
        return cores


def read(directory: Path, load_pids: Iterable[int] = ()) -> Reading:
    """This machine, and those of the lab's processes that run on it."""
    folder = Folder(directory)
    cluster, groups = (json.loads(file.read_bytes()) for file in (folder.cluster, folder.fleet_map))
    index = {m["name"] for group in groups for m in group["members"] if m.get("keeps_index")}
    nodes = [node for group in cluster["sites"] + cluster["regions"] for node in group["nodes"]]
    names = {each["pid"]: each["name"] for each in nodes + cluster["agents"] + cluster["relays"]}
    processes = {}
    for role, pids in pids_by_role(cluster, load_pids).items():
        for pid in pids:
            name = names.get(pid, role)
            with suppress(psutil.Error, OSError):
                processes[pid] = _read_process(pid, name, INDEX_NODES if name in index else role)
    every, disk = psutil.cpu_times(percpu=True), psutil.disk_io_counters()
    cores = [every[core] for core in os.sched_getaffinity(0)]
    return Reading(
        time.time(),
        sum(sum(core) - core.guest - core.guest_nice for core in cores),
        sum(core.idle + core.iowait for core in cores),
        sum(core.steal for core in cores),
        disk.write_count if disk else 0,
        disk.write_time if disk else 0,
        processes,
    )


def _read_process(pid: int, name: str, role: str) -> Process:
    on_core_ns, awaiting_ns, wake_ups = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    # This process's children send the load, and are read under their own ids.
    is_parent = pid != os.getpid()
    times = [each.cpu_times() for each in (psutil.Process(pid), *workers_of(pid) * is_parent)]
    user_s = sum(each.user + each.children_user * is_parent for each in times)
    kernel_s = sum(each.system + each.children_system * is_parent for each in times)
    return Process(name, role, on_core_ns / 1e9, awaiting_ns / 1e9, wake_ups, user_s, kernel_s)


def between(before: Reading, after: Reading) -> MachineUse:
    """A process that did not last the whole span is left out."""
    seconds, total_s = after.at - before.at, after.total_s - before.total_s
    processes = []
    for pid in before.processes.keys() & after.processes.keys():
        first, last = before.processes[pid], after.processes[pid]
        rates = ((b - a) / seconds for a, b in zip(first.counters, last.counters, strict=True))
        processes.append(Process(last.name, last.role, *rates))
    return MachineUse(
        (after.idle_s - before.idle_s) / total_s,
        (after.stolen_s - before.stolen_s) / total_s,
        (after.disk_write_ms - before.disk_write_ms)
        / max(after.disk_writes - before.disk_writes, 1),
        processes,
    )


def table(machines: Sequence[MachineUse]) -> list[str]:
    if not machines:
        return []
    by_role: defaultdict[str, list[Process]] = defaultdict(list)
    for process in (process for machine in machines for process in machine.processes):
        by_role[process.role].append(process)
    heads = "count", "cores", "of it kernel", "on a core %", "awaiting one %", "wake-ups/s"
    rows = [["role", *heads, "busiest"]]
    rows += [
        [
            role,
            str(len(own)),
            f"{sum(p.user_s + p.kernel_s for p in own):.2f}",
            f"{sum(p.kernel_s for p in own):.2f}",
            spread(100 * p.on_core_s for p in own),
            spread(100 * p.awaiting_core_s for p in own),
            spread(p.wake_ups for p in own),
            max(own, key=lambda p: p.on_core_s).name,
        ]
        for role, own in sorted(by_role.items())
    ]
    return [
        "Each role's event loops, as median / 90% / most. Otherwise they await messages or disks.",
        *columns(rows),
        f"machines ({len(machines)}): busy % {spread(100 - 100 * m.idle for m in machines)}, "
        f"stolen % {spread(100 * m.stolen for m in machines)}, "
        f"ms a disk write {spread(m.disk_write_ms for m in machines)}",
    ]


def spread(values: Iterable[float]) -> str:
    """The median, the 90th percentile and the greatest."""
    ordered = sorted(values)
    picked = (ordered[min(int(len(ordered) * share), len(ordered) - 1)] for share in (0.5, 0.9, 1))
    return " / ".join(shown(round(value, 1)) for value in picked)
