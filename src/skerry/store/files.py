"""A replica's data directory, and the boot mark that shows whether it has forgotten anything.

A generation is `log-N` and, unless that log starts from nothing, `snapshot-N`. The newest one whose
log holds a write is the state. So a snapshot takes effect, atomically, with the first write to its
log, and older generations are deleted only after that.

The mark is the epoch and the count of synced writes. It is set after each sync and before anything
that depends on the sync is sent, so a disk with that epoch and at least that count has kept every
promise. Any other disk may have been rolled back, however valid its checksums are. The mark also
holds the count of the write that is under way, so that no two writes of one boot share a count.

A write begins only when the one before it is synced, so only the last frame that is loaded can be
in the page cache alone. If its sync failed, Linux calls it clean and no later sync saves it. So it
is written again before anything is built on it.
"""

import asyncio
import errno
import logging
import re
import struct
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, Disk
from skerry.runtime.errors import Conflict, Invalid, cause_of
from skerry.runtime.release import FORMAT
from skerry.store.formats import format_in
from skerry.store.frames import SALT_BYTES, Damaged, FrameReader, FrameWriter
from skerry.store.log import Log
from skerry.store.messages import Base, Count, HardState, Write
from skerry.store.snapshot import Snapshot, read_head, read_snapshot

MAGIC = b"SKERRLOG"
# Syncing bytes that overwrite zeros needs no change to the file's metadata, so it is cheaper.
# The zeros ahead grow with the file, which keeps a quiet group's files small.
MIN_ZEROS_AHEAD_BYTES = 4 << 10
MAX_ZEROS_AHEAD_BYTES = 128 << 10
# Far more than a file's header and its first record, which names the group.
LABEL_BYTES = 64 << 10
# What a bad sector gives, and what ext4, XFS and btrfs give for their own damage.
BAD_DISK = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)

_NAME = re.compile(r"(log|snapshot)-(\d{1,18})")
_MARK = struct.Struct(">QQQ")
_LABEL = msgspec.msgpack.Decoder(str)
_RECORD = msgspec.msgpack.Decoder(tuple[Count, Write])
logger = logging.getLogger(__name__)


class Loaded(NamedTuple):
    state: HardState
    log: Log
    snapshot: Snapshot | None


class _LogFile:
    def __init__(
        self, generation: int, writer: FrameWriter, used: int, size: int, group_format: int
    ) -> None:
        self.generation, self.name, self.writer = generation, f"log-{generation}", writer
        self.used, self.size = used, size
        self.has_clean_tail = used == size
        # As its header is known to state it.
        self.group_format = group_format


