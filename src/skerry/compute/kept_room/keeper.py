"""A site's leader follows its reserves of room, and moves places off hosts that go out of service.

At a site with no such reserve it runs no timer.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.compute.kept_room import counting, places
from skerry.compute.kept_room.counting import ROWS_A_TRANSACTION
from skerry.compute.site.settings import reconciled_settings, require_all_known
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.mapper.large_tables import resumable
from skerry.mapper.long_reads import serve_long_read
from skerry.models.directory import Flavor
from skerry.models.hosts import Aggregate
from skerry.models.kept_room import CountedServer, KeptRoom, RoomReserve, RoomWanted
from skerry.models.servers import Server
from skerry.net.rpc import nodes_and_operators
from skerry.quota.usage import require

ROUND_S = 5.0
# While a reserve is not in force, as just after a restore, other projects can take its room.
RETRY_S = 0.25


class RoomAsk(Struct, frozen=True):
    token: str | None
    project_id: str
    # If given, the answer is for this reserve in place of the present one.
    instead: RoomWanted = ()


KEPT_ROOM = Procedure[RoomAsk, KeptRoom]("compute.kept_room", RoomAsk, KeptRoom)


class RoomKeeper:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens, self._has_news = homes, tokens, asyncio.Event()
        serve_long_read(homes, KEPT_ROOM, self._read, nodes_and_operators)
        homes.while_leading(self._run)
        if not homes.is_worker:
            for kind in RoomReserve, Flavor, Aggregate:
                homes.watch(kind, lambda _: self._has_news.set())

    def _read(self, reader: Reader, ask: RoomAsk) -> KeptRoom | Awaitable[KeptRoom]:
        require(
            self._tokens, reader, ask.token, "admin" if ask.instead else "reader", ask.project_id
        )
        kept = reader.get(KeptRoom, ask.project_id) or KeptRoom(project_id=ask.project_id)
        if not ask.instead:
            return places.Arrangement(reader, kept, kept.wanted).present if kept.wanted else kept
        require_all_known(reader, self._homes.site)
        return self._if_it_wanted(ask.project_id, ask.instead)

    async def _if_it_wanted(self, project_id: str, wanted: RoomWanted) -> KeptRoom:
        reader, found = self._homes.local, await self._servers_for({project_id: wanted})
        kept = reader.get(KeptRoom, project_id) or KeptRoom(project_id=project_id)
        servers = (reader.get(Server, each) for each in found[project_id][:ROWS_A_TRANSACTION])
        return places.Arrangement(reader, kept, wanted, filter(None, servers)).best()

    async def _run(self) -> None:
        # By project, the reserve for which this leader has counted all of the site's servers.
        homes, searched = self._homes, dict[str, RoomWanted]()
        swept: dict[str, RoomWanted] | None = None
        while True:
            self._has_news.clear()
            rows = homes.local.query(RoomReserve).where(site=homes.site)
            reserves = {row.project_id: row.wanted for row in rows}
            in_force = self._in_force()
            ids = sorted({*reserves, *in_force})
            with homes.runtime.isolated("keep room"):
                new = {key: each for key, each in reserves.items() if searched.get(key) != each}
                if new:  # No search is made while its result would be refused.
                    await homes.write_now(lambda tx: reconciled_settings(tx, homes.site))
                found = await self._servers_for(new) if new else {}
                searched = {key: each for key, each in reserves.items() if key not in new}
                for each in ids:
                    with homes.runtime.isolated("keep room"):
                        await self._settle_with(each, found.get(each, []))
                        # A search may miss a server that changes meanwhile. Such a one counts
                        # itself, but only if its reserve was in force before the search began.
                        if each in new and in_force.get(each) == new[each]:
                            searched[each] = new[each]
                if (in_force := self._in_force()) != swept:
                    await self._sweep()
                    swept = in_force
            wait_s = RETRY_S if searched != reserves else ROUND_S if ids else None
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._has_news.wait()

    def _in_force(self) -> dict[str, RoomWanted]:
        return {row.project_id: row.wanted for row in self._homes.local.query(KeptRoom)}

    async def _servers_for(self, reserves: dict[str, RoomWanted]) -> dict[str, list[str]]:
        """By project, all that count towards its reserve. Enough to fill it come first."""
        homes, found = self._homes, defaultdict[str, list[str]](list)
        counts = Counter[tuple[str, str]]()

        def note(server: Server) -> None:
            for flavor, most in reserves.get(project_id := server.project_id, ()):
                if counting.counts_as(homes.local, server, flavor):
                    counts[project_id, flavor.id] += 1
                    ids, is_needed = found[project_id], counts[project_id, flavor.id] <= most
                    ids.insert(0 if is_needed else len(ids), server.id)

        servers = resumable(homes.local.query(Server))
        await homes.runtime.long_work.collect("kept room", map(note, servers))
        return found

    async def _settle_with(self, project_id: str, server_ids: list[str]) -> None:
        for start in range(0, len(server_ids) or 1, ROWS_A_TRANSACTION):
            batch = server_ids[start : start + ROWS_A_TRANSACTION]
            await self._homes.write_now(partial(self._settle, project_id, batch))

    def _settle(self, project_id: str, server_ids: list[str], tx: Transaction) -> None:
        reconciled_settings(tx, self._homes.site)
        reserve = tx.get(RoomReserve, project_id, self._homes.site)
        found = [server for each in server_ids if (server := tx.get(Server, each))]
        places.settle(tx, project_id, reserve.wanted if reserve else (), found)

    async def _sweep(self) -> None:
        homes = self._homes
        if homes.local.last(CountedServer) is None:
            return
        rows = resumable(homes.local.query(CountedServer))
        steps = (row if counting.is_stale(homes.local, row) else None for row in rows)
        stale = await homes.runtime.long_work.collect("kept room", steps)
        for start in range(0, len(stale), ROWS_A_TRANSACTION):
            batch = stale[start : start + ROWS_A_TRANSACTION]
            await homes.write_now(partial(counting.forget, batch))
