"""Takes a follower's writes to its leader: each at once while they are few, and else in batches.

A batch shares only its call and its answer. Each write keeps its own id, deadline, payer, log entry
and outcome. Whatever is unusual about a write is left to a second call, in which it goes alone
under the same id (journal/design/batches.md).
"""

import asyncio
import math
from contextvars import Context
from functools import partial
from typing import Any, NamedTuple

from skerry.net.channel import Call
from skerry.net.link_clock import HOP_MARGIN
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.charges import ticket
from skerry.runtime.errors import OutcomeUnknown, Refused, Unavailable
from skerry.store.outcomes import Outcome
from skerry.store.requests import (
    FORWARD,
    FORWARD_BATCH,
    Answers,
    Batched,
    Unanswered,
    WriteRequest,
)
from skerry.store.transactions import PACE_S, UNPACED_BURST
from skerry.store.waiting import TIMER_STEP_S, Alarm, Deadlines, fail

MAX_BATCH_WRITES = 64
# A larger write costs much more than its call, and one with less time should not wait for others.
MAX_BATCHED_BYTES, MIN_BATCHED_S = 8 << 10, 0.1
# A busy follower's writes come in clumps, and the first few of each would else go alone.
BUSY_BATCH_WRITES, BUSY_FOR_S = 3, 0.05
# After a whole batch was refused, as it is by a leader of 0.6.0.
ALONE_FOR_S = 2.0
_DEPOSED = "stopped leading before it answered"


class _Waiting(NamedTuple):
    write: Batched
    deadline: float
    answer: asyncio.Future[Outcome | Unanswered]


class Forwarder:
    def __init__(self, runtime: Runtime, rpc: Rpc, deadlines: Deadlines) -> None:
        self._charges = runtime.charges
        self._rpc, self._deadlines, self._counts = rpc, deadlines, runtime.counts
        self._now, self._loop = runtime.clock.monotonic, asyncio.get_running_loop()
        self._calls: dict[Call[Any], None] = {}
        self._unpaced = Budget(runtime.clock, 1 / PACE_S, UNPACED_BURST)
        self._gathered: list[_Waiting] = []
        self._leader = ""
        self._alone_until = self._busy_until = -math.inf
        self._alarm = Alarm(self._send_paced)

    async def forward(
        self,
        leader: str,
        caller: Identity,
        request: WriteRequest,
        deadline: float,
        is_first: bool,
    ) -> Outcome:
        """One attempt. Any Refused means that this attempt did nothing, and never will."""
        is_plain = len(request.argument) <= MAX_BATCHED_BYTES and request.timeout_s >= MIN_BATCHED_S
        if not (is_first and is_plain and (self._gathered or self._is_busy())):
            return await self._answer_to(self._start_alone(leader, caller, request, deadline))
        waiting = self._gather(leader, caller, request, deadline)
        self._deadlines.add(waiting, deadline)
        try:
            answer = await waiting
        except TimeoutError:
            raise OutcomeUnknown(f"{leader} did not answer in time.") from None
        finally:
            self._deadlines.drop(waiting)
        if isinstance(answer, Outcome):
            return answer
        request.timeout_s = deadline - self._now()
        if answer is Unanswered.NOT_TAKEN:
            return await self._answer_to(self._start_alone(leader, caller, request, deadline))
        try:
            # It has had its turn at the leader, so it names no project that could be refused one.
            call = Context().run(self._start_alone, leader, caller, request, deadline)
            return await self._answer_to(call)
        except Refused as error:
            raise OutcomeUnknown(f"The write may have taken effect: {error}") from None

    def interrupt(self) -> None:
        """The leader has changed."""
        self._alone_until = -math.inf
        for call in self._calls:
            call.give_up(_DEPOSED)
        for waiting in self._take_gathered():
            fail(waiting.answer, Unavailable(f"{self._leader} {_DEPOSED}."))

    def _is_busy(self) -> bool:
        now = self._now()
        return (now < self._busy_until or not self._take_permit()) and now >= self._alone_until

    def _take_permit(self) -> bool:
        return self._unpaced.take(permits=self._charges.stretch)

    def _start_alone(
        self, leader: str, caller: Identity, request: WriteRequest, deadline: float
    ) -> Call[Outcome]:
        return self._rpc.start(leader, FORWARD, (caller, request), request.timeout_s, deadline)

    async def _answer_to(self, call: Call[Outcome]) -> Outcome:
        self._calls[call] = None
        try:
            return await call.answer
        finally:
            call.forget()
            del self._calls[call]

    def _gather(
        self, leader: str, caller: Identity, request: WriteRequest, deadline: float
    ) -> asyncio.Future[Outcome | Unanswered]:
        if not self._gathered:
            self._leader = leader
            # A timer rings up to a step after it is due.
            wait_s = self._charges.stretch * PACE_S - TIMER_STEP_S
            self._alarm.set((now := self._now()) + wait_s, now)
        payer = (turn.project_id, turn.is_delete) if (turn := ticket.get()) else None
        write = Batched(request, None if caller is self._rpc.identity else caller, payer, 0.0)
        self._gathered.append(_Waiting(write, deadline, answer := self._loop.create_future()))
        if len(self._gathered) >= MAX_BATCH_WRITES:
            self._send_paced()
        return answer

    def _take_gathered(self) -> list[_Waiting]:
        self._alarm.set(math.inf, 0.0)
        gathered, self._gathered = self._gathered, []
        return [waiting for waiting in gathered if not waiting.answer.done()]

    def _send_paced(self) -> None:
        self._take_permit()
        self._send_gathered()

    def _send_gathered(self) -> None:
        """In no project's name, or the leader might hold the whole batch to that project's pace."""
        Context().run(self._send_batch)

    def _send_batch(self) -> None:
        if not (batch := self._take_gathered()):
            return
        if len(batch) >= BUSY_BATCH_WRITES:
            self._busy_until = self._now() + BUSY_FOR_S
        last = max(waiting.deadline for waiting in batch)
        for write, deadline, _ in batch:
            # The link takes the same share off the batch's time.
            write.sooner_s = (last - deadline) * (1 - HOP_MARGIN)
        writes = [waiting.write for waiting in batch]
        call = self._rpc.start(self._leader, FORWARD_BATCH, writes, last - self._now(), last)
        self._calls[call] = None
        self._counts["store_batches"] += 1
        self._counts["store_batched_writes"] += len(batch)
        call.answer.add_done_callback(partial(self._share_out, call, batch))

    def _share_out(
        self, call: Call[Answers], batch: list[_Waiting], answers: asyncio.Future[Answers]
    ) -> None:
        del self._calls[call]
        error = answers.exception()
        if isinstance(error, Refused):
            self._alone_until = self._now() + ALONE_FOR_S
        for number, (_, _, answer) in enumerate(batch):
            if isinstance(error, OutcomeUnknown):
                fail(answer, OutcomeUnknown(error.message))
            elif error and not call.is_sent:
                fail(answer, Unavailable(str(error)))
            elif not answer.done():
                answer.set_result(Unanswered.NOT_TAKEN if error else answers.result()[number])
