"""Where entries are kept: lines of JSON, in two series that are each bounded.

Admins' and operators' entries have a series of their own, so that no tenant can push them out.
"""

import contextlib
import os
import threading
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, Protocol

from skerry.runtime.disk import private_opener

Series = Literal["admins", "tenants"]
SERIES: tuple[Series, ...] = ("admins", "tenants")

FILE_BYTES = 8 << 20
FILES_KEPT = {"admins": 8, "tenants": 32}
BLOCKS_IN_MEMORY = 256


class Shelf(Protocol):
    """Both calls may wait for a disk."""

    def append(self, series: Series, lines: bytes) -> None: ...

    def blocks(self, series: Series) -> Iterator[bytes]:
        """Runs of lines, the newest run first."""


class MemoryShelf:
    """For a node with no directory, as in the simulator."""

    def __init__(self) -> None:
        self._blocks = {series: deque[bytes](maxlen=BLOCKS_IN_MEMORY) for series in SERIES}

    def append(self, series: Series, lines: bytes) -> None:
        self._blocks[series].appendleft(lines)

    def blocks(self, series: Series) -> Iterator[bytes]:
        return iter(list(self._blocks[series]))


class FileShelf:
    """A file is never renamed, so a log shipper can follow DIRECTORY/*.jsonl."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._current: dict[Series, Path] = {}
        self._lock = threading.Lock()

    def append(self, series: Series, lines: bytes) -> None:
        with self._lock:
            # After a failure, as after a start, the file is looked for and checked again.
            path = self._current.pop(series, None) or self._resume(series)
            with open(path, "ab", buffering=0, opener=private_opener) as file:
                if file.write(lines) != len(lines):
                    raise OSError(f"{path} took only part of a write")
                if series == "admins":
                    os.fdatasync(file.fileno())
                is_full = file.tell() >= FILE_BYTES
            self._current[series] = self._begin(series) if is_full else path

    def blocks(self, series: Series) -> Iterator[bytes]:
        for path in reversed(self._files(series)):
            with contextlib.suppress(FileNotFoundError):
                yield path.read_bytes()

    def _resume(self, series: Series) -> Path:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        files = self._files(series)
        if not files:
            return self._begin(series)
        with files[-1].open("r+b") as file:
            if file.seek(0, os.SEEK_END):
                file.seek(-1, os.SEEK_END)
                # A torn last line must not swallow the next one.
                if file.read(1) != b"\n":
                    file.write(b"\n")
        return files[-1]

    def _begin(self, series: Series) -> Path:
        files = self._files(series)
        for old in files[: 1 - FILES_KEPT[series]]:
            old.unlink(missing_ok=True)
        number = int(files[-1].stem.rpartition("-")[2]) + 1 if files else 1
        return self._directory / f"{series}-{number:08d}.jsonl"

    def _files(self, series: Series) -> list[Path]:
        return sorted(self._directory.glob(f"{series}-{'[0-9]' * 8}.jsonl"))
