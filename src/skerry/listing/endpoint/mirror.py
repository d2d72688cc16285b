"""A site's own servers, shelved as an index shelves them, so that one search serves both.

It catches up with the store only when it is read, and then shelves only the changes of the project
that is read. So a replica that nobody lists from does no work, a server that changed five times
meanwhile is framed once, and one that came and went is not framed at all.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from skerry.listing import deletions, rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.search import Found, Searcher, Sought
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import SiteCopy, Update
from skerry.listing.deletions import Grave
from skerry.listing.endpoint.unburied import Unburied
from skerry.listing.polling import polls
from skerry.listing.polling.arrivals import FROM_THE_START, Floors
from skerry.listing.query import ListQuery
from skerry.mapper import Homes
from skerry.mapper.homes import StoredChange
from skerry.models.deletions import Deletion
from skerry.models.hosts import Host
from skerry.models.servers import Server, Shape
from skerry.runtime.errors import Invalid, Unavailable

LOAD_ROWS_PER_TURN = 200
HOSTS_PER_TURN, HOSTS_REST_S = 64, 0.001
# Long enough for an election on machines that are short of CPU. A replica that has been without a
# leader for longer refuses at once.
SYNC_TIMEOUT_S = 4.0
# A reader shares no read that is older, however long ago its own request came.
SHARE_READ_FOR_S = 0.06

T = TypeVar("T")


class Mirror:
    def __init__(self, homes: Homes, site_number: int) -> None:
        self.index = Index(homes.runtime.clock, is_mirror=True)
        self.copy = SiteCopy(site_number)
        self._homes, self._clock = homes, homes.runtime.clock
        self._searcher = Searcher(homes.runtime, self.index)
        self._is_loaded = False
        # By project and key, the latest changes that are not on the shelves yet.
        self._waiting: defaultdict[str, dict[bytes, StoredChange]] = defaultdict(dict)
        # How far the feed has been read. The copy's own revision moves only when every project's
        # changes are shelved, with their graves, and only then may it be pushed or pulled.
        self._followed = 0
        # A worker publishes nothing, so it may have one project's graves before another's.
        commons = homes.runtime.commons
        self._unburied = Unburied(self.copy, commons.rows) if commons else None
        # Up to which revision every deletion has its grave; or has that, or is unburied.
        self._buried = self._sorted = FROM_THE_START
        self._loading = asyncio.Lock()
        # The store keeps a table's feed once it has been asked.
        homes.changes(Server, homes.local.revision)

    async def sync(self, since: float) -> float | None:
        """A time before which all that was acknowledged is now applied here. None without a quorum.

        A recent read that somebody else began after `since` serves as well as a new one. A site
        that stores nothing vouches for no row, as it could not have marked a dead host's. Nor does
        one that has yet to account for its hosts after a break.
        """
        now, shared = self._clock.monotonic(), self._homes.replica.synced_from
        replica = self._homes.replica
        try:
            if shared <= max(since, now - SHARE_READ_FOR_S):
                await self._homes.sync(SYNC_TIMEOUT_S)
                shared = now
            if replica.is_in_doubt:
                await self._homes.outwait_doubt(now + SYNC_TIMEOUT_S - self._clock.monotonic())
        except Unavailable:
            return None
        return None if replica.has_stalled or replica.is_in_doubt else shared

    async def refresh(self, since: float = math.inf, query: ListQuery | None = None) -> bool:
        """Make it hold all that was acknowledged before `since` or now. False without a quorum.

        With a query, only what that may list.
        """
        began_at = await self.sync(since)
        if began_at is None:
            return False
        if query and query.with_deleted and query.project_id and self._unburied:
            await self._catch_up_with_graves(query.project_id, self._unburied)
            return True
        project_id = query.project_id if query and not query.with_deleted else None
        await self.catch_up(project_id)
        if project_id is None:
            self.index.hold(self.copy, max(self.copy.as_of, began_at))
        return True

    async def search(self, sought: Sought, floors: Floors | None = None) -> Found:
        """Of the rows as they were last caught up. A poll needs its floors."""
        query, news = sought.query, None
        if floors and query.updated_at__gte is not None:
            news = polls.News.by_revision(query.updated_at__gte, floors)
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

    async def read_hosts(self) -> tuple[dict[str, str], Shape | None]:
        """The status of each that is not up, and what is free on the one with most free cores."""
        statuses, most, emptiest, cursor = {}, 0, None, None
        while True:
            hosts, cursor = self._homes.local.query(Host).page(HOSTS_PER_TURN, cursor)
            for host in hosts:
                if (status := host.status) != "UP":
                    statuses[host.name] = status
                elif (cores := host.capacity.vcpus - host.used.vcpus) > most:
                    most, emptiest = cores, host
            if cursor is None:
                return statuses, emptiest.free if emptiest else None
            await asyncio.sleep(HOSTS_REST_S)

    async def catch_up(self, project_id: str | None = None) -> None:
        """Make it hold what this replica has applied, which may be stale."""
        if project_id is None:
            async with self._loading:
                self._shelve_all(await self._level(lambda: self._buried, deletions.grave_of))
            return
        if not self._follow_feed():
            async with self._loading:
                await self._follow_or_load()
        self._shelve(self._waiting.pop(project_id, {}).values(), ())

    async def _catch_up_with_graves(self, project_id: str, unburied: Unburied) -> None:
        async with self._loading:
            newer = await self._level(lambda: self._sorted, lambda deletion: deletion)
            self._note_losses(len(newer))
            unburied.add(newer)
            self._sorted = self._followed
            self._shelve(self._waiting.pop(project_id, {}).values(), ())
            self._shelve((), unburied.take(project_id))

    async def _level(self, after: Callable[[], int], make: Callable[[Deletion], T]) -> list[T]:
        """Reads the feed to its end, and returns the deletions up to there."""
        while True:
            await self._follow_or_load()
            made = await self._read_deletions(after(), make, self._follow_feed)
            if self._follow_feed():
                return made

    async def _follow_or_load(self) -> None:
        """A load is repeated only if the replica has installed a snapshot, or stood still."""
        while not self._follow_feed():
            await self._load()

    def _note_losses(self, deletions_read: int) -> None:
        if deletions_read >= deletions.MAX_KEPT:
            self.copy.lose(EVERY_PROJECT, deletions.forgotten_revision(self._homes.local))

    def _note_buried(self, revision: int) -> None:
        self._buried = self._sorted = revision
        if self._unburied:
            self._unburied.clear()

    def _follow_feed(self) -> bool:
        copy, waiting, head_of = self.copy, self._waiting, rows.head_of
        changes = self._homes.stored_changes(Server, self._followed) if self._is_loaded else None
        if changes is None:
            self._is_loaded = False
            return False
        for change in changes:
            if change.after:
                waiting[head_of(change.after).project_id][change.key] = change
            elif copy.get(rows.id_bytes((head := head_of(change.before)).id)):
                waiting[head.project_id][change.key] = change
            elif waiting[head.project_id].pop(change.key, None) and not waiting[head.project_id]:
                del waiting[head.project_id]
        self._followed = self._homes.local.revision
        return True

    def _shelve_all(self, graves: list[Grave]) -> None:
        copy, since = self.copy, self.copy.revision
        if since == self._buried == self._followed:
            return
        changes = [change for waiting in self._waiting.values() for change in waiting.values()]
        self._note_losses(len(graves))
        self._shelve(changes, graves)
        self._waiting.clear()
        copy.revision = self._followed
        self._note_buried(self._followed)

    def _shelve(self, changes: Iterable[StoredChange], graves: Sequence[Grave]) -> None:
        packed, gone = [], []
        for change in changes:
            if change.after:
                packed.append(rows.framed(change.after))
            else:
                gone.append(rows.id_bytes(rows.head_of(change.before).id))
        if packed or gone or graves:
            self.index.change(self.copy, tuple(packed), tuple(gone), graves)

    async def _read_deletions(
        self, revision: int, make: Callable[[Deletion], T], each_turn: Callable[[], object]
    ) -> list[T]:
        """Oldest first, up to the moment at which it returns."""
        local, made = self._homes.local, list[T]()
        while revision != local.revision:
            after, revision, newer = revision, local.revision, list[T]()
            for deletion in deletions.recorded_after(local, after):
                newer.append(make(deletion))
                if len(newer) % LOAD_ROWS_PER_TURN == 0:
                    await asyncio.sleep(0)
                    each_turn()
            made += reversed(newer)
        return made

    async def _load(self) -> None:
        """Read the tables in turns, and then apply the changes that were made meanwhile.

        It collects those at every turn, as a full process takes longer than the feed reaches back.
        """
        homes, local = self._homes, self._homes.local
        homes.runtime.counts["listing_mirror_loads"] += 1
        revision, cursor, changes = local.revision, None, dict[bytes, StoredChange]()
        table: dict[bytes, rows.Row] = {}

        def collect() -> bool:
            nonlocal revision
            if (newer := homes.stored_changes(Server, revision)) is not None:
                changes.update((change.key, change) for change in newer)
                revision = local.revision
            return newer is not None

        while True:
            servers, cursor = local.query(Server).page(LOAD_ROWS_PER_TURN, cursor)
            for server in servers:
                # As it is stored, since the feed's rows are, and replicas must agree.
                table[Server.schema.key_of(server)] = rows.framed(
                    local.row(Server, server.id) or b""
                )
            if cursor is None:
                break
            await asyncio.sleep(0)
            collect()
        graves: list[Grave] = []
        if not self._unburied:
            graves = await self._read_deletions(FROM_THE_START, deletions.grave_of, collect)
        if not collect():
            return
        for change in changes.values():
            table[change.key] = rows.framed(change.after) if change.after else b""
        packed = tuple(filter(None, table.values()))
        whole = Update(self.copy.number, local.revision, rows.digest_of(packed), 0, packed)
        whole.graves = tuple(graves)
        whole.is_whole, whole.forgotten = True, deletions.forgotten_revision(local)
        self.index.install(self.copy, whole)
        self._waiting.clear()
        self._note_buried(FROM_THE_START if self._unburied else local.revision)
        self._is_loaded, self._followed = True, local.revision
