"""Reaching the sites that store a project's ports and floating addresses."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from skerry.api.messages import Request
from skerry.api.network import model, requests, whereabouts
from skerry.api.network.selection import Row, in_order, order_of, page_in, page_size
from skerry.api.services import Services
from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.orders import Done, PortOrder
from skerry.compute.launching.nearness import first_choices, project_sites
from skerry.compute.site.host_admin import SETTINGS
from skerry.directory.nearby import first_answer
from skerry.directory.placement import UUID_ID
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.models.ports import NicOrder
from skerry.networks.ids import EXTERNAL_NETWORK
from skerry.runtime.errors import Forbidden, Invalid, NotFound, SkerryError

MAX_SORTED_ROWS = 3000
# For a site that a new port would like. One that it is sent to in vain leaves the request in doubt.
ANSWER_WITHIN_S, ASK_NEXT_AFTER_S = 2.0, 0.7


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
        return merged([await _filled(read, marker, limit, limit=1)], is_descending(request), limit)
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
        # Each step may cross the WAN, so only the first is as small as the client's page.
        more, marker = await read(marker, MAX_PAGE_ROWS)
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
) -> tuple[str | None, dict[str, str]]:
    """That of a site's own network among them, or of the first port. None if any site would do.

    It also gives the ports that seem to be elsewhere, with their sites.
    """
    far_ports = {}
    for nic in sorted(nics, key=lambda nic: bool(nic.port_id)):
        what = f"Port {nic.port_id}" if nic.port_id else f"Network {nic.network_id}"
        if nic.port_id:
            found = await whereabouts.site_of(services, request, nic.port_id)
        else:
            found = await _site_of_network(services, project_id, nic.network_id)
        if found is None:
            raise NotFound(f"{what} does not exist.")
        if found and (site := site or found) != found:
            if not nic.port_id:
                raise Invalid(f"{what} is at {found}, not at {site}. Nothing was done.")
            far_ports[nic.port_id] = found
    return site, far_ports


def hinted_sites(
    services: Services, project_id: str, nics: Sequence[NicOrder], preferred: str | None
) -> list[str]:
    """In the order of the hints, but for the preferred one, which comes first."""
    hints_of = services.networks.names(project_id).networks
    hints = [site for nic in nics for site in hints_of.get(nic.network_id, ())]
    hints = [
        name for name in hints if (site := services.homes.topology.find(name)) and not site.retired
    ]
    return sorted(dict.fromkeys(hints), key=lambda name: name != preferred)


async def site_for_new_port(services: Services, project_id: str, nic: NicOrder) -> str:
    """One of the project's own sites, or of its network's hints, as its server is likely there.

    A free port follows its server, so the endpoint's own site does if none of those answers.
    """
    homes = services.homes
    hinted = hinted_sites(services, project_id, [nic], homes.site)
    liked = first_choices(project_sites(homes, project_id), hinted)
    if liked[:1] in ([], [homes.site]):
        return homes.site

    async def answering(site: str) -> str:
        await homes.read(site, SETTINGS, None, ANSWER_WITHIN_S)
        return site

    with suppress(SkerryError):
        asks = [partial(answering, site) for site in liked]
        return await first_answer(asks, ANSWER_WITHIN_S, ASK_NEXT_AFTER_S)
    return homes.site


async def _site_of_network(services: Services, project_id: str, network_id: str) -> str | None:
    """Empty for a project's own network, and None for what does not exist."""
    networks = services.networks
    if network_id == EXTERNAL_NETWORK:
        raise Forbidden(
            "The external network has no ports. Use a site's own, or a floating address."
        )
    if home := await model.home_of_id(services, network_id):
        return home.name if network_id == model.network_id(home) else None
    if network_id not in networks.names(project_id).networks:
        await networks.latest_names(project_id)
    return "" if network_id in networks.names(project_id).networks else None


async def send(services: Services, request: Request, site: str, order: PortOrder) -> Done:
    async def attempt() -> Done:
        return await services.homes.write(site, orders.CHANGE, (request.caller.token, order))

    done = await services.networks.when_ready(request.caller, site, attempt)
    for server in done.servers:
        services.listing.note_write(server)
    if isinstance(order, orders.MakePort | orders.MakeFloating):
        await learn_of_ports(services, order.project_id)
        await _await_told(services, site)
    elif isinstance(order, orders.Attach):
        await learn_of_ports(services, done.servers[0].project_id)
    return done


async def _await_told(services: Services, site: str) -> None:
    """So that lists keep the new row if its site dies, as a hub does with one server."""
    homes = services.homes
    if homes.topology.group(site).parent:
        with suppress(SkerryError):
            await homes.rpc.call_group(site, orders.AWAIT_TOLD, None, ANSWER_WITHIN_S)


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
