"""A node that hears of its own revocation stops serving, and does not start again until it rejoins.

It believes a region's node or a member of its group, as either could stop it anyway.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from skerry.mapper import Homes
from skerry.net.link import Network
from skerry.net.revocation import REVOKED
from skerry.net.topology import Identity, Topology, group_of
from skerry.node.care import fleet_map
from skerry.node.config import ProcessConfig

WHY_STOPPED = "its certificate is revoked. If it has not been replaced, see `skerry rejoin`"

log = logging.getLogger(__name__)


def stop_when_revoked(homes: Homes, network: Network, then: Callable[[], None]) -> None:
    rpc, has_stopped = homes.rpc, False

    def hear(peer: Identity, generation: int) -> None:
        nonlocal has_stopped
        if generation == network.identity.generation and not has_stopped:
            has_stopped = True
            log.error("stops serving, as %s says that %s", peer.name, WHY_STOPPED)
            homes.replica.withdraw(WHY_STOPPED)
            then()

    rpc.receive(REVOKED, hear, lambda peer: peer.role == "region" or rpc.own_group(peer))


def remember_revocation(config: ProcessConfig, topology: Topology, network: Network) -> None:
    """In its own map, under the same version, so that any later map takes its place."""
    own = network.identity
    group = topology.group(group_of(own.name))
    revoked = (*group.revoked, (own.name, own.generation + 1))
    try:
        fleet_map.remember(config, [replace(group, revoked=revoked)])
    except OSError as error:
        log.error("cannot store that it is revoked: %s", error)
