"""Notes of the ports and floating addresses that no server's keepsake carries, and the way back.

Hosts keep them among their deletes. Each host has only some, and they come back in any order. So a
note has the whole row, the later change counts, and a deletion is recorded for good.

A launch's key goes the same way, as the one host that has its keepsake may be fenced. So does
a server's edit, as that host may be down, and an operator's change (`admin_changes.py`).
"""

import hashlib

import msgspec

from skerry.compute.agents.protocol import Deleted
from skerry.compute.attachments.ports import recovery
from skerry.compute.restores import admin_changes, adoption, recalled_keys, survivors
from skerry.compute.usage import lapses
from skerry.mapper import Reader, Transaction, replace
from skerry.models.deletions import AdminChange, GonePort, RecalledDelete, Survivors
from skerry.models.hosts import Aggregate
from skerry.models.ports import FloatingRow, PortRow, Trail
from skerry.models.servers import LaunchKey, Server

Noteworthy = PortRow | FloatingRow | GonePort | LaunchKey | Server | AdminChange


class Noted(msgspec.Struct, frozen=True, array_like=True):
    """With no row, it was deleted."""

    # A port's id does not say, as it may have moved.
    site: str
    port: PortRow | None = None
    floating: FloatingRow | None = None
    key: LaunchKey | None = None
    edited: Server | None = None
    by_admin: AdminChange | None = None
    aggregate: Aggregate | None = None
    survivors: Survivors | None = None


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Noted).decode


def note_of(reader: Reader, site: str, row: Noteworthy) -> Deleted | None:
    if isinstance(row, LaunchKey):
        return _note_of_key(site, row)
    if isinstance(row, Server):
        return Deleted(id_of_edit(row.id), row.edited_at, port=_encode(Noted(site, edited=row)))
    if isinstance(row, AdminChange):
        return _note_of_change(reader, site, row)
    if isinstance(row, PortRow):
        noted = None if row.server_id else Noted(site, port=row)
    elif isinstance(row, FloatingRow):
        noted = None if row.port_id else Noted(site, floating=row)
    else:
        noted = Noted(site) if _was_deleted(reader, row.id) else None
    return Deleted(row.id, row.revision, port=_encode(noted)) if noted else None


def _note_of_key(site: str, key: LaunchKey) -> Deleted | None:
    if not key.server_ids:
        return None
    noted = Noted(site, key=replace(key, server_ids=key.server_ids[:1], sealed_password=None))
    return Deleted(_id_of("key", key.server_ids[0]), key.revision, port=_encode(noted))


def _note_of_change(reader: Reader, site: str, change: AdminChange) -> Deleted | None:
    if change.changed_at < change.revision:
        return None  # It came back from a note, and its aggregate may be under a spare name.
    noted = Noted(site, by_admin=change, aggregate=admin_changes.aggregate_of(reader, change))
    return Deleted(_id_of_topic(change.topic, change.name), change.changed_at, port=_encode(noted))


def note_of_survivors(site: str, left: Survivors) -> Deleted:
    noted = Noted(site, survivors=left)
    return Deleted(_id_of_topic("survivors", left.host), left.removed_at, port=_encode(noted))


def _id_of_topic(topic: str, name: str) -> str:
    return _id_of("adm", hashlib.sha256(f"{topic} {name}".encode()).hexdigest()[:32])


def id_of_edit(server_id: str) -> str:
    return _id_of("new", server_id)


def _id_of(kind: str, server_id: str) -> str:
    """No server has it, or a leader of 0.7.0 would delete that server. `kind` has three letters."""
    return f"{kind}-{server_id.replace('-', '')}"


def _was_deleted(reader: Reader, row_id: str) -> bool:
    """A port that moved away may come back."""
    trail = reader.get(Trail, row_id)
    return not _has_row(reader, row_id) and (trail is None or trail.is_here)


def was_lost(reader: Reader, site: str, note: Deleted) -> bool:
    try:
        noted = _decode(note.port)
    except msgspec.DecodeError:
        return False
    if noted.site != site or (lapse := lapses.first_after(reader, note.revision)) is None:
        return False
    if noted.edited or noted.by_admin or noted.survivors:
        return lapses.that_lost(reader, note.revision) is not None
    if noted.key:
        return bool(noted.key.server_ids and lapses.that_lost(reader, note.revision))
    return lapse.ports_after is not None and lapse.ports_after < note.revision


def redo(tx: Transaction, note: Deleted) -> None:
    noted = _decode(note.port)
    if noted.edited:
        adoption.redo_edit(tx, noted.edited)
    elif noted.by_admin:
        admin_changes.redo(tx, noted.site, noted.by_admin, noted.aggregate)
    elif noted.survivors:
        survivors.take_back(tx, noted.survivors)
    elif noted.key:
        recalled_keys.take_back(tx, noted.key, noted.key.server_ids[0], is_live=False)
    elif not (noted.port or noted.floating):
        tx.put(RecalledDelete(server_id=note.server_id))
        recovery.drop_by_id(tx, note.server_id)
    elif _has_gone_since(tx, note):
        return
    elif noted.port:
        recovery.take_back_free_port(tx, noted.port)
    elif noted.floating:
        recovery.take_back_free_floating(tx, noted.floating)


def forget(tx: Transaction, gone: GonePort) -> None:
    """A host that was removed unheard may yet rejoin, with a note from before the restore."""
    tx.delete(gone)
    if adoption.may_be_lost(tx, gone.id) and _was_deleted(tx, gone.id):
        tx.put(RecalledDelete(server_id=gone.id))


def _has_gone_since(reader: Reader, note: Deleted) -> bool:
    """The site may have served for long without the host that tells."""
    gone = reader.get(GonePort, note.server_id)
    return gone is not None and gone.revision > note.revision and not _has_row(reader, gone.id)


def _has_row(reader: Reader, row_id: str) -> bool:
    return bool(reader.row(PortRow, row_id) or reader.row(FloatingRow, row_id))
