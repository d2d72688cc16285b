"""Lets a listener's TLS handshakes begin a few at a time, between turns of the event loop.

A handshake costs milliseconds of CPU. Callers that find a node slow open more connections, so a
node that shook every hand at once would only get slower (see journal/design/collapse.md).
"""

import asyncio
import select
import socket

from skerry.net.tls_link import until_ready

HELLO_TIMEOUT_S = 10.0


class HandshakeQueue:
    def __init__(self, most_a_turn: int) -> None:
        self._turns = asyncio.Semaphore(most_a_turn)

    async def wait(self, plain: socket.socket) -> bool:
        """False if the caller has left by its turn. Raises TimeoutError if it never speaks."""
        async with asyncio.timeout(HELLO_TIMEOUT_S):
            await until_ready(plain, is_reading=True)
        async with self._turns:
            if _has_hung_up(plain):
                return False
            await asyncio.sleep(0)
        return True


def _has_hung_up(sock: socket.socket) -> bool:
    poller = select.poll()
    poller.register(sock, select.POLLRDHUP)
    return bool(poller.poll(0))
