"""The latest answers of several parties, refreshed only while somebody is looking.

However many look, each party has at most one question open, and a silent one delays only the
first look. Its last answer is kept, and comes with its age and the reason why it is not newer.
A question carries one viewer's token, so a refusal of that token is told to that viewer alone.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from skerry.runtime import Runtime
from skerry.runtime.errors import Forbidden, SkerryError, Unauthenticated

T = TypeVar("T")

REUSE_FOR_S = 1.0
# Neither an answer nor a failure that is older than this says anything about the present.
TRUST_FOR_S = 10.0


class Latest(NamedTuple, Generic[T]):
    value: T | None
    age_ms: int
    fault: str | None
    # The fault is only that the first question in a while is still open.
    is_pending: bool = False


@dataclass
class _Poll(Generic[T]):
    value: T | None = None
    value_at: float = -math.inf
    fault: str | None = None
    began_at: float = -math.inf
    ended_at: float = -math.inf
    # Its result is the party's refusal of the viewer that asked.
    task: asyncio.Task[str | None] | None = None


class Polls(Generic[T]):
    def __init__(self, runtime: Runtime, wait_s: float) -> None:
        self._runtime, self._now, self._wait_s = runtime, runtime.clock.monotonic, wait_s
        self._polls: dict[str, _Poll[T]] = {}

    async def look(
        self, parties: Iterable[str], ask: Callable[[str], Awaitable[T]]
    ) -> dict[str, Latest[T]]:
        polls = {party: self._polls.setdefault(party, _Poll()) for party in parties}
        refusals = await asyncio.gather(*(self._refresh(p, name, ask) for name, p in polls.items()))
        return {
            party: self.last_seen(party, refusal)
            for party, refusal in zip(polls, refusals, strict=True)
        }

    def last_seen(self, party: str, fault: str | None) -> Latest[T]:
        """Asks nobody. `fault` is the viewer's own reason for having nothing newer."""
        poll = self._polls.get(party) or _Poll()
        age_s, fault = self._now() - poll.value_at, fault or poll.fault
        if is_pending := fault is None and age_s > TRUST_FOR_S:
            fault = f"{party} has not answered yet."
        age_ms = 0 if poll.value is None else math.ceil(age_s * 1000)
        return Latest(poll.value, age_ms, fault, is_pending)

    async def _refresh(
        self, poll: _Poll[T], party: str, ask: Callable[[str], Awaitable[T]]
    ) -> str | None:
        """Returns the party's refusal of this viewer. After another's, it asks for itself."""
        began_at = self._now()
        while True:
            now = self._now()
            if is_own := poll.task is None and now - poll.ended_at > REUSE_FOR_S:
                if now - poll.ended_at > TRUST_FOR_S:
                    poll.fault = None
                poll.began_at = now
                poll.task = self._runtime.spawn(self._ask(poll, party, ask), f"poll {party}")
            task, left_s = poll.task, min(began_at, poll.began_at) + self._wait_s - now
            if task is None or poll.fault or left_s <= 0:
                return None
            await asyncio.wait([task], timeout=left_s)
            refusal = task.result() if task.done() else None
            if is_own or refusal is None:
                return refusal

    async def _ask(
        self, poll: _Poll[T], party: str, ask: Callable[[str], Awaitable[T]]
    ) -> str | None:
        try:
            poll.value, poll.value_at, poll.fault = await ask(party), poll.began_at, None
        except (Unauthenticated, Forbidden) as refusal:
            return refusal.message
        except SkerryError as error:
            poll.fault = error.message
        finally:
            poll.task = None
        poll.ended_at = self._now()
        return None
