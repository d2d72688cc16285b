"""How old an answer from other homes may be."""

import math
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Any, Generic, TypeVar

import msgspec
from msgspec.structs import replace

from skerry.runtime.errors import Unavailable

# No answer is older than this, except for the sites that it names as unavailable.
BOUND_MS = 5000
# The runtime's clock is never slewed, and a crystal is off by 0.01% or so.
MAX_DRIFT = 0.002

Item = TypeVar("Item", covariant=True)
_ID = attrgetter("id")


class PastBound(Unavailable):
    """The page was in time when it was made. Another would name the sites that are now too old."""


class Freshness(msgspec.Struct, frozen=True):
    """Every change acknowledged more than `age_ms` ago is reflected, except at the sites named."""

    age_ms: int = 0
    bound_ms: int = BOUND_MS
    unavailable_sites: tuple[str, ...] = ()


class AgedPage(msgspec.Struct, Generic[Item], frozen=True):
    rows: Sequence[Item]
    freshness: Freshness
    # Set on every full page, as in Nova, so the page after it may be empty.
    cursor: str | None
    # From the id of a row on the page to its age, and whether its site is unavailable.
    age_of: Callable[[str], tuple[int, bool]] = lambda _: (0, False)
    # Some site's rows were not current even when contact ended, so any row may be there.
    is_blind: bool = False
    # From a row to the cursor of a page that is cut short there.
    cursor_after: Callable[[Any], str] = lambda row: row.id
    # The time of day to poll on from, if that may differ from this node's clock.
    wall: float | None = None
    # In an order in which rows move: a cursor that no row ever comes after.
    end: str | None = None
    # From a row's id. Rows that it maps to one value are all available, or all unavailable.
    source_of: Callable[[str], str] = str
    # The moment of this node's clock that the ages count back from, unless that is its return.
    dated_at: float | None = None

    def has_unavailable_row(self) -> bool:
        if not self.freshness.unavailable_sites:
            return False
        ids = list(map(_ID, self.rows))
        one_of_each = dict(zip(map(self.source_of, ids), ids, strict=True))
        return any(self.age_of(row_id)[1] for row_id in one_of_each.values())


def held_up(page: AgedPage[Item], waited_ms: int) -> AgedPage[Item]:
    """With a wait since it was made added to its ages. An exact row stays exact."""
    freshness = page.freshness
    if freshness.age_ms and freshness.age_ms + waited_ms > freshness.bound_ms:
        raise PastBound("This node was held up until the page was past its bound. Try again.")

    def age_of(row_id: str) -> tuple[int, bool]:
        age_ms, is_unavailable = page.age_of(row_id)
        return age_ms and age_ms + waited_ms, is_unavailable

    later = replace(freshness, age_ms=freshness.age_ms and freshness.age_ms + waited_ms)
    dated_at = None if page.dated_at is None else page.dated_at + waited_ms / 1000
    return replace(page, freshness=later, age_of=age_of, dated_at=dated_at)


def at_most_ms(seconds: float) -> int:
    """A span measured on one clock, rounded up so that it holds on any other."""
    return math.ceil((seconds + abs(seconds) * MAX_DRIFT) * 1000)


def some_of(sites: Sequence[str], most: int = 10) -> str:
    """For an error message."""
    return ", ".join(sites[:most]) + f" and {len(sites) - most} more" * (len(sites) > most)
