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
    """It was in time when it was read. Another read would name the sites that are now too old."""


class Age:
    """It was `ms` at the moment `dated_at` of this node's clock."""

    __slots__ = ("dated_at", "ms")

    def __init__(self, ms: int, dated_at: float) -> None:
        self.ms, self.dated_at = ms, dated_at

    def at(self, moment: float) -> int:
        """What is exact stays so, as it is true of a time within its request."""
        return self.ms and self.ms + at_most_ms(max(0.0, moment - self.dated_at))


class Freshness(msgspec.Struct, frozen=True):
    """Every change acknowledged more than `age_ms` ago is reflected, except at the sites named."""

    age_ms: int
    bound_ms: int = BOUND_MS
    unavailable_sites: tuple[str, ...] = ()
    # The moment of this node's clock that this age, and those of its rows, count back from.
    dated_at: float = 0.0

    def at(self, moment: float) -> "Freshness":
        age_ms = Age(self.age_ms, self.dated_at).at(moment)
        if self.age_ms <= self.bound_ms < age_ms:
            raise PastBound("This node was held up until the answer was past its bound. Try again.")
        return Freshness(age_ms, self.bound_ms, self.unavailable_sites, moment)


# Only for what its home has answered within the request.
EXACT = Freshness(0)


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

    def has_unavailable_row(self) -> bool:
        if not self.freshness.unavailable_sites:
            return False
        ids = list(map(_ID, self.rows))
        one_of_each = dict(zip(map(self.source_of, ids), ids, strict=True))
        return any(self.age_of(row_id)[1] for row_id in one_of_each.values())


def held_up(page: AgedPage[Item], until: float) -> AgedPage[Item]:
    """With its ages as they are at that moment."""
    waited_ms = at_most_ms(max(0.0, until - page.freshness.dated_at))

    def age_of(row_id: str) -> tuple[int, bool]:
        age_ms, is_unavailable = page.age_of(row_id)
        return age_ms and age_ms + waited_ms, is_unavailable

    return replace(page, freshness=page.freshness.at(until), age_of=age_of)


def read_since(began_at: float, unavailable_sites: tuple[str, ...]) -> Freshness:
    """Of exact reads at several sites, which together show no single moment."""
    return Freshness(1, BOUND_MS, unavailable_sites, began_at)


def at_most_ms(seconds: float) -> int:
    """A span measured on one clock, rounded up so that it holds on any other."""
    return math.ceil((seconds + abs(seconds) * MAX_DRIFT) * 1000)


def some_of(sites: Sequence[str], most: int = 10) -> str:
    """For an error message."""
    return ", ".join(sites[:most]) + f" and {len(sites) - most} more" * (len(sites) > most)
