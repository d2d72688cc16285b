"""Finding a stored port, which may have left the site that its id names, and moving it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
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
from skerry.directory import project_region
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.ports import PortRow, Trail
from skerry.networks import edits, moves, protocol, shares
from skerry.networks.asking import PAUSE_S
from skerry.networks.protocol import Readiness
from skerry.networks.service import LAST_TRY_S
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OutcomeUnknown, Refused, SkerryError, Unavailable

T = TypeVar("T")

MOST_TRIES = 3
LEAST_MOVE_S = PLACE_WITHIN_S = 2.0


@dataclass
class _Chase:
    # Whether a site has said that one of the request's ports has moved.
    has_missed: bool = False
    # The project and the first site of each port that it has sent off.
    origins: dict[str, tuple[str, str]] = field(default_factory=dict)
    # The site of each that is promised to it.
    promised: dict[str, str] = field(default_factory=dict)


# Within `chasing`.
_chase: ContextVar[_Chase] = ContextVar("a request's ports")


async def leads_to(
    services: Services, request: Request, port_ids: Iterable[str], asks_region: bool = False
) -> Leads:
    """The sites to ask first. One that has lost a port says where it went.

    The region is asked in place of a site that is out of reach.
    """
    homes, caller, leads = services.homes, request.caller, Leads()
    for port_id in port_ids:
        home = await model.home_of_id(services, port_id)
        if homes.local.row(PortRow, port_id) and not asks_region:
            leads.setdefault(homes.site, {})
            continue
        trail = homes.local.get(Trail, port_id)
        trail = trail if trail and caller.has("reader", trail.project_id) else None
        site = trail.site if trail else moves.first_site(homes.topology, port_id)
        if site and (asks_region or _may_have_moved_any(services, request)):
            is_served = moves.is_served(homes.topology, site)
            is_out = not is_served or (
                site != homes.site and not await services.networks.may_reach(site)
            )
            with suppress(*[Unavailable] * is_served):
                if (asks_region or is_out) and (
                    told := await _ask_region(services, request, port_id)
                ):
                    trail, home = told[port_id], None
        if trail:
            leads.follow(homes.topology, trail)
        elif home:
            leads.setdefault(home.name, {})
    return leads


async def seeking(
    services: Services,
    request: Request,
    port_ids: Sequence[str],
    read: Callable[[Leads], Awaitable[T]],
) -> T:
    """If a site proves silent, the ports may have left it."""
    leads = await leads_to(services, request, port_ids)
    try:
        return await read(leads)
    except Unavailable:
        if (others := await leads_to(services, request, port_ids, True)).keys() >= leads.keys():
            raise
    return await read(others)


async def find(services: Services, request: Request, port_id: str) -> tuple[str, PortRow, bool]:
    """Its site, its row, and whether its server's guest runs."""
    homes, scan = services.homes, Scan(request.caller.token, ids=(port_id,))

    async def ask(scans: dict[str, Scan]) -> dict[str, Found]:
        return {s: await homes.read(s, orders.PORTS, scans[s], READ_WITHIN_S) for s in scans}

    read = partial(following_trails, homes.topology, ask, scan=scan)
    answers = await seeking(services, request, [port_id], read)
    for site, found in answers.items():
        for row, is_on in found.ports:
            return site, row, is_on
    raise edits.not_found("port", port_id)


def _may_have_moved_any(services: Services, request: Request) -> bool:
    """An admin may mean any project's port."""
    caller = request.caller
    return caller.is_admin or shares.names_in(services.homes.local, caller.project_id).last_move > 0


async def _ask_region(
    services: Services, request: Request, port_id: str
) -> dict[str, Trail | None]:
    """Empty if the port has never moved."""
    homes, caller, told = services.homes, request.caller, dict[str, Trail | None]()
    asked = {project_region(homes.topology, caller.project_id): caller.project_id}
    if caller.is_admin:
        asked = {home.name: "" for home in homes.topology.homes()}

    async def ask(region: str) -> None:
        question = caller.token, asked[region], port_id
        try:
            told.update(await homes.write(region, protocol.PLACE, question, PLACE_WITHIN_S))
        except OutcomeUnknown as error:
            raise Unavailable(f"Cannot ask {region} where port {port_id} is: {error}") from None

    try:
        await _each(map(ask, asked))
    except Unavailable:
        if not told:
            raise
    return told


async def site_of(services: Services, request: Request, port_id: str) -> str | None:
    """Where to send an order, within `chasing`. None if no site can have such a port."""
    leads = await leads_to(services, request, [port_id])
    may_be_stale = leads.keys() - {services.homes.site} and _may_have_moved_any(services, request)
    if may_be_stale or any(leads.values()) or _chase.get(_Chase()).has_missed:
        return (await find(services, request, port_id))[0]
    return next(iter(leads), None)


