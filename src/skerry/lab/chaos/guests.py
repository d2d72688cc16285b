"""Keeps every line of the hypervisors' records, which they compact now and then."""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

COPY_EVERY_S = 1.0


class GuestsCopy:
    """A compacted record restates the guests that are present, which is harmless to replay."""

    def __init__(self, record: Path, copy: Path) -> None:
        self._record, self._copy = record, copy
        self._source: BinaryIO | None = None

    def catch_up(self) -> None:
        if self._source:
            is_replaced = os.fstat(self._source.fileno()).st_nlink == 0
            self._copy_whole_lines(self._source)
            if not is_replaced:
                return
            self.close()
        if self._record.exists():
            self._copy.parent.mkdir(exist_ok=True)
            self._source = self._record.open("rb")
            self._copy_whole_lines(self._source)

    def carry_on(self) -> None:
        """Takes over from a copier that has died. Call it before the agent starts again."""
        if self._copy.exists() and (copied := self._copy.read_bytes().splitlines(keepends=True)):
            self._source = self._record.open("rb")
            before, last, _ = self._source.read().rpartition(copied[-1])
            self._source.seek(len(before + last))

    def close(self) -> None:
        if self._source:
            self._source.close()
            self._source = None

    def _copy_whole_lines(self, source: BinaryIO) -> None:
        lines, end, unfinished = source.read().rpartition(b"\n")
        source.seek(-len(unfinished), os.SEEK_CUR)
        with self._copy.open("ab") as copy:
            copy.write(lines + end)


@contextlib.asynccontextmanager
async def copying(copies: list[GuestsCopy]) -> AsyncIterator[None]:
    """The copies are whole as of the end of the block, and the next such block carries them on."""

    async def keep_up() -> None:
        for copy in itertools.cycle(copies):
            copy.catch_up()
            await asyncio.sleep(COPY_EVERY_S / len(copies))

    task = asyncio.create_task(keep_up())
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        for copy in copies:
            copy.catch_up()
