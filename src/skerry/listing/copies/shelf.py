"""Rows in order, in blocks that a filter can skip whole.

Each index node takes every change in the fleet but lists few of them, so a write is one bisection
and one dictionary operation, and a block is sorted only when it is read. Dictionaries and tuples
of bytes are not tracked by the garbage collector, as the lists of a sorted container would be.
"""

import math
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Generator, Iterable, Iterator, Sequence
from itertools import compress
from typing import Any, TypeVar

from skerry.listing.rows import LABEL_MARK, PROJECT_AT, Row, site_of, unpack
from skerry.models.servers import Server

MAX_BLOCK_ROWS = 256
EVERY_PROJECT = b""

T = TypeVar("T")
# Called with a row's id, and the row before and after a change.
Watcher = Callable[[bytes, Row | None, Row | None], None]


class Stirred:
    """What polls have learned of a block: each row's rank, by its arrival, and its stamp."""

    __slots__ = ("first", "last", "rows", "sites", "unread")

    def __init__(self, first: tuple[float, int], unread: Iterable[bytes]) -> None:
        # `rows` has every row that reaches either of these, by position, but for the unread.
        self.first, self.unread = first, set(unread)
        self.rows: dict[bytes, tuple[float, int]] = {}
        # No row passes either of these, or is of a site whose bit is not set.
        self.last, self.sites = (-math.inf, 0), 0


class Block:
    __slots__ = ("_known", "positions", "rows", "stirred")

    def __init__(self, rows: dict[bytes, Row]) -> None:
        self.rows = rows
        self.positions: tuple[bytes, ...] | None = None
        self._known: dict[object, Any] | None = None
        self.stirred: Stirred | None = None

    @classmethod
    def made_from(cls, rows: dict[bytes, Row], *sources: "Block") -> "Block":
        """What polls had learned of the rows holds here too."""
        block, known = cls(rows), [each.stirred for each in sources if each.stirred]
        if len(known) == len(sources):
            unread = (position for each in known for position in each.unread if position in rows)
            block.stirred = stirred = Stirred(latest(each.first for each in known), unread)
            stirred.rows = {p: at for each in known for p, at in each.rows.items() if p in rows}
            stirred.last = latest(each.last for each in known)
            for each in known:
                stirred.sites |= each.sites
        return block

    def sorted_positions(self) -> tuple[bytes, ...]:
        if self.positions is None:
            self.positions = tuple(sorted(self.rows))
        return self.positions

    @property
    def known(self) -> dict[object, Any]:
        """What readers have worked out about these rows. A write discards it."""
        if self._known is None:
            self._known = {}
        return self._known

    def summary(self, of: Callable[..., T], *arguments: object) -> T:
        known, key = self.known, (of, *arguments)
        if key not in known:
            known[key] = of(list(self.rows.values()), *arguments)
        return known[key]  # type: ignore[no-any-return]

    def rows_by(self, read: Callable[[Server], T]) -> Generator[None, None, dict[T, list[Row]]]:
        """An index of this block, made at its first use. It is long work, in steps of a row."""
        if read not in (known := self.known):
            found: dict[T, list[Row]] = {}
            for row in list(self.rows.values()):
                found.setdefault(read(unpack(row)), []).append(row)
                yield None
            known[read] = found
        return known[read]  # type: ignore[no-any-return]

    def positions_of(self, sites: Container[int]) -> Iterator[bytes]:
        """Of those sites' rows."""
        return compress(self.rows, map(sites.__contains__, self.summary(_sites_in_order)))

    def rows_past(
        self, after: bytes | None, descending: bool, among: Iterable[bytes] | None = None
    ) -> Iterator[Row]:
        positions = self.sorted_positions() if among is None else sorted(among)
        if after is not None and descending:
            positions = positions[: bisect_left(positions, after)]
        elif after is not None:
            positions = positions[bisect_right(positions, after) :]
        return map(self.rows.__getitem__, reversed(positions) if descending else positions)


def latest(times: Iterable[tuple[float, int]]) -> tuple[float, int]:
    ranks, stamps = zip(*times, strict=True)
    return max(ranks), max(stamps)


