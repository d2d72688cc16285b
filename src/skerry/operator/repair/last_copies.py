"""A retired site can never return, so it must not be the last to have anything that was confirmed.

Its nodes are silent by then. So only what other groups show counts, and they do the copying.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from skerry.directory.keepers import could_hide_a_change
from skerry.directory.placement import home_of
from skerry.images.protocol import LEAST_COPIES
from skerry.images.settling import ADD_KEEPERS, KEEPING_SITES
from skerry.images.stock import KEPT_AT, Kept, Stock
from skerry.models.images import ImageFile
from skerry.operator.connection import CALLS_AT_ONCE, MAP_TIMEOUT_S
from skerry.operator.repair.crew import Crew, listed
from skerry.operator.repair.site_copies import LOOK_AGAIN_S, reads_back, stock_of
from skerry.runtime.errors import Conflict, SkerryError
from skerry.store.interface import Status


async def hand_over(crew: Crew, site: str, give_up: bool) -> list[str]:
    """Wait until two other sites have read back each of its images, or one if that is all.

    Returns the images that no other site showed, of which there are none unless they are given up.
    """
    alone: list[Kept] = []
    read_back: set[tuple[str, str]] = set()

    async def obstacle() -> str | None:
        nonlocal alone
        survey = _Survey(crew, site, read_back)
        await survey.run()
        alone = [image for image in survey.images.values() if not survey.holders(image)]
        if give_up:
            return None
        _refuse_to_lose(site, alone, survey.unseen_regions())
        if not (copying := await survey.add_keepers()):
            short = survey.short_of_copies()
            _refuse_one_copy(site, short, survey.restoring_homes(short))
            return None
        await asyncio.sleep(LOOK_AGAIN_S)
        return f"{listed(copying)} has yet to copy them. {site} is not retired until then."

    await crew.until(f"other sites to take the images of {site}", obstacle)
    return sorted(image.id for image in alone)


def _refuse_to_lose(site: str, alone: list[Kept], unseen: set[str]) -> None:
    if alone:
        others = {name for image in alone for name in image.keepers} - {site}
        cause = f"No other site that answers has the data of these images: {_named(alone)}."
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


def _refuse_one_copy(site: str, short: list[Kept], restoring: set[str]) -> None:
    cause = "No other site that serves has room, or their region is down. Mend that."
    if restoring:
        cause = (
            f"{listed(restoring)} is restoring, and has no copy made until that ends. If `skerry "
            f"doctor` says that it awaits only {site}, this retirement is what will end it."
        )
    if short:
        raise Conflict(
            f"Only one site would have the data of these images: {_named(short)}. {cause} {site} "
            "was not retired. Run this again later. To go on with one copy, give --give-up-data."
        )


def _named(images: list[Kept]) -> str:
    return ", ".join(sorted(f"{image.id} (project {image.owner})" for image in images))


class _Survey:
    """One look at the fleet, without the site that is leaving."""

    def __init__(self, crew: Crew, site: str, read_back: set[tuple[str, str]]) -> None:
        """It adds to `read_back` each node and file that this command has had read whole."""
        self._crew, self._site, self._topology = crew, site, crew.operator.topology
        self._read_back = read_back
        self._others = [group for group in self._topology.sites() if group.name != site]
        self.images: dict[str, Kept] = {}
        # The groups whose whole catalog was read.
        self._heard: set[str] = set()
        self._restoring: set[str] = set()
        # By site, and then by node.
        self._stocks: dict[str, dict[str, Stock]] = {}
        self._serves: dict[str, bool] = {}
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)

    async def run(self) -> None:
        await asyncio.gather(*(self._read(home.name) for home in self._topology.possible_homes()))
        if self._unread_regions():
            await asyncio.gather(*(self._read(site.name) for site in self._others))
        images = self.images.values()
        await self._take_stock(name for image in images for name in image.keepers)
        await asyncio.gather(*map(self._check_copies, images))
        short = [image for image in images if len(self.holders(image)) < KEEPING_SITES]
        await self._take_stock(name for image in short for name in image.staged_at)
        await asyncio.gather(*map(self._check_copies, (i for i in short if i.staged_at)))

    def unseen_regions(self) -> set[str]:
        """Those whose confirmed changes need not be at any group that answered (`keepers.py`)."""
        topology, unread = self._topology, self._unread_regions()
        return {
            name
            for name in unread
            if len(unread) > 1 or could_hide_a_change(topology, topology.group(name), self._heard)
        }

    def holders(self, image: Kept) -> list[str]:
        """Its keepers first."""
        sites = dict.fromkeys(image.keepers + image.staged_at)
        return [site for site in sites if self._has_shown(site, image.file)]

    def short_of_copies(self) -> list[Kept]:
        others = sum(site.name != self._site for site in self._topology.served_sites())
        least = min(KEEPING_SITES, others)
        return [image for image in self.images.values() if len(self.holders(image)) < least]

    def restoring_homes(self, images: list[Kept]) -> set[str]:
        return self._restoring & {home_of(self._topology, image.id).name for image in images}

    def _claimants(self, site: str, file: ImageFile) -> list[str]:
        stocks = self._stocks.get(site, {})
        return sorted(node for node, stock in stocks.items() if file.name in stock.whole)

    def _has_shown(self, site: str, file: ImageFile) -> bool:
        return any((node, file.name) in self._read_back for node in self._claimants(site, file))

    async def _check_copies(self, image: Kept) -> None:
        for site in dict.fromkeys(image.keepers + image.staged_at):
            if len(self.holders(image)) >= KEEPING_SITES:
                return
            for node in self._claimants(site, image.file):
                if not self._has_shown(site, image.file):
                    await self._have_read_back(node, image)

    async def _have_read_back(self, node: str, image: Kept) -> None:
        try:
            async with self._turns:
                is_sound = await reads_back(self._crew.rpc, node, image.file)
        except SkerryError as error:
            return self._crew.tell(f"{node} did not check its copy of {image.id}: {error}")
        if is_sound:
            self._read_back.add((node, image.file.name))
        else:
            self._crew.tell(f"{node} has a damaged copy of {image.id}.")
        return None

    async def add_keepers(self) -> set[str]:
        """Returns the keepers that serve and have room, but lack a file."""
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
        around = self._topology.nearest(holders[0], self._others)
        nearest = (site.name for site in sorted(around, key=lambda site: bool(site.parent)))
        candidates = iter(dict.fromkeys([*image.keepers, *image.staged_at, *nearest]))
        while len(chosen) < KEEPING_SITES and (some := list(islice(candidates, CALLS_AT_ONCE))):
            await self._take_stock(some)
            for site in some:
                is_needed = len(chosen) < KEEPING_SITES and site not in holders
                if is_needed and await self._can_fetch(site, image):
                    chosen.append(site)
        return chosen

    async def _can_fetch(self, site: str, image: Kept) -> bool:
        """Any node with room fetches the file, and one full node does not speak for its site."""
        stocks = self._stocks.get(site, {}).values()
        if sum(stock.room_bytes >= image.file.size for stock in stocks) < LEAST_COPIES:
            return False
        if site not in self._serves:
            statuses = (await self._crew.statuses(site)).values()
            self._serves[site] = any(isinstance(s, Status) and s.can_serve for s in statuses)
        return self._serves[site]

    def _unread_regions(self) -> set[str]:
        return {home.name for home in self._topology.possible_homes()} - self._heard

    async def _read(self, group: str) -> None:
        read, cursor = self._crew.operator.homes.read, None
        with suppress(SkerryError):
            while True:
                async with self._turns:
                    page = await read(group, KEPT_AT, (self._site, cursor), MAP_TIMEOUT_S)
                for image in page.images:
                    self._note(image)
                if (cursor := page.cursor) is None:
                    break
            (self._restoring if page.is_restoring else self._heard).add(group)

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
                async with self._turns:
                    self._stocks[site][node] = await stock_of(self._crew.rpc, node, names)

        wanted = {*sites} - self._stocks.keys()
        asked = [site for site in self._others if site.name in wanted]
        self._stocks.update({site.name: {} for site in asked})
        await asyncio.gather(*(ask(s.name, member.name) for s in asked for member in s.members))
