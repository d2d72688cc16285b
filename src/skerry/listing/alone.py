"""A mark on a node's disk that it has listed other sites' servers with no leader in sight.

Its neighbours cannot ask it then, so they would never learn of that contact if it restarted. The
mark is saved before such a page is given, and goes once they have had time to ask.
"""

import asyncio
import logging
import math

from skerry.listing import files
from skerry.listing.rounds import BOUND_S
from skerry.mapper import Homes
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import OutcomeUnknown, Unavailable

FILE = "listing-alone"
log = logging.getLogger(__name__)

# From a node's API workers, which share its clock, and from the node itself.
NOTE_CONTACT: Method[float, None] = Method("listing.note_contact", float, None)


async def note_contact(rpc: Rpc, heard_at: float) -> None:
    """Before a page that is made without the site's majority: when another site last answered."""
    try:
        await rpc.call(rpc.name, NOTE_CONTACT, heard_at, BOUND_S)
    except OutcomeUnknown as error:
        raise Unavailable(f"Cannot list servers: {error}") from None


class AloneMark:
    def __init__(self, homes: Homes, disk: Disk | None) -> None:
        self._homes, self._disk, self._now = homes, disk, homes.runtime.clock.monotonic
        self._is_saved, self._writing = False, asyncio.Lock()
        self._led_at, self._alone_at = -math.inf, self._now()
        homes.rpc.serve(NOTE_CONTACT, self._serve, lambda peer: peer.name == homes.rpc.name)

    async def load(self) -> bool:
        """Whether an earlier process left one, or may have."""
        async with self._writing:
            try:
                self._is_saved = self._disk is not None and FILE in await self._disk.names()
            except OSError as error:
                log.warning("cannot look for %s: %s", FILE, error)
                return True
        return self._is_saved

    def look_for_leader(self, spent_after_s: float) -> None:
        """In every round. The mark goes once one has been in sight for that long."""
        if self._homes.leader is None:
            self._alone_at = self._now()
            return
        self._led_at = self._now()
        if self._disk and self._is_saved and self._led_at > self._alone_at + spent_after_s:
            self._is_saved = False
            self._homes.runtime.spawn(self._remove(self._disk), f"remove {FILE}")

    async def _remove(self, disk: Disk) -> None:
        async with self._writing:
            try:
                await disk.remove(FILE)
            except OSError as error:
                log.warning("cannot remove %s: %s", FILE, error)

    async def _serve(self, _node: Identity, heard_at: float) -> None:
        if self._disk is None or self._homes.leader is not None or heard_at <= self._led_at:
            return
        self._alone_at = self._now()
        async with self._writing:
            self._is_saved = self._is_saved or await files.save(self._disk, FILE, None)
            if not self._is_saved:
                raise Unavailable(
                    f"Cannot list servers: {self._homes.rpc.name} reaches no majority of its site, "
                    "and cannot write to its disk. Ask another node."
                )
