"""`host_status`, which admins see from 2.16. Only a server's site knows it, and no index.

It never fails or long delays a reply: Nova's word for a host that is not heard from is UNKNOWN, and
so is the host of a site that is not.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from skerry.api.compute.calls import Call
from skerry.api.compute.server_view import Detail
from skerry.mapper.ages import AgedPage, at_most_ms
from skerry.models.hosts import Host
from skerry.models.servers import Server
from skerry.runtime.errors import SkerryError

MAX_WAIT_S = 1.0
# Kept between a page's age and the bound, for a timer that fires late.
MARGIN_S = 0.5


def is_shown(call: Call) -> bool:
    return call.version >= 16 and call.request.caller.is_admin


async def add_to(call: Call, row: Detail, server: Server) -> None:
    if is_shown(call):
        (row.host_status,) = await _statuses(call, [server], (), MAX_WAIT_S)


async def of_page(call: Call, page: AgedPage[Server]) -> tuple[list[str], AgedPage[Server]]:
    """Each row's, and the page with the wait added to its ages. An exact row stays exact."""
    now, freshness = call.services.homes.runtime.clock.monotonic, page.freshness
    wait_s = min(MAX_WAIT_S, (freshness.bound_ms - freshness.age_ms) / 1000 - MARGIN_S)
    if wait_s <= 0:
        return [_status_of(server, {}) for server in page.rows], page
    began_at = now()
    statuses = await _statuses(call, page.rows, freshness.unavailable_sites, wait_s)
    waited_ms = at_most_ms(now() - began_at)

    def age_of(server_id: str) -> tuple[int, bool]:
        age_ms, is_unavailable = page.age_of(server_id)
        return age_ms and age_ms + waited_ms, is_unavailable

    later = replace(freshness, age_ms=freshness.age_ms and freshness.age_ms + waited_ms)
    return statuses, replace(page, freshness=later, age_of=age_of)


async def _statuses(
    call: Call, servers: Sequence[Server], unavailable_sites: Sequence[str], wait_s: float
) -> list[str]:
    hosts: dict[tuple[str, str], Host] = {}

    async def ask(site: str) -> None:
        with suppress(SkerryError):
            found = await call.services.compute.hosts.at_site(call.request.caller, site)
            hosts.update({(site, host.name): host for host in found})

    sites = {server.site for server in servers if _has_host(server)}.difference(unavailable_sites)
    with suppress(TimeoutError):
        async with asyncio.timeout(wait_s):
            await asyncio.gather(*map(ask, sorted(sites)))
    return [_status_of(server, hosts) for server in servers]


def _has_host(server: Server) -> bool:
    return server.host is not None and server.status != "DELETED"


def _status_of(server: Server, hosts: dict[tuple[str, str], Host]) -> str:
    if not _has_host(server):
        return ""
    host = hosts.get((server.site, server.host or ""))
    if host and (host.fenced or host.disabled):
        return "DOWN" if host.fenced else "MAINTENANCE"
    return "UP" if host and host.up else "UNKNOWN"
