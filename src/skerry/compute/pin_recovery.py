"""A region that went back in time has forgotten where affinity groups went meanwhile.

So it pins none until every site has said which of them it has members of. It first outwaits the
launches that may still be acting on a forgotten pin.
"""

import asyncio
from contextlib import suppress

from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import AffinityPin, RecoveredPins
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError, Unavailable

RETRY_S = 1.0
SITES_AT_ONCE = 32

# The pins that a site's members stand for, and whether those are proof: not just after a restore.
Proof = tuple[list[AffinityPin], bool]
PROVEN: Procedure[None, Proof] = Procedure("compute.proven_pins", None, Proof)
# A restored site asks whether such a pin still holds. A group that has no other site gets this one.
CONFIRM: Procedure[AffinityPin, bool] = Procedure("compute.confirm_pin", AffinityPin, bool)


def require_pins(reader: Reader) -> None:
    if _are_in_doubt(reader):
        raise Unavailable(
            "The affinity group's region was restored, and has yet to hear from every site where "
            "the members are. Nothing was created. Try again; `skerry doctor` names silent sites."
        )


class PinRecovery:
    """For region nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._turns = asyncio.Semaphore(SITES_AT_ONCE)
        homes.while_leading(self._run)
        homes.serve_write(CONFIRM, self._confirm, lambda peer: peer.role == "site")

    def _confirm(self, tx: Transaction, pin: AffinityPin) -> bool:
        require_pins(tx)
        turn, held = pin.turn, tx.get(AffinityPin, pin.group_id)
        if held is not None and held.site == tx.peer.site:
            turn = max(turn, held.turn)
        elif held is not None:
            if not ((other := self._homes.topology.find(held.site)) and other.retired):
                return False
            turn = max(turn, held.turn + 1)
        tx.put(AffinityPin(group_id=pin.group_id, site=tx.peer.site, turn=turn))
        return True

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
            wait_s, sites = RETRY_S, [site.name for site in homes.topology.enrolled_sites()]
            await asyncio.gather(*(hear(site) for site in sites if site not in heard))
            if heard.issuperset(sites):
                with suppress(SkerryError):
                    await homes.write_now(lambda t: t.put(RecoveredPins(restored_at=t.restored_at)))

    async def _learn_from(self, site: str) -> None:
        homes = self._homes
        proven, is_sure = await homes.read(site, PROVEN, None)
        pins = [
            pin
            for pin in proven
            if pin.site == site and homes.topology.region_for_name(pin.group_id).name == homes.group
        ]

        def store(tx: Transaction) -> list[AffinityPin]:
            rest = iter(pins)
            for pin in tx.while_room(rest):
                held = tx.get(AffinityPin, pin.group_id)
                if is_sure or held is None or held.revision <= tx.restored_at:
                    tx.put(pin)
            return list(rest)

        while pins:
            pins = await homes.write_now(store)


def _are_in_doubt(reader: Reader) -> bool:
    return bool(reader.restored_at) and reader.get(RecoveredPins, reader.restored_at) is None
