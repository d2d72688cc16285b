"""A replica's hard state and log on their way to disk, and the messages that wait for them.

One write is outstanding at a time, and it takes everything that changed: that is group commit.
A promise (a vote, a candidacy, a survey reply) leaves only after all that preceded it is synced.
"""

from collections import deque

from msgspec.structs import replace

from skerry.store.log import Log
from skerry.store.messages import Base, HardState, Incarnations, Message, Vote, Write

MAX_HELD_MESSAGES = 64


class Stable:
    def __init__(self, name: str, state: HardState, log: Log) -> None:
        self.name, self.state, self.log = name, state, log
        self.outbox: list[tuple[str, Message]] = []
        # What was loaded may so far be only in the page cache, so a replica starts by syncing.
        self.is_dirty = True
        # Entries past this can wait for a sync, as nobody has asked for their acknowledgement.
        self.sync_through: float = 0
        self.writing: Write | None = None
        self.writing_since = 0.0
        self._new_base: Base | None = None
        self._held: deque[tuple[str, Message]] = deque(maxlen=MAX_HELD_MESSAGES)
        self._held_for_this_write: list[tuple[str, Message]] = []

    def send(self, to: str, message: Message) -> None:
        self.outbox.append((to, message))

    def promise(self, to: str, message: Message) -> None:
        if self.is_dirty or self.writing or self.log.durable < self.log.last:
            self.is_dirty = True
            self._held.append((to, message))
        else:
            self.send(to, message)

    def holds_a_vote(self) -> bool:
        """Whether its vote in this term is still waiting for the disk."""
        for _, message in (*self._held, *self._held_for_this_write):
            if type(message) is Vote and message.term == self.state.term:
                return True
        return False

    def learn_incarnations(self, heard: Incarnations) -> list[str]:
        """Merge another replica's vector, and return the names whose count rose."""
        known = self.state.incarnations
        risen = {name: count for name, count in heard.items() if count > known.get(name, 0)}
        if risen:
            self.state.incarnations = known | risen
            self.is_dirty = True
        return list(risen)

    def set_blackout(self, follows_blackout: bool) -> None:
        self.is_dirty |= follows_blackout != self.state.follows_blackout
        self.state.follows_blackout = follows_blackout

    def rebase(self, base: Base) -> None:
        """Start a new log file with the next write: a snapshot ending at `base` is on disk."""
        self._new_base = base
        self.is_dirty = True

    def stalled_s(self, now: float) -> float:
        return now - self.writing_since if self.writing else 0.0

    def needs_write(self) -> bool:
        if self.writing:
            return False
        return self.is_dirty or self.log.last > self.log.handed < self.sync_through

    def take_write(self, now: float) -> Write:
        log, base = self.log, self._new_base
        after = base.index if base else log.handed
        self.writing = Write(replace(self.state), after, log.entries_after(after), log.commit, base)
        self.writing_since = now
        log.handed = log.last
        self.is_dirty, self._new_base = False, None
        if self._held:
            self._held_for_this_write += self._held
            self._held.clear()
        return self.writing

    def written(self) -> None:
        self.writing = None
        self.log.durable = self.log.handed
        if self._held_for_this_write:
            self.outbox += self._held_for_this_write
            self._held_for_this_write.clear()
