"""The site's archive on this host. A disk that fails or stalls holds up the agent only briefly."""

import asyncio
import logging
from collections.abc import Awaitable

from skerry.archive.files import ArchiveFiles
from skerry.archive.pieces import EMPTY, TRIAL, Label, Piece
from skerry.runtime import Runtime
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Conflict

log = logging.getLogger(__name__)

# No site or host can have such a name, so the files can stand beside the witnesses'.
PREFIX = ".archive-"
# Well under the time after which the site takes a host for silent.
PATIENCE_S = 1.0
# After a failure, the host offers no archive for this long.
REST_S = 10.0


class HostArchive:
    def __init__(self, runtime: Runtime, disk: Disk | None, site: str) -> None:
        self._runtime = runtime
        self.files = None if disk is None else ArchiveFiles(runtime, disk, f"{PREFIX}{site}-")
        # The last piece that is synced. None while it cannot store another.
        self.stored: Label | None = None
        self._attempt: asyncio.Future[bool] | None = None

    @property
    def whole(self) -> Label:
        return self.files.whole if self.files else EMPTY

    async def open(self) -> None:
        if self.files:
            await self._begin(self.files, self.files.open())

    async def store(self, piece: Piece) -> bool:
        if self.files is None or self.stored is None:
            return False
        return await self._begin(self.files, self.files.store(piece))

    async def settle(self) -> None:
        """Outwait a `store` whose caller was cancelled."""
        if self._attempt:
            await asyncio.shield(self._attempt)

    def _begin(self, files: ArchiveFiles, work: Awaitable[None]) -> asyncio.Future[bool]:
        """The work is never cancelled, as a write that landed late could pass for a newer one."""
        loop = asyncio.get_running_loop()
        self.stored, self._attempt = None, (attempt := loop.create_future())
        timer = loop.call_later(PATIENCE_S, attempt.set_result, False)

        async def carry_out() -> None:
            has_worked = await _works(work)
            timer.cancel()
            if attempt.done():
                log.warning("the disk is too slow to keep the site's archive")
                has_worked = False
            else:
                attempt.set_result(has_worked)
            while not has_worked:
                await asyncio.sleep(REST_S)
                # A disk that is still slow would only hold the site's orders up again.
                due = loop.time() + PATIENCE_S
                has_worked = await _works(files.open()) and await _works(files.store(TRIAL))
                has_worked &= loop.time() < due
            self.stored = files.stored

        self._runtime.spawn(carry_out(), "write the archive")
        return asyncio.shield(attempt)


async def _works(work: Awaitable[None]) -> bool:
    try:
        await work
    except (OSError, Conflict) as error:
        log.warning("cannot keep the site's archive: %s", error)
        return False
    return True
