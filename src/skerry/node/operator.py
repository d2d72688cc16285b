"""An operator's way into a running fleet: the operator's certificate, and no replica."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from skerry.directory.bootstrap import bootstrap
from skerry.directory.membership import Memberships
from skerry.mapper import Homes
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Topology
from skerry.node.install.register import Register
from skerry.node.process import allow_many_files, open_network
from skerry.runtime import real_runtime
from skerry.runtime.errors import SkerryError
from skerry.store import client_store
from skerry.store.interface import Status
from skerry.store.operations import STATUS

CALLS_AT_ONCE = 64
STATUS_TIMEOUT_S = 2.0


class Operator:
    def __init__(self, register: Register) -> None:
        self.register = register
        self.runtime = real_runtime()
        self.topology = Topology(register.groups())
        self.rpc = Rpc(self.runtime, open_network(register.tls), self.topology)
        self.homes = Homes(self.rpc, client_store(self.runtime, self.rpc))
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)

    async def publish(self) -> list[Group]:
        """Tell the fleet what has changed in the register, and give a new fleet its admin.

        Whatever can be published is, before the first failure is raised. It is safe to repeat.
        """
        published: list[Group] = []
        # Machines may enrol while a round is under way.
        while changed := self.register.groups(unpublished=True):
            for group in changed:
                self.topology.put(group)
            # Regions first, so that no node hears of a site in a region that it does not know.
            for kind in ("region", "site"):
                work = (self._publish(group.name) for group in changed if group.kind == kind)
                for outcome in await asyncio.gather(*work, return_exceptions=True):
                    if isinstance(outcome, BaseException):
                        raise outcome
                    published.append(outcome)
        # Once only, or an admin who was removed on purpose would come back.
        if not (marker := self.register.path / "admin-created").exists():
            await bootstrap(self.homes, self.register.admin_password)
            marker.touch()
        return published

    async def _publish(self, name: str) -> Group:
        async with self._turns:
            memberships = Memberships(self.homes)
            group = await memberships.change(None, name, lambda _: self.register.group(name))
        self.register.mark_published([group])
        return group

    async def statuses(self, members: Iterable[str]) -> dict[str, Status | SkerryError]:
        """Each member's own account of its replica, or why it gave none."""

        async def ask(member: str) -> tuple[str, Status | SkerryError]:
            async with self._turns:
                try:
                    return member, await self.rpc.call(member, STATUS, None, STATUS_TIMEOUT_S)
                except SkerryError as error:
                    return member, error

        return dict(await asyncio.gather(*map(ask, members)))


@contextlib.asynccontextmanager
async def operate(fleet_dir: Path) -> AsyncIterator[Operator]:
    allow_many_files()
    with Register(fleet_dir) as register:
        operator = Operator(register)
        try:
            yield operator
        finally:
            operator.rpc.close()
            await operator.runtime.stop()
