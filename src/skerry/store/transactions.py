"""Runs one term's transactions at the leader, one at a time, over the writes still in flight.

Every outcome, a refusal included, becomes a log entry and is released only when that is applied.
A quorum's acknowledgement of that entry is also the proof that this replica still led.

A request's deadline is checked in the step that gives it its place in the log. Whatever is sent
after the deadline therefore comes later in this log, or in another that has dropped this entry.
"""

import asyncio
import math
from collections.abc import Callable
from typing import Any
from weakref import WeakValueDictionary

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
from skerry.store.interface import UNCONFIRMED, Heavy, Postponed, Writes
from skerry.store.leadership import Leadership
from skerry.store.machine import NO_EFFECT, Effect, Machine, encode_effect
from skerry.store.messages import Entry
from skerry.store.outcomes import Outcome, TimedOutcome
from skerry.store.raft import Raft
from skerry.store.tables import Transaction
from skerry.store.waiting import TIMER_STEP_S, Alarm, fail

MAX_IN_FLIGHT = 8192
MAX_IN_FLIGHT_BYTES = 64 << 20
MAX_PARKED = 8192
MAX_TRANSACTION_BYTES = 8 << 20
MAX_WAITERS_PER_REQUEST = 16
# A parked request is refused this much before its deadline, so that the refusal commits in time.
LAST_WORD_SHARE = 0.05
# A commit's messages and syncs cost more than its transactions. So once commits come this close
# together, and have for this many, the requests of each such interval share one.
PACE_S = 0.004
UNPACED_BURST = 16
# Applying a heavy transaction and telling others of it take several times as long as running it.
HEAVY_REST_FACTOR = 10.0


def _too_late() -> Unavailable:
    return Unavailable("The request waited too long. Nothing was done; try again.")


