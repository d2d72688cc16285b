"""Guests that are not a server's own: those with no record, and copies that a newer one supersedes.

Each holds its room and its quota until an operator removes it. A superseded one is kept stopped.
"""

from skerry.compute import addresses, claims
from skerry.mapper import Transaction, replace
from skerry.models.hosts import SETTING_ASIDE, Claim, Guest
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
            copy = replace(copy, power="stopped", task=SETTING_ASIDE)
        self.hold(tx, host, copy)

    def release(self, tx: Transaction, claim: Claim) -> None:
        guest = claim.guest
        assert guest is not None
        claims.release(tx, claim)
        self._quota.release(tx, guest.project_id, guest.size)
        server = tx.get(Server, claim.server_id)
        if server is None or server.address != guest.address:
            addresses.release(tx, guest.address, claim.server_id)

    def forget(self, tx: Transaction, claim: Claim) -> None:
        """For a claim of any kind whose guest is about to be claimed in another way."""
        if claim.tombstone:
            return claims.clear_tombstone(tx, claim)
        claims.drop(tx, claim)
        if claim.unknown and claim.guest:
            self._quota.release(tx, claim.guest.project_id, claim.guest.size)
