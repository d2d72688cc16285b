"""The rows that go with a hash slot: those whose key begins with an id or a name in it."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial

from skerry.mapper import Reader, Record, Transaction, decode_record
from skerry.mapper.large_tables import resumable
from skerry.recovery.deposits.taking_back import DEPOSITS, Found, Merge, Taking
from skerry.recovery.resources import Resource


def owner_of(row: Record) -> str:
    return str(row.schema.primary.values(row)[0])


def as_they_are(kind: type[Record], _: Reader, found: Found) -> Iterator[Taking]:
    return (partial(_put, row) for row in found.records(kind))


@dataclass
class Estate:
    kinds: list[type[Record]] = field(default_factory=list)
    merges: list[Merge] = field(default_factory=list)
    # These take what they can from a copy that is not whole.
    salvages: list[Merge] = field(default_factory=list)
    # A row of one of these says that the region has yet to learn all that it gave out.
    doubts: list[type[Record]] = field(default_factory=list)
    resources: list[Resource] = field(default_factory=lambda: [DEPOSITS])

    def is_recovered(self, reader: Reader) -> bool:
        return not any(resource.is_pending(reader) for resource in self.resources)

    def doubts_in(self, reader: Reader) -> list[Record]:
        return [row for kind in self.doubts if (row := reader.query(kind).first())]

    def is_whole_in(self, found: Found) -> bool:
        has_doubts = any(found.tables.get(kind.schema.primary.prefix) for kind in self.doubts)
        return found.is_latest and not has_doubts

    def takings(
        self, is_wanted: Callable[[Reader, str], bool], found: Found, reader: Reader
    ) -> Iterator[Taking]:
        """A lost region's copy may also have outdated rows, of slots that it no longer had."""
        tables = defaultdict[bytes, list[bytes]](list)
        for kind in self.kinds:
            for row in found.tables.get(prefix := kind.schema.primary.prefix, ()):
                if is_wanted(reader, owner_of(decode_record(kind, row))):
                    tables[prefix].append(row)
                yield None
        for merge in self.merges if self.is_whole_in(found) else self.salvages:
            yield from merge(reader, replace(found, tables=tables))

    def clearings(
        self, is_unwanted: Callable[[Reader, str], bool], reader: Reader
    ) -> Iterator[Taking]:
        def clear(row: Record, tx: Transaction) -> None:
            if is_unwanted(tx, owner_of(row)):
                tx.delete(row)

        # A row may need those of an earlier table.
        for kind in reversed(self.kinds):
            for row in resumable(reader.query(kind)):
                yield partial(clear, row) if is_unwanted(reader, owner_of(row)) else None


def _put(row: Record, tx: Transaction) -> None:
    tx.put(row)
