"""Listings by time of change. What one poll leaves out its client never asks for again.

A poll asks for the time at which the last one was sent, less the bound. If that one did not name a
site, it had all that the site had committed by that time, so whatever it lacked reached every index
later. A row is therefore listed if it *arrived* since then, as well as if it was stamped since.

If that one named the site, other nodes may have had the missing changes for long. So a node tells
its peers of each outage in which it has answered polls, and they list those changes again.
`untold.py` sees to it that a restart loses none of that.
"""

import math
from collections.abc import Callable
from functools import cached_property, partial
from itertools import compress

from skerry.listing import rows
from skerry.listing.arrivals import FROM_THE_START, Floors, Outage, joined
from skerry.listing.index import Index
from skerry.listing.protocol import Omissions
from skerry.listing.rounds import BOUND_S, DOUBTED_S
from skerry.listing.shelf import EVERY_PROJECT, Block
from skerry.listing.site_copy import SiteCopy
from skerry.runtime import Clock

MAX_OUTAGES_TO_TELL = 4096
# A block forgets what polls listed only now and then, as its next may be from a little earlier.
SETTLE_MS = 10_000
# For a time that is still to come.
NOTHING_NEW = Floors(2**63, 2**63)

_START_OVER = "Not every change can be listed, so list all the servers, and poll on from there."
SITE_RETIRED = f"Since that time a site was retired, with any servers there. {_START_OVER}"


class News(dict[bytes, bytes]):
    """Which rows a poll lists. By a row's site, the revision that it must be after."""

    def __init__(
        self,
        stamp_ms: int,
        floors_of: Callable[[int], tuple[int, int]],
        rank: tuple[float, float] | None,
        is_of_deleted: bool = False,
    ) -> None:
        """A poll of a higher `rank` has no lower floors, for the living and for the deleted."""
        self._stamp_ms, self._floors_of, self._rank = stamp_ms, floors_of, rank
        self._side = int(is_of_deleted)

    def __bool__(self) -> bool:
        return True

    def __missing__(self, site: bytes) -> bytes:
        floor = self._floors_of(int.from_bytes(site) & 0x7FFF)[self._side]
        self[site] = b"" if floor == FROM_THE_START else floor.to_bytes(8)
        return self[site]

    @cached_property
    def of_deleted(self) -> "News":
        return News(self._stamp_ms, self._floors_of, self._rank, is_of_deleted=True)

    def has(self, row: rows.Row) -> bool:
        is_late = row[rows.REVISION] > self[row[rows.SITE]]
        return is_late or rows.stamps_of([row])[0] >= self._stamp_ms

    def among(self, block: Block) -> set[rows.Row]:
        """It reads only the rows that an earlier poll listed, and those written since."""
        rank, (calm_rank, calm_ms) = self._rank and self._rank[self._side], block.calm_since
        held, stirred = block.rows, block.stirred
        if stirred is None or rank is None or rank < calm_rank or self._stamp_ms < calm_ms:
            stirred = None
        elif not stirred:
            return set()
        positions = held.keys() if stirred is None else stirred
        found = {p for p in positions if (row := held[p])[rows.REVISION] > self[row[rows.SITE]]}
        if others := list(positions - found):
            stamps = rows.stamps_of(list(map(held.__getitem__, others)))
            found.update(compress(others, map(self._stamp_ms.__le__, stamps)))
        if rank is not None and (stirred is None or self._stamp_ms > calm_ms + SETTLE_MS):
            block.calm_since, block.stirred = (rank, self._stamp_ms), found
        return set(map(held.__getitem__, found))


def why_incomplete(copy: SiteCopy, project: bytes, floors: Floors, site_name: str) -> str | None:
    losses = copy.losses
    lost = max(losses.get(project, 0), losses.get(EVERY_PROJECT, 0)) if project else copy.forgotten
    if lost > max(floors.deleted, 0):
        return (
            f"Since that time {site_name} was restored, or deleted more than is kept. {_START_OVER}"
        )
    return None


