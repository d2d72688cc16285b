"""The processor time and memory of a lab's processes on this machine, by role."""

import os
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import psutil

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


def cpu_seconds(pids: dict[str, list[int]]) -> dict[tuple[str, int], float]:
    used = {}
    for role in pids:
        for pid in pids[role]:
            with suppress(psutil.Error):
                times = psutil.Process(pid).cpu_times()
                used[role, pid] = times.user + times.system
    return used


def cores_between(
    before: dict[tuple[str, int], float], after: dict[tuple[str, int], float], seconds: float
) -> dict[str, float]:
    """A process that did not last the whole span is left out."""
    cores: dict[str, float] = Counter()  # type: ignore[assignment]
    for role, pid in after:
        if (role, pid) in before:
            cores[role] += (after[role, pid] - before[role, pid]) / seconds
    return dict(cores)


def mean_memory_mb(pids: dict[str, list[int]]) -> dict[str, float]:
    """Resident memory, with pages that processes share counted in each of them."""
    means = {}
    for role in FLEET_ROLES:
        sizes = []
        for pid in pids[role]:
            with suppress(psutil.Error):
                sizes.append(psutil.Process(pid).memory_info().rss / 1e6)
        if sizes:
            means[role] = sum(sizes) / len(sizes)
    return means
