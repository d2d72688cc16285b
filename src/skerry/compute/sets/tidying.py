"""A region's chore: it forgets long-deleted sets, and user data that no set has.

Only a deleted set's record lets a site delete its servers. So that record stays until every site
that the set ever named has said that it has none left, or is retired.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from skerry.compute.site.settings import require_all_known
from skerry.directory import log, set_rules
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.server_sets import ServerSet, SetMember, SetUserData
from skerry.net.rpc import regions
from skerry.recovery import tenure
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat

LOOK_EVERY_S, LEAST_REST_S = 60.0, 1.0
SITES_AT_ONCE, SETS_A_CALL = 16, 500
TIMEOUT_S = 3.0

# Those of these deleted sets that the site is done with.
_DONE_WITH = Procedure[list[str], list[str]]("sets.done_with", list[str], list[str])


def serve_done_with(homes: Homes) -> None:
    def done_with(reader: Reader, ids: list[str]) -> list[str]:
        require_all_known(reader, homes.site)  # A host may yet bring back a forgotten member.
        known = (reader.get(ServerSet, each) for each in ids[:SETS_A_CALL])
        deleted = (wish.id for wish in known if wish and wish.deleted)
        return [each for each in deleted if not reader.query(SetMember).where(set_id=each).first()]

    homes.serve_read(_DONE_WITH, done_with, regions)


class Tidier:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._has_news = homes, asyncio.Event()
        # By set, the sites that are done with it. A new leader asks again.
        self._done: dict[str, set[str]] = {}
        homes.watch(ServerSet, lambda _: self._has_news.set())
        homes.while_leading(self._run)

    async def _run(self) -> None:
        runtime = self._homes.runtime
        await repeat(runtime, "tidy sets", self._tidy, every_s=LOOK_EVERY_S, wake=self._has_news)

    async def _tidy(self) -> None:
        homes, collect = self._homes, self._homes.runtime.long_work.collect
        rows = resumable(homes.local.query(SetUserData))
        for row in await collect(
            "sets", (r if self._is_unused(homes.local, r) else None for r in rows)
        ):
            await homes.write_now(partial(self._erase, row))
        overdue = await collect("sets", self._overdue())
        self._done = {wish.id: self._done.get(wish.id, set()) for wish in overdue}
        await self._ask_sites(overdue)
        for wish in overdue:
            if not self._awaited(wish):
                await homes.write_now(partial(self._forget, wish))
        await asyncio.sleep(LEAST_REST_S)

    def _decides(self, reader: Reader, project_id: str) -> bool:
        return not log.is_restoring(reader) and tenure.holds(self._homes, reader, project_id)

    def _is_unused(self, reader: Reader, row: SetUserData) -> bool:
        wish = reader.get(ServerSet, row.set_id)
        return (wish is None or wish.deleted) and self._decides(reader, row.project_id)

    def _erase(self, row: SetUserData, tx: Transaction) -> None:
        if self._is_unused(tx, row):
            tx.delete(row)

    def _overdue(self) -> Iterator[ServerSet | None]:
        local, project_id = self._homes.local, ""
        while first := local.query(ServerSet).where(project_id__gt=project_id).first():
            if self._decides(local, project_id := first.project_id):
                yield from set_rules.long_deleted(local, project_id)
            yield None

    def _awaited(self, wish: ServerSet) -> set[str]:
        serving = {site.name for site in self._homes.topology.served_sites()}
        named = serving if wish.former_sites is None else serving.intersection(wish.former_sites)
        return named - self._done[wish.id]

    async def _ask_sites(self, overdue: list[ServerSet]) -> None:
        by_site, turns = defaultdict[str, list[str]](list), asyncio.Semaphore(SITES_AT_ONCE)
        for wish in overdue:
            for site in sorted(self._awaited(wish)):
                by_site[site].append(wish.id)

        async def ask(site: str, ids: list[str]) -> None:
            with suppress(SkerryError):
                async with turns:
                    done = await self._homes.read(site, _DONE_WITH, ids[:SETS_A_CALL], TIMEOUT_S)
                for set_id in self._done.keys() & done:
                    self._done[set_id].add(site)

        await asyncio.gather(*(ask(*each) for each in by_site.items()))

    def _forget(self, wish: ServerSet, tx: Transaction) -> None:
        homes = self._homes
        if self._decides(tx, wish.project_id) and tx.row(ServerSet, wish.id):
            log.append(tx, homes.topology.group(homes.group).number, ServerSet, (wish.id,), None)
