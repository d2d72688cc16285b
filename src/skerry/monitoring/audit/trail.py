"""A node's audit trail. An entry is written before its reply, and synced just afterwards.

Only a request with no receipt (`receipts.py`) waits for that sync. A broken disk costs entries,
which are counted, and no service.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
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
        self._scribe = Scribe(homes.runtime, self._lose)
        self.written = self._scribe.written_or_late

    def keep_in(self, directory: Path) -> None:
        self.shelf, self.directory, self.hand_on = FileShelf(directory), directory, None

    def add(self, series: Series, change: ApiChange | PeerChange) -> None:
        node = self._homes.rpc.name
        if isinstance(change, PeerChange):
            entry = peer_entry(node, change)
        else:
            # The name goes in too, as an id means nothing once its user is deleted.
            user = change.caller and self._homes.local.get(User, change.caller.user_id)
            entry = api_entry(node, change, user.name if user else None)
        (self.hand_on or self._write)(series, entry)

    def adopt(self, series: Series, entry: Entry) -> None:
        """A worker's entry is dated as it comes, since a search needs the trail to be in order."""
        entry.time = timestamp(self._runtime.clock.wall())
        self._write(series, entry)

    async def settle(self) -> None:
        """Return once all that was added is on the shelf, or is counted as lost."""
        if self.hear_workers and not self.directory:
            await self.hear_workers()
        await self._scribe.drain()

    def append(
        self, series: Series, entries: list[Entry], after: Callable[[], int] | None = None
    ) -> None:
        """Only those past the revision `after`, which is called where it may read the shelf."""

        def write() -> None:
            new = entries
            if after:
                revision = after()
                new = [entry for entry in entries if entry.revision > revision]
            if new:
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
