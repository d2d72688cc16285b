"""A running lab, from outside. Each call returns when its effect is in force."""

import json
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from skerry.lab import sockets
from skerry.lab.folder import Folder
from skerry.lab.orders import Act, Answer, Down, Order, Process
from skerry.lab.wan.control import change_wan, load_wan
from skerry.node.config import AgentConfig, load_config, save_config
from skerry.runtime.errors import Conflict, Invalid, NotFound, Unavailable

START_TIMEOUT_S = 300.0
EXIT_TIMEOUT_S = 10.0
LOOK_EVERY_S = 0.03
LOG_TAIL_BYTES = 1500


class Lab:
    def __init__(self, directory: Path) -> None:
        self.folder = Folder(directory)

    @property
    def cluster(self) -> dict[str, Any]:
        """cluster.json as it is now."""
        self._require_lab()
        cluster: dict[str, Any] = json.loads(self.folder.cluster.read_bytes())
        return cluster

    @property
    def is_running(self) -> bool:
        try:
            sockets.ask(self.folder.supervisor, msgspec.json.encode(Act("look", [])))
        except OSError:
            return False
        return True

    def processes(self, *names: str) -> list[Process]:
        return self.order(Act("look", list(names))).processes

    def kill(self, *names: str) -> list[Process]:
        return self.order(Act("kill", _some(names))).processes

    def pause(self, *names: str) -> list[Process]:
        return self.order(Act("pause", _some(names))).processes

    def resume(self, *names: str) -> list[Process]:
        return self.order(Act("resume", _some(names))).processes

    def start(self, *names: str, rebooted: bool = False) -> list[Process]:
        """Returns when they listen. A replica may still be recovering."""
        named = self.processes(*_some(names))
        # An agent exits if its host's libvirt daemon does not answer yet, so agents go last.
        agents = [p.name for p in named if p.role == "agent" and not p.pid]
        if others := [p.name for p in named if p.name not in agents]:
            self.order(Act("reboot" if rebooted else "start", others))
        if daemons := [p.name for p in named if p.role == "libvirt"]:
            self.wait_for(daemons, _has_started)
        if agents:
            self.order(Act("start", agents))
        return self.wait_for(names, _has_started)

    def set_boots_failing(self, agent: str, is_failing: bool) -> None:
        """For the fake driver. It restarts the agent."""
        config = load_config(path := self.folder.config(agent), AgentConfig)
        faults = replace(config.faults, boot_fails_on=("*",) * is_failing)
        save_config(path, replace(config, faults=faults))
        self.kill(agent)
        self.start(agent)

    def wait_for(self, names: Sequence[str], is_done: Callable[[Process], bool]) -> list[Process]:
        deadline = time.monotonic() + START_TIMEOUT_S
        while True:
            processes = self.processes(*names)
            self.require_alive(processes)
            if not (waiting := [process for process in processes if not is_done(process)]):
                return processes
            if time.monotonic() > deadline:
                name = waiting[0].name
                raise Unavailable(f"{name} has not started. See {self.folder.log(name)}.")
            time.sleep(LOOK_EVERY_S * (1 + len(processes) / 100))

    def require_alive(self, processes: list[Process]) -> None:
        for process in processes:
            if process.state == "stopped":
                log = self.folder.log(process.name)
                tail = log.read_bytes()[-LOG_TAIL_BYTES:] if log.exists() else b""
                raise Conflict(
                    f"{process.name} stopped with status {process.exit_code}. "
                    f"The end of {log}:\n{tail.decode(errors='replace').rstrip()}"
                )

    def cut(self, *sites: str) -> None:
        change_wan(self.folder, cut=self._sites(_some(sites)))

    def heal(self, *sites: str) -> None:
        """Those sites, or all of them."""
        change_wan(self.folder, heal=self._sites(sites or self.cuts))

    @property
    def cuts(self) -> list[str]:
        self.processes()
        return load_wan(self.folder).cut

    def down(self) -> bool:
        """Whether it was running."""
        if not self.is_running:
            self._require_lab()
            return False
        stat = Path(f"/proc/{self.order(Down()).supervisor_pid}/stat")
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        try:
            while stat.read_text().rpartition(") ")[2][0] != "Z" and time.monotonic() < deadline:
                time.sleep(LOOK_EVERY_S)
        except OSError:
            pass
        return True

    def order(self, order: Order) -> Answer:
        try:
            reply = sockets.ask(self.folder.supervisor, msgspec.json.encode(order))
        except OSError:
            self._require_lab()
            raise Unavailable(
                f"The lab in {self.folder.path} is not running. Start it with `skerry lab up`."
            ) from None
        answer = msgspec.json.decode(reply, type=Answer)
        if answer.error:
            raise answer.error.unpack()
        return answer

    def _sites(self, names: Sequence[str]) -> set[str]:
        self.processes()
        wan = load_wan(self.folder)
        if names and not wan.relays:
            raise Conflict("This lab has no relay, so cut its sites in the real network.")
        if unknown := sorted(set(names) - {place.name for place in wan.places}):
            raise Invalid(
                f"The lab has no site {unknown[0]!r}. Nothing was done. "
                f"Its sites are {wan.places[0].name} to {wan.places[-1].name}."
            )
        return set(names)

    def _require_lab(self) -> None:
        if not self.folder.plan.exists():
            raise NotFound(
                f"There is no lab in {self.folder.path}. Name its directory with --dir, "
                "or make one with `skerry lab up --sites N`."
            )


def _has_started(process: Process) -> bool:
    return process.state == "running" or process.paused


def _some(names: Sequence[str]) -> list[str]:
    if not names:
        raise Invalid("Name at least one.")
    return list(names)
