"""What tells a host's data directory from any other, such as the empty one under its mount point.

The site records it, and believes no agent that shows another (compute/host_identity.py).
"""

import logging

from skerry.runtime import Runtime
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Conflict

log = logging.getLogger(__name__)

# No site can have this name, so it can stand beside the witness's files.
FILE_NAME = ".identity"


class DirectoryIdentity:
    def __init__(self, runtime: Runtime, disk: Disk | None) -> None:
        """With no `disk` there is none, and the site checks nothing."""
        self.value = ""
        self._runtime, self._disk = runtime, disk

    async def check(self) -> None:
        """Read it, or make it. Call it before the guests are read, so that it is theirs."""
        if (disk := self._disk) is None:
            return
        is_first, self.value = not self.value, self.value or self._fresh()
        try:
            if FILE_NAME not in await disk.names():
                return await disk.replace(FILE_NAME, [self.value.encode()])
            stored = (await disk.read(FILE_NAME)).decode(errors="replace") or self.value
        except OSError as error:
            # A host with a full disk must still be able to remove its guests.
            return log.warning("cannot keep the data directory's identity: %s", error)
        if is_first:
            self.value = stored
        elif stored != self.value:
            raise Conflict("The data directory has changed under this agent. Restart the agent.")

    async def renounce(self) -> None:
        """For a copy, so that it stays refused when the original's agent is away."""
        self.value = self._fresh()
        try:
            if self._disk is not None:
                await self._disk.replace(FILE_NAME, [self.value.encode()])
        except OSError as error:
            log.warning("cannot mark the data directory as a copy: %s", error)

    def _fresh(self) -> str:
        return self._runtime.secret_bytes(16).hex()
