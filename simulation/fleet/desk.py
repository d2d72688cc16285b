"""An operator's directory and commands for a simulated fleet, and the machines that obey them.

The commands are the product's own, from `skerry.operator.repair`, and so are the files through
which a restore passes. Enrolment, certificates and the restart of a process are played here.
"""

import asyncio
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

from simulation.fleet.fleet import Fleet
from simulation.fleet.layout import signing_key
from simulation.world import Process
from simulation.world.network import AUTHORITY_KEY, certified_key
from simulation.world.process import EPOCH_S
from skerry.directory.membership import Memberships
from skerry.net.rpc import operators
from skerry.net.topology import Group, Identity, Member, group_of
from skerry.node.care import orders, restoring
from skerry.node.care.agents import AgentMailbox, take_orders
from skerry.node.care.briefing import Briefings
from skerry.node.care.caretaker import ACT_AFTER_S
from skerry.node.version import VERSION
from skerry.operator.connection import CALLS_AT_ONCE, Operator
from skerry.operator.install import register, token_keys
from skerry.operator.install.inventory import Machine
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import Conflict

# Short, so that commands often give up half-way and are run again.
PATIENCE_S = 4.0
RESTART_AFTER_S = 0.2

# Takes a group, its backup and the revision at which it begins again.
OnRestore = Callable[[str, bytes, int], None]


class _Register(register.Register):
    def __init__(self, path: Path) -> None:
        self.path, self.db = path, sqlite3.connect(":memory:", isolation_level=None)
        self.db.executescript(register._SCHEMA)
        (path / "admin-created").touch()

    @property
    def authority(self) -> Any:
        return SimpleNamespace(key=AUTHORITY_KEY)


class _Operator(Operator):
    def __init__(self, fleet_register: register.Register, process: Process) -> None:
        self.register, self._even_if_old = fleet_register, False
        self.runtime, self.homes = process.runtime, process.program
        self.rpc, self.topology = self.homes.rpc, self.homes.topology
        self._memberships = Memberships(self.homes)
        self._turns, self.is_current = asyncio.Semaphore(CALLS_AT_ONCE), True


