"""Puts an index node's intake before its pages.

A page that is refused costs one client a second try. A push or a notice that is late costs every
index node takeovers, pulls and longer polls. So one read begins in each turn of the event loop, and
all else that has arrived runs between two. Reads wait here, where their wait can be seen, and
projects take turns. One that waits too long is refused, and its endpoint asks another node.
"""

import asyncio
import math
from collections import deque
from contextvars import Context
from typing import NamedTuple

from skerry.net.rpc import HEDGE_AFTER_S, Rpc
from skerry.net.slow_members import SLOW
from skerry.runtime.errors import Overloaded

MAX_WAIT_S = 1.0
# The limit once reads have queued for MAX_WAIT_S without a break. It ends before the endpoint's
# hedge, which would have the page made twice.
SHORT_WAIT_S = HEDGE_AFTER_S / 2


class _Read(NamedTuple):
    since: float
    granted: asyncio.Future[None]


class Readers:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._now = rpc, rpc.runtime.clock.monotonic
        self._waiting: dict[tuple[str | None, bool], deque[_Read]] = {}
        self._busy_since, self._refused_at, self._reviewed_at = math.inf, -math.inf, -math.inf

    async def turn(self, project_id: str | None, is_later_page: bool = False) -> None:
        """A later page may always wait long, as its refusal wastes the pages before it."""
        loop = asyncio.get_running_loop()
        if self._busy_since == math.inf:
            self._busy_since = self._now()
            loop.call_soon(self._next, context=Context())
        else:
            read = _Read(self._now(), loop.create_future())
            self._waiting.setdefault((project_id, is_later_page), deque()).append(read)
            await read.granted

    def _next(self) -> None:
        if self._waiting and self._now() > self._reviewed_at + SHORT_WAIT_S / 4:
            self._refuse_overdue()
        if not self._waiting:
            self._busy_since = math.inf
            return
        # Putting the project back last makes the order a round robin.
        reads = self._waiting.pop(key := next(iter(self._waiting)))
        if not (granted := reads.popleft().granted).done():
            granted.set_result(None)
        if reads:
            self._waiting[key] = reads
        asyncio.get_running_loop().call_soon(self._next)

    def _refuse_overdue(self) -> None:
        name, self._reviewed_at = self._rpc.name, (now := self._now())
        # Refusals can empty the queue, which must not pass for the end of the overload.
        is_full = now - self._busy_since > MAX_WAIT_S or now - self._refused_at < MAX_WAIT_S
        for key, reads in list(self._waiting.items()):
            before = now - (SHORT_WAIT_S if is_full and not key[1] else MAX_WAIT_S)
            while reads and reads[0].since < before:
                if not (granted := reads.popleft().granted).done():
                    self._refused_at = now
                    self._rpc.runtime.counts["calls_shed"] += 1
                    message = f"{name} has too many listings to make. Try again shortly."
                    granted.set_exception(Overloaded(message, **{SLOW: name}))
            if not reads:
                del self._waiting[key]
