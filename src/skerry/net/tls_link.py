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
from time import monotonic
from typing import Any, cast

from skerry.net.framing import FrameReader, framed
from skerry.net.topology import Identity
from skerry.runtime.errors import TooLarge

RECORD_BYTES = 16_384
MAX_RECORDS_A_TURN = 64
# A link that spoke this recently probably has more waiting, so it is worth a read that may fail.
BUSY_WITHIN_S = 0.0005
# In a process whose turns are long, no link seems busy. So after this many, a read looks for more.
MAX_LONE_READS = 3
MAX_LONE_FRAMES = 2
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


class TlsLink:
    def __init__(self, connection: ssl.SSLSocket, peer: Identity, began_at: float) -> None:
        self.peer, self.began_at = peer, began_at
        self.backlog_bytes = 0
        self._connection, self._descriptor = connection, connection.fileno()
        # The socket's own `read` and `write` add two Python calls to every message, and no more.
        session = cast(Any, connection)._sslobj
        self._receive, self._transmit = session.read, session.write
        self._loop = asyncio.get_running_loop()
        self._reader = FrameReader()
        self._backlog = bytearray()
        self._gathered: list[bytes] = []
        self._read_at = self._sent_at = 0.0
        self._sent_lately = self._lone_reads = 0
        self._on_close: Callable[[], None] | None = None
        self._closed = False

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        self._loop.add_reader(self._descriptor, self._read)

    def send(self, frame: bytes) -> None:
        """A quiet link writes at once. A busy one gathers a turn's frames into one system call."""
        data = framed(frame)
        if not self._gathered:
            now = monotonic()
            if now - self._sent_at > BUSY_WITHIN_S:
                self._sent_at, self._sent_lately = now, 0
            self._sent_lately += 1
            if self._sent_lately <= MAX_LONE_FRAMES:
                written = 0 if self._backlog or self._closed else self._write(data)
                return None if written == len(data) else self._hold(data[written:])
            self._loop.call_soon(self._send_gathered)
        self._gathered.append(data)
        self.backlog_bytes += len(frame)

    def _send_gathered(self) -> None:
        data, self._gathered = b"".join(self._gathered), []
        self.backlog_bytes = len(self._backlog)
        written = 0 if self._backlog or self._closed or not data else self._write(data)
        if written < len(data):
            self._hold(data[written:])

    def _hold(self, data: bytes) -> None:
        if self._closed:
            return
        if not self._backlog:
            self._loop.add_writer(self._descriptor, self._write_backlog)
        self._backlog += data
        self.backlog_bytes = len(self._backlog)

    def close(self) -> None:
        self._send_gathered()
        if not self._closed:
            self._closed = True
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            # A plain close would have the kernel deliver abandoned requests after a heal.
            with suppress(OSError):
                self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, DROP_UNSENT)
            self._connection.close()
            if self._on_close:
                self._loop.call_soon(self._on_close)

    def _read(self) -> None:
        """OpenSSL takes one record at a time from the socket, so any other keeps it readable."""
        now = monotonic()
        is_busy = now - self._read_at < BUSY_WITHIN_S or self._lone_reads >= MAX_LONE_READS
        self._read_at, self._lone_reads = now, 0 if is_busy else self._lone_reads + 1
        earlier = 0
        while not self._closed:
            try:
                data = self._receive(RECORD_BYTES)
                frames = self._reader.feed(data)
            except _NOT_YET:
                return
            except (OSError, TooLarge) as error:
                log.info("closing the connection to %s: %s", self.peer.name, error)
                return self.close()
            if not data:
                return self.close()
            if earlier:
                self._lone_reads = MAX_LONE_READS
            for frame in frames:
                if not self._closed:
                    self._on_frame(frame)
            if not is_busy or (earlier := earlier + 1) == MAX_RECORDS_A_TURN:
                return

    def _write(self, data: bytes | bytearray) -> int:
        """OpenSSL wants a write that it could not finish to be offered again, unchanged."""
        try:
            written: int = self._transmit(data)
            return written
        except _NOT_YET:
            return 0
        except OSError:
            self.close()
            return 0

    def _write_backlog(self) -> None:
        for _ in range(MAX_RECORDS_A_TURN):
            written = self._write(self._backlog)
            del self._backlog[:written]
            self.backlog_bytes = len(self._backlog)
            if not self._backlog:
                self._loop.remove_writer(self._descriptor)
            if not (written and self._backlog):
                return
