"""An answer made of several reads, with one age that is true of all of them.

The first read goes on ageing while the others are made. If that takes it past the bound, it is too
late to name its sites, so the whole answer is read again.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from skerry.directory import Caller
from skerry.listing.clocks import at_most_ms
from skerry.listing.query import BOUND_MS, Freshness, Listed, ListQuery
from skerry.listing.site import SiteListing
from skerry.runtime import Clock
from skerry.runtime.errors import Unavailable

T = TypeVar("T")


class Scan:
    def __init__(self, listing: SiteListing, clock: Clock, caller: Caller) -> None:
        self._listing, self._clock, self._caller = listing, clock, caller
        self._unavailable: set[str] = set()
        # The age that each read had, and when. An exact read stays true of the time of the request.
        self._ages: list[tuple[int, float]] = []

    async def page(self, query: ListQuery) -> tuple[list[Listed], str | None]:
        """A page's servers, and the marker of the next."""
        page = await self._listing.page(self._caller, query)
        self._unavailable.update(page.freshness.unavailable_sites)
        if page.freshness.age_ms:
            self._ages.append((page.freshness.age_ms, self._clock.monotonic()))
        return [Listed(s, *page.age_of(s.id)) for s in page.servers], page.next_marker

    def note_unavailable(self, site: str) -> None:
        self._unavailable.add(site)

    @property
    def freshness(self) -> Freshness:
        now = self._clock.monotonic()
        ages = (age_ms + at_most_ms(now - at) for age_ms, at in self._ages)
        return Freshness(max(ages, default=0), BOUND_MS, tuple(sorted(self._unavailable)))


async def scan(
    listing: SiteListing, clock: Clock, caller: Caller, read: Callable[[Scan], Awaitable[T]]
) -> tuple[T, Freshness]:
    for _ in range(2):
        reads = Scan(listing, clock, caller)
        found = await read(reads)
        if (freshness := reads.freshness).age_ms <= BOUND_MS:
            return found, freshness
    raise Unavailable(
        f"Reading this list took so long that its first rows are over {BOUND_MS} ms old. "
        "Try again, or ask for less at once."
    )
