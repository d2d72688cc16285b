"""Hosts, as Nova's hypervisors."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from msgspec import UNSET, UnsetType

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Text, query, switch, unsupported
from skerry.api.compute.paging import Paged, page_of
from skerry.api.compute.silent_sites import note_silent_sites
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.orders import HostDetail
from skerry.compute.site.host_admin import require_found
from skerry.compute.site.rosters import is_last_known, last_known_hosts
from skerry.models.hosts import Host
from skerry.runtime.errors import Invalid, NotFound, Unavailable

T = TypeVar("T")

# Naming a host's servers takes a call to its site for each host.
MAX_HOSTS_WITH_SERVERS = 200
CALLS_A_SITE_AT_ONCE = 8


class _Filters(Paged):
    hypervisor_hostname_pattern: Text | UnsetType = UNSET
    with_servers: Text | UnsetType = UNSET
    partial: Text | None = None


class _ShowOptions(Fields):
    with_servers: Text | None = None


def add_routes(routes: ComputeRoutes) -> None:
    path = "/os-hypervisors"
    routes.add("GET", path, list_brief, Access.ADMIN, takes=None)
    routes.add("GET", path + "/detail", list_detail, Access.ADMIN, takes=None)
    routes.add("GET", path + "/statistics", show_statistics, Access.ADMIN)
    routes.add("GET", path + "/{host}", show, Access.ADMIN, takes=None)
    routes.add("GET", path + "/{host}/uptime", show_uptime, Access.ADMIN)
    routes.add("GET", path + "/{host}/search", search, Access.ADMIN, until=52)
    routes.add("GET", path + "/{host}/servers", search_with_servers, Access.ADMIN, until=52)


async def all_hosts(
    call: Call,
    is_wanted: Callable[[Host], bool] | None = None,
    is_enough: Callable[[list[Host]], bool] = lambda _: False,
) -> list[Host]:
    """Those of a silent site are as its region last heard of them.

    Raises Unavailable if that region cannot say either, unless the rest are enough. It also does if
    only a silent site can have a wanted host, unless that is just the marker of a page.
    """
    admin, caller = call.services.compute.hosts, call.request.caller
    hosts, silent = await admin.everywhere(caller, is_wanted)
    known, lacking = await last_known_hosts(call.services.homes, caller, silent)
    if is_wanted:
        require_found(hosts + known if "marker" in call.request.args else hosts, silent, is_wanted)
    hosts += known
    restored = sorted({host.site for host in hosts if host.is_from_backup})
    note_silent_sites(call.request, silent + restored, [] if is_enough(hosts) else lacking)
    # Not by number alone: a site's number depends on where its region keeps quota rights.
    return sorted(hosts, key=lambda host: (host.site, host.number))


async def in_slices(call: Call, steps: Iterable[T | None]) -> list[T]:
    """For work on each of the fleet's hosts."""
    long_work = call.services.homes.runtime.long_work
    return await long_work.collect(call.request.caller.project_id, steps)


async def find_host(call: Call, name_or_id: str) -> Host:
    return (await call.services.compute.hosts.find(call.request.caller, name_or_id)).host


async def host_named(call: Call, name: str) -> Host:
    return (await call.services.compute.hosts.named(call.request.caller, name)).host


def public_id(call: Call, host: Host) -> int | str:
    return host.id if call.version >= 53 else host.number


def health(host: Host) -> dict[str, str]:
    if is_last_known(host):
        # As Nova has it for a cell that is down. A client that read "down" might evacuate it.
        return {"state": "UNKNOWN", "status": "UNKNOWN"}
    return {
        "state": "up" if host.up and not host.fenced else "down",
        "status": "disabled" if host.disabled else "enabled",
    }


async def list_brief(call: Call) -> Response:
    return await _list(call, is_detailed=False)


async def list_detail(call: Call) -> Response:
    return await _list(call, is_detailed=True)


async def show(call: Call) -> Response:
    with_servers = switch(query(call.request, _ShowOptions).with_servers, "with_servers")
    if with_servers:
        call.needs(53, "with_servers")
    host = await find_host(call, call.request.params["host"])
    (row,) = await _rows(call, [host], is_detailed=True, with_servers=with_servers)
    return json_response({"hypervisor": row})


async def show_uptime(call: Call) -> Response:
    await find_host(call, call.request.params["host"])
    raise unsupported("reading a host's uptime")


async def show_statistics(call: Call) -> Response:
    hosts = [host for host in await all_hosts(call) if not host.disabled]
    totals = Counter(dict.fromkeys(_ROOM_FIELDS, 0) | {"count": len(hosts)})
    await in_slices(call, (totals.update(_room(host)) for host in hosts))
    return json_response({"hypervisor_statistics": dict(totals)})


