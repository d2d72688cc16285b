"""No two sites give out one address, unless an operator has asked for that.

A site first stores the network that it wants, and tells its region, which answers for it in a cut.
Only then are the others read. So of two changes that race, at least one sees the other.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial
from ipaddress import IPv4Network

from skerry.compute.attachments.addresses.network import network_of, usable
from skerry.compute.site.admin_calls import AdminCalls, AdminGate, Signed, admin_procedure
from skerry.compute.site.outlines import held_networks, is_held
from skerry.compute.site.settings import settings_of
from skerry.directory import Caller
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.mapper.ages import some_of
from skerry.models.networks import WantedNetwork
from skerry.net.topology import Group
from skerry.runtime.errors import Conflict, Refused, SkerryError, Unavailable

WANT: Procedure[Signed[str], None] = admin_procedure("compute.want_network", str, None)
GIVE_UP: Procedure[Signed[str], None] = admin_procedure("compute.give_up_network", str, None)
# The site with its network, and with any that it wants.
TAKEN: Procedure[Signed[None], list[tuple[str, str]]] = admin_procedure(
    "compute.taken_networks", None, list[tuple[str, str]]
)
_OR_ALLOW = "If the sites' networks are never routed to each other, add --allow-overlap."


def serve_overlaps(gate: AdminGate, site: Group) -> None:
    gate.write(WANT, partial(_want, site.name))
    gate.write(GIVE_UP, partial(_give_up, site.name))
    gate.read(TAKEN, lambda view, _: _taken(view, site))


def end_change(tx: Transaction, site: str, cidr: str) -> None:
    """In the transaction that sets the network. A later change may have taken this one's place."""
    if (wanted := tx.get(WantedNetwork, site)) and wanted.cidr != cidr:
        raise Conflict(f"The network of {site} is being changed to {wanted.cidr}. Try again.")
    _give_up(site, tx, cidr)


@asynccontextmanager
async def changing(
    homes: Homes, calls: AdminCalls, caller: Caller | None, site: str, cidr: str, may_overlap: bool
) -> AsyncIterator[None]:
    """For the write that gives the site that network."""
    await calls.write(caller, site, WANT, cidr)
    try:
        if not may_overlap:
            await _require_free(homes, calls, caller, site, cidr)
        yield
    except Refused:
        with suppress(SkerryError):
            await calls.write(caller, site, GIVE_UP, cidr)
        raise


async def _require_free(
    homes: Homes, calls: AdminCalls, caller: Caller | None, site: str, cidr: str
) -> None:
    is_told = await is_held(homes, site, cidr)
    asking = calls.read_everywhere(caller, TAKEN), held_networks(homes)
    (taken, _), told = await asyncio.gather(*asking)
    answered = {name for name, _ in taken}
    taken += [(name, held) for name in told if name not in answered for held in told[name]]
    for name, other in taken:
        if name != site and IPv4Network(cidr).overlaps(IPv4Network(other)):
            raise Conflict(
                f"{cidr} overlaps {other} of {name}, so two servers could get one address. "
                f"Nothing was changed. Choose another network. {_OR_ALLOW}"
            )
    others = (other.name for other in homes.topology.sites())
    if unknown := [name for name in others if name not in answered and name not in told]:
        raise Unavailable(
            f"Cannot tell whether {cidr} overlaps the network of {some_of(unknown)}. Nothing "
            f"was changed. Try again later. {_OR_ALLOW}"
        )
    if not is_told:
        raise Unavailable(
            f"{homes.topology.group(site).region} has not heard that {site} wants {cidr}, so "
            f"another site could take it in a cut. Nothing was changed. {_OR_ALLOW}"
        )


def _want(site: str, tx: Transaction, cidr: str) -> None:
    usable(cidr)
    tx.put(WantedNetwork(site=site, cidr=cidr))


def _give_up(site: str, tx: Transaction, cidr: str) -> None:
    if (wanted := tx.get(WantedNetwork, site)) and wanted.cidr == cidr:
        tx.delete(wanted)


def _taken(reader: Reader, site: Group) -> list[tuple[str, str]]:
    own = network_of(settings_of(reader, site.name), site.number).cidr
    wanted = reader.get(WantedNetwork, site.name)
    return [(site.name, cidr) for cidr in (own, *([wanted.cidr] if wanted else ()))]
