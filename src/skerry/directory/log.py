"""Each region's log of directory changes, and its copies.

Only a record's home numbers its changes, and the numbers only rise. A log keeps just the last
change to each record, deletions included. So a group that holds a log through some sequence can
take the rest from any region, in any number of overlapping batches, and never needs a snapshot.

Old deletions are trimmed. A copy that may have missed some is not settled past them until it has
been told which records survive, and has dropped every other that is as old.
"""

from collections.abc import Mapping
from hashlib import blake2b

import msgspec

from skerry.mapper import Reader, Transaction, carried_over, encode_record, replace
from skerry.models import directory as models
from skerry.models.directory import DirectoryRecord, LogEntry, LogPosition, LogTrim, Republication

MAX_BATCH_ENTRIES = 500
MAX_BATCH_BYTES = 96 << 10
"""About a second and a half of the worst link between regions."""
TAG_BYTES = 8
PURGE = "purge"
"""The kind of an entry that deletes all of its origin's records up to the sequence in its key."""

_END = 2**63 - 1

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
    floor: int = 0
    """Its LogTrim's, until it is settled past that; then 0."""

    @classmethod
    def at(cls, reader: Reader, origin: int) -> "Cursor":
        held, floor = position(reader, origin), trimmed_to(reader, origin)
        return cls(
            origin, held.sequence, held.sequence - held.settled, floor * (floor > held.settled)
        )

    @classmethod
    def past_the_end(cls, reader: Reader, origin: int) -> "Cursor":
        """It is sent no entries, and only told how far a source that is ahead has got."""
        return cls(origin, _END, _END - position(reader, origin).settled)

    @property
    def settled(self) -> int:
        return self.sequence - self.unsettled

    def is_behind(self, other: LogPosition | None) -> bool:
        return other is not None and (
            other.sequence > self.sequence or other.settled > self.settled
        )


class LogBatch(msgspec.Struct, frozen=True, array_like=True):
    """The entries of one log after a sequence, in order."""

    origin: int
    after: int
    entries: list[LogEntry]
    settled: int | None
    """The source's own settled sequence; None if the source has more entries than these."""
    floor: int = 0
    """If not 0, the reader may lack deletions up to this sequence."""
    survivors: list[int] | None = None
    """The `tag_of` each record that lives, in a last batch from a source that is sure.

    Not their sequences: a reader that has changed sources may hold an older version than this one.
    """


def key_of(record: DirectoryRecord) -> Key:
    return record.schema.primary.values(record)


def tag_of(kind: str, packed_key: bytes) -> int:
    return int.from_bytes(blake2b(kind.encode() + packed_key, digest_size=TAG_BYTES).digest())


def position(reader: Reader, origin: int) -> LogPosition:
    return reader.get(LogPosition, origin) or LogPosition(origin=origin)


def trimmed_to(reader: Reader, origin: int) -> int:
    trim = reader.get(LogTrim, origin)
    return trim.floor if trim else 0


def note_trim(tx: Transaction, origin: int, floor: int) -> None:
    if floor > trimmed_to(tx, origin):
        tx.put(LogTrim(origin=origin, floor=floor))


def version(reader: Reader, origin: int, kind: type[DirectoryRecord], key: Key) -> int:
    """At its home: the sequence of a record's last change, a deletion included. It never falls."""
    entry = reader.get(LogEntry, kind.schema.name, msgspec.msgpack.encode(key))
    return entry.sequence if entry else trimmed_to(reader, origin)


def next_sequence(tx: Transaction, origin: int) -> int:
    # A restored region must be ahead of its readers, even if its clock was. A restore's revision
    # is: it counts over a million a second, and is past that of any earlier restore.
    return max(position(tx, origin).sequence + 1, tx.now_ms * 1000, tx.restored_at)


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
        floor = _floor_for(reader, cursor)
        entries: list[LogEntry] = []
        whole = reader.query(LogEntry).where(origin=held.origin)
        for entry in whole.where(sequence__gt=cursor.sequence):
            if room_entries <= 0 or room_bytes <= 0:
                return [*batches, LogBatch(held.origin, cursor.sequence, entries, None, floor)]
            entries.append(entry)
            room_entries -= 1
            room_bytes -= len(entry.key) + len(entry.body or b"")
        survivors = None
        if 0 < floor <= held.settled:
            survivors = [tag_of(e.kind, e.key) for e in whole if e.body or e.kind not in KINDS]
            room_bytes -= (1 + TAG_BYTES) * len(survivors)
        batches.append(
            LogBatch(held.origin, cursor.sequence, entries, held.settled, floor, survivors)
        )
    return batches


def _floor_for(reader: Reader, cursor: Cursor) -> int:
    floor = max(trimmed_to(reader, cursor.origin), cursor.floor)
    return floor if floor > cursor.settled else 0


def news(reader: Reader, batch: LogBatch) -> list[LogEntry]:
    """The entries that `apply` would copy."""
    held = position(reader, batch.origin).sequence
    return [entry for entry in batch.entries if batch.after <= held < entry.sequence]


def apply(tx: Transaction, batch: LogBatch, keep_log: bool) -> list[LogEntry]:
    """Copy the part of a batch that is new here, and return that part."""
    held = position(tx, batch.origin)
    if batch.after > held.sequence:
        return []
    fresh = news(tx, batch)
    for entry in fresh:
        # A kind from a later version is passed on to others, but not stored as a record.
        if kind := KINDS.get(entry.kind):
            _store(tx, kind, entry_key(entry), entry.body)
        if keep_log:
            tx.put(entry)
    # The log may end in a deletion that was trimmed.
    sequence = max(fresh[-1].sequence if fresh else held.sequence, batch.settled or 0)
    if batch.floor > held.settled:
        note_trim(tx, batch.origin, batch.floor)
    settled, floor = max(held.settled, batch.settled or 0), trimmed_to(tx, batch.origin)
    if floor > held.settled and (batch.survivors is None or batch.floor < floor):
        settled = min(settled, floor - 1)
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
