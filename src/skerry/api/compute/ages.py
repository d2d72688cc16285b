"""How a read of servers says how old its answer may be."""

from dataclasses import dataclass

from skerry.api.compute.calls import Call
from skerry.api.compute.fields import switch
from skerry.listing.query import Freshness, Listed
from skerry.runtime.errors import Unavailable

CURRENT = Freshness()


def age_headers(freshness: Freshness) -> dict[str, str]:
    return {
        "Skerry-Age-Ms": str(freshness.age_ms),
        "Skerry-Age-Bound-Ms": str(freshness.bound_ms),
        "Skerry-Unavailable-Sites": str(len(freshness.unavailable_sites)),
    }


@dataclass(slots=True)
class Reading:
    row: Listed
    freshness: Freshness


async def read_server(call: Call, server_id: str) -> Reading:
    """The server from its home, or else its last known row. Only its home may call it missing."""
    request, services = call.request, call.services
    try:
        server = await services.compute.show(request.caller, server_id)
    except Unavailable:
        if switch(request.args.get("complete"), "complete"):
            raise
        known = await services.listing.last_known(request.caller, server_id)
        if known is None:
            raise
        row = Listed(known.server, known.age_ms, is_unavailable=True)
        return Reading(row, Freshness(unavailable_sites=(known.server.site,)))
    return Reading(Listed(server, 0, False), CURRENT)
