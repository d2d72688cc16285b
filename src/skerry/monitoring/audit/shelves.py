"""Where entries are kept: lines of JSON, in series that are each bounded.

Admins' and operators' entries have a series of their own, so that no tenant can push them out.
The newest files are plain, and older ones are compressed and kept for a week.
"""

import contextlib
import os
import re
import shutil
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Literal, Protocol

import zstandard

from skerry.runtime.disk import private_opener, sync_directory

Series = Literal["admins", "tenants", "admin_receipts", "tenant_receipts"]
SERIES: tuple[Series, ...] = ("admins", "tenants")
RECEIPTS: tuple[Series, ...] = ("admin_receipts", "tenant_receipts")

FILE_BYTES = 8 << 20
FILES_KEPT = {"admins": 8, "tenants": 32, "admin_receipts": 8, "tenant_receipts": 32}
KEPT_FOR_S = 7 * 86_400
# For each plain file that is kept. Together the series then hold a week of 60 launches a second.
PACKED_BYTES_A_FILE = 128 << 20
# The store's log shares the disk, and matters more.
LEAST_FREE_SHARE = 0.1
_FIRST_TIME = re.compile(rb'\{"time":"([\d:.TZ-]+)"').match
TAIL_BYTES = 64 << 10
BLOCKS_IN_MEMORY = 4096


class Shelf(Protocol):
    """Any call may block, if it has a disk."""

    def append(self, series: Series, lines: bytes) -> None: ...

    def sync(self, series: Series) -> None: ...

    def tail(self, series: Series) -> bytes:
        """Some of the last lines. The next sync covers them, whichever process wrote them."""

    def blocks(self, series: Series, before: str = "") -> Iterator[bytes]:
        """Runs of lines, the newest run first. It may pass over runs that are far from `before`."""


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

    def blocks(self, series: Series, before: str = "") -> Iterator[bytes]:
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

    def blocks(self, series: Series, before: str = "") -> Iterator[bytes]:
        oldest_read = "~"
        for path in reversed(self._files(series)):
            with contextlib.suppress(FileNotFoundError):
                yield path.read_bytes()
                oldest_read = path.stem
        # One that was packed meanwhile must come once.
        packed = [path for path in self._packed(series) if path.name < oldest_read]
        for path, earlier in reversed(list(zip(packed, [None, *packed], strict=False))):
            if not (before and earlier and earlier.name.split("@")[1] >= before):
                with contextlib.suppress(FileNotFoundError, zstandard.ZstdError):
                    yield zstandard.decompress(path.read_bytes())

    def _resume(self, series: Series) -> BinaryIO:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        files = self._files(series)
        number = int(files[-1].stem.rpartition("-")[2]) if files else 1
        if files and files[-1].stat().st_size >= FILE_BYTES:
            number += 1
            for old in files[: 1 - FILES_KEPT[series]]:
                self._pack(old)
            self._trim(series)
        path = self._directory / f"{series}-{number:08d}.jsonl"
        with open(path, "a+b", buffering=0, opener=private_opener) as file:
            # A torn last line must not swallow the next one.
            if (size := file.tell()) and os.pread(file.fileno(), 1, size - 1) != b"\n":
                file.write(b"\n")
        self._unsynced[series].append(str(path))
        return open(path, "ab", buffering=0, opener=private_opener)

    def _pack(self, plain: Path) -> None:
        """Its name has its first entry's time. On a full disk it is lost, which makes room."""
        draft = self._directory / f"packing-{os.getpid()}"
        try:
            with contextlib.suppress(OSError):
                lines, written_at = plain.read_bytes(), plain.stat().st_mtime
                with open(draft, "wb", opener=private_opener) as file:
                    file.write(zstandard.compress(lines))
                    file.flush()
                    os.fdatasync(file.fileno())
                os.utime(draft, (written_at, written_at))
                first = found[1].decode() if (found := _FIRST_TIME(lines)) else ""
                draft.rename(self._directory / f"{plain.stem}@{first}@.zst")
        finally:
            draft.unlink(missing_ok=True)
            plain.unlink(missing_ok=True)

    def _trim(self, series: Series) -> None:
        disk, ages = shutil.disk_usage(self._directory), []
        for path in self._packed(series):
            with contextlib.suppress(FileNotFoundError):
                ages.append((path, path.stat()))
        excess = (
            sum(status.st_size for _, status in ages) - PACKED_BYTES_A_FILE * FILES_KEPT[series]
        )
        excess = max(excess, int(LEAST_FREE_SHARE * disk.total) - disk.free)
        for path, status in ages:
            if excess <= 0 and status.st_mtime > time.time() - KEPT_FOR_S:
                break
            path.unlink(missing_ok=True)
            excess -= status.st_size

    def _packed(self, series: Series) -> list[Path]:
        return sorted(self._directory.glob(f"{series}-*@*@.zst"))

    def _files(self, series: Series) -> list[Path]:
        return sorted(self._directory.glob(f"{series}-{'[0-9]' * 8}.jsonl"))


def _is_spent(file: BinaryIO) -> bool:
    """Another process may have filled it, or somebody may have removed it."""
    status = os.fstat(file.fileno())
    return status.st_size >= FILE_BYTES or not status.st_nlink
