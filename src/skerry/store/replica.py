"""Drives the protocol with a real clock, network and disk, and applies what it commits.

Every input ends in `_advance`, which is kept short: a site is woken for nearly every message, and
runs with cold caches. Transactions only ask for one, so those of one turn of the event loop share
their messages and their sync. Whatever is rare, or can wait a moment, is left to `_review`.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.errors import Overloaded, Refused, Unavailable
from skerry.runtime.release import FORMAT
from skerry.store.compaction import Compaction
from skerry.store.feeds import Notify
from skerry.store.files import Loaded, ReplicaFiles
from skerry.store.formats import OLDER_RAFT, RAFT, UNNUMBERED_RAFT, format_in
from skerry.store.founding import leap
from skerry.store.interface import AppliedView, Change, Status, Writes
from skerry.store.leadership import Leadership
from skerry.store.machine import NO_EFFECT, Effect, Machine, decode_effect, encode_effect
from skerry.store.messages import (
    LOSS_ACCEPTED,
    LOSS_SHOWN,
    MAY_DETOUR,
    Message,
    Probe,
    ReadRequest,
    Stage,
    Statement,
    Vote,
    VoteRequest,
)
from skerry.store.outcomes import ReceiptKeeper, Replayed
from skerry.store.raft import Raft
from skerry.store.recovery import WITHOUT_WITNESSES
from skerry.store.reflexes import Reflexes
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.transactions import Request, Transactions
from skerry.store.waiting import RESOLUTION_S, Alarm, Deadlines, fail, settle
from skerry.store.witnesses.panel import host_of
from skerry.store.witnesses.polls import WitnessPolls
from skerry.store.writer import LogWriter

T = TypeVar("T")
# A read's ticket, when it was asked, its deadline, and whom to tell how it ended.
Reader = tuple[int, float, float, Callable[[Refused | None], None]]

MAX_WAITING_READS = 16_384
LOCAL_PATIENCE_S = 8.0
REVIEW_EVERY_S = 0.2
HAND_OVER_POLL_S = 0.01
# In the longest waits for a leader's heartbeat, so that an election is no break in a group's work.
BREAK_IN_ELECTIONS = 2.5
# A site first tries to store that a host is silent after 3 s, and must show it within 20.
STALL_S = 13.0
HAND_OVER_LINES_PER_S = 0.1
MAX_HAND_OVER_LINE_BURST = 5
logger = logging.getLogger(__name__)


class Replica:
    _compaction_type = Compaction

    def __init__(
        self, runtime: Runtime, rpc: Rpc, timing: Timing, files: ReplicaFiles, loaded: Loaded
    ) -> None:
        self._runtime, self._rpc, self._files = runtime, rpc, files
        self._loop, self._now = asyncio.get_running_loop(), runtime.clock.monotonic
        now = self._now()
        stable = Stable(rpc.name, loaded.state, loaded.log)
        known = self._acquaintances
        self.raft = Raft(stable, timing, runtime.random, runtime.secret_bytes, known, now)
        self._reflexes = Reflexes(rpc, self.raft)
        self.machine = Machine(loaded.snapshot, now)
        self.deadlines = Deadlines(runtime.clock)
        self.compaction = self._compaction_type(
            runtime, rpc, self.raft, self.machine, files, self.wake
        )
        self.on_leader_change: list[Callable[[], None]] = []
        # Called once the watchers have heard of new entries, and before any client does.
        self.on_applied: Callable[[], None] | None = None
        self._transactions: Transactions | None = None
        self._conversions: list[Callable[[Writes], None]] = []
        self._duties: list[Callable[[], Coroutine[Any, Any, None]]] = []
        self._duty_tasks: list[asyncio.Task[None]] = []
        self._readers: deque[Reader] = deque()
        self.synced_from = -math.inf
        self._readers_alarm = Alarm(self._expire_readers)
        self._known: tuple[str | None, bool, bool, str | None] = (None, False, False, None)
        self._leaderless_since = now
        self._break_s = BREAK_IN_ELECTIONS * timing.election_s[1]
        self._worked_at, self._resumed_at, self._awaited_index = -math.inf, math.inf, 0
        self._on_resuming: list[Callable[[], None]] = []
        self.is_in_doubt = False
        # It cannot keep up with its group just now, so requests should go to the others.
        self.is_unfit = self.is_recovering
        # It leads, but a write that it proposed now would get no definite answer.
        self._is_held_up = False
        self._writer = LogWriter(runtime, files, self._synced)
        self.raft.disk_is_failing = self._disk_fault
        self._alarm, self._hedge_alarm = Alarm(self._tick), Alarm(self._tick)
        self._review_at = now
        self._hand_over_lines = Budget(
            runtime.clock, HAND_OVER_LINES_PER_S, MAX_HAND_OVER_LINE_BURST
        )
        self._is_woken = self._is_stopped = False
        self._withdrawn: str | None = None
        self._fears_blackouts = self._reads_await_leader = False
        self.machine.receipts = self._replayed = Replayed()
        self._apply(now)
        self.machine.receipts = None
        self._witness_polls = WitnessPolls(rpc, self.raft, self._hear_witness)
        rpc.receive(RAFT, self._receive, rpc.own_group)
        rpc.receive(OLDER_RAFT, self._receive_older, rpc.own_group)
        rpc.receive(UNNUMBERED_RAFT, self._tell_format, rpc.own_group)
        rpc.carrier_for = lambda member: self.raft.detours.carrier_for(member, self._now())
        rpc.on_disconnect(self._lose_connection)
        runtime.outlives_jobs = True
        runtime.spawn(asyncio.Event().wait(), "run the replica").add_done_callback(self._stop)
        runtime.gauges["store_keys"] = lambda: self.machine.tables.layers.size
        runtime.gauges["store_log_bytes"] = lambda: files.log_bytes
        runtime.gauges["store_request_ids"] = lambda: len(self.machine.outcomes)
        self.wake()

    @property
    def view(self) -> AppliedView:
        return self.machine.tables

    @property
    def is_leader(self) -> bool:
        transactions = self._transactions
        return transactions is not None and transactions.leadership is self.raft.leadership

    @property
    def leader(self) -> str | None:
        return self.raft.leader

    @property
    def is_recovering(self) -> bool:
        return self.raft.recovery is not None

    @property
    def follows_blackout(self) -> bool:
        return self.raft.state.follows_blackout

    @property
    def format(self) -> int:
        return format_in(self.raft.state)

    @property
    def last_written(self) -> int:
        return self.machine.written + self.machine.tables.revision_lead

    @property
    def unbroken_s(self) -> float:
        return self.machine.unbroken_s(self._now())

    def take_blackouts_for_losses(self) -> None:
        self._fears_blackouts = True

    def hold_reads_after_blackouts(self) -> None:
        self._reads_await_leader = True

    def admit_loss(self, evidence: str, seen: int = 0) -> None:
        logger.error("the group has lost writes, and begins as after a restore: %s", evidence)
        self.raft.admit_loss(self._leap(max(self.view.revision, seen)), self._now())
        self._advance(self._now())

    @property
    def transactions(self) -> Transactions | None:
        """Where to run a transaction, if this replica leads and is not handing over."""
        transactions, leadership = self._transactions, self.raft.leadership
        if transactions and transactions.leadership is leadership and not leadership.successor:
            return transactions
        return None

    @property
    def is_stranded(self) -> bool:
        """Whether it has been without a leader for longer than an election takes."""
        return self._now() - self._leaderless_since > self.raft.timing.leaderless_s

    @property
    def is_stuck(self) -> bool:
        """Whether its disk keeps it from taking what is committed, so that a read would wait."""
        return self.raft.is_behind and self._disk_trouble() is not None

    @property
    def working_since(self) -> float:
        return self._resumed_at if self._now() - self._worked_at <= self._break_s else math.inf

    @property
    def has_stalled(self) -> bool:
        return self._now() - self._worked_at > STALL_S

    def on_resuming(self, notify: Callable[[], None]) -> None:
        self._on_resuming.append(notify)

    def unavailable(self) -> Unavailable:
        group = self._rpc.group
        if (obstacle := self._obstacle()) and not self._disk_trouble():
            return Unavailable(f"{self._rpc.name} is recovering: {obstacle}.")
        if (obstacle or self.raft.leader) and (trouble := self._disk_trouble()):
            return Unavailable(
                f"{self._rpc.name} is held up by its disk: {trouble}. Nothing was done. Use another"
                f" node of {group}."
            )
        if hold_up := self._hold_up(is_likely=self.raft.votes_in_vain(self._now())):
            return Unavailable(f"{self._rpc.name} is held up: {hold_up}. Nothing was done.")
        return Unavailable(
            f"{self._rpc.name} cannot reach a working majority of {group}: the others are down, or"
            " it is cut off from them. Nothing was done. Try again; if this lasts, `skerry doctor`"
            " says why."
        )

    def refuse_if_held_up(self) -> None:
        if self._is_held_up and self._hold_up():
            raise Unavailable(self.unavailable().message, is_held_up=True)

    def status(self) -> Status:
        raft, config = self.raft, self.raft.log.config
        roles = {
            "recovering": raft.recovery or raft.has_diverged or self._withdrawn,
            "leader": raft.leadership,
            "candidate": raft.is_standing,
            "follower": raft.name in config.voters,
            "learner": raft.name in config.learners,
        }
        witnessing = raft.witnessing
        is_witnessed = witnessing.stage is Stage.ACTIVE
        return Status(
            name=raft.name,
            role=next((role for role, holds in roles.items() if holds), "outsider"),
            term=raft.state.term,
            leader=raft.leader,
            recovering=self._obstacle(),
            is_damaged=raft.state.damaged,
            voters=config.voters,
            learners=config.learners,
            commit=raft.log.commit,
            applied=self.machine.applied,
            keys=self.machine.tables.layers.size,
            disk_trouble=self._disk_trouble(),
            witnesses=tuple(map(host_of, witnessing.seats)) if is_witnessed else (),
            in_sync=witnessing.in_sync if is_witnessed else (),
            left_out=raft.steward.long_left_out(self._now()) if raft.steward else (),
            held_up=self._hold_up(),
            resumed_by=raft.resumed_by,
            replaced=config.replaced,
            own_format=FORMAT,
            group_format=self.format,
        )

    async def sync(self, timeout_s: float) -> None:
        future: asyncio.Future[None] = self._loop.create_future()
        self.after_sync(partial(settle, future), timeout_s)
        await future

    def after_sync(self, then: Callable[[Refused | None], None], timeout_s: float) -> None:
        now, readers = self._now(), self._readers
        if self.is_stuck or now - self._leaderless_since > self.raft.timing.leaderless_s:
            raise self.unavailable()
        if len(readers) >= MAX_WAITING_READS:
            raise Overloaded("Too many reads are waiting. Try again shortly.")
        deadline = now + timeout_s
        readers.append((self.raft.ask_read(), now, deadline, then))
        self._runtime.counts["store_reads"] += 1
        if deadline < self._readers_alarm.due:
            self._readers_alarm.set(deadline, now)
        # A lone read goes at once; under load, those of one turn share a message.
        if len(readers) == 1:
            self._advance(now)
        else:
            self.wake()

    def was_deleted(self, prefix: bytes, key: bytes) -> bool:
        machine = self.machine
        return machine.feeds.was_deleted(prefix, key, machine.tables.revision) and self.is_served

    @property
    def is_served(self) -> bool:
        raft = self.raft
        return (
            self._leaderless_since == math.inf
            and not self._withdrawn
            # What it applied under an earlier leader may be a loss that was accepted since.
            and raft.log.term_at(raft.log.commit) == raft.state.term
        )

    def write_now(
        self, transaction: Callable[[Writes], T], within_s: float = 0.0
    ) -> asyncio.Future[T]:
        try:
            if transactions := self.transactions:
                self.refuse_if_held_up()
                request = Request(transactions, transaction, LOCAL_PATIENCE_S)
                return transactions.start(request, within_s)
            raise Unavailable(f"{self._rpc.name} does not lead its group. Nothing was done.")
        except Refused as error:
            refused: asyncio.Future[T] = self._loop.create_future()
            fail(refused, error)
            return refused

    def before_leading(self, convert: Callable[[Writes], None]) -> None:
        assert self._transactions is None, "too late: this replica leads already"
        self._conversions.append(convert)

    def while_leading(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._duties.append(work)
        if self._transactions:
            self._duty_tasks.append(self._start_duty(work))

    def _start_duty(self, work: Callable[[], Coroutine[Any, Any, None]]) -> asyncio.Task[None]:
        has_run = False

        async def attempt() -> None:
            nonlocal has_run
            if has_run:
                # As at the start of a term, all that it wrote before has then been applied.
                await self.write_now(lambda _: None)
            has_run = True
            await work()

        function = getattr(work, "func", work)
        return self._runtime.keep(f"a leader's duty, {function.__qualname__}", attempt)

    def watch(self, prefix: bytes, notify: Notify) -> None:
        self.machine.feeds.watch(prefix, notify, self.machine.tables.revision)

    def keep_receipts(self, keeper: ReceiptKeeper) -> None:
        self.machine.receipts = keeper
        for each in self._replayed:
            keeper.take(*each)
        self._replayed.clear()

    def changes(self, prefix: bytes, after_revision: int) -> list[Change] | None:
        return self.machine.feeds.since(prefix, after_revision, self.machine.tables.revision)

    async def hand_over(self, to: str | None = None) -> bool:
        leadership, has_begun = self.raft.leadership, False
        # A follower that has only just come back shows that it is live by the next heartbeats.
        choose_by = self._now() + 2 * self.raft.timing.heartbeat_s
        while leadership and self.raft.leadership is leadership:
            if not leadership.successor:
                if has_begun or self._now() > choose_by or len(self.raft.log.config.voters) == 1:
                    return False
                if fit := [f for f in leadership.heirs() if to in (None, f.name)]:
                    leadership.hand_over(fit[0], "asked", self._now())
                    self._log_hand_over()
                    has_begun = True
                    self.wake()
            await asyncio.sleep(HAND_OVER_POLL_S)
        return True

    def withdraw(self, reason: str) -> None:
        self._withdrawn = reason
        self._reflexes.stop()

    async def stop_cleanly(self) -> None:
        if not self._withdrawn and self.raft.begin_clean_stop(self._now()):
            self.withdraw("it is stopping")
            await self._until_stable()
            self.raft.mark_clean_stop()
            await self._until_stable()

    async def _until_stable(self) -> None:
        self.wake()
        while self.raft.stable.is_dirty or self.raft.stable.writing:
            await asyncio.sleep(HAND_OVER_POLL_S)

    def wake(self) -> None:
        if self.raft.has_news:
            self._reflexes.stop()
        if not self._is_woken:
            self._is_woken = True
            self._loop.call_soon(self._woken)

    def _acquaintances(self) -> list[str]:
        return self._rpc.topology.names_in(self._rpc.group)

    def _leap(self, highest: int) -> int:
        return leap(self._runtime.clock.wall(), highest)

    def _obstacle(self) -> str | None:
        recovery = self.raft.recovery
        if self.raft.has_diverged and not self._withdrawn:
            return "it holds writes that were given up in a vouch, and is copying the group's state"
        return self._withdrawn or (recovery.explain() if recovery else None)

    def _hold_up(self, is_likely: bool = False) -> str | None:
        is_held_up = is_likely or self.raft.is_held_up(self._now())
        if not (is_held_up and (seats := self.raft.witnessing.seats)):
            return None
        if rival := self.raft.old_rival:
            return (
                f"it may not vote for {rival}, whose later writes were stored by 0.6.0, and needs"
                f" its witnesses or the other replicas back; {WITHOUT_WITNESSES}"
            )
        return (
            f"it has lost a replica and most of its witnesses ({', '.join(map(host_of, seats))}) at"
            f" once, and needs either back; {WITHOUT_WITNESSES}"
        )

    def _disk_fault(self) -> str | None:
        return self._writer.fault or self.compaction.fault

    def _disk_trouble(self) -> str | None:
        stalled_s = self.raft.stable.stalled_s(self._now())
        trouble = self._disk_fault()
        if trouble is None and stalled_s > self.raft.timing.slow_disk_s:
            return f"a sync has been waiting for {stalled_s:.0f} s"
        return trouble

    def _stop(self, _: object) -> None:
        self._is_stopped = True
        self._reflexes.stop()

    def _woken(self) -> None:
        self._is_woken = False
        self._advance(self._now())

    def _receive(self, peer: Identity, message: Message) -> None:
        if self._withdrawn:
            return
        now = self._now()
        try:
            self.raft.receive(peer.name, message, now)
        except Exception as error:
            return self._runtime.crash(error)
        self._advance(now)
        if type(message) is ReadRequest or type(message) is Probe:
            self._learn_reflex(peer.name, message)

    def _learn_reflex(self, peer: str, asked: Probe | ReadRequest) -> None:
        if not (self._withdrawn or self._is_stopped or self.raft.has_news):
            self._reflexes.learn(peer, asked)

    def _receive_older(self, peer: Identity, message: Message) -> None:
        if self.format < FORMAT:
            return self._receive(peer, message)
        self._tell_format(peer, message)

    def _tell_format(self, peer: Identity, _: Message) -> None:
        self.raft.tell_format(peer.name)
        self.wake()

    def _hear_witness(self, seat: str, nonce: int, stored: Statement) -> None:
        if not self._withdrawn:
            self.raft.hear_witness(seat, nonce, stored, self._now())
            if self.raft.has_news:
                self.wake()

    def _lose_connection(self, member: str) -> None:
        if member == self.raft.leader:
            self.raft.suspect_leader(self._now())
            self.wake()
        elif self.raft.leadership:
            self.raft.leadership.reassure(member)
            self.wake()

    def _synced(self) -> None:
        now = self._now()
        self._runtime.counts["store_syncs"] += 1
        self.raft.written(now)
        self._advance(now)

    def _tick(self) -> None:
        self._advance(self._now(), is_tick=True)

    def _advance(self, now: float, is_tick: bool = False) -> None:
        if self._is_stopped:
            return
        raft, stable = self.raft, self.raft.stable
        try:
            if is_tick:
                raft.tick(now)
            if raft.recovery and raft.recovery.is_unwitnessed:
                raft.recovery.is_unwitnessed = False
                self._announce_blackout(now)
            raft.flush(now)
            if stable.outbox:
                outbox, stable.outbox = stable.outbox, []
                for member, message in outbox:
                    if member == stable.name:
                        self._loop.call_soon(self._receive, self._rpc.identity, message)
                    elif not self._withdrawn:
                        self._send(member, message, now)
            if not stable.writing and stable.needs_write():
                self._writer.start(stable.take_write(now))
            has_applied = raft.log.commit > self.machine.applied
            if has_applied:
                self._apply(now)
            leadership = raft.leadership
            if raft.has_news or now >= self._review_at or (leadership and not self._transactions):
                self._review(now)
            if has_applied:
                if leadership and self._reflexes.asked:
                    self._reflexes.follow_commit(leadership)
                self.machine.feeds.notify()
                if self.on_applied:
                    self.on_applied()
                if self.machine.applied > self.compaction.trim_after:
                    self.compaction.trim_memory(now)
            if leadership and (alarm_at := leadership.alarm_at) != self._hedge_alarm.due:
                self._hedge_alarm.set(alarm_at, now)
            # Last, as a reader's answer may start another read.
            if raft.read_indexes:
                self._release_readers()
        except Exception as error:
            self._runtime.crash(error)

    def _announce_blackout(self, now: float) -> None:
        """To every later leader, also one that kept its power and was behind."""
        if not self._fears_blackouts:
            return self.raft.announce_blackout()
        logger.warning("most replicas rebooted, so the group begins as after a restore")
        highest = max(self.raft.state.term, self.view.revision)
        self.raft.admit_loss(self._leap(highest), now)

    def _send(self, member: str, message: Message, now: float) -> None:
        kind, detours = type(message), self.raft.detours
        method = RAFT if format_in(self.raft.state) >= FORMAT else OLDER_RAFT
        if detours.ways and kind in MAY_DETOUR:
            return self._rpc.send(member, method, message)
        self._rpc.send_directly(member, method.name, message)
        if kind is Vote or kind is VoteRequest:
            for carrier in detours.vote_carriers(member, now):
                self._rpc.send_through(carrier, member, method, message)

    def _apply(self, now: float) -> None:
        log, machine, transactions = self.raft.log, self.machine, self._transactions
        entries = log.between(machine.applied, log.commit)
        # A leader begins with all of its log applied, so its own entries come first.
        effects = transactions.committed(machine.applied, entries) if transactions else []
        for entry in entries[len(effects) :]:
            effects.append(decode_effect(entry.data) if entry.data else NO_EFFECT)
        machine.apply(effects, now)

    def _review(self, now: float) -> None:
        raft, timing = self.raft, self.raft.timing
        raft.has_news, self._review_at = False, now + REVIEW_EVERY_S
        if self._reflexes.asked:
            self._reflexes.review()
        strain = self._runtime.strain
        raft.is_late, raft.is_starved = strain.was_late_lately, strain.shed_share > 0
        if raft.leadership:
            raft.leadership.is_busy = self._runtime.charges.stretch > 1
            self._log_hand_over()
        self._change_role(now)
        if not self._withdrawn:
            self._witness_polls.announce()
        self._note_work(now)
        self.compaction.check(now)
        self._runtime.beat.ring(now)
        self._is_held_up = raft.leadership is not None and raft.is_held_up(now)
        self.is_unfit = not raft.leadership and (
            raft.recovery is not None
            or raft.has_diverged
            or self.is_stuck
            or self.compaction.is_installing
            or raft.stable.stalled_s(now) > timing.slow_disk_s
        )
        if self.is_stuck or now - self._leaderless_since > timing.leaderless_s:
            self._fail_readers(math.inf)
        # Moving a timer costs far less than waking for one that is no longer needed.
        due, set_for = raft.deadline, self._alarm.due
        if due < set_for or (due > set_for and set_for < now + 1.5 * timing.heartbeat_s):
            self._alarm.set(due, now)

    def _note_work(self, now: float) -> None:
        """A group with full disks has a leader and confirms reads, but commits nothing."""
        log = self.raft.log
        if self._leaderless_since == math.inf and log.commit >= min(self._awaited_index, log.last):
            was_broken = now - self._worked_at > self._break_s
            self._worked_at, self._awaited_index = now, log.last
            if was_broken:
                self._resumed_at = now
                for notify in self._on_resuming:
                    notify()

    def _log_hand_over(self) -> None:
        leadership = self.raft.leadership
        if leadership is None or leadership.hand_over_news is None:
            return
        (successor, cause), leadership.hand_over_news = leadership.hand_over_news, None
        if self._hand_over_lines.take():
            late_ms = round(self._runtime.strain.late_s * 1000)
            fields = {"successor": successor, "cause": cause, "late_ms": late_ms}
            logger.info("term %d: handing over to %s", leadership.term, successor, extra=fields)

    def _change_role(self, now: float) -> None:
        raft, leadership = self.raft, self.raft.leadership
        if self._transactions and not self.is_leader:
            self._stop_leading(self._transactions)
        if leadership and not self._transactions and self._may_begin(leadership):
            self._runtime.counts["store_terms_led"] += 1
            self._transactions = Transactions(
                self._runtime, raft, leadership, self.machine, self.wake
            )
            self._duty_tasks = list(map(self._start_duty, self._duties))
        if self.follows_blackout and (
            self._transactions or (not leadership and raft.has_seen_leader_write())
        ):
            raft.stable.set_blackout(False)
        # Writes that were sent the former way may be stuck there, as at a former leader.
        carrier = raft.leader and raft.detours.carrier_for(raft.leader, now)
        known = (raft.leader, raft.recovery is None, self.is_leader, carrier)
        if known != self._known:
            if known[:2] != self._known[:2]:
                state = "recovered" if known[1] else "recovering"
                logger.info("term %d: %s, the leader is %s", raft.state.term, state, raft.leader)
            if known[1] and not self._known[1] and raft.resumed_by:
                self._runtime.counts["store_resumptions"] += 1
                logger.warning("resumed without a silent replica", extra={"by": raft.resumed_by})
            self._known = known
            self._runtime.charges.note_leader(raft.leader)
            is_served = raft.leader is not None and raft.recovery is None
            self._leaderless_since = math.inf if is_served else min(self._leaderless_since, now)
            for listener in self.on_leader_change:
                listener()

    def _may_begin(self, leadership: Leadership) -> bool:
        """After a loss, the first entry with an effect tells the services of it."""
        log, machine = self.raft.log, self.machine
        if log.commit < log.last:
            return False
        lost_at = max(self.raft.state.incarnations.get(n, 0) for n in (LOSS_ACCEPTED, LOSS_SHOWN))
        if lost_at > machine.tables.restored_at:
            effect = machine.as_if_restored(log.last + 1, lost_at)
        elif not (effect := self._convert_some()).writes:
            return True
        leadership.propose(encode_effect(effect))
        self.wake()
        return False

    def _convert_some(self) -> Effect:
        runtime, index = self._runtime, self.raft.log.last + 1
        tx = self.machine.tables.begin(index, int(runtime.clock.wall() * 1000), runtime.random)
        for convert in self._conversions:
            convert(tx)
        effect = Effect(dict(tx.writes))
        tx.abort()
        return effect

    def _stop_leading(self, transactions: Transactions) -> None:
        self._transactions = None
        for task in self._duty_tasks:
            task.cancel()
        self._duty_tasks = []
        transactions.abandon()

    def _release_readers(self) -> None:
        if self.raft.state.follows_blackout and self._reads_await_leader:
            return
        readers, indexes = self._readers, self.raft.read_indexes
        applied = self.raft.log.committed_position
        while indexes and indexes[0][1] <= applied:
            ticket, _ = indexes.popleft()
            while readers and readers[0][0] <= ticket:
                _, self.synced_from, _, then = readers.popleft()
                then(None)

    def _expire_readers(self) -> None:
        now = self._now()
        self._fail_readers(now)
        due = min((deadline for _, _, deadline, _ in self._readers), default=math.inf)
        self._readers_alarm.set(max(due, now + RESOLUTION_S), now)

    def _fail_readers(self, due_by: float) -> None:
        for _ in range(len(self._readers)):
            _, _, deadline, then = reader = self._readers.popleft()
            if deadline <= due_by:
                self._loop.call_soon(then, self.unavailable())
            else:
                self._readers.append(reader)
