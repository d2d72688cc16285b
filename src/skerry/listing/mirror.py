"""A site's own servers, shelved as an index shelves them, so that one search serves both.

It catches up with the store only when it is read, so a replica that nobody lists from does no
work, and a server that changed five times meanwhile is packed once.
"""

import asyncio
import math
from collections.abc import Iterator

from skerry.listing import deletions, polls, rows
from skerry.listing.arrivals import FROM_THE_START, Arrivals, Floors
from skerry.listing.deletions import Grave
from skerry.listing.index import Index
from skerry.listing.rounds import BOUND_S
from skerry.listing.search import Found, Searcher, Sought
from skerry.listing.shelf import EVERY_PROJECT
from skerry.listing.site_copy import SiteCopy, Update
from skerry.mapper import Homes
from skerry.models.hosts import Host
from skerry.models.servers import Server
from skerry.runtime.errors import Invalid, Unavailable

LOAD_ROWS_PER_TURN = 200
# Long enough for an election on machines that are short of CPU. A replica that has been without a
# leader for longer refuses at once.
SYNC_TIMEOUT_S = 4.0
# A reader shares no read that is older, however long ago its own request came.
SHARE_READ_FOR_S = 0.06


class Mirror:
    def __init__(self, homes: Homes, site_number: int) -> None:
        self.index = Index(homes.runtime.clock)
        self.copy = SiteCopy(site_number)
        self._homes, self._clock = homes, homes.runtime.clock
        self._searcher = Searcher(homes.runtime, self.index)
        self._is_loaded = False
        self._loading = asyncio.Lock()
        # When this replica applied its changes, for a poll that finds no index.
        self._applied, self._dated_revision = Arrivals(), FROM_THE_START
        homes.runtime.spawn(self._keep_dates(), "date this site's changes")
        # The store keeps a table's feed once it has been asked.
        homes.changes(Server, homes.local.revision)

    async def sync(self, since: float) -> float | None:
        """A time before which all that was acknowledged is now applied here. None without a quorum.

        A recent read that somebody else began after `since` serves as well as a new one.
        """
        now, shared = self._clock.monotonic(), self._homes.replica.synced_from
        if shared > max(since, now - SHARE_READ_FOR_S):
            return shared
        try:
            await self._homes.sync(SYNC_TIMEOUT_S)
        except Unavailable:
            return None
        return now

    async def refresh(self, since: float = math.inf) -> bool:
        """Make it hold all that was acknowledged before `since` or now. False without a quorum."""
        began_at = await self.sync(since)
        if began_at is None or not await self.catch_up():
            return False
        self.index.hold(self.copy, max(self.copy.as_of, began_at))
        return True

    async def search(self, sought: Sought, floors: Floors | None = None) -> Found:
        """Of the rows as they were last caught up. A poll needs its floors."""
        query, news = sought.query, None
        if floors and query.updated_at__gte is not None:
            news = polls.News(query.updated_at__gte, lambda _: floors, floors)
        found = await self._searcher.find(sought, news)
        site, copy = self._homes.site, self.copy
        why = (
            floors
            and query.with_deleted
            and polls.why_incomplete(copy, query.project, floors, site)
        )
        if why:
            raise Invalid(why)
        return found

    def read_hosts(self) -> dict[str, str]:
        hosts = self._homes.local.query(Host)
        return {host.name: host.status for host in hosts if host.status != "UP"}

    def floors(self, since: float) -> Floors:
        self._date()
        is_future = since > self._clock.monotonic()
        return polls.NOTHING_NEW if is_future else self._applied.floors(since, self.copy.revision)

    async def catch_up(self) -> bool:
        """Make it hold what this replica has applied, which may be stale. False if it could not."""
        if self._follow_feed():
            return True
        async with self._loading:
            return self._follow_feed() or await self._load()

    async def _keep_dates(self) -> None:
        while True:
            self._date()
            await asyncio.sleep(BOUND_S)

    def _date(self) -> None:
        if (revision := self._homes.local.revision) != self._dated_revision:
            self._applied.note(self._clock.monotonic(), self._dated_revision)
            self._dated_revision = revision

    def _follow_feed(self) -> bool:
        copy, local = self.copy, self._homes.local
        changed = self._changed_since(copy.revision) if self._is_loaded else None
        if changed is None:
            self._is_loaded = False
            return False
        packed = tuple(filter(None, changed.values()))
        gone = [server_id for server_id, row in changed.items() if row is None]
        graves = list(self._graves_after(copy.revision))[::-1] if gone else []
        if len(graves) < len(gone):
            copy.lose(EVERY_PROJECT, deletions.forgotten_revision(local))
        copy.revision = local.revision
        if changed:
            digest = copy.digest_after(packed, gone)
            self.index.change(copy, packed, gone, copy.revision, digest, graves)
        return True

    def _changed_since(self, revision: int) -> dict[bytes, rows.Row | None] | None:
        """Each changed server's row, or None for one that is gone, in order of revision."""
        changes = self._homes.changes(Server, revision)
        if changes is None:
            return None
        latest = {change.stored.key: change for change in changes}
        changed: dict[bytes, rows.Row | None] = {}
        for change in sorted(latest.values(), key=lambda change: change.revision):
            if server := change.after:
                changed[rows.id_bytes(server.id)] = rows.pack(server)
            elif server := change.before:
                changed[rows.id_bytes(server.id)] = None
        return changed

    def _graves_after(self, revision: int) -> Iterator[Grave]:
        return map(deletions.grave_of, deletions.recorded_after(self._homes.local, revision))

    async def _load(self) -> bool:
        """Read the tables in turns, and then the changes that were made meanwhile."""
        homes, local = self._homes, self._homes.local
        homes.runtime.counts["listing_mirror_loads"] += 1
        revision, cursor = local.revision, None
        graves: list[Grave] = []
        for grave in self._graves_after(FROM_THE_START):
            graves.append(grave)
            if len(graves) % LOAD_ROWS_PER_TURN == 0:
                await asyncio.sleep(0)
        table: dict[bytes, rows.Row | None] = {}
        while True:
            servers, cursor = local.query(Server).page(LOAD_ROWS_PER_TURN, cursor)
            table.update((rows.id_bytes(server.id), rows.pack(server)) for server in servers)
            if cursor is None:
                break
            await asyncio.sleep(0)
        if (changed := self._changed_since(revision)) is None:
            return False
        packed = sorted(filter(None, (table | changed).values()), key=lambda r: r[rows.REVISION])
        whole = Update(self.copy.number, local.revision, rows.digest_of(packed), 0, tuple(packed))
        whole.graves = tuple(reversed([*self._graves_after(revision), *graves]))
        whole.is_whole, whole.forgotten = True, deletions.forgotten_revision(local)
        self.index.install(self.copy, whole)
        self._is_loaded = True
        return True