class Request:
    """One transaction from its arrival to its commit, and the handle to it while it is parked.

    With an id, its waiters get an Outcome; without, the function's own result or exception.
    """

    __slots__ = (
        "_owner",
        "began_at",
        "body",
        "deadline",
        "done",
        "has_long_turn",
        "id",
        "parked_s",
        "patience_s",
        "postponed_at",
        "stamp_ms",
        "timer",
        "waiters",
        "was_postponed",
    )

    def __init__(
        self,
        owner: "Transactions",
        body: Callable[[Writes], Any],
        patience_s: float,
        request_id: bytes = b"",
        stamp_ms: int = 0,
        deadline: float = math.inf,
    ) -> None:
        self._owner, self.body, self.patience_s = owner, body, patience_s
        self.id, self.stamp_ms, self.deadline = request_id, stamp_ms, deadline
        self.done = self.was_postponed = self.has_long_turn = False
        self.began_at = self.postponed_at = self.parked_s = 0.0
        self.timer: asyncio.TimerHandle | None = None
        self.waiters: list[asyncio.Future[Any]] = []

    def is_late(self, now: float) -> bool:
        return now >= self.deadline

    def retry(self) -> None:
        if not self.done:
            self._owner.run(self)

    def refuse(self, error: Refused) -> None:
        def refusal(_: Writes) -> None:
            raise error

        self.body = refusal
        self.retry()

    def wait(self) -> asyncio.Future[Any]:
        future = self._owner.loop.create_future()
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
        self._now, self._wall = runtime.clock.monotonic, runtime.clock.wall
        self._in_flight: dict[int, tuple[Request, Effect, Any, BaseException | None]] = {}
        self._in_flight_bytes = 0
        self._parked: dict[Request, None] = {}
        self._heavy_owners: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._by_id: dict[bytes, Request] = {}
        self._is_running = self._is_gathering = False
        self._riders: list[Request] = []
        self._riders_alarm = Alarm(self._run_riders)
        self._unpaced = Budget(runtime.clock, 1 / PACE_S, UNPACED_BURST)

    def submit(
        self, body: Callable[[Writes], bytes], deadline: float, request_id: bytes, stamp_ms: int
    ) -> asyncio.Future[Outcome]:
        """Run it unless this id has run or is running. A refusal raised here is not committed."""
        outcomes = self._machine.outcomes
        if outcome := outcomes.find(request_id):
            known: asyncio.Future[Outcome] = self.loop.create_future()
            known.set_result(outcome)
            return known
        if request := self._by_id.get(request_id):
            if len(request.waiters) >= MAX_WAITERS_PER_REQUEST:
                request.waiters = [waiter for waiter in request.waiters if not waiter.done()]
            return request.wait()
        outcomes.check_stamp(stamp_ms, int(self._runtime.clock.wall() * 1000))
        now = self._runtime.clock.monotonic()
        patience_s = (deadline - now) * (1 - LAST_WORD_SHARE)
        request = Request(self, body, patience_s, request_id, stamp_ms, deadline)
        request.began_at = now
        return self.start(request, self._pace_s())

    def _pace_s(self) -> float:
        """How long a request should wait for company. Those of one turn share a commit anyway."""
        if self._is_gathering:
            return PACE_S
        self._is_gathering = not (self.leadership.needs_flush or self._unpaced.take())
        # A timer rings up to a step after it is due.
        return PACE_S - TIMER_STEP_S if self._is_gathering else 0.0

    def start(self, request: Request, within_s: float = 0.0) -> asyncio.Future[Any]:
        """With `within_s` it may wait that long for another, to share its messages and syncs."""
        log = self._raft.log
        backlog = log.last - min(log.durable, self._machine.applied) + len(self._riders)
        if backlog >= MAX_IN_FLIGHT or self._in_flight_bytes > MAX_IN_FLIGHT_BYTES:
            self._runtime.counts["store_overloaded"] += 1
            raise Overloaded("Too many writes are waiting for the disks. Try again shortly.")
        future = request.wait()
        if request.id:
            self._by_id[request.id] = request
        if within_s:
            self._riders.append(request)
            now = self._runtime.clock.monotonic()
            if now + within_s < self._riders_alarm.due:
                self._riders_alarm.set(now + within_s, now)
            return future
        if self._riders:
            self._run_riders()
        self.run(request)
        return future

    def _run_riders(self) -> None:
        if self._raft.leadership is self.leadership:
            self._riders_alarm.set(math.inf, 0.0)
            if self._is_gathering:
                self._unpaced.take()
            riders, self._riders, self._is_gathering = self._riders, [], False
            for rider in riders:
                self.run(rider)

    def run(self, request: Request) -> None:
        if self._is_running:
            raise RuntimeError("A transaction cannot start or retry another.")
        if self._raft.leadership is not self.leadership:
            return  # `abandon` is about to end it.
        runtime = self._runtime
        now_ms = int(runtime.clock.wall() * 1000)
        tx = self._machine.tables.begin(self._raft.log.last + 1, now_ms, runtime.random)
        tx.was_postponed, tx.has_long_turn = request.was_postponed, request.has_long_turn
        result, error = None, None
        self._is_running = True
        try:
            if request.is_late(runtime.clock.monotonic()):
                raise _too_late()
            result = request.body(tx)
        except Exception as raised:
            # Its traceback would hold this frame in a cycle, and only a bug needs one.
            is_expected = isinstance(raised, Refused | Postponed | Heavy)
            error = raised.with_traceback(None) if is_expected else raised
            tx.abort()
        finally:
            self._is_running = False
        if result is UNCONFIRMED and not tx.writes:
            self._close(request)
            return request.settle(result)
        if isinstance(error, Postponed | Heavy):
            if request in self._parked or len(self._parked) < MAX_PARKED:
                return self._park(request, error)
            error = Overloaded("Too many requests are waiting. Try again shortly.")
        elif error is not None and not isinstance(error, Refused):
            runtime.report_bug(error, "a transaction")
            error = Unavailable(
                "The request hit a bug in Skerry, which is logged. Nothing changed."
            )
        self._propose(request, tx, result, error)

    def committed(self, after: int, entries: list[Entry]) -> list[Effect]:
        """Release this term's outcomes, and return their effects for the caller to apply now."""
        effects, term, now = [], self.leadership.term, self._now()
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
                result, error = (
                    TimedOutcome(outcome.result, outcome.refusal, parked_s, commit_s),
                    None,
                )
            request.settle(result, error)
            effects.append(effect)
        return effects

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
            request.timer = self.loop.call_later(request.patience_s, request.refuse, _too_late())
        if isinstance(cause, Heavy):
            self._runtime.spawn(self._run_in_turn(request, cause.owner), "a heavy transaction")
        else:
            if not request.was_postponed:
                request.was_postponed, request.postponed_at = True, self._runtime.clock.monotonic()
            cause.hold(request)

    async def _run_in_turn(self, request: Request, owner: str) -> None:
        """One that is then postponed keeps its owner's others back, or all might run at once."""
        async with self._heavy_owners.setdefault(owner, asyncio.Lock()):
            if not request.done:
                async with self._runtime.long_work.turn(owner, HEAVY_REST_FACTOR):
                    request.has_long_turn = True
                    request.retry()
            if not request.done:
                await asyncio.wait([request.wait()])

    def _close(self, request: Request) -> None:
        request.done = True
        if request.timer:
            request.timer.cancel()
            del self._parked[request]

    def _propose(
        self, request: Request, tx: Transaction, result: Any, error: Refused | None
    ) -> None:
        outcome = None
        if request.was_postponed:
            request.parked_s = self._runtime.clock.monotonic() - request.postponed_at
        if request.id:
            outcome = Outcome(b"", PackedError.of(error)) if error else Outcome(result)
        effect = Effect(tx.writes, request.id, request.stamp_ms, outcome)
        data = encode_effect(effect)
        if len(data) > MAX_TRANSACTION_BYTES:
            tx.abort()
            limit = f"A transaction may write {MAX_TRANSACTION_BYTES} bytes, not {len(data)}."
            return self._propose(request, tx, None, TooLarge(limit))
        self._close(request)
        self._in_flight[self.leadership.propose(data)] = request, effect, result, error
        self._in_flight_bytes += len(data)
        self._runtime.counts["store_transactions"] += 1
        self._wake()
