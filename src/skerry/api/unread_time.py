"""How long a request lay in the kernel before a busy or frozen process read it.

That time counts against its deadline, as its client has been waiting all along.
"""

import asyncio
import math
import socket
import struct
import time

# The ten seconds have room for this much, so a shorter wait is not counted.
FREE_S = 0.5
# The kernel is asked this seldom once requests have been read on time for `FREE_S`. So one that it
# is not asked about has waited for little more than these two.
ASK_EVERY_S, ON_TIME_S = 0.25, 0.05
# Linux's `tcp_info`, as far as `tcpi_last_data_recv`.
_MS_SINCE_DATA = struct.Struct("52xI")


def counted_s(unread_s: float) -> float:
    return max(0.0, unread_s - FREE_S)


class UnreadTime:
    def __init__(self) -> None:
        self._asked_at = self._on_time_since = self._next_ask_at = -math.inf

    def of(self, transport: asyncio.BaseTransport, is_new: bool) -> float:
        """What counts of the wait of the bytes that it has just read. It is never too long.

        A new connection may have waited to be accepted, though every other is read on time.
        """
        if (now := time.monotonic()) < self._next_ask_at and not is_new:
            return 0.0
        try:
            plain = transport.get_extra_info("socket")
            info = plain and plain.getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, _MS_SINCE_DATA.size
            )
        except OSError:
            return 0.0
        unread_s = _MS_SINCE_DATA.unpack(info)[0] / 1000 if info else 0.0
        # A long gap may have been a stall, and the first bytes read after one may be the newest.
        if unread_s >= ON_TIME_S or now - self._asked_at > FREE_S:
            self._on_time_since = now
        self._asked_at = now
        self._next_ask_at = now + ASK_EVERY_S if now - self._on_time_since > FREE_S else now
        return counted_s(unread_s)
