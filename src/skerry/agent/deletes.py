"""The deletes that a host has been told of, so that a restore of its site does not undo them.

Only a restore reads them, so none is kept in memory (journal/bugs/restore-undid-deletes.md).
"""

import logging
import math
import os
from collections.abc import Container, Generator, Iterator
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

import msgspec

from skerry.compute.agents.protocol import Deleted
from skerry.runtime.batches import BATCH_BYTES
from skerry.runtime.disk import SYNC_EVERY_BYTES, private_opener

log = logging.getLogger(__name__)

# A file is full with so many bytes and a million deletes. It then replaces the one before it.
FILE_BYTES, BYTES_A_DELETE = 64 << 20, 64
# While the disk takes none, this many of the newest wait in memory.
MAX_UNSAVED = 100_000
# Each save tidies so many bytes, and so many more for each that it adds, so that tidying keeps up.
TIDY_BYTES, TIDY_PACE = 1 << 20, 8
# A port's note that is longer has its row. That of its deletion has only a site's name.
MAX_DELETION_BYTES = 100

_encode = msgspec.json.Encoder().encode_lines
_decode = msgspec.json.Decoder(Deleted).decode


class DeleteLog:
    def __init__(self, path: Path | None) -> None:
        """With no path it is only in memory."""
        self.paths = (path.with_name(f"{path.name}.old"), path) if path else ()
        self._unsaved: list[Deleted] = []
        # The size at which the file's deletes are next counted, as their lengths differ.
        self._count_at = 0
        self._tidying: Generator[int] | None = None
        # As of the last reading: deletes up to this revision may be missing.
        self.lacks_to: float = 0
        self._dropped_to = 0
        # An empty file, which a full disk can still make. It is there while some are unsaved.
        self._mark = path and path.with_name(f"{path.name}.unsaved")
        # An earlier process ended with such deletes, and the file has yet to show that hole.
        self._has_lost_some = bool(self._mark and self._mark.exists())
        self._is_failing = False

    @property
    def has_unsaved(self) -> bool:
        return bool(self.paths and self._unsaved)

    def add(self, deletes: list[Deleted]) -> None:
        """What a full disk refuses is tried again at the next call, even one with none."""
        self._unsaved += deletes
        for dropped in self._unsaved[:-MAX_UNSAVED]:
            self._dropped_to = max(self._dropped_to, dropped.revision)
        del self._unsaved[:-MAX_UNSAVED]
        if not (self.paths and self._mark and self._unsaved):
            return
        try:
            with open(self.paths[1], "ab", opener=private_opener) as file:
                file.write(b"\nlost" * self._has_lost_some)
                added = file.write(b"\n" + _encode(self._unsaved))  # The last line may be torn.
                size = file.tell()
            if self._has_lost_some or self._is_failing:
                self._mark.unlink(missing_ok=True)
            self._unsaved, self._has_lost_some, self._is_failing = [], False, False
            self._tidy_some(size, TIDY_BYTES + TIDY_PACE * added)
        except OSError as error:
            self._stop_tidying()  # Its draft may have the room that these need.
            if not self._is_failing:
                log.warning("cannot save which servers were deleted: %s", error)
            self._is_failing = True
            if self._unsaved:
                with suppress(OSError):
                    self._mark.touch(0o600)

    def _tidy_some(self, size: int, budget: int) -> None:
        if not self._tidying and size < max(FILE_BYTES, self._count_at):
            return
        self._tidying = self._tidying or self._tidy(*self.paths)
        self._count_at = size + FILE_BYTES // 2
        try:
            for done in self._tidying:
                if (budget := budget - done) <= 0:
                    return
        except OSError as error:
            log.warning("cannot shorten the file of deletes and notes of ports: %s", error)
        self._stop_tidying()

    def _stop_tidying(self) -> None:
        if self._tidying:
            self._tidying.close()
        self._tidying = None

    def _tidy(self, older: Path, path: Path) -> Generator[int]:
        """Pauses at each line, with its length. The file may grow in any pause."""
        count, superseded = yield from _survey(path)
        if 4 * sum(superseded.values()) >= path.stat().st_size:
            yield from _rewrite_without(path, superseded)
            self._count_at = path.stat().st_size + FILE_BYTES // 2
        elif count - len(superseded) >= FILE_BYTES // BYTES_A_DELETE:
            path.replace(older)
            self._count_at = 0

    def after(self, revision: int) -> Iterator[list[Deleted]]:
        """In batches that suit one call. A batch is quick to read, and may be empty."""
        # The older file may have replaced another.
        follows_hole = any(path.exists() for path in self.paths[:1])
        self.lacks_to = self._dropped_to
        for batch in self._read():
            for each in batch:
                if each and follows_hole:
                    self.lacks_to = max(self.lacks_to, each.revision)
                follows_hole = each is None
            yield [each for each in batch if each and each.revision > revision]
        if follows_hole:
            self.lacks_to = math.inf

    def _read(self) -> Iterator[list[Deleted | None]]:
        """None stands for whatever cannot be read."""
        lines = _encode(self._unsaved)
        for path in self.paths:
            try:
                with path.open("rb") as file:
                    yield from _batches(file)
            except FileNotFoundError:
                pass
            except OSError:
                yield [None]
        if self._has_lost_some:
            yield [None]
        yield from _batches(BytesIO(lines))


def _survey(path: Path) -> Generator[int, None, tuple[int, dict[int, int]]]:
    """How many notes it has, and the offset and length of each row that a later note replaces.

    A note has the whole row, so a restore ends the same without the earlier one. The first note of
    the file, and the first after a hole, always stay: they tell how far the loss may reach.
    """
    rows: dict[str, tuple[int, int, int]] = {}
    superseded: dict[int, int] = {}
    count, follows_hole = 0, True
    with path.open("rb") as file:
        for offset, line in _with_offsets(file):
            yield len(line)
            if not line.strip():
                continue
            if (note := _parsed(line)) and note.port:
                if earlier := rows.pop(note.server_id, None):
                    revision, at, length = earlier
                    if revision <= note.revision:
                        superseded[at] = length
                if len(note.port) > MAX_DELETION_BYTES and not follows_hole:
                    rows[note.server_id] = note.revision, offset, len(line)
            follows_hole = note is None
            count += not follows_hole
    return count, superseded


def _rewrite_without(path: Path, offsets: Container[int]) -> Generator[int]:
    """The draft takes the file's name once it is whole and synced. No pause comes between reading
    the end of the file and that, so nothing is added that the draft lacks."""
    draft, unsynced = path.with_name(f"{path.name}.new"), 0
    try:
        with path.open("rb") as file, open(draft, "wb", opener=private_opener) as copy:
            for offset, line in _with_offsets(file):
                if offset not in offsets:
                    unsynced += copy.write(line)
                if unsynced >= SYNC_EVERY_BYTES:
                    os.fsync(copy.fileno())
                    unsynced = 0
                yield len(line)
            copy.flush()
            os.fsync(copy.fileno())
        draft.replace(path)
    finally:
        with suppress(OSError):
            draft.unlink()


def _with_offsets(file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    offset = 0
    for line in file:
        yield offset, line
        offset += len(line)


def _batches(file: BinaryIO) -> Iterator[list[Deleted | None]]:
    while lines := file.readlines(BATCH_BYTES):
        yield [_parsed(line) for line in lines if line.strip()]


def _parsed(line: bytes) -> Deleted | None:
    try:
        return _decode(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
