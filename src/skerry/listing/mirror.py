"""A site's own servers, shelved as an index shelves them, so that one search serves both.

It catches up with the store only when it is read, so a replica that nobody lists from does no
work, and a server that changed five times meanwhile is packed once.
"""

import asyncio
import math

from skerry.listing import rows
from skerry.listing.filters import Filters
from skerry.listing.index import Index, SiteCopy, Update
from skerry.listing.own_changes import sync
from skerry.listing.query import ListQuery
from skerry.listing.search import Found, Searcher
from skerry.mapper import Homes
from skerry.models.servers import Server
from skerry.runtime.errors import Unavailable

LOAD_ROWS_PER_TURN = 200
# The first of these that the store's feed reaches back to.
RECALLED_REVISIONS = (1000, 250, 60, 15)


class Mirror:
    def __init__(self, homes: Homes, site_number: int) -> None:
        self.index = Index(homes.runtime.clock)
        self.copy = SiteCopy(site_number)
        self._homes, self._clock = homes, homes.runtime.clock
        self._searcher = Searcher(homes.runtime, self.index)
        self._is_loaded = False
        self._loading = asyncio.Lock()
        # The store keeps a table's feed once it has been asked.
        homes.changes(Server, homes.local.revision)

    async def refresh(self, since: float = math.inf) -> bool:
        """Make it hold all that was acknowledged before `since` or now. False without a quorum."""
        try:
            began_at = await sync(self._homes, since)
            await self.catch_up()
        except Unavailable:
            return False
        self.index.hold(self.copy, max(self.copy.as_of, began_at))
        return True

    async def search(
        self, query: ListQuery, filters: Filters, after: bytes | None, since: float = math.inf
    ) -> Found | None:
        """This site's linearizable rows, or None if it has no quorum."""
        if not await self.refresh(since):
            return None
        search = await self._searcher.prepare(query, filters)
        return await search.run(after, query.limit)

    async def catch_up(self) -> None:
        """Make it hold what this replica has applied, which may be stale."""
        if not self._follow_feed():
            async with self._loading:
                if not self._follow_feed():
                    await self._load()

    def _follow_feed(self) -> bool:
        changed = self._changed_since(self.copy.revision) if self._is_loaded else None
        if changed is None:
            self._is_loaded = False
            return False
        self.copy.revision = self._homes.local.revision
        if changed:
            self._change(changed)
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

    def _change(self, changed: dict[bytes, rows.Row | None]) -> None:
        packed = tuple(row for row in changed.values() if row)
        gone = [server_id for server_id, row in changed.items() if row is None]
        digest = self.copy.digest_after(packed, gone)
        self.index.change(self.copy, packed, gone, self.copy.revision, digest)

    async def _load(self) -> None:
        """Read the table in turns, and then the changes that were made meanwhile."""
        homes = self._homes
        homes.runtime.counts["listing_mirror_loads"] += 1
        revision, cursor = homes.local.revision, None
        table: dict[bytes, rows.Row | None] = {}
        while True:
            servers, cursor = homes.local.query(Server).page(LOAD_ROWS_PER_TURN, cursor)
            table.update((rows.id_bytes(server.id), rows.pack(server)) for server in servers)
            if cursor is None:
                break
            await asyncio.sleep(0)
        changed = self._changed_since(revision)
        if changed is None:
            raise Unavailable(f"{homes.rpc.name} is reloading its servers. Try again.")
        packed = sorted(filter(None, (table | changed).values()), key=lambda r: r[rows.REVISION])
        digest = SiteCopy(self.copy.number).digest_after(tuple(packed), [])
        gone = self._lately_gone()
        whole = Update(self.copy.number, homes.local.revision, digest, 0, tuple(packed), gone, True)
        self.index.install(self.copy, whole)
        self._is_loaded = True

    def _lately_gone(self) -> bytes:
        """So that a collector that comes from another replica need not fetch every row."""
        for span in RECALLED_REVISIONS:
            changed = self._changed_since(max(self._homes.local.revision - span, 0))
            if changed is not None:
                return b"".join(server_id for server_id, row in changed.items() if row is None)
        return b""
