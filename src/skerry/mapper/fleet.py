"""Queries across the fleet. Every answer has one age, which is true of all the reads behind it.

A query compiles to one Selection for each project and site that it names. Filters come before
paging: a page is empty only if no row follows, because stock clients stop at an empty page.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import lru_cache
from typing import Any, Generic, NamedTuple, Self, TypeVar

from msgspec.structs import replace

from skerry.mapper.ages import BOUND_MS, Age, AgedPage, Freshness
from skerry.mapper.plan import Plan
from skerry.mapper.query import UnindexedQuery
from skerry.mapper.schema import Record
from skerry.mapper.selection import MAX_PAGE_ROWS, Selection
from skerry.runtime import Runtime
from skerry.runtime.errors import Invalid, Unavailable

MAX_SELECTIONS = 32
# For one page of rows that pass `keep`.
# Full ones. A page of bulky rows is short, and counts for less.
MAX_PAGES_READ = 10

R = TypeVar("R", bound=Record)
T = TypeVar("T")


class Source(NamedTuple):
    """Where one model's rows are found, on one caller's behalf."""

    everything: Selection
    read: Callable[[Any], Awaitable[AgedPage[Any]]]
    plan: Callable[[Any], Plan]


class FleetReader:
    def __init__(self, runtime: Runtime, source: Source, owner: str) -> None:
        """Long work takes turns with that of other owners."""
        self._long_work, self._owner = runtime.long_work, owner
        self.now, self.source = runtime.clock.monotonic, source
        self.unavailable_sites: set[str] = set()
        # Whether any row at all may be at one of those.
        self.is_blind = False
        self._ages: list[Age] = []

    def query(self, kind: type[R]) -> "FleetQuery[R]":
        if kind is not self.source.everything.kind:
            raise UnindexedQuery(f"No index holds every site's {kind.schema.name}.")
        return FleetQuery(self, (self.source.everything,))

    async def answer(self, read: Callable[["FleetReader"], Awaitable[T]]) -> tuple[T, Freshness]:
        """For several reads. If the first ages past the bound meanwhile, all are made again."""
        for _ in range(2):
            self.unavailable_sites, self._ages, self.is_blind = set(), [], False
            found = await read(self)
            if (freshness := self.freshness).age_ms <= BOUND_MS:
                return found, freshness
        raise Unavailable(
            f"Reading this list took so long that its first rows are over {BOUND_MS} ms old. "
            "Try again, or ask for less at once."
        )

    @property
    def freshness(self) -> Freshness:
        now = self.now()
        age_ms = max((age.at(now) for age in self._ages), default=0)
        return Freshness(age_ms, BOUND_MS, tuple(sorted(self.unavailable_sites)), now)

    async def in_slices(self, steps: Iterable[T | None]) -> list[T]:
        return await self._long_work.collect(self._owner, steps)

    async def read(self, selection: Selection) -> AgedPage[Any]:
        page = await self.source.read(selection)
        self.unavailable_sites.update(page.freshness.unavailable_sites)
        self.is_blind |= page.is_blind
        self.note_age(Age(page.freshness.age_ms, page.freshness.dated_at))
        return page

    def note_age(self, age: Age) -> None:
        """Of rows that go into the answer."""
        self._ages.append(age)


class FleetQuery(Generic[R]):
    def __init__(
        self,
        reader: FleetReader,
        parts: tuple[Selection, ...],
        tests: tuple[Callable[[R], bool], ...] = (),
    ) -> None:
        self._reader, self._parts, self._tests = reader, parts, tests

    def where(self, **conditions: Any) -> Self:
        """Tested where the rows are. None, or no values for a test of tags or status, is no test.

        Any equality can be `field__in`, which costs one read for each value.
        """
        parts, known = self._parts, self._reader.source.everything.condition_names()
        for name in [name for name in conditions if name not in known]:
            if (field := name.removesuffix("__in")) not in known:
                raise UnindexedQuery(f"No index answers {name} across the fleet. Use keep().")
            values = dict.fromkeys(conditions.pop(name))
            if len(parts) * len(values) > MAX_SELECTIONS:
                raise Invalid(f"Name at most {MAX_SELECTIONS} pairs of a project and a site.")
            parts = tuple(replace(part, **{field: value}) for part in parts for value in values)
        return self._with(parts, **conditions)

    def keep(self, test: Callable[[R], bool]) -> Self:
        """Tested here, so rows that it drops have crossed the network."""
        return type(self)(self._reader, self._parts, (*self._tests, test))

    def order_by(self, *fields: str) -> Self:
        """Each ascending, or descending as "-field". Ties go by age, in the first's direction."""
        return self._with(self._parts, sort=_sort_of(fields), descending=fields[0][0] == "-")

    def with_deleted(self) -> Self:
        return self._with(self._parts, with_deleted=True)

    async def page(self, size: int, after: str | None = None) -> AgedPage[R]:
        """With `keep` or `__in` it makes several reads, so call it inside `FleetReader.answer`."""
        if not (self._parts and size):
            return AgedPage((), Freshness(0), None)
        if len(self._parts) == 1 and not self._tests:
            return await self._reader.read(replace(self._parts[0], limit=size, marker=after))
        found: list[R] = []
        reader, sources = self._reader, dict[str, AgedPage[R]]()

        async def read(part: Selection) -> AgedPage[R]:
            page = await reader.read(part)
            sources.update(dict.fromkeys([row.id for row in page.rows], page))
            return page

        def age_of(row_id: str) -> tuple[int, bool]:
            age_ms, is_unavailable = (page := sources[row_id]).age_of(row_id)
            return Age(age_ms, page.freshness.dated_at).at(freshness.dated_at), is_unavailable

        count = 0.0
        while count < MAX_PAGES_READ:
            # One row more than the page tells whether another page follows.
            limit = MAX_PAGE_ROWS if count else min(size + 1, MAX_PAGE_ROWS)
            parts = [replace(part, limit=limit, marker=after) for part in self._parts]
            pages, order = await asyncio.gather(*map(read, parts)), parts[0]
            rows = [row for page in pages for row in page.rows]
            count += max(1, *(len(page.rows) for page in pages)) / limit
            for test in self._tests:
                rows = await reader.in_slices(row if test(row) else None for row in rows)
            rows, after = order.cut(rows, [order.position_at(p.cursor) for p in pages if p.cursor])
            found += rows
            if after is None or len(found) >= size:
                break
        if after and not found:
            raise Invalid("Too many rows would have to be read to find a match. Narrow the search.")
        if len(found) > size:
            after = order.cursor_after(found[size - 1])
        freshness = reader.freshness
        return AgedPage(found[:size], freshness, after, age_of, cursor_after=order.cursor_after)

    async def each(self) -> AsyncIterator[R]:
        """It holds one page at a time."""
        after = None
        while True:
            page = await self.page(MAX_PAGE_ROWS, after)
            for row in page.rows:
                yield row
            if (after := page.cursor) is None:
                return
            del page

    def explain(self) -> str:
        steps = [str(self._reader.source.plan(part)) for part in self._parts]
        steps += [f"merge {len(self._parts)} pages"] * (len(self._parts) > 1)
        return "; ".join(steps + ["test each row here"] * bool(self._tests)) or "read nothing"

    def _with(self, parts: tuple[Selection, ...], **fields: Any) -> Self:
        parts = tuple([replace(part, **fields) for part in parts])
        return type(self)(self._reader, parts, self._tests)


@lru_cache(maxsize=64)
def _sort_of(fields: tuple[str, ...]) -> str:
    """Without the keys that could decide nothing."""
    keys: dict[str, str] = {}
    for field in fields:
        name, is_against = field.removeprefix("-"), (field[0] == "-") != (fields[0][0] == "-")
        if "id" not in keys:
            keys.setdefault(name, "-" * is_against + name)
    return ",".join(keys.values()).removesuffix(",created_at")
