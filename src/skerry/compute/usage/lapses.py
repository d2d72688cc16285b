"""The periods that restores made a site forget, and whether hosts have given all their use back.

One that may lack some is a gap, which no report passes over (journal/design/usage-gaps.md).
"""

from itertools import chain

from skerry.compute.usage.sums import DAY_MS, ROWS_A_TRANSACTION
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.deletions import Deletion, RecalledDelete
from skerry.models.hosts import Host
from skerry.models.plans import Share
from skerry.models.ports import FloatingRow, PortRow
from skerry.models.servers import Server
from skerry.models.usage import EndedUse, Lapse

# For so long after the latest restore, a host that returns can still close a gap.
OPEN_FOR_MS = 31 * DAY_MS


def note_restore(tx: Transaction) -> None:
    """Before a leader's first write, while the records are still the backup's."""
    if not tx.restored_at or tx.row(Lapse, tx.restored_at):
        return
    known = [(0, server.updated_at) for server in tx.query(Server)]
    if deletion := tx.last(Deletion):
        known.append((deletion.revision, deletion.at_ms))
    if earlier := tx.last(Lapse):
        known.append((earlier.restored_at, earlier.until_ms))
    after, since_ms = map(max, zip((0, 0), *known, strict=True))
    since_ms, until_ms = sorted((since_ms, tx.now_ms))
    lapse = Lapse(restored_at=tx.restored_at, after=after, since_ms=since_ms, until_ms=until_ms)
    # A deletion leaves no row of its own, but changes its project's count.
    rows = chain(tx.query(Share), tx.query(PortRow), tx.query(FloatingRow))
    tx.put(lapse, ports_after=max((row.revision for row in rows), default=0))


def note_short(tx: Transaction, host: Host) -> None:
    """That host cannot tell all that was used in the lapses since it was last heard."""
    for lapse in tx.query(Lapse).where(restored_at__gt=host.reconciled_restore).all():
        if not lapse.is_short:
            tx.put(lapse, is_short=True)


def note_untold(tx: Transaction, since_ms: int, until_ms: int) -> None:
    """Nobody knows which flavors some server had between those times."""
    for lapse in _within(tx, since_ms, until_ms):
        tx.put(lapse, is_short=True)


def first_after(reader: Reader, revision: int) -> Lapse | None:
    return reader.query(Lapse).where(restored_at__gt=revision).first()


def that_lost(reader: Reader, revision: int) -> Lapse | None:
    lapse = first_after(reader, revision)
    return lapse if lapse and lapse.after < revision else None


def gaps(reader: Reader, start_ms: int, end_ms: int) -> list[tuple[int, int]]:
    return [
        (lapse.since_ms, lapse.until_ms)
        for lapse in _within(reader, start_ms, end_ms)
        if lapse.is_short
        or any(host.reconciled_restore < lapse.restored_at for host in reader.query(Host))
    ]


async def close_old(homes: Homes) -> None:
    is_due = True
    while is_due and homes.local.last(EndedUse):
        is_due = await homes.write_now(_close_some)


def _close_some(tx: Transaction) -> bool:
    lapses = tx.query(Lapse).all()
    if any(tx.now_ms < lapse.until_ms + OPEN_FOR_MS for lapse in lapses):
        return False
    for lapse in lapses:
        if lapse.is_open:
            tx.put(lapse, is_open=False)
    is_any_unheard = any(host.reconciled_restore < tx.restored_at for host in tx.query(Host))
    for ended in tx.query(EndedUse).limit(ROWS_A_TRANSACTION).all():
        tx.delete(ended)
        if is_any_unheard:  # That host may yet show an old copy of its guest.
            tx.put(RecalledDelete(server_id=ended.server_id))
    return True


def _within(reader: Reader, start_ms: int, end_ms: int) -> list[Lapse]:
    lapses = reader.query(Lapse)
    return [lapse for lapse in lapses if lapse.since_ms < end_ms and start_ms < lapse.until_ms]
