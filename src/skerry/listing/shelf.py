"""Rows in order, in blocks that a filter can skip whole.

Each index node takes every change in the fleet but lists few of them, so a write is one bisection
and one dictionary operation, and a block is sorted only when it is read. Dictionaries and tuples
of bytes are not tracked by the garbage collector, as the lists of a sorted container would be.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from typing import NamedTuple

from skerry.listing.rows import TAG, Row, label_of, site_of

MAX_BLOCK_ROWS = 256


class Tally(NamedTuple):
    """Of the rows at every site but one."""

    size_bytes: int
    digest: int
    has_rows_at_site: bool


class Block:
    __slots__ = ("labels", "positions", "rows", "tallies")

    def __init__(self, rows: dict[bytes, Row]) -> None:
        self.rows = rows
        self.positions: tuple[bytes, ...] | None = None
        self.labels: bytes | None = None
        self.tallies: dict[int, Tally] | None = None

    def sorted_positions(self) -> tuple[bytes, ...]:
        if self.positions is None:
            self.positions = tuple(sorted(self.rows))
        return self.positions

    def joined_labels(self) -> bytes:
        if self.labels is None:
            self.labels = b"".join(map(label_of, self.rows.values()))
        return self.labels

    def tally_without(self, site: int) -> Tally:
        self.tallies = self.tallies or {}
        if site not in self.tallies:
            others, digest = [row for row in self.rows.values() if site_of(row) != site], 0
            for row in others:
                digest ^= int.from_bytes(row[TAG])
            self.tallies[site] = Tally(sum(map(len, others)), digest, len(others) < len(self.rows))
        return self.tallies[site]

    def rows_past(self, after: bytes | None, descending: bool) -> Iterator[Row]:
        positions = self.sorted_positions()
        if after is not None and descending:
            positions = positions[: bisect_left(positions, after)]
        elif after is not None:
            positions = positions[bisect_right(positions, after) :]
        return map(self.rows.__getitem__, reversed(positions) if descending else positions)


class Shelf:
    """Block i holds the positions from floors[i] up to, but not including, floors[i + 1]."""

    __slots__ = ("_blocks", "_floors")

    def __init__(self) -> None:
        self._floors = [b""]
        self._blocks = [Block({})]

    def __len__(self) -> int:
        return sum(len(block.rows) for block in self._blocks)

    def rows(self) -> list[Row]:
        return [row for block in self._blocks for row in block.rows.values()]

    def tally_without(self, site: int, most_bytes: int) -> Tally | None:
        """None if those rows take more than that."""
        size, digest, is_used = 0, 0, False
        for block in self._blocks:
            part = block.tally_without(site)
            size, digest = size + part.size_bytes, digest ^ part.digest
            is_used |= part.has_rows_at_site
            if size > most_bytes:
                return None
        return Tally(size, digest, is_used)

    def put(self, position: bytes, row: Row) -> None:
        at = bisect_right(self._floors, position) - 1
        block = self._blocks[at]
        block.rows[position] = row
        block.positions = block.labels = block.tallies = None
        if len(block.rows) > MAX_BLOCK_ROWS:
            self._split(at)

    def discard(self, position: bytes) -> bool:
        """Returns whether the shelf is now empty."""
        at = bisect_right(self._floors, position) - 1
        block = self._blocks[at]
        block.rows.pop(position, None)
        block.positions = block.labels = block.tallies = None
        if len(self._blocks) == 1:
            return not block.rows
        lower = max(at - 1, 0)
        first, second = self._blocks[lower], self._blocks[lower + 1]
        if not block.rows or len(first.rows) + len(second.rows) <= MAX_BLOCK_ROWS // 2:
            self._blocks[lower : lower + 2] = [Block(first.rows | second.rows)]
            del self._floors[lower + 1]
        return False

    def blocks_from(self, after: bytes | None, descending: bool) -> Iterator[Block]:
        """The block that `after` falls in, and those beyond it. Any write ends its validity."""
        if after is None:
            return reversed(self._blocks) if descending else iter(self._blocks)
        at = bisect_right(self._floors, after) - 1
        span = range(at, -1, -1) if descending else range(at, len(self._blocks))
        return map(self._blocks.__getitem__, span)

    def _split(self, at: int) -> None:
        block = self._blocks[at]
        positions = block.sorted_positions()
        middle = len(positions) // 2
        halves = positions[:middle], positions[middle:]
        self._blocks[at : at + 1] = [Block({p: block.rows[p] for p in half}) for half in halves]
        self._floors.insert(at + 1, positions[middle])
