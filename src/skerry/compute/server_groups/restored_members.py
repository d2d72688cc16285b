"""A site that went back in time may have members of affinity groups that have left it since.

So it starts no member until each group's region has said whether the group is still here. If it is
not, its members here were deleted after the backup, and they now leave the group. The site first
outwaits the launches that may still be acting on a turn whose end it has forgotten.
"""

import asyncio
from collections.abc import AsyncIterator

from skerry.compute import claims
from skerry.compute.server_groups import groups
from skerry.compute.server_groups.pin_recovery import CONFIRM, PROVEN, Proof
from skerry.compute.site.settings import SERVERS, require_all_known
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.hosts import Claim
from skerry.models.servers import AffinityExit, AffinityPin, Server
from skerry.recovery import Resource, recover
from skerry.runtime import errands

GROUPS_AT_ONCE = 32
QUIET_S = errands.TIMEOUT_S + 1
MEMBERS = Resource(
    "affinity members",
    "Its site was restored, and has yet to hear from the regions which affinity groups are still "
    "there. Nothing was done. Try again.",
)


def require_group_here(reader: Reader, server: Server) -> None:
    """Before a server that has no guest is given one."""
    if server.power == "absent" and server.group and server.group.policy == "affinity":
        MEMBERS.require(reader)


class RestoredMembers:
    """For site nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        homes.serve_read(PROVEN, self._proof, lambda peer: peer.role == "region")
        asking = self._regions, self._groups_that_left, _take_out_of_group
        # Its hosts may bring back members that the backup lacks.
        recover(homes, MEMBERS, *asking, QUIET_S, after=SERVERS)

    def _proof(self, reader: Reader, _: None) -> Proof:
        require_all_known(reader, self._homes.site)
        return self._pins(reader), not MEMBERS.is_pending(reader)

    def _region_of(self, pin: AffinityPin) -> str:
        return self._homes.topology.region_for_name(pin.group_id).name

    def _regions(self, reader: Reader) -> list[str]:
        return [self._region_of(pin) for pin in self._pins(reader)]

    async def _groups_that_left(self, region: str) -> AsyncIterator[list[str]]:
        homes = self._homes
        pins = [pin for pin in self._pins(homes.local) if self._region_of(pin) == region]
        for first in range(0, len(pins), GROUPS_AT_ONCE):
            asked = pins[first : first + GROUPS_AT_ONCE]
            stays = await asyncio.gather(*(homes.write(region, CONFIRM, pin) for pin in asked))
            yield [pin.group_id for pin, is_here in zip(asked, stays, strict=True) if not is_here]

    def _pins(self, reader: Reader) -> list[AffinityPin]:
        held = reader.query(Claim).where(group_id__gt="")
        members = {claim.group_id: claim.server_id for claim in held}
        members |= {server.group_id: server.id for server in groups.stranded_members(reader)}
        pins = []
        for server_id in members.values():
            server = reader.get(Server, server_id)
            if server and server.group and server.group.policy == "affinity":
                group_id = server.group.id
                ended = reader.get(AffinityExit, group_id)
                turn = ended.turn + 1 if ended else 0
                pins.append(AffinityPin(group_id=group_id, site=self._homes.site, turn=turn))
        return pins


def _take_out_of_group(tx: Transaction, _region: str, group_id: str) -> bool:
    """One batch of the members. Returns whether any are left."""
    for server_id in tx.while_room(_members(tx, group_id)):
        server = tx.get(Server, server_id)
        assert server is not None, f"the claim of {server_id} outlived it"
        tx.put(server.stamped(tx.now_ms), group=None)
        for claim in claims.claims_of(tx, server):
            tx.put(replace(claim, group_id=None))
    return bool(_members(tx, group_id))


def _members(reader: Reader, group_id: str) -> list[str]:
    placed = dict.fromkeys(c.server_id for c in reader.query(Claim).where(group_id=group_id))
    return [*placed, *(s.id for s in groups.stranded_members(reader) if s.group_id == group_id)]
