"""Reaching the sites that store a project's ports and floating addresses."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

from skerry.api.compute.ages import wants_ages, wants_every_site
from skerry.api.messages import Request
from skerry.api.network import model, requests
from skerry.api.network.selection import Row, in_order, order_of, page_in, page_size
from skerry.api.services import Services
from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.orders import Done, PortOrder
from skerry.compute.site.admin_calls import known_site
from skerry.directory.placement import UUID_ID
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.mapper import Procedure
from skerry.mapper.ages import some_of
from skerry.mapper.large_tables import resumable
from skerry.models.plans import Network, NetworkNames
from skerry.models.ports import NicOrder
from skerry.networks import edits
from skerry.networks.edits import Edit
from skerry.networks.home import require_upgraded
from skerry.networks.ids import EXTERNAL_NETWORK
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NotFound, SkerryError, Unavailable

Asked = TypeVar("Asked")
Answer = TypeVar("Answer")

READ_WITHIN_S = 3.0
MAX_SORTED_ROWS = 3000


class Run(NamedTuple):
    """The first rows of one source, in the order of their ids."""

    rows: list[Row]
    # The id up to which it has been read, unless it has no more.
    reached: str | None = None


def merged(runs: Sequence[Run], is_descending: bool, limit: int) -> Run:
    """As far as all of them have been read."""
    rows = [row for run in runs for row in run.rows]
    rows.sort(key=lambda row: row["id"], reverse=is_descending)
    edge = (max if is_descending else min)(filter(None, (run.reached for run in runs)), default="")
    rows = [row for row in rows if not (edge and is_past(row["id"], edge, is_descending))]
    return Run(rows[:limit], rows[limit - 1]["id"] if len(rows) > limit else edge or None)


def is_descending(request: Request) -> bool:
    """Of the order by id in which sources are read."""
    return next((way for key, way in order_of(request) if key == "id"), True)


async def page_of(request: Request, read: Callable[[str | None, int], Awaitable[Run]]) -> Run:
    """`read` is given a marker and a limit. To sort by anything but the id, all rows are read."""
    limit, marker, order = page_size(request), request.args.get("marker"), order_of(request)
    if marker is not None and not UUID_ID.fullmatch(marker):
        raise Invalid("The marker is not an id.")
    if not order or order[0][0] == "id":
        return await _filled(read, marker, limit, limit=1)
    rows, has_more = await _filled(read, None, MAX_PAGE_ROWS, limit=MAX_SORTED_ROWS)
    if has_more:
        raise Invalid(f"Over {MAX_SORTED_ROWS} rows sort only by id. Narrow the search.")
    return Run(*page_in(request, in_order(request, rows)))


async def _filled(
    read: Callable[[str | None, int], Awaitable[Run]], marker: str | None, step: int, limit: int
) -> Run:
    """At least `limit` rows if there are that many, as stock clients stop at an empty page."""
    rows, marker = await read(marker, step)
    while marker and len(rows) < limit:
        more, marker = await read(marker, step)
        rows += more
    return Run(rows, marker)


def is_past(row_id: str, marker: str | None, is_descending: bool) -> bool:
    return marker is None or (row_id < marker if is_descending else row_id > marker)


async def site_for(
    services: Services,
    request: Request,
    project_id: str,
    nics: Sequence[NicOrder],
    site: str | None,
) -> str:
    """Where all those networks and ports are.

    A network that has no hint and no ports yet is brought to the given site, or to that of the
    others. One that has never had a site otherwise gets this endpoint's.
    """
    networks, own = services.networks, dict[str, str]()

    def elsewhere(what: str, found: str) -> Invalid:
        return Invalid(
            f"{what} is at {found}, not at {site}. Nothing was done. A network is at one site: "
            "that of its availability_zone_hints, or else that of its first port."
        )

    for nic in nics:
        what = f"Port {nic.port_id}" if nic.port_id else f"Network {nic.network_id}"
        if (found := await _site_of(services, project_id, nic)) is None:
            raise NotFound(f"{what} does not exist.")
        if nic.network_id in networks.names(project_id).networks:
            own[nic.network_id] = found
        elif (site := site or found) != found:
            raise elsewhere(what, found)
    site = site or next(filter(None, own.values()), services.homes.site)
    require_upgraded(services.homes.local)
    if moves := {key: (found, site) for key, found in own.items() if found != site}:
        known_site(services.homes, site)
        with suppress(Conflict):
            plan = await networks.change(request.caller, project_id, Edit(place=moves))
            own = {key: edits.required(plan, Network, key).site for key in own}
    for network_id, found in own.items():
        if found not in ("", site):
            raise elsewhere(f"Network {network_id}", found)
    return site


async def _site_of(services: Services, project_id: str, nic: NicOrder) -> str | None:
    networks = services.networks
    if nic.network_id == EXTERNAL_NETWORK:
        raise Forbidden(
            "The external network has no ports. Use a site's own, or a floating address."
        )
    if home := await model.home_of_id(services, nic.port_id or nic.network_id):
        return home.name if nic.port_id or nic.network_id == model.network_id(home) else None
    if nic.port_id:
        return None
    if nic.network_id not in networks.names(project_id).networks:
        await networks.latest_names(project_id)
    return networks.names(project_id).networks.get(nic.network_id)


async def send(services: Services, request: Request, site: str, order: PortOrder) -> Done:
    async def attempt() -> Done:
        return await services.homes.write(site, orders.CHANGE, (request.caller.token, order))

    done = await services.networks.when_ready(request.caller, site, attempt)
    for server in done.servers:
        services.listing.note_write(server)
    if isinstance(order, orders.MakePort | orders.MakeFloating):
        await learn_of_ports(services, order.project_id)
    elif isinstance(order, orders.Attach):
        await learn_of_ports(services, done.servers[0].project_id)
    return done


async def learn_of_ports(services: Services, project_id: str) -> None:
    """After a project's first, so that this endpoint's next list looks for them."""
    if not services.networks.names(project_id).has_ports:
        with suppress(SkerryError):
            await services.networks.latest_names(project_id)


def projects_listed(request: Request) -> list[str | None]:
    """As in Neutron, an admin lists every project's, for which None stands."""
    caller, named = request.caller, requests.named_projects(request)
    if named is None:
        return [None if caller.is_admin else caller.project_id]
    return list(named)


