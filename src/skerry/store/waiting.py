"""Deadlines for many short waits on one timer, since nearly all of them end long before."""

import asyncio
import math
from typing import Any, TypeVar

from skerry.runtime import Clock

T = TypeVar("T")
RESOLUTION_S = 0.01


def fail(future: asyncio.Future[Any], error: BaseException) -> None:
    if not future.done():
        future.set_exception(error)
        future.exception()  # Whoever started it may not care how it ends.


class Deadlines:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._waiting: dict[asyncio.Future[Any], float] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._due = math.inf

    async def wait(self, future: asyncio.Future[T], deadline: float) -> T:
        """Raises TimeoutError. The future must be this caller's alone."""
        self._waiting[future] = deadline
        if deadline < self._due:
            self._arm(deadline)
        try:
            return await future
        finally:
            del self._waiting[future]

    def _arm(self, due: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._due = due
        delay_s = max(due - self._clock.monotonic(), RESOLUTION_S)
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._expire)

    def _expire(self) -> None:
        now, self._due = self._clock.monotonic(), math.inf
        for future, deadline in self._waiting.items():
            if deadline <= now:
                fail(future, TimeoutError())
        if later := [deadline for deadline in self._waiting.values() if deadline > now]:
            self._arm(min(later))
