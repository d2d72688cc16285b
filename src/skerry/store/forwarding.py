"""A node's writes on their way to its own leader. Those that come together go as one party.

A write waits two turns of the event loop for company, or a pace's time at a busy follower. If it is
still alone then, it goes as it is (journal/design/parties.md).
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextvars import Context

import msgspec

from skerry.net.channel import Call, encode
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.charges import ticket
from skerry.runtime.errands import Errand, errand
from skerry.runtime.errors import OutcomeUnknown, PackedError, SkerryError
from skerry.runtime.release import V0_9
from skerry.store.outcomes import Outcome, TimedOutcome
from skerry.store.parties import PARTY, Apart, Member, id_apart
from skerry.store.replica import Replica
from skerry.store.requests import FORWARD, WriteRequest
from skerry.store.transactions import PACE_S, UNPACED_BURST
from skerry.store.waiting import TIMER_STEP_S, fail

MAX_MEMBERS = 32
# A larger write costs much more than its call.
MAX_MEMBER_BYTES = 8 << 10
# A party has its members' earliest deadline, which may be this much before the latest.
DEADLINES_WITHIN_S = 0.5
# A busy follower's writes come in clumps, and the first few of each would else go alone.
BUSY_MEMBERS, BUSY_FOR_S = 3, 0.05


class Sent(msgspec.Struct, gc=False):
    """How a write was last sent, and its outcome. A member that was parked apart has none yet."""

    id: bytes
    stamp_ms: int
    at: float
    outcome: TimedOutcome | None


# A write, its deadline, and where it hears how it was sent. None tells it to go alone.
_Joined = tuple[Member, float, asyncio.Future[Sent | None]]


class Forwarder:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc = rpc
        self._calls: dict[Call[Outcome], None] = {}

    async def forward(
        self, leader: str, caller: Identity, request: WriteRequest, deadline: float
    ) -> Outcome:
        """One attempt. Any Refused means that this attempt did nothing, and never will."""
        call = self._rpc.start(leader, FORWARD, (caller, request), request.timeout_s, deadline)
        self._calls[call] = None
        try:
            return await call.answer
        finally:
            call.forget()
            del self._calls[call]

    def interrupt(self) -> None:
        """The leader has changed."""
        for call in self._calls:
            call.give_up("stopped leading before it answered")


class Gatherer:
    def __init__(
        self,
        runtime: Runtime,
        replica: Replica,
        rules: dict[str, Callable[[bytes], bool]],
        send: Callable[[bytes, float], Awaitable[Sent]],
    ) -> None:
        """`rules` are as for `let_share`, and `send` writes a party's members by a deadline."""
        self._runtime, self._replica, self._rules, self._send = runtime, replica, rules, send
        self._now, self._loop = runtime.clock.monotonic, asyncio.get_running_loop()
        self._unpaced = Budget(runtime.clock, 1 / PACE_S, UNPACED_BURST)
        self._busy_until = -math.inf
        self._gathered: list[_Joined] = []

    def join(self, name: str, argument: bytes, deadline: float) -> asyncio.Future[Sent | None]:
        task, turn, answer = errand.get(), ticket.get(), self._loop.create_future()
        payer = (turn.project_id, turn.is_delete) if turn else None
        member = Member(name, argument, payer, task.request_id, task.asker)
        self._gathered.append((member, deadline, answer))
        if len(self._gathered) == 1:
            stretch = self._runtime.charges.stretch
            if self._replica.is_leader or (
                self._unpaced.take(permits=stretch) and self._now() >= self._busy_until
            ):
                # By the second turn, the requests that were read in the first have come here.
                self._loop.call_soon(self._loop.call_soon, self._close)
            else:
                wait_s = stretch * PACE_S - TIMER_STEP_S
                self._loop.call_later(wait_s, self._close_paced, context=Context())
        return answer

    def _close_paced(self) -> None:
        if len(self._gathered) >= BUSY_MEMBERS:
            self._busy_until = self._now() + BUSY_FOR_S
        self._close()

    def _close(self) -> None:
        alone, self._gathered = self._gathered, []
        # A leader of 0.8.0 knows no parties. An unfit replica could not follow a parked member.
        if len(alone) > 1 and self._replica.format >= V0_9 and not self._replica.is_unfit:
            alone = self._send_parties(alone)
        for _, _, answer in alone:
            if not answer.done():
                answer.set_result(None)

    def _send_parties(self, gathered: list[_Joined]) -> list[_Joined]:
        """Returns those that are in none."""
        members, alone = list[_Joined](), list[_Joined]()
        earliest = max(deadline for _, deadline, _ in gathered) - DEADLINES_WITHIN_S
        for joined in gathered:
            member, deadline, answer = joined
            is_fit = deadline >= earliest and len(member.argument) <= MAX_MEMBER_BYTES
            may_share = is_fit and not answer.done() and self._rules[member.name](member.argument)
            (members if may_share else alone).append(joined)
        if len(members) == 1:
            return gathered
        for first in range(0, len(members), MAX_MEMBERS):
            self._runtime.spawn(self._lead(members[first : first + MAX_MEMBERS]), "send a party")
        return alone

    async def _lead(self, party: list[_Joined]) -> None:
        """In no project's name, or the leader might hold them all to that project's pace."""
        members, deadlines, answers = zip(*party, strict=True)
        errand.set(Errand(deadline := min(deadlines)))
        self._runtime.counts.update(store_parties=1, store_writes_in_parties=len(party))
        failure: SkerryError = OutcomeUnknown("The write was interrupted, so it may have run.")
        try:
            sent = await self._send(encode(members), deadline)
            # An attempt that the group has lost may have run those that this one has not.
            is_broken = sent.outcome and sent.outcome.unbroken_s <= self._now() - sent.at
            for answer, share in zip(answers, _shares_of(sent, len(party)), strict=True):
                if not answer.done() and (share or not is_broken):
                    answer.set_result(share)
        except SkerryError as error:
            failure = error
        finally:
            for answer in answers:
                if not answer.done():
                    fail(answer, PackedError.of(failure).unpack())


def _shares_of(sent: Sent, count: int) -> list[Sent | None]:
    party_id, stamp_ms, at, whole = msgspec.structs.astuple(sent)
    assert whole is not None
    if whole.refusal:
        return [None] * count  # It was too late or too large, and none of them has run.
    shares: list[Sent | None] = []
    times = whole.parked_s, whole.commit_s, whole.unbroken_s
    for place, answer in enumerate(PARTY.decode_reply(whole.result)):
        if isinstance(answer, Outcome):
            outcome = TimedOutcome(answer.result, answer.refusal, *times)
            shares.append(Sent(party_id, stamp_ms, at, outcome))
        elif answer is Apart.PARKED:
            shares.append(Sent(id_apart(party_id, place), stamp_ms, at, None))
        else:
            shares.append(None)
    return shares
