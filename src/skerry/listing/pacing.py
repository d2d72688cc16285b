"""Long work in short turns. An index node is also a replica, whose heartbeats must not wait."""

import asyncio
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from skerry.runtime.errors import Overloaded

TURN_US = 1500
MAX_LONG_SEARCHES = 64
MAX_LONG_SEARCHES_PER_PROJECT = 16


class Pacer:
    def __init__(self) -> None:
        self._queue = asyncio.Lock()
        self._running: Counter[bytes] = Counter()

    async def next_turn(self) -> None:
        """However many are waiting, each pass of the event loop starts one turn."""
        async with self._queue:
            await asyncio.sleep(0)

    @contextmanager
    def admit(self, project: bytes) -> Iterator[None]:
        if (
            self._running[project] >= MAX_LONG_SEARCHES_PER_PROJECT
            or self._running.total() >= MAX_LONG_SEARCHES
        ):
            raise Overloaded("Too many long searches for servers are running. Try again shortly.")
        self._running[project] += 1
        try:
            yield
        finally:
            self._running[project] -= 1
            if not self._running[project]:
                del self._running[project]
