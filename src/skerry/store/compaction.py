"""Keeps the log bounded, on disk and in memory, and fetches a snapshot when the log has a gap.

Both kinds of snapshot take one path: the file is written beside the live ones while the replica
goes on working, and the next write to the log switches to it. One is under way at a time.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Collection, Coroutine, Iterator
from typing import Any

from msgspec.structs import replace

from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.errors import SkerryError, cause_of
from skerry.store.files import ReplicaFiles
from skerry.store.formats import format_in
from skerry.store.machine import Effect, Machine, decode_effect
from skerry.store.raft import Raft
from skerry.store.snapshot import Chunks, SnapshotHead, pieces_of
from skerry.store.transfer import Caller, Exports, download

# A log is compacted when it outgrows both this and its snapshot, which bounds the extra writing.
MIN_LOG_FILE_BYTES = 8 << 20
# Under a flood of writes it may grow this many times larger, rather than be compacted every second.
FLOOD_GROWTH = 8
FLOOD_INTERVAL_S = 10.0
# Entries and changes stay in memory for this long. A busy replica frees them a few at a time.
TRIM_EVERY_S = 2.0
TRIM_EVERY_ENTRIES = 256
# In memory, enough for a follower that restarts; and at most this for one that is catching up.
KEPT_ENTRIES = 2048
KEPT_BYTES = 4 << 20
MAX_LOG_MEMORY_BYTES = 256 << 20
RETRY_S = 1.0
# An attempt on a full disk takes whatever room the log had left, so it is made less often.
DISK_RETRY_S = 5.0
SWITCH_POLL_S = 0.02
logger = logging.getLogger(__name__)


class Compaction:
    # Those of a snapshot that the machine holds, if not all.
    loaded_keys: Collection[bytes] | None = None
    # Of the usual limits of a log.
    log_share = 1.0

    def __init__(
        self,
        runtime: Runtime,
        rpc: Rpc,
        raft: Raft,
        machine: Machine,
        files: ReplicaFiles,
        wake: Callable[[], None],
    ) -> None:
        self._runtime, self._rpc, self._raft, self._machine = runtime, rpc, raft, machine
        self._files, self._wake = files, wake
        self.fault: str | None = None
        self.is_installing = False
        # The index after which the log is still needed for the group's archives.
        self.archived: Callable[[], float] = lambda: math.inf
        self.exports = Exports(runtime, rpc, self._capture)
        self.caller: Caller = rpc
        self._is_busy = False
        self._pinned: float = math.inf
        self._compacted_at = -math.inf
        # When each recent trim was, and how much was applied by then.
        self._trims = deque([(-math.inf, 0)])
        self.trim_after = TRIM_EVERY_ENTRIES
        # Replicas hold the same log, and should not all stop to copy their state at one moment.
        self._slack = self.log_share * runtime.random.uniform(1.0, 1.5)

    def check(self, now: float) -> None:
        if now >= self._trims[-1][0] + TRIM_EVERY_S:
            self.trim_memory(now)
        raft, files = self._raft, self._files
        if self._is_busy and not self.is_installing:
            return  # A wanted snapshot waits its turn, or compactions could keep it out for ever.
        source, raft.snapshot_source = raft.snapshot_source, None
        if self._is_busy or not files.log_bytes:
            return
        if source:
            self.is_installing = True
            self._start(lambda: self._install(source))
        elif self.fault or self._is_due(now):
            self._compacted_at = now
            self._start(self._compact)

    def _is_due(self, now: float) -> bool:
        limit = self._slack * max(MIN_LOG_FILE_BYTES, self._files.snapshot_bytes)
        if now - self._compacted_at < FLOOD_INTERVAL_S:
            limit = max(limit, self._slack * FLOOD_GROWTH * MIN_LOG_FILE_BYTES)
        return self._files.log_bytes > limit

    async def whole_backup(self) -> Iterator[bytes]:
        head, chunks = await self._capture(whole_log=True)
        return pieces_of(head, list(chunks), self._files.new_salt())

    async def _capture(self, whole_log: bool) -> tuple[SnapshotHead, Chunks]:
        """The commit index reaches the disk only with a later write, so a restart forgets some."""
        head, log, effects = self._head(), self._raft.log, list[Effect]()
        # What it proposed itself and could not commit was promised to nobody.
        knows_commit = self._raft.led_term == self._raft.state.term == head.base.term
        if whole_log and not knows_commit:
            effects = [decode_effect(e.data) for e in log.entries_after(head.base.index) if e.data]
            floor_ms = max([head.stamp_floor_ms, *(effect.stamp_ms for effect in effects)])
            head = replace(head, base=log.base_at(log.last), stamp_floor_ms=floor_ms, unwritten=0)
        keys, chunks = await self._state_after(effects)
        return replace(head, keys=keys), chunks

    async def _state_after(self, effects: list[Effect]) -> tuple[int, Chunks]:
        """What is applied as this is called, and then those: how many keys, and the pairs."""
        state = self._machine.tables.frozen()
        for effect in effects:
            state.amend(effect.writes)
        return state.size, state.chunks()

    def _head(self) -> SnapshotHead:
        return SnapshotHead(
            self._rpc.group,
            self._raft.log.base_at(self._machine.applied),
            self._raft.state.term,
            self._machine.outcomes.highest_ms,
            self._machine.tables.layers.size,
            self._machine.applied - self._machine.written,
            format_in(self._raft.state),
        )

    def _start(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._is_busy = True
        self._runtime.spawn(self._run(work), "snapshot", is_vital=True)

    async def _run(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            await self._files.remove_other_generations()
            await work()
            await self._files.remove_other_generations()
            self.fault = None
        except (OSError, SkerryError) as error:
            logger.warning("a snapshot failed and will be tried again: %s", error)
            if isinstance(error, OSError):
                self.fault = f"cannot write a snapshot: {cause_of(error)}"
            self._pinned, self.is_installing = math.inf, False
            await asyncio.sleep(DISK_RETRY_S if isinstance(error, OSError) else RETRY_S)
        self._is_busy, self._pinned, self.is_installing = False, math.inf, False

    async def _compact(self) -> None:
        self._pinned = self._machine.applied
        head, uncut = await self._capture(whole_log=False)
        chunks = await self._runtime.long_work.collect("snapshot", uncut)
        assert sum(map(len, chunks)) == head.keys, "the snapshot would not open"
        # Each chunk is freed once it is written, and not all in one go.
        drained = (chunks.pop() for _ in range(len(chunks)))
        chunks.reverse()
        await self._secure_receipts()
        await self._files.prepare(pieces_of(head, drained, self._files.new_salt()))
        self._raft.stable.rebase(head.base)
        self._runtime.counts["store_snapshots_made"] += 1
        await self._switch()

    async def _install(self, source: str) -> None:
        snapshot, pieces = await download(self._runtime, self.caller, source, only=self.loaded_keys)
        await self._secure_receipts()
        await self._files.prepare(pieces)
        head, now = snapshot.head, self._runtime.clock.monotonic()
        self._wake()
        if self._raft.install(head.base, source, head.term, now):
            self._machine.load(snapshot, now)
            self._runtime.counts["store_snapshots_installed"] += 1
            logger.info("installed a snapshot from %s at index %d", source, head.base.index)
            await self._switch()

    async def _secure_receipts(self) -> None:
        if self._machine.receipts:
            await self._machine.receipts.secure()

    async def _switch(self) -> None:
        self._wake()
        while not self._files.has_switched:
            await asyncio.sleep(SWITCH_POLL_S)

    def trim_memory(self, now: float) -> None:
        log, applied = self._raft.log, self._machine.applied
        self._trims.append((now, applied))
        self.trim_after = applied + TRIM_EVERY_ENTRIES
        while now >= self._trims[1][0] + TRIM_EVERY_S:
            self._trims.popleft()
        long_applied = self._trims[0][1]
        self._machine.feeds.trim(long_applied + self._machine.tables.revision_lead)
        kept = KEPT_BYTES * (log.last - log.base.index) // max(log.size_bytes, 1)
        needs = [applied, log.durable, self._needed_after()]
        receivers = self.exports.indexes(now)
        if log.size_bytes < MAX_LOG_MEMORY_BYTES:
            needs += [log.last - min(kept, KEPT_ENTRIES), long_applied, self.archived()]
            leadership = self._raft.leadership
            for follower in leadership.followers.values() if leadership else ():
                is_live = follower.silent_beats <= self._raft.timing.silent_beats
                if is_live and follower.match >= log.base.index:
                    needs.append(follower.match)
                    receivers.pop(follower.name, None)
            needs += [index for name, index in receivers.items() if name in self._members()]
        log.forget_through(int(min(needs)))

    def _needed_after(self) -> float:
        return self._pinned

    def _members(self) -> tuple[str, ...]:
        return self._raft.log.config.voters + self._raft.log.config.learners
