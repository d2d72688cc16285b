"""A site's leader keeps the plan of each project that has only plain servers there.

Clients read a server's groups and networks, and must be able to in a cut. Such a site does not join
the project. It uses nothing in the plan, so its silence holds up no deletion.
"""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Any

from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.formats import V0_8, fleet_uses
from skerry.models.plans import NetworkNames, Plan, SeenPlan, Share
from skerry.models.quota import NOTHING, Rights
from skerry.networks import shares
from skerry.networks.asking import PAUSE_S, STEP_S
from skerry.networks.fetching import HeldPlans
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import SkerryError

PROJECTS_AT_ONCE = 8
UPGRADE_LOOK_S = 1.0


class Follower:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._held = homes, HeldPlans(homes)
        self._is_watching, self._has_news = False, asyncio.Event()
        # The latest change of each row. None stands for every project.
        self._noted: dict[bytes, RecordChange[Any]] | None = None
        self._busy, self._first_tries = set[str](), asyncio.Semaphore(PROJECTS_AT_ONCE)
        # Projects whose first group, network or router came while they had servers here.
        self._were_empty = set[str]()
        homes.while_leading(self._run)

    def _note(self, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None or not self._homes.is_leader:
            self._noted = None
        elif self._noted is not None:
            self._noted |= {change.stored.key: change for change in changes}
        self._has_news.set()

    def _note_firsts(self, changes: list[RecordChange[NetworkNames]] | None) -> None:
        for change in (changes or ()) if self._homes.is_leader else ():
            names = change.after
            if names and self._is_due(names.project_id) and not _has_items(change.before):
                self._were_empty.add(names.project_id)

    async def _run(self) -> None:
        homes, self._noted, self._were_empty = self._homes, None, set()
        while not fleet_uses(homes.local, V0_8):
            await asyncio.sleep(UPGRADE_LOOK_S)
        if not self._is_watching:
            self._is_watching = True
            for kind in (Rights, NetworkNames, Share):
                homes.watch(kind, self._note)
            homes.watch(NetworkNames, self._note_firsts)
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
        async with self._first_tries:
            await self._try(project_id)
        while self._homes.is_leader and self._is_due(project_id):
            if project_id in self._were_empty and not self._homes.local.row(SeenPlan, project_id):
                with suppress(SkerryError):
                    await self._homes.write_now(partial(_store_empty, project_id))
            await backoff.pause()
            await self._try(project_id)
        self._busy.remove(project_id)
        self._were_empty.discard(project_id)

    async def _try(self, project_id: str) -> None:
        with suppress(SkerryError):
            version = _wanted(self._homes.local, project_id)
            plan = await self._held.fetch(None, project_id, version, STEP_S) if version else None
            await self._homes.write_now(partial(_store, project_id, plan))


def _wanted(reader: Reader, project_id: str) -> int:
    """The version to keep, or 0 for none.

    A copy outlasts its last item, since reads need one until that deletion is confirmed.
    """
    names = reader.get(NetworkNames, project_id)
    if not (names and (_has_items(names) or reader.row(SeenPlan, project_id))):
        return 0
    rights = reader.get(Rights, project_id)
    has_servers = rights is not None and rights.used != NOTHING
    return names.sequence if has_servers and not shares.copy_of(reader, project_id) else 0


def _has_items(names: NetworkNames | None) -> bool:
    return bool(names and (names.groups or names.networks or names.has_routers))


def _store_empty(project_id: str, tx: Transaction) -> None:
    """That is the last plan which the site knew. With the version 0, it never counts as current."""
    if not tx.row(SeenPlan, project_id):
        _store(project_id, Plan(limits=shares.names_in(tx, project_id).limits), tx)


def _store(project_id: str, plan: Plan | None, tx: Transaction) -> None:
    if plan is None:
        tx.delete(SeenPlan(project_id=project_id, plan=Plan()))
    else:
        tx.put(SeenPlan(project_id=project_id, plan=plan))
