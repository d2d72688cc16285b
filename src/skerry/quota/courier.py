"""Carries notes between groups, in batches.

Between regions they follow the region tree, whose few connections are kept warm: a cold one costs
three round trips, and a second to find the leader. Only when the relaying region is down or slow
does a batch go straight to its destination. Any batch may arrive twice, which is harmless.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec

from skerry.mapper import Homes
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity, group_of
from skerry.quota.notes import Note, is_urgent
from skerry.quota.tree import Tree
from skerry.runtime.errors import Elsewhere, Forbidden, SkerryError

MAX_BATCH = 256
MAX_QUEUED = 16384
MAX_CALLS_PER_GROUP = 32
BACKGROUND_DELAY_S = 0.05
TIMEOUT_S = 5.0
RELAY_PATIENCE_S = 1.2
# Well within the time after which an idle connection is closed.
KEEP_WARM_S = 120.0


class Batch(msgspec.Struct, frozen=True, array_like=True):
    to: str
    notes: list[Note]


DELIVER: Method[Batch, list[Note] | None] = Method("quota.deliver", Batch, list[Note] | None)
"""The reply has the notes that the batch led to at once; None if a relay could not pass it on."""


@dataclass(slots=True)
class _Outbox:
    notes: deque[Note] = field(default_factory=lambda: deque(maxlen=MAX_QUEUED))
    calls: int = 0
    timer: asyncio.TimerHandle | None = None


class Courier:
    def __init__(
        self,
        homes: Homes,
        tree: Tree,
        on_batch: Callable[[list[Note]], Awaitable[list[Note]]],
        on_replies: Callable[[list[Note]], object],
        on_failure: Callable[[list[Note]], object],
    ) -> None:
        self._homes, self._tree, self._rpc = homes, tree, homes.rpc
        self._on_batch, self._on_replies, self._on_failure = on_batch, on_replies, on_failure
        self._outboxes: dict[str, _Outbox] = {}
        homes.rpc.serve(DELIVER, self._serve, any_node)

    def post(self, notes: list[Note]) -> None:
        urgent: dict[str, bool] = {}
        for note in notes:
            group = group_of(note.receiver)
            self._outboxes.setdefault(group, _Outbox()).notes.append(note)
            urgent[group] = urgent.get(group, False) or is_urgent(note)
        self._homes.runtime.counts["quota_notes"] += len(notes)
        for group, is_awaited in urgent.items():
            outbox = self._outboxes[group]
            if is_awaited:
                self._flush(group)
            elif outbox.timer is None:
                loop = asyncio.get_running_loop()
                outbox.timer = loop.call_later(BACKGROUND_DELAY_S, self._flush, group)

    async def keep_warm(self, neighbours: Callable[[], list[str]]) -> None:
        while True:
            for group in neighbours():
                if group != self._homes.group:
                    self._homes.runtime.spawn(self._call(group, Batch(group, [])), "quota hello")
            await asyncio.sleep(KEEP_WARM_S * self._homes.runtime.random.uniform(0.75, 1.25))

    def _flush(self, group: str) -> None:
        outbox = self._outboxes.get(group)
        if outbox is None:
            return
        if outbox.timer:
            outbox.timer.cancel()
            outbox.timer = None
        while outbox.notes and outbox.calls < MAX_CALLS_PER_GROUP:
            notes = [outbox.notes.popleft() for _ in range(min(MAX_BATCH, len(outbox.notes)))]
            outbox.calls += 1
            self._homes.runtime.spawn(self._deliver(outbox, Batch(group, notes)), "quota notes")
        if not outbox.notes and not outbox.calls:
            del self._outboxes[group]

    async def _deliver(self, outbox: _Outbox, batch: Batch) -> None:
        relay = self._relay_for(batch.to)
        replies = await (self._relayed(relay, batch) if relay else self._direct(batch))
        outbox.calls -= 1
        if outbox.timer is None:
            self._flush(batch.to)
        if replies is None:
            self._on_failure(batch.notes)
        elif replies := [note for note in replies if group_of(note.sender) == batch.to]:
            self._on_replies(replies)

    def _relay_for(self, group: str) -> str | None:
        """The region of whichever end is a site, unless that is also the other end's."""
        here, there = self._tree.region_of(self._homes.group), self._tree.region_of(group)
        if here == there:
            return None
        return there if here == self._homes.group else here

    async def _direct(self, batch: Batch) -> list[Note] | None:
        outcome = await self._call(batch.to, batch)
        return None if isinstance(outcome, SkerryError) else outcome

    async def _relayed(self, relay: str, batch: Batch) -> list[Note] | None:
        spawn = self._homes.runtime.spawn
        attempts = [spawn(self._call(relay, batch), "quota relay")]
        done, _ = await asyncio.wait(attempts, timeout=RELAY_PATIENCE_S)
        if not done or isinstance(attempts[0].result(), SkerryError):
            attempts.append(spawn(self._call(batch.to, batch), "quota bypass"))
        while True:
            for attempt in attempts:
                if attempt.done() and isinstance(replies := attempt.result(), list):
                    return replies
            if not (running := [attempt for attempt in attempts if not attempt.done()]):
                return None
            await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)

    async def _call(self, group: str, batch: Batch) -> list[Note] | SkerryError | None:
        # A relay gives up first, so that its sender learns which of the two is at fault.
        timeout_s = TIMEOUT_S if group == batch.to else TIMEOUT_S + 0.5
        try:
            return await self._rpc.call_group(group, DELIVER, batch, timeout_s)
        except SkerryError as error:
            return error

    async def _serve(self, peer: Identity, batch: Batch) -> list[Note] | None:
        homes, origin = self._homes, group_of(peer.name)
        if not homes.is_leader:
            raise Elsewhere(f"{self._rpc.name} does not lead {homes.group}.", hint=homes.leader)
        for note in batch.notes:
            is_relayed = peer.role == "region" and origin in map(
                self._tree.region_of, (note.sender, note.receiver)
            )
            if group_of(note.sender) != origin and not is_relayed:
                raise Forbidden(f"{peer.name} may not speak for {note.sender[:100]!r}.")
        if batch.to == homes.group:
            return await self._on_batch(batch.notes) if batch.notes else []
        if homes.group not in map(self._tree.region_of, (origin, batch.to)):
            raise Forbidden(f"{homes.group} does not relay from {origin} to {batch.to[:100]!r}.")
        return await self._direct(batch)
