"""Guests that are not a server's own: those with no record, and copies that a newer one supersedes.

Each holds its room, its quota and its address until an operator removes it, unless another server
has that address already. A superseded one is kept stopped.
"""

from skerry.compute import addresses, claims
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest, Host, SpareAddress
from skerry.models.operations import SET_ASIDE
from skerry.models.servers import Server
from skerry.quota import SiteQuota


class Strays:
    def __init__(self, quota: SiteQuota) -> None:
        self._quota = quota

    def hold(self, tx: Transaction, host: str, guest: Guest) -> None:
        claim = Claim(
            host=host, server_id=guest.server_id, reserved=guest.shape, guest=guest, unknown=True
        )
        claims.hold(tx, claims.host_named(tx, host), claim)
        self._quota.charge(tx, guest.project_id, guest.size)

    def set_aside(self, tx: Transaction, host: str, guest: Guest, is_seen: bool = True) -> None:
        """It is stopped under its own generation, or it would become the newest copy."""
        copy = replace(guest, address=None, task="")
        if is_seen and guest.is_on:
            copy = replace(copy, power="stopped", task=SET_ASIDE.code)
        self.hold(tx, host, copy)
        keep_address(tx, host, guest)

    def release(self, tx: Transaction, claim: Claim) -> None:
        guest = _with_its_address(tx, claim)
        tx.delete(_spare_row(claim))
        claims.release(tx, claim)
        self._quota.release(tx, guest.project_id, guest.size)
        server = tx.get(Server, claim.server_id)
        in_use = [copy.address for _, copy in unknown_copies(tx, claim.server_id)]
        if guest.address not in (*in_use, server.address if server else None):
            addresses.release(tx, guest.address, claim.server_id)

    def forget(self, tx: Transaction, claim: Claim) -> None:
        """For a claim of any kind whose guest is about to be claimed in another way."""
        if claim.tombstone:
            return claims.clear_tombstone(tx, claim)
        claims.drop(tx, claim)
        if claim.unknown and claim.guest:
            self._quota.release(tx, claim.guest.project_id, claim.guest.size)
            tx.delete(_spare_row(claim))


def keep_address(tx: Transaction, host: str, spare: Guest) -> None:
    address, server_id = spare.address, spare.server_id
    is_its_own = address and addresses.is_held_for(tx, address, server_id)
    if address and is_its_own and tx.get(SpareAddress, server_id, host) is None:
        tx.put(SpareAddress(server_id=server_id, host=host, address=address))


def unknown_copies(reader: Reader, server_id: str) -> list[tuple[Claim, Guest]]:
    found = (reader.get(Claim, host.name, server_id) for host in reader.query(Host) if host.guests)
    return [(c, _with_its_address(reader, c)) for c in found if c and c.guest and c.unknown]


def _with_its_address(reader: Reader, claim: Claim) -> Guest:
    assert claim.guest is not None
    spare = reader.get(SpareAddress, claim.server_id, claim.host)
    return replace(claim.guest, address=spare.address) if spare else claim.guest


def _spare_row(claim: Claim) -> SpareAddress:
    return SpareAddress(server_id=claim.server_id, host=claim.host, address="")
