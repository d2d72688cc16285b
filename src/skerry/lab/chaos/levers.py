"""The lab's controls, each of which notes what was out of service and for how long."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from pathlib import Path
from typing import Literal

import psutil

from skerry.lab.chaos.checks.service import CATCH_UP_S
from skerry.lab.chaos.history import Outage, workers_name
from skerry.lab.control import Lab
from skerry.lab.crowd import crowd
from skerry.lab.status import lab_status, leader_of, workers_of
from skerry.lab.stutter import stutter
from skerry.runtime.errors import SkerryError, Unavailable
from skerry.store.witnesses.steward import LONGEST_REJOIN_S

MEND_WITHIN_S = 60.0
LOOK_EVERY_S = 0.5
CROWD_FOR_S = 10.0


class Levers:
    def __init__(self, lab: Lab, now: Callable[[], float]) -> None:
        self.outages: list[Outage] = []
        self.crowds: dict[str, list[tuple[float, float]]] = {}
        self._lab, self._now = lab, now
        self._open: dict[str, Outage] = {}

    def index_nodes(self) -> list[str]:
        groups = json.loads(self._lab.folder.fleet_map.read_bytes())
        return [m["name"] for group in groups for m in group["members"] if m.get("keeps_index")]

    def lone_agents(self, site: str) -> list[str]:
        names = (agent["name"] for agent in self._lab.cluster["agents"])
        return [name for name in names if name.startswith(f"{site}/agent-")]

    @contextlib.asynccontextmanager
    async def failing_boots(self, agent: str) -> AsyncIterator[None]:
        """The agent counts as out only while it restarts, so its failures excuse nothing."""

        async def restart(is_failing: bool) -> None:
            self._begin([agent], "kill")
            await asyncio.to_thread(self._lab.set_boots_failing, agent, is_failing)
            self._end([agent])

        try:
            await restart(True)
            yield
        finally:
            await restart(False)

    async def everything_at(self, site: str) -> list[str]:
        return [process.name for process in await asyncio.to_thread(self._lab.processes, site)]

    async def kill(self, names: Sequence[str]) -> None:
        self._begin(names, "kill")
        await asyncio.to_thread(self._lab.kill, *names)

    @contextlib.asynccontextmanager
    async def strike(self, name: str, how: Literal["kill", "pause"]) -> AsyncIterator[float]:
        """Yields the moment of the signal at once. A large lab's supervisor is slow to answer."""
        (process,) = await asyncio.to_thread(self._lab.processes, name)
        self._lab.require_alive([process])
        assert process.pid is not None
        self._begin([name], how)
        os.kill(process.pid, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        yield self._open[name].began
        await asyncio.to_thread(self._lab.kill if how == "kill" else self._lab.pause, name)

    async def shut_down(self, name: str) -> None:
        """As its machine's service manager would."""
        (process,) = await asyncio.to_thread(self._lab.processes, name)
        self._lab.require_alive([process])
        assert process.pid is not None
        self._begin([name], "kill")
        os.kill(process.pid, signal.SIGTERM)
        deadline = self._now() + MEND_WITHIN_S
        while process.pid:
            if self._now() > deadline:
                raise Unavailable(f"{name} has not stopped {MEND_WITHIN_S:g} s after SIGTERM.")
            await asyncio.sleep(LOOK_EVERY_S)
            (process,) = await asyncio.to_thread(self._lab.processes, name)
        self._lab.require_alive([process] if process.exit_code else [])

    async def crowd(self, names: Sequence[str]) -> None:
        """On a machine with no core to spare, the nodes start no workers even so."""
        nodes = [node for site in self._lab.cluster["sites"] for node in site["nodes"]]
        began = self._now()
        await asyncio.gather(*(crowd(n["api"], CROWD_FOR_S) for n in nodes if n["name"] in names))
        for name in names:
            self.crowds.setdefault(name, []).append((began, self._now() + CATCH_UP_S))

    async def strike_worker(self, name: str, how: Literal["kill", "pause"]) -> None:
        """Its node must be rid of a frozen one by itself."""
        (node,) = await asyncio.to_thread(self._lab.processes, name)
        if node.pid and not workers_of(node.pid):
            # Crowded together, a site's nodes need a core each to be busy enough.
            await self.crowd([name])
        for worker in workers_of(node.pid)[:1] if node.pid else ():
            self.outages.append(outage := Outage(workers_name(name), how, self._now()))
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.send_signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
            while worker.is_running():
                if self._now() > outage.began + MEND_WITHIN_S:
                    worker.kill()
                    raise Unavailable(f"{name} has kept a frozen worker for {MEND_WITHIN_S:g} s.")
                await asyncio.sleep(LOOK_EVERY_S)
            outage.ended = self._now()

    async def start(self, names: Sequence[str], rebooted: bool = False) -> None:
        await asyncio.to_thread(self._lab.start, *names, rebooted=rebooted)
        self._end(names)

    def count_as_out_until_now(self, name: str) -> None:
        """For a node that is running, but had nobody to catch up from."""
        next(o for o in reversed(self.outages) if o.name == name).ended = self._now()

    async def pause(self, names: Sequence[str]) -> None:
        self._begin(names, "pause")
        await asyncio.to_thread(self._lab.pause, *names)

    async def resume(self, names: Sequence[str]) -> None:
        await asyncio.to_thread(self._lab.resume, *names)
        self._end(names)

    async def slow(self, name: str, seconds: float) -> None:
        """It counts as paused, so it excuses only the calls that entered at it."""
        (process,) = await asyncio.to_thread(self._lab.processes, name)
        self._lab.require_alive([process])
        self._begin([name], "pause")
        await stutter([process.pid] if process.pid else [], seconds)
        self._end([name])

    @contextlib.asynccontextmanager
    async def cut(self, sites: Sequence[str]) -> AsyncIterator[None]:
        self._begin(sites, "cut")
        await asyncio.to_thread(self._lab.cut, *sites)
        yield
        await asyncio.to_thread(self._lab.heal, *sites)
        self._end(sites)

    @contextlib.contextmanager
    def shelf(self) -> Iterator[Path]:
        """An empty directory, for a copy of a disk."""
        with tempfile.TemporaryDirectory(prefix="disk-", dir=self._lab.folder.path) as path:
            yield Path(path)

    async def copy_disk(self, name: str, shelf: Path) -> None:
        await self.pause([name])
        disk = self._lab.folder.data_dir(name)
        await asyncio.to_thread(shutil.copytree, disk, shelf, dirs_exist_ok=True)
        await self.resume([name])

    async def swap_disk(self, name: str, shelf: Path) -> None:
        disk = self._lab.folder.data_dir(name)
        await asyncio.to_thread(shutil.rmtree, disk)
        await asyncio.to_thread(shutil.copytree, shelf, disk)

    async def leader(self, group: str) -> str:
        deadline = self._now() + MEND_WITHIN_S
        while True:
            try:
                return await asyncio.to_thread(leader_of, self._lab, group)
            except Unavailable:
                if self._now() > deadline:
                    raise
            await asyncio.sleep(LOOK_EVERY_S)

    async def wait_until_in_sync(self, names: Sequence[str]) -> None:
        deadline = self._now() + MEND_WITHIN_S + LONGEST_REJOIN_S
        while True:
            report = await asyncio.to_thread(lab_status, self._lab, *names)
            if not (out := [row["name"] for row in report["nodes"] if not row["in_sync"]]):
                return
            if self._now() > deadline:
                raise Unavailable(f"{out[0]} runs, but its site's witnesses do not stand for it.")
            await asyncio.sleep(LOOK_EVERY_S)

    async def wait_until_healthy(self, names: Sequence[str]) -> None:
        deadline = self._now() + MEND_WITHIN_S
        while True:
            report = await asyncio.to_thread(lab_status, self._lab, *names)
            ill = [row for row in report["nodes"] + report["agents"] if row["health"] != "ok"]
            if not ill:
                return
            if self._now() > deadline:
                raise Unavailable(
                    f"{ill[0]['name']} is {ill[0]['health']} {MEND_WITHIN_S:g} s after its fault "
                    f"ended: {ill[0]['detail']}"
                )
            await asyncio.sleep(LOOK_EVERY_S)

    async def require_no_crash(self) -> None:
        """Starting a process again would hide that it had ended by itself."""
        processes = await asyncio.to_thread(self._lab.processes)
        unasked = (p for p in processes if not (p.exit_code == 0 and p.name in self._open))
        self._lab.require_alive([p for p in unasked if p.exit_code != -signal.SIGKILL])

    def undo_all(self) -> None:
        """For a run that ends in the middle of a fault. Raises only once it has tried them all."""
        undo = {"kill": self._lab.start, "pause": self._lab.resume, "cut": self._lab.heal}
        failures = []
        for outage in list(self._open.values()):
            self._end([outage.name])
            try:
                undo[outage.how](outage.name)
            except SkerryError as error:
                failures.append(error)
        if failures:
            raise failures[0]

    def _begin(self, names: Sequence[str], how: Literal["kill", "pause", "cut"]) -> None:
        for name in names:
            self._open[name] = Outage(name, how, self._now())
            self.outages.append(self._open[name])

    def _end(self, names: Sequence[str]) -> None:
        for name in names:
            self._open.pop(name).ended = self._now()
