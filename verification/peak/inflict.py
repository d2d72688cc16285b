"""One machine's share of the schedule, and its log. Times are Unix times."""

import asyncio
import sys
import time
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from skerry.lab.chaos.history import Episode, Outage
from skerry.lab.chaos.levers import Levers
from skerry.lab.control import Lab
from skerry.monitoring.health import health_of
from skerry.operator.connection import Operator, operate
from skerry.runtime.errors import SkerryError
from verification.peak.schedule import OLD_DISK_AGE_S, Fault, plan_faults

ASK_GROUP_BEFORE_S = 5.0
# A replica that answers later than this may have been elected because of this very fault.
ASK_LEADER_BEFORE_S, KNOW_LEADER_BEFORE_S = 0.8, 0.15


class Log(Struct):
    machine: int
    machines: int  # In the whole lab.
    start_at: float
    seconds: float
    planned: int  # In the whole fleet.
    outages: list[Outage] = []
    episodes: list[Episode] = []
    skipped: list[str] = []
    failures: list[str] = []
    # Of each of the machine's processes. Unlike the schedule's faults, these may take a majority.
    power_losses: list[Outage] = []

    @staticmethod
    def load(path: Path) -> "Log":
        return msgspec.json.decode(path.read_bytes(), type=Log)

    def save(self, path: Path) -> None:
        # A fault that could not be undone never ends, and JSON has no infinity.
        outages = [replace(o, ended=min(o.ended, sys.float_info.max)) for o in self.outages]
        path.write_bytes(msgspec.json.encode(replace(self, outages=outages)))


async def inflict(directory: Path, machine: int, seed: int, start_at: float, seconds: float) -> Log:
    lab = Lab(directory)
    levers = Levers(lab, time.time)
    cluster, stay_cut = lab.cluster, lab.cuts
    cluster["sites"] = [site for site in cluster["sites"] if site["name"] not in stay_cut]
    faults = plan_faults(cluster, levers.index_nodes(), seed, seconds)
    own = {process.name for process in lab.processes()}
    machines = len(cluster["settings"]["machines"]) or 1
    log = Log(machine, machines, start_at, seconds, len(faults), levers.outages)
    async with operate(lab.folder.fleet) as operator:
        share = _Share(levers, operator, own, log)
        await asyncio.gather(*map(share.take, faults))
    try:
        await levers.require_no_crash()
        await levers.wait_until_healthy([])
    except SkerryError as error:
        log.failures.append(f"after the last fault: {error}")
    return log


def load_logs(folder: Path) -> list[Log]:
    return list(map(Log.load, sorted(folder.glob("faults-*.json"))))


class _Share:
    def __init__(self, levers: Levers, operator: Operator, own: set[str], log: Log) -> None:
        self._levers, self._operator, self._own, self._log = levers, operator, own, log

    async def take(self, fault: Fault) -> None:
        at = self._log.start_at + fault.at_s
        names = [name for name in fault.targets if name in self._own or fault.kind == "cut"]
        if names and len(fault.group) > 1:
            names = await self._victims(fault, names, at)
        if not names:
            return
        await _until(at)
        try:
            began = await self._apply(fault, names)
            self._log.episodes += [Episode(fault.kind, name, began, time.time()) for name in names]
        except (SkerryError, OSError) as error:
            self._log.failures.append(f"{fault}: {error}")

    async def _victims(self, fault: Fault, names: list[str], at: float) -> list[str]:
        """None if that would leave the group without a healthy majority."""
        await _until(at - ASK_GROUP_BEFORE_S)
        try:
            async with asyncio.timeout(at - KNOW_LEADER_BEFORE_S - time.time()):
                statuses = await self._operator.statuses(fault.group)
                if fault.kind.endswith("leader"):
                    await _until(at - ASK_LEADER_BEFORE_S)
                    own = await self._operator.statuses(names)
                    names = [name for name in names if health_of(own[name]).leader][:1]
        except TimeoutError:
            self._log.skipped.append(f"{fault.at_s:.1f} s {fault.kind} {names}: no status in time")
            return []
        ill = {name: h for name, s in statuses.items() if (h := health_of(s)).health != "ok"}
        struck = names if fault.kind.endswith("leader") else fault.targets
        if names and len({*ill, *struck}) > len(fault.group) // 2:
            self._log.skipped.append(f"{fault.at_s:.1f} s {fault.kind} {names}: {ill}")
            return []
        return names

    async def _apply(self, fault: Fault, names: list[str]) -> float:
        """Returns when it began."""
        levers, began = self._levers, time.time()
        if fault.kind == "cut":
            async with levers.cut(names):
                await _until(began + fault.length_s)
            return began
        is_pause = fault.kind.startswith("pause")
        with levers.shelf() as shelf:
            if fault.kind == "old_disk":
                await levers.copy_disk(names[0], shelf)
                await asyncio.sleep(OLD_DISK_AGE_S)
            for name in names:
                async with levers.strike(name, "pause" if is_pause else "kill") as began:
                    pass
            if fault.kind.endswith("disk"):
                await levers.swap_disk(names[0], shelf)
        await _until(began + fault.length_s)
        await (levers.resume(names) if is_pause else levers.start(names, rebooted=fault.rebooted))
        return began


async def _until(at: float) -> None:
    await asyncio.sleep(at - time.time())
