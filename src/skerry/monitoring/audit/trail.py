"""A node's audit trail. An entry is written before its reply, and synced just afterwards.

So no request waits for a sync, and a process that crashes has lost no entry. A broken disk costs
entries, which are counted, and no service.
"""

import asyncio
import logging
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
from skerry.monitoring.audit.shelves import FileShelf, MemoryShelf, Series, Shelf

# Tenants' entries share their syncs, which would else compete with the store's.
SYNC_GAP_S: dict[Series, float] = {"admins": 0.0, "tenants": 1.0}

log = logging.getLogger(__name__)
_encode = msgspec.json.Encoder().encode


class Trail:
    def __init__(self, homes: Homes) -> None:
        self.shelf: Shelf = MemoryShelf()
        self.directory: Path | None = None
        # A worker with no directory hands each entry to its node, which waits for those under way.
        self.hand_on: Callable[[Series, Entry], None] | None = None
        self.hear_workers: Callable[[], Awaitable[None]] | None = None
        self._homes, self._runtime = homes, homes.runtime
        # The series that are being synced, and whether each has been written to meanwhile.
        self._syncing: dict[Series, bool] = {}
        self._is_failing = False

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

    def _write(self, series: Series, entry: Entry) -> None:
        try:
            self.shelf.append(series, _encode(entry) + b"\n")
        except OSError as error:
            self._runtime.counts["audit_entries_lost"] += 1
            return self._report(error)
        if self.directory:
            if series not in self._syncing:
                self._runtime.spawn(self._sync(series), "sync the audit trail")
            self._syncing[series] = True

    async def _sync(self, series: Series) -> None:
        while self._syncing[series]:
            self._syncing[series] = False
            try:
                await self._runtime.offload(self.shelf.sync, series)
                self._is_failing = False
            except OSError as error:
                self._report(error)
            await asyncio.sleep(SYNC_GAP_S[series])
        del self._syncing[series]

    def _report(self, error: OSError) -> None:
        if not self._is_failing:
            log.error("the audit trail is losing entries: %s", error)
        self._is_failing = True
