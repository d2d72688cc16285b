"""What tells a host's data directory from any other, such as the empty one under its mount point.

The site records it, and believes no agent that shows another (compute/agents/host_identity.py).
"""

import logging

from skerry.runtime import Runtime
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Conflict

log = logging.getLogger(__name__)

# No site can have this name, so it can stand beside the witness's files.
FILE_NAME = ".identity"
_CHANGED = "The data directory has changed under this agent. Mount it again, or restart the agent."


class DirectoryIdentity:
    def __init__(self, runtime: Runtime, disk: Disk | None) -> None:
        """With no `disk` there is none, and the site checks nothing."""
        self.value = ""
        self._runtime, self._disk = runtime, disk
        self._is_stored = False

    async def check(self) -> None:
        """Read it, or make it. Call it before the guests are read, so that it is theirs."""
        if (disk := self._disk) is None:
            return
        is_first, self.value = not self.value, self.value or self._fresh()
        try:
            if not self._is_stored and FILE_NAME not in await disk.names():
                await disk.replace(FILE_NAME, [self.value.encode()])
            stored = (await disk.read(FILE_NAME)).decode(errors="replace") or self.value
        except OSError as error:
            if self._is_stored and isinstance(error, FileNotFoundError):
                raise Conflict(_CHANGED) from None
            # A host with a full disk must still be able to remove its guests.
            return log.warning("cannot keep the data directory's identity: %s", error)
        if is_first:
            self.value = stored
        elif stored != self.value:
            raise Conflict(_CHANGED)
        self._is_stored = True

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
