"""A far replica keeps its hub's keys on disk, as each hub has a whole copy of the directory.

Its state is its snapshot's file and the log after that, which stays in memory and is kept short.
The two are put together only for a new snapshot, or for whoever downloads one, and in slices.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

from skerry.runtime.errors import Unavailable, cause_of
from skerry.store.compaction import Compaction
from skerry.store.files import Loaded, ReplicaFiles
from skerry.store.frames import Damaged
from skerry.store.machine import NO_EFFECT, Effect, decode_effect
from skerry.store.messages import Base, Entry, Write
from skerry.store.snapshot import Chunks, Snapshot, SnapshotReader, among, chunks_of
from skerry.store.tables import RESTORED_AT, REVISION_LEAD, unstaged

# All that the store itself reads.
OWN_KEYS = RESTORED_AT, REVISION_LEAD
_OWNER = "far replicas"


def thinned(entry: Entry) -> Effect:
    if not entry.data:
        return NO_EFFECT
    effect = decode_effect(entry.data)
    writes = among(effect.writes, OWN_KEYS)
    return Effect(writes, effect.request_id, effect.stamp_ms, effect.outcome)


class FarFiles(ReplicaFiles):
    # Where the snapshot in force ends.
    base = Base()

    async def load(self) -> Loaded:
        loaded = await super().load()
        self.base = loaded.log.base
        return loaded

    def finish_append(self, write: Write) -> None:
        super().finish_append(write)
        self.base = write.base or self.base

    async def read_snapshot(self) -> bytes:
        """The one that is in force as this is called."""
        current = self._current
        assert current is not None
        try:
            return await self._read(f"snapshot-{current.generation}")
        except OSError as error:
            if isinstance(error, FileNotFoundError) and current is self._current:
                raise Damaged("The log's snapshot is missing.") from None
            raise Unavailable(f"Cannot read a snapshot just now: {cause_of(error)}.") from None

    async def _decode(self, snapshot: bytes) -> Snapshot:
        reader = SnapshotReader(snapshot, OWN_KEYS)
        await self._runtime.long_work.collect(_OWNER, reader.steps())
        return reader.finish()


class FarCompaction(Compaction):
    loaded_keys = OWN_KEYS
    # A smaller share takes less memory, and more writing.
    log_share = 1 / 4
    _files: FarFiles

    def _needed_after(self) -> float:
        return self._files.base.index

    async def _state_after(self, effects: list[Effect]) -> tuple[int, Chunks]:
        log, base = self._raft.log, self._files.base
        if log.base.index > base.index or not log.has(base.index, base.term):
            raise Unavailable(f"{self._rpc.name} is switching to a new snapshot. Try again.")
        entries = log.between(base.index, self._machine.applied)
        logged = (decode_effect(entry.data) for entry in entries if entry.data)
        try:
            snapshot = await self._files.read_snapshot() if base.index else None
            steps = _put_together(snapshot, chain(logged, effects))
            chunks = await self._runtime.long_work.collect(_OWNER, steps)
        except Damaged as error:
            # It is opened again, finds the damage too, and then copies the hub's state afresh.
            self._runtime.crash(error)
            raise
        # Each is freed once it has been used.
        return sum(map(len, chunks)), (chunks.pop() for _ in range(len(chunks)))


def _put_together(
    snapshot: bytes | None, effects: Iterable[Effect]
) -> Iterator[dict[bytes, bytes] | None]:
    values = {}
    if snapshot is not None:
        yield from (reader := SnapshotReader(snapshot)).steps()
        values = reader.finish().values
    for effect in effects:
        for key, value in effect.writes.items():
            if value is None:
                values.pop(key, None)
            else:
                values[key] = value
        if REVISION_LEAD in effect.writes:
            values = unstaged(values)
        yield None
    yield from chunks_of(values.items())
