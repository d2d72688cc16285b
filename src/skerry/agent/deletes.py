"""The deletes that a host has been told of, so that a restore of its site does not undo them.

Only a restore reads them, so none is kept in memory (journal/bugs/restore-undid-deletes.md).
"""

import logging
import math
from collections.abc import Iterator
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

import msgspec

from skerry.compute.agents.protocol import Deleted
from skerry.runtime.batches import BATCH_BYTES
from skerry.runtime.disk import private_opener

log = logging.getLogger(__name__)

# A file is full with so many bytes and a million deletes. It then replaces the one before it.
FILE_BYTES, BYTES_A_DELETE = 64 << 20, 64
# While the disk takes none, this many of the newest wait in memory.
MAX_UNSAVED = 100_000

_encode = msgspec.json.Encoder().encode_lines
_decode = msgspec.json.Decoder(Deleted).decode


class DeleteLog:
    def __init__(self, path: Path | None) -> None:
        """With no path it is only in memory."""
        self.paths = (path.with_name(f"{path.name}.old"), path) if path else ()
        self._unsaved: list[Deleted] = []
        # The size at which the file's deletes are next counted, as their lengths differ.
        self._count_at = 0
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
        older, path = self.paths
        try:
            with open(path, "ab", opener=private_opener) as file:
                file.write(b"\nlost" * self._has_lost_some)
                file.write(b"\n" + _encode(self._unsaved))  # The last line may be torn.
                size = file.tell()
            if self._has_lost_some or self._is_failing:
                self._mark.unlink(missing_ok=True)
            self._unsaved, self._has_lost_some, self._is_failing = [], False, False
            if size >= max(FILE_BYTES, self._count_at):
                lacking = FILE_BYTES // BYTES_A_DELETE - _count(path)
                self._count_at = size + FILE_BYTES // 2 if lacking > 0 else 0
                if lacking <= 0:
                    path.replace(older)
        except OSError as error:
            if not self._is_failing:
                log.warning("cannot save which servers were deleted: %s", error)
            self._is_failing = True
            if self._unsaved:
                with suppress(OSError):
                    self._mark.touch(0o600)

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


def _count(path: Path) -> int:
    with path.open("rb") as file:
        return sum(part.count(b"]\n") for part in iter(lambda: file.read(1 << 20), b""))


def _batches(file: BinaryIO) -> Iterator[list[Deleted | None]]:
    while lines := file.readlines(BATCH_BYTES):
        yield [_parsed(line) for line in lines if line.strip()]


def _parsed(line: bytes) -> Deleted | None:
    try:
        return _decode(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
