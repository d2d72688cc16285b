"""Drives the protocol with a real clock, network and disk, and applies what it commits.

Every input only changes the protocol's state and asks for one `_advance`, so whatever arrives in
one turn of the event loop shares its messages and its sync.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded, Refused, Unavailable
from skerry.store.compaction import Compaction
from skerry.store.feeds import Notify
from skerry.store.files import Loaded, ReplicaFiles
from skerry.store.interface import Change, Status, View, Writes
from skerry.store.machine import Machine, decode_effect
from skerry.store.messages import Message, Write
from skerry.store.raft import Raft
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.transactions import Request, Transactions
from skerry.store.waiting import Deadlines, fail

T = TypeVar("T")

RAFT: Method[Message, None] = Method("raft", Message, None)
MAX_WAITING_READS = 16_384
LOCAL_PATIENCE_S = 8.0
DISK_RETRY_S = 0.25
HAND_OVER_POLL_S = 0.01
logger = logging.getLogger(__name__)


class Replica:
    def __init__(
        self, runtime: Runtime, rpc: Rpc, timing: Timing, files: ReplicaFiles, loaded: Loaded
    ) -> None:
        self._runtime, self._rpc, self._files = runtime, rpc, files
        self._loop, self._now = asyncio.get_running_loop(), runtime.clock.monotonic
        now = self._now()
        stable = Stable(rpc.name, loaded.state, loaded.log)
        self.raft = Raft(stable, timing, runtime.random, self._acquaintances, now)
        self.machine = Machine(loaded.snapshot, now)
        self.deadlines = Deadlines(runtime.clock)
        self.compaction = Compaction(runtime, rpc, self.raft, self.machine, files, self.wake)
        self.on_leader_change: list[Callable[[], None]] = []
        self._transactions: Transactions | None = None
        self._duties: list[Callable[[], Coroutine[Any, Any, None]]] = []
        self._duty_tasks: list[asyncio.Task[None]] = []
        self._readers: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._known: tuple[str | None, bool, bool] = (None, False, False)
        self._leaderless_since = now
        self._log_fault: str | None = None
        self._disk_idle: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due = math.inf
        self._is_woken = self._is_stopped = False
        self._apply(now)
        rpc.receive(RAFT, self._receive, rpc.own_group)
        runtime.spawn(self._keep_writing(), "write the log")
        runtime.gauges["store_keys"] = lambda: len(self.machine.tables.values)
        runtime.gauges["store_log_bytes"] = lambda: files.log_bytes
        runtime.gauges["store_request_ids"] = lambda: len(self.machine.outcomes)
        self.wake()

    @property
    def view(self) -> View:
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
    def transactions(self) -> Transactions | None:
        """Where to run a transaction, if this replica leads and is not handing over."""
        transactions = self._transactions
        if transactions and self.is_leader and not transactions.leadership.successor:
            return transactions
        return None

    @property
    def is_stranded(self) -> bool:
        """Whether it has been without a leader for longer than an election takes."""
        return self._now() - self._leaderless_since > self.raft.timing.leaderless_s

    def unavailable(self) -> Unavailable:
        group, recovery = self._rpc.group, self.raft.recovery
        if recovery:
            return Unavailable(f"{self._rpc.name} is recovering: {recovery.explain()}.")
        return Unavailable(f"A majority of {group}'s replicas did not answer. Nothing was done.")

    def status(self) -> Status:
        raft, config = self.raft, self.raft.log.config
        stalled_s = raft.stable.stalled_s(self._now())
        trouble = self._log_fault or self.compaction.fault
        if trouble is None and stalled_s > raft.timing.slow_disk_s:
            trouble = f"a sync has been waiting for {stalled_s:.0f} s"
        roles = {
            "recovering": raft.recovery,
            "leader": raft.leadership,
            "candidate": raft.campaign,
            "follower": raft.name in config.voters,
            "learner": raft.name in config.learners,
        }
        return Status(
            name=raft.name,
            role=next((role for role, holds in roles.items() if holds), "outsider"),
            term=raft.state.term,
            leader=raft.leader,
            recovering=raft.recovery.explain() if raft.recovery else None,
            is_damaged=raft.state.damaged,
            voters=config.voters,
            learners=config.learners,
            commit=raft.log.commit,
            applied=self.machine.tables.revision,
            keys=len(self.machine.tables.values),
            disk_trouble=trouble,
        )

    async def sync(self, timeout_s: float) -> None:
        if self.is_stranded:
            raise self.unavailable()
        if len(self._readers) >= MAX_WAITING_READS:
            self._readers = deque(reader for reader in self._readers if not reader[1].done())
            if len(self._readers) >= MAX_WAITING_READS:
                raise Overloaded("Too many reads are waiting. Try again shortly.")
        future: asyncio.Future[None] = self._loop.create_future()
        self._readers.append((self.raft.ask_read(), future))
        self._runtime.counts["store_reads"] += 1
        self.wake()
        try:
            await self.deadlines.wait(future, self._now() + timeout_s)
        except TimeoutError:
            raise self.unavailable() from None

    def write_now(self, transaction: Callable[[Writes], T]) -> asyncio.Future[T]:
        try:
            if transactions := self.transactions:
                return transactions.start(Request(transactions, transaction, LOCAL_PATIENCE_S))
            raise Unavailable(f"{self._rpc.name} does not lead its group. Nothing was done.")
        except Refused as error:
            refused: asyncio.Future[T] = self._loop.create_future()
            fail(refused, error)
            return refused

    def while_leading(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._duties.append(work)
        if self._transactions:
            self._duty_tasks.append(self._runtime.spawn(work(), "a leader's duty"))

    def watch(self, prefix: bytes, notify: Notify) -> None:
        self.machine.feeds.watch(prefix, notify, self.machine.tables.revision)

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
                if fit := [f for f in leadership.successors() if to in (None, f.name)]:
                    leadership.hand_over(fit[0], self._now())
                    has_begun = True
                    self.wake()
            await asyncio.sleep(HAND_OVER_POLL_S)
        return True

    def wake(self) -> None:
        if not self._is_woken:
            self._is_woken = True
            self._loop.call_soon(self._advance)

    def _acquaintances(self) -> list[str]:
        group = self._rpc.topology.find(self._rpc.group)
        return [member.name for member in group.members] if group else []

    def _receive(self, peer: Identity, message: Message) -> None:
        self.raft.receive(peer.name, message, self._now())
        self.wake()

    def _tick(self) -> None:
        self._timer_due = math.inf
        self._advance(is_tick=True)

    def _advance(self, is_tick: bool = False) -> None:
        self._is_woken &= is_tick
        if self._is_stopped:
            return
        raft, now = self.raft, self._now()
        try:
            if is_tick:
                raft.disk_is_failing = bool(self._log_fault or self.compaction.fault)
                raft.tick(now)
            raft.flush(now)
            if raft.stable.outbox:
                self._send(now)
            if self._disk_idle and raft.needs_write and not self._disk_idle.done():
                self._disk_idle.set_result(None)
            has_applied = self._apply(now)
            if self._known != (raft.leader, raft.recovery is None, self.is_leader) or (
                raft.leadership and not self.is_leader
            ):
                self._change_role(now)
            if has_applied:
                self.machine.feeds.notify()
            if self._readers:
                self._release_readers()
            self.compaction.check(now)
            self._arm_timer(now)
        except Exception as error:
            self._runtime.crash(error)

    def _send(self, now: float) -> None:
        stable = self.raft.stable
        outbox, stable.outbox = stable.outbox, []
        self._runtime.counts["store_messages"] += len(outbox)
        for member, message in outbox:
            if member == stable.name:
                self.raft.receive(member, message, now)
                self.wake()
            else:
                self._rpc.send(member, RAFT, message)

    def _apply(self, now: float) -> bool:
        log, machine, transactions = self.raft.log, self.machine, self._transactions
        indexes = range(machine.tables.revision + 1, log.commit + 1)
        for index in indexes:
            entry, effect = log.entry(index), None
            if transactions and entry.term == transactions.leadership.term:
                effect = transactions.committed(index)
            elif entry.data:
                effect = decode_effect(entry.data)
            machine.apply(index, effect, now)
        return bool(indexes)

    def _change_role(self, now: float) -> None:
        raft, leadership = self.raft, self.raft.leadership
        if self._transactions and not self.is_leader:
            self._stop_leading(self._transactions)
        if leadership and not self._transactions and raft.log.commit >= leadership.first_index:
            self._runtime.counts["store_terms_led"] += 1
            self._transactions = Transactions(
                self._runtime, raft, leadership, self.machine, self.wake
            )
            self._duty_tasks = [self._runtime.spawn(d(), "a leader's duty") for d in self._duties]
        known = (raft.leader, raft.recovery is None, self.is_leader)
        if known != self._known:
            if known[:2] != self._known[:2]:
                state = "recovered" if known[1] else "recovering"
                logger.info("term %d: %s, the leader is %s", raft.state.term, state, raft.leader)
            self._known = known
            is_served = raft.leader is not None and raft.recovery is None
            self._leaderless_since = math.inf if is_served else min(self._leaderless_since, now)
            for listener in self.on_leader_change:
                listener()

    def _stop_leading(self, transactions: Transactions) -> None:
        self._transactions = None
        for task in self._duty_tasks:
            task.cancel()
        self._duty_tasks = []
        transactions.abandon()

    def _release_readers(self) -> None:
        readers, indexes = self._readers, self.raft.read_indexes
        while indexes and indexes[0][1] <= self.machine.tables.revision:
            ticket, _ = indexes.popleft()
            while readers and readers[0][0] <= ticket:
                if not (future := readers.popleft()[1]).done():
                    future.set_result(None)
        if readers and self.is_stranded:
            while readers:
                fail(readers.pop()[1], self.unavailable())

    def _arm_timer(self, now: float) -> None:
        """Moving a timer costs far less than waking for one that is no longer needed."""
        due = self.raft.deadline
        would_fire = self._timer_due < now + 1.5 * self.raft.timing.heartbeat_s
        if due < self._timer_due or (would_fire and due > self._timer_due):
            if self._timer:
                self._timer.cancel()
            self._timer_due = due
            # The event loop's timers count whole milliseconds, and one that is early is wasted.
            self._timer = self._loop.call_later(max(due - now, 0.0) + 0.001, self._tick)

    async def _keep_writing(self) -> None:
        raft = self.raft
        try:
            while True:
                while not raft.needs_write:
                    self._disk_idle = self._loop.create_future()
                    await self._disk_idle
                await self._write(raft.stable.take_write(self._now()))
                raft.written()
                self._runtime.counts["store_syncs"] += 1
                self._advance()
        finally:
            self._is_stopped = True

    async def _write(self, write: Write) -> None:
        while True:
            try:
                await self._files.append(write)
                self._log_fault = None
                return
            except OSError as error:
                fault = f"cannot write the log: {error}"
                if fault != self._log_fault:
                    logger.error("%s; trying again until it works", fault)
                self._log_fault = fault
            await asyncio.sleep(DISK_RETRY_S)
