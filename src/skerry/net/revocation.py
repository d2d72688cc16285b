"""Telling a node that its certificate is revoked, which it would otherwise take for a cut.

A cut site goes on serving. So nodes that were replaced, and that return as a majority of their
former group, would acknowledge writes that nobody else ever sees.
"""

import asyncio

from skerry.net.channel import MESSAGE, PATIENCE_S, Method, encode
from skerry.net.link import Link
from skerry.net.topology import Topology, group_of

# The generation that is meant, as the node may have been given a later certificate meanwhile.
REVOKED = Method[int, None]("net.revoked", int, None)


def turn_away(link: Link, topology: Topology) -> None:
    """Nothing is read from it. One that is only unknown may be new, and is told nothing."""
    peer = link.peer
    group = topology.find(group_of(peer.name)) if peer.role in ("site", "region") else None
    if group is None or not (group.retired or group.has_revoked(peer)):
        return link.close()
    link.send(encode((MESSAGE, 0, REVOKED.name, peer.generation)))
    # Closing drops whatever has yet to be delivered.
    asyncio.get_running_loop().call_later(PATIENCE_S, link.close)
