"""A port for each server that has an address.

While a site that could hold a match is unavailable, finding nothing on a first page is a 503.
"""

import asyncio
from functools import partial
from typing import Any

from msgspec.structs import replace

from skerry.api.compute.ages import aged_response, fleet_for, wants_ages, wants_every_site
from skerry.api.compute.fields import Fields, Key, unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model
from skerry.api.network.addresses import FixedIps, is_mac, pattern_of_macs
from skerry.api.network.selection import (
    TAG_FILTERS,
    Row,
    filters_of,
    has_tags,
    next_link,
    order_of,
    page_size,
    passes,
    trim,
)
from skerry.api.services import Services
from skerry.listing.query import Listed
from skerry.mapper.ages import Freshness, some_of
from skerry.mapper.fleet import FleetQuery, FleetReader
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound, Unavailable

_FILTERS = (
    *("id", "device_id", "project_id", "tenant_id", "network_id", "device_owner", "status"),
    *("mac_address", "fixed_ips", *model.SAME_FOR_ALL_PORTS, *TAG_FILTERS),
)
# A port's id sorts as its server's does.
_BY_ID = ("id", "device_id")
_READ_ONLY = ("id", "network_id", "project_id", "tenant_id", "status", "tags")


class _Update(Fields):
    port: dict[Key, Any]


async def list_ports(services: Services, request: Request) -> Response:
    search = _Search(services, request)
    (ports, marker), freshness = await fleet_for(services, request).answer(search.page)
    if not ports and "marker" not in request.args:
        _refuse_to_guess(freshness)
    body: Row = {"ports": [port for port, _ in ports]}
    if marker:
        body["ports_links"] = next_link(request, model.port_id_of(marker))
    return aged_response(request, body, freshness)


async def show_port(services: Services, request: Request) -> Response:
    port_id = request.params["id"]
    search = _Search(services, request, port_id)
    (ports, _), freshness = await fleet_for(services, request).answer(search.page)
    if not ports:
        _refuse_to_guess(freshness)
        raise _no_port(port_id)
    port, age_ms = ports[0]
    return aged_response(request, {"port": port}, replace(freshness, age_ms=age_ms))


async def update_port(services: Services, request: Request) -> Response:
    """Only to what it is already, as when Horizon saves a server's form."""
    port_id, sent = request.params["id"], request.json(_Update).port
    try:
        server = await services.compute.show(request.caller, model.server_id_of(port_id))
    except NotFound:
        raise _no_port(port_id) from None
    if not server.address or (port := model.port_of(services.homes, server))["id"] != port_id:
        raise _no_port(port_id)
    for name, value in sent.items():
        if name in _READ_ONLY:
            raise Invalid(f"A port's {name} cannot be set by an update. Nothing was done.")
        if name not in port or not _is_as_it_is(name, value, port[name]):
            raise unsupported(f"changing a port's {name}")
    return json_response({"port": port})


def _is_as_it_is(name: str, sent: Any, held: Any) -> bool:
    match name, sent:
        case "fixed_ips", [dict(only)]:
            return bool(only) and all(item in held[0].items() for item in only.items())
        case "security_groups", list():
            return all(each in held for each in sent) and all(each in sent for each in held)
    return type(sent) is type(held) and bool(sent == held)


def _no_port(port_id: str) -> NotFound:
    return NotFound(f"There is no port with the id {port_id[:255]}.")


def _is_descending(request: Request) -> bool:
    """A key that is the same for all ports decides nothing."""
    order = [each for each in order_of(request) if each[0] not in model.SAME_FOR_ALL_PORTS]
    if any(key not in _BY_ID for key, _ in order):
        raise Invalid(f"Ports sort only by {', '.join((*_BY_ID, *model.SAME_FOR_ALL_PORTS))}.")
    return order[0][1] if order else True


def _refuse_to_guess(freshness: Freshness) -> None:
    if sites := freshness.unavailable_sites:
        raise Unavailable(
            f"No such port is known, but nothing recent is known of {some_of(sites)}. "
            "Try again later, or name a network_id."
        )


