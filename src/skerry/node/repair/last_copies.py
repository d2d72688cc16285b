"""A retired site can never return, so it must not be the last to have anything that was confirmed.

Its nodes are silent by then. So only what other groups show counts, and they do the copying.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from skerry.directory.copied import could_hide_a_change
from skerry.directory.placement import home_of
from skerry.images.settling import ADD_KEEPERS, KEEPING_SITES
from skerry.images.stock import IMAGES_A_PAGE, KEPT_AT, STOCK, Kept, Stock
from skerry.node.operator import CALLS_AT_ONCE, MAP_TIMEOUT_S
from skerry.node.repair.crew import Crew, listed
from skerry.runtime.errors import OTHER_VERSION, Conflict, SkerryError

LOOK_AGAIN_S = 1.0


async def hand_over(crew: Crew, site: str, give_up: bool) -> list[str]:
    """Wait until two other sites have each of its images, or as many as can take it now.

    Returns the images that no other site showed, of which there are none unless they are given up.
    """
    alone: list[Kept] = []

    async def obstacle() -> str | None:
        nonlocal alone
        survey = _Survey(crew, site)
        await survey.run()
        alone = [image for image in survey.images.values() if not survey.holders(image)]
        if give_up:
            return None
        _refuse_to_lose(site, alone, survey.unseen_regions())
        if not (copying := await survey.add_keepers()):
            return None
        await asyncio.sleep(LOOK_AGAIN_S)
        return f"{listed(copying)} has yet to copy them. {site} is not retired until then."

    await crew.until(f"other sites to take the images of {site}", obstacle)
    return sorted(image.id for image in alone)


def _refuse_to_lose(site: str, alone: list[Kept], unseen: set[str]) -> None:
    if alone:
        others = {name for image in alone for name in image.keepers} - {site}
        named = ", ".join(sorted(f"{image.id} (project {image.owner})" for image in alone))
        cause = f"No other site that answers has the data of these images: {named}."
        repair = f"Bring back {site}" + f", or a keeper among {listed(others)}" * bool(others)
    elif unseen:
        cause = (
            f"{listed(unseen)} is down or restoring, and too few groups with its latest changes "
            f"answer. So {site} may be the last to have a change, or an image."
        )
        repair = "Bring back that region, or the sites where its nodes stand or once stood"
    else:
        return
    raise Conflict(
        f"{cause} {site} was not retired. {repair}, and run this again. If they are gone for good, "
        "give --give-up-data.",
        images=sorted(image.id for image in alone),
    )


class _Survey:
    """One look at the fleet, without the site that is leaving."""

    def __init__(self, crew: Crew, site: str) -> None:
        self._crew, self._site, self._topology = crew, site, crew.operator.topology
        self._others = [group for group in self._topology.sites() if group.name != site]
        self.images: dict[str, Kept] = {}
        # The groups whose whole catalog was read.
        self._heard: set[str] = set()
        self._stocks: dict[str, list[Stock]] = {}
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)

    async def run(self) -> None:
        await asyncio.gather(*(self._read(home.name) for home in self._topology.possible_homes()))
        if self._unread_regions():
            await asyncio.gather(*(self._read(site.name) for site in self._others))
        images = self.images.values()
        await self._take_stock(name for image in images for name in image.keepers)
        short = [image for image in images if len(self.holders(image)) < KEEPING_SITES]
        await self._take_stock(name for image in short for name in image.staged_at)

    def unseen_regions(self) -> set[str]:
        """Those whose confirmed changes need not be at any group that answered (`copied.py`)."""
        topology, unread = self._topology, self._unread_regions()
        return {
            name
            for name in unread
            if len(unread) > 1 or could_hide_a_change(topology, topology.group(name), self._heard)
        }

    def holders(self, image: Kept) -> list[str]:
        """Its keepers first."""
        return [
            site
            for site in dict.fromkeys(image.keepers + image.staged_at)
            if any(image.file.name in stock.whole for stock in self._stocks.get(site, ()))
        ]

    async def add_keepers(self) -> set[str]:
        """Returns the keepers that answer and have room, but lack a file."""
        copying: set[str] = set()
        for image in self.images.values():
            if (home := home_of(self._topology, image.id).name) in self._unread_regions():
                continue
            holders, chosen = self.holders(image), await self._choose(image)
            if not {*chosen}.issubset(image.keepers):
                await self._crew.operator.homes.write(home, ADD_KEEPERS, (image.id, chosen))
            copying.update({*chosen}.difference(holders))
        return copying

    async def _choose(self, image: Kept) -> list[str]:
        holders = self.holders(image)
        chosen = holders[:KEEPING_SITES]
        if len(chosen) == KEEPING_SITES:
            return chosen
        nearest = (site.name for site in self._topology.nearest(holders[0], self._others))
        candidates = iter(dict.fromkeys([*image.keepers, *image.staged_at, *nearest]))
        while len(chosen) < KEEPING_SITES and (some := list(islice(candidates, CALLS_AT_ONCE))):
            await self._take_stock(some)
            chosen += [site for site in some if site not in holders and self._has_room(site, image)]
        return chosen[:KEEPING_SITES]

    def _has_room(self, site: str, image: Kept) -> bool:
        """Its leader fetches the file, and any node may lead."""
        stocks = self._stocks.get(site)
        return bool(stocks and all(stock.room_bytes >= image.file.size for stock in stocks))

    def _unread_regions(self) -> set[str]:
        return {home.name for home in self._topology.possible_homes()} - self._heard

    async def _read(self, group: str) -> None:
        read, cursor = self._crew.operator.homes.read, None
        try:
            while True:
                async with self._turns:
                    page = await read(group, KEPT_AT, (self._site, cursor), MAP_TIMEOUT_S)
                for image in page.images:
                    self._note(image)
                if (cursor := page.cursor) is None:
                    break
            if not page.is_restoring:
                self._heard.add(group)
        except SkerryError as error:
            if OTHER_VERSION in error.message:  # 0.6.0 keeps no image's data.
                self._heard.add(group)

    def _note(self, image: Kept) -> None:
        """One group's copy may be older than another's."""
        known = self.images.get(image.id, image)
        self.images[image.id] = replace(
            image,
            keepers=tuple(dict.fromkeys(known.keepers + image.keepers)),
            staged_at=tuple(dict.fromkeys(known.staged_at + image.staged_at)),
        )

    async def _take_stock(self, sites: Iterable[str]) -> None:
        async def ask(site: str, node: str) -> None:
            names = [i.file.name for i in self.images.values() if site in i.keepers + i.staged_at]
            with suppress(SkerryError):
                for first in range(0, len(names) or 1, IMAGES_A_PAGE):
                    async with self._turns:
                        some = names[first : first + IMAGES_A_PAGE]
                        stock = await self._crew.rpc.call(node, STOCK, some, MAP_TIMEOUT_S)
                    self._stocks[site].append(stock)

        wanted = {*sites} - self._stocks.keys()
        asked = [site for site in self._others if site.name in wanted]
        self._stocks.update({site.name: [] for site in asked})
        await asyncio.gather(*(ask(s.name, member.name) for s in asked for member in s.members))
