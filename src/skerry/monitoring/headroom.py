"""What a site could launch if it were cut now, within its idle rights and its hosts' room."""

from collections.abc import Awaitable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

from skerry.compute.agents import images
from skerry.compute.attachments.addresses.network import free_by_block, network_of
from skerry.compute.kept_room import places
from skerry.compute.launching.demands import image_fits, minimum_of, promised
from skerry.compute.launching.drivers import RunsOn, can_run, for_real_guest
from skerry.compute.launching.placement import room_for
from skerry.compute.site.settings import settings_of, unheard_host
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, replace
from skerry.mapper.large_tables import LocalIndex
from skerry.mapper.long_reads import serve_long_read
from skerry.models.directory import Flavor, Image, Project
from skerry.models.hosts import Host
from skerry.models.quota import Rights
from skerry.models.servers import ServerFlavor, Shape
from skerry.models.size import Size
from skerry.net.rpc import nodes_and_operators
from skerry.net.topology import Group
from skerry.quota.rights import read_rights
from skerry.quota.usage import require
from skerry.runtime.errors import Invalid

# A page holds up the site's event loop for a few milliseconds.
ROWS_A_PAGE = 500
PAYER = "headroom"

# Of those that a project may use.
MAX_FLAVORS = 64

Bound = Literal["instances", "cores", "ram", "room", "hosts", "flavors", "images", "disabled"]
_QUOTAS: tuple[Bound, ...] = ("instances", "cores", "ram")
# The name of an image for each kind of host and least flavor that some image needs.
Minimums = dict[tuple[RunsOn, Shape], str]


class Forecast(Struct, frozen=True):
    """How many of a project's smallest flavor would launch, if no other project launched."""

    servers: int
    bound_by: Bound
    flavor: str | None = None
    # The room that binds is the network's. It is no `Bound`, as 0.5.0 can read no other.
    lacks_addresses: bool = False
    # The name of an image that boots there with that flavor.
    image: str | None = None


class Headroom(Struct, frozen=True):
    project_id: str
    project: str
    used: Size
    idle: Size
    reserve: Size
    is_reserve_held: bool = True
    # None until the forecast has been made.
    could_launch: Forecast | None = None
    # The names of the images that it could boot there. None if the site's hosts need no data.
    images: tuple[str, ...] | None = None


class PageAsk(Struct, frozen=True):
    token: str | None
    after_project: str = ""


HEADROOM = Procedure[PageAsk, list[Headroom]]("monitoring.headroom", PageAsk, list[Headroom])


def serve_headroom(homes: Homes, tokens: Tokens) -> None:
    shared = LocalIndex(homes, Image, lambda image: _is_shared(image) or None)
    site, by_data = homes.topology.group(homes.site), images.index_by_data(homes)

    def page(reader: Reader, ask: PageAsk) -> Awaitable[list[Headroom]]:
        require(tokens, reader, ask.token, "admin")
        forecaster = _Forecaster(homes, site, shared, by_data)
        rows = islice(headrooms(reader, ask.after_project), ROWS_A_PAGE)
        return forecaster.complete([(row, forecaster.minimums_for(row.project_id)) for row in rows])

    serve_long_read(homes, HEADROOM, page, nodes_and_operators)


async def headroom_at(homes: Homes, token: str | None, site: str) -> list[Headroom]:
    """A project that is left out could launch nothing."""
    rows: list[Headroom] = []
    while True:
        page = await homes.read(site, HEADROOM, PageAsk(token, rows[-1].project_id if rows else ""))
        rows += page
        if len(page) < ROWS_A_PAGE:
            return [row for row in rows if row.used or row.idle or row.reserve]


def headrooms(reader: Reader, after: str = "") -> Iterator[Headroom]:
    """It holds no scan open, so the store may change between two rows."""
    while stored := reader.query(Rights).where(project_id__gt=after).first():
        after = stored.project_id
        if project := reader.get(Project, after):
            rights = read_rights(reader, after)
            is_held = (rights.used + rights.idle).covers(rights.reserve)
            yield Headroom(after, project.name, rights.used, rights.idle, rights.reserve, is_held)


