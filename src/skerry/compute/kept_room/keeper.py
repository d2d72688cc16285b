"""A site's leader follows its reserves of room, and moves places off hosts that go out of service.

At a site with no such reserve it runs no timer.
"""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.compute.kept_room import places
from skerry.compute.site.settings import reconciled_settings, require_all_known
from skerry.directory import Tokens, ticks
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.kept_room import KeptRoom, RoomReserve, RoomWanted
from skerry.models.servers import Server
from skerry.net.rpc import nodes_and_operators
from skerry.quota.usage import require
from skerry.runtime.errors import Unavailable

ROUND_S = 5.0


class RoomAsk(Struct, frozen=True):
    token: str | None
    project_id: str
    # If given, the answer is for this reserve in place of the present one.
    instead: RoomWanted = ()


KEPT_ROOM = Procedure[RoomAsk, KeptRoom]("compute.kept_room", RoomAsk, KeptRoom)


class RoomKeeper:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens, self._has_news = homes, tokens, asyncio.Event()
        homes.serve_read(KEPT_ROOM, self._read, nodes_and_operators)
        homes.while_leading(self._run)
        if not homes.is_worker:
            homes.watch(RoomReserve, lambda _: self._has_news.set())

    def _read(self, reader: Reader, ask: RoomAsk) -> KeptRoom:
        require(
            self._tokens, reader, ask.token, "admin" if ask.instead else "reader", ask.project_id
        )
        kept = reader.get(KeptRoom, ask.project_id) or KeptRoom(project_id=ask.project_id)
        if not ask.instead:
            return kept
        if not ticks.has_begun(reader):  # A region of 0.6.0 would store the reserve without it.
            raise Unavailable(
                "Some nodes are not upgraded yet, and would keep no room. Nothing was changed."
            )
        require_all_known(reader, self._homes.site)
        return places.arranged(reader, kept, ask.instead)

    async def _run(self) -> None:
        # By project, the reserve for which this leader has looked through the site's servers.
        homes, searched = self._homes, dict[str, RoomWanted]()
        while True:
            self._has_news.clear()
            rows = homes.local.query(RoomReserve).where(site=homes.site)
            reserves = {row.project_id: row.wanted for row in rows}
            ids = sorted({*reserves, *(row.project_id for row in homes.local.query(KeptRoom))})
            with homes.runtime.isolated("keep room"):
                new = {key: each for key, each in reserves.items() if searched.get(key) != each}
                found = await self._servers_for(new) if new else {}
                searched = {key: each for key, each in reserves.items() if key not in new}
                for each in ids:
                    with homes.runtime.isolated("keep room"):
                        await homes.write_now(partial(self._settle, each, found.get(each, [])))
                        if each in new:
                            searched[each] = new[each]
            with suppress(TimeoutError):
                async with asyncio.timeout(ROUND_S if ids else None):
                    await self._has_news.wait()

    async def _servers_for(self, reserves: dict[str, RoomWanted]) -> dict[str, list[str]]:
        """By project. They are older than its reserve, or their hosts have brought them back."""
        homes, found = self._homes, defaultdict[str, list[str]](list)
        counts = Counter[tuple[str, str]]()

        def note(server: Server) -> None:
            for flavor, most in reserves.get(project_id := server.project_id, ()):
                if server.host and places.has_flavor(server, flavor):
                    counts[project_id, flavor.id] += 1
                    found[project_id] += [server.id] * (counts[project_id, flavor.id] <= most)

        require_all_known(homes.local, homes.site)
        servers = resumable(homes.local.query(Server))
        await homes.runtime.long_work.collect("kept room", map(note, servers))
        return found

    def _settle(self, project_id: str, server_ids: list[str], tx: Transaction) -> None:
        reconciled_settings(tx, self._homes.site)
        reserve = tx.get(RoomReserve, project_id, self._homes.site)
        found = filter(None, (tx.get(Server, each) for each in server_ids))
        places.settle(tx, project_id, reserve.wanted if reserve else (), found)
