"""Takes one write at a time to the log file, and tries a failed one again until it works.

A failed sync may have dropped its pages, so the retry writes the same bytes again.
"""

import asyncio
import logging
from collections.abc import Callable

from skerry.runtime import Runtime
from skerry.runtime.errors import cause_of
from skerry.store.files import ReplicaFiles
from skerry.store.messages import Write

RETRY_S = 0.25
logger = logging.getLogger(__name__)


class LogWriter:
    _write: Write

    def __init__(
        self, runtime: Runtime, files: ReplicaFiles, on_synced: Callable[[], None]
    ) -> None:
        self._runtime, self._files, self._on_synced = runtime, files, on_synced
        self.fault: str | None = None

    def start(self, write: Write) -> None:
        self._write = write
        if self._files.is_ready:
            self._files.begin_append(write).add_done_callback(self._finish)
        else:
            self._runtime.spawn(self._persist(), "start the log", is_vital=True)

    def _finish(self, written: asyncio.Future[None]) -> None:
        try:
            if written.exception():
                self._runtime.spawn(self._persist(), "write the log again", is_vital=True)
            else:
                self._files.finish_append(self._write)
                self._on_synced()
        except Exception as error:
            self._runtime.crash(error)

    async def _persist(self) -> None:
        while True:
            try:
                await self._files.append(self._write)
                break
            except OSError as error:
                fault = f"cannot write the log: {cause_of(error)}"
                if fault != self.fault:
                    logger.error("%s; trying again until it works", fault)
                self.fault = fault
            await asyncio.sleep(RETRY_S)
        self.fault = None
        self._on_synced()