class _Forecaster:
    def __init__(
        self, homes: Homes, site: Group, shared: LocalIndex[Image], by_data: LocalIndex[Image]
    ) -> None:
        self._homes, reader = homes, homes.local
        self._reader, self._hosts = reader, reader.query(Host).all()
        self._flavors = list(_smallest_first(reader))
        self._room: dict[tuple[str, RunsOn], int] = {}
        self._awaits_a_host = unheard_host(reader, site.name) is not None
        self._has_real_guests = any(host.real_guests for host in self._hosts)
        is_bridged = any(
            h.real_guests and h.hypervisor and h.hypervisor.has_network for h in self._hosts
        )
        self._for_data: RunsOn = for_real_guest(is_bridged) if self._has_real_guests else ""
        self._kinds: set[RunsOn] = {self._for_data if h.real_guests else "" for h in self._hosts}
        self._network = network_of(settings_of(reader, site.name), site.number)
        self._addresses = 0
        self._images: list[Image] | None = None
        if any(map(images.as_neighbour, self._hosts)):
            held = (
                reader.get(Image, row.id) for row in images.at_site(reader, by_data) if row.hosts
            )
            self._images = [image for image in held if image and image.status == "active"]
        bootable = shared.find_at_once(True) if self._images is None else self._images
        self._shared_minimums = self._minimums(filter(_is_shared, bootable))

    async def complete(self, rows: list[tuple[Headroom, Minimums]]) -> list[Headroom]:
        blocks = free_by_block(self._reader, self._network.cidr)
        self._addresses = sum(await self._homes.runtime.long_work.collect(PAYER, blocks))
        return [
            replace(
                row,
                could_launch=await self._of(row, minimums),
                images=self._images_of(row.project_id),
            )
            for row, minimums in rows
        ]

    def _images_of(self, project_id: str) -> tuple[str, ...] | None:
        if self._images is None:
            return None
        return tuple(
            image.name or image.id
            for image in self._images
            if _is_shared(image) or image.owner == project_id
        )

    async def _of(self, row: Headroom, minimums: Minimums) -> Forecast:
        """The smallest flavor that launches at all, or else why the smallest does not."""
        project = self._reader.get(Project, row.project_id)
        if project is None or not project.enabled:
            return Forecast(0, "disabled")
        if self._awaits_a_host:
            return Forecast(0, "hosts")
        if not minimums:
            return Forecast(0, "images")
        usable = (
            flavor
            for listed, flavor in self._flavors
            if (listed.is_public or project.id in listed.access)
            and any(image_fits(flavor, minimum) for _, minimum in minimums)
            and (flavor.disk_gb or self._images is None)
        )
        smallest = None
        for flavor in islice(usable, MAX_FLAVORS):
            named: dict[RunsOn, str] = {}
            for (runs_on, least), name in minimums.items():
                if image_fits(flavor, least):
                    named.setdefault(runs_on, name)
            each = [(await self._with(flavor, row, kind), name) for kind, name in named.items()]
            forecast, image = max(each, key=lambda pair: pair[0].servers)
            if forecast.servers:
                return replace(forecast, image=image)
            smallest = smallest or forecast
        return smallest or Forecast(0, "flavors")

    def minimums_for(self, project_id: str) -> Minimums:
        if self._is_ample(self._shared_minimums):
            return self._shared_minimums
        own: Iterable[Image] = self._reader.query(Image).where(owner=project_id)
        if self._images is not None:
            own = (image for image in self._images if image.owner == project_id)
        return self._shared_minimums | self._minimums(own)

    def _minimums(self, among: Iterable[Image]) -> Minimums:
        """With a name for each, of those that boot here. It stops once they are ample."""
        found: Minimums = {}
        for image in among:
            if image.shown_status == "active" and (self._has_real_guests or not image.location):
                runs_on = self._for_data if image.file or image.location else ""
                found.setdefault((runs_on, minimum_of(image)), image.name or image.id)
                if self._is_ample(found):
                    break
        return found

    def _is_ample(self, minimums: Minimums) -> bool:
        """Whether each kind of host has an image that any flavor fits."""
        return bool(minimums) and all((kind, Shape()) in minimums for kind in self._kinds)

    async def _with(self, flavor: ServerFlavor, row: Headroom, runs_on: RunsOn) -> Forecast:
        can_boot, key = partial(can_run, runs_on=runs_on), (flavor.id, runs_on)
        if key not in self._room:
            self._room[key] = await room_for(self._homes, PAYER, flavor, can_boot)
        room = self._room[key] + places.empty_for(self._reader, row.project_id, flavor, can_boot)
        is_serving = room or any(host.takes_guests for host in self._hosts)
        bounds: dict[Bound, int] = {"room" if is_serving else "hosts": room}
        for unit, held, each in zip(_QUOTAS, astuple(row.idle), astuple(flavor.size), strict=True):
            bounds[unit] = held // each
        tightest = min(bounds, key=bounds.__getitem__)
        if self._addresses < bounds[tightest]:
            return Forecast(self._addresses, "room", flavor.name, lacks_addresses=True)
        return Forecast(bounds[tightest], tightest, flavor.name)


def _is_shared(image: Image) -> bool:
    return image.visibility in ("public", "community")


def _smallest_first(reader: Reader) -> Iterator[tuple[Flavor, ServerFlavor]]:
    live = (flavor for flavor in reader.query(Flavor) if not flavor.deleted)
    for flavor in sorted(live, key=lambda f: (f.vcpus, f.ram_mb, f.disk_gb, f.name)):
        with suppress(Invalid):
            yield flavor, promised(flavor)