class _Search:
    """Ports come by id, and unless they are sorted, newest first."""

    def __init__(self, services: Services, request: Request, port_id: str | None = None) -> None:
        self._services, self._request = services, request
        self._filters = filters_of(request) | ({"id": [port_id]} if port_id else {})
        if unknown := [name for name in self._filters if name not in _FILTERS]:
            raise Invalid(f"Skerry cannot filter this list by {unknown[0][:60]!r}.")
        if macs := self._filters.get("mac_address"):
            self._filters["mac_address"] = list(filter(is_mac, map(str.lower, macs)))
        self._fixed_ips = FixedIps.parse(self._filters.pop("fixed_ips", []))
        self._is_descending = _is_descending(request)
        self._limit, marker = page_size(request), request.args.get("marker")
        self._after = None if marker is None else model.server_id_of(marker)
        if self._after is not None and site_number_of(self._after) is None:
            raise Invalid("The marker is not a port's id.")

    async def page(self, fleet: FleetReader) -> tuple[list[tuple[Row, int]], str | None]:
        """Each port with its age, and the server after which the next page starts."""
        may_match = self._allows(model.SAME_FOR_ALL_PORTS) and has_tags((), self._filters)
        if not may_match or self._fixed_ips.allows_none or [] in self._filters.values():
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
        row = model.port_of(self._services.homes, listed.server)
        return trim(self._request, row | {"status": "UNKNOWN"} if listed.is_unavailable else row)

    async def _named(self, fleet: FleetReader) -> tuple[list[Listed], str | None]:
        named = self._filters.get("device_id") or map(model.server_id_of, self._filters["id"])
        ids = sorted(set(filter(self._is_past_marker, named)), reverse=self._is_descending)
        known = await asyncio.gather(*map(partial(self._from_home, fleet), ids))
        found = [listed for listed in known if listed and self._has_match(listed.server)]
        page = found[: self._limit]
        return page, page[-1].server.id if len(found) > len(page) else None

    def _is_past_marker(self, server_id: str) -> bool:
        if self._after is None:
            return True
        return server_id < self._after if self._is_descending else server_id > self._after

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
        query = fleet.query(Server).order_by("-" * self._is_descending + "created_at")
        pattern = self._fixed_ips.pattern or pattern_of_macs(filters.get("mac_address", []))
        query = query.where(port_status__in=statuses, address__matches=pattern)
        query = query.keep(self._has_match)
        if not statuses:
            return query.where(project_id__in=[])
        if named := filters.get("project_id") or filters.get("tenant_id"):
            query = query.where(project_id__in=[p for p in named if p and caller.has("reader", p)])
        elif not caller.is_admin:  # As in Neutron, an admin lists every project's ports.
            query = query.where(project_id=caller.project_id)
        if "network_id" in filters or "device_owner" in filters or self._fixed_ips.subnet_id:
            every = self._services.homes.topology.sites()
            query = query.where(site__in=[site.name for site in every if self._allows_site(site)])
        return query

    def _allows_site(self, site: Group) -> bool:
        subnet_id = model.subnet_id(site)
        return self._fixed_ips.allows_subnet(subnet_id) and self._allows(
            model.same_for_ports_at(site)
        )

    def _has_match(self, server: Server) -> bool:
        """As in a listing of servers, filters see an unavailable site's last known values."""
        if not (server.address and self._fixed_ips.allows_address(server.address)):
            return False
        if not (self._filters or self._fixed_ips.subnet_id):
            return True
        port = model.port_of(self._services.homes, server)
        return self._fixed_ips.allows_subnet(port["fixed_ips"][0]["subnet_id"]) and self._allows(
            port
        )

    def _allows(self, fields: Row) -> bool:
        named = (self._filters.keys() & fields.keys()) - TAG_FILTERS.keys()
        return all(passes(fields[name], self._filters[name]) for name in named)
