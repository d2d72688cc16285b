"""Reaching a volume. It is at the site that its id names, unless it has moved to a server's."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec

from skerry.api.messages import Request
from skerry.api.network import model
from skerry.api.network.canvass import Canvass
from skerry.api.services import Services
from skerry.compute.attachments.volumes import orders
from skerry.compute.attachments.volumes.changes import no_such_volume
from skerry.compute.attachments.volumes.orders import About, Action
from skerry.compute.launching import demands
from skerry.compute.launching.resolving import named_in_request
from skerry.images.service import current_image
from skerry.mapper import replace
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.servers import site_number_of
from skerry.models.volumes import MAX_SIZE_GB, TYPES, NewVolume, Volume
from skerry.net.channel import PATIENCE_S
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Invalid, NotFound, Unavailable

T = TypeVar("T")

_DEFAULT_TYPE = ("default", "__DEFAULT__")
_SOUGHT = "volumes. Try again later, or narrow the search to another availability_zone."


def canvass_for(services: Services, request: Request) -> Canvass:
    return Canvass(services, request, _SOUGHT)


def require_upgraded(services: Services) -> None:
    if not fleet_uses(services.homes.local, V0_9):
        raise Unavailable("There are no volumes until the fleet's upgrade has ended.")


def type_id(name: str) -> str:
    return f"00000000-0000-4000-8000-{TYPES[name]:012}"


def type_named(wanted: str) -> str:
    for name in TYPES:
        if wanted in (name, type_id(name)) or (name == "Default" and wanted in _DEFAULT_TYPE):
            return name
    raise NotFound(f"Volume type {wanted[:255]} could not be found. Use {' or '.join(TYPES)}.")


def described(size_gb: int, kind: str | None, image_id: str | None) -> NewVolume:
    require_size(size_gb)
    copies = TYPES[type_named(kind or "default")]
    return NewVolume(size_gb=size_gb, copies=copies, image_id=image_id or None)


def require_size(size_gb: int) -> None:
    if size_gb > MAX_SIZE_GB:
        raise Invalid(f"A volume has at most {MAX_SIZE_GB} GB. Nothing was done.")


async def check_image(services: Services, request: Request, new: NewVolume) -> None:
    if new.image_id:
        known = services.homes, services.tokens.copy, services.directory
        image = await named_in_request(current_image(*known, request.caller, new.image_id))
        demands.check_image(image)
        if new.size_gb < (least_gb := demands.minimum_of(image).disk_gb):
            raise Invalid(f"Image {image.id} needs a volume of {least_gb} GB. Nothing was done.")


async def show(services: Services, request: Request, volume_id: str) -> Volume:
    def ask(site: str, about: About) -> Awaitable[Volume]:
        return services.homes.read(site, orders.SHOW, about)

    return await _at_its_site(services, request, volume_id, ask)


async def change(services: Services, request: Request, volume_id: str, action: Action) -> Volume:
    ask = partial(send, services, request, action)
    return (await _at_its_site(services, request, volume_id, ask))[0]


async def send(
    services: Services, request: Request, action: Action, site: str, about: About
) -> orders.Done:
    asked = orders.Change(about.token, about.volume_id, about.arrival, action=action)
    attempt = partial(services.homes.write, site, orders.CHANGE, asked)
    done = await services.networks.when_ready(request.caller, site, attempt)
    if done[1]:
        services.listing.note_write(done[1])
    return done


async def bring(services: Services, request: Request, volume_id: str, site: str) -> None:
    """Only a volume with no copies can move."""

    async def give(home: str, about: About) -> None:
        if home == site or about.arrival:
            await send(services, request, orders.Edit(), home, about)
        if home != site:
            gone = await services.networks.when_ready(request.caller, home, partial(ask, home))
            await send(services, request, orders.Edit(), site, replace(about, arrival=gone))

    def ask(home: str) -> Awaitable[Volume]:
        asked = orders.Give(request.caller.token, volume_id, goes_to=site)
        left_s = time_left(services.homes.runtime.clock)
        return services.homes.rpc.call_group(home, orders.GIVE, asked, left_s, PATIENCE_S)

    await _at_its_site(services, request, volume_id, give)


async def _at_its_site(
    services: Services, request: Request, volume_id: str, ask: Callable[[str, About], Awaitable[T]]
) -> T:
    site, asked = await _first_site(services, request, volume_id), set[tuple[str, int]]()
    arrival: Volume | None = None
    while (step := (site, arrival.moves if arrival else 0)) not in asked:
        asked.add(step)
        try:
            return await ask(site, About(request.caller.token, volume_id, arrival))
        except Invalid as refusal:
            if not (site := refusal.details.get("goes_to", "")):
                raise
            arrival = msgspec.convert(refusal.details.get("arrival"), Volume | None)
        if services.homes.topology.group(site).retired:
            site, arrival = await _site_that_has(services, request, volume_id), None
    raise Unavailable(f"Volume {volume_id} is on its way to another site. Try again.")


async def _first_site(services: Services, request: Request, volume_id: str) -> str:
    if services.homes.local.row(Volume, volume_id):
        return services.homes.site
    if home := await model.home_of_id(services, volume_id):
        return home.name
    if services.homes.topology.site_by_number(site_number_of(volume_id) or -1):
        return await _site_that_has(services, request, volume_id)
    raise no_such_volume(volume_id)


async def _site_that_has(services: Services, request: Request, volume_id: str) -> str:
    """For one that was at a retired site, and may have left it."""
    caller, canvass = request.caller, canvass_for(services, request)
    scan = orders.Scan(caller.token, None if caller.is_admin else caller.project_id, only=volume_id)
    answers = await canvass.ask(await canvass.sites_of(scan.project_id), orders.SCAN, scan)
    last = max((found[0] for found, _ in answers if found), key=lambda v: v.moves, default=None)
    if last is None or services.homes.topology.group(last.goes_to or last.site).retired:
        raise no_such_volume(volume_id)
    return last.site
