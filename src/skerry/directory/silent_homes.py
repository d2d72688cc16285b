"""While a home is silent, other groups read its log at its trustees.

It may have died just after an answer, before its feed ran. A trustee can hold changes back, but can
show only what the home has marked as confirmed (`marks.py`).
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

import msgspec

from skerry.directory import log, marks
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.log import Cursor
from skerry.directory.nearby import abandon
from skerry.directory.permits import Permits
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.directory import Mark, OwnEntry
from skerry.net.rpc import any_node
from skerry.net.topology import Group
from skerry.recovery.deposits.quorums import MOST_TO_STORE, MOST_TRUSTEES, seated
from skerry.recovery.deposits.seals import Digest
from skerry.recovery.deposits.service import likely_trustees
from skerry.recovery.deposits.trustee import deposited, first_page, held_for
from skerry.runtime.errors import Overloaded, SkerryError

ASK_EVERY_S = 0.5
CALLS_A_TRUSTEE_PER_S = 100
"""From all sites together, and as many from all regions. A larger fleet asks less often."""
HOMES_PER_S = 6
"""A cut group hears no home at all."""
FEW_HOMES = 3
"""If more are silent, this group is cut off or the fleet is late, and no permit is given back."""
PATIENCE_S, PATIENCE_TRIPS = 0.25, 4
"""For a site's answer over a new link. After that it counts as silent."""


class _Page(msgspec.Struct, frozen=True, array_like=True):
    trustees: tuple[str, ...]
    """As that site believes them to be."""
    mark: Mark | None = None
    """None if it has nothing that the cursor lacks."""
    entries: list[OwnEntry] = []


# It takes a cursor, and the last sequence of the page before.
_READ = Procedure[tuple[Cursor, int], _Page]("directory.read_deposit", tuple[Cursor, int], _Page)


class SilentHomes:
    def __init__(self, homes: Homes, copy: Copy, permits: Permits) -> None:
        self._homes, self._copy, self._permits = homes, copy, permits
        self._now = homes.runtime.clock.monotonic
        self._is_site = homes.topology.group(homes.group).kind == "site"
        # By home: each site that has promptly answered its last question, and whom it named.
        self._heard = defaultdict[str, dict[str, tuple[str, ...]]](dict)
        if self._is_site:
            homes.serve_read(_READ, self._page, any_node)

    async def read_while(
        self, silent: Callable[[], list[Group]], is_fed: Callable[[], bool]
    ) -> None:
        """Ask the trustees of each silent home in turn, until there is none.

        A site that `is_fed` leaves that to the regions.
        """
        topology, runtime = self._homes.topology, self._homes.runtime
        asking, turns = dict[tuple[str, str], asyncio.Task[None]](), dict[str, float]()
        try:
            while unheard := silent():
                askers = len(topology.served_sites() if self._is_site else topology.regions())
                every_s = max(askers / CALLS_A_TRUSTEE_PER_S, len(unheard) / HOMES_PER_S)
                runtime.random.shuffle(unheard)  # The permits may not reach to the last.
                for home in () if is_fed() else unheard:
                    turn = turns[home.name] if home.name in turns else runtime.random.random()
                    is_due, turns[home.name] = divmod(turn + ASK_EVERY_S / every_s, 1)
                    for site in self._sites_to_ask(home) if is_due else ():
                        is_free = (pair := (home.name, site)) not in asking or asking[pair].done()
                        if is_free and self._permits.take(of_sites=True):
                            ask = self._ask(home, site, len(unheard) <= FEW_HOMES)
                            asking[pair] = runtime.spawn(ask, "read a silent home's log")
                await asyncio.sleep(ASK_EVERY_S)
        finally:
            abandon(asking.values())
            self._heard.clear()

    def _sites_to_ask(self, home: Group) -> list[str]:
        """The home passes over a silent site, so the next few are tried if too few have a copy."""
        likely, chance = (
            likely_trustees(self._homes.topology, home.name),
            self._homes.runtime.random,
        )
        heard, rest = self._heard[home.name], likely[MOST_TRUSTEES:]
        named = {site for sites in heard.values() for site in sites}
        sites = sorted(filter(self._homes.topology.find, {*likely[:MOST_TRUSTEES], *named}))
        if heard and sum(map(bool, heard.values())) < MOST_TO_STORE:
            sites += chance.sample(rest, min(len(rest), MOST_TO_STORE))
        return chance.sample(sites, len(sites))  # The permits may not reach to the last.

    async def _ask(self, home: Group, site: str, is_refunded: bool) -> None:
        homes, began_at = self._homes, self._now()
        cursor = Cursor.at(homes.local, home.number)
        self._heard[home.name].pop(site, None)
        with suppress(SkerryError):
            try:
                page = await homes.read(site, _READ, (cursor, 0), STEP_TIMEOUT_S)
            except Overloaded:
                return
            except SkerryError:
                page = _Page(())
            self._heard[home.name][site] = seated(page.trustees[:MOST_TRUSTEES])
            trip_s = homes.topology.round_trip_ms(homes.group, site) / 1000
            if is_refunded and self._now() - began_at < PATIENCE_S + PATIENCE_TRIPS * trip_s:
                self._permits.give_back(of_sites=True)
            if page.mark and marks.is_genuine(homes, page.mark, home):
                await self._take(site, cursor, page.mark, page)

    async def _take(self, site: str, cursor: Cursor, mark: Mark, page: _Page) -> None:
        """Nothing, unless the site gives exactly the tail that the mark describes."""
        homes, entries, digest = self._homes, list[OwnEntry](), Digest()
        signed = Digest(*marks.tail_for(mark, cursor).digest)
        while True:
            entries += page.entries
            digest = digest.after(marks.rows_of(page.entries))
            is_needed = log.position(homes.local, mark.origin).settled < mark.through
            if digest.size >= signed.size or not (page.entries and is_needed):
                break
            asked = cursor, entries[-1].sequence
            page = await homes.read(site, _READ, asked, 3 * STEP_TIMEOUT_S)
        if digest.has_same_rows(signed):
            entries.sort(key=lambda each: each.sequence)
            await marks.take(homes, self._copy, mark, entries, cursor=cursor)

    def _page(self, reader: Reader, asked: tuple[Cursor, int]) -> _Page:
        (cursor, after), topology = asked, self._homes.topology
        if (home := topology.region_by_number(cursor.origin)) is None:
            return _Page(())
        head, rows = held_for(reader, home.name), deposited(reader, home.name)
        trustees, mark = head.trustees or head.sealed_for, rows.get(Mark, home.number)
        if not (mark and mark.proof and mark.through > cursor.settled):
            return _Page(trustees)
        after = max(after, marks.tail_for(mark, cursor).since)
        entries = rows.query(OwnEntry).where(sequence__gt=after, sequence__lte=mark.through)
        page = first_page(islice(entries, log.MAX_BATCH_ENTRIES), log.size_of)
        return _Page(trustees, mark, page)
