"""A site that went back in time may have members of affinity groups that have left it since.

So it starts no member until each group's region has said whether the group is still here. If it is
not, its members here were deleted after the backup, and they now leave the group. The site first
outwaits the launches that may still be acting on a turn whose end it has forgotten.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute import claims, groups
from skerry.compute.pin_recovery import CONFIRM, PROVEN, RETRY_S, Proof
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.hosts import Claim
from skerry.models.servers import AffinityExit, AffinityPin, ConfirmedPins, Server
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError, Unavailable

GROUPS_AT_ONCE = 32


def require_confirmed(reader: Reader, site: str) -> None:
    if _is_in_doubt(reader, site):
        raise Unavailable(
            f"{site} was restored, and has yet to hear from the regions which affinity groups are "
            "still there. Nothing was done. Try again; `skerry doctor` names silent regions."
        )


def require_group_here(reader: Reader, server: Server) -> None:
    """Before a server that has no guest is given one."""
    if server.power == "absent" and server.group and server.group.policy == "affinity":
        require_confirmed(reader, server.site)


class RestoredMembers:
    """For site nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._turns = asyncio.Semaphore(GROUPS_AT_ONCE)
        homes.serve_read(PROVEN, self._proof, lambda peer: peer.role == "region")
        homes.while_leading(self._run)

    def _proof(self, reader: Reader, _: None) -> Proof:
        return self._pins(reader), not _is_in_doubt(reader, self._homes.site)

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

    async def _run(self) -> None:
        homes, settled = self._homes, set[str]()

        async def settle(pin: AffinityPin) -> None:
            with suppress(SkerryError):
                async with self._turns:
                    region = homes.topology.region_for_name(pin.group_id).name
                    if not await homes.write(region, CONFIRM, pin):
                        while await homes.write_now(partial(_take_out_of_group, pin.group_id)):
                            pass
                settled.add(pin.group_id)

        def confirm(tx: Transaction) -> None:
            if settled.issuperset(pin.group_id for pin in self._pins(tx)):
                tx.put(ConfirmedPins(site=homes.site, restored_at=tx.restored_at))

        wait_s = errands.TIMEOUT_S + RETRY_S
        while _is_in_doubt(homes.local, homes.site):
            await asyncio.sleep(wait_s)
            wait_s, pins = RETRY_S, self._pins(homes.local)
            await asyncio.gather(*(settle(pin) for pin in pins if pin.group_id not in settled))
            with suppress(SkerryError):
                await homes.write_now(confirm)


def _take_out_of_group(group_id: str, tx: Transaction) -> bool:
    """One batch of the members. Returns whether any are left."""
    for server_id in tx.while_room(_members(tx, group_id)):
        server = tx.get(Server, server_id)
        assert server is not None, f"the claim of {server_id} outlived it"
        tx.put(replace(server, group=None, updated_at=tx.now_ms))
        for claim in claims.claims_of(tx, server):
            tx.put(replace(claim, group_id=None))
    return bool(_members(tx, group_id))


def _members(reader: Reader, group_id: str) -> list[str]:
    placed = dict.fromkeys(c.server_id for c in reader.query(Claim).where(group_id=group_id))
    return [*placed, *(s.id for s in groups.stranded_members(reader) if s.group_id == group_id)]


def _is_in_doubt(reader: Reader, site: str) -> bool:
    if not reader.restored_at:
        return False
    confirmed = reader.get(ConfirmedPins, site)
    return confirmed is None or confirmed.restored_at != reader.restored_at
