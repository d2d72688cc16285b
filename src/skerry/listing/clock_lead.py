"""By how much a node's wall clock is ahead of the fleet's time, for dating the tokens it signs."""

from functools import partial

from skerry.listing.fleet_time import FLEET_TIME, FleetTime, Span
from skerry.listing.neighbours import ask_each
from skerry.listing.routes import index_members
from skerry.listing.witness import WAIT_S
from skerry.net.rpc import Rpc
from skerry.runtime import Clock

INDEXES_TO_ASK = 4


def ahead_s(clock: Clock, fleet_time: FleetTime) -> float:
    """At least: 0 while that time is not known."""
    span = fleet_time.now()
    return max(0.0, clock.wall() - span.latest) if span else 0.0


def time_from_indexes(rpc: Rpc) -> FleetTime:
    """For a region's node that keeps no index, and so may not ask the witnesses."""
    return FleetTime(rpc, partial(_ask_indexes, rpc))


async def _ask_indexes(rpc: Rpc) -> Span | None:
    regions = rpc.topology.nearest(rpc.group, rpc.topology.regions())
    names = [name for region in regions for name in index_members(region)]
    spans = await ask_each(rpc, names[:INDEXES_TO_ASK], FLEET_TIME, None, WAIT_S)
    return min(spans, key=lambda span: span.latest, default=None)
