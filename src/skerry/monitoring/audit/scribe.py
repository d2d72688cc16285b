"""Writes entries from a thread, as a disk that hangs would otherwise stop the event loop."""

import asyncio
from collections.abc import Callable

from skerry.runtime import Runtime

# A disk that is slower than this counts as broken, and no reply waits for it.
PATIENCE_S = 1.0
# Some megabytes.
MOST_WAITING = 20_000


class _Batch:
    def __init__(self) -> None:
        # Each with its number of entries.
        self.writes: list[tuple[Callable[[], None], int]] = []
        self.entries = 0
        self.is_written = asyncio.Event()
        # None once they have been let go.
        self.replies: list[asyncio.Future[None]] | None = []
        self._timer = asyncio.get_running_loop().call_later(PATIENCE_S, self.let_replies_go)

    def let_replies_go(self) -> None:
        self._timer.cancel()
        replies, self.replies = self.replies, None
        for reply in replies or ():
            if not reply.done():
                reply.set_result(None)

    def write(self) -> list[tuple[OSError, int]]:
        failures = []
        for write, count in self.writes:
            try:
                write()
            except OSError as error:
                failures.append((error, count))
        return failures


class Scribe:
    """It writes one batch at a time, so entries keep their order and a hang costs one thread."""

    def __init__(self, runtime: Runtime, on_loss: Callable[[OSError, int], None]) -> None:
        self._runtime, self._on_loss = runtime, on_loss
        self._writing: _Batch | None = None
        self._next: _Batch | None = None

    def add(self, write: Callable[[], None], count: int) -> None:
        if self._next is None:
            self._next = _Batch()
            if self._writing is None:
                self._runtime.keep("write the audit trail", self._write_all)
        # Until a write is late the disk is not at fault: a replayed log comes in large pieces.
        if self._next.entries >= MOST_WAITING and self._writing and self._writing.replies is None:
            return self._on_loss(OSError("its disk does not answer"), count)
        self._next.writes.append((write, count))
        self._next.entries += count

    def written_or_late(self) -> asyncio.Future[None] | None:
        """For a reply to wait for. None if there is nothing to wait for, or it is late already."""
        batch = self._next or self._writing
        if batch is None or batch.replies is None:
            return None
        batch.replies.append(asyncio.get_running_loop().create_future())
        return batch.replies[-1]

    async def drain(self) -> None:
        """All that was added before the call, however long that takes."""
        if batch := self._next or self._writing:
            await batch.is_written.wait()

    async def _write_all(self) -> None:
        while batch := self._next:
            self._writing, self._next = batch, None
            try:
                for failure in await self._runtime.offload(batch.write):
                    self._on_loss(*failure)
            finally:
                batch.is_written.set()
                batch.let_replies_go()
        self._writing = None