def _sites_in_order(held: list[Row]) -> Sequence[int]:
    return array("H", map(site_of, held))


class Shelf:
    """Block i holds the positions from floors[i] up to, but not including, floors[i + 1]."""

    __slots__ = ("_blocks", "_floors", "known")

    def __init__(self) -> None:
        # As a block's.
        self.known: dict[object, Any] | None = None
        self._floors = [b""]
        self._blocks = [Block({})]

    def __len__(self) -> int:
        return sum(len(block.rows) for block in self._blocks)

    def rows(self) -> list[Row]:
        return [row for block in self._blocks for row in block.rows.values()]

    def put(self, position: bytes, row: Row) -> None:
        at = bisect_right(self._floors, position) - 1
        block = self._blocks[at]
        block.rows[position] = row
        block.positions = block._known = self.known = None
        if block.stirred:
            block.stirred.unread.add(position)
        if len(block.rows) > MAX_BLOCK_ROWS:
            self._split(at)

    def discard(self, position: bytes) -> bool:
        """Returns whether the shelf is now empty."""
        at = bisect_right(self._floors, position) - 1
        block = self._blocks[at]
        block.rows.pop(position, None)
        block.positions = block._known = self.known = None
        if stirred := block.stirred:
            stirred.rows.pop(position, None)
            stirred.unread.discard(position)
        if len(self._blocks) == 1:
            return not block.rows
        if len(block.rows) > MAX_BLOCK_ROWS // 2:
            return False
        lower = max(at - 1, 0)
        first, second = self._blocks[lower], self._blocks[lower + 1]
        if not block.rows or len(first.rows) + len(second.rows) <= MAX_BLOCK_ROWS // 2:
            self._blocks[lower : lower + 2] = [
                Block.made_from(first.rows | second.rows, first, second)
            ]
            del self._floors[lower + 1]
        return False

    def blocks_from(self, after: bytes | None, descending: bool) -> Iterator[Block]:
        """The block that `after` falls in, and those beyond it.

        If the shelf is written between two, rows can come twice, but none is passed over.
        """
        floors, blocks = self._floors, self._blocks
        at = bisect_right(floors, after) - 1 if after else (len(blocks) - 1) * descending
        while True:
            edge = floors[at] if descending else floors[at + 1] if at + 1 < len(floors) else b""
            yield blocks[at]
            if not edge:
                return
            at = (bisect_left if descending else bisect_right)(floors, edge) - 1

    def _split(self, at: int) -> None:
        block = self._blocks[at]
        positions = block.sorted_positions()
        middle = len(positions) // 2
        halves = positions[:middle], positions[middle:]
        self._blocks[at : at + 1] = [
            Block.made_from({p: block.rows[p] for p in half}, block) for half in halves
        ]
        self._floors.insert(at + 1, positions[middle])


class Shelves(dict[bytes, Shelf]):
    """By project, each in order of id."""

    def __init__(self) -> None:
        self._watchers: dict[bytes, list[Watcher]] = {}

    def watch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers.setdefault(project, []).append(watcher)

    def unwatch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers[project].remove(watcher)
        if not self._watchers[project]:
            del self._watchers[project]

    def change(self, server_id: bytes, old: Row | None, new: Row | None) -> bytes:
        """The inner loop of the whole listing system. Returns the row's project."""
        row = new or old or b""
        end = row.index(LABEL_MARK, PROJECT_AT)
        project = row[PROJECT_AT:end]
        if old and new and not old.startswith(row[PROJECT_AT : end + 1], PROJECT_AT):
            self.change(server_id, old, None)
            old = None
        if not new:
            if self[project].discard(server_id):
                del self[project]
        elif (shelf := self.get(project)) is not None:
            shelf.put(server_id, new)
        else:
            self.setdefault(project, Shelf()).put(server_id, new)
        if (watchers := self._watchers) and (project in watchers or EVERY_PROJECT in watchers):
            for watcher in (*watchers.get(project, ()), *watchers.get(EVERY_PROJECT, ())):
                watcher(server_id, old, new)
        return project
