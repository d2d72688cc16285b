"""Reading a native shelf, and what readers have worked out about its blocks.

A block that is held never changes, so a shelf's `blocks()` are its rows at one moment.
"""

import math
import sys
from collections.abc import Callable, Generator
from typing import NamedTuple, TypeVar

from skerry.listing.rows import Row, unpack
from skerry.models.servers import Server
from skerry.native import Block, Shelf, take_rows

MAX_BLOCK_ROWS = 128
EVERY_PROJECT = b""
# No id has room for this number.
NO_SITE = 0x4000
# The largest revision or stamp that the native table takes.
LAST_NUMBER = 2**63 - 1
NO_ROWS = Shelf()

T = TypeVar("T")


class Sieve(NamedTuple):
    """It passes a row of any other site that reaches the stamp or the rank, or its site's floor."""

    without_site: int = NO_SITE
    stamp_ms: int = 0
    rank: float = -math.inf
    owed_after: dict[int, int] = {}  # noqa: RUF012 (it is only read)


def rows_of(source: Shelf | Block, without_site: int = NO_SITE) -> list[Row]:
    return take_rows(source, None, False, sys.maxsize, *Sieve(without_site))


def summary(block: Block, of: Callable[[list[Row]], T]) -> T:
    if of not in (known := block.known):
        known[of] = of(rows_of(block))
    return known[of]  # type: ignore[no-any-return]


def rows_by(block: Block, read: Callable[[Server], T]) -> Generator[None, None, dict[T, list[Row]]]:
    """An index of this block, made at its first use. It is long work, in steps of a row."""
    if read not in (known := block.known):
        found: dict[T, list[Row]] = {}
        for row in rows_of(block):
            found.setdefault(read(unpack(row)), []).append(row)
            yield None
        known[read] = found
    return known[read]  # type: ignore[no-any-return]
