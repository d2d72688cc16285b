"""A restored site takes its network back from its region, as its former one may be another's."""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute.attachments.addresses.network import OWN_NETWORK, Network, network_of, take_back
from skerry.compute.site.settings import SERVERS, settings_of
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.models.hosts import KnownNetwork
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError

ASK_GAP_S, TIMEOUT_S = 0.5, 2.0

_ASK: Procedure[None, KnownNetwork | None] = Procedure(
    "outlines.own_network", None, KnownNetwork | None
)


def serve_own_networks(homes: Homes) -> None:
    """For region nodes."""
    homes.serve_read(
        _ASK, lambda view, _: view.get(KnownNetwork, view.peer.site), lambda p: p.role == "site"
    )


def recover_own_network(homes: Homes) -> None:
    """For site nodes."""

    def doubt(tx: Transaction) -> None:
        # Not for a restore that had ended before an upgrade.
        if SERVERS.is_pending(tx) and OWN_NETWORK.state(tx) is None:
            OWN_NETWORK.note(tx, [homes.topology.group(homes.site).region])

    async def ask() -> None:
        while (state := OWN_NETWORK.state(homes.local)) and state.awaited:
            site = homes.topology.group(homes.site)
            with suppress(SkerryError):
                await homes.write_now(partial(_settle, site, await _known(homes, site)))
            await asyncio.sleep(ASK_GAP_S)

    homes.before_leading(doubt)
    homes.while_leading(ask)


async def _known(homes: Homes, site: Group) -> KnownNetwork | None:
    return await homes.read(site.region, _ASK, None, TIMEOUT_S)


def _settle(site: Group, known: KnownNetwork | None, tx: Transaction) -> None:
    settings = settings_of(tx, site.name)
    if known and known.changed_at > settings.network_at:
        take_back(tx, network_of(settings, site.number), Network(known.cidr, known.gateway))
        settings = replace(settings, name_servers=known.name_servers)
        tx.put(settings, network=known.cidr, gateway=known.gateway, network_at=known.changed_at)
    OWN_NETWORK.note(tx, ())
