"""A region tells its sites how far its store has come, so that they can show a mistaken vouch.

Most of what it decides is otherwise known to one site alone, which may be cut: a payment of rights,
an affinity group's pin, or a key's claim.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory.vouched import is_in_doubt
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.restores import Milestone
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
        homes.while_leading(partial(_tell, homes))
    else:
        homes.rpc.receive(_MILESTONE, partial(_hear, homes), regions)


async def _tell(homes: Homes) -> None:
    """Not while it is in doubt, as what it has written since the vouch would pass for lost."""
    told = 0
    while True:
        await asyncio.sleep(TELL_EVERY_S)
        if homes.local.revision > told and not is_in_doubt(homes.local):
            with suppress(SkerryError):
                # That of a transaction, as a vouch does not count those that elections take.
                told = await homes.write_now(lambda tx: tx.revision)
                for name in homes.topology.nodes_of_sites_in(homes.group):
                    homes.rpc.send(name, _MILESTONE, told)


def _hear(homes: Homes, peer: Identity, revision: int) -> None:
    def note(tx: Transaction) -> None:
        tx.put(Milestone(region=group_of(peer.name), reached=revision))

    if homes.is_leader:
        homes.write_soon(note, TELL_EVERY_S / 4)
