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
from skerry.directory.placement import UUID_ID
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.mapper import Procedure
from skerry.mapper.ages import some_of
from skerry.mapper.large_tables import resumable
from skerry.models.plans import NetworkNames
from skerry.models.ports import NicOrder
from skerry.networks.home import require_upgraded
from skerry.networks.ids import EXTERNAL_NETWORK
from skerry.networks.shares import share_of
from skerry.runtime.errors import Forbidden, Invalid, NotFound, SkerryError, Unavailable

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
    project_id: str,
    nics: Sequence[NicOrder],
    site: str | None,
) -> str | None:
    """That of the ports and sites' own networks among them. None if any site would do."""
    for nic in nics:
        what = f"Port {nic.port_id}" if nic.port_id else f"Network {nic.network_id}"
        if (found := await _site_of(services, project_id, nic)) is None:
            raise NotFound(f"{what} does not exist.")
        if found and (site := site or found) != found:
            advice = f" Make the port with the availability_zone_hints {site}." * bool(nic.port_id)
            raise Invalid(f"{what} is at {found}, not at {site}. Nothing was done.{advice}")
    require_upgraded(services.homes.local)
    return site


def hinted_site(
    services: Services, project_id: str, nics: Sequence[NicOrder], preferred: str | None
) -> str | None:
    hints_of = services.networks.names(project_id).networks
    hints = [site for nic in nics for site in hints_of.get(nic.network_id, ())]
    hints = [
        name for name in hints if (site := services.homes.topology.find(name)) and not site.retired
    ]
    return preferred if preferred in hints else next(iter(hints), None)


async def site_for_new_port(
    services: Services, request: Request, project_id: str, nic: NicOrder
) -> str:
    """A port cannot follow its server, so it goes where its network is hinted or in use."""
    homes = services.homes
    if hinted := hinted_site(services, project_id, [nic], homes.site):
        return hinted
    if nic.network_id in share_of(homes.local, project_id).blocks:
        return homes.site
    joins = await services.networks.joins(request.caller, project_id)
    users = {join.site for join in joins if nic.network_id in join.blocks}
    return next((s for s in homes.topology.served_around(homes.site) if s in users), homes.site)


async def _site_of(services: Services, project_id: str, nic: NicOrder) -> str | None:
    """Empty for a project's own network, and None for what does not exist."""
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
    return "" if nic.network_id in networks.names(project_id).networks else None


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


async def holding_ports(
    services: Services, request: Request, project_id: str | None, network_id: str = ""
) -> list[str]:
    """The sites that may store that project's ports and floating addresses, or one network's."""
    if not await are_any_stored(services, project_id):
        return []
    if project_id is None:
        return [site.name for site in services.homes.topology.served_sites()]
    joins = await services.networks.joins(request.caller, project_id)
    return [join.site for join in joins if join.has_ports and network_id in ("", *join.blocks)]


class Canvass:
    """One request's reads of several sites. Only a caller who reads ages can do without one."""

    def __init__(self, services: Services, request: Request) -> None:
        self._services, self._request, self._homes = services, request, services.homes
        self._may_lack_sites = wants_ages(request) and not wants_every_site(request)
        self.silent: set[str] = set()

    async def sites_of(self, project_id: str, network_id: str) -> list[str]:
        """Only the region knows them. Without it, any other site may have ports on the network."""
        homes = self._homes
        try:
            return await holding_ports(self._services, self._request, project_id, network_id)
        except Unavailable:
            if not self._may_lack_sites:
                raise
        self.silent |= {site.name for site in homes.topology.served_sites()} - {homes.site}
        return [homes.site]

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
