"""A port for each server that has an address.

Filters come before paging: a page is empty only if no port follows, because stock clients stop at
an empty page. While a site that could hold a match is unavailable, finding nothing is a 503.
"""

import asyncio
from collections.abc import Iterable
from functools import partial
from itertools import product
from typing import TypeVar

from msgspec import Raw
from msgspec.json import encode
from msgspec.structs import replace

from skerry.api.compute.ages import aged_response, scan_for, wants_ages, wants_every_site
from skerry.api.messages import Request, Response
from skerry.api.network import model
from skerry.api.network.selection import Row, filters_of, next_link, page_size, passes, trim
from skerry.api.services import Services
from skerry.listing.query import MAX_PAGE_ROWS, Freshness, Listed, ListQuery
from skerry.listing.scans import Scan
from skerry.models.servers import site_number_of
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound, Unavailable

T = TypeVar("T")

# One listing is read for each pair of a project and a network that the filters name.
MAX_LISTINGS = 32
MAX_PAGES_READ = 10
MAX_SITES_NAMED = 10

_SAME_FOR_ALL: Row = {"name": "", "admin_state_up": True, "mac_address": None}
_FILTERS = (
    *("id", "device_id", "project_id", "tenant_id", "network_id", "device_owner", "status"),
    *_SAME_FOR_ALL,
)


async def list_ports(services: Services, request: Request) -> Response:
    search = _Search(services, request)
    (rows, marker), freshness = await scan_for(services, request, search.page)
    if not rows:
        _refuse_to_guess(freshness)
    shown = (Raw(encode(search.shown(listed))) for listed in rows)
    body: Row = {"ports": await search.collect(shown)}
    if marker:
        body["ports_links"] = next_link(request, _port_of_server(marker))
    return aged_response(request, body, freshness)


async def show_port(services: Services, request: Request) -> Response:
    port_id = request.params["id"]
    search = _Search(services, request, port_id)
    (rows, _), freshness = await scan_for(services, request, search.page)
    if not rows:
        _refuse_to_guess(freshness)
        raise NotFound(f"There is no port with the id {port_id[:255]}.")
    freshness = replace(freshness, age_ms=rows[0].age_ms)
    return aged_response(request, {"port": search.shown(rows[0])}, freshness)


def _refuse_to_guess(freshness: Freshness) -> None:
    if sites := freshness.unavailable_sites:
        more = len(sites) - MAX_SITES_NAMED
        named = ", ".join(sites[:MAX_SITES_NAMED]) + f" and {more} more" * (more > 0)
        raise Unavailable(
            f"No such port is known, but nothing recent is known of {named}. "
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

    async def page(self, scan: Scan) -> tuple[list[Listed], str | None]:
        """The servers whose ports are on the page, and the one after which the next page starts."""
        if not self._allows(_SAME_FOR_ALL):
            return [], None
        if "id" in self._filters or "device_id" in self._filters:
            found, marker = await self._named(scan), None
        else:
            found, marker = await self._listed(scan)
        page = found[: self._limit]
        return page, page[-1].server.id if len(found) > len(page) else marker

    async def collect(self, steps: Iterable[T | None]) -> list[T]:
        long_work = self._services.homes.runtime.long_work
        return await long_work.collect(self._request.caller.project_id, steps)

    def shown(self, listed: Listed) -> Row:
        row = self._port(listed) | ({"status": "UNKNOWN"} if listed.is_unavailable else {})
        age = {"skerry:age_ms": listed.age_ms} if wants_ages(self._request) else {}
        return trim(self._request, row) | age

    async def _named(self, scan: Scan) -> list[Listed]:
        named = self._filters.get("device_id") or map(_server_of_port, self._filters["id"])
        ids = sorted({each for each in named if self._after is None or each < self._after})
        found = await asyncio.gather(*map(partial(self._from_home, scan), ids))
        return await self._matching([listed for listed in found if listed])

    async def _from_home(self, scan: Scan, server_id: str) -> Listed | None:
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
        scan.note_unavailable(known.server.site)
        return replace(known, is_unavailable=True)

    async def _listed(self, scan: Scan) -> tuple[list[Listed], str | None]:
        queries, found, marker = self._queries(), [], self._after
        for round_number in range(MAX_PAGES_READ):
            # One row more than the page tells whether another page follows.
            limit = MAX_PAGE_ROWS if round_number else min(self._limit + 1, MAX_PAGE_ROWS)
            reads = (scan.page(replace(query, limit=limit, marker=marker)) for query in queries)
            pages = await asyncio.gather(*reads)
            # Every listing has been read as far as the one that ends first.
            marker = max((end for _, end in pages if end), default=None)
            rows = [row for page, _ in pages for row in page if row.server.id >= (marker or "")]
            found += await self._matching(rows)
            if marker is None or len(found) >= self._limit:
                break
        if marker and not found:
            raise Invalid(
                "Too many ports would have to be read to find one that matches. "
                "Name a project_id or a network_id."
            )
        return found, marker

    def _queries(self) -> list[ListQuery]:
        caller, filters = self._request.caller, self._filters
        # As in Neutron, an admin lists every project's ports.
        named = filters.get("project_id") or filters.get("tenant_id")
        projects: list[str | None] = [None if caller.is_admin else caller.project_id]
        if named:
            projects = [each for each in sorted(set(named)) if each and caller.has("reader", each)]
        sites: list[str | None] = [None]
        if "network_id" in filters or "device_owner" in filters:
            every = self._services.homes.topology.sites()
            sites = [site.name for site in every if self._allows(_at(site))]
        if len(projects) * len(sites) > MAX_LISTINGS:
            raise Invalid(f"Name at most {MAX_LISTINGS} pairs of a project and a network.")
        complete = wants_every_site(self._request)
        pairs = product(projects, sites)
        return [ListQuery(project_id=each, site=site, complete=complete) for each, site in pairs]

    async def _matching(self, rows: list[Listed]) -> list[Listed]:
        """As in a listing of servers, filters see an unavailable site's last known values."""
        found = [row for row in rows if row.server.address]
        if self._filters:
            found = await self.collect(r if self._allows(self._port(r)) else None for r in found)
        return sorted(found, key=lambda row: row.server.id, reverse=True)

    def _allows(self, fields: Row) -> bool:
        return all(passes(fields[n], wanted) for n, wanted in self._filters.items() if n in fields)

    def _port(self, listed: Listed) -> Row:
        server = listed.server
        site = self._services.homes.topology.group(server.site)
        group_id = model.security_group_id(server.project_id)
        return {
            "id": _port_of_server(server.id),
            "device_id": server.id,
            "status": "ACTIVE" if server.power == "running" else "DOWN",
            "fixed_ips": [{"subnet_id": model.subnet_id(site), "ip_address": server.address}],
            "security_groups": [group_id for _ in server.security_groups],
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
