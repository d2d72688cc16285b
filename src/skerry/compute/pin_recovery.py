"""A region that went back in time has forgotten where affinity groups went meanwhile.

So it pins none until every site has said which of them it has members of. It first outwaits the
launches that may still be acting on a forgotten pin.
"""

import asyncio
from contextlib import suppress

from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.hosts import Claim
from skerry.models.servers import AffinityExit, AffinityPin, RecoveredPins, Server
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError, Unavailable

RETRY_S = 1.0
SITES_AT_ONCE = 32

# The pins that a site's members prove.
PROVEN: Procedure[None, list[AffinityPin]] = Procedure(
    "compute.proven_pins", None, list[AffinityPin]
)


def require_pins(reader: Reader) -> None:
    if _are_in_doubt(reader):
        raise Unavailable(
            "The affinity group's region was restored, and has yet to hear from every site where "
            "the members are. Nothing was created. Try again; `skerry doctor` names silent sites."
        )


def serve_proven_pins(homes: Homes) -> None:
    """For site nodes."""

    def proven(reader: Reader, _: None) -> list[AffinityPin]:
        members = {c.group_id: c for c in reader.query(Claim).where(group_id__gt="") if c.group_id}
        pins = []
        for group_id, claim in members.items():
            server, ended = reader.get(Server, claim.server_id), reader.get(AffinityExit, group_id)
            if server and server.group and server.group.policy == "affinity":
                turn = ended.turn + 1 if ended else 0
                pins.append(AffinityPin(group_id=group_id, site=homes.site, turn=turn))
        return pins

    homes.serve_read(PROVEN, proven, lambda peer: peer.role == "region")


class PinRecovery:
    """For region nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._turns = asyncio.Semaphore(SITES_AT_ONCE)
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes, heard = self._homes, set[str]()

        async def hear(site: str) -> None:
            with suppress(SkerryError):
                async with self._turns:
                    await self._learn_from(site)
                heard.add(site)

        wait_s = errands.TIMEOUT_S + RETRY_S
        while _are_in_doubt(homes.local):
            await asyncio.sleep(wait_s)
            wait_s, sites = RETRY_S, [site.name for site in homes.topology.sites()]
            await asyncio.gather(*(hear(site) for site in sites if site not in heard))
            if heard.issuperset(sites):
                with suppress(SkerryError):
                    await homes.write_now(lambda t: t.put(RecoveredPins(restored_at=t.restored_at)))

    async def _learn_from(self, site: str) -> None:
        homes = self._homes
        proven = await homes.read(site, PROVEN, None)
        pins = [
            pin
            for pin in proven
            if pin.site == site and homes.topology.region_for_name(pin.group_id).name == homes.group
        ]

        def store(tx: Transaction) -> list[AffinityPin]:
            rest = iter(pins)
            for pin in tx.while_room(rest):
                tx.put(pin)
            return list(rest)

        while pins:
            pins = await homes.write_now(store)


def _are_in_doubt(reader: Reader) -> bool:
    return bool(reader.restored_at) and reader.get(RecoveredPins, reader.restored_at) is None
