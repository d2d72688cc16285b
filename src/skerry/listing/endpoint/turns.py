"""Lets only so many bytes of pages be decoded or rendered in one turn of the event loop.

A listing gives up its place in the node's admission while it waits for an index, so any number may
resume at once. Projects then take turns here. Ages are worked out afterwards, and include the wait.
"""

import asyncio
from collections import deque
from contextvars import Context

from skerry.runtime.charges import ticket
from skerry.runtime.errors import Overloaded

BYTES_A_TURN = 1 << 20
# The number of requests that a node admits bounds what smaller pages take.
UNCOUNTED_BYTES = 16 << 10
BETWEEN_TURNS_S = 0.001
# Less than the bound, by the age that a healthy site's rows may have had before.
MAX_WAIT_S = 2.0

TOO_MANY = "Too many large listings are under way at this node. Try again shortly."


class Turns:
    def __init__(self) -> None:
        self._spent = 0
        self._waiting: dict[str, deque[tuple[int, asyncio.Future[None]]]] = {}

    async def take(self, size_bytes: int) -> None:
        """For work on that many bytes that follows with no further wait."""
        if size_bytes < UNCOUNTED_BYTES:
            return
        if self._spent < BYTES_A_TURN:
            return self._spend(size_bytes)
        granted, payer = asyncio.get_running_loop().create_future(), ticket.get()
        queue = self._waiting.setdefault(payer.project_id if payer else "", deque())
        queue.append((size_bytes, granted))
        try:
            async with asyncio.timeout(MAX_WAIT_S):
                await granted
        except TimeoutError:
            raise Overloaded(TOO_MANY) from None

    def _spend(self, size_bytes: int) -> None:
        if not self._spent:
            asyncio.get_running_loop().call_later(BETWEEN_TURNS_S, self._next, context=Context())
        self._spent += size_bytes

    def _next(self) -> None:
        self._spent, waiting = 0, self._waiting
        while waiting and self._spent < BYTES_A_TURN:
            queue = waiting.pop(project_id := next(iter(waiting)))
            # The newest first: a page that has been decoded is then finished before the next is.
            size_bytes, granted = queue.pop()
            if queue:
                waiting[project_id] = queue
            if not granted.done():
                self._spend(size_bytes)
                granted.set_result(None)
