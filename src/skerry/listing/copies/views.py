"""Shelves that exist only while somebody reads them: other sort orders, and every project at once.

The first page builds one. After that a change is only noted, and the next page files it, so the
work falls on whoever reads, and a page costs the same however many rows the shelf has.
"""

import asyncio
from collections.abc import Generator, Iterable, Iterator

from skerry.listing.copies.index import Index, Shelves
from skerry.listing.copies.shelf import EVERY_PROJECT, NO_ROWS, rows_of
from skerry.listing.query import ListQuery
from skerry.listing.rows import ID_BYTES, Row, unpack
from skerry.mapper.selection import BY_ID, position_of
from skerry.native import Shelf
from skerry.runtime import Runtime

MAX_VIEWS = 64
# Also of every project at once.
MAX_VIEWS_OF_A_PROJECT = 3
KEEP_UNREAD_S = 300.0
# The view of a project with no more rows than this is soon made again.
FEW_ROWS = 256


def position_of_row(row: Row, sort: str) -> bytes:
    return row[:ID_BYTES] if sort in BY_ID else position_of(unpack(row), sort)


def arranged(found: Iterable[Row], query: ListQuery) -> list[Row]:
    return sorted(found, key=lambda row: position_of_row(row, query.sort), reverse=query.descending)


class View:
    def __init__(self, index: Index, shelves: Shelves, project: bytes, sort: str) -> None:
        self.shelf, self.read_at, self._sort = Shelf(index.block_rows), 0.0, sort
        self._rank_of, self._shelves = index.rank_of, shelves
        names = list(shelves) if project == EVERY_PROJECT else [project]
        blocks = (block for name in names for block in shelves.get(name, NO_ROWS).blocks())
        self._unfiled = (row for block in blocks for row in rows_of(block))
        self._is_built = False
        # By id: the row as it is on this shelf, and as it is now.
        self._changed: dict[bytes, tuple[Row | None, Row | None]] = {}

    def note(self, shelves: Shelves, old: Row | None, new: Row | None) -> None:
        if shelves is self._shelves:
            filed = self._changed.pop(server_id := (new or old or b"")[:ID_BYTES], (old, None))[0]
            if filed or new or not self._is_built:
                self._changed[server_id] = filed, new

    def catch_up(self) -> Iterator[None]:
        """Long work, which several readers may share."""
        for row in self._unfiled:
            if row[:ID_BYTES] not in self._changed:
                self.shelf.set(position_of_row(row, self._sort), row, self._rank_of(row))
            yield None
        self._is_built = True
        while self._changed:
            old, new = self._changed.popitem()[1]
            if old:
                self.shelf.set(position_of_row(old, self._sort), None)
            if new:
                self.shelf.set(position_of_row(new, self._sort), new, self._rank_of(new))
            yield None


class Views:
    def __init__(self, runtime: Runtime, index: Index, shelves: Shelves) -> None:
        self._runtime, self._index, self.shelves = runtime, index, shelves
        # Least recently read first.
        self._views: dict[tuple[bytes, str], View] = {}
        self._is_sweeping = False

    def shelf_for(self, query: ListQuery) -> Generator[None, None, Shelf]:
        """Long work. The shelf is current when it ends."""
        project, sort = key = query.project, "id" if query.is_by_id else query.sort
        by_id = self.shelves.get(project, NO_ROWS)
        if project != EVERY_PROJECT and sort == "id":
            return by_id
        while True:
            view = self._views.pop(key) if key in self._views else self._open(project, sort)
            self._views[key] = view
            view.read_at = self._runtime.clock.monotonic()
            yield from view.catch_up()
            if self._views.get(key) is view:
                return view.shelf

    def _open(self, project: bytes, sort: str) -> View:
        own = [key for key in self._views if key[0] == project]
        if len(own) >= MAX_VIEWS_OF_A_PROJECT:
            self._close(own[0])
        elif len(self._views) >= MAX_VIEWS:
            self._close(min(self._views, key=self._worth))
        view = View(self._index, self.shelves, project, sort)
        self._index.watch(project, view.note)
        self._runtime.counts["listing_views_built"] += 1
        if not self._is_sweeping:
            self._is_sweeping = True
            self._runtime.keep("close unread listing views", self._sweep)
        return view

    def _worth(self, key: tuple[bytes, str]) -> bool:
        return key[0] == EVERY_PROJECT or self.shelves.get(key[0], NO_ROWS).count > FEW_ROWS

    def _close(self, key: tuple[bytes, str]) -> None:
        self._index.unwatch(key[0], self._views.pop(key).note)

    async def _sweep(self) -> None:
        while self._views:
            key, view = next(iter(self._views.items()))
            if (left_s := view.read_at + KEEP_UNREAD_S - self._runtime.clock.monotonic()) > 0:
                await asyncio.sleep(max(left_s, 1))
            else:
                self._close(key)
        self._is_sweeping = False
