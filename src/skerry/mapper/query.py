"""Queries that compile to one range scan, over a model's key or one of its indexes.

`where` must be answered by that range alone, or the query fails: there is no hidden scan.
`keep` tests each scanned row, and so says in the caller's code that rows are read and dropped.
"""

import base64
import binascii
from collections.abc import Callable, Iterator
from itertools import compress, count, filterfalse, islice, tee
from operator import itemgetter
from typing import Any, Generic, NamedTuple, Self, TypeVar

from skerry.mapper.conditions import Condition
from skerry.mapper.keys import KeyPart, pack, range_end
from skerry.mapper.plan import Plan
from skerry.mapper.schema import Index, Record
from skerry.runtime.errors import Invalid
from skerry.store.interface import View

R = TypeVar("R", bound=Record)
Related = TypeVar("Related", bound=Record)

_COMPARISONS = ("gt", "gte", "lt", "lte")
# Each row that any query of this process reads draws a number from it.
rows_scanned = count(1)


class UnindexedQuery(Exception):
    """A programming error: no key or index answers the query."""


class Page(NamedTuple, Generic[R]):
    rows: list[R]
    # A position, so it holds whether or not its row still exists. None on the last page.
    cursor: str | None


class Query(Generic[R]):
    def __init__(self, view: View, kind: type[R]) -> None:
        self._view, self._schema = view, kind.schema
        self._equal: dict[str, KeyPart] = {}
        self._bounds: tuple[Condition, ...] = ()
        self._order: tuple[str, ...] = ()
        self._reverse = False
        self._tests: tuple[Callable[[R], bool], ...] = ()
        self._limit: int | None = None
        self._stored_in: tuple[bytes, bytes] | None = None

    def __copy__(self) -> Self:
        """Several times quicker than the general way."""
        twin = object.__new__(type(self))
        twin.__dict__.update(self.__dict__)
        return twin

    def where(self, **conditions: KeyPart) -> Self:
        """`field=value`, and on one more field `field__gt`, `__gte`, `__lt` or `__lte`."""
        query = self.__copy__()
        query._equal = dict(self._equal)
        for name, value in conditions.items():
            field, _, comparison = name.partition("__")
            if comparison in _COMPARISONS:
                query._bounds += (Condition(field, comparison, value),)
            elif name in query._equal:
                raise UnindexedQuery(f"{name} is given twice.")
            else:
                query._equal[name] = value
        return query

    def keep(self, test: Callable[[R], bool]) -> Self:
        query = self.__copy__()
        query._tests += (test,)
        return query

    def stored_in(self, after: bytes, through: bytes) -> Self:
        """Of a whole table, the rows whose keys in the store lie in that range."""
        query = self.__copy__()
        query._stored_in = after + b"\0", through + b"\0"
        return query

    def order_by(self, *fields: str) -> Self:
        """All ascending, or all descending as "-field". Ties go by key, in the same direction."""
        directions = {field.startswith("-") for field in fields}
        if len(directions) != 1:
            raise UnindexedQuery("An index is read in one direction only.")
        query = self.__copy__()
        query._order = tuple(field.removeprefix("-") for field in fields)
        query._reverse = directions.pop()
        return query

    def limit(self, count: int) -> Self:
        query = self.__copy__()
        query._limit = count
        return query

    def __iter__(self) -> Iterator[R]:
        """Lazy: do not write or await before it ends."""
        return islice(self._rows(*self._plan()), self._limit)

    def all(self) -> list[R]:
        return list(self)

    def first(self) -> R | None:
        return next(iter(self), None)

    def count(self) -> int:
        """Without `keep`, this reads keys only."""
        _, start, end = self._plan()
        found = self if self._tests else islice(self._pairs(start, end), self._limit)
        return sum(1 for _ in found)

    def sum(self, field: str) -> int:
        return sum(getattr(row, field) or 0 for row in self)

    def page(self, size: int, after: str | None = None) -> Page[R]:
        if self._limit is not None or size < 1:
            raise ValueError("A page has a size of at least 1, and no other limit.")
        index, start, end = self._plan()
        if after is not None:
            position = index.prefix + _decode_cursor(after)
            if self._reverse:
                end = min(end, position)
            else:
                start = max(start, position + b"\x00")
        found = list(islice(self._scan(index, start, end), size + 1))
        rows = [row for _, row in found[:size]]
        if len(found) <= size:
            return Page(rows, None)
        position = found[size - 1][0].removeprefix(index.prefix)
        return Page(rows, base64.urlsafe_b64encode(position).decode())

    def join(self, field: str, other: type[Related]) -> list[tuple[R, Related]]:
        """An inner join along a declared relation: one get for each row."""
        if self._schema.relations.get(field) is not other:
            raise UnindexedQuery(f"{self._schema.name}.{field} is no relation to {other.__name__}.")
        prefix = other.schema.primary.prefix
        linked = [row for row in self if getattr(row, field) is not None]
        pairs = ((row, self._view.get(prefix + pack([getattr(row, field)]))) for row in linked)
        return [(row, other.schema.decode(stored)) for row, stored in pairs if stored is not None]

    def explain(self) -> str:
        index = self._plan()[0]
        equal = [Condition(f, "eq", self._equal[f]) for f in index.fields[: len(self._equal)]]
        then = [f"get {self._schema.name} for each entry"] * (index is not self._schema.primary)
        then += ["test each row"] * bool(self._tests)
        then += [f"stop after {self._limit}"] * (self._limit is not None)
        return str(Plan(index.name, [*equal, *self._bounds], self._reverse, then))

    def _plan(self) -> tuple[Index, bytes, bytes]:
        shape = tuple(self._equal), tuple(map(itemgetter(0), self._bounds)), self._order
        if (index := self._schema.plans.get(shape)) is None:
            indexes = self._schema.primary, *self._schema.indexes
            index = self._schema.plans[shape] = next(filter(self._is_answered_by, indexes), None)
        if index is None:
            asked = [*self._equal, *(field for field, _, _ in self._bounds)]
            raise UnindexedQuery(
                f"No index of {self._schema.name} answers where {asked}, order by {self._order}."
            )
        prefix = index.prefix + pack([self._equal[f] for f in index.fields[: len(self._equal)]])
        start, end = prefix, range_end(prefix)
        if self._stored_in:
            start, end = max(start, self._stored_in[0]), min(end, self._stored_in[1])
        for _, comparison, value in self._bounds:
            edge = prefix + pack([value])
            if comparison in ("gt", "lte"):
                edge = range_end(edge)
            if comparison in ("gt", "gte"):
                start = max(start, edge)
            else:
                end = min(end, edge)
        return index, start, end

    def _is_answered_by(self, index: Index) -> bool:
        fixed, rest = index.fields[: len(self._equal)], index.fields[len(self._equal) :]
        order = tuple(filterfalse(self._equal.__contains__, self._order))
        bounded = set(map(itemgetter(0), self._bounds))
        # An index leaves out rows with None in it, so it may serve only queries that do too.
        return (
            set(fixed) == self._equal.keys()
            and bounded.issubset(rest[:1])
            and rest[: len(order)] == order
            and self._schema.optional.intersection(rest) <= bounded.union(order)
        )

    def _pairs(self, start: bytes, end: bytes) -> Iterator[tuple[bytes, bytes]]:
        return compress(
            self._view.scan(start, end, self._reverse) if start < end else (), rows_scanned
        )

    def _rows(self, index: Index, start: bytes, end: bytes) -> Iterator[R]:
        rows = self._decoded(index, self._pairs(start, end))
        for test in self._tests:
            rows = filter(test, rows)
        return rows

    def _scan(self, index: Index, start: bytes, end: bytes) -> Iterator[tuple[bytes, R]]:
        """With each row's position."""
        pairs, again = tee(self._pairs(start, end))
        found = zip(map(itemgetter(0), pairs), self._decoded(index, again), strict=True)
        tests = self._tests
        return (each for each in found if all(test(each[1]) for test in tests)) if tests else found

    def _decoded(self, index: Index, pairs: Iterator[tuple[bytes, bytes]]) -> Iterator[R]:
        stored: Iterator[Any] = map(itemgetter(1), pairs)
        if index is not self._schema.primary:
            stored = map(self._view.get, stored)
        return map(self._schema.decode, stored)


def _decode_cursor(cursor: str) -> bytes:
    try:
        return base64.b64decode(cursor, altchars=b"-_", validate=True)
    except (binascii.Error, ValueError):
        raise Invalid("The cursor is malformed. Use one from an earlier page.") from None
