"""Shelves that exist only while somebody reads them: other sort orders, and every project at once.

The first page builds one, in turns. After that it follows each change, so a page costs the same
however many rows the shelf has.
"""

import asyncio
from collections.abc import Iterable

from skerry.listing.index import EVERY_PROJECT, Index
from skerry.listing.pacing import TURN_US, Pacer
from skerry.listing.query import ListQuery
from skerry.listing.rows import ID_BYTES, Row, unpack
from skerry.listing.shelf import Shelf
from skerry.mapper.selection import BY_ID, position_of
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded

MAX_VIEWS = 64
MAX_VIEWS_OF_EVERY_PROJECT = 3
KEEP_UNREAD_S = 300.0
SHELVE_US = 6
ROWS_PER_TURN = TURN_US // SHELVE_US


def position_of_row(row: Row, sort: str) -> bytes:
    return row[:ID_BYTES] if sort in BY_ID else position_of(unpack(row), sort)


def arranged(found: Iterable[Row], query: ListQuery) -> list[Row]:
    return sorted(found, key=lambda row: position_of_row(row, query.sort), reverse=query.descending)


class View:
    def __init__(self, sort: str) -> None:
        self.sort = sort
        self.shelf = Shelf()
        self.is_built = asyncio.Event()
        self.read_at = 0.0

    def follow(self, _server_id: bytes, old: Row | None, new: Row | None) -> None:
        if old:
            self.shelf.discard(position_of_row(old, self.sort))
        if new:
            self.shelf.put(position_of_row(new, self.sort), new)


class Views:
    def __init__(self, runtime: Runtime, index: Index, pacer: Pacer) -> None:
        self._runtime, self._index, self._pacer = runtime, index, pacer
        self._views: dict[tuple[bytes, str], View] = {}

    async def shelf(self, project: bytes, sort: str) -> Shelf:
        sort = "id" if sort in BY_ID else sort
        if project != EVERY_PROJECT:
            by_id = self._index.shelves.get(project)
            if by_id is None or sort == "id":
                return Shelf() if by_id is None else by_id
            if len(by_id) <= ROWS_PER_TURN:
                small = View(sort)
                for row in by_id.rows():
                    small.follow(b"", None, row)
                return small.shelf
        while True:
            view = self._views.get((project, sort)) or self._open(project, sort)
            view.read_at = self._runtime.clock.monotonic()
            await view.is_built.wait()
            if self._views.get((project, sort)) is view:
                return view.shelf

    def _open(self, project: bytes, sort: str) -> View:
        is_everything = project == EVERY_PROJECT
        rivals = [key for key in self._views if (key[0] == EVERY_PROJECT) == is_everything]
        if len(rivals) >= (MAX_VIEWS_OF_EVERY_PROJECT if is_everything else MAX_VIEWS):
            built = [key for key in rivals if self._views[key].is_built.is_set()]
            if not built:
                raise Overloaded("Too many listings are being sorted. Try again shortly.")
            self._close(min(built, key=lambda key: self._views[key].read_at))
        view = self._views[project, sort] = View(sort)
        self._index.watch(project, view.follow)
        self._runtime.counts["listing_views_built"] += 1
        self._runtime.spawn(self._keep(project, view), "keep a listing view")
        return view

    def _close(self, key: tuple[bytes, str]) -> None:
        view = self._views.pop(key)
        self._index.unwatch(key[0], view.follow)
        view.shelf = Shelf()

    async def _keep(self, project: bytes, view: View) -> None:
        await self._fill(project, view)
        view.is_built.set()
        while self._views.get((project, view.sort)) is view:
            left_s = view.read_at + KEEP_UNREAD_S - self._runtime.clock.monotonic()
            if left_s <= 0:
                return self._close((project, view.sort))
            await asyncio.sleep(max(left_s, 1))

    async def _fill(self, project: bytes, view: View) -> None:
        index, shelved = self._index, 0
        for name in list(index.shelves) if project == EVERY_PROJECT else [project]:
            for row in index.shelves.get(name, Shelf()).rows():
                # A row that has changed meanwhile reached the view through `follow`.
                if index.get(row[:ID_BYTES]) is row:
                    view.follow(b"", None, row)
                shelved += 1
                if shelved % ROWS_PER_TURN == 0:
                    await self._pacer.next_turn()
