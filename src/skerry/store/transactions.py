"""Runs one term's transactions at the leader, one at a time, over the writes still in flight.

Every outcome, a refusal included, becomes a log entry and is released only when that is applied.
A quorum's acknowledgement of that entry is also the proof that this replica still led.

A request's deadline is checked in the step that gives it its place in the log. Whatever is sent
after the deadline therefore comes later in this log, or in another that has dropped this entry.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import msgspec

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.errors import (
    OutcomeUnknown,
    Overloaded,
    PackedError,
    Refused,
    TooLarge,
    Unavailable,
)
from skerry.runtime.prompt import Prompt
from skerry.store.interface import UNCONFIRMED, Heavy, Lagging, Parked, Postponed, Writes
from skerry.store.leadership import Leadership
from skerry.store.machine import NO_EFFECT, Effect, Machine, encode_effect
from skerry.store.messages import Entry
from skerry.store.outcomes import Decided, Outcome, Receipt, TimedOutcome
from skerry.store.parties import id_apart
from skerry.store.raft import Raft
from skerry.store.tables import Transaction
from skerry.store.waiting import TIMER_STEP_S, Alarm, fail

MAX_IN_FLIGHT = 8192
MAX_IN_FLIGHT_BYTES = 64 << 20
MAX_PARKED = 8192
MAX_TRANSACTION_BYTES = 8 << 20
MAX_WAITERS_PER_REQUEST = 16
# A parked request is refused this much before its deadline, so that the refusal commits in time.
LAST_WORD_S = 0.4
# A commit's messages and syncs cost more than its transactions. So once commits come this close
# together, and have for this many, the requests of each such interval share one.
PACE_S = 0.004
UNPACED_BURST = 16
# How often writes that a hand-over holds back look whether it has failed.
HELD_RIDERS_S = 0.05
# Applying a heavy transaction and telling others of it take several times as long as running it.
HEAVY_REST_FACTOR = 10.0


def _too_late() -> Unavailable:
    return Unavailable("The request waited too long. Nothing was done; try again.")


def _dated(
    receipts: list[tuple[Receipt, Outcome]], stamp_ms: int, wall_ms: int
) -> list[tuple[Receipt, Outcome]]:
    return [(receipt.dated(stamp_ms, wall_ms), outcome) for receipt, outcome in receipts]


class Request(msgspec.Struct, eq=False):
    """One transaction from its arrival to its commit, and the handle to it while it is parked.

    With an id, its waiters get an Outcome; without, the function's own result or exception.
    """

    owner: "Transactions"
    body: Callable[[Writes], Any]
    patience_s: float
    id: bytes = b""
    stamp_ms: int = 0
    deadline: float = math.inf
    began_at: float = 0.0
    receipt: Receipt | None = None
    postponed_at: float = 0.0
    parked_s: float = 0.0
    done: bool = False
    was_postponed: bool = False
    has_long_turn: bool = False
    instead_of_turn: Refused | None = None
    timer: asyncio.TimerHandle | None = None
    overdue: Refused | None = None
    waiters: list[asyncio.Future[Any]] = []

    def is_late(self, now: float) -> bool:
        return now >= self.deadline

    def retry(self, instead_of_turn: Refused | None = None) -> None:
        if self.done:
            return
        self.instead_of_turn = instead_of_turn
        if self.owner.leadership.is_sealed:
            self.owner.loop.call_later(HELD_RIDERS_S, self.retry)
        else:
            self.owner.run(self)

    def refuse(self, error: Refused) -> None:
        def refusal(_: Writes) -> None:
            raise error

        self.body = refusal
        self.retry()

    def give_up(self) -> None:
        self.refuse(self.overdue or _too_late())

    def wait(self) -> asyncio.Future[Any]:
        future = self.owner.loop.create_future()
        self.waiters.append(future)
        return future

    def settle(self, result: Any, error: BaseException | None = None) -> None:
        for waiter in self.waiters:
            if error is not None:
                fail(waiter, error)
            elif not waiter.done():
                waiter.set_result(result)


class Transactions:
    def __init__(
        self,
        runtime: Runtime,
        raft: Raft,
        leadership: Leadership,
        machine: Machine,
        wake: Callable[[], None],
    ) -> None:
        self._runtime, self._raft, self._machine, self._wake = runtime, raft, machine, wake
        self.leadership, self.loop = leadership, asyncio.get_running_loop()
        self._now, self._wall, self._log = runtime.clock.monotonic, runtime.clock.wall, raft.log
        self._in_flight: dict[int, tuple[Request, Effect, Any, BaseException | None]] = {}
        self._in_flight_bytes = 0
        self._parked: dict[Request, None] = {}
        self._heavy_owners: set[str] = set()
        self._by_id: dict[bytes, Request] = {}
        self._is_running = self._is_gathering = False
        self._riders: list[Request] = []
        self._riders_alarm = Alarm(self._ring_for_riders)
        self._unpaced = Budget(runtime.clock, 1 / PACE_S, UNPACED_BURST)

    def submit(
        self,
        body: Callable[[Writes], bytes],
        deadline: float,
        request_id: bytes,
        stamp_ms: int,
        receipt: Receipt | None = None,
        is_prompt: bool = False,
    ) -> asyncio.Future[Outcome]:
        """Run it unless this id has run or is running. A refusal raised here is not committed.

        The callback of one that `is_prompt` runs just before its entry is applied, in that turn.
        """
        outcomes = self._machine.outcomes
        if outcome := outcomes.find(request_id):
            known: asyncio.Future[Outcome] = self.loop.create_future()
            known.set_result(self._as_heard(outcome, self._now()))
            return known
        if request := self._by_id.get(request_id):
            if len(request.waiters) >= MAX_WAITERS_PER_REQUEST:
                request.waiters = [waiter for waiter in request.waiters if not waiter.done()]
            return request.wait()
        outcomes.check_stamp(stamp_ms, int(self._wall() * 1000), now := self._now())
        request = self._request(now, body, deadline, request_id, stamp_ms, receipt)
        return self.start(request, self._pace_s(), Prompt() if is_prompt else None)

    def _request(
        self,
        now: float,
        body: Callable[[Writes], bytes],
        deadline: float,
        request_id: bytes,
        stamp_ms: int,
        receipt: Receipt | None,
    ) -> Request:
        left_s = deadline - now
        patience_s = left_s - LAST_WORD_S if left_s > 2 * LAST_WORD_S else left_s / 2
        return Request(self, body, patience_s, request_id, stamp_ms, deadline, now, receipt)

    def _room(self) -> int:
        """For how many more requests. Committed entries may still wait for this replica's disk."""
        backlog = max(len(self._in_flight), self._log.last - self._log.durable) + len(self._riders)
        return MAX_IN_FLIGHT - backlog if self._in_flight_bytes <= MAX_IN_FLIGHT_BYTES else 0

    def _pace_s(self) -> float:
        """How long a request should wait for company. Those of one turn share a commit anyway."""
        stretch = self._runtime.charges.stretch
        if self._is_gathering:
            return stretch * PACE_S
        is_free = self.leadership.needs_flush or self._unpaced.take(permits=stretch)
        self._is_gathering = not is_free
        # A timer rings up to a step after it is due.
        return 0.0 if is_free else stretch * PACE_S - TIMER_STEP_S

    def start(
        self, request: Request, within_s: float = 0.0, future: asyncio.Future[Any] | None = None
    ) -> asyncio.Future[Any]:
        """With `within_s` it may wait that long for another, to share its messages and syncs."""
        if self._room() <= 0:
            self._runtime.counts["store_overloaded"] += 1
            raise Overloaded("Too many writes are waiting for the disks. Try again shortly.")
        request.waiters.append(future := future or self.loop.create_future())
        if request.id:
            self._by_id[request.id] = request
        if within_s:
            self._riders.append(request)
            self._run_riders_within(within_s)
        else:
            self._run_riders(request)
        return future

    def _run_riders_within(self, within_s: float) -> None:
        if (now := self._now()) + within_s < self._riders_alarm.due:
            self._riders_alarm.set(now + within_s, now)

    def _ring_for_riders(self) -> None:
        """Not during a hand-over, as a successor whose log lacks an entry is not elected."""
        if self.leadership.successor:
            self._riders_alarm.set((now := self._now()) + HELD_RIDERS_S, now)
        else:
            self._run_riders()

    def _run_riders(self, *more: Request) -> None:
        riders = self._riders
        if riders and self._raft.leadership is self.leadership:
            self._riders_alarm.set(math.inf, 0.0)
            if self._is_gathering:
                self._unpaced.take(permits=self._runtime.charges.stretch)
            self._riders, self._is_gathering = [], False
            return self.run(*riders, *more)
        self.run(*more)

    def run(self, *requests: Request) -> None:
        if self._is_running:
            raise RuntimeError("A transaction cannot start or retry another.")
        if self._raft.leadership is not self.leadership:
            return  # `abandon` is about to end them.
        begin, log, chance = self._machine.tables.begin, self._log, self._runtime.random
        last = log.last
        for request in requests:
            tx = begin(log.last + 1, int(self._wall() * 1000), chance)
            if request.timer:
                tx.was_postponed, tx.has_long_turn = request.was_postponed, request.has_long_turn
            self._is_running, failure = True, None
            try:
                if request.is_late(self._now()):
                    raise request.overdue or _too_late()
                result = request.body(tx)
            except Exception as raised:
                failure = raised
            finally:
                self._is_running = False
            if failure is not None:
                tx.abort()
                self._take_failure(request, tx, failure)
            elif result is UNCONFIRMED and not tx.writes:
                self._close(request)
                request.settle(result)
            else:
                self._propose(request, tx, result, None)
        if log.last > last:
            self._wake()

    def _take_failure(self, request: Request, tx: Transaction, error: Exception) -> None:
        # A traceback would hold frames in a cycle, and only a bug needs one.
        if isinstance(error, Lagging):
            error = Postponed(partial(self._hold_until, error.until), Unavailable(error.message))
        if isinstance(error, Heavy) and request.instead_of_turn:
            error = request.instead_of_turn
        if isinstance(error, Postponed | Heavy):
            if request in self._parked or len(self._parked) < MAX_PARKED:
                return self._park(request, error.with_traceback(None))
            error = Overloaded("Too many requests are waiting. Try again shortly.")
        elif not isinstance(error, Refused):
            self._runtime.report_bug(error, "a transaction")
            error = Unavailable(
                "The request hit a bug in Skerry, which is logged. Nothing changed."
            )
        self._propose(request, tx, None, error.with_traceback(None))

    def committed(self, after: int, entries: list[Entry]) -> list[Effect]:
        """Release this term's outcomes, and return their effects for the caller to apply now."""
        effects, term, now = [], self.leadership.term, self._now()
        unbroken_s = self._machine.unbroken_s(now)
        for index, entry in enumerate(entries, after + 1):
            if entry.term != term:
                break
            found = self._in_flight.pop(index, None)
            if found is None:
                effects.append(NO_EFFECT)
                continue
            request, effect, result, error = found
            self._in_flight_bytes -= len(entry.data)
            if outcome := effect.outcome:
                del self._by_id[request.id]
                parked_s = request.parked_s
                commit_s = now - request.began_at - parked_s
                result = TimedOutcome(
                    outcome.result, outcome.refusal, parked_s, commit_s, unbroken_s
                )
                error = None
            if request.waiters:
                request.settle(result, error)
            effects.append(effect)
        self._runtime.counts["store_transactions"] += len(effects)
        return effects

    def _as_heard(self, outcome: Outcome, now: float) -> TimedOutcome:
        return TimedOutcome(outcome.result, outcome.refusal, 0, 0, self._machine.unbroken_s(now))

    def abandon(self) -> None:
        """Leadership has ended. What was proposed may yet be committed by the next leader."""
        self._machine.tables.discard_in_flight()
        for request, *_ in self._in_flight.values():
            request.settle(None, OutcomeUnknown("The leader changed before the write committed."))
        self._riders_alarm.set(math.inf, 0.0)
        for request in (*self._parked, *self._riders):
            self._close(request)
            request.settle(None, Unavailable("The leader changed. Nothing was done; try again."))

    def _park(self, request: Request, cause: Postponed | Heavy) -> None:
        if request not in self._parked:
            self._parked[request] = None
            request.timer = self.loop.call_later(request.patience_s, request.give_up)
        if isinstance(cause, Heavy):
            self._runtime.spawn(self._run_in_turn(request, cause.owner), "a heavy transaction")
        else:
            if not request.was_postponed:
                request.was_postponed, request.postponed_at = True, self._now()
            request.overdue = cause.overdue
            cause.hold(request)

    def _hold_until(self, until: Callable[[], Awaitable[object]], parked: Parked) -> None:
        async def wait() -> None:
            try:
                await until()
            except Refused as refusal:
                return None if parked.done else parked.refuse(refusal)
            if not parked.done:
                parked.retry()

        self._runtime.spawn(wait(), "catch up for a transaction")

    async def _run_in_turn(self, request: Request, owner: str) -> None:
        """Only one of an owner's keeps its turn while postponed, as all may be retried at once.

        The others wait for the same things, but need another turn before they work again.
        """
        if owner in self._heavy_owners:
            await self._take_long_turn(request, owner, keeps_it=False)
            return
        self._heavy_owners.add(owner)
        try:
            await self._take_long_turn(request, owner, keeps_it=True)
            if not request.done:
                await asyncio.wait([request.wait()])
        finally:
            self._heavy_owners.remove(owner)

    async def _take_long_turn(self, request: Request, owner: str, keeps_it: bool) -> None:
        if not request.done:
            async with self._runtime.long_work.turn(owner, HEAVY_REST_FACTOR):
                request.has_long_turn = True
                request.retry()
                request.has_long_turn = keeps_it

    def _close(self, request: Request) -> None:
        request.done = True
        if request.timer:
            request.timer.cancel()
            del self._parked[request]

    def _propose(
        self, request: Request, tx: Transaction, result: Any, error: Refused | None
    ) -> None:
        party = None if error else tx.party
        if not request.id:
            effect = Effect(tx.writes)
        else:
            outcome = Outcome(b"", PackedError.of(error)) if error else Outcome(result)
            receipt = request.receipt and request.receipt.dated(request.stamp_ms, tx.now_ms)
            receipts = _dated(party.receipts, request.stamp_ms, tx.now_ms) if party else ()
            effect = Effect(tx.writes, request.id, request.stamp_ms, outcome, receipt, receipts)
        size = len(data := encode_effect(effect))
        if size > MAX_TRANSACTION_BYTES:
            tx.abort()
            limit = f"A transaction may write {MAX_TRANSACTION_BYTES} bytes, not {size}."
            return self._propose(request, tx, None, TooLarge(limit))
        request.done = True
        if request.timer:
            self._close(request)
            if request.was_postponed:
                request.parked_s = self._now() - request.postponed_at
        self._in_flight[self.leadership.propose(data)] = request, effect, result, error
        self._in_flight_bytes += size
        if party and party.waiting:
            self._park_apart(request, party)

    def _park_apart(self, whole: Request, party: Decided) -> None:
        """Only once the party has its place in the log, which is then before theirs."""
        now, begin = self._now(), self._machine.tables.begin
        for place, body, receipt, cause in party.waiting:
            own_id = id_apart(whole.id, place)
            request = self._request(now, body, whole.deadline, own_id, whole.stamp_ms, receipt)
            self._by_id[own_id] = request
            tx = begin(self._log.last + 1, int(self._wall() * 1000), self._runtime.random)
            self._take_failure(request, tx, cause)
