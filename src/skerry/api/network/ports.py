"""Reading ports, which come from three sources and are merged by id.

A plain launch's port is worked out from its server, which the listing index has. Any other is read
at the site that stores it, or at that site's region if it is silent. A router's is in its project's
plan. While a site that could hold a match is unavailable, finding nothing on a first page is a 503.
"""

import asyncio
import heapq
from collections.abc import Awaitable, Iterator
from functools import partial
from itertools import groupby

from msgspec.structs import replace

from skerry.api.compute.ages import (
    aged_response,
    fleet_for,
    wants_ages,
    wants_every_site,
    with_copies,
)
from skerry.api.messages import Request, Response
from skerry.api.network import model, requests, sites, whereabouts
from skerry.api.network.addresses import FixedIps, is_mac, pattern_of_macs
from skerry.api.network.canvass import Canvass, Leads, may_lack_sites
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
from skerry.api.network.sites import Run
from skerry.api.network.walks import Walks
from skerry.api.services import Services
from skerry.compute.attachments.ports.orders import PORTS, TOLD_PORTS, Found, Scan
from skerry.compute.attachments.ports.rows import port_row_of
from skerry.directory import basis
from skerry.listing.query import Listed
from skerry.mapper.ages import Age, Freshness, some_of
from skerry.mapper.fleet import FleetQuery, FleetReader
from skerry.models.plans import Interface, NetworkNames
from skerry.models.ports import PortRow
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group
from skerry.networks import edits
from skerry.runtime.errors import Invalid, NotFound, Unavailable

AGE = "skerry:age_ms"
_EXACT = Age(0, 0.0)
_PLAIN_FIELDS = (
    *("id", "device_id", "project_id", "tenant_id", "network_id", "device_owner", "status"),
    *("mac_address", *model.SAME_FOR_FIRST_PORTS),
)
_FILTERS = (*_PLAIN_FIELDS, "fixed_ips", "security_groups", *TAG_FILTERS)
_SORT_KEYS = (*_PLAIN_FIELDS, "created_at", "updated_at")
# A stored port's row holds the very text of these.
_STORED_AS_SHOWN = ("name", "description", "network_id", "mac_address")


async def list_ports(walks: Walks, services: Services, request: Request) -> Response:
    search = _Search(services, request, walks)
    (ports, marker), freshness = await fleet_for(services, request).answer(search.page)
    if not (ports or "marker" in request.args or wants_ages(request)):
        _refuse_to_guess(with_copies(services, request, freshness))
    body: Row = {"ports": [_shown(request, port) for port in ports]}
    if marker:
        body["ports_links"] = next_link(request, marker)
    return aged_response(services, request, body, freshness, is_about_sites=may_lack_sites(request))


async def show_port(walks: Walks, services: Services, request: Request) -> Response:
    port_id = request.params["id"]
    search = _Search(services, requests.unfiltered(request), walks, port_id)
    (ports, _), freshness = await fleet_for(services, request).answer(search.page)
    if not ports:
        _refuse_to_guess(freshness)
        raise edits.not_found("port", port_id)
    age = ports[0].get(AGE, _EXACT)
    freshness = replace(freshness, age_ms=age.at(freshness.dated_at))
    return aged_response(services, request, {"port": _shown(request, ports[0])}, freshness)


def _shown(request: Request, port: Row) -> Row:
    age = port.pop(AGE, 0)
    return trim(request, port) | {AGE: age} if wants_ages(request) else trim(request, port)


def _refuse_to_guess(freshness: Freshness) -> None:
    if silent := freshness.unavailable_sites:
        raise Unavailable(
            f"No such port is known, but nothing recent is known of {some_of(silent)}. "
            "Try again later, or name a network_id."
        )


