"""How long a request lay in the kernel before a busy or frozen process read it.

That time counts against its deadline, as its client has been waiting all along.
"""

import asyncio
import socket
import struct
import time

# The ten seconds have room for this much, so a shorter wait is not counted.
FREE_S = 0.5
# The kernel is asked this seldom while requests are read on time.
ASK_EVERY_S = 0.05
# Linux's `tcp_info`, as far as `tcpi_last_data_recv`.
_MS_SINCE_DATA = struct.Struct("52xI")


def counted_s(unread_s: float) -> float:
    return max(0.0, unread_s - FREE_S)


class UnreadTime:
    def __init__(self) -> None:
        self._next_ask_at = 0.0

    def of(self, transport: asyncio.BaseTransport) -> float:
        """What counts of the wait of the bytes that it has just read. It is never too long."""
        if (now := time.monotonic()) < self._next_ask_at:
            return 0.0
        try:
            plain = transport.get_extra_info("socket")
            info = plain and plain.getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, _MS_SINCE_DATA.size
            )
        except OSError:
            return 0.0
        unread_s = _MS_SINCE_DATA.unpack(info)[0] / 1000 if info else 0.0
        if unread_s < ASK_EVERY_S:
            self._next_ask_at = now + ASK_EVERY_S
        return counted_s(unread_s)
