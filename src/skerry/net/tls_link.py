"""One TLS connection, driven straight from the event loop's readiness callbacks.

The loop's own TLS transport copies every record through buffers of its own, which costs a mostly
idle process three times what the encryption does (see journal/design/wake-ups.md).
"""

import asyncio
import logging
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

from skerry.native import Pump
from skerry.net.link import MAX_FRAME_BYTES
from skerry.net.topology import Identity

MAX_RECORDS_A_TURN = 64
# A link that spoke this recently probably has more waiting, so it is worth a read that may fail.
BUSY_WITHIN_S = 0.0005
DROP_UNSENT = struct.pack("ii", 1, 0)
_NOT_YET = (ssl.SSLWantReadError, ssl.SSLWantWriteError)
log = logging.getLogger(__name__)


async def shake_hands(connection: ssl.SSLSocket) -> None:
    while True:
        try:
            return connection.do_handshake()
        except _NOT_YET as wait:
            is_reading = isinstance(wait, ssl.SSLWantReadError)
        await until_ready(connection, is_reading=is_reading)


async def until_ready(sock: socket.socket, *, is_reading: bool) -> None:
    loop, descriptor, ready = asyncio.get_running_loop(), sock.fileno(), asyncio.Event()
    (loop.add_reader if is_reading else loop.add_writer)(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        (loop.remove_reader if is_reading else loop.remove_writer)(descriptor)


class TlsLink(Pump):
    def __init__(self, connection: ssl.SSLSocket, peer: Identity, began_at: float) -> None:
        self.peer, self.began_at = peer, began_at
        self.backlog_bytes = 0
        self._connection, self._descriptor = connection, connection.fileno()
        # The socket's own `read` and `write` add two Python calls to every message, and no more.
        session = cast(Any, connection)._sslobj
        self._receive, self._transmit = session.read, session.write
        self._loop = asyncio.get_running_loop()
        self._backlog = bytearray()
        self._gathered: list[bytes] = []
        self._on_close: Callable[[], None] | None = None
        self.most_bytes, self._busy_within_s = MAX_FRAME_BYTES, BUSY_WITHIN_S
        self._is_clear = True

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        self._loop.add_reader(self._descriptor, self._read)

    def _gather(self, data: bytes) -> None:
        if not self._gathered:
            self._is_clear = False
            self._loop.call_soon(self._send_gathered)
        self._gathered.append(data)
        self.backlog_bytes += len(data)

    def _keep_unwritten(self, data: bytes, outcome: int | BaseException) -> None:
        self._hold(data[outcome if isinstance(outcome, int) else self._after_failure(outcome) :])

    def _send_gathered(self) -> None:
        data, self._gathered = b"".join(self._gathered), []
        self.backlog_bytes = len(self._backlog)
        self._is_clear = not (self._backlog or self._closed)
        written = self._write(data) if data and self._is_clear else 0
        if written < len(data):
            self._hold(data[written:])

    def _hold(self, data: bytes) -> None:
        if self._closed:
            return
        if not self._backlog:
            self._loop.add_writer(self._descriptor, self._write_backlog)
        self._backlog += data
        self._is_clear = False
        self.backlog_bytes = len(self._backlog)

    def close(self) -> None:
        self._send_gathered()
        if not self._closed:
            self._closed, self._is_clear = True, False
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            # A plain close would have the kernel deliver abandoned requests after a heal.
            with suppress(OSError):
                self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, DROP_UNSENT)
            self._connection.close()
            if self._on_close:
                self._loop.call_soon(self._on_close)

    def _end_reading(self, error: BaseException | None) -> None:
        """With None, the peer has closed it."""
        if isinstance(error, _NOT_YET):
            return
        if isinstance(error, OSError | ValueError):
            log.info("closing the connection to %s: %s", self.peer.name, error)
        elif error:
            raise error
        self.close()

    def _write(self, data: bytes | bytearray) -> int:
        try:
            written: int = self._transmit(data)
            return written
        except OSError as error:
            return self._after_failure(error)

    def _after_failure(self, error: BaseException) -> int:
        """OpenSSL wants a write that it could not finish to be offered again, unchanged."""
        if not isinstance(error, OSError):
            raise error
        if not isinstance(error, _NOT_YET):
            self.close()
        return 0

    def _write_backlog(self) -> None:
        for _ in range(MAX_RECORDS_A_TURN):
            written = self._write(self._backlog)
            del self._backlog[:written]
            self.backlog_bytes = len(self._backlog)
            if not self._backlog:
                self._loop.remove_writer(self._descriptor)
                self._is_clear = not (self._gathered or self._closed)
            if not (written and self._backlog):
                return
