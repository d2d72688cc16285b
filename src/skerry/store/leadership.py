"""One term's leadership: what each follower has, what is committed, and which reads are safe.

Only a bare quorum of followers, the eager ones, is asked for each commit and each read. The others
get their entries with the heartbeat, and are asked as soon as the eager ones are slow. The commit
index rides on whatever is sent next. At a site with witnesses, a commit also waits for each awaited
replica.

Probes are numbered. A quorum that echoes one sent after a read arrived proves that no later leader
existed when it arrived.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.store.messages import (
    Ack,
    Append,
    Config,
    Entry,
    Probe,
    ReadIndex,
    RollCall,
    TakeOver,
    node_of,
)
from skerry.store.roll_call import Roll
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.witnesses.panel import in_force

MAX_UNACKNOWLEDGED_BYTES = 8 << 20
MAX_LAZY_ENTRIES = 256
MAX_LAG_TO_REJOIN = 4 * MAX_LAZY_ENTRIES
BEATS_BETWEEN_ACKS = 3
# A follower has less work than its leader, so on cores that are as short it is often on time.
PROMPT_FOR_S = 10.0
# No lack of CPU explains a sync that takes this long.
STUCK_DISK_S = 8.0
# A timer adds to what each read costs, so reads have one only for so long after a slow one.
WARY_FOR_S = 60.0


@dataclass(slots=True)
class Follower:
    name: str
    sent: int
    # These two count toward quorums, so only a recovered replica's word raises them.
    match: int = 0
    echoed: int = 0
    is_voter: bool = False
    is_awaited: bool = False
    format: int = 0
    silent_beats: int = 0
    is_eager: bool = True
    is_healthy: bool = False
    # Whether it has lately said that it was short of CPU, and when it last did.
    is_late: bool = False
    late_at: float = -math.inf
    # When it last said that its disk was slow or failing.
    troubled_at: float = -math.inf
    is_due: bool = True
    is_catching_up: bool = False
    asked_index: int = 0
    rewound_in_round: int = 0
    sent_at: float = -math.inf
    unacknowledged: deque[tuple[int, int]] = field(default_factory=deque)
    unacknowledged_bytes: int = 0

    @property
    def is_heard(self) -> bool:
        return self.silent_beats <= BEATS_BETWEEN_ACKS + 1

    @property
    def is_live(self) -> bool:
        return self.is_healthy and self.is_heard


class Leadership:
    """`answer_reads` is given this replica's own read tickets, each with its read index."""

    def __init__(
        self, stable: Stable, timing: Timing, answer_reads: Callable[[int, int], None], now: float
    ) -> None:
        self._stable, self._log, self._timing = stable, stable.log, timing
        self._answer_reads = answer_reads
        self.term = stable.state.term
        self.followers: dict[str, Follower] = {}
        self.successor: Follower | None = None
        # The successor and the cause of a hand-over that has begun; the caller logs and clears it.
        self.hand_over_news: tuple[str, str] | None = None
        self.needs_flush = True
        # Set by the caller: its core is so full that its own turns make reads slow.
        self.is_busy = False
        self.beat_at = now + timing.heartbeat_s
        self.hedge_at = self._hand_over_until = math.inf
        # The steward's wish for a tick.
        self.review_at = math.inf
        # A majority has this index, and whichever awaited replica lacks it by then is a laggard.
        self._held_index, self._held_until = 0, math.inf
        self._awaited: list[Follower] = []
        self._awaits_itself = self._awaits_every_voter = False
        self._voters: list[Follower] = []
        self._others_needed = 0
        self._round = self._probed = 0
        self._reads: deque[tuple[int, float, Follower | None, int]] = deque()
        self._asks_everybody = True
        self._told_successor = self._may_be_deaf = False
        self._health_asked_at = self._wary_until = -math.inf
        self.roll = Roll(timing)
        self._adopt(self._log.config)
        # Logs are compared by term alone, so founders that were told different voters would never
        # notice. A term's first entry says them again.
        witnessing = in_force(self._log.config, stable.state)
        self.first_index = self.reconfigure(replace(self._log.config, witnessing=witnessing))

    @property
    def alarm_at(self) -> float:
        """When it needs a tick, apart from its heartbeats."""
        due = self.hedge_at if self.hedge_at < self.review_at else self.review_at
        if self._reads and self._reads[0][1] < self._wary_until and not self._asks_everybody:
            return min(due, self._reads[0][1] + self._timing.hedge_s)
        return due

    def held_s(self, now: float) -> float:
        """How long past their time laggards have been holding a commit up."""
        return now - self._held_until

    def laggards(self, now: float) -> list[str]:
        """The awaited replicas that a commit should no longer wait for."""
        due = self._held_index if now >= self._held_until else 0
        names = [f.name for f in self._awaited if f.match < due or self._is_outlived(f)]
        return names + [self._stable.name] * (self._awaits_itself and self._log.durable < due)

    def _is_outlived(self, follower: Follower) -> bool:
        """Whether a quorum has been heard since it was due to answer, or it has lost its vote.

        With no such quorum nothing could commit without it, so it stays evidence for a recovery.
        """
        if follower.is_heard or not follower.is_voter:
            return not follower.is_voter
        overdue_beats = follower.silent_beats - BEATS_BETWEEN_ACKS
        return sum(f.silent_beats < overdue_beats for f in self._voters) >= self._others_needed

    def propose(self, data: bytes) -> int:
        self._log.append(Entry(self.term, data))
        self.needs_flush = True
        return self._log.last

    def reconfigure(self, config: Config) -> int:
        """The caller has checked that this is a single step, and that the last one is committed."""
        self._log.append(Entry(self.term, b"", config))
        self._adopt(config)
        return self._log.last

    def is_quorum_with(self, reader: Follower) -> bool:
        """A recovered voter that asks in this term vouches for it, which may be quorum enough."""
        return reader.is_voter and self._others_needed <= 1 and self._log.commit >= self.first_index

    def confirm(self, reader: Follower | None, ticket: int, now: float) -> None:
        if reader and self.is_quorum_with(reader):
            return self._answer(reader, ticket, now)
        if self._reads and now - self._reads[0][1] > self._timing.hedge_s:
            self._ask_everybody()
        self._probed += 1
        self._reads.append((self._probed, now, reader, ticket))
        self._probe()
        if not self._others_needed:
            self._count_echoes(now)

    def probe_everybody(self) -> int:
        """Returns the probe's number."""
        self._probed += 1
        self._ask_everybody()
        self._probe()
        return self._probed

    def echoed_by_a_quorum(self) -> int:
        echoed = [self._probed]
        for follower in self._voters:
            echoed.append(follower.echoed)
        echoed.sort()
        return echoed[-1 - self._others_needed]

    def hand_over(self, successor: Follower, cause: str, now: float) -> None:
        self.hand_over_news = successor.name, cause
        self.successor, self._told_successor = successor, False
        self.needs_flush = True
        self._hand_over_until = now + 2 * self._timing.election_s[1]

    def escape_bad_disk(
        self, is_failing: bool, last_sync_s: float, is_late: bool, now: float
    ) -> None:
        is_stuck = self._stable.stalled_s(now) > STUCK_DISK_S
        was_slow = last_sync_s > self._timing.slow_disk_s / 2
        for follower in self.heirs():
            # When every disk is slow, as on one busy machine, moving would not help.
            is_as_slow = was_slow and now - follower.troubled_at < PROMPT_FOR_S
            # A starved process hears late of its syncs, and so would a starved successor.
            is_the_disk = is_stuck or not (is_as_slow or (is_late and follower.is_late))
            if is_failing or (is_the_disk and follower.match > self._log.durable):
                return self.hand_over(follower, "failing_disk" if is_failing else "slow_disk", now)

    @property
    def is_sealed(self) -> bool:
        """Its successor has been told to stand, and is not elected if it lacks an entry."""
        return self._told_successor and self.successor is not None

    def successors(self) -> list[Follower]:
        """The voters that could take over now, the most up to date first."""
        return sorted((f for f in self._voters if f.is_live), key=lambda f: -f.match)

    def heirs(self) -> list[Follower]:
        """Those of them that would serve, as one at a hub's parent does not."""
        return [follower for follower in self.successors() if not node_of(follower.name)]

    def is_level(self, name: str) -> bool:
        """Whether a commit could wait for that follower from now on."""
        follower = self.followers[name]
        least = max(self.first_index, self._log.commit - MAX_LAG_TO_REJOIN)
        return follower.is_live and not follower.is_catching_up and follower.match >= least

    def ask_after_health(self, now: float) -> None:
        """One that only echoes probes has not said whether it is late. None is fit until it has."""
        if now - self._health_asked_at > PROMPT_FOR_S:
            self._health_asked_at, self.needs_flush = now, True
            for follower in self._voters:
                follower.is_healthy, follower.is_due = False, True

    def forget(self, name: str) -> None:
        """`name` is recovering, so it may no longer have what it acknowledged."""
        if follower := self.followers.get(name):
            follower.match = follower.echoed = 0
            follower.is_healthy = False

    def hear_ack(self, follower: Follower, ack: Ack, now: float, is_carried: bool) -> None:
        """A leader must hear its quorum directly, or some voters would be two detours away."""
        follower.is_healthy = not (ack.recovering or ack.disk_trouble)
        follower.format = ack.format
        if ack.disk_trouble:
            follower.troubled_at = now
        if ack.is_late:
            follower.late_at = now
        if ack.is_late or follower.is_late:
            follower.is_late = now - follower.late_at < PROMPT_FOR_S
        if not (ack.recovering or is_carried):
            self._hear(follower)
        if not ack.accepted:
            return self._rewind(follower, ack)
        index, unacknowledged = ack.index, follower.unacknowledged
        if index > self._log.last:
            return
        while unacknowledged and unacknowledged[0][0] <= index:
            follower.unacknowledged_bytes -= unacknowledged.popleft()[1]
        if index > follower.sent:
            follower.sent = index
        if follower.is_catching_up or self.successor:
            self.needs_flush = True
        if index > follower.match and not ack.recovering:
            follower.match = index
            self.count_syncs(now)

    def hear_echo(self, follower: Follower, number: int, now: float) -> None:
        self._hear(follower)
        if number > follower.echoed:
            follower.echoed = number
            self._count_echoes(now)

    def count_syncs(self, now: float) -> None:
        log = self._log
        synced = [log.durable]
        for follower in self._voters:
            synced.append(follower.match)
        synced.sort()
        index = synced[-1 - self._others_needed]
        if index <= log.commit or index < self.first_index:
            return
        index = self._on_every_awaited_disk(index, now)
        if index > log.commit and index >= self.first_index:
            log.commit, self.hedge_at = index, math.inf
            if self._asks_everybody:
                self._keep_eager(lambda follower: follower.match)
            if self._reads:
                self._count_echoes(now)
            if index < log.last or self.successor:
                self.needs_flush = True

    def tick(self, now: float) -> bool:
        """Returns whether to go on leading. One that is no voter stops at its first commit."""
        has_slow_read = self._reads and now - self._reads[0][1] > self._timing.hedge_s
        if has_slow_read or now >= self.hedge_at:
            self._ask_everybody()
            if self._reads:
                self._probe()
        if now >= self.review_at or self.review_at > self._held_until:
            self.review_at = self._held_until if now < self._held_until else math.inf
        if now < self.beat_at:
            return True
        if now >= self._hand_over_until:
            self.successor, self._hand_over_until = None, math.inf
        self.beat_at, self.needs_flush = now + self._timing.heartbeat_s, True
        heard = 0
        # Silence is counted in beats, not seconds, so a stall of this process deposes nobody.
        for follower in self.followers.values():
            follower.silent_beats += 1
            heard += follower.is_voter and follower.silent_beats <= self._timing.silent_beats
            if now - follower.sent_at > self._timing.heartbeat_s / 4:
                follower.is_due = True
        self._call_roll()
        is_voter = self._stable.name in self._log.config.voters
        return heard >= self._others_needed and (is_voter or self._log.commit < self.first_index)

    def reassure(self, member: str) -> None:
        """A follower whose connection closed will campaign before the next heartbeat."""
        if follower := self.followers.get(member):
            follower.is_due = self.needs_flush = True

    def flush(self, now: float) -> None:
        log, successor = self._log, self.successor
        self.needs_flush = False
        if self._may_be_deaf:
            return
        self._round += 1
        if log.commit < log.last and not self._asks_everybody and self.hedge_at == math.inf:
            # With nobody left to ask, the tick serves only to notice a laggard.
            may_wait = self._awaits_every_voter and self._held_until == math.inf
            self.hedge_at = now + (self._timing.laggard_s if may_wait else self._timing.hedge_s)
        for follower in self.followers.values():
            is_needed = (
                follower.is_eager or follower.is_awaited or follower is successor
            ) and follower.asked_index < log.last
            if is_needed or follower.is_due:
                self._send(follower, is_needed, 0, now)
            while (
                follower.is_catching_up or log.last - follower.sent >= MAX_LAZY_ENTRIES
            ) and self._can_take_entries(follower):
                self._send(follower, True, 0, now)
        if successor and not self._told_successor and log.last == log.commit == successor.match:
            self._told_successor = True
            self._stable.send(successor.name, TakeOver(self.term, self._stable.state.incarnations))

    def _on_every_awaited_disk(self, on_a_majority: int, now: float) -> int:
        index = on_a_majority
        if self._awaits_itself and self._log.durable < index:
            index = self._log.durable
        for follower in self._awaited:
            if follower.match < index:
                index = follower.match
        if index == on_a_majority:
            self._held_index, self._held_until = 0, math.inf
        elif index >= self._held_index:
            self._held_index, self._held_until = on_a_majority, now + self._timing.laggard_s
            # Otherwise the hedge's tick comes first, and few commits are held for as long as that.
            if self._asks_everybody:
                self.review_at = min(self.review_at, self._held_until)
        return index

    def _hear(self, follower: Follower) -> None:
        follower.silent_beats = 0
        if self._may_be_deaf and len(self._heard()) >= self._others_needed:
            self._may_be_deaf, self.needs_flush = False, True

    def _heard(self) -> list[str]:
        return [follower.name for follower in self._voters if follower.is_heard]

    def _call_roll(self) -> None:
        """With no quorum it sends only probes, which keep no follower from electing another."""
        stable, heard = self._stable, self._heard()
        self.roll.call(heard)
        self._may_be_deaf = len(heard) < self._others_needed
        if self._may_be_deaf:
            self._ask_everybody()
            self._probe()
        elif len(heard) < len(self._voters):
            for name in heard:
                stable.send(name, RollCall(self.term, stable.state.incarnations))

    def _adopt(self, config: Config) -> None:
        awaited = in_force(config, self._stable.state).awaited
        self.followers = {
            name: self.followers.get(name) or Follower(name, self._log.last)
            # One that has been removed is needed until it is left out, or the witnessing has ended.
            for name in (*config.voters, *config.learners, *awaited)
            if name != self._stable.name
        }
        for follower in self.followers.values():
            follower.is_voter = follower.name in config.voters
            follower.is_awaited = follower.name in awaited or follower.name == config.keeper
        self._awaited = [follower for follower in self.followers.values() if follower.is_awaited]
        self._awaits_itself = self._stable.name in awaited
        self._voters = [follower for follower in self.followers.values() if follower.is_voter]
        self._awaits_every_voter = all(follower.is_awaited for follower in self._voters)
        self._others_needed = config.quorum - (self._stable.name in config.voters)
        self._ask_everybody()

    def _ask_everybody(self) -> None:
        self._asks_everybody = self.needs_flush = True
        self.hedge_at = math.inf
        for follower in self.followers.values():
            follower.is_eager = follower.is_voter

    def _keep_eager(self, progress: Callable[[Follower], int]) -> None:
        """Those that have just made a quorum stay eager, and the rest turn lazy."""
        if self._timing.hedge_s:
            self._asks_everybody, self.needs_flush = False, True
            for follower in sorted(self._voters, key=progress, reverse=True)[self._others_needed :]:
                follower.is_eager = False

    def _probe(self) -> None:
        stable = self._stable
        probe = Probe(self.term, stable.state.incarnations, self._probed)
        for follower in self._voters:
            if follower.is_eager:
                stable.outbox.append((follower.name, probe))

    def _count_echoes(self, now: float) -> None:
        confirmed, reads = self.echoed_by_a_quorum(), self._reads
        if not reads or reads[0][0] > confirmed or self._log.commit < self.first_index:
            return
        if now - reads[0][1] > self._timing.hedge_s:
            self._wary_until = -math.inf if self.is_busy else now + WARY_FOR_S
        # While a write waits, a follower that only echoes quickly must not crowd out the rest.
        if self._asks_everybody and self._log.commit == self._log.last:
            self._keep_eager(lambda follower: follower.echoed)
        while reads and reads[0][0] <= confirmed:
            _, _, reader, ticket = reads.popleft()
            if reader is None:
                self._answer_reads(ticket, self._log.commit)
            else:
                self._answer(reader, ticket, now)

    def _answer(self, reader: Follower, ticket: int, now: float) -> None:
        stable, commit = self._stable, self._log.commit
        if reader.sent < commit:
            self._round += 1
            self._send(reader, False, ticket, now)
        else:
            answer = ReadIndex(self.term, stable.state.incarnations, ticket, commit)
            stable.outbox.append((reader.name, answer))

    def _rewind(self, follower: Follower, rejection: Ack) -> None:
        if rejection.round > follower.rewound_in_round and follower.sent >= self._log.base.index:
            follower.sent = follower.asked_index = min(rejection.index, follower.sent)
            follower.rewound_in_round = self._round
            follower.unacknowledged.clear()
            follower.unacknowledged_bytes = 0
            follower.is_due = self.needs_flush = True

    def _can_take_entries(self, follower: Follower) -> bool:
        return (
            follower.sent >= self._log.base.index
            and follower.unacknowledged_bytes < MAX_UNACKNOWLEDGED_BYTES
        )

    def _send(self, follower: Follower, is_needed: bool, read_ticket: int, now: float) -> None:
        log = self._log
        after = follower.sent if follower.sent > log.base.index else log.base.index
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
            # The answer may have been lost, and a follower that echoes probes never looks silent.
            or (follower.is_due and follower.match < follower.asked_index)
        )
        if wants_ack:
            follower.asked_index = log.last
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
            read_ticket,
        )
        self._stable.outbox.append((follower.name, append))
        follower.is_due, follower.sent_at = False, now
