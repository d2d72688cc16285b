"""A worker's way to the fleet. It has no certificate, so its node makes every call for it.

A question names the moment at which it ends, by the clock that the two share. So however late the
node reads it, the errand's deadline is the same one, and a worker that hears nothing says
"unknown" only after it.
"""

import asyncio
import math
from collections.abc import Callable
from typing import Any, TypeVar

from msgspec import Raw

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity, Topology, group_of
from skerry.node.workers import messages
from skerry.node.workers.line import Line, encode
from skerry.node.workers.messages import Answer
from skerry.node.workers.replica import BorrowedReplica
from skerry.runtime import Clock, Runtime
from skerry.runtime.charges import ticket
from skerry.runtime.door import Door
from skerry.runtime.errands import errand
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable
from skerry.runtime.timing import spent

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The node's own account of a timeout is the better one, so it is given time to arrive.
LAST_WORD_S = 0.25


class Questions:
    def __init__(self, clock: Clock, line: Line) -> None:
        self._now, self._line = clock.monotonic, line
        self._open: dict[int, tuple[asyncio.Future[Answer], float, type[SkerryError]]] = {}
        self._number = 0

    def ask(
        self,
        kind: Callable[..., messages.Question],
        timeout_s: float,
        if_unanswered: type[SkerryError],
        *details: Any,
        deadline: float | None = None,
    ) -> asyncio.Future[Answer]:
        self._number += 1
        task, ends_at = errand.get(), self._now() + timeout_s
        deadline = task.deadline if deadline is None else deadline
        payer = (turn := ticket.get()) and (turn.project_id, turn.is_delete)
        self._line.send(kind(self._number, ends_at, deadline, task.request_id, payer, *details))
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._open[self._number] = answer, min(ends_at, deadline) + LAST_WORD_S, if_unanswered
        return answer

    def take(self, answer: Answer) -> None:
        if (waiting := self._open.pop(answer.number, None)) and not waiting[0].done():
            waiting[0].set_result(answer)

    def tidy(self, now: float) -> None:
        for number, (answer, ends_at, kind) in list(self._open.items()):
            if ends_at <= now:
                del self._open[number]
                if not answer.done():
                    answer.set_exception(kind("This node did not answer in time."))


def _value_of(answer: Answer) -> bytes:
    if answer.failure:
        raise answer.failure.unpack()
    return answer.value


def _leave_to_the_node(*_: Any, **__: Any) -> None:
    """The node runs the same services, and it alone is called by others."""


class RelayedStore:
    def __init__(self, replica: BorrowedReplica, questions: Questions) -> None:
        self.replica, self._ask = replica, questions.ask

    serve_write = serve_read = let_share = hold_results = _leave_to_the_node

    async def write(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        details = group, name, argument, errand.get().asker
        answer = await self._ask(messages.Write, timeout_s, OutcomeUnknown, *details)
        if times := spent.get():
            times.parked_s += answer.parked_s
            times.commit_s += answer.commit_s
        return _value_of(answer)

    async def read(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        asked = self._ask(messages.Read, timeout_s, Unavailable, group, name, argument)
        return _value_of(await asked)


class RelayedRpc(Rpc):
    """It has no links, so it hopes the best of every member, and the node finds out the rest."""

    def __init__(
        self, runtime: Runtime, identity: Identity, topology: Topology, questions: Questions
    ) -> None:
        self.runtime, self.identity, self.topology = runtime, identity, topology
        self.name, self.site, self.group = identity.name, identity.site, group_of(identity.name)
        self._ask, self.door = questions.ask, Door(runtime)

    serve = serve_promptly = receive = on_disconnect = _leave_to_the_node

    def is_connected(self, member: str) -> bool:
        return True

    def is_down(self, member: str) -> bool:
        return False

    def is_out_of_reach(self, group: str) -> bool:
        return False

    async def call(
        self,
        member: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        deadline: float = math.inf,
    ) -> Reply:
        details = member, _outline(method), Raw(encode(request))
        asked = self._ask(messages.Call, timeout_s, OutcomeUnknown, *details, deadline=deadline)
        return method.decode_reply(_value_of(await asked))

    async def call_group(
        self,
        group: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        hedge_after_s: float | None = None,
        members: list[str] | None = None,
        has_effects: bool = False,
    ) -> Reply:
        details = (
            group,
            _outline(method),
            Raw(encode(request)),
            hedge_after_s,
            members,
            has_effects,
        )
        asked = self._ask(messages.CallGroup, timeout_s, OutcomeUnknown, *details)
        return method.decode_reply(_value_of(await asked))


def _outline(method: Method[Request, Reply]) -> tuple[str, bool, bool]:
    return method.name, method.may_shed, method.has_older_way
