"""A node's audit trail. A request only appends to a list; entries are made and written in batches.

No request waits for the trail, and a broken disk costs entries, which are counted, and no service.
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
from skerry.monitoring.audit.shelves import SERIES, FileShelf, MemoryShelf, Series, Shelf

# How long a tenant's entry may be in memory only. An admin's is written and synced at once.
WRITE_AFTER_S = 5.0
# A batch holds up the event loop for a few milliseconds at most.
BATCH_ENTRIES = 128
BATCH_BYTES = 256 << 10
MAX_UNWRITTEN_BYTES = 8 << 20

Change = ApiChange | PeerChange | Entry

log = logging.getLogger(__name__)
_encode_lines = msgspec.json.Encoder().encode_lines


class Trail:
    def __init__(self, homes: Homes) -> None:
        self.shelf: Shelf = MemoryShelf()
        # A worker keeps no trail. It hands each entry to its node, which waits for those under way.
        self.hand_on: Callable[[Series, Entry], None] | None = None
        self.hear_workers: Callable[[], Awaitable[None]] | None = None
        self._homes, self._runtime = homes, homes.runtime
        self._changes: dict[Series, list[Change]] = {s: [] for s in SERIES}
        self._held_bytes = 0
        self._unwritten = {series: bytearray() for series in SERIES}
        self._timer: asyncio.TimerHandle | None = None
        self._writer: asyncio.Task[None] | None = None
        self._is_due = self._is_failing = False
        self._at_exit: logging.Handler | None = None

    def keep_in(self, directory: Path) -> None:
        self.shelf = FileShelf(directory)
        self._at_exit = _AtExit(self)

    def adopt(self, series: Series, entry: Entry) -> None:
        """A worker's entry is dated as it comes, since a search needs the trail to be in order."""
        entry.time = timestamp(self._runtime.clock.wall())
        self.add(series, entry)

    def add(self, series: Series, change: Change, size: int = 0) -> None:
        if self.hand_on:
            return self.hand_on(series, self._entry(change, {}))
        changes = self._changes[series]
        changes.append(change)
        self._held_bytes += size
        if len(changes) >= BATCH_ENTRIES or self._held_bytes > BATCH_BYTES:
            self._seal()
        if series == "admins":
            self._start_writing()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(WRITE_AFTER_S, self._on_timer)

    async def settle(self) -> None:
        """Return once all that was added is on the shelf, or is counted as lost."""
        if self.hear_workers:
            await self.hear_workers()
        await asyncio.shield(self._start_writing())

    def write_now(self) -> None:
        """Blocks, so it is only for a process that is about to end."""
        self._seal()
        self._append(self._take())

    def _on_timer(self) -> None:
        self._timer = None
        self._start_writing()

    def _start_writing(self) -> asyncio.Task[None]:
        self._is_due = True
        if self._writer is None:
            self._writer = self._runtime.spawn(self._write(), "write the audit trail")
        return self._writer

    async def _write(self) -> None:
        while self._is_due:
            self._is_due = False
            self._seal()
            lines = self._take()
            try:
                if lines:
                    await self._runtime.offload(self._append, lines)
                    self._is_failing = False
            except OSError as error:
                self._count_lost(b"".join(lines.values()), str(error))
        self._writer = None

    def _append(self, lines: dict[Series, bytes]) -> None:
        for series, block in lines.items():
            self.shelf.append(series, block)

    def _take(self) -> dict[Series, bytes]:
        lines = {series: bytes(block) for series, block in self._unwritten.items() if block}
        for block in self._unwritten.values():
            block.clear()
        return lines

    def _seal(self) -> None:
        """Turn changes into lines, and let go of the requests' bodies."""
        self._held_bytes = 0
        names: dict[str, str | None] = {}
        for series, changes in self._changes.items():
            if changes:
                lines = _encode_lines([self._entry(change, names) for change in changes])
                changes.clear()
                if len(self._unwritten[series]) > MAX_UNWRITTEN_BYTES:
                    self._count_lost(lines, "its disk is too slow")
                else:
                    self._unwritten[series] += lines

    def _entry(self, change: Change, names: dict[str, str | None]) -> Entry:
        if isinstance(change, Entry):
            return change
        node = self._homes.rpc.name
        if isinstance(change, PeerChange):
            return peer_entry(node, change)
        if change.caller is None:
            return api_entry(node, change, None)
        # The name goes in too, as an id means nothing once its user is deleted.
        if (user_id := change.caller.user_id) not in names:
            user = self._homes.local.get(User, user_id)
            names[user_id] = user.name if user else None
        return api_entry(node, change, names[user_id])

    def _count_lost(self, lines: bytes, cause: str) -> None:
        self._runtime.counts["audit_entries_lost"] += lines.count(b"\n")
        if not self._is_failing:
            log.error("the audit trail is losing entries: %s", cause)
        self._is_failing = True


class _AtExit(logging.Handler):
    """Every orderly end of a process calls `logging.shutdown`, which flushes every handler."""

    def __init__(self, trail: Trail) -> None:
        super().__init__()
        self._trail = trail

    def flush(self) -> None:
        self._trail.write_now()
