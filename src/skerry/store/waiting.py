"""Timers for many short waits, nearly all of which end long before their deadline."""

import asyncio
import math
from collections.abc import Callable
from typing import Any

from skerry.runtime import Clock

# The event loop's timers count whole milliseconds, and one that fires early is wasted.
TIMER_STEP_S = 0.001
RESOLUTION_S = 0.01


def fail(future: asyncio.Future[Any], error: BaseException) -> None:
    if not future.done():
        future.set_exception(error)
        future.exception()  # Whoever started it may not care how it ends.


def settle(future: asyncio.Future[None], error: BaseException | None) -> None:
    if error:
        fail(future, error)
    elif not future.done():
        future.set_result(None)


class Alarm:
    def __init__(self, ring: Callable[[], None]) -> None:
        self.due = math.inf
        self._ring, self._loop = ring, asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None

    def set(self, due: float, now: float) -> None:
        if self._timer:
            self._timer.cancel()
        self.due, self._timer = due, None
        if due != math.inf:
            delay_s = due - now if due > now else 0.0
            self._timer = self._loop.call_later(delay_s + TIMER_STEP_S, self._fire)

    def _fire(self) -> None:
        self.due, self._timer = math.inf, None
        self._ring()


class Deadlines:
    def __init__(self, clock: Clock) -> None:
        self._now = clock.monotonic
        self._waiting: dict[asyncio.Future[Any], float] = {}
        self._alarm = Alarm(self._expire)

    def add(self, future: asyncio.Future[Any], deadline: float) -> None:
        """Fail it with TimeoutError at the deadline, unless it is dropped before."""
        self._waiting[future] = deadline
        if deadline < self._alarm.due:
            self._alarm.set(deadline, self._now())

    def drop(self, future: asyncio.Future[Any]) -> None:
        del self._waiting[future]

    def _expire(self) -> None:
        now, due = self._now(), math.inf
        for future, deadline in self._waiting.items():
            if deadline <= now:
                fail(future, TimeoutError())
            elif deadline < due:
                due = deadline
        self._alarm.set(max(due, now + RESOLUTION_S), now)
