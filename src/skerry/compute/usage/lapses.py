"""The periods in which a site went back, and whether it may have forgotten some use of them.

Such a one is a gap, which no report passes over (journal/design/usage-gaps.md).
"""

from skerry.compute import claims
from skerry.compute.agents.protocol import Inventory
from skerry.mapper import Reader, Transaction
from skerry.models.deletions import Deletion
from skerry.models.hosts import Claim, Host
from skerry.models.servers import Server
from skerry.models.usage import Lapse
from skerry.runtime.release import FORMAT


def note_restore(tx: Transaction) -> None:
    """Before a leader's first write, while the records are still the backup's."""
    if not tx.restored_at or tx.row(Lapse, tx.restored_at):
        return
    known = [server.updated_at for server in tx.query(Server)]
    if deletion := tx.last(Deletion):
        known.append(deletion.at_ms)
    if earlier := tx.last(Lapse):
        known.append(earlier.until_ms)
    since_ms, until_ms = sorted((max(known, default=0), tx.now_ms))
    tx.put(Lapse(restored_at=tx.restored_at, after=0, since_ms=since_ms, until_ms=until_ms))


def settle(tx: Transaction, reached: int, is_whole: bool) -> None:
    """Once it has compared the archives. A site that has never had a host has had no use."""
    lapse = tx.get(Lapse, tx.restored_at)
    assert lapse is not None
    is_short = not is_whole and tx.last(Host) is not None
    tx.put(lapse, after=reached, is_short=is_short, is_archived=is_whole)


def note_inventory(tx: Transaction, host: Host, inventory: Inventory) -> None:
    """Before a host's guests are first compared with their claims."""
    lapse = tx.query(Lapse).where(restored_at__gt=host.reconciled_restore).first()
    if lapse is None or lapse.is_short:
        return
    was_left_out = claims.is_declared_off(tx, host) or host.format < FORMAT
    has_seen_more = was_left_out and lapse.after < inventory.dated_at < lapse.restored_at
    if host.accepted_at or has_seen_more or _is_ahead(tx, inventory):
        note_short(tx, host)


def _is_ahead(reader: Reader, inventory: Inventory) -> bool:
    """Whether its host has obeyed an order that the site does not know."""
    found = {guest.server_id: guest for guest in inventory.guests}
    for claim in reader.query(Claim).where(host=inventory.host):
        guest, server = found.pop(claim.server_id, None), reader.get(Server, claim.server_id)
        if guest and claim.guest and guest.generation > claim.guest.generation:
            return True
        is_at_rest = server and not (server.task or server.move or claim.tombstone or claim.unknown)
        if guest is None and server and is_at_rest and server.power != "absent":
            return True
    return bool(found)


def note_short(tx: Transaction, host: Host) -> None:
    """The site may lack some of what was used there since that host was last heard."""
    for lapse in tx.query(Lapse).where(restored_at__gt=host.reconciled_restore).all():
        if not lapse.is_short:
            tx.put(lapse, is_short=True)


def gaps(reader: Reader, start_ms: int, end_ms: int) -> list[tuple[int, int]]:
    return [
        (lapse.since_ms, lapse.until_ms)
        for lapse in reader.query(Lapse)
        if lapse.since_ms < end_ms
        and start_ms < lapse.until_ms
        and (
            lapse.is_short
            or any(host.reconciled_restore < lapse.restored_at for host in reader.query(Host))
        )
    ]
