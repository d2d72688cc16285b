"""One page of an index.

A page is the index as it stood at one moment, even if a rare filter makes the search take many
slices of long work: rows that change meanwhile are seen as they were.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Generator, Iterator
from itertools import islice
from typing import NamedTuple, TypeVar

from skerry.listing.copies.filters import Filters
from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import Shelf
from skerry.listing.copies.views import Views, arranged, position_of_row
from skerry.listing.polling.polls import News
from skerry.listing.query import MAX_PAGE_ROWS, ListQuery
from skerry.listing.rows import ID_BYTES, SITE, Row, site_bytes
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded
from skerry.runtime.long_work import SLICE_ITEMS

MAX_FOUND_ROWS = 2 * MAX_PAGE_ROWS
MAX_PAGE_BYTES = 4 << 20
MAX_SEARCH_S = 4.0
# Of a search that takes turns with pages: about as long as a few of those.
TURN_S = 0.005
# They take turns, but each is told of every change in its project.
MAX_LONG_SEARCHES_PER_PROJECT = 16
# A poll passes over so many calm blocks in one step.
CALM_RUN = 32
# No id has room for this number.
NO_SITE = 0x4000

T = TypeVar("T")
Turn = Callable[[], Awaitable[None]]
_NO_ROWS = Shelf()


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


class Searcher:
    def __init__(self, runtime: Runtime, index: Index) -> None:
        self._runtime = runtime
        self._living, self._deleted = Views(runtime, index.shelves), Views(runtime, index.graves)
        self._running: Counter[str] = Counter()

    async def find(
        self,
        sought: Sought,
        news: News | None = None,
        on_start: Callable[[], object] = tuple,
        next_turn: Turn | None = None,
    ) -> Found:
        """`on_start` is called at the moment whose rows the page will have."""
        query, count = sought.query, max(1, min(sought.most, MAX_FOUND_ROWS))
        is_plain = sought.filters.is_empty and not (news or query.with_deleted)
        if is_plain and query.project_id and query.is_by_id:
            on_start()
            found = _unfiltered(self._living.shelves.get(query.project, _NO_ROWS), sought, count)
        else:
            steps = self._steps(sought._replace(most=count), news, on_start)
            found = await self.in_slices(query.project_id or "", steps, next_turn)
        is_all, size = len(found) < count, sum(map(len, found))
        while size > MAX_PAGE_BYTES and len(found) > 1:
            is_all, size = False, size - len(found.pop())
        return Found(found, is_all)

    async def in_slices(
        self, owner: str, steps: Generator[None, None, T], next_turn: Turn | None = None
    ) -> T:
        """With no `next_turn` it is long work, which gets a tenth of a busy process or less."""
        running = self._running
        result: list[T] = []

        def until_done() -> Iterator[None]:
            result.append((yield from steps))

        if running[owner] >= MAX_LONG_SEARCHES_PER_PROJECT:
            raise Overloaded("Too many long searches for servers are running. Try again shortly.")
        running[owner] += 1
        try:
            async with asyncio.timeout(MAX_SEARCH_S):
                if next_turn:
                    await self._in_turns(until_done(), next_turn)
                else:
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

    async def _in_turns(self, steps: Iterator[None], next_turn: Turn) -> None:
        now = self._runtime.clock.monotonic
        ends_at = now() + TURN_S
        for count, _ in enumerate(steps, start=1):
            if not count % SLICE_ITEMS or now() > ends_at:
                await asyncio.sleep(0)
                await next_turn()
                ends_at = now() + TURN_S

    def _steps(
        self, sought: Sought, news: News | None, on_start: Callable[[], object]
    ) -> Generator[None, None, list[Row]]:
        """The deleted come last, so a server that is deleted meanwhile is not missed by both."""
        found = yield from _search(self._living, sought, news, on_start)
        if sought.query.with_deleted:
            deleted = yield from _search(self._deleted, sought, news and news.of_deleted, tuple)
            by_id = {row[:ID_BYTES]: row for row in (*found, *deleted)}
            found = arranged(by_id.values(), sought.query)[: sought.most]
        return found


def _unfiltered(shelf: Shelf, sought: Sought, count: int) -> list[Row]:
    """The common page, with no call for each row. At worst it skips one site's rows."""
    descending, after, unwanted = (
        sought.query.descending,
        sought.after,
        site_bytes(sought.without_site),
    )
    found: list[Row] = []
    for block in shelf.blocks_from(after, descending):
        rows = block.rows_past(after, descending)
        if sought.without_site != NO_SITE:
            rows = (row for row in rows if row[SITE] != unwanted)
        found += islice(rows, count - len(found))
        if len(found) >= count:
            break
    return found


def _search(
    views: Views, sought: Sought, news: News | None, on_start: Callable[[], object]
) -> Generator[None, None, list[Row]]:
    query, filters, after, count, without_site = sought
    shelf, unwanted = (yield from views.shelf_for(query)), site_bytes(without_site)
    on_start()
    found: dict[bytes, Row] = {}
    originals: dict[bytes, Row | None] = {}

    def note_change(server_id: bytes, old: Row | None, _new: Row | None) -> None:
        originals.setdefault(server_id, old)

    views.shelves.watch(query.project, note_change)
    try:
        for number, block in enumerate(shelf.blocks_from(after, query.descending), 1):
            was_read, positions = block.stirred, news.among(block) if news else None
            if (
                was_read is block.stirred is not None
                and news
                and not positions
                and number % CALM_RUN
            ):
                continue
            if positions and filters.is_empty:
                for row in block.rows_past(after, query.descending, positions):
                    if row[SITE] != unwanted and (server_id := row[:ID_BYTES]) not in originals:
                        found[server_id] = row
                        if len(found) >= count:
                            break
            elif positions is None or positions:
                chosen = set(map(block.rows.__getitem__, positions)) if positions else None
                for row in (yield from filters.candidates(block, after, query.descending)):
                    if (chosen is None or row in chosen) and row[SITE] != unwanted:
                        if row[:ID_BYTES] not in originals and filters.admit_row(row):
                            found[row[:ID_BYTES]] = row
                            if len(found) >= count:
                                break
                        yield None
            if len(found) >= count:
                break
            yield None
    finally:
        views.shelves.unwatch(query.project, note_change)
    if not originals:
        return list(found.values())
    for server_id, old in originals.items():
        if (
            old
            and old[SITE] != unwanted
            and filters.admit_row(old)
            and (news is None or news.has(old))
            and query.is_past(position_of_row(old, query.sort), after)
        ):
            found[server_id] = old
        yield None
    return arranged(found.values(), query)[:count]
