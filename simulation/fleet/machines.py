"""The libvirt driver's own steps, over a model of libvirt's domains and of guests' files.

Each call takes time and may fail, so a kill can fall between any two. A disk is the set of the
writes that it holds. Images, and the copying of a disk between hosts, are left out.
"""

import asyncio
import importlib
import sys
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, contextmanager
from dataclasses import dataclass, field
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType, SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, patch

from simulation.world import Process, World
from skerry.agent.agent import Agent
from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.files import Footprint
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.compute.orders import HostSpec
from skerry.mapper import replace
from skerry.models.hosts import Guest
from skerry.models.layouts import Layout
from skerry.models.servers import Power, Shape
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology

CALL_S = 0.05
SETTINGS = LibvirtSettings(socket=Path("unused"), unplugged=True, shutdown_s=0)


def _import_driver() -> ModuleType:
    """Nothing here calls libvirt, so it need not be installed."""
    lacking = [name for name in ("libvirt", "libvirt_qemu") if find_spec(name) is None]
    sys.modules.update({name: MagicMock() for name in lacking})
    try:
        return importlib.import_module("skerry.agent.libvirt.hypervisor")
    finally:
        for name in lacking:
            del sys.modules[name]


driver = _import_driver()


async def _in_time(work: Callable[..., Any], *arguments: Any) -> Any:
    await asyncio.sleep(CALL_S)
    return work(*arguments)


@contextmanager
def modelled_drivers() -> Iterator[None]:
    roomy = Mock(**{"disk_usage.return_value.total": 1 << 60})
    with (
        patch.multiple(
            driver, in_thread=_in_time, shutil=roomy, ImageCache=lambda *_: Mock(overflow_bytes=int)
        ),
        patch.object(driver, "HeldImages", lambda *_: AsyncMock(would_relink=lambda *_: False)),
        patch("skerry.agent.libvirt.records.in_thread", _in_time),
    ):
        yield


@dataclass(frozen=True)
class Disk:
    size_gb: int
    writes: frozenset[int] = frozenset()


@dataclass
class Files:
    """As GuestFiles."""

    machine: "Machine"
    record: Guest | None = None
    active: Disk | None = None
    draft: Disk | None = None
    # The generation of a resize, and the disk as it was before.
    snapshot: tuple[int, Disk] | None = None
    rebuilt: Guest | None = None
    # The model's revert is whole or not at all.
    is_going_back = False
    has_lost_its_record = False
    disk = SimpleNamespace(stat=lambda: SimpleNamespace(st_size=1))

    def read_record(self) -> Guest | None:
        return self.record

    def write_record(self, guest: Guest) -> None:
        self.machine.attempt("record")
        self.record = guest

    def note_rebuild(self, guest: Guest) -> None:
        self.machine.attempt("record")
        self.rebuilt = guest

    def recover_rebuild(self) -> None:
        rebuilt, record = self.rebuilt, self.record
        if rebuilt and record and not self.draft and record.generation < rebuilt.generation:
            self.write_record(rebuilt)
        self.rebuilt = None

    def remove(self) -> None:
        self.record = self.active = self.draft = self.snapshot = self.rebuilt = None

    def footprint(self, of_draft: bool = False) -> Footprint:
        disk = self.draft if of_draft else self.active
        assert disk is not None
        return Footprint(disk.size_gb, int(self.snapshot is not None))

    def list_disks_once(self, _attached: set[str]) -> None:
        """The model's guests have only a root disk."""

    def check_disks(self) -> None:
        self.machine.attempt("disk")

    def install_disks(self) -> None:
        self.machine.attempt("disk")
        self.active, self.draft, self.snapshot = self.draft, None, None

    def tidy(self) -> None:
        self.recover_rebuild()
        self.draft = None

    def grow_disk(self, size_gb: int, generation: int) -> None:
        assert self.active is not None
        if not self.has_grown(generation):
            self.snapshot = generation, self.active
        self.extend_disk(size_gb)

    def extend_disk(self, size_gb: int) -> None:
        assert self.active is not None
        if size_gb > self.active.size_gb:
            self.machine.attempt("disk")
            self.active = Disk(size_gb, self.active.writes)

    def has_grown(self, generation: int) -> bool:
        return self.snapshot is not None and self.snapshot[0] == generation

    def undo_growth(self) -> None:
        if self.snapshot:
            self.machine.attempt("disk")
            self.active, self.snapshot = self.snapshot[1], None

    def keep_growth(self) -> None:
        if self.snapshot:
            self.machine.attempt("disk")
            self.snapshot = None