class _Search:
    """Ports come by id. Unless they are sorted it falls, which puts servers' newest ports first."""

    def __init__(
        self, services: Services, request: Request, walks: Walks, port_id: str | None = None
    ) -> None:
        self._services, self._request, self._walks = services, request, walks
        self._filters = filters_of(request) | ({"id": [port_id]} if port_id else {})
        if unknown := [name for name in self._filters if name not in _FILTERS]:
            raise Invalid(f"Skerry cannot filter this list by {unknown[0][:60]!r}.")
        if unknown := [key for key, _ in order_of(request) if key not in _SORT_KEYS]:
            raise Invalid(f"Skerry cannot sort this list by {unknown[0][:60]!r}.")
        if macs := self._filters.get("mac_address"):
            self._filters["mac_address"] = list(filter(is_mac, map(str.lower, macs)))
        self._fixed_ips = FixedIps.parse(self._filters.pop("fixed_ips", []))
        self._groups = set(self._filters.pop("security_groups", []))
        self._is_descending = sites.is_descending(request)
        self._limit, self._marker = page_size(request), request.args.get("marker")
        self._canvass = Canvass(services, request)

    async def page(self, fleet: FleetReader) -> Run:
        if self._fixed_ips.allows_none or [] in self._filters.values():
            return Run([])
        self._canvass.begin_again()
        found = await sites.page_of(self._request, partial(self._after, fleet))
        fleet.unavailable_sites.update(self._canvass.freshness.unavailable_sites)
        fleet.note_age(self._stored_age())
        return found

    def _stored_age(self) -> Age:
        """One port that is read at its site is exact."""
        asked = self._canvass.freshness
        return _EXACT if "id" in self._request.params else Age(asked.age_ms, asked.dated_at)

    async def _after(self, fleet: FleetReader, marker: str | None, limit: int) -> Run:
        self._marker, self._limit, filters = marker, limit, self._filters
        is_named = "id" in filters or "device_id" in filters
        of_servers = self._named if is_named else self._listed
        of_routers = await self._of_routers()
        # Rows that show their ages are read last, as they must not wait for a slow site.
        if is_named or wants_ages(self._request):
            stored = await self._stored(fleet)
            try:
                rest = await of_servers(fleet)
            except Unavailable as refusal:
                # The index does not know that the page has other rows.
                unheard = refusal.details.get("empty_without")
                if not (unheard and any(run.rows for run in (of_routers, *stored))):
                    raise
                rest = Run([])
                fleet.unavailable_sites.update(unheard)
        else:
            stored, rest = await asyncio.gather(self._stored(fleet), of_servers(fleet))
        return sites.merged([of_routers, *stored, rest], self._is_descending, limit)

    async def _of_routers(self) -> Run:
        services, request, rows = self._services, self._request, []
        wanted, networks = request.params.get("id"), services.networks
        if any(all(map(_is_of_a_site, self._filters.get(n, [""]))) for n in ("id", "device_id")):
            return Run([])
        of_sites = partial(model.site_of_network, services.homes.topology)
        if all(map(of_sites, self._filters.get("network_id", [""]))):
            return Run([])
        by_id = "id", "device_id", "network_id"
        for owner in await requests.projects_meant(services, request, wanted, *by_id):
            plan = await networks.plan(request.caller, owner, if_any=self._may_have_routers)
            row_of = partial(model.interface_row, services.homes, owner, plan)
            rows += [row_of(each) for each in plan.all(Interface)]
        if rows and (read := basis.current.get()):
            now = services.homes.runtime.clock.monotonic()
            rows = [row | {AGE: Age(read.age_at(now)[0], now)} for row in rows]
        return Run(list(filter(self._matches, rows)))

    def _may_have_routers(self, names: NetworkNames) -> bool:
        return names.has_routers and any(self._allows({"network_id": n}) for n in names.networks)

    async def _stored(self, fleet: FleetReader) -> list[Run]:
        """But not a named server's, which come with it."""
        filters, homes = self._filters, self._services.homes
        if "" not in filters.get("device_id", [""]):
            return []
        needles = [filters[name] for name in _STORED_AS_SHOWN if name in filters]
        scan = Scan(
            self._request.caller.token,
            ids=tuple(filters.get("id", ())),
            needles=tuple(tuple(texts) for texts in (*needles, *self._fixed_ips) if texts),
            after=self._marker,
            is_descending=self._is_descending,
            limit=self._limit + 1,
            network_ids=tuple(filters.get("network_id", ())),
        )
        runs = []
        for project_id in [None] if scan.ids else sites.projects_listed(self._request):
            asked = replace(scan, project_id=project_id)

            def read(leads: Leads, asked: Scan = asked) -> Awaitable[dict[str, Found]]:
                # A region does not know whether a guest runs.
                is_exact = asked.ids or "status" in filters
                return self._canvass.scan(leads, PORTS, asked, None if is_exact else TOLD_PORTS)

            if scan.ids:
                answers = await whereabouts.seeking(self._services, self._request, scan.ids, read)
            else:
                answers = await read(Leads({site: {} for site in await self._sites(project_id)}))
            for site in answers.keys() & self._canvass.stood_in_for:
                ports = answers[site].ports + await self._indexed(fleet, project_id, site)
                answers[site] = replace(answers[site], ports=ports)
            owner, steps = self._request.caller.project_id, self._first_matches(answers)
            runs.append(Run(await homes.runtime.long_work.collect(owner, steps)))
            runs += [Run([], found.reached) for found in answers.values()]
        return runs

    async def _indexed(
        self, fleet: FleetReader, project_id: str | None, site: str
    ) -> list[tuple[PortRow, bool]]:
        """A silent site's ports that go with their servers."""
        servers = fleet.query(Server).where(site=site, project_id=project_id)
        return [
            (port_row_of(server.project_id, port, server.id), False)
            async for server in servers.each()
            for port in server.ports
            if not port.is_lasting
        ]

    def _first_matches(self, answers: dict[str, Found]) -> Iterator[Row | None]:
        """One more than a page, though each site has sent that many."""
        homes, left, age = self._services.homes, self._limit + 1, self._stored_age()
        in_order = partial(sorted, key=_id_of, reverse=self._is_descending)
        silent = answers.keys() & self._canvass.stood_in_for
        # A port that has left a silent site is shown as its new site has it.
        here = (answers[site].ports for site in answers.keys() - silent) if silent else ()
        known = {row.id for ports in here for row, _ in ports}
        lists = [
            in_order(each for each in found.ports if not (site in silent and each[0].id in known))
            for site, found in answers.items()
        ]
        merged = heapq.merge(*lists, key=_id_of, reverse=self._is_descending)
        for _, copies in groupby(merged, _id_of):
            # One that moved between two sites' answers left the first with no server.
            row, is_on = max(copies, key=lambda each: (each[0].server_id, each[0].port.updated_at))
            if row.server_id and "device_id" in self._filters:
                continue
            port = model.port_row(homes, row.project_id, row.port, row.server_id, is_on)
            if silent and row.id not in known:
                port["status"] = "UNKNOWN"
            yield port | {AGE: age} if (matches := self._matches(port)) else None
            if not (left := left - matches):
                return

    async def _sites(self, project_id: str | None) -> list[str]:
        services, request = self._services, self._request
        networks, found = services.networks, set[str]()
        if "network_id" not in self._filters:
            return await self._canvass.sites_of(project_id)
        for network_id in self._filters["network_id"]:
            if site := model.site_of_network(services.homes.topology, network_id):
                found.add(site.name)
            elif owned := await networks.plan_with(request.caller, network_id):
                found.update(await self._canvass.sites_of(owned[0], network_id))
        is_near = found <= {services.homes.site}
        return sorted(found) if is_near or await self._canvass.are_any_stored(project_id) else []

    async def _listed(self, fleet: FleetReader) -> Run:
        if not (self._allows(model.SAME_FOR_FIRST_PORTS) and has_tags((), self._filters)):
            return Run([])
        # Any other id sorts before those of this kind that begin like it.
        marker = self._marker
        after = marker and (model.server_id_of(marker) or f"{marker[:14]}7000-8000-{'0' * 12}")
        page = await self._query(fleet).page(self._limit, after)
        is_dated = wants_ages(self._request) or page.freshness.unavailable_sites
        age_of = page.age_of if is_dated else lambda _: (page.freshness.age_ms, False)
        found, dated_at = [], page.freshness.dated_at
        for server in page.rows:
            age_ms, is_unavailable = age_of(server.id)
            found.append(Listed(replace(server, ports=()), Age(age_ms, dated_at), is_unavailable))
        return Run(await self._rows_of(fleet, found), page.cursor and model.port_id_of(page.cursor))

    async def _named(self, fleet: FleetReader) -> Run:
        named = self._filters.get("device_id") or map(model.server_id_of, self._filters["id"])
        ids = sorted(set(filter(None, named)))
        known = await asyncio.gather(*map(partial(self._from_home, fleet), ids))
        return Run(await self._rows_of(fleet, list(filter(None, known))))

    async def _rows_of(self, fleet: FleetReader, found: list[Listed]) -> list[Row]:
        """As in a listing of servers, filters see an unavailable site's last known values."""

        def matching(listed: Listed) -> list[Row]:
            return list(filter(self._matches, model.ports_of(self._services.homes, listed.server)))

        ports = await fleet.in_slices(map(matching, found))
        for listed, rows in zip(found, ports, strict=True):
            for row in rows:
                row[AGE] = listed.age
                if listed.is_unavailable:
                    row["status"] = "UNKNOWN"
        return [row for rows in ports for row in rows]

    async def _from_home(self, fleet: FleetReader, server_id: str) -> Listed | None:
        services, caller = self._services, self._request.caller
        is_plain = self._request.query == f"device_id={server_id}"
        if is_plain and (ahead := await self._walks.step(fleet, caller, server_id)):
            return ahead
        try:
            return Listed(await services.compute.show(caller, server_id), _EXACT, False)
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
        filters, projects = self._filters, sites.projects_listed(self._request)
        statuses = tuple(s for s in ("ACTIVE", "DOWN") if self._allows({"status": s}))
        query = fleet.query(Server).order_by("-" * self._is_descending + "created_at")
        pattern = self._fixed_ips.pattern or pattern_of_macs(filters.get("mac_address", []))
        query = query.where(port_status__in=statuses, addresses__any_matches=pattern)
        query = query.keep(self._has_match)
        if not statuses:
            return query.where(project_id__in=[])
        if projects != [None]:
            query = query.where(project_id__in=projects)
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
        if not (server.address and self._fixed_ips.allows_address(server.address)):
            return False
        if not (self._filters or self._fixed_ips.subnet_id or self._groups):
            return True
        return self._matches(model.first_port_row(self._services.homes, server))

    def _matches(self, port: Row) -> bool:
        wanted = self._fixed_ips
        has_address = not any(wanted) or any(
            wanted.allows_address(each["ip_address"]) and wanted.allows_subnet(each["subnet_id"])
            for each in port["fixed_ips"]
        )
        return (
            has_address
            and sites.is_past(port["id"], self._marker, self._is_descending)
            and not (self._groups and self._groups.isdisjoint(port["security_groups"]))
            and has_tags(port["tags"], self._filters)
            and self._allows(port)
        )

    def _allows(self, fields: Row) -> bool:
        named = (self._filters.keys() & fields.keys()) - TAG_FILTERS.keys()
        return all(passes(name, fields[name], self._filters[name]) for name in named)


def _id_of(stored: tuple[PortRow, bool]) -> str:
    return stored[0].id


def _is_of_a_site(given_id: str) -> bool:
    """Whether it is a server's id, or that of a port which is not a router's."""
    return site_number_of(given_id) is not None or model.server_id_of(given_id) is not None
