"""A region that went back in time has forgotten where affinity groups went meanwhile.

It takes its pins back from its trustees. If their copies are lost, it pins nothing until every site
has said which groups it has members of.
"""

from collections.abc import AsyncIterator
from functools import partial

from skerry.compute.idempotency.claim_recovery import QUIET_S, every_site
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.servers import AffinityPin
from skerry.recovery import DEPOSITS, Deposits, Resource, recover, tenure

PINS = Resource(
    "affinity pins",
    "The affinity group's region was restored, and has yet to hear from the sites where the "
    "members are. Nothing was created. Try again.",
    DEPOSITS,
)

# The pins that a site's members stand for, and whether those are proof: not just after a restore.
Proof = tuple[list[AffinityPin], bool]
PROVEN: Procedure[None, Proof] = Procedure("compute.proven_pins", None, Proof)
# A restored site asks whether such a pin still holds. A group that has no other site gets this one.
CONFIRM: Procedure[AffinityPin, bool] = Procedure("compute.confirm_pin", AffinityPin, bool)


def recover_pins(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""
    topology = homes.topology

    async def collect(site: str) -> AsyncIterator[list[tuple[AffinityPin, bool]]]:
        pins, is_sure = await homes.read(site, PROVEN, None)
        ours = (pin for pin in pins if topology.region_for_name(pin.group_id).name == homes.group)
        yield [(pin, is_sure) for pin in ours if pin.site == site]

    deposits.add(AffinityPin, settles=PINS)
    recover(homes, PINS, partial(every_site, topology), collect, _store, QUIET_S, DEPOSITS)
    deposits.serve_write(CONFIRM, partial(_confirm, homes), lambda peer: peer.role == "site")


def _store(tx: Transaction, _site: str, proof: tuple[AffinityPin, bool]) -> None:
    pin, is_sure = proof
    held = tx.get(AffinityPin, pin.group_id)
    if is_sure or held is None or held.revision <= tx.restored_at:
        tx.put(pin)


def _confirm(homes: Homes, tx: Transaction, pin: AffinityPin) -> bool:
    tenure.require_counted(homes, tx, pin.group_id)
    PINS.require(tx)
    turn, held = pin.turn, tx.get(AffinityPin, pin.group_id)
    if held is not None and held.site == tx.peer.site:
        turn = max(turn, held.turn)
    elif held is not None:
        if not ((other := homes.topology.find(held.site)) and other.retired):
            return False
        turn = max(turn, held.turn + 1)
    tx.put(AffinityPin(group_id=pin.group_id, site=tx.peer.site, turn=turn))
    return True
