"""Reading and writing records. A row and its index entries always change together."""

from collections.abc import Iterable, Iterator
from typing import Any, NoReturn, TypeVar

from skerry.mapper.keys import pack_start, range_end
from skerry.mapper.query import Query
from skerry.mapper.schema import (
    Record,
    Schema,
    carried_over,
    decode_record,
    with_revision,
)
from skerry.native import Edits, Reads
from skerry.net.topology import Identity
from skerry.runtime import batches
from skerry.runtime.errors import Conflict
from skerry.store.interface import Heavy, View, Writes

R = TypeVar("R", bound=Record)
T = TypeVar("T")


class Reader(Reads):
    """One state of one home, valid until the next await. `peer` is the process that asked."""

    __slots__ = ()
    _view: View
    peer: Identity

    def last(self, kind: type[R]) -> R | None:
        """The one with the highest key, for hot paths: planning a query costs more than this."""
        prefix = kind.schema.primary.prefix
        found = next(self._view.scan(prefix, range_end(prefix), reverse=True), None)
        return None if found is None else decode_record(kind, found[1])

    def query(self, kind: type[R]) -> Query[R]:
        return Query(self._view, kind)


class Transaction(Edits, Reader):
    __slots__ = ()
    _writes: Writes
    _home: str
    _written_bytes: int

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
        for item in items:
            yield item
            if not self.has_room:
                return

    @property
    def has_room(self) -> bool:
        return self._written_bytes < batches.BATCH_BYTES

    def put_row(self, kind: type[Record], row: bytes) -> None:
        """Store a copy of a record that any version encoded, losing none of its fields."""
        record = self.put(kind.schema.decode(row))
        self._writes.put(kind.schema.key_of(record), with_revision(row, record.revision))

    def _refuse(self, record: Record) -> NoReturn:
        schema = record.schema
        if schema.home not in (self._home, "any"):
            raise TypeError(f"A {schema.name} is homed in a {schema.home}, not a {self._home}.")
        raise _taken(schema, schema.primary.fields, schema.primary.values(record))

    _carry_over = staticmethod(carried_over)

    def _reindex(self, key: bytes, old: Any, new: Any) -> None:
        """Either record may be None."""
        schema: Schema = (old or new).schema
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
