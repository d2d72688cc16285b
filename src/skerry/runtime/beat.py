"""Lets slow jobs share the wake-up of a heartbeat, as waking costs more than most of them do.

In a process with no replica nothing rings it, and its sleeps are plain ones
(journal/design/one-beat.md).
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

# Just over the longest time between two heartbeats.
MOST_LATE_S = 0.32
# A job that began just after one heartbeat must not miss a later one by that much.
MOST_EARLY_S = 0.02
SHORTEST_S = 0.4
# Of a round. It is more than heartbeats lose, so rounds drift until they meet one, and then stay.
ROUND_LATE_SHARE = 0.02


class Beat:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._sleepers: dict[asyncio.Future[None], float] = {}
        self._rang_at, self._first_due = -math.inf, math.inf

    def round(self, duration_s: float) -> Awaitable[None]:
        """For a job that counts its rounds as time. It shares only a heartbeat that is close."""
        return self.sleep(duration_s, None, ROUND_LATE_SHARE * duration_s)

    async def sleep(
        self,
        duration_s: float,
        woken: asyncio.Future[None] | None = None,
        most_late_s: float = MOST_LATE_S,
    ) -> None:
        """Settling `woken` ends it at once."""
        loop, now = asyncio.get_running_loop(), self._now()
        woken = woken or loop.create_future()
        if duration_s >= SHORTEST_S and now - self._rang_at < MOST_LATE_S:
            self._sleepers[woken] = due = now + duration_s - MOST_EARLY_S
            if due < self._first_due:
                self._first_due = due
            duration_s += most_late_s
        timer = loop.call_later(duration_s, _wake, woken)
        try:
            await woken
        finally:
            timer.cancel()
            self._sleepers.pop(woken, None)

    def ring(self, now: float) -> None:
        self._rang_at = now
        if now >= self._first_due:
            self._first_due = math.inf
            for woken, due in self._sleepers.items():
                if due <= now:
                    _wake(woken)
                elif due < self._first_due:
                    self._first_due = due


def _wake(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)
