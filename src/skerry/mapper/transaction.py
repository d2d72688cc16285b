"""Reading and writing records. A row and its index entries always change together."""

from collections.abc import Iterable, Iterator
from random import Random
from typing import Any, TypeVar

from msgspec.structs import replace

from skerry.mapper.keys import KeyPart, pack, pack_start, range_end
from skerry.mapper.query import Query
from skerry.mapper.schema import Record, Schema, decode_record, encode_record, with_revision
from skerry.net.topology import Identity
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Conflict
from skerry.store.interface import Heavy, View, Writes

R = TypeVar("R", bound=Record)
T = TypeVar("T")


class Reader:
    """One state of one home, valid until the next await. `peer` is the process that asked."""

    __slots__ = ("_view", "peer")

    def __init__(self, view: View, peer: Identity) -> None:
        self._view = view
        self.peer = peer

    @property
    def revision(self) -> int:
        return self._view.revision

    @property
    def restored_at(self) -> int:
        """The first revision after the latest restore from a backup, or 0."""
        return self._view.restored_at

    def get(self, kind: type[R], *key: KeyPart) -> R | None:
        schema = kind.schema
        row = self._view.get(schema.primary.prefix + pack(key))
        return None if row is None else schema.decode(row)

    def row(self, kind: type[Record], *key: KeyPart) -> bytes | None:
        """A record as it is stored, with any fields that this version does not know."""
        return self._view.get(kind.schema.primary.prefix + pack(key))

    def last(self, kind: type[R]) -> R | None:
        """The one with the highest key, for hot paths: planning a query costs more than this."""
        prefix = kind.schema.primary.prefix
        found = next(self._view.scan(prefix, range_end(prefix), reverse=True), None)
        return None if found is None else decode_record(kind, found[1])

    def query(self, kind: type[R]) -> Query[R]:
        return Query(self._view, kind)


class Transaction(Reader):
    __slots__ = ("_home", "_writes", "_written_bytes")

    def __init__(self, writes: Writes, peer: Identity, home: str) -> None:
        self._view = self._writes = writes
        self.peer = peer
        self._home = home
        self._written_bytes = 0

    @property
    def now_ms(self) -> int:
        return self._writes.now_ms

    @property
    def random(self) -> Random:
        return self._writes.random

    @property
    def was_postponed(self) -> bool:
        return self._writes.was_postponed

    def take_long_turn(self, owner: str) -> None:
        """Before work of some milliseconds: the transaction starts again once that is its due."""
        if not self._writes.has_long_turn:
            raise Heavy(owner)

    def count_starting(self, kind: type[Record], text: str) -> int:
        """How many records have a key that starts with this text. It reads none of them."""
        start = kind.schema.primary.prefix + pack_start(text)
        return self._writes.count(start, range_end(start))

    def while_room(self, items: Iterable[T]) -> Iterator[T]:
        """The items, until what is written for them fills a batch. The rest are for another."""

        def written_for(_: T) -> int:
            size, self._written_bytes = self._written_bytes, 0
            return size

        return until_full(items, written_for)

    def add(self, record: R) -> R:
        """Like `put`, but a Conflict if the key is taken."""
        return self.put(record, may_exist=False)

    def put(self, record: R, *, may_exist: bool = True) -> R:
        """Store the record, and return it with its new revision."""
        schema, writes = record.schema, self._writes
        if schema.home != self._home and schema.home != "any":
            raise TypeError(f"A {schema.name} is homed in a {schema.home}, not a {self._home}.")
        key = schema.key_of(record)
        old_row = writes.get(key)
        record = replace(record, revision=writes.revision)
        if old_row is None:
            row = encode_record(record)
        elif may_exist:
            row = schema.encode_over(record, old_row)
        else:
            raise _taken(schema, schema.primary.fields, schema.primary.values(record))
        if schema.indexes:
            self._reindex(schema, key, old_row and schema.decode(old_row), record)
        writes.put(key, row)
        self._written_bytes += len(key) + len(row)
        return record

    def put_row(self, kind: type[Record], row: bytes) -> None:
        """Store a copy of a record that any version encoded, losing none of its fields."""
        record = self.put(kind.schema.decode(row))
        self._writes.put(kind.schema.key_of(record), with_revision(row, record.revision))

    def delete(self, record: Record) -> None:
        """Remove whatever has this record's key."""
        schema = record.schema
        key = schema.key_of(record)
        old_row = self._writes.get(key)
        if old_row is not None:
            if schema.indexes:
                self._reindex(schema, key, schema.decode(old_row), None)
            self._writes.delete(key)
            self._written_bytes += len(key)

    def _reindex(self, schema: Schema, key: bytes, old: Any, new: Record | None) -> None:
        moves = []
        for index in schema.indexes:
            before = index.values(old) if old else (None,)
            after = index.values(new) if new else (None,)
            if before != after and not (None in before and None in after):
                entry = index.entry(after)
                if index.unique and entry and self._writes.get(entry) is not None:
                    raise _taken(schema, index.fields, after)
                moves.append((index.entry(before), entry))
        # Only now, so that a caller who catches the Conflict finds nothing half done.
        for old_entry, new_entry in moves:
            if old_entry:
                self._writes.delete(old_entry)
            if new_entry:
                self._writes.put(new_entry, key)


def _taken(schema: Schema, fields: tuple[str, ...], values: tuple[Any, ...]) -> Conflict:
    named = " and ".join(f"{field} {value!r}" for field, value in zip(fields, values, strict=True))
    return Conflict(f"A {schema.name} with {named} already exists.")