async def are_any_stored(services: Services, project_id: str | None) -> bool:
    if project_id is not None:
        return services.networks.names(project_id).has_ports
    every = (n.has_ports or None for n in resumable(services.homes.local.query(NetworkNames)))
    return any(await services.homes.runtime.long_work.collect("", every))


async def holding_ports(services: Services, request: Request, project_id: str | None) -> list[str]:
    """The sites that may store that project's ports and floating addresses."""
    if not await are_any_stored(services, project_id):
        return []
    if project_id is None:
        return [site.name for site in services.homes.topology.served_sites()]
    joins = await services.networks.joins(request.caller, project_id)
    return [join.site for join in joins if join.has_ports]


class Canvass:
    """One request's reads of several sites. Only a caller who reads ages can do without one."""

    def __init__(self, services: Services, request: Request) -> None:
        self._homes = services.homes
        self._may_lack_sites = wants_ages(request) and not wants_every_site(request)
        self.silent: set[str] = set()

    async def ask(
        self, sites: Iterable[str], question: Procedure[Asked, Answer], asked: Asked
    ) -> list[Answer]:
        async def ask(site: str) -> list[Answer]:
            try:
                return [await self._homes.read(site, question, asked, READ_WITHIN_S)]
            except Unavailable:
                self.silent.add(site)
                return []

        answers = await asyncio.gather(*(ask(site) for site in sites if site not in self.silent))
        if self.silent and not self._may_lack_sites:
            raise Unavailable(
                f"Cannot ask {some_of(sorted(self.silent))} for its ports and floating addresses. "
                "Try again later, or narrow the search to another site's network, port or server."
            )
        return [answer for found in answers for answer in found]