async def chasing(
    services: Services,
    request: Request,
    attempt: Callable[[], Awaitable[T]],
    takes_ports: Callable[[T], bool] = lambda _: True,
) -> T:
    """It begins again if a site says that one of its ports has just moved.

    If it is refused, its promises end. The ports that it has brought go back, unless the refusal
    is for a silent group.
    """
    before = _chase.set(undo := _Chase())
    try:
        outcome = await _try_in_turn(undo, attempt)
        if undo.promised and not takes_ports(outcome):
            await _end_promises(services, request, undo.promised)
        return outcome
    except Refused as refusal:
        await _end_promises(services, request, undo.promised)
        # A port that another request has taken meanwhile cannot move, and so stays with it.
        origins = {} if isinstance(refusal, Unavailable) else dict(undo.origins)
        with suppress(SkerryError):
            await _each(
                bring(services, request, project_id, [port_id], site)
                for port_id, (project_id, site) in origins.items()
            )
        raise
    finally:
        _chase.reset(before)


async def _try_in_turn(chase: _Chase, attempt: Callable[[], Awaitable[T]]) -> T:
    for _ in range(MOST_TRIES - 1):
        try:
            return await attempt()
        except Unavailable as refusal:
            if "moved_port_of" not in refusal.details:
                raise
        chase.has_missed = True
    return await attempt()


async def if_all_can_leave(
    services: Services, request: Request, port_ids: Iterable[str]
) -> dict[str, str] | None:
    """The site of each."""
    try:
        found = await _each(find(services, request, each) for each in port_ids)
        for here, row, _ in found:
            require_can_follow(row, here, "another site")
    except Refused:
        return None
    return {row.id: here for here, row, _ in found}


async def keep_for_launch(
    services: Services,
    request: Request,
    ports: dict[str, str],
    site: str | None,
    has_key: bool = False,
) -> dict[str, str]:
    """Gives those that its site must fetch. A site of 0.8.0 cannot, so they are brought."""
    homes, caller = services.homes, request.caller
    if site and not fleet_uses(homes.local, V0_9):
        await bring(services, request, caller.project_id, list(ports), site)
        return {}
    # In one order, or two launches could each wait for the other's promise.
    for here, port_ids in _by_site(ports):
        _chase.get().promised |= dict.fromkeys(port_ids, here)
        asked = caller.token, orders.PromisePorts(port_ids, request.id, site, has_key)
        try:
            await services.networks.when_ready(
                caller, here, partial(homes.write, here, orders.CHANGE, asked)
            )
        except OutcomeUnknown as error:
            raise Unavailable(f"Cannot ask {here} for a port: {error} Nothing was done.") from None
    return ports


async def _end_promises(services: Services, request: Request, ports: dict[str, str]) -> None:
    """One that is not reached lapses."""
    token, write = request.caller.token, services.homes.write
    with suppress(SkerryError):
        await _each(
            write(here, orders.CHANGE, (token, orders.EndPromises(ids, request.id)), LAST_TRY_S)
            for here, ids in _by_site(ports)
        )


def _by_site(ports: dict[str, str]) -> list[tuple[str, tuple[str, ...]]]:
    return [(s, tuple(p for p in ports if ports[p] == s)) for s in sorted({*ports.values()})]


async def bring(
    services: Services, request: Request, project_id: str, port_ids: list[str], site: str
) -> None:
    """It begins only if all of them can move."""
    caller, networks = request.caller, services.networks

    async def find_away() -> list[tuple[str, PortRow]]:
        found = await _each(find(services, request, each) for each in dict.fromkeys(port_ids))
        return [(here, row) for here, row, _ in found if here != site]

    async def send_off(here: str, row: PortRow) -> None:
        _chase.get().origins.setdefault(row.id, (project_id, here))
        asked = caller.token, orders.MovePort(row.id, site)
        try:
            await networks.when_ready(
                caller, here, lambda: services.homes.write(here, orders.CHANGE, asked)
            )
        except (OutcomeUnknown, Unavailable) as error:
            # It is looked for afterwards, which waits until both sites have heard of its move.
            if isinstance(error, Unavailable) and "moved_port_of" not in error.details:
                raise

    runtime, tries = services.homes.runtime, 0
    while away := await find_away():
        for here, row in away:
            if row.project_id != project_id:
                raise edits.not_found("port", row.id)
            require_can_follow(row, here, site)
        if not tries:
            # First, so that no port is sent to a site that cannot hear of it.
            await networks.prepare(caller, site, Readiness(project_id, for_ports=True))
        elif time_left(runtime.clock) < LEAST_MOVE_S:
            raise Unavailable(f"Port {row.id} could not leave {here}. Nothing was done. Try again.")
        else:  # Another request wanted it too, or the deletion of its group has yet to fail.
            await asyncio.sleep(runtime.random.uniform(0, tries * PAUSE_S))
        await _each(starmap(send_off, away))
        tries += 1


async def _each(steps: Iterable[Awaitable[T]]) -> list[T]:
    """All have ended before the first failure is raised."""
    tasks = list(map(asyncio.ensure_future, steps))
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]