class Polls:
    """An index node's part."""

    def __init__(self, index: Index, clock: Clock) -> None:
        self._index, self._now = index, clock.monotonic
        self._started_at = self._now()
        # By site and start, least recently extended first.
        self._to_tell: dict[tuple[int, float], Outage] = {}
        # By site and revision, those that were told before this node had a copy.
        self._waiting: dict[tuple[int, int], Outage] = {}
        # No earlier than each site's retirement.
        self._retired_at: dict[int, float] = {}
        self._seen_retiring: set[int] = set()

    def news(self, stamp_ms: int, since: float, asker: int) -> News:
        copies, now = self._index.copies, self._now()
        is_any_in_doubt = any(
            now - BOUND_S <= at < now - DOUBTED_S for at in self._index.watermarks.values()
        )
        if since <= self._index.stirred_at or since > now or is_any_in_doubt or self._is_out(asker):
            return News(stamp_ms, partial(self.floors, since=since, asker=asker), None)

        def calm_floors(site: int) -> tuple[int, int]:
            copy = copies.get(site)
            return (copy.arrivals.floor(since, copy.revision) if copy else FROM_THE_START,) * 2

        return News(stamp_ms, calm_floors, (since, since))

    def floors(self, site: int, since: float, asker: int | None = None) -> Floors:
        """A site that is out here is listed whole unless the asker is sure to name it.

        The asker never names its own, and may not name one that is still within the bound.
        """
        copy, now = self._index.copies.get(site), self._now()
        if since > now:
            return NOTHING_NEW
        if copy is None:
            return Floors(FROM_THE_START, FROM_THE_START)
        is_out = self._is_out(site)
        floors = copy.arrivals.floors(since, copy.revision, is_available=not is_out)
        if is_out and (site == asker or copy.as_of >= now - BOUND_S):
            return floors._replace(living=FROM_THE_START)
        return floors

    def _is_out(self, site: int) -> bool:
        return self._index.watermarks.get(site, -math.inf) < self._now() - DOUBTED_S

    def why_incomplete(
        self, project: bytes, since: float, sites: dict[int, str], is_of_all: bool
    ) -> str | None:
        """Why some deletion may be missing."""
        if is_of_all and since <= max(self._retired_at.values(), default=-math.inf):
            return SITE_RETIRED
        copies = self._index.copies
        for site in sites.keys() & copies.keys() if since <= self._index.stirred_at else ():
            if why := why_incomplete(copies[site], project, self.floors(site, since), sites[site]):
                return why
        return None

    def note_retired(self, site: int) -> None:
        self._retired_at.setdefault(site, self._now())
        if site in self._index.copies:
            self._seen_retiring.add(site)

    def note_answer_without(self, site: int, as_of: float | None) -> int:
        """A poll lacks that site's changes since that time, or all. Returns the revision it has."""
        began, revision = self._started_at, FROM_THE_START
        if as_of is not None and (copy := self._index.copies.get(site)):
            began, revision = as_of, copy.arrivals.floor(as_of + DOUBTED_S, copy.oldest().revision)
        self._to_tell.pop((site, began), None)
        self._to_tell[site, began] = Outage(began, self._now(), revision)
        if len(self._to_tell) > MAX_OUTAGES_TO_TELL:
            del self._to_tell[next(iter(self._to_tell))]
        return revision

    def outages_since(self, since: float) -> list[tuple[int, Outage]]:
        outages = []
        for (site, _), outage in reversed(self._to_tell.items()):
            if outage.ended < since:
                break
            outages.append((site, outage))
        return outages

    def retired_s(self) -> dict[int, float]:
        return {site: self._now() - at for site, at in self._retired_at.items()}

    def take_outage(self, site: int, outage: Outage) -> None:
        copy, now = self._index.copies.get(site), self._now()
        if copy is None:
            earlier = self._waiting.get((site, outage.revision), outage)
            self._waiting[site, outage.revision] = joined(earlier, outage)
            return
        # A copy that is as far behind will have an outage of its own.
        is_as_far_behind = copy.revision <= outage.revision and copy.as_of < now - DOUBTED_S
        if not (is_as_far_behind or copy.arrivals.covers(outage)):
            # Until now, as this node may have answered those polls' successors already.
            self._index.note_outage(copy, Outage(outage.began, now, outage.revision))

    def take_waiting_outages(self) -> None:
        for key in [key for key in self._waiting if key[0] in self._index.copies]:
            self.take_outage(key[0], self._waiting.pop(key))

    def take_omissions(self, omissions: Omissions) -> None:
        now = self._now()
        for site, ages in omissions.outages:
            self.take_outage(site, ages.to_times(now))
        for site, age_s in omissions.retired_s.items():
            if site in self._retired_at and site not in self._seen_retiring:
                self._retired_at[site] = min(self._retired_at[site], now - age_s)
