"""A site's leader keeps the plan of each project that has only plain servers there.

Clients read a server's groups and networks, and must be able to in a cut. Such a site does not join
the project. It uses nothing in the plan, so its silence holds up no deletion.

A joined site's copy comes from the region alone. While that is silent, it keeps a later plan here.
"""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Any

from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.plans import NetworkNames, Plan, PlanCopy, SeenPlan, Share
from skerry.models.quota import NOTHING, Rights
from skerry.networks import shares
from skerry.networks.asking import PAUSE_S, STEP_S
from skerry.networks.fetching import HeldPlans
from skerry.networks.lending import Lending
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import SkerryError

PROJECTS_AT_ONCE = 8
BORROW_AFTER_S = 1.0


class Follower:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._held, self._lending = homes, HeldPlans(homes), Lending(homes)
        self._is_watching, self._has_news = False, asyncio.Event()
        # The latest change of each row. None stands for every project.
        self._noted: dict[bytes, RecordChange[Any]] | None = None
        self._busy, self._first_tries = set[str](), asyncio.Semaphore(PROJECTS_AT_ONCE)
        self._borrowing = set[str]()
        # Projects whose first group, network or router came while they had servers here, until
        # the site has a plan. Every node notes them, as it may be the next to lead.
        self._were_empty = set[str]()
        homes.watch(NetworkNames, self._note_firsts)
        for kind in (SeenPlan, PlanCopy):
            homes.watch(kind, self._note_stored)
        homes.while_leading(self._run)

    def _note(self, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None or not self._homes.is_leader:
            self._noted = None
        elif self._noted is not None:
            self._noted |= {change.stored.key: change for change in changes}
        self._has_news.set()

    def _note_firsts(self, changes: list[RecordChange[NetworkNames]] | None) -> None:
        for change in changes or ():
            names = change.after
            is_first = names and self._is_due(names.project_id) and not _has_items(change.before)
            if names and is_first and not shares.stored_plan(self._homes.local, names.project_id):
                self._were_empty.add(names.project_id)

    def _note_stored(self, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None:
            self._were_empty.clear()
        for change in changes if changes and self._were_empty else ():
            if row := change.after:
                self._were_empty.discard(row.project_id)

    async def _run(self) -> None:
        homes, self._noted = self._homes, None
        if not self._is_watching:
            self._is_watching = True
            for kind in (Rights, NetworkNames, Share, PlanCopy):
                homes.watch(kind, self._note)
        while True:
            self._has_news.clear()
            for project_id in await self._take_noted():
                if not self._is_due(project_id):
                    self._were_empty.discard(project_id)
                elif project_id not in self._busy:
                    self._busy.add(project_id)
                    homes.runtime.keep("follow a project's plan", self._see_to, project_id)
            await self._has_news.wait()
            await asyncio.sleep(PAUSE_S)  # A burst of launches shares one look.

    async def _take_noted(self) -> list[str]:
        homes, noted, self._noted = self._homes, self._noted, {}
        rows: Any = (change.after or change.before for change in (noted or {}).values())
        if noted is None:
            rows = (
                row for kind in (Rights, SeenPlan) for row in resumable(homes.local.query(kind))
            )
        return await homes.runtime.long_work.collect("", (row and row.project_id for row in rows))

    def _is_due(self, project_id: str) -> bool:
        local = self._homes.local
        if not (version := _wanted(local, project_id)):
            return local.row(SeenPlan, project_id) is not None
        seen = local.get(SeenPlan, project_id)
        return seen is None or seen.plan.version < version

    async def _see_to(self, project_id: str) -> None:
        """Only its first try takes a turn, so a silent region holds up no other's projects."""
        backoff = Backoff(self._homes.runtime.random, 0.2, 2.0)
        if project_id not in self._borrowing:
            self._borrowing.add(project_id)
            self._homes.runtime.keep("borrow a project's plan", self._borrow, project_id)
        await self._keep_if_empty(project_id)
        async with self._first_tries:
            await self._try(project_id)
        while self._homes.is_leader and self._is_due(project_id):
            await self._keep_if_empty(project_id)
            await backoff.pause()
            await self._try(project_id)
        self._busy.remove(project_id)
        self._were_empty.discard(project_id)

    async def _keep_if_empty(self, project_id: str) -> None:
        """Before the region is asked, as only the nodes' memory knows it until then."""
        if project_id in self._were_empty and not self._homes.local.row(SeenPlan, project_id):
            with suppress(SkerryError):
                await self._homes.write_now(partial(_store_empty, project_id))

    async def _borrow(self, project_id: str) -> None:
        """Apart from the tries at the region, so that silent sites delay none of those."""
        backoff = Backoff(self._homes.runtime.random, 0.5, 10.0)
        await asyncio.sleep(BORROW_AFTER_S)
        while project_id in self._busy:
            with suppress(SkerryError):
                if plan := await self._lending.borrow(project_id):
                    await self._homes.write_now(partial(_store, project_id, plan))
            await backoff.pause()
        self._borrowing.remove(project_id)

    async def _try(self, project_id: str) -> None:
        version = _wanted(local := self._homes.local, project_id)
        if not self._is_due(project_id) or (version and shares.copy_of(local, project_id)):
            return  # For a joined site, the Copier asks the region.
        with suppress(SkerryError):
            plan = await self._held.fetch(None, project_id, version, STEP_S) if version else None
            await self._homes.write_now(partial(_store, project_id, plan))


def _wanted(reader: Reader, project_id: str) -> int:
    """The version to keep, or 0 for none.

    A copy outlasts its last item, since reads need one until that deletion is confirmed. It
    outlasts the last server too, since the site could launch another in a cut.
    """
    if (names := reader.get(NetworkNames, project_id)) is None:
        return 0
    if copy := shares.copy_of(reader, project_id):
        return names.edited_at if copy.version < names.edited_at else 0
    if (rights := reader.get(Rights, project_id)) is None:
        return 0
    is_needed = _has_items(names) and rights.used != NOTHING
    return names.edited_at if is_needed or reader.row(SeenPlan, project_id) else 0


def _has_items(names: NetworkNames | None) -> bool:
    return bool(names and (names.groups or names.networks or names.has_routers or names.has_parts))


def _store_empty(project_id: str, tx: Transaction) -> None:
    """That is the last plan which the site knew. With the version 0, it never counts as current."""
    if not tx.row(SeenPlan, project_id):
        _store(project_id, Plan(limits=shares.names_in(tx, project_id).limits), tx)


def _store(project_id: str, plan: Plan | None, tx: Transaction) -> None:
    if plan is None:
        tx.delete(SeenPlan(project_id=project_id, plan=Plan()))
    elif not (seen := tx.get(SeenPlan, project_id)) or seen.plan.version < plan.version:
        tx.put(SeenPlan(project_id=project_id, plan=plan))
