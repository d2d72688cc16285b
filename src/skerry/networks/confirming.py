"""An edit's endpoint asks for its confirmation at the same time as it sends the edit.

The answer brings the region's log too. So an edit takes one round trip to its region, where it
took three in turn. If anything is amiss, the endpoint confirms it as any change of the directory
(journal/design/tools-cost.md).
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice

from skerry.directory import log, project_region, sweeping
from skerry.directory.copy import Copy
from skerry.directory.gate import await_confirmation
from skerry.mapper import Homes
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import StoredPlan
from skerry.net.channel import PATIENCE_S, encode
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.networks.asking import STEP_S
from skerry.networks.protocol import CONFIRM, Confirm, Confirmed
from skerry.runtime.errors import Elsewhere, SkerryError

# For the edit to come to the region, and for its confirmation to follow its answer.
AWAIT_S = 1.0
EDITS_KEPT = 1000
# A site that lacks more reads the log once for all its edits.
MAX_LOG_ENTRIES, MAX_LOG_BYTES = 24, 16 << 10


class Confirmer:
    """A region's side."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._has_news = homes, asyncio.Event()
        # By an edit's number: the version that it made, or 0 if it made none.
        self._made: dict[int, int] = {}
        homes.watch(StoredPlan, lambda _: self._wake())
        homes.rpc.serve(CONFIRM, self._confirm, any_node)

    def note(self, number: int, version: int) -> None:
        """It only says when to begin, so its transaction need not commit."""
        self._made[number] = version
        if len(self._made) > EDITS_KEPT:
            del self._made[next(iter(self._made))]
        self._wake()

    def _wake(self) -> None:
        self._has_news.set()
        self._has_news = asyncio.Event()

    async def _confirm(self, _: Identity, asked: Confirm) -> Confirmed | None:
        homes = self._homes
        if not homes.is_leader:
            raise Elsewhere("This node does not lead its region.", homes.leader)

        def stored() -> int:
            row = homes.local.get(StoredPlan, asked.project_id)
            return row.plan.version if row else 0

        with suppress(TimeoutError):
            async with asyncio.timeout(AWAIT_S):
                while (made := self._made.get(asked.number)) is None or stored() < made:
                    await self._has_news.wait()
        if not self._made.get(asked.number):
            return None
        version, undone_to = stored(), await await_confirmation(homes, homes.group)
        return Confirmed(version, undone_to, self._short_log(asked.cursors))

    def _short_log(self, cursors: list[log.Cursor]) -> list[log.LogBatch]:
        local = self._homes.local
        lacked = (each for c in cursors for each in log.entries_after(local, c.origin, c.sequence))
        if any(islice(lacked, MAX_LOG_ENTRIES, None)):
            return []
        batches = sweeping.read_log(self._homes.topology, local, cursors)
        return batches if len(encode(batches)) <= MAX_LOG_BYTES else []


class Confirmation:
    """An endpoint's side, for one sending of an edit."""

    def __init__(self, homes: Homes, copy: Copy, project_id: str) -> None:
        self._homes, self._copy, self._project_id = homes, copy, project_id
        self._home = homes.topology.group(project_region(homes.topology, project_id))
        self._slots, self._known = homes.topology.slots, self._position()
        self.number = 1 + homes.runtime.random.getrandbits(62)
        self._answer: asyncio.Task[Confirmed | None] | None = None

    @contextmanager
    def asking(self) -> Iterator[None]:
        if fleet_uses(self._homes.local, V0_9):
            self._answer = asyncio.create_task(self._ask())
        try:
            yield
        finally:
            if self._answer:
                self._answer.cancel()

    async def _ask(self) -> Confirmed | None:
        asked = Confirm(self._project_id, self.number, self._copy.cursors([self._home]))
        with suppress(SkerryError):
            return await self._homes.rpc.call_group(
                self._home.name, CONFIRM, asked, STEP_S, AWAIT_S + PATIENCE_S
            )
        return None

    async def holds_for(self, version: int) -> bool:
        """Whether no restore can undo that version, and this node shows it."""
        homes = self._homes
        with suppress(SkerryError, TimeoutError):
            said = await asyncio.wait_for(self._answer, AWAIT_S) if self._answer else None
            if said and said.version >= version and said.undone_to < max(self._known, 1):
                if said.batches and self._position() < version:
                    await self._copy.store(said.batches)
                    await homes.sync(STEP_S)
                elif self._position() < version:
                    await asyncio.wait_for(self._copy.read_to_the_end(self._home), AWAIT_S)
                return self._position() >= version and homes.topology.slots is self._slots
        return False

    def _position(self) -> int:
        return log.position(self._homes.local, self._home.number).sequence
