"""Each region's log of directory changes, and its copies.

Only a record's home numbers its changes, and the numbers only rise. A log keeps just the last
change to each record, deletions included. So a group that holds a log through some sequence can
take the rest from any region, in any number of overlapping batches, and never needs a snapshot.

An edit moves its record's entry to the end, so a reader that is half-way has passed the old place
without it. A slower source still has it there, behind the reader. So a copy settles only at a
source that is settled as far as any of its earlier sources had got, which is its horizon.

A home's change first waits in a queue, and enters its log once the trustees have it (`gate.py`).
So whatever a log or a copy has is confirmed, except for changes of the fleet map.

Old deletions are trimmed. A copy that may have missed some is not settled past them until it has
been told which records survive, and has dropped every other that is as old (`sweeping.py`).

Tenants can write more than a link carries. So while a reader lacks more than a batch, the entries
that only an admin can write, or that end somebody's access, are also sent ahead in a preview.
So is a little of what each tenant writes, so that one who writes much holds up only their own.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import TypeVar

import msgspec

from skerry.mapper import Reader, Transaction, carried_over, decode_record, encode_record, replace
from skerry.models import directory as models
from skerry.models.directory import (
    DirectoryRecord,
    EarlyEntry,
    LogEntry,
    LogPosition,
    LogTrim,
    Mark,
    OwnEntry,
    Republication,
)
from skerry.models.endings import Ending
from skerry.models.kept_room import RoomReserve
from skerry.models.moves import Handover, SlotTerms
from skerry.models.plans import NamesPart, NetworkNames
from skerry.models.recovery import Trustees
from skerry.models.server_sets import ServerSet
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Unavailable

MAX_BATCH_ENTRIES = 500
MAX_BATCH_BYTES = 96 << 10
"""About a second and a half of the worst link between regions."""
MAX_PREVIEW_SCAN = 2000
PREVIEW_BYTES_A_TENANT, PREVIEW_BYTES_ALL_TENANTS = 2 << 10, 8 << 10
"""Besides the urgent entries, which that delays by an eighth of a second on the worst link."""
PURGE = "purge"
"""The kind of an entry that ends a restore. What that undid counts as a trimmed deletion."""
_TERM = "term"
"""The kind of an entry that only takes its log into a new term."""
_GAP = 256
"""Sequences left free before each transaction's, for changes of the map that must overtake it."""

TERM_BITS = 52
"""A sequence is a time, below the term of the latest move that gave its region slots."""
END, LAST_KEY = 2**63 - 1, b"\xff"

Key = tuple[str, ...]
Entry = LogEntry | EarlyEntry
E = TypeVar("E", LogEntry, EarlyEntry, OwnEntry)

