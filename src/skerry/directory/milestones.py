"""A region tells its sites how far its store has come, so that they can show a mistaken vouch.

Most of what it decides is otherwise known to one site alone, which may be cut: a payment of rights,
an affinity group's pin, the claim of a key or a name, or a site's aggregates and network. Only
these call for a milestone. Storing one is a write too, so a region and its sites would otherwise
keep each other writing.
"""

import asyncio
from functools import partial

from skerry.directory.vouched import is_in_doubt
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.directory import NameClaim
from skerry.models.hosts import KnownAggregate, KnownNetwork
from skerry.models.quota import Account
from skerry.models.restores import Milestone
from skerry.models.servers import AffinityPin, KeyClaim
from skerry.net.rpc import Method, regions
from skerry.net.topology import Identity, group_of
from skerry.runtime.errors import SkerryError

TELL_EVERY_S = 1.0

_MILESTONE = Method[int, None]("directory.milestone", int, None)


def heard_from(reader: Reader, region: str) -> int:
    milestone = reader.get(Milestone, region)
    return milestone.reached if milestone else 0


def keep_milestones(homes: Homes) -> None:
    if homes.rpc.identity.role == "region":
        is_due = asyncio.Event()
        for kind in (Account, AffinityPin, KeyClaim, NameClaim, KnownAggregate, KnownNetwork):
            homes.watch(kind, lambda _: is_due.set())
        homes.while_leading(partial(_tell, homes, is_due))
    else:
        homes.rpc.receive(_MILESTONE, partial(_hear, homes), regions)


async def _tell(homes: Homes, is_due: asyncio.Event) -> None:
    """Not while it is in doubt, as what it has written since the vouch would pass for lost."""
    is_due.set()
    while await is_due.wait():
        await asyncio.sleep(TELL_EVERY_S)
        if is_in_doubt(homes.local):
            continue
        is_due.clear()
        try:
            # That of a transaction, as a vouch does not count those that elections take.
            reached = await homes.write_now(lambda tx: tx.revision)
        except SkerryError:
            is_due.set()
        else:
            for name in homes.topology.nodes_of_sites_in(homes.group):
                homes.rpc.send(name, _MILESTONE, reached)


def _hear(homes: Homes, peer: Identity, revision: int) -> None:
    def note(tx: Transaction) -> None:
        tx.put(Milestone(region=group_of(peer.name), reached=revision))

    if homes.is_leader:
        homes.write_soon(note, TELL_EVERY_S / 4)
