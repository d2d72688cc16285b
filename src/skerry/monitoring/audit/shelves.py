"""Where entries are kept: lines of JSON, in series that are each bounded.

Admins' and operators' entries have a series of their own, so that no tenant can push them out.
"""

import contextlib
import os
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Literal, Protocol

from skerry.runtime.disk import private_opener, sync_directory

Series = Literal["admins", "tenants", "admin_receipts", "tenant_receipts"]
SERIES: tuple[Series, ...] = ("admins", "tenants")
RECEIPTS: tuple[Series, ...] = ("admin_receipts", "tenant_receipts")

FILE_BYTES = 8 << 20
FILES_KEPT = {"admins": 8, "tenants": 32, "admin_receipts": 8, "tenant_receipts": 32}
TAIL_BYTES = 64 << 10
BLOCKS_IN_MEMORY = 4096


class Shelf(Protocol):
    """Any call may block, if it has a disk."""

    def append(self, series: Series, lines: bytes) -> None: ...

    def sync(self, series: Series) -> None: ...

    def tail(self, series: Series) -> bytes:
        """Some of the last lines. The next sync covers them, whichever process wrote them."""

    def blocks(self, series: Series) -> Iterator[bytes]:
        """Runs of lines, the newest run first."""


class MemoryShelf:
    """For a node with no directory, as in the simulator."""

    def __init__(self) -> None:
        self._blocks = {
            series: deque[bytes](maxlen=BLOCKS_IN_MEMORY) for series in SERIES + RECEIPTS
        }

    def append(self, series: Series, lines: bytes) -> None:
        self._blocks[series].appendleft(lines)

    def sync(self, series: Series) -> None:
        """It has no disk."""

    def tail(self, series: Series) -> bytes:
        return next(iter(self._blocks[series]), b"")

    def blocks(self, series: Series) -> Iterator[bytes]:
        return iter(list(self._blocks[series]))


class FileShelf:
    """A node and its workers append to the same files.

    A file is never renamed, so a log shipper can follow DIRECTORY/*.jsonl.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._open: dict[Series, BinaryIO] = {}
        # What was open at the last sync, and each file that has been opened since.
        self._unsynced = {series: deque([""]) for series in SERIES + RECEIPTS}

    def append(self, series: Series, lines: bytes) -> None:
        # After a failure, as after a start, the file is looked for and checked again.
        file = self._open.pop(series, None)
        try:
            if file and _is_spent(file):
                file.close()
                file = None
            file = file or self._resume(series)
            if file.write(lines) != len(lines):
                raise OSError(f"{file.name} took only part of a write")
        except OSError:
            if file:
                file.close()
            raise
        self._open[series] = file

    def sync(self, series: Series) -> None:
        names = self._unsynced[series]
        for name in (written := list(names)):
            with contextlib.suppress(FileNotFoundError), open(name, "rb") as file:
                os.fdatasync(file.fileno())
        if written[1:]:
            sync_directory(self._directory)
        for _ in written[1:]:
            names.popleft()

    def tail(self, series: Series) -> bytes:
        for path in self._files(series)[-1:]:
            self._unsynced[series].extend(map(str, self._files(series)))
            with open(path, "rb") as file:
                file.seek(max(0, path.stat().st_size - TAIL_BYTES))
                return file.read()
        return b""

    def blocks(self, series: Series) -> Iterator[bytes]:
        for path in reversed(self._files(series)):
            with contextlib.suppress(FileNotFoundError):
                yield path.read_bytes()

    def _resume(self, series: Series) -> BinaryIO:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        files = self._files(series)
        number = int(files[-1].stem.rpartition("-")[2]) if files else 1
        if files and files[-1].stat().st_size >= FILE_BYTES:
            number += 1
            for old in files[: 1 - FILES_KEPT[series]]:
                old.unlink(missing_ok=True)
        path = self._directory / f"{series}-{number:08d}.jsonl"
        with open(path, "a+b", buffering=0, opener=private_opener) as file:
            # A torn last line must not swallow the next one.
            if (size := file.tell()) and os.pread(file.fileno(), 1, size - 1) != b"\n":
                file.write(b"\n")
        self._unsynced[series].append(str(path))
        return open(path, "ab", buffering=0, opener=private_opener)

    def _files(self, series: Series) -> list[Path]:
        return sorted(self._directory.glob(f"{series}-{'[0-9]' * 8}.jsonl"))


def _is_spent(file: BinaryIO) -> bool:
    """Another process may have filled it, or somebody may have removed it."""
    status = os.fstat(file.fileno())
    return status.st_size >= FILE_BYTES or not status.st_nlink
