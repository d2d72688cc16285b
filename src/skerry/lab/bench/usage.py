"""What a lab's processes on this machine use: processor time, memory and the WAN."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from skerry.lab.bench.figures import Figures
from skerry.lab.status import workers_of
from skerry.lab.wan.control import relay_report
from skerry.lab.wan.routes import LATENESS_STEP_MS, RelayReport
from skerry.runtime.errors import Unavailable

FLEET_ROLES = ("site nodes", "region nodes", "agents")


def pids_by_role(cluster: dict[str, Any], load_pids: Iterable[int] = ()) -> dict[str, list[int]]:
    found = {
        "site nodes": [node for site in cluster["sites"] for node in site["nodes"]],
        "region nodes": [node for region in cluster["regions"] for node in region["nodes"]],
        "agents": [site["agent"] for site in cluster["sites"] if site.get("agent")],
        "WAN relay": cluster.get("relays", []),
    }
    pids = {role: [entry["pid"] for entry in found[role] if entry.get("pid")] for role in found}
    return pids | {"load": [os.getpid(), *load_pids]}


def cpu_seconds_of(pid: int) -> float:
    """With its workers, both those that run and those that have ended."""
    used_s = sum(psutil.Process(pid).cpu_times()[:4])
    for worker in workers_of(pid):
        with suppress(psutil.Error):
            used_s += sum(worker.cpu_times()[:2])
    return used_s


def mean_memory_mb(pids: dict[str, list[int]]) -> dict[str, float]:
    """Resident memory, with pages that processes share counted in each of them."""
    means = {}
    for role in FLEET_ROLES:
        sizes = []
        for pid in pids[role]:
            with suppress(psutil.Error):
                family = psutil.Process(pid), *workers_of(pid)
                sizes.append(sum(process.memory_info().rss for process in family) / 1e6)
        if sizes:
            means[role] = sum(sizes) / len(sizes)
    return means


def relayed_here(directory: Path) -> RelayReport:
    """Empty on a machine that only sends load."""
    try:
        return relay_report(directory)
    except (Unavailable, OSError):
        return RelayReport()


def note_wan(figures: Figures, relayed: RelayReport) -> None:
    figures.counts["WAN bytes"] += relayed.bytes
    figures.counts["WAN messages"] += relayed.messages
    figures.counts["WAN connections"] += relayed.connections
    for step, count in relayed.late.items():
        figures.add("lateness of the WAN relay", (step + 1) * LATENESS_STEP_MS, count)
