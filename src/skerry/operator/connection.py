"""An operator's way into a running fleet: the operator's certificate, and no replica."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Iterable
from itertools import chain
from pathlib import Path
from typing import TypeVar

from skerry.directory.membership import Memberships
from skerry.hubs.protocol import AnyReplica
from skerry.identity.bootstrap import bootstrap
from skerry.mapper import Homes
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Topology
from skerry.node.process import allow_many_files, open_network
from skerry.operator.install.old_register import refuse_old_register
from skerry.operator.install.register import Register
from skerry.runtime import real_runtime
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable
from skerry.store import client_store
from skerry.store.interface import Status
from skerry.store.operations import STATUS

T = TypeVar("T")

CALLS_AT_ONCE = 64
STATUS_TIMEOUT_S = 2.0
# Of sites, and of regions. Each has a copy of the whole map.
ASKED_OF_A_KIND = 3
MAP_TIMEOUT_S = 4.0
# In the operator's directory, from the first time that it reached the fleet.
HAS_RUN = "admin-created"


class Operator:
    def __init__(self, register: Register, *, even_if_old: bool = False) -> None:
        self.register, self._even_if_old = register, even_if_old
        self.runtime = real_runtime()
        self.topology = Topology(register.groups())
        self.topology.set_moves(register.moves())
        self.rpc = Rpc(self.runtime, open_network(register.tls), self.topology)
        self.homes = Homes(self.rpc, client_store(self.runtime, self.rpc))
        self._memberships = Memberships(self.homes)
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)
        # Whether the register can be taken to know which groups have been founded.
        self.is_current = even_if_old or not (register.path / HAS_RUN).exists()

    async def refuse_if_old(self) -> None:
        """Before a command acts. It passes if nobody answers, as in a fleet that is new or down."""

        async def map_at(group: Group) -> list[Group]:
            try:
                return await self._memberships.everything(group.name, MAP_TIMEOUT_S)
            except SkerryError:
                return []

        if not self._even_if_old:
            kinds = self.topology.regions(), self.topology.sites()
            maps = await _all(map_at(g) for groups in kinds for g in groups[:ASKED_OF_A_KIND])
            refuse_old_register(self.register, chain.from_iterable(maps))
            self.is_current |= any(maps[: len(kinds[0][:ASKED_OF_A_KIND])])

    async def publish(self) -> list[Group]:
        """Tell the fleet what has changed in the register, and give a new fleet its admin.

        Whatever can be published is, before the first failure is raised. It is safe to repeat.
        """
        published = await self._publish_changes()
        # Once only, or an admin who was removed on purpose would come back.
        if not (marker := self.register.path / HAS_RUN).exists():
            await bootstrap(self.homes, self.register.admin_password)
            marker.touch()
        awaited = [region for region in self.topology.regions() if region.awaits_start]
        await _all(map(self._look_for_start, awaited))
        return published + await self._publish_changes()

    async def _look_for_start(self, region: Group) -> None:
        """An index node must run, and have a leader from which it can learn of the split."""
        keepers = [member for member in region.members if member.keeps_index] or region.members
        statuses = await self.statuses(member.name for member in keepers)
        if any(isinstance(status, Status) and status.leader for status in statuses.values()):
            self.register.note_started(region.name)

    async def _publish_changes(self) -> list[Group]:
        published: list[Group] = []
        # Machines may enrol while a round is under way.
        while changed := self.register.groups(unpublished=True):
            # Another command may have moved homes, perhaps to a new region.
            self.topology.put(*self.register.groups())
            self.topology.set_moves(self.register.moves())
            try:
                published += await _all(self._publish(g.name) for g in changed if g.kind != "site")
            except (Unavailable, OutcomeUnknown):
                await self._publish_sites()
                raise
            published += await self._publish_sites()
        return published

    async def _publish_sites(self) -> list[Group]:
        """But no node may hear of a site in a region that it does not know."""
        changed = self.register.groups(unpublished=True)
        new = {g.name for g in changed if g.kind != "site" and 0 in self.register.versions(g.name)}
        sites = (group for group in changed if group.kind == "site" and group.region not in new)
        return await _all(self._publish(site.name) for site in sites)

    async def _publish(self, name: str) -> Group:
        sent: dict[int, Group] = {}

        def overwrite(current: Group | None) -> Group:
            if current and not self._even_if_old:
                refuse_old_register(self.register, [current])
            if current and current.has_started:
                # An old copy of the register must not undo a split of the index.
                self.register.note_started(name)
            group = self.register.group(name)
            sent[group.version] = group
            return group

        async with self._turns:
            stored = await self._memberships.change(None, name, overwrite)
        # A home of an earlier release stores it without the fields that it does not know.
        group = sent.get(stored.version, stored)
        self.register.mark_published([group])
        return group

    async def statuses(self, members: Iterable[str]) -> dict[str, Status | SkerryError]:
        """Each member's own account of its replica, or why it gave none."""

        async def ask(member: str) -> tuple[str, Status | SkerryError]:
            async with self._turns:
                try:
                    return member, await AnyReplica(self.rpc).call(
                        member, STATUS, None, STATUS_TIMEOUT_S
                    )
                except SkerryError as error:
                    return member, error

        return dict(await asyncio.gather(*map(ask, members)))


async def _all(work: Iterable[Awaitable[T]]) -> list[T]:
    """Lets all of it end before it raises the first failure."""
    results: list[T] = []
    for outcome in await asyncio.gather(*work, return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome
        results.append(outcome)
    return results


@contextlib.asynccontextmanager
async def operate(fleet_dir: Path, *, even_if_old: bool = False) -> AsyncIterator[Operator]:
    allow_many_files()
    with Register(fleet_dir) as register:
        operator = Operator(register, even_if_old=even_if_old)
        try:
            yield operator
        finally:
            operator.rpc.close()
            await operator.runtime.stop()