KINDS: Mapping[str, type[DirectoryRecord]] = {
    kind.schema.name: kind
    for kind in (
        models.Project,
        models.User,
        models.Grant,
        models.ApplicationCredential,
        models.Revocation,
        models.Tick,
        models.Flavor,
        models.Image,
        models.KeyPair,
        models.ServerGroup,
        models.Membership,
        models.QuotaClass,
        Ending,
        NetworkNames,
        NamesPart,
        Handover,
        ServerSet,
        RoomReserve,
    )
}
_URGENT = {
    kind.schema.name
    for kind in (
        models.Project,
        models.User,
        models.Grant,
        models.Revocation,
        models.Tick,
        models.Flavor,
        models.Membership,
        models.QuotaClass,
        Ending,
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
    previewed: int | None = None
    """How far past `sequence` it has had previews. None if it wants none."""
    knows_gate: bool = False
    unconfirmed_after: int | None = None
    """These two are for a reader of 0.8.0, which may hold a change that it has yet to show."""
    swept_to: bytes | None = None
    """Its LogTrim's, with `floor`."""

    @classmethod
    def at(cls, reader: Reader, origin: int, wants_preview: bool = False) -> "Cursor":
        held, trim = position(reader, origin), trim_of(reader, origin)
        # A copy's first load would only be sent twice.
        wants_preview = wants_preview and held.settled > 0
        ahead = max(held.previewed - held.sequence, 0) if wants_preview else None
        unsettled = held.sequence - held.settled
        floor, swept_to = (trim.floor, trim.swept_to) if trim.floor > held.settled else (0, b"")
        return cls(origin, held.sequence, unsettled, floor, ahead, True, None, swept_to)

    @classmethod
    def past_the_end(cls, reader: Reader, origin: int) -> "Cursor":
        """It is sent no entries, and only told how far a source that is ahead has got."""
        return cls(origin, END, END - position(reader, origin).settled)

    @property
    def settled(self) -> int:
        return self.sequence - self.unsettled

    def afresh(self) -> "Cursor":
        """For a reader that trusts only what is settled, and then keeps to one source."""
        return Cursor(self.origin, self.settled, 0, self.floor, knows_gate=True, swept_to=b"")

    def past(self, batch: "LogBatch", floor: int) -> "Cursor":
        sequence = batch.entries[-1].sequence if batch.entries else self.sequence
        moved = replace(self, sequence=sequence, unsettled=sequence - self.settled, floor=floor)
        return replace(moved, swept_to=batch.span.end) if batch.span else moved

    def is_behind(self, other: LogPosition | None) -> bool:
        return other is not None and (
            other.sequence > self.sequence or other.settled > self.settled
        )

    def has_news(self, other: LogPosition | None) -> bool:
        return other is not None and (
            self.lacks_batch(other) or self.lacks_preview(other.previewed)
        )

    def lacks_batch(self, other: LogPosition) -> bool:
        doubted = self.unconfirmed_after
        return self.is_behind(other) or (doubted is not None and other.reach > doubted)

    def lacks_preview(self, through: int) -> bool:
        return self.previewed is not None and through > self.sequence + self.previewed


class Span(msgspec.Struct, frozen=True, array_like=True):
    """The records of these kinds whose keys in the store are after `start`, and up to `end`."""

    start: bytes
    end: bytes
    kinds: list[str] = []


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
    """A tag for each record in `span` that lives, from a sure source with no more entries.

    Not their sequences: a reader that has changed sources may hold an older version than this one.
    """
    early: list[EarlyEntry] = []
    previewed: int = 0
    """In a preview: `early` has every urgent entry that the reader lacked, up to this sequence."""
    gaps: object = None
    """Unused. It keeps its place for 0.8.0."""
    horizon: int = 0
    """How far the source, or any of its own sources, had got."""
    confirmed: int = END
    """For a reader of 0.8.0."""
    span: Span | None = None
    forgotten: int | None = None
    """As in the source's LogTrim."""


def key_of(record: DirectoryRecord) -> Key:
    return record.schema.primary.values(record)


def size_of(entry: Entry | OwnEntry) -> int:
    return len(entry.key) + len(entry.body or b"")


def a_batch_of(entries: Iterable[E]) -> Iterator[E]:
    return until_full(islice(entries, MAX_BATCH_ENTRIES), size_of, MAX_BATCH_BYTES)


def logged(reader: Reader, kind: type[DirectoryRecord], key: Key) -> LogEntry | None:
    return reader.get(LogEntry, kind.schema.name, msgspec.msgpack.encode(key))


def position(reader: Reader, origin: int) -> LogPosition:
    return reader.get(LogPosition, origin) or LogPosition(origin=origin)


def trim_of(reader: Reader, origin: int) -> LogTrim:
    return reader.get(LogTrim, origin) or LogTrim(origin=origin, floor=0)


def trimmed_to(reader: Reader, origin: int) -> int:
    return trim_of(reader, origin).floor


def note_trim(tx: Transaction, origin: int, floor: int, forgotten: int) -> None:
    trim = before = trim_of(tx, origin)
    if forgotten > forgotten_in(trim):
        missed = forgotten if forgotten > position(tx, origin).reach else trim.missed
        trim = replace(trim, forgotten=forgotten, missed=missed)
    if floor > trim.floor:
        trim = replace(trim, floor=floor, swept_to=b"", forgotten=forgotten_in(trim))
    if trim != before:
        tx.put(trim)


def forgotten_in(told: LogTrim | LogBatch) -> int:
    return told.floor if told.forgotten is None else told.forgotten


def unswept(reader: Reader) -> dict[int, int]:
    """For each log whose deleted records this copy may still hold, the last deletion it missed."""
    trims = reader.query(LogTrim)
    return {t.origin: t.missed for t in trims if t.missed > position(reader, t.origin).settled}


def version(reader: Reader, origin: int, kind: type[DirectoryRecord], key: Key) -> int:
    """At its home: the sequence of a record's last change, a deletion included. It never falls."""
    name, packed = kind.schema.name, msgspec.msgpack.encode(key)
    own = reader.query(OwnEntry).where(kind=name, key=packed)
    known = (*own, reader.get(LogEntry, name, packed))
    return max((each.sequence for each in known if each), default=0) or trimmed_to(reader, origin)


def end_of(reader: Reader, origin: int) -> int:
    """At its home: the sequence of the last change, confirmed or not."""
    last = reader.last(OwnEntry)
    return max(position(reader, origin).sequence, last.sequence if last else 0)


def queued(reader: Reader, origin: int) -> Iterable[OwnEntry]:
    """At its home: the changes that wait for the trustees."""
    return reader.query(OwnEntry).where(sequence__gt=position(reader, origin).sequence)


def next_sequence(tx: Transaction, origin: int) -> int:
    # A restored region must be ahead of its readers, even if its clock was. A restore's revision
    # is: it counts over a million a second, and is past that of any earlier restore.
    last, newest = end_of(tx, origin), tx.last(OwnEntry)
    is_first = _is_gated(tx, origin) and not (newest and newest.revision == tx.revision)
    return max(
        last + (_GAP if is_first else 1),
        (term_of(last) << TERM_BITS) + max(tx.now_ms * 1000, tx.restored_at) % (1 << TERM_BITS),
    )


def _is_gated(tx: Transaction, origin: int) -> bool:
    """A restored region shows nothing anyway. A new fleet must be set up before any site runs."""
    mark = tx.get(Mark, origin)
    if mark is None or not mark.is_whole or is_restoring(tx):
        return False
    has_queue = end_of(tx, origin) > position(tx, origin).sequence
    return has_queue or tx.peer.role == "site" or tx.last(Trustees) is not None


def term_of(sequence: int) -> int:
    return sequence >> TERM_BITS


def enter_term(tx: Transaction, origin: int, term: int) -> None:
    """From now on this log's sequences follow all that a slot's former homes have or will use."""
    if end_of(tx, origin) < (first := term << TERM_BITS):
        _log(tx, origin, first, _TERM, (str(origin),), None)


def is_outdated(reader: Reader, entry: Entry) -> bool:
    """It is a former home's, and the next home's word on its record or its slot has come."""
    kind = KINDS.get(entry.kind)
    if kind is None or kind is Handover:
        return False
    key, term = entry_key(entry), term_of(entry.sequence)
    moved = reader.get(SlotTerms, 0)
    if moved and term < moved.term_of(key[0]) and not _is_left_ending(entry):
        return True
    for known in (reader.get(kind, *key), reader.get(EarlyEntry, entry.kind, entry.key)):
        if known and term < term_of(known.sequence):
            return True
    return False


def _is_left_ending(entry: Entry) -> bool:
    """Its slot's next home may never have heard of it (`left_endings.py`)."""
    body = entry.body if entry.kind == Ending.schema.name else None
    return bool(body and decode_record(Ending, body).origin)


def is_taken_over(reader: Reader, origin: int, kind: type[DirectoryRecord], key: Key) -> bool:
    """At a home that was declared lost, and has copied its heir's entry but not yet the Handover.

    It must leave that record alone, as it tells its readers which of the heir's records survive.
    """
    address = kind.schema.name, msgspec.msgpack.encode(key)
    known = (reader.get(LogEntry, *address), reader.get(EarlyEntry, *address))
    term = term_of(end_of(reader, origin))
    return any(each and each.origin != origin and term_of(each.sequence) > term for each in known)


def append(
    tx: Transaction,
    origin: int,
    kind: type[DirectoryRecord],
    key: Key,
    record: DirectoryRecord | None,
) -> bytes | None:
    """At its home, store a record or delete it, and log that. Returns it as logged."""
    if is_taken_over(tx, origin, kind, key):
        raise Unavailable("Another region is taking this record over. Nothing was done. Try again.")
    is_map = kind is models.Membership
    sequence = (_ahead_of_queue if is_map else next_sequence)(tx, origin)
    body = None
    if record is not None:
        body = encode_record(replace(record, sequence=sequence, revision=0))
        if old_row := tx.row(kind, *key):
            body = carried_over(body, old_row)
    _store(tx, kind, key, body)
    _log(tx, origin, sequence, kind.schema.name, key, body)
    return body


def _ahead_of_queue(tx: Transaction, origin: int) -> int:
    """The trustees may be waiting for this change. It never closes the gap (`Gate._confirmed`)."""
    first, free = next(iter(queued(tx, origin)), None), position(tx, origin).sequence + 1
    if first and first.sequence <= free + 1:
        raise Unavailable("Earlier changes wait for the trustees. Nothing was done. Try again.")
    return free if first else next_sequence(tx, origin)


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
    batches = _in_order(reader, cursors)
    is_whole = not batches or batches[-1].settled is not None
    previews = []
    for cursor in cursors:
        held = position(reader, cursor.origin)
        through = held.reach
        if cursor.lacks_preview(through) and not (is_whole and through == held.sequence):
            previews.append(_preview(reader, cursor, through))
    sent = previews if any(preview.early for preview in previews) else previews + batches
    return [replace(each, forgotten=forgotten_in(trim_of(reader, each.origin))) for each in sent]


def entries_after(reader: Reader, origin: int, sequence: int) -> Iterable[LogEntry]:
    return reader.query(LogEntry).where(origin=origin, sequence__gt=sequence)


def _preview(reader: Reader, cursor: Cursor, through: int) -> LogBatch:
    origin, start = cursor.origin, cursor.sequence + (cursor.previewed or 0)
    ahead = reader.query(EarlyEntry).where(origin=origin, sequence__gt=start)
    entries: Iterable[Entry] = chain(entries_after(reader, origin, start), ahead)
    early: list[EarlyEntry] = []
    room_bytes = MAX_BATCH_BYTES // 4
    shares = Counter[str]()
    for count, e in enumerate(entries, start=1):
        size = size_of(e)
        if is_urgent := _is_urgent(e):
            room_bytes -= size
        if is_urgent or _take_share(shares, e, size):
            early.append(
                EarlyEntry(kind=e.kind, key=e.key, origin=origin, sequence=e.sequence, body=e.body)
            )
        if room_bytes <= 0 or len(early) >= MAX_BATCH_ENTRIES or count >= MAX_PREVIEW_SCAN:
            through = e.sequence
            break
    return LogBatch(origin, cursor.sequence, [], None, early=early, previewed=through)


def _is_urgent(entry: Entry) -> bool:
    kind, is_ending = entry.kind, entry.body is None
    return kind in _URGENT or (is_ending and kind == models.ApplicationCredential.schema.name)


def _take_share(shares: Counter[str], entry: Entry, size: int) -> bool:
    room_bytes = min(PREVIEW_BYTES_A_TENANT, PREVIEW_BYTES_ALL_TENANTS - shares.total())
    if size > room_bytes or (kind := KINDS.get(entry.kind)) is None:
        return False
    # A key pair's key names its user. Other deletions name nobody, and so each has its own share.
    record = entry.body and decode_record(kind, entry.body)
    if kind is NamesPart or getattr(record, "has_parts", False):
        return False  # They must come in their order (`networks/names.py`).
    owner = getattr(record, "owner", None) or getattr(record, "user_id", entry_key(entry)[0])
    if shares[owner] + size > PREVIEW_BYTES_A_TENANT:
        return False
    shares[owner] += size
    return True


def _in_order(reader: Reader, cursors: list[Cursor]) -> list[LogBatch]:
    batches: list[LogBatch] = []
    room_entries, room_bytes = MAX_BATCH_ENTRIES, MAX_BATCH_BYTES
    for cursor in cursors:
        held = position(reader, cursor.origin)
        if not cursor.lacks_batch(held):
            continue
        floor = _floor_for(reader, cursor)
        batch = begin_batch(held, cursor, floor)
        for entry in entries_after(reader, held.origin, cursor.sequence):
            if room_entries <= 0 or room_bytes <= 0:
                return [*batches, batch]
            batch.entries.append(entry)
            room_entries -= 1
            room_bytes -= size_of(entry)
        batches.append(replace(batch, settled=held.settled))
    return batches


def begin_batch(source: LogPosition, cursor: Cursor, floor: int) -> LogBatch:
    horizon = max(source.sequence, source.horizon)
    return LogBatch(source.origin, cursor.sequence, [], None, floor, horizon=horizon)


def _floor_for(reader: Reader, cursor: Cursor) -> int:
    floor = max(trimmed_to(reader, cursor.origin), cursor.floor)
    return floor if floor > cursor.settled else 0


def has_news(reader: Reader, batch: LogBatch) -> bool:
    held = position(reader, batch.origin)
    fresh = _lacked(reader, held, batch, is_own=False)
    return batch.after <= held.sequence and bool(_news(reader, held, fresh, batch.early))


def _news(
    reader: Reader, held: LogPosition, fresh: list[LogEntry], early: list[EarlyEntry]
) -> list[Entry]:
    """The entries that would change a record here, in their turn or ahead of it."""
    has_early = held.previewed > held.sequence
    entries: list[Entry] = [*fresh, *(entry for entry in early if entry.sequence > held.sequence)]
    return [entry for entry in entries if not is_superseded(reader, entry, has_early)]


def is_superseded(reader: Reader, entry: Entry, has_early: bool = True) -> bool:
    early = reader.get(EarlyEntry, entry.kind, entry.key) if has_early else None
    return (early is not None and entry.sequence <= early.sequence) or is_outdated(reader, entry)


def _lacked(reader: Reader, held: LogPosition, batch: LogBatch, is_own: bool) -> list[LogEntry]:
    def was_skipped(entry: LogEntry) -> bool:
        known, trim = reader.get(LogEntry, entry.kind, entry.key), trim_of(reader, entry.origin)
        whole_to = max(held.settled, trim.floor if trim.swept_to else 0)
        return entry.sequence > max(whole_to, known.sequence if known else 0)

    return [e for e in batch.entries if e.sequence > held.sequence or (is_own and was_skipped(e))]


def holds(reader: Reader, end: LogBatch, or_previews: bool = False) -> bool:
    """Whether this copy has got as far as a source that answered `Cursor.past_the_end`.

    Previews count only once no deletion that was trimmed can be missing.
    """
    held = position(reader, end.origin)
    if or_previews and max(end.floor, trimmed_to(reader, end.origin)) <= held.settled:
        return held.reach >= max(end.settled or 0, held.horizon)
    return held.settled >= (end.settled or 0)


def is_level_by(reader: Reader, answer: list[LogBatch]) -> bool:
    """Whether this copy has all that a source had, which gave that answer about one log."""
    return not answer or (answer[-1].settled is not None and holds(reader, answer[-1]))


def was_deleted_early(reader: Reader, kind: type[DirectoryRecord], key: Key, after: int) -> bool:
    early = reader.get(EarlyEntry, kind.schema.name, msgspec.msgpack.encode(key))
    return early is not None and early.body is None and early.sequence > after


def apply(
    tx: Transaction,
    batch: LogBatch,
    keep_log: bool,
    is_own: bool = False,
    before: Callable[[Transaction, list[Entry]], None] | None = None,
) -> None:
    """Copy the part of a batch that is new here, once `before` has seen what it will change.

    A region that takes its own log back may find no source as far as its horizon. So it reads each
    source from where it is settled, and fills in what it had skipped.
    """
    held = position(tx, batch.origin)
    if batch.after > held.sequence:
        return
    fresh = _lacked(tx, held, batch, is_own)
    news = _news(tx, held, fresh, batch.early)
    if before:
        before(tx, news)
    for entry in news:
        # A kind from a later version is passed on to others, but not stored as a record.
        if entry.kind in KINDS:
            store_record(tx, entry)
        if isinstance(entry, EarlyEntry):
            tx.put(entry)
    for entry in fresh if keep_log else ():
        if not is_outdated(tx, entry):
            tx.put(entry)
    # The log may end in a deletion that was trimmed.
    ends = (fresh[-1].sequence if fresh else 0, batch.settled or 0, batch.floor * bool(batch.span))
    sequence, trim = max(held.sequence, *ends), _note_trims(tx, held, batch, fresh)
    settled = max(held.settled, batch.settled or 0)
    if settled < held.horizon and not is_own:
        settled = held.settled
    if trim.floor > held.settled and trim.swept_to != LAST_KEY:
        settled = min(settled, trim.floor - 1)
    previewed, horizon = max(held.previewed, batch.previewed), max(held.horizon, batch.horizon)
    moved = replace(held, sequence=sequence, settled=settled, previewed=previewed, horizon=horizon)
    if moved != held:
        move_to(tx, moved)
    if previewed > held.sequence:
        for early in tx.query(EarlyEntry).where(origin=held.origin, sequence__lte=sequence).all():
            tx.delete(early)


def move_to(tx: Transaction, held: LogPosition) -> None:
    tx.put(replace(held, whole_at=(held.settled, held.sequence, held.previewed)))


def _note_trims(
    tx: Transaction, held: LogPosition, batch: LogBatch, fresh: list[LogEntry]
) -> LogTrim:
    """The batch's span has been swept."""
    floors = [batch.floor, *(entry.sequence for entry in fresh if entry.kind == PURGE)]
    if max(told := (max(floors), forgotten_in(batch))) > held.settled:
        floor, forgotten = (each if each > held.settled else 0 for each in told)
        note_trim(tx, batch.origin, floor, forgotten)
    trim, span = trim_of(tx, batch.origin), batch.span
    if span and 0 < trim.floor <= batch.floor and span.start <= trim.swept_to < span.end:
        return tx.put(replace(trim, swept_to=span.end))
    return trim


def entry_key(entry: Entry) -> Key:
    return _decode_key(entry.key)


def _log(
    tx: Transaction, origin: int, sequence: int, kind: str, key: Key, body: bytes | None
) -> None:
    packed = msgspec.msgpack.encode(key)
    entry = OwnEntry(sequence=sequence, kind=kind, key=packed, body=body)
    if kind != models.Membership.schema.name and _is_gated(tx, origin):
        tx.put(entry)
    else:
        publish(tx, as_logged(origin, entry))


def as_logged(origin: int, own: OwnEntry) -> LogEntry:
    return LogEntry(kind=own.kind, key=own.key, origin=origin, sequence=own.sequence, body=own.body)


def publish(tx: Transaction, entry: LogEntry) -> None:
    """At its home. If that was declared lost, it may have its heir's entry in the same place."""
    held = tx.get(LogEntry, entry.kind, entry.key)
    if held is None or term_of(held.sequence) <= term_of(entry.sequence):
        tx.put(entry)
    move_to(tx, LogPosition(origin=entry.origin, sequence=entry.sequence, settled=entry.sequence))


def store_record(tx: Transaction, entry: Entry) -> None:
    """With no change to the log."""
    kind = KINDS[entry.kind]
    _store(tx, kind, () if entry.body else entry_key(entry), entry.body)


def _note_terms(tx: Transaction, handover: Handover) -> None:
    held, move = tx.get(SlotTerms, 0), handover.move
    terms = list(held.terms) if held else [0] * handover.slot_count
    for slot in move.slots if move.is_done else ():
        terms[slot] = max(terms[slot], move.term)
    tx.put(SlotTerms(terms=tuple(terms)))


def _store(tx: Transaction, kind: type[DirectoryRecord], key: Key, body: bytes | None) -> None:
    if body is not None:
        tx.put_row(kind, body)
        if kind is Handover:
            _note_terms(tx, decode_record(Handover, body))
    elif old := tx.get(kind, *key):
        tx.delete(old)
