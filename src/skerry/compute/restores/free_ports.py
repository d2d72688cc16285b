"""Notes of the ports and floating addresses that no server's keepsake carries, and the way back.

Hosts keep them among their deletes. Each host has only some, and they come back in any order. So a
note has the whole row, the later change counts, and a deletion is recorded for good.
"""

import msgspec

from skerry.compute.agents.protocol import Deleted
from skerry.compute.attachments.ports import recovery
from skerry.compute.site.settings import SERVERS
from skerry.mapper import Reader, RecordChange, Transaction
from skerry.models.deletions import RecalledDelete
from skerry.models.ports import FloatingRow, PortRow, Trail
from skerry.models.usage import Lapse


class Noted(msgspec.Struct, frozen=True, array_like=True):
    """With neither row, it was deleted."""

    # A port's id does not say, as it may have moved.
    site: str
    port: PortRow | None = None
    floating: FloatingRow | None = None


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Noted).decode


def note_of(
    reader: Reader, site: str, change: RecordChange[PortRow] | RecordChange[FloatingRow]
) -> Deleted | None:
    row = change.after
    if isinstance(row, PortRow):
        noted = None if row.server_id else Noted(site, port=row)
    elif row:
        noted = None if row.port_id else Noted(site, floating=row)
    else:
        row = change.before
        noted = None if isinstance(row, PortRow) and not _is_missed(reader, row) else Noted(site)
    return Deleted(row.id, change.revision, port=_encode(noted)) if row and noted else None


def _is_missed(reader: Reader, gone: PortRow) -> bool:
    """One that was made with its server goes with that. One that moved away may come back."""
    trail = reader.get(Trail, gone.id)
    return gone.port.is_lasting and (trail is None or trail.is_here)


def was_lost(reader: Reader, site: str, note: Deleted) -> bool:
    lapse = reader.last(Lapse)
    if lapse is None or lapse.ports_after is None or note.revision <= lapse.ports_after:
        return False
    try:
        return note.revision < lapse.restored_at and _decode(note.port).site == site
    except msgspec.DecodeError:
        return False


def redo(tx: Transaction, note: Deleted) -> None:
    noted = _decode(note.port)
    if not (noted.port or noted.floating):
        tx.put(RecalledDelete(server_id=note.server_id))
        recovery.drop_by_id(tx, note.server_id)
    elif not SERVERS.is_pending(tx) and not _has_row(tx, note.server_id):
        return  # The site has served without this host, so its tenant may have deleted it since.
    elif noted.port:
        recovery.take_back_free_port(tx, noted.port)
    elif noted.floating:
        recovery.take_back_free_floating(tx, noted.floating)


def _has_row(reader: Reader, row_id: str) -> bool:
    return bool(reader.row(PortRow, row_id) or reader.row(FloatingRow, row_id))
