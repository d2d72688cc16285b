"""Guests that are not a server's own: those with no record, and copies that a newer one supersedes.

Each holds its room, its quota and its address until an operator removes it, unless another
server has those already. A superseded one is kept stopped.
"""

from skerry.compute import claims
from skerry.compute.attachments import addresses
from skerry.compute.servers import left_copies
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest, Host
from skerry.quota import SiteQuota


class Strays:
    def __init__(self, quota: SiteQuota) -> None:
        self._quota = quota

    def hold(self, tx: Transaction, host: str, guest: Guest) -> None:
        claim = Claim(
            host=host,
            server_id=guest.server_id,
            reserved=guest.shape,
            guest=guest,
            pins=guest.pins,
            unknown=True,
        )
        claims.hold(tx, claims.host_named(tx, host), claim)
        self._quota.charge(tx, guest.project_id, guest.size)

    def set_aside(self, tx: Transaction, host: str, guest: Guest, is_seen: bool = True) -> None:
        """It is stopped under its own generation, or it would become the newest copy."""
        copy = addresses.set_aside(tx, host, guest)
        needs_order = (is_seen and guest.is_on) or guest.operation.has_never_run
        self.hold(tx, host, left_copies.stopped(copy) if needs_order else replace(copy, task=""))

    def supersede(self, tx: Transaction, claim: Claim) -> None:
        """Set an unknown guest aside, as a newer copy of it has been found."""
        assert claim.guest is not None
        guest = addresses.bring_back(tx, claim.host, claim.guest)
        self.forget(tx, claim)
        self.set_aside(tx, claim.host, guest)

    def release(self, tx: Transaction, claim: Claim) -> None:
        assert claim.guest is not None
        guest = addresses.bring_back(tx, claim.host, claim.guest)
        claims.release(tx, claim)
        self._quota.release(tx, guest.project_id, guest.size)
        addresses.release_stray(tx, guest, [g for _, g in unknown_copies(tx, claim.server_id)])

    def forget(self, tx: Transaction, claim: Claim) -> None:
        """For a claim of any kind whose guest is about to be claimed in another way."""
        if claim.tombstone:
            return claims.clear_tombstone(tx, claim)
        claims.drop(tx, claim)
        if claim.unknown and claim.guest:
            self._quota.release(tx, claim.guest.project_id, claim.guest.size)
            addresses.bring_back(tx, claim.host, claim.guest)


def unknown_copies(reader: Reader, server_id: str) -> list[tuple[Claim, Guest]]:
    found = (reader.get(Claim, host.name, server_id) for host in reader.query(Host) if host.guests)
    return [(claim, claim.guest) for claim in found if claim and claim.guest and claim.unknown]
