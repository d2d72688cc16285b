"""The notes that wait for one hop: urgent ones first, and only the latest of each edge."""

import asyncio
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from skerry.quota.notes import Note, Notice, is_replaceable, is_urgent
from skerry.quota.tree import is_pool

MAX_BATCH = 256
MAX_QUEUED = 8192


class Batch(msgspec.Struct, frozen=True, array_like=True):
    notes: list[Note] = []
    bounced: list[Note] = []
    """Notes that a region could not pass on, on their way back to their senders."""


_Key = tuple[str, str, str, int]


@dataclass(slots=True)
class Outbox:
    urgent: dict[_Key, Note] = field(default_factory=dict)
    background: dict[_Key, Note] = field(default_factory=dict)
    bounced: list[Note] = field(default_factory=list)
    calls: int = 0
    callers: int = 0
    """Calls from that hop that are about to be answered."""
    timer: asyncio.TimerHandle | None = None
    shared: list[Note] = field(default_factory=list)
    """A pool's answers that have gone to one of those callers, and go to the next as well."""

    def add(self, note: Note) -> None:
        edge = note.project_id, note.sender, note.receiver
        key = (*edge, 0 if is_replaceable(note) else note.edge.stamp)
        queued = self.urgent.get(key) or self.background.get(key)
        if queued and queued.edge.stamp > note.edge.stamp:
            return
        queue = self.urgent if key in self.urgent or is_urgent(note) else self.background
        self.background.pop(key, None)
        if key in queue or len(queue) < MAX_QUEUED:
            queue[key] = note

    def take(self) -> Batch:
        notes: list[Note] = []
        for queue in (self.urgent, self.background):
            notes += [queue.pop(key) for key in list(islice(queue, MAX_BATCH - len(notes)))]
        bounced, self.bounced = self.bounced, []
        return Batch(notes, bounced)

    def take_reply(self) -> Batch:
        batch, shared = self.take(), self.shared
        answers = (n for n in batch.notes if isinstance(n, Notice) and n.is_awaited)
        self.shared = [n for n in answers if is_pool(n.sender)] if self.callers else []
        return Batch(shared + batch.notes, batch.bounced)