class Desk:
    """Make it before the fleet starts, and use `crew` inside `fleet.operator` once it has."""

    def __init__(self, fleet: Fleet, folder: Path, on_restore: OnRestore) -> None:
        self._fleet, self._folder, self._on_restore = fleet, folder, on_restore
        self.register = _Register(folder)
        self._backup = b""
        # What each node keeps of the map for its next start.
        self._learnt: dict[str, list[Group]] = defaultdict(list)
        with self.register.transaction():
            for group in fleet.groups.values():
                self.register.put_group(group)
                for member in group.members:
                    self.enrolled(Machine(member.name, group.kind, member.site, member.lan))
                    self._look_after(fleet[member.name])
        self.register.mark_published(self.register.groups())
        for site in fleet.sites:
            _send_maps_to(fleet.agent(site))

    @classmethod
    @contextmanager
    def opened(cls, fleet: Fleet, on_restore: OnRestore) -> Iterator["Desk"]:
        clock = SimpleNamespace(time=lambda: EPOCH_S + fleet.world.now)
        with ExitStack() as stack:
            for module in (register, token_keys):
                stack.enter_context(patch.object(module, "time", clock))
            desk = cls(fleet, Path(stack.enter_context(TemporaryDirectory())), on_restore)
            stack.enter_context(patch.object(restoring, "DirectoryDisk", desk._emptied_disk))
            stack.callback(desk.register.db.close)
            yield desk

    def crew(self, tell: Callable[[str], None]) -> Crew:
        return Crew(_Operator(self.register, self._fleet.operator), tell, PATIENCE_S)

    def enrol(self, crew: Crew, name: str) -> Process:
        """Give a machine that awaits it a certificate and the map. Its process is not started."""
        fleet, machine = self._fleet, self.register.machine(name)
        key = signing_key(name).public_key().public_bytes_raw()
        group = self.register.group(machine.group)
        generation = group.version
        certified = certified_key(name, generation).public_key().public_bytes_raw()
        group = group.certifying(name, certified, generation)
        crew.save(group.changing(name, lambda member: token_keys.signing_with(member, key)))
        self.enrolled(machine)
        self.share_map(machine.group)
        if name not in fleet.world.processes:
            self._look_after(fleet.add_node(Member(name, machine.site, "", "")))
        fleet[name].identity = Identity(machine.role, machine.site, name, generation)
        return fleet[name]

    def share_map(self, group: str) -> None:
        """Processes that start from now on know the group as the register has it."""
        self._fleet.groups[group] = self.register.group(group)

    def enrolled(self, machine: Machine) -> None:
        self.register.put_machine(machine)
        self.register.db.execute("UPDATE machines SET enrolled_at=0 WHERE name=?", (machine.name,))

    def _emptied_disk(self, data_dir: Path) -> Any:
        process = self._fleet[data_dir.relative_to(self._folder).as_posix()]
        process.drive.wipe()
        return process.disk

    def _look_after(self, node: Process) -> None:
        start, data_dir = node.main, self._folder / node.name
        data_dir.mkdir(parents=True)

        async def main(process: Process) -> Any:
            runtime, memory, group = process.runtime, process.boot_memory, group_of(node.name)
            while True:
                try:
                    await restoring.restore_if_released(runtime, data_dir, memory, group)
                    break
                except OSError:
                    await asyncio.sleep(RESTART_AFTER_S)
            program = await start(process)
            for learnt in self._learnt[node.name]:
                program.homes.topology.put(learnt)
            briefings = Briefings(data_dir)
            program.homes.before_leading(partial(briefings.store, program.homes))
            if why := restoring.why_held(data_dir):
                program.homes.replica.withdraw(why)
            obey = partial(self._obey, node, data_dir, briefings)
            program.homes.rpc.serve(orders.CARE, obey, operators)
            if process.identity.role == "site":
                AgentMailbox(program.homes)
            return program

        node.main = main

    async def _obey(
        self, node: Process, data_dir: Path, briefings: Briefings, _: Identity, order: orders.Order
    ) -> orders.Report:
        homes = node.program.homes
        try:
            match order:
                case orders.Learn(groups):
                    self._learnt[node.name] += groups
                    for group in groups:
                        homes.topology.put(group)
                case orders.Brief():
                    briefings.keep(order)
                case orders.Upload(offset, data, size):
                    restoring.receive(data_dir, offset, data, size)
                case orders.CheckUpload(sha256):
                    self._backup = restoring.check_upload(data_dir, homes.group, sha256)
                case orders.Hold():
                    restoring.hold(data_dir, homes.group, order)
                    homes.replica.withdraw(restoring.WHY_HELD)
                case orders.Restore(revision) if restoring.release(data_dir, revision):
                    world = self._fleet.world
                    world.after(0.0, self._on_restore, homes.group, self._backup, revision)
                    world.after(ACT_AFTER_S, _restart, node, node.lives)
                case orders.Abandon(revision) if restoring.abandon(data_dir, revision):
                    self._fleet.world.after(ACT_AFTER_S, _restart, node, node.lives)
        except OSError as error:
            raise Conflict(f"{node.name} cannot use its files: {error.strerror}.") from None
        blank = {"life": 0, "generation": 0, "expires_at": 0.0, "map_version": 0}
        now = node.runtime.clock.wall()
        return orders.Report(version=VERSION, issuer="", trusts=[], now=now, **blank)


def _send_maps_to(agent: Process) -> None:
    start = agent.main

    async def main(process: Process) -> Any:
        program = await start(process)

        async def obey(order: orders.Learn) -> None:
            for group in order.groups:
                program._rpc.topology.put(group)

        process.runtime.spawn(take_orders(program._rpc, SimpleNamespace(obey=obey)), "orders")
        return program

    agent.main = main


def _restart(node: Process, life: int) -> None:
    if node.running and node.lives == life:
        node.kill()
        node.start()
