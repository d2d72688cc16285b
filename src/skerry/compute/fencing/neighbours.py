"""Asking every node that stands at a site whether it can reach one of the site's machines."""

import asyncio
from contextlib import suppress
from ipaddress import ip_address
from typing import NamedTuple

from skerry.compute.fencing import outside
from skerry.mapper import Homes
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import Invalid, SkerryError

# So many must agree, so that no one node's own link decides.
WITNESSES = 2

KNOCK = Method[tuple[str, int], bool]("fencing.knock", tuple[str, int], bool)


class Sightings(NamedTuple):
    """By the nodes' names. One that does not answer is in neither."""

    reached_by: list[str]
    missed_by: list[str]


def checked(probe: tuple[str, int]) -> tuple[str, int]:
    with suppress(ValueError):
        address = ip_address(probe[0])
        if 0 < probe[1] < 65536 and not (address.is_multicast or address.is_unspecified):
            return str(address), probe[1]
    raise Invalid("A probe is the host's IP address and a TCP port, as in 192.0.2.21:22.")


def serve_knocks(homes: Homes) -> None:
    async def knock(_: Identity, probe: tuple[str, int]) -> bool:
        return await outside.is_alive(*checked(probe))

    def is_near(peer: Identity) -> bool:
        return homes.rpc.own_group(peer) or (peer.role, peer.site) == ("site", homes.site)

    homes.rpc.serve(KNOCK, knock, is_near)


async def look_for(homes: Homes, probe: tuple[str, int]) -> Sightings:
    async def ask(node: str) -> bool | None:
        with suppress(SkerryError):
            return await homes.rpc.call(node, KNOCK, probe, outside.KNOCK_TIMEOUT_S + 1)
        return None

    groups = [homes.topology.group(homes.site), *homes.topology.regions()]
    nodes = [member.name for each in groups for member in each.members if member.site == homes.site]
    answers = dict(zip(nodes, await asyncio.gather(*map(ask, nodes)), strict=True))
    return Sightings(*([n for n in nodes if answers[n] is wanted] for wanted in (True, False)))
