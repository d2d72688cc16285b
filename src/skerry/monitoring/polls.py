"""The latest answers of several parties, refreshed only while somebody is looking.

However many look, each party has at most one question open, and a silent one delays only the
first look. Its last answer is kept, and comes with its age and the reason why it is not newer.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from skerry.runtime import Runtime
from skerry.runtime.errors import SkerryError

T = TypeVar("T")

REUSE_FOR_S = 1.0
# Neither an answer nor a failure that is older than this says anything about the present.
TRUST_FOR_S = 10.0


class Latest(NamedTuple, Generic[T]):
    value: T | None
    age_ms: int
    fault: str | None


@dataclass
class _Poll(Generic[T]):
    value: T | None = None
    value_at: float = -math.inf
    fault: str | None = None
    began_at: float = -math.inf
    ended_at: float = -math.inf
    task: asyncio.Task[None] | None = None


class Polls(Generic[T]):
    def __init__(self, runtime: Runtime, wait_s: float) -> None:
        self._runtime, self._now, self._wait_s = runtime, runtime.clock.monotonic, wait_s
        self._polls: dict[str, _Poll[T]] = {}

    async def look(
        self, parties: Iterable[str], ask: Callable[[str], Awaitable[T]]
    ) -> dict[str, Latest[T]]:
        now, awaited, wait_s = self._now(), [], 0.0
        polls = {party: self._polls.setdefault(party, _Poll()) for party in parties}
        for party, poll in polls.items():
            if poll.task is None and now - poll.ended_at > REUSE_FOR_S:
                if now - poll.ended_at > TRUST_FOR_S:
                    poll.fault = None
                poll.began_at = now
                poll.task = self._runtime.spawn(self._ask(poll, party, ask), f"poll {party}")
            if poll.task and not poll.fault and (left_s := poll.began_at + self._wait_s - now) > 0:
                awaited.append(poll.task)
                wait_s = max(wait_s, left_s)
        if awaited:
            await asyncio.wait(awaited, timeout=wait_s)
        return {party: self._latest(party, poll) for party, poll in polls.items()}

    async def _ask(self, poll: _Poll[T], party: str, ask: Callable[[str], Awaitable[T]]) -> None:
        try:
            poll.value, poll.value_at, poll.fault = await ask(party), poll.began_at, None
        except SkerryError as error:
            poll.fault = error.message
        poll.ended_at, poll.task = self._now(), None

    def _latest(self, party: str, poll: _Poll[T]) -> Latest[T]:
        age_s, fault = self._now() - poll.value_at, poll.fault
        if fault is None and age_s > TRUST_FOR_S:
            fault = f"{party} has not answered yet."
        return Latest(poll.value, 0 if poll.value is None else math.ceil(age_s * 1000), fault)
