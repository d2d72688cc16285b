"""One page of an index.

A page is the index as it stood when `Search.run` began, even if a rare filter makes the search
take many turns: rows that change meanwhile are seen as they were.
"""

from itertools import islice
from typing import NamedTuple

from skerry.listing.filters import Filters
from skerry.listing.index import EVERY_PROJECT, Index
from skerry.listing.pacing import TURN_US, Pacer
from skerry.listing.query import MAX_PAGE_ROWS, ListQuery
from skerry.listing.rows import ID_BYTES, SITE, Row, site_bytes, site_of
from skerry.listing.shelf import Shelf
from skerry.listing.views import Views, arranged, position_of_row
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded

MAX_FOUND_ROWS = 2 * MAX_PAGE_ROWS
MAX_PAGE_BYTES = 4 << 20
MAX_SEARCH_S = 4.0
# No id has room for this number.
NO_SITE = 0x4000


class Found(NamedTuple):
    rows: list[Row]
    # False if more may follow the last row.
    is_all: bool


def within(found: Found, room_bytes: int) -> Found:
    """As many of the rows as fit, and at least the first."""
    count, size = len(found.rows), sum(map(len, found.rows))
    while size > room_bytes and count > 1:
        count -= 1
        size -= len(found.rows[count])
    return found if count == len(found.rows) else Found(found.rows[:count], False)


class Searcher:
    def __init__(self, runtime: Runtime, index: Index) -> None:
        self.runtime, self.index, self.pacer = runtime, index, Pacer()
        self._views = Views(runtime, index, self.pacer)

    async def prepare(self, query: ListQuery, filters: Filters) -> "Search":
        """Run the result before yielding to the event loop."""
        project = EVERY_PROJECT if query.project_id is None else query.project_id.encode()
        shelf = await self._views.shelf(project, query.sort)
        return Search(self, query, filters, project, shelf)


class Search:
    def __init__(
        self, searcher: Searcher, query: ListQuery, filters: Filters, project: bytes, shelf: Shelf
    ) -> None:
        self._searcher, self._query, self._filters = searcher, query, filters
        self._project, self._shelf = project, shelf
        self._found: list[Row] = []
        self._originals: dict[bytes, Row | None] = {}
        self._reached: bytes | None = None

    async def run(self, after: bytes | None, count: int, without_site: int = NO_SITE) -> Found:
        count = max(1, min(count, MAX_FOUND_ROWS))
        self._reached = after
        if self._filters.is_empty:
            self._take_unfiltered(count, without_site)
        elif not self._take_turn(count, without_site):
            await self._take_more_turns(count, without_site)
            self._restore_changed(after, without_site)
        return within(Found(self._found[:count], len(self._found) < count), MAX_PAGE_BYTES)

    def _take_unfiltered(self, count: int, without_site: int) -> None:
        """The common page, with no call for each row. At worst it skips one site's rows."""
        descending, found = self._query.descending, self._found
        unwanted = site_bytes(without_site)
        for block in self._shelf.blocks_from(self._reached, descending):
            rows = block.rows_past(self._reached, descending)
            if without_site != NO_SITE:
                rows = (row for row in rows if row[SITE] != unwanted)
            found += islice(rows, count - len(found))
            if len(found) >= count:
                return

    def _take_turn(self, count: int, without_site: int) -> bool:
        """Returns whether the search is over. Otherwise it goes on from `_reached`."""
        query, filters, found, changed = self._query, self._filters, self._found, self._originals
        for number, block in enumerate(self._shelf.blocks_from(self._reached, query.descending)):
            candidates = filters.candidates(block, self._reached, query.descending)
            if number == 0:
                # The last turn ended in this block. Were it charged again, a costly pattern
                # would use up every turn here.
                filters.spent_us = 0
            for row in candidates:
                if (
                    site_of(row) != without_site
                    and not (changed and row[:ID_BYTES] in changed)
                    and filters.admit_row(row)
                ):
                    found.append(row)
                    if len(found) >= count:
                        return True
                if filters.spent_us > TURN_US:
                    self._advance(position_of_row(row, query.sort))
                    return False
            if filters.spent_us > TURN_US and block.rows:
                self._advance((min if query.descending else max)(block.rows))
                return False
        return True

    def _advance(self, position: bytes) -> None:
        if self._query.is_past(position, self._reached):
            self._reached = position

    async def _take_more_turns(self, count: int, without_site: int) -> None:
        index, pacer, runtime = self._searcher.index, self._searcher.pacer, self._searcher.runtime
        deadline = runtime.clock.monotonic() + MAX_SEARCH_S
        runtime.counts["listing_long_searches"] += 1
        index.watch(self._project, self._note_change)
        try:
            with pacer.admit(self._project):
                while runtime.clock.monotonic() < deadline:
                    await pacer.next_turn()
                    if self._take_turn(count, without_site):
                        return
        finally:
            index.unwatch(self._project, self._note_change)
        raise Overloaded(
            f"The search took over {MAX_SEARCH_S:.0f} s. Try again, or name a project or a site."
        )

    def _note_change(self, server_id: bytes, old: Row | None, _new: Row | None) -> None:
        self._originals.setdefault(server_id, old)

    def _restore_changed(self, after: bytes | None, without_site: int) -> None:
        query = self._query
        rows = {row[:ID_BYTES]: row for row in self._found}
        for server_id, row in self._originals.items():
            if (
                row
                and site_of(row) != without_site
                and self._filters.admit_row(row)
                and query.is_past(position_of_row(row, query.sort), after)
            ):
                rows[server_id] = row
        self._found = arranged(rows.values(), query)
