"""Finding a stored port, which may have left the site that its id names, and moving it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from itertools import starmap
from typing import TypeVar

from skerry.api.messages import Request
from skerry.api.network import model
from skerry.api.network.canvass import READ_WITHIN_S, Leads, following_trails
from skerry.api.services import Services
from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.moving import require_can_follow
from skerry.compute.attachments.ports.orders import Found, Scan
from skerry.directory.basis import noted_in
from skerry.mapper.large_tables import resumable
from skerry.models.plans import NetworkNames
from skerry.models.ports import PortRow, Trail
from skerry.networks import edits, moves
from skerry.networks.asking import PAUSE_S
from skerry.networks.protocol import Readiness
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OutcomeUnknown, Refused, SkerryError, Unavailable

T = TypeVar("T")

MOST_TRIES = 3
LEAST_MOVE_S = 2.0

# Within `chasing`: the project and the first site of each port that the request has sent off.
_origins: ContextVar[dict[str, tuple[str, str]]] = ContextVar("ports' origins")


async def leads_to(services: Services, request: Request, port_ids: Iterable[str]) -> Leads:
    """The sites to ask first. One that has lost a port says where it went."""
    homes, leads = services.homes, Leads()
    for port_id in port_ids:
        home = await model.home_of_id(services, port_id)
        if homes.local.row(PortRow, port_id):
            leads.setdefault(homes.site, {})
            continue
        with noted_in(None):
            trail = await known_trail(services, request, port_id)
        if trail:
            leads.follow(homes.topology, trail)
        elif home:
            leads.setdefault(home.name, {})
    return leads


async def find(services: Services, request: Request, port_id: str) -> tuple[str, PortRow, bool]:
    """Its site, its row, and whether its server's guest runs."""
    homes = services.homes

    async def ask(scans: dict[str, Scan]) -> dict[str, Found]:
        return {site: await homes.read(site, orders.PORTS, scans[site]) for site in scans}

    leads = await leads_to(services, request, [port_id])
    scan = Scan(request.caller.token, ids=(port_id,))
    for site, found in (await following_trails(homes.topology, ask, leads, scan)).items():
        for row, is_on in found.ports:
            return site, row, is_on
    raise edits.not_found("port", port_id)


async def site_of(services: Services, request: Request, port_id: str) -> str | None:
    """Where to send an order, within `chasing`. None if no site can have such a port."""
    leads = await leads_to(services, request, [port_id])
    # An admin may mean any project's port, of whose moves this endpoint knows nothing.
    may_be_stale = request.caller.is_admin and leads.keys() - {services.homes.site}
    if may_be_stale or any(leads.values()):
        return (await find(services, request, port_id))[0]
    return next(iter(leads), None)


async def chasing(services: Services, request: Request, attempt: Callable[[], Awaitable[T]]) -> T:
    """It begins again if a site says that one of its ports has just moved.

    If it is refused, the ports that it has brought go back, unless that is for a silent group.
    """
    origins = dict[str, tuple[str, str]]()
    before = _origins.set(origins)
    try:
        return await _chase(services, attempt)
    except Unavailable:
        raise
    except Refused:
        # A port that another request has taken meanwhile cannot move, and so stays with it.
        with suppress(SkerryError):
            await _each(
                bring(services, request, project_id, [port_id], site)
                for port_id, (project_id, site) in origins.items()
            )
        raise
    finally:
        _origins.reset(before)


async def _chase(services: Services, attempt: Callable[[], Awaitable[T]]) -> T:
    for _ in range(MOST_TRIES - 1):
        try:
            return await attempt()
        except Unavailable as refusal:
            if not isinstance(project_id := refusal.details.get("moved_port_of"), str):
                raise
        await services.networks.latest_names(project_id)
    return await attempt()


async def can_all_leave(services: Services, request: Request, port_ids: Iterable[str]) -> bool:
    try:
        for here, row, _ in await _each(find(services, request, each) for each in port_ids):
            require_can_follow(row, here, "another site")
    except Refused:
        return False
    return True


async def bring(
    services: Services, request: Request, project_id: str, port_ids: list[str], site: str
) -> None:
    """It begins only if all of them can move."""
    caller, networks = request.caller, services.networks
    prepare = partial(networks.prepare, caller, readiness=Readiness(project_id, for_ports=True))

    async def find_away() -> list[tuple[str, PortRow]]:
        found = await _each(find(services, request, each) for each in dict.fromkeys(port_ids))
        return [(here, row) for here, row, _ in found if here != site]

    async def send_off(here: str, row: PortRow) -> None:
        _origins.get({}).setdefault(row.id, (project_id, here))
        asked = caller.token, orders.MovePort(row.id, site)
        with suppress(OutcomeUnknown):  # It is looked for afterwards.
            await networks.when_ready(
                caller, here, lambda: services.homes.write(here, orders.CHANGE, asked)
            )
        await prepare(here)

    runtime, tries = services.homes.runtime, 0
    while away := await find_away():
        for here, row in away:
            if row.project_id != project_id:
                raise edits.not_found("port", row.id)
            require_can_follow(row, here, site)
        if not tries:
            await prepare(site)  # First, so that no port is sent to a site that cannot hear of it.
        elif time_left(runtime.clock) < LEAST_MOVE_S:
            raise Unavailable(f"Port {row.id} could not leave {here}. Nothing was done. Try again.")
        else:  # Another request wanted it too, or the deletion of its group has yet to fail.
            await asyncio.sleep(runtime.random.uniform(0, tries * PAUSE_S))
        await _each(starmap(send_off, away))
        await prepare(site)
        tries += 1


async def _each(steps: Iterable[Awaitable[T]]) -> list[T]:
    """All have ended before the first failure is raised."""
    tasks = list(map(asyncio.ensure_future, steps))
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]


async def known_trail(services: Services, request: Request, port_id: str) -> Trail | None:
    """Without the plan, the port's first site is asked, unless that has retired."""
    homes, networks, caller = services.homes, services.networks, request.caller
    if (first := moves.first_site(homes.topology, port_id)) is None:
        return None
    has_retired, owners = not moves.is_served(homes.topology, first), [caller.project_id]
    if has_retired and caller.is_admin:
        every = (names.project_id for names in resumable(homes.local.query(NetworkNames)))
        owners = await homes.runtime.long_work.collect("", every)
    for owner in (each for each in owners if first in networks.names(each).port_sites):
        try:
            plan = await networks.plan(
                caller, owner, READ_WITHIN_S, may_be_old=not has_retired, with_moves=True
            )
            if moved := plan.moved.get(port_id):
                return moved.trail(owner)
        except Unavailable:
            if has_retired and not homes.local.row(Trail, port_id):
                raise
    trail = homes.local.get(Trail, port_id)
    return trail if trail and caller.has("reader", trail.project_id) else None
