"""Raft as a state machine with no I/O. It takes messages, the time and finished writes.

After any input the caller runs `flush`, sends `stable.outbox`, makes the write that `stable` needs,
and applies up to `log.commit`. It calls `tick` at `deadline`, and at a leader's `alarm_at`.

A replica that is recovering neither votes, campaigns nor reads, and its acknowledgements do not
count. Whatever it said in an earlier incarnation stops counting wherever the new one is known.

A replica that a vouch left out may have committed entries that the group went on without. It
answers no read from them, and gives up all that it holds for a snapshot once it is contradicted.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable
from random import Random

from skerry.runtime.release import FORMAT
from skerry.store.detours import Detours
from skerry.store.election import Campaign, ElectionTimer
from skerry.store.formats import adopt_if_due
from skerry.store.leadership import Leadership
from skerry.store.log import BrokenInvariant
from skerry.store.lone import LoneLeadership
from skerry.store.messages import (
    BLACKOUTS,
    LOSS_ACCEPTED,
    LOSS_SHOWN,
    VOUCHED,
    Ack,
    Append,
    Base,
    Copy,
    Detour,
    Echo,
    Fetch,
    HardState,
    Message,
    Offer,
    Position,
    Present,
    Probe,
    ReadIndex,
    ReadRequest,
    RollCall,
    Stage,
    Statement,
    Survey,
    SurveyReply,
    TakeOver,
    Vote,
    VoteRequest,
    Witnessing,
    node_of,
)
from skerry.store.recovery import Phase, Recovery, answer_fetch, answer_survey
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.witnesses.evidence import MAX_VOTERS_FOR_MARKS, Proof
from skerry.store.witnesses.panel import Panel, in_force
from skerry.store.witnesses.steward import Steward

MAX_READ_INDEXES = 1024
# Past this, a follower answers the leader without waiting for its sync.
ACK_WAIT_S = 0.1
READ_RETRY_S = 0.2
LONGEST_WITNESS_WAIT_S = 10.0
# If the work itself is too much, each successor is starved in turn, and moving only adds to it.
STARVED_HAND_OVER_EVERY_S = 30.0
# Its successor may have a reason of its own to hand back.
LOST_LINK_HAND_OVER_EVERY_S = 30.0

WENT_BACK = "A majority of the disks went back in time. Move this data directory aside."


class Raft:
    """`stable.state.epoch` is 0 unless the boot mark shows that the disk has forgotten nothing."""

    def __init__(
        self,
        stable: Stable,
        timing: Timing,
        random: Random,
        secret_bytes: Callable[[int], bytes],
        acquaintances: Callable[[], Iterable[str]],
        now: float,
    ) -> None:
        # For a hub of one. It takes the recovery, the state, and how long its survey has waited.
        self.may_resume: Callable[[Recovery, HardState, float], bool] = lambda *_: True
        self.stable, self.state, self.log, self.name = stable, stable.state, stable.log, stable.name
        self.timing, self._random, self._acquaintances = timing, random, acquaintances
        self.leader: str | None = None
        self.leadership: Leadership | None = None
        self.campaign: Campaign | None = None
        # Who would vote for it in the next term, while it asks that.
        self.pre_votes: set[str] | None = None
        self.recovery: Recovery | None = None
        self.panel = Panel(self.state, random, secret_bytes)
        self.steward: Steward | None = None
        # What stood in for a silent replica, if this process's latest recovery did without one.
        self.resumed_by: Proof | None = None
        # Since when it has been winning elections that the witnesses have yet to confirm.
        self._unconfirmed_since = math.inf
        # The first and the latest of an unbroken run of votes, since it last knew a leader.
        self._voted_between = math.inf, -math.inf
        # A candidate whose better log was stored by 0.6.0, and so names no witnesses.
        self.old_rival: str | None = None
        # Asked each time, as a disk fails and is mended between ticks.
        self.disk_is_failing: Callable[[], object] = lambda: False
        # Set by the caller: its timers ran late lately; and so late, so long, that it refuses work.
        self.is_late = self.is_starved = False
        self._starved_hand_over_at = self._lost_link_hand_over_at = now
        self._reached: list[str] = []
        self.detours = Detours(timing)
        # Set by anything but steady replication and reads; the caller then looks, and clears it.
        self.has_news = True
        # Set when this log cannot be extended without a snapshot; the caller fetches and clears it.
        self.snapshot_source: str | None = None
        # The leader has committed entries that this log lacks.
        self.is_behind = False
        # This term's leader or source lacks entries that are committed here.
        self.has_diverged = False
        # The last term that this process led. In that one, it knows all that was acknowledged.
        self.led_term = 0
        # Reads up to each ticket are linearizable once the entry at its position is applied.
        self.read_indexes: deque[tuple[int, Position]] = deque(maxlen=MAX_READ_INDEXES)
        # Tickets start at random, so that an answer to an earlier process matches none of them.
        self._read_asked = self._read_sent = self._read_answered = random.getrandbits(60) + 1
        self._read_sent_at = now
        self._timer = ElectionTimer(timing, random, now)
        self._made_way_for: set[str] = set()
        self._agreed = 0
        self._owes_ack = self._has_refused_a_worse_log = False
        if not self.state.epoch:
            self._recover(now)

    @property
    def deadline(self) -> float:
        if self.leadership:
            return self.leadership.beat_at
        if self.recovery:
            return min(self.recovery.deadline, self._timer.deadline)
        return self._timer.deadline

    @property
    def witnessing(self) -> Witnessing:
        return in_force(self.log.config, self.state)

    @property
    def is_standing(self) -> bool:
        return self.campaign is not None or self.pre_votes is not None

    def is_held_up(self, now: float) -> bool:
        """Whether it has a majority, but neither all the awaited replicas nor the witnesses."""
        held_s = self.leadership.held_s(now) if self.leadership else now - self._unconfirmed_since
        return held_s > self.timing.election_s[1]

    def votes_in_vain(self, now: float) -> bool:
        """Whether it keeps voting, and nobody leads. Only a candidate learns why."""
        first, latest = self._voted_between
        return now - latest < self.timing.election_s[1] < latest - first

    def has_disk_trouble(self, now: float) -> bool:
        return bool(self.disk_is_failing()) or self.stable.stalled_s(now) > self.timing.slow_disk_s

    def ask_read(self) -> int:
        self._read_asked += 1
        return self._read_asked

    def suspect_leader(self, now: float) -> None:
        self._timer.lose_leader(now)
        if self.is_late and not self.leadership:
            # Its next tick may be long in coming, and calls would go to a dead node until then.
            self._set_leader(None)
        self.has_news = True

    def tick(self, now: float) -> None:
        self.has_news = True
        if self.leadership:
            adopt_if_due(self.stable, self.leadership, self.timing)
            if not self.leadership.tick(now):
                self._stand_down(now)
            elif self.has_disk_trouble(now) and not self.leadership.successor:
                is_failing, last_s = bool(self.disk_is_failing()), self._timer.last_syncs_s[-1]
                self.leadership.escape_bad_disk(is_failing, last_s, self.is_late, now)
            elif self.is_starved and not self.leadership.successor:
                self._escape_starvation(self.leadership, now)
            if self.steward:
                self.steward.review(now)
            return
        if self._timer.has_expired(now, self.is_late):
            self._set_leader(None)
            if self.campaign and now < (self.campaign.waits_until or now):
                # Asking again keeps its voters from standing.
                self._timer.deadline = now + self.timing.heartbeat_s
                self._ask_for_votes(is_pre_vote=False)
            else:
                self._campaign(now, is_pre_vote=True)
        if self.recovery and now >= self.recovery.deadline:
            self.recovery.tick(now, has_leader=self.leader is not None)

    def flush(self, now: float) -> None:
        leadership = self.leadership
        if self._read_sent < self._read_asked and self.leader and not self.recovery:
            self._read_sent, self._read_sent_at = self._read_asked, now
            if leadership:
                leadership.confirm(None, self._read_sent, now)
            else:
                state = self.state
                request = ReadRequest(state.term, state.incarnations, self._read_sent)
                self.stable.outbox.append((self.leader, request))
        if leadership:
            if leadership.needs_flush:
                leadership.flush(now)
        elif self._owes_ack:
            self._owes_ack = False
            self._acknowledge(min(self._agreed, self.log.durable), now)

    def written(self, now: float) -> None:
        stable = self.stable
        write, durable = stable.writing, self.log.durable
        self._timer.note_sync(now - stable.writing_since)
        if self.leader is None and stable.holds_a_vote():
            self._timer.note_vote_synced(now)
        stable.written()
        if self.leadership:
            return self.leadership.count_syncs(now)
        if durable < stable.sync_through and durable < self.log.durable:
            self._owes_ack = True
        recovery = self.recovery
        if (
            recovery
            and recovery.phase is Phase.SEAL
            and write
            and write.state.epoch == self.state.epoch
        ):
            self.resumed_by = recovery.proof
            self.recovery, self._owes_ack, self.has_news = None, True, True

    def install(self, base: Base, source: str, source_term: int, now: float) -> bool:
        """Adopt a snapshot that is already on disk, unless the log has caught up meanwhile."""
        log = self.log
        if source_term > self.state.term:
            self._enter_term(source_term, now)
        is_copying = self.recovery is not None and self.recovery.phase is not Phase.SEAL
        is_current = source_term == self.state.term and (source == self.state.leader or is_copying)
        # What was committed before a vouch may have been given up since.
        if self._predates_a_vouch(base.term) and not is_current:
            return False
        is_replacement = self.has_diverged and is_current
        is_needless = base.index <= log.commit or log.has(base.index, base.term)
        if self.leadership or (is_needless and not is_replacement):
            return False
        self.is_behind = self.has_diverged = False
        log.discard_for(base)
        self.stable.rebase(base)
        self._agreed = self.stable.sync_through = base.index
        if self.recovery:
            self.recovery.seal_if_copied()
        return True

    def receive(self, sender: str, message: Message, now: float) -> None:
        state = self.state
        if message.incarnations != state.incarnations and not self._is_fresh(sender, message, now):
            return
        if message.term != state.term:
            if message.term < state.term:
                return self._receive_unusual(sender, message, now)
            self._enter_term(message.term, now)
        if leadership := self.leadership:
            if (follower := leadership.followers.get(sender)) is None:
                self._receive_unusual(sender, message, now)
            elif type(message) is Ack:
                is_carried = self.detours.ways and self.detours.carrier_for(sender, now)
                leadership.hear_ack(follower, message, now, bool(is_carried))
            elif type(message) is ReadRequest:
                leadership.confirm(follower, message.ticket, now)
            elif type(message) is Echo:
                self.detours.close(sender)
                leadership.hear_echo(follower, message.number, now)
            else:
                self._receive_unusual(sender, message, now)
        elif type(message) is Append:
            self._follow(sender, message, now)
        elif type(message) is ReadIndex:
            if message.index > self.log.commit:
                self.log.commit = max(self.log.commit, min(message.index, self._agreed))
            self._answer_reads(message.ticket, message.index)
        elif type(message) is Probe and not self.recovery:
            self.stable.outbox.append(
                (sender, Echo(state.term, state.incarnations, message.number))
            )
        else:
            self._receive_unusual(sender, message, now)

    def hear_witness(self, seat: str, nonce: int, stored: Statement, now: float) -> None:
        """Like a peer's message, its answer may end this term, or void what others have said.

        The caller has checked that it is not forged.
        """
        if self.steward and seat in self.witnessing.seats:
            self.steward.overhear(stored)
        if not self.panel.hear(seat, nonce, stored):
            return
        self.has_news = True
        for name in self.stable.learn_incarnations(stored.incarnations):
            self._forget(name, now)
        if stored.term > self.state.term:
            self._enter_term(stored.term, now)
        if self.steward:
            self.steward.review(now)
        elif self.recovery:
            self.recovery.hear_witness(now)
        elif self.campaign:
            self._lead_if_elected(self.campaign, now)

    def tell_format(self, member: str) -> None:
        """It may be upgraded, and only behind. A probe changes nothing else."""
        self.stable.send(member, Probe(self.state.term, self.state.incarnations, 0))

    def dismiss_witnesses(self, term: int, now: float) -> None:
        """On an operator's word, for a replica that is not recovering."""
        self.stable.learn_incarnations({VOUCHED: term})
        self._enter_term(max(term, self.state.term + 1), now)

    def begin_clean_stop(self, now: float) -> bool:
        """End this incarnation, if a mark of that would be of use. The caller then keeps silent.

        The next process will have to withdraw the mark, so none is left with no witnesses about.
        """
        witnessing, voters = self.witnessing, self.log.config.voters
        could_show = self.panel.count_present(witnessing, now) >= witnessing.must_show
        is_witnessed = witnessing.stage is Stage.ACTIVE and could_show
        if self.recovery or not is_witnessed or not 1 < len(voters) <= MAX_VOTERS_FOR_MARKS:
            return False
        self._recover(now)
        return True

    def mark_clean_stop(self) -> None:
        """Only once the boot mark has gone, or the disk before this write could still act."""
        self.state.stopped_in = self.state.incarnations.get(self.name, 0)
        self.state.stop_note = self._random.getrandbits(62) + 1
        self.stable.is_dirty = True

    def _is_fresh(self, sender: str, message: Message, now: float) -> bool:
        """Learn what the sender knows, and tell whether it speaks in its latest incarnation."""
        self.has_news = True
        for name in self.stable.learn_incarnations(message.incarnations):
            self._forget(name, now)
        latest = self.state.incarnations.get(sender, 0)
        return message.incarnations.get(sender, 0) == latest or isinstance(message, Survey)

    def _receive_unusual(self, sender: str, message: Message, now: float) -> None:
        state, self.has_news = self.state, True
        is_current = message.term == state.term
        match message:
            case Append() | Probe() | VoteRequest() if not is_current:
                # Only its term matters: it tells the sender that its own is over.
                self.stable.send(sender, Ack(state.term, state.incarnations, 0, False, True, True))
            case Append():
                self._note_leader(sender)
            case VoteRequest():
                self._vote(sender, message, now)
            case Vote() if is_current:
                self._count_vote(sender, message, now)
            case TakeOver() if is_current and not self.leadership:
                self._starved_hand_over_at = now + STARVED_HAND_OVER_EVERY_S
                self._campaign(now, is_pre_vote=False)
            case RollCall() if is_current:
                self._answer_roll_call(sender)
            case Echo() if is_current and sender not in self._reached:
                self._reached.append(sender)
            case Present() if is_current and self.leadership:
                self._escape_lost_link(self.leadership, sender, message.reached, now)
                self._renew_detours(self.leadership, sender, message.reached, now)
            case Detour() if is_current and not self.leadership:
                self.detours.open(sender, message.carrier, now)
            case Offer():
                self.detours.take_offer(sender, now)
            case Survey():
                if self.recovery and not (state.stop_note or message.is_whole):
                    self.stable.set_blackout(True)
                answer_survey(self.stable, sender, message, self.recovery is not None)
            case SurveyReply() if self.recovery:
                if message.may_have_forgotten and not state.stop_note:
                    self.stable.set_blackout(True)
                self.recovery.hear(sender, message, now)
            case Fetch():
                answer_fetch(self.stable, sender, message)
            case Copy() if self.recovery and self.leader is None:
                self._agreed = self.stable.sync_through = 0
                is_awaited = self.recovery.awaits(message) and self._predates_a_vouch(
                    self.log.committed_position[0]
                )
                if (is_awaited and self._diverges_from(message)) or self.recovery.copy(
                    message, now
                ):
                    self.snapshot_source = sender

    def _set_leader(self, leader: str | None) -> None:
        self.leader, self._read_sent, self.has_news = leader, self._read_answered, True
        if leader:
            self._made_way_for.clear()
            self._voted_between = math.inf, -math.inf
            self._unconfirmed_since, self.old_rival = math.inf, None

    def _stand_down(self, now: float) -> None:
        if self.leadership or self.is_standing:
            self._timer.restart(now)
        self.leadership = self.campaign = self.pre_votes = self.steward = None
        if not self.recovery:
            self.panel.close()
        self.detours.close_all()
        self.is_behind = self.has_diverged = False
        self._agreed = self.stable.sync_through = 0
        self._set_leader(None)

    def _enter_term(self, term: int, now: float) -> None:
        self.state.term, self.state.voted_for, self.state.leader = term, None, None
        self._timer.note_term(now)
        self.stable.is_dirty = True
        self._stand_down(now)

    def _recover(self, now: float) -> None:
        self._stand_down(now)
        self.recovery = Recovery(
            self.stable,
            self.timing,
            self._random,
            self.panel,
            self._acquaintances,
            self._enter_term,
            lambda recovery, waited_s: self.may_resume(recovery, self.state, waited_s),
            now,
        )

    def has_seen_leader_write(self) -> bool:
        """Whether a transaction of the present leader has committed, and not just its election."""
        log, index = self.log, self.log.commit
        while self.leader and index > log.base.index and log.term_at(index) == self.state.term:
            if log.entry(index).data:
                return True
            index -= 1
        return False

    def announce_blackout(self) -> None:
        self.stable.learn_incarnations({BLACKOUTS: self.state.incarnations.get(BLACKOUTS, 0) + 1})
        self.stable.set_blackout(True)

    def admit_loss(self, revision: int, now: float) -> None:
        self.has_news = True
        for name in self.stable.learn_incarnations({LOSS_SHOWN: revision}):
            self._forget(name, now)
        # A later restore or vouch begins past every term, and must be past this revision too.
        if revision > self.state.term:
            self._enter_term(revision, now)

    def _forget(self, name: str, now: float) -> None:
        if name in (VOUCHED, BLACKOUTS):
            self.stable.set_blackout(True)
        if self.recovery:
            self.recovery.forget(name, now)
        elif name == self.name:
            # An abandoned recovery announced a higher number than the one that this replica took.
            self._recover(now)
        elif self.leadership and name in (LOSS_ACCEPTED, LOSS_SHOWN):
            self._stand_down(now)  # The next leader tells the services before it serves.
        elif self.leadership:
            self.leadership.forget(name)
        else:
            if self.campaign:
                self.campaign.votes.discard(name)
            if self.pre_votes:
                self.pre_votes.discard(name)

    def _follow(self, leader: str, append: Append, now: float) -> None:
        if self.recovery and not self.recovery.accepts_entries:
            return
        log = self.log
        self._timer.hear_leader(now, self.state.leader == leader)
        if self.leader != leader or self.campaign or self.pre_votes is not None:
            self._note_leader(leader)
            self.campaign, self.pre_votes, self._has_refused_a_worse_log = None, None, False
            self._set_leader(leader)
        if append.read_ticket:
            self._answer_reads(append.read_ticket, append.commit)
        if self._read_answered < self._read_sent and now - self._read_sent_at > READ_RETRY_S:
            self._read_sent = self._read_answered
        is_next = append.after == log.last and append.after_term == log.last_term
        if (self.has_diverged or not is_next) and self._rejects(leader, append, now):
            return
        if (agreed := log.merge(append.after, append.entries, append.commit)) > self._agreed:
            self._agreed = agreed
        self.is_behind = log.commit < append.commit
        if self.recovery:
            self.recovery.seal_if_copied()
        if append.wants_ack:
            stable = self.stable
            is_new = self._agreed > stable.sync_through and self._agreed > log.durable
            stable.sync_through = self._agreed
            if not is_new or stable.stalled_s(now) > ACK_WAIT_S:
                self._owes_ack = True

    def _rejects(self, leader: str, append: Append, now: float) -> bool:
        """Whether it does not fit this log. The leader is then told so."""
        log, self.is_behind = self.log, True
        if self._diverges_from(append):
            self.snapshot_source, self.has_news = leader, True
            self._acknowledge(0, now)
            return True
        if log.has(append.after, append.after_term):
            return False
        if append.is_oldest:
            self.snapshot_source, self.has_news = leader, True
        resume_at = log.last if append.after > log.last else log.commit
        self._acknowledge(resume_at, now, rejected_round=append.round)
        return True

    def _note_leader(self, leader: str) -> None:
        state = self.state
        if state.leader not in (None, leader):
            raise BrokenInvariant(
                f"Both {state.leader} and {leader} have led term {state.term}. {WENT_BACK}"
            )
        state.leader = leader

    def _predates_a_vouch(self, term: int) -> bool:
        return term < self.state.incarnations.get(VOUCHED, 0)

    def _diverges_from(self, other: Append | Copy) -> bool:
        if self.log.is_contradicted(other.after, other.after_term, other.entries):
            if not self._predates_a_vouch(self.log.committed_position[0]):
                raise BrokenInvariant(f"The group lacks entries committed here. {WENT_BACK}")
            self.has_diverged = True
            known = self.state.incarnations
            if self.log.committed_position[0] >= known.get(LOSS_ACCEPTED, 0):
                # The operator's word was mistaken. The leader hears of it with the next message.
                self.stable.learn_incarnations({LOSS_ACCEPTED: known[VOUCHED]})
        return self.has_diverged

    def _acknowledge(self, index: int, now: float, rejected_round: int = 0) -> None:
        if self.leader:
            state = self.state
            ack = Ack(
                state.term,
                state.incarnations,
                index,
                not rejected_round,
                self.recovery is not None,
                self.has_disk_trouble(now),
                rejected_round,
                self.is_late,
                True,
                FORMAT,
            )
            self.stable.outbox.append((self.leader, ack))

    def _answer_reads(self, ticket: int, index: int) -> None:
        if self._read_answered < ticket <= self._read_asked:
            self._read_answered = ticket
            self.read_indexes.append((ticket, (self.state.term, index)))

    def _escape_starvation(self, leadership: Leadership, now: float) -> None:
        leadership.ask_after_health(now)
        prompt = [follower for follower in leadership.heirs() if not follower.is_late]
        if prompt and now >= self._starved_hand_over_at:
            self._starved_hand_over_at = now + STARVED_HAND_OVER_EVERY_S
            leadership.hand_over(prompt[0], "short_of_cpu", now)

    def _answer_roll_call(self, leader: str) -> None:
        state, reached, self._reached = self.state, self._reached, []
        self.stable.send(leader, Present(state.term, state.incarnations, reached))
        for voter in self.log.config.voters:
            if voter not in (self.name, leader):
                self.stable.send(voter, Probe(state.term, state.incarnations, 0))

    def _escape_lost_link(
        self, leadership: Leadership, voter: str, reached: list[str], now: float
    ) -> None:
        is_better = leadership.roll.is_better_placed(voter, reached)
        fit = [f for f in leadership.heirs() if f.name == voter and not f.is_late]
        if is_better and fit and not leadership.successor and now >= self._lost_link_hand_over_at:
            self._lost_link_hand_over_at = now + LOST_LINK_HAND_OVER_EVERY_S
            leadership.hand_over(fit[0], "lost_link", now)

    def _renew_detours(
        self, leadership: Leadership, voter: str, reached: list[str], now: float
    ) -> None:
        state, detours = self.state, self.detours
        for name in reached:
            follower = leadership.followers.get(name)
            if not follower or follower.is_heard or not leadership.roll.could_carry(voter, name):
                continue
            if detours.carrier_for(name, now) in (None, voter):
                detours.open(name, voter, now)
                self.stable.send(name, Detour(state.term, state.incarnations, voter))
                # An echo of this ends the detour.
                self.stable.send(name, Probe(state.term, state.incarnations, 0))

    def _may_stand(self, is_pre_vote: bool) -> bool:
        """A change of members that some hold and some lack can leave the best log with no voter.

        Likewise, a voter at a hub's parent stands only when the hub's own cannot be elected.
        """
        has_refused, self._has_refused_a_worse_log = self._has_refused_a_worse_log, False
        has_won_pre_vote = self.is_standing and not is_pre_vote
        is_near = self.name in self.log.config.voters and not node_of(self.name)
        return is_near or has_refused or has_won_pre_vote

    def _campaign(self, now: float, is_pre_vote: bool) -> None:
        state = self.state
        is_stalled = self.stable.stalled_s(now) > self.timing.slow_disk_s
        must_wait = is_stalled or (is_pre_vote and self._is_voting(now))
        if self.recovery or must_wait or not self._may_stand(is_pre_vote):
            self.pre_votes = None
            self._timer.restart(now)
            return
        if is_pre_vote:
            self.pre_votes = set()
        else:
            self._enter_term(state.term + 1, now)
            state.voted_for = self.name
            if self.witnessing.awaited:
                self.panel.ask(self.witnessing)
            self.campaign = Campaign()
        self._timer.await_votes(now, is_pre_vote)
        self._ask_for_votes(is_pre_vote)

    def _is_voting(self, now: float) -> bool:
        """It then backs no new term, which would void its vote.

        A majority that needs its vote needs its pre-vote too, so only that majority waits for it.
        """
        return self.stable.holds_a_vote() or self._timer.has_just_voted(now)

    def _ask_for_votes(self, is_pre_vote: bool) -> None:
        state, voters = self.state, self.log.config.voters
        send = self.stable.send if is_pre_vote else self.stable.promise
        for voter in dict.fromkeys((*voters, *self.witnessing.awaited, self.name)):
            if voter == self.name:
                # Its own vote counts only once it is synced, so it too goes through the outbox.
                send(voter, Vote(state.term, state.incarnations, is_pre_vote))
            else:
                heeds = self.log.config.witnessing is not None
                request = VoteRequest(
                    state.term, state.incarnations, self.log.position, is_pre_vote, heeds
                )
                send(voter, request)

    def _vote(self, candidate: str, request: VoteRequest, now: float) -> None:
        state = self.state
        if self.recovery or self.leadership:
            return
        if request.last < self.log.position:
            self._has_refused_a_worse_log = True
        elif not (request.heeds_witnesses or self._can_do_without_witnesses()):
            if request.last > self.log.position and not self.leader:
                # Nor will it vote for this replica, so only the witnesses can give way.
                self.panel.retire(self.witnessing)
                self._unconfirmed_since = min(self._unconfirmed_since, now)
                self.old_rival = candidate
            return  # It would leave replicas out, and not tell them.
        elif request.is_pre_vote:
            is_led = self.leader and self._timer.heard_leader_lately(now)
            if not (is_led or self._is_voting(now)):
                self.stable.send(candidate, Vote(state.term, state.incarnations, True))
                self._make_way(candidate, request.last, now)
                if request.last > self.log.position and self._timer.is_election_overdue(now):
                    self._offer_to_carry_votes()
        elif state.voted_for in (None, candidate):
            state.voted_for, self.pre_votes = candidate, None
            first, latest = self._voted_between
            self._voted_between = first if now - latest < self.timing.election_s[1] else now, now
            self.stable.is_dirty = True
            self._timer.restart(now)
            self.stable.promise(candidate, Vote(state.term, state.incarnations, False))

    def _can_do_without_witnesses(self) -> bool:
        return self.witnessing.stage is Stage.NAMED or self.panel.has_retired(self.witnessing)

    def _offer_to_carry_votes(self) -> None:
        config = self.log.config
        # Otherwise the candidate and this voter are a majority by themselves.
        if config.quorum > 2:
            for voter in config.voters:
                if voter != self.name:
                    self.stable.send(voter, Offer(self.state.term, self.state.incarnations))

    def _make_way(self, rival: str, last: Position, now: float) -> None:
        """Two that stand at once each hear the other's request before its vote, and one gives way.

        It does so once for each rival until there is a leader, as the rival may hear nothing.
        """
        is_outranked = (last, rival) > (self.log.position, self.name)
        if self.pre_votes is not None and is_outranked and rival not in self._made_way_for:
            self._made_way_for.add(rival)
            self.pre_votes = None
            self._timer.restart(now)

    def _count_vote(self, voter: str, vote: Vote, now: float) -> None:
        # A vote for this replica's earlier incarnation judged a log that it may have lost.
        if vote.incarnations.get(self.name) != self.state.incarnations.get(self.name):
            return
        if vote.is_pre_vote and self.pre_votes is not None:
            self.pre_votes.add(voter)
            if self._is_a_majority(self.pre_votes):
                self._campaign(now, is_pre_vote=False)
        elif self.campaign and not vote.is_pre_vote:
            self.campaign.votes.add(voter)
            self._lead_if_elected(self.campaign, now)

    def _is_a_majority(self, votes: set[str]) -> bool:
        config = self.log.config
        return self.name in votes and len(votes.intersection(config.voters)) >= config.quorum

    def _lead_if_elected(self, campaign: Campaign, now: float) -> None:
        witnessing = self.witnessing
        if not self._is_a_majority(campaign.votes):
            return
        if witnessing.awaited.keys() - campaign.votes and not self.panel.is_stored(witnessing):
            self._unconfirmed_since = min(self._unconfirmed_since, now)
            if campaign.waits_until is None:
                # Slow witnesses would have to start again with each new term, so the wait doubles.
                wait_s = max(now - self._unconfirmed_since, self.timing.election_s[0])
                campaign.waits_until = now + min(wait_s, LONGEST_WITNESS_WAIT_S)
                self._timer.deadline, self.pre_votes = now + self.timing.heartbeat_s, None
        else:
            self.panel.close()
            self.campaign, self.pre_votes, self._owes_ack = None, None, False
            self._note_leader(self.name)
            kind = LoneLeadership if len(self.log.config.voters) == 1 else Leadership
            self.leadership = kind(self.stable, self.timing, self._answer_reads, now)
            self.steward = Steward(self.stable, self.timing, self.leadership, self.panel, now)
            self.stable.sync_through, self.led_term = math.inf, self.state.term
            self._set_leader(self.name)
