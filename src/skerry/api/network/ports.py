"""A port for each server that has an address.

While a site that could hold a match is unavailable, finding nothing on a first page is a 503.
"""

import asyncio
from functools import partial

from msgspec.structs import replace

from skerry.api.compute.ages import aged_response, fleet_for, wants_ages, wants_every_site
from skerry.api.messages import Request, Response
from skerry.api.network import model
from skerry.api.network.selection import Row, filters_of, next_link, page_size, passes, trim
from skerry.api.services import Services
from skerry.listing.query import Listed
from skerry.mapper.ages import Freshness, some_of
from skerry.mapper.fleet import FleetQuery, FleetReader
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound, Unavailable

_SAME_FOR_ALL: Row = {"name": "", "admin_state_up": True, "mac_address": None}
_FILTERS = (
    *("id", "device_id", "project_id", "tenant_id", "network_id", "device_owner", "status"),
    *_SAME_FOR_ALL,
)


async def list_ports(services: Services, request: Request) -> Response:
    search = _Search(services, request)
    (ports, marker), freshness = await fleet_for(services, request).answer(search.page)
    if not ports and "marker" not in request.args:
        _refuse_to_guess(freshness)
    body: Row = {"ports": [port for port, _ in ports]}
    if marker:
        body["ports_links"] = next_link(request, _port_of_server(marker))
    return aged_response(request, body, freshness)


async def show_port(services: Services, request: Request) -> Response:
    port_id = request.params["id"]
    search = _Search(services, request, port_id)
    (ports, _), freshness = await fleet_for(services, request).answer(search.page)
    if not ports:
        _refuse_to_guess(freshness)
        raise NotFound(f"There is no port with the id {port_id[:255]}.")
    port, age_ms = ports[0]
    return aged_response(request, {"port": port}, replace(freshness, age_ms=age_ms))


def _refuse_to_guess(freshness: Freshness) -> None:
    if sites := freshness.unavailable_sites:
        raise Unavailable(
            f"No such port is known, but nothing recent is known of {some_of(sites)}. "
            "Try again later, or name a network_id."
        )


class _Search:
    """Ports come newest first, which is by falling id."""

    def __init__(self, services: Services, request: Request, port_id: str | None = None) -> None:
        self._services, self._request = services, request
        self._filters = filters_of(request) | ({"id": [port_id]} if port_id else {})
        if unknown := [name for name in self._filters if name not in _FILTERS]:
            raise Invalid(f"Skerry cannot filter this list by {unknown[0][:60]!r}.")
        self._limit, marker = page_size(request), request.args.get("marker")
        self._after = None if marker is None else _server_of_port(marker)
        if self._after is not None and site_number_of(self._after) is None:
            raise Invalid("The marker is not a port's id.")

    async def page(self, fleet: FleetReader) -> tuple[list[tuple[Row, int]], str | None]:
        """Each port with its age, and the server after which the next page starts."""
        if not self._allows(_SAME_FOR_ALL):
            return [], None
        if "id" in self._filters or "device_id" in self._filters:
            found, marker = await self._named(fleet)
        else:
            page = await self._query(fleet).page(self._limit, self._after)
            is_dated = wants_ages(self._request) or page.freshness.unavailable_sites
            age_of = page.age_of if is_dated else lambda _: (page.freshness.age_ms, False)
            found, marker = [Listed(s, *age_of(s.id)) for s in page.rows], page.cursor
        ports, late_ms = await fleet.in_slices(map(self._shown, found))
        ages = [listed.age_ms and listed.age_ms + late_ms for listed in found]
        aged = list(zip(ports, ages, strict=True))
        for port, age_ms in aged if wants_ages(self._request) else ():
            port["skerry:age_ms"] = age_ms
        return aged, marker

    def _shown(self, listed: Listed) -> Row:
        row = self._port(listed.server) | ({"status": "UNKNOWN"} if listed.is_unavailable else {})
        return trim(self._request, row)

    async def _named(self, fleet: FleetReader) -> tuple[list[Listed], str | None]:
        named = self._filters.get("device_id") or map(_server_of_port, self._filters["id"])
        ids = {each for each in named if self._after is None or each < self._after}
        known = await asyncio.gather(*map(partial(self._from_home, fleet), sorted(ids)[::-1]))
        found = [listed for listed in known if listed and self._has_match(listed.server)]
        page = found[: self._limit]
        return page, page[-1].server.id if len(found) > len(page) else None

    async def _from_home(self, fleet: FleetReader, server_id: str) -> Listed | None:
        services, caller = self._services, self._request.caller
        try:
            return Listed(await services.compute.show(caller, server_id), 0, False)
        except NotFound:
            return None
        except Unavailable:
            if wants_every_site(self._request) or services.compute.may_be_here(server_id):
                raise
            if (known := await services.listing.last_known(caller, server_id)) is None:
                raise
        fleet.unavailable_sites.add(known.server.site)
        return replace(known, is_unavailable=True)

    def _query(self, fleet: FleetReader) -> FleetQuery[Server]:
        caller, filters = self._request.caller, self._filters
        statuses = tuple(s for s in ("ACTIVE", "DOWN") if self._allows({"status": s}))
        query = fleet.query(Server).where(port_status__in=statuses).keep(self._has_match)
        if not statuses:
            return query.where(project_id__in=[])
        if named := filters.get("project_id") or filters.get("tenant_id"):
            query = query.where(project_id__in=[p for p in named if p and caller.has("reader", p)])
        elif not caller.is_admin:  # As in Neutron, an admin lists every project's ports.
            query = query.where(project_id=caller.project_id)
        if "network_id" in filters or "device_owner" in filters:
            every = self._services.homes.topology.sites()
            query = query.where(site__in=[site.name for site in every if self._allows(_at(site))])
        return query

    def _has_match(self, server: Server) -> bool:
        """As in a listing of servers, filters see an unavailable site's last known values."""
        return bool(server.address) and (not self._filters or self._allows(self._port(server)))

    def _allows(self, fields: Row) -> bool:
        return all(passes(fields[n], wanted) for n, wanted in self._filters.items() if n in fields)

    def _port(self, server: Server) -> Row:
        site = self._services.homes.topology.group(server.site)
        group_id = model.security_group_id(self._services.homes.local, server.project_id)
        return {
            "id": _port_of_server(server.id),
            "device_id": server.id,
            "status": server.port_status,
            "fixed_ips": [{"subnet_id": model.subnet_id(site), "ip_address": server.address}],
            "security_groups": [] if server.left_default_group else [group_id],
            "tags": [],
            **_SAME_FOR_ALL,
            **_at(site),
            **model.owned_by(server.project_id),
        }


def _at(site: Group) -> Row:
    return {"network_id": model.network_id(site), "device_owner": f"compute:{site.name}"}


def _port_of_server(server_id: str) -> str:
    """A port's id is its server's, with the UUID's version digit changed from 7 to 8."""
    return f"{server_id[:14]}8{server_id[15:]}"


def _server_of_port(port_id: str) -> str:
    return f"{port_id[:14]}7{port_id[15:]}"