class ReplicaFiles:
    def __init__(self, runtime: Runtime, disk: Disk, boot_memory: BootMemory, group: str) -> None:
        self._runtime, self._disk, self._boot_memory = runtime, disk, boot_memory
        self._group = group
        self._current: _LogFile | None = None
        self._prepared: _LogFile | None = None
        self._newest_generation = 0
        self._count = self._group_format = 0
        self._unfinished: bytes | None = None
        self._loaded_frame: tuple[str, int, bytes] | None = None
        self.snapshot_bytes = 0
        # Whether `begin_append` may stand in for `append`.
        self.is_ready = False

    @property
    def log_bytes(self) -> int:
        return self._current.used if self._current else 0

    async def is_empty(self) -> bool:
        return not await self._stored()

    async def load(self) -> Loaded:
        """What the disk holds. The epoch is 0 unless the mark vouches for it."""
        stored = await self._stored()
        self._newest_generation = max(stored.values(), default=0)
        for name in stored:
            await self._refuse_if_strange(name)
        loaded = await self._load_newest(stored)
        state, mark = loaded.state, self._boot_memory.read()
        epoch, count, begun = _MARK.unpack(mark) if mark and len(mark) == _MARK.size else (0, 0, 0)
        state.damaged |= self._count < count
        self._count = max(self._count, begun)
        self._boot_memory.write(_MARK.pack(epoch, count, self._count + 1))
        if state.damaged or state.epoch != epoch:
            state.epoch = 0
        if state.damaged or state.stop_note != epoch:
            state.stop_note = 0
        return loaded

    async def prepare(self, snapshot: Iterable[bytes] | None) -> None:
        """Write the next generation's files. The next write that has a base will start it."""
        self._newest_generation += 1
        generation = self._newest_generation
        if snapshot is not None:
            self.snapshot_bytes = 0
            await self._disk.replace(f"snapshot-{generation}", map(self._measure, snapshot))
        writer, group_format = FrameWriter(self.new_salt()), self._group_format
        start = writer.header(MAGIC, group_format) + writer.frame(self._group)
        await self._disk.replace(f"log-{generation}", [start])
        self._prepared = _LogFile(generation, writer, len(start), len(start), group_format)
        self.is_ready &= group_format >= FORMAT

    def new_salt(self) -> bytes:
        return self._runtime.secret_bytes(SALT_BYTES)

    async def append(self, write: Write) -> None:
        """After an OSError the same write must be given again, and no other before it."""
        await self._rewrite_loaded_frame()
        self._group_format = min(format_in(write.state), FORMAT)
        if write.base is None and self._current is None:
            await self.prepare(None)
            self._current = self._prepared
        await self._shut_out_older_releases(self._prepared if write.base else self._current)
        await self.begin_append(write)
        self.finish_append(write)
        logs = filter(None, (self._current, self._prepared))
        self.is_ready = all(file.group_format >= FORMAT for file in logs)

    async def _shut_out_older_releases(self, file: _LogFile | None) -> None:
        """Before the write that tells of the group's new format. A header lies in one sector."""
        if file and file.group_format < self._group_format >= FORMAT:
            await self._state_format(file)

    async def _state_format(self, file: _LogFile) -> None:
        await self._disk.write_synced(file.name, 0, file.writer.header(MAGIC, FORMAT))
        file.group_format = FORMAT

    def begin_append(self, write: Write) -> asyncio.Future[None]:
        file = self._prepared if write.base else self._current
        assert file is not None
        data = self._unfinished = self._unfinished or file.writer.frame((self._count + 1, write))
        frame_end = file.used + len(data)
        if frame_end > file.size:
            data += bytes(min(max(file.size, MIN_ZEROS_AHEAD_BYTES), MAX_ZEROS_AHEAD_BYTES))
            file.size = file.used + len(data)
        elif not file.has_clean_tail:
            data += bytes(file.size - frame_end)
        file.has_clean_tail = False
        return self._disk.write_synced(file.name, file.used, data)

    def finish_append(self, write: Write) -> None:
        file = self._prepared if write.base else self._current
        assert file is not None and self._unfinished is not None
        file.used += len(self._unfinished)
        file.has_clean_tail, self._current, self._unfinished = True, file, None
        self._count = count = self._count + 1
        state = write.state
        self._boot_memory.write(_MARK.pack(state.epoch or state.stop_note, count, count + 1))

    @property
    def has_switched(self) -> bool:
        """Whether the generation that was last prepared has taken effect."""
        return self._current is self._prepared

    async def remove_other_generations(self) -> None:
        await self._rewrite_loaded_frame()
        for name, generation in (await self._stored()).items():
            if self._current and generation != self._current.generation:
                await self._disk.remove(name)

    async def _rewrite_loaded_frame(self) -> None:
        if self._loaded_frame:
            await self._disk.write_synced(*self._loaded_frame)
            # A header is also rewritten in place, so it too may be in the page cache alone.
            if (file := self._current) and file.group_format >= FORMAT:
                await self._state_format(file)
            self._loaded_frame = None

    def _measure(self, piece: bytes) -> bytes:
        self.snapshot_bytes += len(piece)
        return piece

    async def _stored(self) -> dict[str, int]:
        matches = map(_NAME.fullmatch, sorted(await self._disk.names()))
        return {match[0]: int(match[2]) for match in matches if match}

    async def _read(self, name: str, length: int | None = None) -> bytes:
        try:
            return await self._disk.read(name, 0, length)
        except OSError as error:
            if error.errno not in BAD_DISK:
                raise
            raise Damaged(f"{name} cannot be read: {cause_of(error)}") from None

    async def _refuse_if_strange(self, name: str) -> None:
        """Every file here is deleted in time, so none may be another group's or version's."""
        try:
            data = await self._read(name, LABEL_BYTES)
            is_log = name.startswith("log-")
            group = FrameReader(MAGIC, data).next(_LABEL) if is_log else read_head(data).group
        except Damaged:
            return
        except Invalid as error:
            raise Invalid(f"Cannot use {name} in the data directory. {error}") from None
        if group not in (None, self._group):
            raise Conflict(
                f"{name} in this data directory belongs to {group}, not to {self._group}. Nothing"
                " was changed. Check the node's configuration, or move that file away."
            )

    async def _load_newest(self, stored: dict[str, int]) -> Loaded:
        """An empty log stands in for files that could not be read, until they can be again."""
        loaded, stand_in = Loaded(HardState(damaged=True), Log(Base()), None), None
        for generation in sorted((g for n, g in stored.items() if n == f"log-{g}"), reverse=True):
            try:
                found = await self._load_generation(generation, f"snapshot-{generation}" in stored)
            except Damaged as error:
                logger.error("generation %d of the data is damaged: %s", generation, error)
                break
            if found is None:
                continue
            if stand_in:
                found.state.damaged = True  # It lacks what was promised meanwhile.
                await self._disk.remove(stand_in)
            loaded, stand_in = found, f"log-{generation}"
            if loaded.log.last:
                break
        return loaded

    async def _load_generation(self, generation: int, has_snapshot: bool) -> Loaded | None:
        data = await self._read(f"log-{generation}")
        frames = FrameReader(MAGIC, data)
        group = frames.next(_LABEL)
        log, state, count = None, HardState(), 0
        last_start = last_end = frames.offset
        while record := frames.next(_RECORD):
            count, write = record
            last_start, last_end = last_end, frames.offset
            log = log or Log(write.base or Base())
            if not log.commit <= write.after <= log.last:
                raise Damaged(f"Write {count} does not continue the log.")
            if write.after < log.last:
                log.truncate(write.after)
            log.merge(write.after, write.entries, write.commit)
            state = write.state
        state.damaged |= frames.has_stranded_frame()
        if log is None:
            if state.damaged or group is None:
                raise Damaged("The log's first write fails its checksum.")
            return None
        snapshot = await self._load_snapshot(generation, has_snapshot, log.base)
        log.handed = log.last
        self._current = _LogFile(
            generation, frames.writer(), frames.offset, len(data), frames.version
        )
        self._loaded_frame = self._current.name, last_start, data[last_start:last_end]
        self._count = count
        return Loaded(state, log, snapshot)

    async def _load_snapshot(self, generation: int, exists: bool, base: Base) -> Snapshot | None:
        if not base.index:
            return None
        if not exists:
            raise Damaged("The log's snapshot is missing.")
        data = await self._read(f"snapshot-{generation}")
        snapshot = await self._decode(data)
        if snapshot.head.base != base:
            raise Damaged("The snapshot does not belong to the log.")
        self.snapshot_bytes = len(data)
        return snapshot

    async def _decode(self, snapshot: bytes) -> Snapshot:
        return read_snapshot(snapshot)
