"""A site acts on a change at once, but shows it only once no restore could undo it.

Access must end without delay. But a client that sees its change takes it for done, and does not
repeat it after a 504. So a site keeps what each unconfirmed change has replaced, and answers reads
from that (journal/design/shown-once-confirmed.md).
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from heapq import merge
from itertools import groupby
from operator import itemgetter
from typing import TypeVar

from skerry.mapper import Homes, Reader, Transaction, View, decode_record
from skerry.mapper.keys import pack, range_end
from skerry.mapper.large_tables import resumable
from skerry.models.directory import DirectoryRecord, EarlyEntry, Former, LogEntry
from skerry.runtime.errors import Unavailable

R = TypeVar("R", bound=DirectoryRecord)

MAX_RELEASED = 1500

_is_showing = ContextVar("is_showing", default=False)


@contextmanager
def showing() -> Iterator[None]:
    """For a request that only reads."""
    before = _is_showing.set(True)
    try:
        yield
    finally:
        _is_showing.reset(before)


def is_showing() -> bool:
    return _is_showing.get()


def state_for_errand(homes: Homes) -> Reader:
    return confirmed_state(homes) if is_showing() else homes.local


def confirmed_state(homes: Homes) -> Reader:
    return Reader(_Confirmed(homes.replica.view, homes.local), homes.rpc.identity)


def confirmed(reader: Reader, kind: type[R], *key: str) -> R | None:
    """One record without its unconfirmed changes. Unlike `confirmed_state`, it suits a write."""
    former = reader.query(Former).where(key=kind.schema.primary.prefix + pack(key)).first()
    if former is None:
        return reader.get(kind, *key)
    return decode_record(kind, former.value) if former.value else None


def keep_former(
    tx: Transaction,
    origin: int,
    sequence: int,
    old: DirectoryRecord | None,
    new: DirectoryRecord | None,
) -> None:
    """Before `new` takes the place of `old`."""
    _keep(tx, origin, sequence, _differences(_row_of(tx, old), old, new))


def slip_in(
    tx: Transaction,
    entry: LogEntry,
    early: EarlyEntry,
    kind: type[DirectoryRecord],
    key: tuple[str, ...],
    confirmed_to: int,
) -> None:
    """A change comes in its turn, after a preview has brought a later one that is unconfirmed."""
    stored_at = kind.schema.primary.prefix + pack(key)
    later = tx.query(Former).where(key=stored_at, sequence__gt=entry.sequence).first()
    if later is None and early.body is None and early.sequence > confirmed_to:
        # To delete a record that was never here changed nothing, and so left no former version.
        later = Former(key=stored_at, sequence=early.sequence, origin=early.origin, value=None)
    if later is None or later.origin != entry.origin:
        return
    old, new = (decode_record(kind, row) if row else None for row in (later.value, entry.body))
    if old and old.sequence >= entry.sequence:
        return
    if entry.sequence > confirmed_to:
        _keep(tx, entry.origin, entry.sequence, _differences(later.value, old, new))
    _keep(tx, entry.origin, later.sequence, _differences(entry.body, new, old))


def keys_of(record: DirectoryRecord) -> list[bytes]:
    """Its own key in the store, and then its entries in indexes."""
    return [record.schema.key_of(record), *sorted(_index_entries(record))]


def note_unknown(
    tx: Transaction, origin: int, sequence: int, held: DirectoryRecord | None, keys: list[bytes]
) -> None:
    """Until that change is confirmed, the version to show is one that this site never had."""
    values = _differences(_row_of(tx, held), held, None)
    for key in keys:
        former = Former(key=key, sequence=sequence, origin=origin, value=values.get(key))
        tx.put(tx.get(Former, key, sequence) or former, is_unknown=True)


def _row_of(reader: Reader, held: DirectoryRecord | None) -> bytes | None:
    return reader.row(type(held), *held.schema.primary.values(held)) if held else None


def _differences(
    row: bytes | None, old: DirectoryRecord | None, new: DirectoryRecord | None
) -> dict[bytes, bytes | None]:
    """What the store holds for `old`, whose row that is, at each key at which `new` differs."""
    if (either := old or new) is None:
        return {}
    key, before, after = either.schema.key_of(either), _index_entries(old), _index_entries(new)
    return {key: row} | {each: key if each in before else None for each in sorted(before ^ after)}


def _keep(tx: Transaction, origin: int, sequence: int, values: dict[bytes, bytes | None]) -> None:
    for key, value in values.items():
        former = Former(key=key, sequence=sequence, origin=origin, value=value)
        tx.put(tx.get(Former, key, sequence) or former, value=value)


def release(tx: Transaction, origin: int, through: int) -> int:
    """Show the changes up to that sequence. Returns how far it got in one step."""
    due = tx.query(Former).where(origin=origin, sequence__lte=through).limit(MAX_RELEASED).all()
    if len(due) == MAX_RELEASED:
        through = due[-1].sequence - 1
    for former in due:
        if former.sequence <= through:
            tx.delete(former)
    return through


def replaced(reader: Reader, kind: type[DirectoryRecord]) -> Iterator[DirectoryRecord]:
    prefix = kind.schema.primary.prefix
    rows = resumable(reader.query(Former).where(key__gte=prefix, key__lt=range_end(prefix)))
    return (decode_record(kind, row.value) for row in rows if row.value)


def _index_entries(record: DirectoryRecord | None) -> set[bytes]:
    if record is None:
        return set()
    return set(filter(None, (each.entry(each.values(record)) for each in record.schema.indexes)))


class _Confirmed:
    def __init__(self, newest: View, reader: Reader) -> None:
        self._newest, self._formers = newest, reader.query(Former)
        self._looked_at, self._has_any = -1, False

    @property
    def revision(self) -> int:
        return self._newest.revision

    @property
    def restored_at(self) -> int:
        return self._newest.restored_at

    def get(self, key: bytes, /) -> bytes | None:
        former = self._formers.where(key=key).first() if self._differs() else None
        if former and former.is_unknown:
            raise Unavailable(
                "This site missed a change of a record, and the next change is not confirmed yet. "
                "Try again later, or at another site."
            )
        return former.value if former else self._newest.get(key)

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        newest = self._newest.scan(start, end, reverse)
        return self._laid_over(newest, start, end, reverse) if self._differs() else newest

    def _laid_over(
        self, newest: Iterator[tuple[bytes, bytes]], start: bytes, end: bytes, reverse: bool
    ) -> Iterator[tuple[bytes, bytes]]:
        rows = self._formers.where(key__gte=start, key__lt=end).order_by("-" * reverse + "key")
        formers = ((row.key, self.get(row.key)) for row in rows)
        both = merge(formers, newest, key=itemgetter(0), reverse=reverse)
        for key, versions in groupby(both, itemgetter(0)):
            if (value := next(versions)[1]) is not None:
                yield key, value

    def _differs(self) -> bool:
        if self._looked_at != self.revision:
            prefix = Former.schema.primary.prefix
            self._has_any = any(self._newest.scan(prefix, range_end(prefix)))
            self._looked_at = self.revision
        return self._has_any
