"""Reads lists at every node of an empty fleet, as each keeps its node dating its copies."""

import time
from collections import Counter
from pathlib import Path

from skerry.lab.bench.client import Endpoint
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each_over

PATHS = "/compute/v2.1/flavors", "/image/v2/images", SERVERS
ROUND_S, LANES = 30.0, 200


async def read_lists(directory: Path, part: int, parts: int, seconds: float) -> Counter[int]:
    """At this part's share of the nodes. Returns how many answers had each status."""
    fleet, statuses = Fleet(directory), Counter[int]()
    admin, ends_at = fleet.cluster["admin"], time.monotonic() + seconds
    sites = range(part, len(fleet.sites), parts)
    site = part % len(fleet.sites)
    token = await fleet.log_in(site, admin["username"], admin["password"], admin["project"])

    async def read(node: Endpoint) -> None:
        for path in PATHS if time.monotonic() < ends_at else ():
            statuses[(await node.call("GET", path, token)).status] += 1

    nodes = [node for site in sites for node in fleet.endpoints[site]]
    while nodes and (left_s := ends_at - time.monotonic()) > 0:
        await for_each_over(min(ROUND_S, left_s), nodes, read, LANES)
    return statuses