@dataclass
class Domains:
    """As libvirt's. A power of None is that of a guest which a power cut stopped."""

    machine: "Machine"
    powers: dict[str, Power | None] = field(default_factory=dict)
    shapes: dict[str, Shape] = field(default_factory=dict)

    def power(self, _host: str, server_id: str) -> Power | None:
        return self.powers.get(server_id, "stopped")

    def disk_names(self, _host: str, _server_id: str) -> set[str]:
        return set()

    def has_qemu(self, _host: str, server_id: str) -> bool:
        return self.powers.get(server_id) in ("running", "paused")

    def release(self, _key: tuple[str, str]) -> bool:
        """The model's guests have no volumes."""
        return False

    def saved_taps(self, _host: str, _server_id: str) -> frozenset[str]:
        return frozenset()

    def size(self, host: str, server_id: str) -> Shape | None:
        return self.shapes[server_id] if self.has_qemu(host, server_id) else None

    def defined_for(self, _host: str) -> list[str]:
        return list(self.powers)

    def foreign_size(self, _hosts: list[str], _own: set[str]) -> Shape:
        return Shape()

    def cut_power(self, host: str, server_id: str) -> None:
        if self.has_qemu(host, server_id):
            self.powers[server_id] = "stopped"

    def remove(self, _host: str, server_id: str) -> None:
        self.powers.pop(server_id, None)

    def set_power(
        self, host: str, guest: Guest, _files: Files, before_running: Callable[[], None], _: object
    ) -> None:
        server_id = guest.server_id
        if guest.power == "stopped":
            return self.cut_power(host, server_id)
        if not self.has_qemu(host, server_id):
            self.machine.attempt("start")
            self.powers[server_id] = "paused"
            self.shapes[server_id] = replace(guest.shape, disk_gb=0)
        if self.powers[server_id] != "running":
            before_running()
            self.powers[server_id] = "running"
            self.machine.starts += 1
            self.machine.on_start(self.machine, server_id)


class Machine:
    """A host with an agent of its own. It also stands for that agent's Daemon."""

    kind, trouble, outages, layout = "qemu", None, 0, Layout(())

    def __init__(
        self, world: World, topology: Topology, site: str, spec: HostSpec, all_: list["Machine"]
    ) -> None:
        self.name, self.domains = spec.name, Domains(self)
        self.files: dict[str, Files] = {}
        # For "start", "record" and "disk", the chance that such a call fails.
        self.failing: dict[str, float] = {}
        self.is_on, self.starts = True, 0
        self.on_start: Callable[[Machine, str], None] = lambda *_: None
        self.neighbours, self.spec, self._topology = all_, spec, topology
        self._chance = world.random_for(f"machine {spec.name}")
        self.agent = world.add(Identity("agent", site, spec.name), self._run_agent)

    def running(self) -> list[str]:
        return [server_id for server_id, power in self.domains.powers.items() if power == "running"]

    def disk_of(self, server_id: str) -> Disk | None:
        return self.files[server_id].active if server_id in self.files else None

    def power_off(self) -> None:
        self.agent.power_off()
        self.is_on, self.domains.powers = False, dict.fromkeys(self.domains.powers)

    def start(self) -> None:
        self.is_on = True
        self.agent.start()

    def attempt(self, kind: str) -> None:
        if self._chance.random() < self.failing.get(kind, 0):
            raise GuestFailure(f"The machine was set to fail a {kind}.")

    async def call(self, work: Callable[..., Any], *arguments: Any) -> Any:
        return await _in_time(getattr(self.domains, work.__name__), *arguments)

    async def answers(self) -> bool:
        return True

    async def wait(self) -> None:
        """Its daemon is never away."""

    async def _run_agent(self, process: Process) -> Agent:
        with patch.object(driver, "Daemon", lambda *_: self):
            hypervisor = _Hypervisor(process, self)
        await hypervisor.open()
        rpc = Rpc(process.runtime, process.network, self._topology)
        return Agent(rpc, hypervisor, process.disk)


class _Hypervisor(driver.LibvirtHypervisor):
    def __init__(self, process: Process, machine: Machine) -> None:
        super().__init__(process.runtime, [machine.spec], Path("/unused"), SETTINGS)
        self._machine, self._address = machine, f"{machine.name}:1"

    async def open(self) -> None:
        for server_id in list(self._machine.files):
            await self._take_over((self._machine.name, server_id))

    def _files(self, key: tuple[str, str]) -> Files:
        return self._machine.files.setdefault(key[1], Files(self._machine))

    async def _fetch_image(
        self, _held: AsyncExitStack, key: tuple[str, str], wanted: Guest, *_: object
    ) -> Callable[[], None]:
        return lambda: setattr(self._files(key), "draft", Disk(wanted.shape.disk_gb))

    async def _fetch_disks(
        self, _held: AsyncExitStack, key: tuple[str, str], wanted: Guest, *_: object
    ) -> Callable[[], None]:
        """From the copy that has stopped for this move, which is the last to have stopped so."""
        copies = [(m, m.files[key[1]]) for m in self._machine.neighbours if key[1] in m.files]
        leaving = [c for c in copies if c[1].record and c[1].record.task == "resize_migrating"]
        sender, files = max(leaving, key=lambda copy: copy[1].record.generation)
        await asyncio.sleep(CALL_S)
        if not sender.agent.running or files.active is None:
            raise GuestFailure("Cannot copy the disk.")
        if wanted.shape.disk_gb < files.active.size_gb:
            raise GuestFailure("A real guest's disk cannot shrink.")
        disk = Disk(wanted.shape.disk_gb, files.active.writes)
        return lambda: setattr(self._files(key), "draft", disk)
