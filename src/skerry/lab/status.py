"""What each of a lab's processes is doing, as its supervisor and the process itself tell it."""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil

from skerry.lab.control import Lab
from skerry.lab.orders import Process
from skerry.lab.wan.control import relay_report
from skerry.lab.wan.routes import percentile_ms
from skerry.monitoring.health import Health, health_of
from skerry.operator.connection import operate
from skerry.runtime.errors import SkerryError, Unavailable
from skerry.store.interface import Status

_KINDS = {"site": "nodes", "region": "nodes", "agent": "agents", "relay": "relays"}


def lab_status(lab: Lab, *names: str) -> dict[str, Any]:
    """All of this machine's processes, or those named."""
    processes, cuts = lab.processes(*names), lab.cuts
    awake = [p.name for p in processes if p.role in ("site", "region") and p.pid and not p.paused]

    async def ask() -> dict[str, Status | SkerryError]:
        async with operate(lab.folder.fleet) as operator:
            return await operator.statuses(awake)

    statuses = asyncio.run(ask())
    report: dict[str, Any] = {"nodes": [], "agents": [], "relays": [], "services": [], "cut": cuts}
    for process in processes:
        health = health_of(statuses[process.name]) if process.name in statuses else _seen(process)
        is_node = process.role == "site"
        row = {
            "name": process.name,
            "role": process.role,
            "site": process.site,
            "pid": process.pid,
            "cut": process.site in cuts,
            "workers": [worker.pid for worker in workers_of(process.pid)]
            if is_node and process.pid
            else [],
        }
        report[_KINDS.get(process.role, "services")].append(row | msgspec.structs.asdict(health))
    return report | {"wan": _wan(lab)}


def leader_of(lab: Lab, group: str) -> str:
    """Raises Unavailable during an election."""
    nodes = lab_status(lab, group)["nodes"]
    leaders = [node for node in nodes if node["leader"] and node["name"].startswith(f"{group}/")]
    if not leaders:
        raise Unavailable(f"{group} has no leader now.")
    return str(max(leaders, key=lambda node: node["term"])["name"])


def workers_of(pid: int) -> list[psutil.Process]:
    """A node's API workers. psutil's own search would read every process of the machine."""
    workers = []
    with suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with suppress(psutil.Error):
                workers.append(psutil.Process(int(child)))
    return workers


def _seen(process: Process) -> Health:
    if process.pid is None:
        ending = "not started" if process.exit_code is None else f"exit status {process.exit_code}"
        return Health("down", ending)
    if process.paused:
        return Health("paused")
    if process.state == "starting" or (process.role == "agent" and not process.attached):
        return Health("starting")
    return Health("ok")


def _wan(lab: Lab) -> dict[str, float] | None:
    try:
        report = relay_report(lab.folder.path)
    except Unavailable:
        return None
    return {
        "connections": report.connections,
        "messages": report.messages,
        "bytes": report.bytes,
        "lost_segments": report.lost_segments,
        "turned_away": report.turned_away,
        "late_p99_ms": percentile_ms(report.late, 99),
        "late_max_ms": percentile_ms(report.late, 100),
    }
