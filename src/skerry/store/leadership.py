"""One term's leadership: what each follower has, what is committed, and which reads are safe.

Only a bare quorum of followers, the eager ones, is asked for each commit and each read. The others
get their entries with the heartbeat, and are asked as soon as the eager ones are slow. The commit
index rides on whatever is sent next.

Every batch of messages has a round number, which acknowledgements echo. A quorum that echoes a
round sent after a read arrived proves that no later leader existed when it arrived.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from skerry.store.messages import Ack, Append, Config, Entry, TakeOver
from skerry.store.stable import Stable
from skerry.store.timing import Timing

MAX_UNACKNOWLEDGED_BYTES = 8 << 20
MAX_LAZY_ENTRIES = 256
BEATS_BETWEEN_ACKS = 4


@dataclass(slots=True)
class Follower:
    name: str
    sent: int
    # These two count toward quorums, so only a recovered replica's word raises them.
    match: int = 0
    round: int = 0
    silent_beats: int = 0
    is_eager: bool = True
    is_healthy: bool = False
    is_due: bool = True
    is_catching_up: bool = False
    asked_index: int = 0
    asked_round: int = 0
    rewound_in_round: int = 0
    read_ticket: int = 0
    sent_at: float = -math.inf
    unacknowledged: deque[tuple[int, int]] = field(default_factory=deque)
    unacknowledged_bytes: int = 0

    @property
    def is_live(self) -> bool:
        return self.is_healthy and self.silent_beats <= BEATS_BETWEEN_ACKS + 1


class Leadership:
    def __init__(self, stable: Stable, timing: Timing, now: float) -> None:
        self._stable, self._log, self._timing = stable, stable.log, timing
        self.term = stable.state.term
        self.followers: dict[str, Follower] = {}
        self.successor: Follower | None = None
        # The newest of this replica's own read tickets that is confirmed.
        self.read_ticket = 0
        self._voters: list[Follower] = []
        self._others_needed = 0
        self._round = self._wanted_round = self._confirmed_round = 0
        self._reads: deque[tuple[int, Follower | None, int]] = deque()
        self._beat_at = now + timing.heartbeat_s
        self._hedge_at = self._hand_over_until = math.inf
        self._asks_everybody = True
        self._told_successor = False
        self._adopt(self._log.config)
        self.first_index = self.propose(b"")

    @property
    def deadline(self) -> float:
        return min(self._beat_at, self._hedge_at)

    def propose(self, data: bytes) -> int:
        self._log.append(Entry(self.term, data))
        return self._log.last

    def reconfigure(self, config: Config) -> int:
        """The caller has checked that this is a single step, and that the last one is committed."""
        self._log.append(Entry(self.term, b"", config))
        self._adopt(config)
        return self._log.last

    def confirm(self, reader: Follower | None, ticket: int) -> None:
        # A recovered voter that asks in this term vouches for it, which may be quorum enough.
        if reader and self._others_needed <= 1 and self._is_voter(reader) and self._is_ready:
            reader.read_ticket = max(reader.read_ticket, ticket)
        else:
            self._wanted_round = self._round + 1
            self._reads.append((self._wanted_round, reader, ticket))

    def hand_over(self, successor: Follower, now: float) -> None:
        self.successor, self._told_successor = successor, False
        self._hand_over_until = now + 2 * self._timing.election_s[1]

    def successors(self) -> list[Follower]:
        """The voters that could take over now, the most up to date first."""
        return sorted((f for f in self._voters if f.is_live), key=lambda f: -f.match)

    def forget(self, name: str) -> None:
        """`name` is recovering, so it may no longer have what it acknowledged."""
        if follower := self.followers.get(name):
            follower.match = follower.round = 0
            follower.is_healthy = False

    def hear(self, follower: Follower, ack: Ack) -> None:
        follower.is_healthy = not (ack.recovering or ack.disk_trouble)
        if not ack.recovering:
            follower.silent_beats = 0
            follower.round = max(follower.round, ack.round)
        if ack.accepted:
            follower.sent = max(follower.sent, ack.index)
            if not ack.recovering:
                follower.match = max(follower.match, ack.index)
            while follower.unacknowledged and follower.unacknowledged[0][0] <= ack.index:
                follower.unacknowledged_bytes -= follower.unacknowledged.popleft()[1]
        elif ack.round > follower.rewound_in_round and follower.sent >= self._log.base.index:
            follower.sent = follower.asked_index = min(ack.index, follower.sent)
            follower.rewound_in_round = self._round
            follower.unacknowledged.clear()
            follower.unacknowledged_bytes = 0
            follower.is_due = True

    def tick(self, now: float) -> bool:
        """Returns whether a quorum still follows."""
        if now >= self._hedge_at:
            self._ask_everybody()
        if now >= self._hand_over_until:
            self.successor, self._hand_over_until = None, math.inf
        if now < self._beat_at:
            return True
        # Silence is counted in beats, not seconds, so a stall of this process deposes nobody.
        self._beat_at = now + self._timing.heartbeat_s
        for follower in self.followers.values():
            follower.silent_beats += 1
            if now - follower.sent_at > self._timing.heartbeat_s / 4:
                follower.is_due = True
        heard = sum(f.silent_beats <= self._timing.silent_beats for f in self._voters)
        return heard >= self._others_needed

    def flush(self, now: float) -> None:
        log = self._log
        self._round += 1
        if self._count_quorums():
            self._hedge_at = math.inf
            if self._asks_everybody and self._timing.hedge_s:
                self._keep_the_quickest_eager()
        is_waiting = log.commit < log.last or self._confirmed_round < self._wanted_round
        if is_waiting and not self._asks_everybody and self._hedge_at == math.inf:
            self._hedge_at = now + self._timing.hedge_s
        for follower in self.followers.values():
            self._feed(follower, now)
        successor = self.successor
        if successor and not self._told_successor and log.last == log.commit == successor.match:
            self._told_successor = True
            self._stable.send(successor.name, TakeOver(self.term, self._stable.state.incarnations))

    @property
    def _is_ready(self) -> bool:
        return self._log.commit >= self.first_index

    def _is_voter(self, follower: Follower) -> bool:
        return follower.name in self._log.config.voters

    def _adopt(self, config: Config) -> None:
        self.followers = {
            name: self.followers.get(name) or Follower(name, self._log.last)
            for name in config.voters + config.learners
            if name != self._stable.name
        }
        self._voters = [f for f in self.followers.values() if self._is_voter(f)]
        self._others_needed = config.quorum - 1
        self._ask_everybody()

    def _ask_everybody(self) -> None:
        self._asks_everybody, self._hedge_at = True, math.inf
        for follower in self.followers.values():
            follower.is_eager = self._is_voter(follower)

    def _keep_the_quickest_eager(self) -> None:
        self._asks_everybody = False
        ranked = sorted(self._voters, key=lambda f: (f.match, f.round), reverse=True)
        for follower in ranked[self._others_needed :]:
            follower.is_eager = False

    def _count_quorums(self) -> bool:
        """Raise the commit index and release confirmed reads. Returns whether either moved."""
        log, moved = self._log, False
        if log.commit < log.last:
            synced = sorted([log.durable, *[f.match for f in self._voters]])
            index = synced[-1 - self._others_needed]
            if index > log.commit and index >= self.first_index:
                log.commit, moved = index, True
        if self._reads:
            rounds = sorted([self._round, *[f.round for f in self._voters]])
            confirmed = rounds[-1 - self._others_needed]
            while self._reads and self._reads[0][0] <= confirmed and self._is_ready:
                self._confirmed_round, reader, ticket = self._reads.popleft()
                moved = True
                if reader is None:
                    self.read_ticket = ticket
                else:
                    reader.read_ticket = max(reader.read_ticket, ticket)
        return moved

    def _feed(self, follower: Follower, now: float) -> None:
        log = self._log
        is_needed = (follower.is_eager or follower is self.successor) and (
            follower.asked_index < log.last or follower.asked_round < self._wanted_round
        )
        has_backlog = follower.is_catching_up or log.last - follower.sent >= MAX_LAZY_ENTRIES
        if is_needed or follower.is_due or follower.read_ticket:
            self._send(follower, is_needed, now)
            has_backlog = follower.is_catching_up
        while has_backlog and self._can_take_entries(follower):
            self._send(follower, True, now)
            has_backlog = follower.is_catching_up

    def _can_take_entries(self, follower: Follower) -> bool:
        return (
            follower.sent >= self._log.base.index
            and follower.unacknowledged_bytes < MAX_UNACKNOWLEDGED_BYTES
        )

    def _send(self, follower: Follower, is_needed: bool, now: float) -> None:
        log = self._log
        after = max(follower.sent, log.base.index)
        entries: list[Entry] = []
        if follower.sent < log.last and self._can_take_entries(follower):
            entries, size = log.batch_after(after)
            follower.sent += len(entries)
            follower.unacknowledged.append((follower.sent, size))
            follower.unacknowledged_bytes += size
        follower.is_catching_up = follower.sent < log.last
        wants_ack = (
            is_needed
            or follower.is_catching_up
            or not follower.is_healthy
            or follower.silent_beats >= BEATS_BETWEEN_ACKS
        )
        if wants_ack:
            follower.asked_index, follower.asked_round = log.last, self._round
        append = Append(
            self.term,
            self._stable.state.incarnations,
            after,
            log.term_at(after),
            entries,
            log.commit,
            self._round,
            wants_ack,
            after == log.base.index,
            follower.read_ticket,
        )
        self._stable.send(follower.name, append)
        follower.is_due, follower.read_ticket, follower.sent_at = False, 0, now
