"""When a replica gives up on its leader, and the votes that it then gathers."""

import math
from dataclasses import dataclass, field
from random import Random

from skerry.store.timing import Timing

LATE_TICK_S = 0.05
STRAIN_HALF_LIFE_S = 5.0
MAX_STRAIN_S = 3.0
MAX_EXCUSES = 4
MAX_BACKOFF_DOUBLINGS = 5
# A request for votes, and then a vote, can each wait for the sync under way and for its own.
SYNCS_AN_ELECTION = (4, 6)
SLOWEST_SYNC_S = 5.0


@dataclass
class Campaign:
    """It lasts as long as its term, as a vote that waits for a slow disk is still good."""

    votes: set[str] = field(default_factory=set)
    # Once it has a majority: until when it waits in this term for the witnesses.
    waits_until: float | None = None


class ElectionTimer:
    """Stretches when heartbeats come late, so that a busy machine does not look like a dead one."""

    def __init__(self, timing: Timing, random: Random, now: float) -> None:
        self._timing, self._random = timing, random
        self._heard_at = now - timing.election_s[1]
        self._strain_s = 0.0
        self._candidacies = 0
        self._has_lost_leader = False
        self.last_syncs_s = 0.0, 0.0
        self._vote_tells_by = -math.inf
        # The start of a term whose leader it has yet to hear, and how many syncs to allow for that.
        self._term_at, self._syncs_allowed = -math.inf, 0.0
        self.restart(now)

    def note_sync(self, took_s: float) -> None:
        self.last_syncs_s = self.last_syncs_s[1], took_s

    def note_vote_synced(self, now: float) -> None:
        """Its candidate may have been waiting for it alone, and then is about to lead."""
        self._vote_tells_by = now + min(self.last_syncs_s[1], self._timing.election_s[0])

    def has_just_voted(self, now: float) -> bool:
        return now < self._vote_tells_by

    def note_term(self, now: float) -> None:
        self._term_at, self._syncs_allowed = now, 0.0

    def restart(self, now: float) -> None:
        self._timeout_s = self._random.uniform(*self._timing.election_s)
        self._excuses, self._patient_from = 0, now
        self.deadline = now + self._timeout_s

    def hear_leader(self, now: float, is_same_leader: bool) -> None:
        gap_s = now - self._heard_at
        if self._strain_s:
            self._strain_s *= 0.5 ** (gap_s / STRAIN_HALF_LIFE_S)
        late_s = gap_s - 1.5 * self._timing.heartbeat_s
        if is_same_leader and late_s > self._strain_s:
            # By steps, so that one long pause does not slow the next election much.
            self._strain_s = min(late_s, self._strain_s + self._timing.election_s[1], MAX_STRAIN_S)
        self._heard_at, self._excuses, self._candidacies = now, 0, 0
        self._has_lost_leader, self._patient_from, self._term_at = False, now, -math.inf
        self.deadline = now + self._timeout_s + 2 * self._strain_s

    def lose_leader(self, now: float) -> None:
        """Its connection closed, so it probably died. If not, the others refuse the pre-vote."""
        self._has_lost_leader = True
        wait_s = self._timing.election_s[0] * self._random.uniform(0.02, 0.2)
        self.deadline = min(self.deadline, now + wait_s)

    def heard_leader_lately(self, now: float) -> bool:
        return not self._has_lost_leader and now - self._heard_at < 0.8 * self._timing.election_s[0]

    def is_election_overdue(self, now: float) -> bool:
        return now - self._heard_at > 2 * self._timing.election_s[1]

    def has_expired(self, now: float, is_short_of_cpu: bool) -> bool:
        late_s, heartbeat_s = now - self.deadline, self._timing.heartbeat_s
        # Nothing waits in a closed connection, but votes may in the others.
        expects_news = not self._has_lost_leader or self._patient_from == -math.inf
        is_excusable = expects_news and self._excuses < MAX_EXCUSES
        if is_excusable and late_s > (heartbeat_s if self._excuses else LATE_TICK_S):
            # This process was not running, so the leader's messages may be waiting in a socket.
            # If that goes on, the machine is short of time, and the leader's may be too.
            self.deadline = now + (min(2 * late_s, MAX_STRAIN_S) if self._excuses else heartbeat_s)
            self._excuses += 1
        is_patient = is_short_of_cpu and not self._has_lost_leader
        # A leader whose heartbeats come late is that slow to begin them again after a stall, too.
        patience_s = MAX_STRAIN_S + min(2 * self._strain_s, MAX_STRAIN_S)
        until = self._patient_from + self._timeout_s + patience_s
        if is_patient and self.deadline <= now < until:
            # It would lead no better, and an election would add to everybody's work.
            self.deadline = now + heartbeat_s
        if now >= self.deadline and self._awaits_slow_disks(now):
            self.deadline = now + heartbeat_s
        return now >= self.deadline

    def _awaits_slow_disks(self, now: float) -> bool:
        """A candidate asks for votes only after a sync, and until then nobody else waits for it.

        Its own disk stands for the others', if that was slow twice running.
        """
        sync_s = min(*self.last_syncs_s, SLOWEST_SYNC_S)
        if sync_s <= self._timing.election_s[0] / 2:
            return False
        self._syncs_allowed = self._syncs_allowed or self._random.uniform(*SYNCS_AN_ELECTION)
        return now < self._term_at + self._syncs_allowed * sync_s

    def await_votes(self, now: float, is_pre_vote: bool) -> None:
        """A real vote needs two syncs besides its round trip, and the disks may be slow."""
        wait_s = self._timing.election_s[0] / 3 * self._random.uniform(0.5, 1.0)
        self._patient_from = -math.inf  # It has given its leader up, so waiting saves nothing.
        if not is_pre_vote:
            self._candidacies += 1
            wait_s *= 2 ** min(self._candidacies, MAX_BACKOFF_DOUBLINGS)
        self.deadline = now + wait_s
