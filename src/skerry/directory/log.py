"""Each region's log of directory changes, and its copies.

Only a record's home numbers its changes, and the numbers only rise. A log keeps just the last
change to each record, deletions included. So a group that holds a log through some sequence can
take the rest from any region, in any number of overlapping batches, and never needs a snapshot.
"""

from collections.abc import Mapping

import msgspec

from skerry.mapper import Reader, Transaction, carried_over, encode_record, replace
from skerry.models import directory as models
from skerry.models.directory import DirectoryRecord, LogEntry, LogPosition, Republication

MAX_BATCH_ENTRIES = 500
MAX_BATCH_BYTES = 96 << 10
"""About a second and a half of the worst link between regions."""
PURGE = "purge"
"""The kind of an entry that deletes all of its origin's records up to the sequence in its key."""

Key = tuple[str, ...]

KINDS: Mapping[str, type[DirectoryRecord]] = {
    kind.schema.name: kind
    for kind in (
        models.Project,
        models.User,
        models.Grant,
        models.ApplicationCredential,
        models.Revocation,
        models.Flavor,
        models.Image,
        models.KeyPair,
        models.ServerGroup,
        models.Membership,
    )
}
_decode_key = msgspec.msgpack.Decoder(Key).decode


class Cursor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A LogPosition as an idle site sends it every few seconds: `unsettled` is nearly always 0."""

    origin: int
    sequence: int
    unsettled: int

    @classmethod
    def at(cls, position: LogPosition) -> "Cursor":
        return cls(position.origin, position.sequence, position.sequence - position.settled)

    def is_behind(self, other: LogPosition | None) -> bool:
        return other is not None and (
            other.sequence > self.sequence or other.settled > self.sequence - self.unsettled
        )


class LogBatch(msgspec.Struct, frozen=True, array_like=True):
    """The entries of one log after a sequence, in order."""

    origin: int
    after: int
    entries: list[LogEntry]
    settled: int | None
    """The source's own settled sequence; None if the source has more entries than these."""


def key_of(record: DirectoryRecord) -> Key:
    return record.schema.primary.values(record)


def position(reader: Reader, origin: int) -> LogPosition:
    return reader.get(LogPosition, origin) or LogPosition(origin=origin)


def version(reader: Reader, kind: type[DirectoryRecord], key: Key) -> int:
    """At a region: the sequence of the last change to a record, even if that deleted it."""
    entry = reader.get(LogEntry, kind.schema.name, msgspec.msgpack.encode(key))
    return entry.sequence if entry else 0


def next_sequence(tx: Transaction, origin: int) -> int:
    # Following the clock keeps a region that was restored from a backup ahead of its readers.
    return max(position(tx, origin).sequence + 1, tx.now_ms * 1000)


def append(
    tx: Transaction,
    origin: int,
    kind: type[DirectoryRecord],
    key: Key,
    record: DirectoryRecord | None,
) -> bytes | None:
    """At its home, store a record or delete it, and log that. Returns it as logged."""
    sequence = next_sequence(tx, origin)
    body = None
    if record is not None:
        body = encode_record(replace(record, sequence=sequence, revision=0))
        if old_row := tx.row(kind, *key):
            body = carried_over(body, old_row)
    _store(tx, kind, key, body)
    _log(tx, origin, sequence, kind.schema.name, key, body)
    return body


def append_purge(tx: Transaction, origin: int, floor: int) -> None:
    _log(tx, origin, next_sequence(tx, origin), PURGE, (str(floor), str(origin)), None)


def is_restoring(reader: Reader) -> bool:
    """At a region: whether it came from a backup, and may not yet speak for its own log."""
    if not reader.restored_at:
        return False
    progress = reader.get(Republication, reader.restored_at)
    return progress is None or not progress.is_done


def read(reader: Reader, cursors: list[Cursor]) -> list[LogBatch]:
    """At a region: what it has past these cursors, up to one batch's worth in all."""
    batches: list[LogBatch] = []
    room_entries, room_bytes = MAX_BATCH_ENTRIES, MAX_BATCH_BYTES
    for cursor in cursors:
        held = position(reader, cursor.origin)
        if not cursor.is_behind(held):
            continue
        entries: list[LogEntry] = []
        for entry in reader.query(LogEntry).where(origin=held.origin, sequence__gt=cursor.sequence):
            if room_entries <= 0 or room_bytes <= 0:
                return [*batches, LogBatch(held.origin, cursor.sequence, entries, None)]
            entries.append(entry)
            room_entries -= 1
            room_bytes -= len(entry.key) + len(entry.body or b"")
        batches.append(LogBatch(held.origin, cursor.sequence, entries, held.settled))
    return batches


def apply(tx: Transaction, batch: LogBatch, keep_log: bool) -> list[LogEntry]:
    """Copy the part of a batch that is new here, and return that part."""
    held = position(tx, batch.origin)
    if batch.after > held.sequence:
        return []
    fresh = [entry for entry in batch.entries if entry.sequence > held.sequence]
    for entry in fresh:
        # A kind from a later version is passed on to others, but not stored as a record.
        if kind := KINDS.get(entry.kind):
            _store(tx, kind, entry_key(entry), entry.body)
        if keep_log:
            tx.put(entry)
    sequence = fresh[-1].sequence if fresh else held.sequence
    settled = max(held.settled, batch.settled or 0)
    if (sequence, settled) != (held.sequence, held.settled):
        tx.put(LogPosition(origin=batch.origin, sequence=sequence, settled=settled))
    return fresh


def entry_key(entry: LogEntry) -> Key:
    return _decode_key(entry.key)


def _log(
    tx: Transaction, origin: int, sequence: int, kind: str, key: Key, body: bytes | None
) -> None:
    packed = msgspec.msgpack.encode(key)
    tx.put(LogEntry(kind=kind, key=packed, origin=origin, sequence=sequence, body=body))
    tx.put(LogPosition(origin=origin, sequence=sequence, settled=sequence))


def _store(tx: Transaction, kind: type[DirectoryRecord], key: Key, body: bytes | None) -> None:
    if body is not None:
        tx.put_row(kind, body)
    elif old := tx.get(kind, *key):
        tx.delete(old)
