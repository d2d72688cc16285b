"""A node's audit trail. An entry is written before its reply, and synced just afterwards.

Only a request with no receipt (`receipts.py`) waits for that sync. An entry that its receipt can
replace follows its reply, and needs no sync (journal/design/audit-after-the-reply.md). A broken
disk costs entries, which are counted, and no service.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextvars import Context
from pathlib import Path

import msgspec

from skerry.mapper import Homes
from skerry.models.directory import User
from skerry.monitoring.audit.entries import (
    ApiChange,
    Entry,
    PeerChange,
    api_entry,
    peer_entry,
    timestamp,
)
from skerry.monitoring.audit.scribe import PATIENCE_S, Scribe
from skerry.monitoring.audit.shelves import FileShelf, MemoryShelf, Series, Shelf

# Tenants' entries share their syncs, which would else compete with the store's.
SYNC_GAP_S: dict[Series, float] = {"admins": 0.0, "tenants": 1.0}
# Entries that follow their replies share a write. They wait less while they are many, or while
# other processes append too, since a search allows for only a few that are out of order.
LATER_S, SOON_S, MANY = 1.0, 0.02, 32

_SYNCING = "sync the audit trail"

log = logging.getLogger(__name__)
_encode = msgspec.json.Encoder().encode_lines


class Trail:
    def __init__(self, homes: Homes) -> None:
        self.shelf: Shelf = MemoryShelf()
        self.directory: Path | None = None
        # A worker with no directory hands each entry to its node, which waits for those under way.
        self.hand_on: Callable[[Series, Entry], None] | None = None
        self.hear_workers: Callable[[], Awaitable[None]] | None = None
        self._homes, self._runtime = homes, homes.runtime
        # How often each series has been appended to, and how many of those are synced.
        self._appends = Counter[Series]()
        self._synced: dict[Series, int] = {}
        self._turns = defaultdict[Series, asyncio.Lock](asyncio.Lock)
        self._kept_synced: set[Series] = set()
        self._is_failing = False
        self._later: list[ApiChange | PeerChange] = []
        self._timer: asyncio.TimerHandle | None = None
        self._scribe = Scribe(homes.runtime, self._lose)
        self.written = self._scribe.written_or_late

    def keep_in(self, directory: Path) -> None:
        self.shelf, self.directory, self.hand_on = FileShelf(directory), directory, None

    def add(self, series: Series, change: ApiChange | PeerChange) -> None:
        (self.hand_on or self._write)(series, self._entry(change))

    def add_later(self, change: ApiChange | PeerChange) -> None:
        """For a tenant's change whose receipt, in this group's log, has all but its timing."""
        if self.hand_on:
            return self.add("tenants", change)
        self._later.append(change)
        if (count := len(self._later)) in (1, MANY):
            workers = self._runtime.gauges.get("api_workers", int)()
            wait_s = SOON_S if count == MANY or workers or self._homes.is_worker else LATER_S
            if self._timer:
                self._timer.cancel()
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(wait_s, self._write_later_ones, context=Context())

    def _write_later_ones(self) -> None:
        if self._timer:
            self._timer.cancel()
            changes, self._later, self._timer = self._later, [], None
            self.append("tenants", list(map(self._entry, changes)))

    def _entry(self, change: ApiChange | PeerChange) -> Entry:
        node = self._homes.rpc.name
        if isinstance(change, PeerChange):
            return peer_entry(node, change)
        # The name goes in too, as an id means nothing once its user is deleted.
        user = change.caller and self._homes.local.get(User, change.caller.user_id)
        return api_entry(node, change, user.name if user else None)

    def adopt(self, series: Series, entry: Entry) -> None:
        """A worker's entry is dated as it comes, since a search needs the trail to be in order."""
        entry.time = timestamp(self._runtime.clock.wall())
        self._write(series, entry)

    async def settle(self) -> None:
        """Return once all that was added is on the shelf, or is counted as lost."""
        self._write_later_ones()
        if self.hear_workers and not self.directory:
            await self.hear_workers()
        await self._scribe.drain()

    def append(
        self,
        series: Series,
        entries: list[Entry],
        sift: Callable[[list[Entry]], list[Entry]] | None = None,
    ) -> None:
        """Only those that pass `sift`, which is called where it may read the shelf."""

        def write() -> None:
            if new := sift(entries) if sift else entries:
                self.shelf.append(series, _encode(new))

        self._appends[series] += 1
        if self.directory:
            self._scribe.add(write, len(entries))
        else:
            write()

    async def sync(self, series: Series) -> None:
        """All that was appended before the call. Callers share their syncs."""
        wanted = self._appends[series]
        async with self._turns[series]:
            if self.directory and self._synced.get(series, -1) < wanted:
                covered = self._appends[series]
                await self._scribe.drain()
                try:
                    await self._runtime.offload(self.shelf.sync, series)
                    self._is_failing = False
                except OSError as error:
                    self._report(error)
                self._synced[series] = covered

    def synced(self, series: Series) -> asyncio.Future[None] | None:
        """For a reply to wait for. None if there is no disk."""

        async def wait() -> None:
            await asyncio.wait([spawn(self.sync(series), _SYNCING)], timeout=PATIENCE_S)

        spawn = self._runtime.spawn
        return spawn(wait(), _SYNCING) if self.directory else None

    def _write(self, series: Series, entry: Entry) -> None:
        self._write_later_ones()
        self.append(series, [entry])
        if self.directory and series not in self._kept_synced:
            self._kept_synced.add(series)
            self._runtime.keep(_SYNCING, self._keep_synced, series)

    async def _keep_synced(self, series: Series) -> None:
        while self._synced.get(series, 0) < self._appends[series]:
            await self.sync(series)
            await asyncio.sleep(SYNC_GAP_S[series])
        self._kept_synced.remove(series)

    def _lose(self, error: OSError, count: int) -> None:
        self._runtime.counts["audit_entries_lost"] += count
        self._report(error)

    def _report(self, error: OSError) -> None:
        if not self._is_failing:
            log.error("the audit trail is losing entries: %s", error)
        self._is_failing = True