async def search(call: Call) -> Response:
    hosts = await _matching(call, call.request.params["host"])
    return json_response({"hypervisors": await _rows(call, hosts)})


async def search_with_servers(call: Call) -> Response:
    hosts = await _matching(call, call.request.params["host"], with_servers=True)
    return json_response({"hypervisors": await _rows(call, hosts, with_servers=True)})


async def _list(call: Call, is_detailed: bool) -> Response:
    filters = query(call.request, _Filters)
    call.check_fields(filters, hypervisor_hostname_pattern=53, with_servers=53)
    with_servers = filters.with_servers is not UNSET and switch(
        filters.with_servers, "with_servers"
    )
    if filters.hypervisor_hostname_pattern is not UNSET:
        hosts = await _matching(
            call, filters.hypervisor_hostname_pattern, filters.marker, with_servers
        )
    elif marker := filters.marker:
        hosts = await all_hosts(call, lambda host: host.answers_to(marker))
    else:
        hosts = await all_hosts(call)
    links: dict[str, object] = {}
    if call.version >= 33:
        if with_servers:
            filters.limit = min(filters.limit, MAX_HOSTS_WITH_SERVERS)
        page, links = page_of(
            call.request, filters, hosts, lambda h: str(public_id(call, h)), "hypervisors_links"
        )
        hosts = list(page)
    elif call.request.args.keys() - {"partial"}:
        call.needs(33, "Paging hypervisors")
    return json_response(
        {"hypervisors": await _rows(call, hosts, is_detailed, with_servers)} | links
    )


async def _matching(
    call: Call, part: str, marker: str | None = None, with_servers: bool = False
) -> list[Host]:
    def is_wanted(host: Host) -> bool:
        return part in host.name and (marker is None or host.answers_to(marker))

    hosts = await all_hosts(call, is_wanted, lambda some: any(host.name == part for host in some))
    if found := [host for host in hosts if part in host.name]:
        # Clients empty a host by this search, and take a row with no servers for an empty host.
        if with_servers and (cut := next(filter(is_last_known, found), None)):
            raise Unavailable(f"{cut.name} is at {cut.site}, which is unreachable.")
        return found
    raise NotFound(f"No hypervisor's name contains {part[:255]!r}.")


async def _rows(
    call: Call, hosts: list[Host], is_detailed: bool = False, with_servers: bool = False
) -> list[dict[str, Any]]:
    shown = (
        {"id": public_id(call, host), "hypervisor_hostname": host.name}
        | health(host)
        | (_detail(call, host) if is_detailed else {})
        for host in hosts
    )
    rows: list[dict[str, Any]] = await in_slices(call, shown)
    if with_servers:
        if len(hosts) > MAX_HOSTS_WITH_SERVERS:
            raise Invalid(f"Servers are shown for at most {MAX_HOSTS_WITH_SERVERS} hosts at once.")
        admin, caller = call.services.compute.hosts, call.request.caller
        turns = {host.site: asyncio.Semaphore(CALLS_A_SITE_AT_ONCE) for host in hosts}

        async def detail_of(host: Host) -> HostDetail:
            async with turns[host.site]:
                return await admin.detail(caller, host)

        heard = [pair for pair in zip(rows, hosts, strict=True) if not is_last_known(pair[1])]
        details = await asyncio.gather(*(detail_of(host) for _, host in heard))
        for (row, _), detail in zip(heard, details, strict=True):
            if detail.servers or call.version >= 75:
                row["servers"] = [{"uuid": uuid, "name": name} for uuid, name in detail.servers]
    return rows


def _detail(call: Call, host: Host) -> dict[str, Any]:
    return _room(host) | {
        "hypervisor_type": "skerry",
        "hypervisor_version": 1,
        "host_ip": host.ip,
        "cpu_info": {} if call.version >= 28 else "{}",
        "service": {
            "id": public_id(call, host),
            "host": host.name,
            "disabled_reason": host.disabled_reason,
        },
    }


_ROOM_FIELDS = (
    *("vcpus", "memory_mb", "local_gb"),
    *("vcpus_used", "memory_mb_used", "local_gb_used"),
    *("free_ram_mb", "free_disk_gb", "disk_available_least", "running_vms", "current_workload"),
)


def _room(host: Host) -> dict[str, int]:
    total, used, free = host.physical, host.used, host.physical - host.used
    amounts = (
        *(total.vcpus, total.ram_mb, total.disk_gb),
        *(used.vcpus, used.ram_mb, used.disk_gb),
        *(free.ram_mb, free.disk_gb, free.disk_gb, host.guests, 0),
    )
    return dict(zip(_ROOM_FIELDS, amounts, strict=True))
