"""Listings by time of change. What one poll leaves out its client never asks for again.

A poll asks for the time at which the last one was sent, less the bound. If that one did not name a
site, it had all that the site had committed by that time, so whatever it lacked reached every index
later. A row is therefore listed if it *arrived* since then, as well as if it was stamped since.

If that one named the site, other nodes may have had the missing changes for long. Votes say
which sites any poll may have left out since then, and from which revision (see `omissions.py`).
"""

import math
from collections.abc import Callable, Collection, Container
from typing import NamedTuple

from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import EVERY_PROJECT, LAST_NUMBER, Sieve
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.polling.arrivals import FROM_THE_START, Floors, Revisions
from skerry.listing.protocol import Retirements
from skerry.runtime import Clock

# For so long after a doubt arose, a poll that a silent node might yet save gets 503, and not 400.
DOUBT_S = 120.0
# For a time that is still to come.
NOTHING_NEW = Floors(LAST_NUMBER, LAST_NUMBER)

_START_OVER = "Not every change can be listed, so list all the servers, and poll on from there."
SITE_RETIRED = f"Since that time a site was retired, with any servers there. {_START_OVER}"
FORGOTTEN = f"What polls have left out since that time is no longer known. {_START_OVER}"


class Debt(NamedTuple):
    """What earlier polls may have lacked."""

    # Whatever has arrived since this time, by this node's clock,
    since: float
    # and these sites' changes after these revisions. None if that may be anything.
    left_out: Revisions | None


class News(NamedTuple):
    """Which rows a poll lists: by their stamp, by their rank, or as their site is owed."""

    stamp_ms: int
    # Of the living and of the deleted. See `Index.rank_of`.
    ranks: tuple[float, float]
    # Of each too: by site, the revision after which its rows are listed.
    owed: tuple[Revisions, Revisions] = {}, {}

    @classmethod
    def by_revision(cls, stamp_ms: int, floors: Floors) -> "News":
        return cls(stamp_ms, (floors.living + 1, floors.deleted + 1))

    def sieves(self, without_site: int) -> list[Sieve]:
        stamp_ms, sides = min(self.stamp_ms, LAST_NUMBER), zip(self.ranks, self.owed, strict=True)
        return [Sieve(without_site, stamp_ms, rank, owed) for rank, owed in sides]


def last_loss(copy: SiteCopy, project: bytes) -> int:
    losses = copy.losses
    return max(losses.get(project, 0), losses.get(EVERY_PROJECT, 0)) if project else copy.forgotten


def why_incomplete(copy: SiteCopy, project: bytes, floors: Floors, site_name: str) -> str | None:
    if last_loss(copy, project) > max(floors.deleted, 0):
        when = "Since" if floors.deleted > 0 else "Perhaps since"
        return (
            f"{when} that time {site_name} was restored, or deleted more than is kept. "
            f"{_START_OVER}"
        )
    return None


class Poll:
    """Where one poll begins in each of an index's copies."""

    def __init__(self, index: Index, now: float, debt: Debt, named: Collection[int]) -> None:
        """Those `named` are sure to be named again, so their rows would only be UNKNOWN again."""
        self._index, self._is_future, self.debt = index, debt.since > now, debt
        self._named = set(named)
        if debt.left_out and named:
            # Nothing more has come of most of those.
            copies, owed = index.copies, debt.left_out
            same = [n for n in named if n in copies and owed.get(n, -1) >= copies[n].revision]
            self.debt = Debt(debt.since, {n: owed[n] for n in owed.keys() - same})

    def floors(self, site: int) -> Floors:
        """A site that was left out is listed whole once it is back, so no row stays UNKNOWN."""
        if self._is_future:
            return NOTHING_NEW
        left_out = self.debt.left_out
        if left_out is None or site not in self._index.copies:
            return Floors(FROM_THE_START, FROM_THE_START)
        floor = self._arrived(site)
        if site not in left_out:
            return Floors(floor, floor)
        floor = min(floor, left_out[site])
        return Floors(floor if site in self._named else FROM_THE_START, floor)

    def news(self, stamp_ms: int) -> News:
        since, left_out = self.debt
        if left_out is None and not self._is_future:
            since = -math.inf
        owed = {} if self._is_future else left_out or {}
        living = dict.fromkeys(owed, FROM_THE_START) | {
            n: owed[n] for n in owed.keys() & self._named
        }
        return News(stamp_ms, (since, since), (living, owed))

    def losses(self, project: bytes, sites: dict[int, str]) -> Revisions:
        """The sites of which some deletion may be missing, each with the latest such."""
        (since, left_out), copies = self.debt, self._index.copies
        if left_out is None or since <= self._index.lost_at(project):
            left_out = dict.fromkeys(copies, 0)
        doubted = (n for n, at in left_out.items() if n in copies and copies[n].forgotten > at)
        return {
            site: last_loss(copies[site], project)
            for site in sorted(filter(sites.__contains__, doubted))
            if last_loss(copies[site], project)
            and why_incomplete(copies[site], project, self.floors(site), sites[site])
        }

    def why_incomplete(self, project: bytes, sites: dict[int, str]) -> str | None:
        for site in self.losses(project, sites):
            return why_incomplete(self._index.copies[site], project, self.floors(site), sites[site])
        return None

    def _arrived(self, site: int) -> int:
        copy = self._index.copies[site]
        return copy.arrivals.floor(self.debt.since, copy.revision)


class Polls:
    """An index node's part."""

    def __init__(self, index: Index, clock: Clock, unheld: Callable[[], list[int]]) -> None:
        self._index, self._now, self._unheld = index, clock.monotonic, unheld
        # No earlier than each site's retirement.
        self._retired_at: dict[int, float] = {}
        self._seen_retiring: set[int] = set()

    def older_than(self, age_s: float, sites: Container[int], project: bytes) -> Revisions:
        """Those of the sites of which the project's rows are older, each with its revision."""
        index, copies, oldest = self._index, self._index.copies, self._now() - age_s
        found = {n: copies[n].revision for n in index.older_than(oldest) if n in sites}
        for site in filter(sites.__contains__, index.partial):
            found.pop(site, None)
            if (mark := copies[site].of_project(project)).as_of < oldest:
                found[site] = mark.revision
        return found | dict.fromkeys(filter(sites.__contains__, self._unheld()), FROM_THE_START)

    def why_retired(self, debt: Debt) -> str | None:
        """A poll that left a site out may have come from a node that had not heard of that."""
        since, left_out = debt
        if since <= max(self._retired_at.values(), default=-math.inf):
            return SITE_RETIRED
        if left_out is None:
            return FORGOTTEN if self._retired_at else None
        return SITE_RETIRED if left_out.keys() & self._retired_at.keys() else None

    def note_retired(self, site: int) -> None:
        self._retired_at.setdefault(site, self._now())
        if site in self._index.copies:
            self._seen_retiring.add(site)

    def retired_s(self) -> dict[int, float]:
        return {site: self._now() - at for site, at in self._retired_at.items()}

    def take_retirements(self, told: Retirements) -> None:
        now = self._now()
        for site, age_s in told.retired_s.items():
            if site in self._retired_at and site not in self._seen_retiring:
                self._retired_at[site] = min(self._retired_at[site], now - age_s)
