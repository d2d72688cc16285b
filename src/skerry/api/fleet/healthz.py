"""/healthz: whether a load balancer should send requests to this node."""

import asyncio
from contextlib import suppress

from skerry.api.messages import Request, Response, json_response
from skerry.mapper import Homes
from skerry.monitoring.reports import NODE_REPORT
from skerry.runtime.errors import Refused, SkerryError

# Longer than an election, so that a change of leader takes no node out of service.
CONFIRM_TIMEOUT_S = 1.5


async def check_health(homes: Homes, _request: Request) -> Response:
    cause = await _why_not_serving(homes)
    body = {"node": homes.rpc.name, "status": "unavailable" if cause else "ok", "cause": cause}
    # A balancer can use this to spare a busy site's leader, which also runs every transaction.
    role = {"leader": homes.is_leader}
    return json_response(body | role, 503 if cause else 200, {"Cache-Control": "no-store"})


async def _why_not_serving(homes: Homes) -> str | None:
    """A cut from the WAN is no cause: the site still serves its own clients."""
    status = homes.replica.status()
    if status.recovering:
        return f"This replica is recovering. {status.recovering}"
    if status.disk_trouble:
        return f"This replica's disk is in trouble: {status.disk_trouble}"
    causes = await asyncio.gather(_why_unconfirmed(homes), _why_slower_than_its_site(homes))
    return next(filter(None, causes), None)


async def _why_slower_than_its_site(homes: Homes) -> str | None:
    """If every node is short of CPU, each must stay in service for what it can still do."""
    rpc, runtime = homes.rpc, homes.runtime

    async def has_room(member: str) -> bool:
        with suppress(SkerryError):
            report = await rpc.call(member, NODE_REPORT, None, CONFIRM_TIMEOUT_S)
            return report.status.can_serve and not report.cpu_trouble
        return False

    if trouble := runtime.strain.trouble(runtime.clock.monotonic()):
        others = (name for name in homes.topology.names_in(homes.group) if name != rpc.name)
        if any(await asyncio.gather(*map(has_room, others))):
            return f"This node is slower than the rest of its site. {trouble}"
    return None


async def _why_unconfirmed(homes: Homes) -> str | None:
    try:
        # What a replica believes about its leader may be stale; a linearizable read is proof.
        await homes.sync(CONFIRM_TIMEOUT_S)
    except Refused as error:
        return error.message
    return None
