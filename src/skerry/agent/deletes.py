"""The deletes that a host has been told of, so that a restore of its site does not undo them.

Only a restore reads them, so none is kept in memory (journal/bugs/restore-undid-deletes.md).
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

import msgspec

from skerry.compute.protocol import Deleted
from skerry.runtime.batches import BATCH_BYTES
from skerry.runtime.disk import private_opener

log = logging.getLogger(__name__)

# About a million deletes. A full file replaces the one before it.
FILE_BYTES = 64 << 20
# While the disk takes none, this many of the newest wait in memory.
MAX_UNSAVED = 100_000

_encode = msgspec.json.Encoder().encode_lines
_decode = msgspec.json.Decoder(Deleted).decode


class DeleteLog:
    def __init__(self, path: Path | None) -> None:
        """With no path it is only in memory."""
        self.paths = (path.with_name(f"{path.name}.old"), path) if path else ()
        self._unsaved: list[Deleted] = []

    def add(self, deletes: list[Deleted]) -> None:
        """What a full disk refuses is saved with the next, as a delete makes room."""
        self._unsaved += deletes
        del self._unsaved[:-MAX_UNSAVED]
        if not (self.paths and self._unsaved):
            return
        older, path = self.paths
        try:
            with open(path, "ab", opener=private_opener) as file:
                file.write(b"\n" + _encode(self._unsaved))  # The last line may be torn.
                is_full = file.tell() >= FILE_BYTES
            self._unsaved = []
            if is_full:
                path.replace(older)
        except OSError as error:
            log.warning("cannot save which servers were deleted: %s", error)

    def after(self, revision: int) -> Iterator[list[Deleted]]:
        """In batches that suit one call. A batch is quick to read, and may be empty."""
        lines = _encode(self._unsaved)
        for path in self.paths:
            with suppress(OSError), path.open("rb") as file:
                yield from _batches(file, revision)
        yield from _batches(BytesIO(lines), revision)


def _batches(file: BinaryIO, revision: int) -> Iterator[list[Deleted]]:
    while lines := file.readlines(BATCH_BYTES):
        batch = []
        for line in filter(bytes.strip, lines):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                batch.append(_decode(line))
        yield [each for each in batch if each.revision > revision]
