"""Lets a listener's TLS handshakes begin a few at a time, between turns of the event loop.

A handshake costs milliseconds of CPU. Callers that find a node slow open more connections, so a
node that shook every hand at once would only get slower (see journal/design/collapse.md).
Once the queue is seconds long, its oldest callers are about to give up, so the newest go first.
"""

import asyncio
import select
import socket
from collections import deque

from skerry.net.tls_link import until_ready

HELLO_TIMEOUT_S = 10.0
NEWEST_FIRST_AFTER_S = 3.0
# After a turn that took this long, only one begins. A starved process needs its time for others.
SLOW_TURN_S = 0.05


class HandshakeQueue:
    def __init__(self, most_a_turn: int) -> None:
        self._most_a_turn, self._is_pumping = most_a_turn, False
        # Since when each has waited. Its future says whether its caller is still there.
        self._waiting: deque[tuple[float, socket.socket, asyncio.Future[bool]]] = deque()

    async def wait(self, plain: socket.socket) -> bool:
        """False if the caller has left by its turn. Raises TimeoutError if it never speaks."""
        async with asyncio.timeout(HELLO_TIMEOUT_S):
            await until_ready(plain, is_reading=True)
        loop = asyncio.get_running_loop()
        turn: asyncio.Future[bool] = loop.create_future()
        self._waiting.append((loop.time(), plain, turn))
        if not self._is_pumping:
            self._is_pumping = True
            loop.call_soon(self._pump, loop.time())
        return await turn

    def _pump(self, since: float) -> None:
        loop, waiting = asyncio.get_running_loop(), self._waiting
        left = 1 if (now := loop.time()) - since > SLOW_TURN_S else self._most_a_turn
        while waiting and left:
            _, plain, turn = waiting[0]
            is_wanted = not (turn.done() or _has_hung_up(plain))
            is_long = is_wanted and now - waiting[0][0] > NEWEST_FIRST_AFTER_S
            _, plain, turn = waiting.pop() if is_long else waiting.popleft()
            if not turn.done():
                turn.set_result(is_there := not _has_hung_up(plain))
                left -= is_there
        self._is_pumping = bool(waiting)
        if waiting:
            loop.call_soon(self._pump, now)


def _has_hung_up(sock: socket.socket) -> bool:
    poller = select.poll()
    poller.register(sock, select.POLLRDHUP)
    return bool(poller.poll(0))
