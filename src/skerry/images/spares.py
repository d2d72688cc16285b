"""A site's leader has another site copy each file that it took, before its image is active."""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory.nearby import first_answer
from skerry.images.protocol import (
    CALL_TIMEOUT_S,
    FIND_SPARE,
    HOLD,
    IS_SPARE,
    OFFER_ROOM,
    POLL_S,
    Spare,
)
from skerry.images.settling import may_keep_alone
from skerry.images.shelf import Shelf
from skerry.mapper import Homes
from skerry.models.images import ImageFile
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Elsewhere, SkerryError, Unavailable

TRIES = 3
# The rest are asked in a random order, so that no silent neighbourhood holds up every try.
NEAREST_FIRST = 4
OFFER_WITHIN_S = 4.0
RESULT_LASTS_S = 30.0


async def await_spare(homes: Homes, file: ImageFile) -> Spare:
    """For an endpoint. It takes as long as the file needs to cross the WAN."""
    ask = partial(homes.rpc.call_group, homes.site, FIND_SPARE, file, CALL_TIMEOUT_S)
    try:
        while (spare := await ask()) is None:
            pass
    except SkerryError as error:
        return Spare(None, error.message)
    return spare


async def first_with_room(rpc: Rpc, nodes: list[str], size: int) -> str | None:
    async def ask(node: str) -> str:
        if not await rpc.call(node, OFFER_ROOM, size, OFFER_WITHIN_S):
            raise Unavailable(f"{node} has no room.")
        return node

    with suppress(SkerryError):
        return await first_answer([partial(ask, node) for node in nodes], OFFER_WITHIN_S)
    return None


class Spares:
    def __init__(self, homes: Homes, shelf: Shelf) -> None:
        self._homes, self._shelf = homes, shelf
        self._searches: dict[ImageFile, asyncio.Future[Spare]] = {}
        # The site that each search last asked, by the file's name.
        self._asked: dict[str, str] = {}
        homes.rpc.serve(FIND_SPARE, self._find, homes.rpc.own_group)
        homes.rpc.serve(IS_SPARE, self._is_spare, homes.rpc.own_group)

    def take(self, file: ImageFile) -> Spare | None:
        """None while the search goes on. After a result, the next call begins another."""
        return self._searches.pop(file).result() if self._search_for(file).done() else None

    def _require_leader(self) -> None:
        if not self._homes.is_leader:
            raise Elsewhere("This node does not lead its site.", self._homes.leader)

    async def _is_spare(self, _: Identity, asked: tuple[str, str]) -> bool:
        self._require_leader()
        return asked in self._asked.items()

    async def _find(self, _: Identity, file: ImageFile) -> Spare | None:
        self._require_leader()
        await asyncio.wait([search := self._search_for(file)], timeout=POLL_S)
        return search.result() if search.done() else None

    def _search_for(self, file: ImageFile) -> asyncio.Future[Spare]:
        async def run(search: asyncio.Future[Spare]) -> None:
            if not search.done():
                search.set_result(await self._search(file))
            if search.result().site is not None:
                self._shelf.on_change()
            await asyncio.sleep(RESULT_LASTS_S)
            if self._searches.get(file) is search:
                del self._searches[file]
                self._asked.pop(file.name, None)

        if file not in self._searches:
            self._searches[file] = asyncio.Future()
            self._homes.runtime.keep("find an image a second site", run, self._searches[file])
        return self._searches[file]

    async def _search(self, file: ImageFile) -> Spare:
        homes = self._homes
        if may_keep_alone(homes.topology, homes.site):
            return Spare("")
        # Why each site that answered has no copy.
        causes: dict[str, str] = {}
        for _ in range(TRIES):
            if (offer := await self._first_offer(file, causes)) is None:
                break
            site, node = offer
            self._asked[file.name] = site
            try:
                while not await homes.rpc.call(node, HOLD, file, CALL_TIMEOUT_S):
                    pass
                return Spare(site)
            except Conflict as error:
                return Spare(None, error.message)
            except SkerryError as error:
                causes[site] = f"{site} did not copy it: {error}"
        return Spare(None, next(iter(causes.values()), "No other site answers."))

    async def _first_offer(self, file: ImageFile, causes: dict[str, str]) -> tuple[str, str] | None:
        """A site with room, and its node that said so. Sites that have failed are asked last."""
        homes = self._homes

        async def ask(site: str) -> tuple[str, str]:
            if node := await homes.rpc.call_group(site, OFFER_ROOM, file.size, OFFER_WITHIN_S):
                return site, node
            # That was only one node's word.
            if node := await first_with_room(homes.rpc, homes.topology.names_in(site), file.size):
                return site, node
            causes[site] = f"{site} has no room."
            raise Unavailable(causes[site])

        others = (site for site in homes.topology.served_sites() if site.name != homes.site)
        sites = [site.name for site in homes.topology.nearest(homes.site, others)]
        far = sites[NEAREST_FIRST:]
        sites[NEAREST_FIRST:] = homes.runtime.random.sample(far, len(far))
        sites.sort(key=lambda site: (site in causes, bool(homes.topology.group(site).parent)))
        with suppress(SkerryError):
            return await first_answer([partial(ask, site) for site in sites], OFFER_WITHIN_S)
        return None
