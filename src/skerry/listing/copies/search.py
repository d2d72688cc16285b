"""One page of an index.

A page is the index as it stood at one moment, even if a rare filter makes the search take many
slices of long work: rows that change meanwhile are seen as they were.
"""

import asyncio
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from functools import partial
from typing import NamedTuple, TypeVar

from skerry.listing.copies.filters import Filters
from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import NO_ROWS, NO_SITE, Sieve
from skerry.listing.copies.views import Views, arranged
from skerry.listing.polling.polls import News
from skerry.listing.query import MAX_PAGE_ROWS, ListQuery
from skerry.listing.rows import ID_BYTES, Row
from skerry.native import Block, Shelf, take_rows
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded

MAX_FOUND_ROWS = 2 * MAX_PAGE_ROWS
MAX_PAGE_BYTES = 4 << 20
MAX_SEARCH_S = 4.0
# They take turns, but each keeps its project's rows as they were.
MAX_LONG_SEARCHES_PER_PROJECT = 16

T = TypeVar("T")


class Found(NamedTuple):
    rows: list[Row]
    # False if more may follow the last row.
    is_all: bool


class Sought(NamedTuple):
    query: ListQuery
    filters: Filters
    after: bytes | None
    most: int
    without_site: int = NO_SITE

    def take(self, source: Shelf | Block, sieve: Sieve, most: int) -> list[Row]:
        return take_rows(source, self.after, self.query.descending, most, *sieve)


class Searcher:
    def __init__(self, runtime: Runtime, index: Index) -> None:
        self._runtime = runtime
        self._kinds = Views(runtime, index, index.shelves), Views(runtime, index, index.graves)
        self._running: Counter[str] = Counter()

    async def find(
        self, sought: Sought, news: News | None = None, on_start: Callable[[], object] = tuple
    ) -> Found:
        """`on_start` is called at the moment whose rows the page will have."""
        query, count = sought.query, max(1, min(sought.most, MAX_FOUND_ROWS))
        site = sought.without_site % (2 * NO_SITE)
        sieves = news.sieves(site) if news else [Sieve(site)] * 2
        kinds = list(zip(self._kinds[: 1 + query.with_deleted], sieves, strict=False))
        if sought.filters.is_empty and query.project_id and query.is_by_id:
            on_start()
            shelves = [(views.shelves.get(query.project, NO_ROWS), sieve) for views, sieve in kinds]
            runs = [sought.take(shelf, sieve, count) for shelf, sieve in shelves]
            found = runs[0] if len(runs) == 1 else arranged(runs[0] + runs[1], query)[:count]
        else:
            steps = _search(kinds, sought._replace(most=count), on_start)
            found = await self.in_slices(query.project_id or "", steps)
        is_all, size = len(found) < count, sum(map(len, found))
        while size > MAX_PAGE_BYTES and len(found) > 1:
            is_all, size = False, size - len(found.pop())
        return Found(found, is_all)

    async def in_slices(self, owner: str, steps: Generator[None, None, T]) -> T:
        """It is long work, which gets a tenth of a busy process or less."""
        running = self._running
        result: list[T] = []

        def until_done() -> Iterator[None]:
            result.append((yield from steps))

        if running[owner] >= MAX_LONG_SEARCHES_PER_PROJECT:
            raise Overloaded("Too many long searches for servers are running. Try again shortly.")
        running[owner] += 1
        try:
            async with asyncio.timeout(MAX_SEARCH_S):
                await self._runtime.long_work.collect(owner, until_done())
        except TimeoutError:
            raise Overloaded(
                f"The search took over {MAX_SEARCH_S:.0f} s. Try again, or name a project or site."
            ) from None
        finally:
            steps.close()
            running[owner] -= 1
            if not running[owner]:
                del running[owner]
        return result[0]


def _search(
    kinds: list[tuple[Views, Sieve]], sought: Sought, on_start: Callable[[], object]
) -> Generator[None, None, list[Row]]:
    """The deleted come last, so a server that is deleted meanwhile is not missed by both."""
    found: dict[bytes, Row] = {}
    for views, sieve in kinds:
        shelf = yield from views.shelf_for(sought.query)
        on_start()
        on_start = tuple
        found |= {row[:ID_BYTES]: row for row in (yield from _matches(shelf, sieve, sought))}
    rows = list(found.values())
    return rows if len(kinds) == 1 else arranged(rows, sought.query)[: sought.most]


def _matches(shelf: Shelf, sieve: Sieve, sought: Sought) -> Generator[None, None, list[Row]]:
    if (filters := sought.filters).is_empty:
        return sought.take(shelf, sieve, sought.most)
    blocks, found = shelf.blocks()[:: -1 if sought.query.descending else 1], []
    first = bisect_left(blocks, True, key=lambda block: bool(sought.take(block, Sieve(), 1)))
    for block in blocks[first:]:
        if sieve.rank == -math.inf or sought.take(block, sieve, 1):
            for row in (yield from filters.candidates(block, partial(sought.take, block, sieve))):
                if filters.admit_row(row):
                    found.append(row)
                    if len(found) == sought.most:
                        return found
                yield None
        yield None
    return found
