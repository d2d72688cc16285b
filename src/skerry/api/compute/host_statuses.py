"""`host_status`, which admins see from 2.16. A list has it from an index, like its rows.

It never fails or long delays a reply: Nova's word for a host that is not heard from is UNKNOWN, and
so is the host of a site that is not.
"""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress

from skerry.api.compute.calls import Call
from skerry.api.compute.server_view import Detail
from skerry.mapper.ages import BOUND_MS, AgedPage
from skerry.models.servers import Server
from skerry.runtime.errors import SkerryError

MAX_WAIT_S = 1.0
# Kept between a page's age and the bound, for a timer that fires late.
MARGIN_S = 0.5

# By site, the status of at least those hosts that are not up.
_Known = dict[str, dict[str, str]]


def is_shown(call: Call) -> bool:
    return call.version >= 16 and call.request.caller.is_admin


async def add_to(call: Call, row: Detail, server: Server) -> None:
    if is_shown(call):
        row.host_status = _status_of(server, await _at_site(call, server.site))


async def beside(
    call: Call, reading: Awaitable[AgedPage[Server]], zone: str | None
) -> tuple[list[str], AgedPage[Server]]:
    """Each row's, and the page."""
    asking = asyncio.ensure_future(_at_site(call, zone) if zone else _at_every_site(call))
    try:
        page = await reading
        freshness = page.freshness
        wait_s = min(MAX_WAIT_S, (freshness.bound_ms - freshness.age_ms) / 1000 - MARGIN_S)
        if wait_s > 0 and not asking.done():
            await asyncio.wait([asking], timeout=wait_s)
        known = asking.result() if asking.done() else {}
    finally:
        asking.cancel()
    known = {site: known[site] for site in known.keys() - set(freshness.unavailable_sites)}
    statuses = [_status_of(server, known) for server in page.rows]
    return statuses, page


async def _at_site(call: Call, site: str) -> _Known:
    with suppress(SkerryError, TimeoutError):
        async with asyncio.timeout(MAX_WAIT_S):
            hosts = await call.services.compute.hosts.at_site(call.request.caller, site)
            return {site: {host.name: host.status for host in hosts}}
    return {}


async def _at_every_site(call: Call) -> _Known:
    with suppress(SkerryError):
        return {
            each.site: each.hosts
            for each in await call.services.listing.summaries(call.request.caller)
            if each.hosts is not None and (each.age_ms or 0) <= BOUND_MS
        }
    return {}


def _status_of(server: Server, known: _Known) -> str:
    if server.host is None or server.status == "DELETED":
        return ""
    return known[server.site].get(server.host, "UP") if server.site in known else "UNKNOWN"
