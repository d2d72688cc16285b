"""Puts the gateway on a socket: HTTP/1.1 parsed by httptools, with every size and wait bounded."""

import asyncio
import re
import resource
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import Any, cast

import httptools

from skerry.api.errors import fault_response
from skerry.api.messages import MAX_BODY_BYTES, Request, Respond, Response
from skerry.net.handshakes import HandshakeQueue
from skerry.net.listener import Listener

# It responds exactly once, either before it returns or later.
Handle = Callable[[Request, Respond], None]

MAX_HEAD_BYTES = 64 << 10
MAX_PIPELINED = 16
MAX_CONNECTIONS = 4096
HANDSHAKES_A_TURN = 2
REQUEST_TIMEOUT_S = 10.0
IDLE_TIMEOUT_S = 300.0
SWEEP_EVERY_S = 5.0
DRAIN_TIMEOUT_S = 6.0
DRAIN_SILENCE_S = 1.5
DRAIN_STEP_S = 0.25
_SCHEME_AND_HOST = re.compile(r"https?://[^/?]*", re.IGNORECASE)
_STATUS_LINES = {int(s): f"HTTP/1.1 {int(s)} {s.phrase}\r\n" for s in HTTPStatus}


async def serve_http(
    handle: Handle, address: str, base_url: str, tls: ssl.SSLContext | None = None
) -> "HttpServer":
    server = HttpServer(handle, base_url, tls)
    server.listen(address)
    return server


class HttpServer:
    """`tls` may be replaced, and then holds for each new connection."""

    def __init__(self, handle: Handle, base_url: str, tls: ssl.SSLContext | None = None) -> None:
        self.handle, self.tls, self._base_url = handle, tls, base_url
        # It is offered each new connection, and returns True if another process has taken it.
        self.give_away: Callable[[socket.socket], bool] = lambda _: False
        self._connections, self._handshakes = _Connections(), HandshakeQueue(HANDSHAKES_A_TURN)
        self._listener: Listener | None = None
        self._adopting: set[asyncio.Task[None]] = set()

    def listen(self, address: str) -> None:
        self._listener = Listener(address, self._welcome, MAX_CONNECTIONS)
        self.sockets = self._listener.sockets

    def adopt(self, plain: socket.socket) -> None:
        """Serve a connection that another process has accepted."""
        if len(self._adopting) >= MAX_CONNECTIONS:
            return plain.close()
        plain.setblocking(False)
        self._adopting.add(task := asyncio.create_task(self._welcome(plain)))
        task.add_done_callback(self._adopting.remove)

    def count_active(self) -> int:
        """How many connections have had an answer since the last count."""
        connections = self._connections
        active, connections.active = connections.active, 0
        connections.counts_made += 1
        return active

    def shed(self, connections: float) -> None:
        """End this many connections, each with an answer that tells its client so."""
        self._connections.to_shed = connections

    def close(self) -> None:
        if self._listener:
            self._listener.close()

    async def _welcome(self, plain: socket.socket) -> None:
        with suppress(OSError), plain:
            if not self.give_away(plain) and (not self.tls or await self._handshakes.wait(plain)):
                await self._connections.loop.connect_accepted_socket(
                    lambda: _Connection(self.handle, self._base_url, self._connections),
                    socket.socket(fileno=plain.detach()),
                    ssl=self.tls,
                    ssl_handshake_timeout=REQUEST_TIMEOUT_S if self.tls else None,
                )

    async def drain(self, is_hurried: bool = True) -> None:
        """Refuse new connections, and end the open ones without leaving a request unanswered.

        Closing an idle connection races with its client's next request. So busy clients are told
        by their answers. In a hurry, idle connections are closed once every client has fallen
        silent. Otherwise they expire as they always do.
        """
        self.close()
        connections = self._connections
        connections.is_draining, connections.told_at = True, connections.loop.time()
        within_s = DRAIN_TIMEOUT_S if is_hurried else IDLE_TIMEOUT_S + 4 * SWEEP_EVERY_S
        for _ in range(round(within_s / DRAIN_STEP_S)):
            await asyncio.sleep(DRAIN_STEP_S)
            if is_hurried and connections.loop.time() - connections.told_at >= DRAIN_SILENCE_S:
                for connection in list(connections.open):
                    connection.close_if_idle()
            if not (connections.open or self._adopting):
                return


class _Connections:
    """One timer for all connections, since a timer for each would cost more than a request."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.open: set[_Connection] = set()
        self.is_draining = False
        self.told_at = self.to_shed = 0.0
        self.active = self.counts_made = 0
        # Clients must never take the descriptors that peers, agents and the log need.
        files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most = MAX_CONNECTIONS if files < 0 else min(MAX_CONNECTIONS, files // 2)
        self._sweep()

    def add(self, connection: "_Connection") -> None:
        self.open.add(connection)
        if len(self.open) > self._most:
            # Idle connections make way, so that holding many cannot lock others out.
            idle = sorted(
                (c for c in self.open if not c.is_answering), key=lambda c: c.waiting_since
            )
            for oldest in idle[: self._most // 16]:
                oldest.drop()

    def _sweep(self) -> None:
        now = self.loop.time()
        for connection in list(self.open):
            connection.expire(now)
        self.loop.call_later(SWEEP_EVERY_S, self._sweep)


class _Refusal(Exception):
    def __init__(self, status: int, message: str) -> None:
        self.status, self.message = status, message


class _Connection(asyncio.Protocol):
    def __init__(self, handle: Handle, base_url: str, connections: _Connections) -> None:
        self.is_answering = False
        self.waiting_since = connections.loop.time()
        self._handle, self._base_url, self._connections = handle, base_url, connections
        self._parser = httptools.HttpRequestParser(cast(Any, self))
        # Each entry is a request or its refusal, and whether the connection outlives it.
        self._queue: deque[tuple[Request | Response, bool]] = deque()
        self._current: tuple[Request | Response, bool] | None = None
        self._is_reading, self._has_hung_up = True, False
        self._is_writable, self._counted_in = True, -1
        self._bytes, self._has_begun, self._has_head = 0, False, False
        self._url, self._body = b"", bytearray()
        self._headers: dict[str, str] = {}

    def expire(self, now: float) -> None:
        waited_s = now - self.waiting_since
        if not self.is_answering and self._bytes and self._is_reading:
            if waited_s > REQUEST_TIMEOUT_S:
                self._refuse(408, f"A request must arrive within {REQUEST_TIMEOUT_S:g} s.")
                self._answer_next()
        elif waited_s > (IDLE_TIMEOUT_S if self._is_reading else 2 * REQUEST_TIMEOUT_S):
            self.drop()

    def close_if_idle(self) -> None:
        is_receiving = self._bytes and self._is_reading
        if not (self.is_answering or is_receiving or self._transport.get_write_buffer_size()):
            self._connections.open.discard(self)
            self._transport.close()

    def drop(self) -> None:
        self._connections.open.discard(self)
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._connections.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.open.discard(self)
        self._queue.clear()
        del self._parser  # It refers back to this, and cycles cost the collector's pauses.

    def eof_received(self) -> bool:
        # A client may close its half and still wait for the answer.
        self._is_reading, self._has_hung_up = False, True
        return self.is_answering and not self._transport.get_extra_info("sslcontext")

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        if self._current is None:
            self._answer_next()

    def data_received(self, data: bytes) -> None:
        if not self._is_reading:
            return
        if not self._bytes:
            self.waiting_since = self._connections.loop.time()
        self._bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            self._is_reading = False
        except httptools.HttpParserError as error:
            if isinstance(refusal := error.__context__, _Refusal):
                self._refuse(refusal.status, refusal.message)
            else:
                self._refuse(400, f"Malformed HTTP request: {error}.")
        else:
            if self._bytes > MAX_HEAD_BYTES + (2 * MAX_BODY_BYTES if self._has_head else 0):
                self._refuse(431, f"A request's head may have at most {MAX_HEAD_BYTES} bytes.")
            elif not self._has_begun:
                self._bytes = 0  # Empty lines between requests begin none (RFC 9112, 2.2).
        if self._queue and not self.is_answering:
            self._answer_next()

    def on_message_begin(self) -> None:
        self._has_begun = True

    def on_url(self, part: bytes) -> None:
        self._url += part

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self._has_head:
            self._headers[name.decode("latin-1").lower()] = value.decode("latin-1").strip()

    def on_headers_complete(self) -> None:
        self._has_head = True
        headers = self._headers
        if self._bytes > MAX_HEAD_BYTES:
            size = len(self._url) + sum(map(len, headers)) + sum(map(len, headers.values()))
            if size > MAX_HEAD_BYTES:
                raise _Refusal(431, f"A request's head may have at most {MAX_HEAD_BYTES} bytes.")
        if "content-length" in headers:
            _check_body_size(int(headers["content-length"]))
        if "expect" in headers and not self.is_answering:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        _check_body_size(len(self._body) + len(part))
        self._body += part

    def on_message_complete(self) -> None:
        # The parser stops at the head of an offer to upgrade, so it never reads such a body.
        offers_upgrade = self._parser.should_upgrade()
        if offers_upgrade and self._headers.keys() & {"content-length", "transfer-encoding"}:
            raise _Refusal(400, "This API speaks HTTP/1.1. Send the request without Upgrade.")
        if len(self._queue) >= MAX_PIPELINED:
            raise _Refusal(429, f"At most {MAX_PIPELINED} requests may wait on one connection.")
        path, _, query = self._target().partition("?")
        method = self._parser.get_method().decode()
        request = Request(method, path, query, self._headers, bytes(self._body), self._base_url)
        self._queue.append((request, self._parser.should_keep_alive() and not offers_upgrade))
        self._bytes, self._has_head, self._url, self._headers = 0, False, b"", {}
        self._has_begun = False
        self._body.clear()

    def _target(self) -> str:
        """The path and query, also of a target in absolute form (RFC 9112, 3.2.2)."""
        target = self._url.decode(errors="replace")
        if not target.startswith("/") and (origin := _SCHEME_AND_HOST.match(target)):
            return "/" + target[origin.end() :].removeprefix("/")
        return target

    def _refuse(self, status: int, message: str) -> None:
        self._is_reading = False
        refusal = fault_response(status, message, self._target())
        self._queue.append((refusal, False))

    def _answer_next(self) -> None:
        self.is_answering = bool(self._queue)
        if self._queue:
            item, _ = self._current = self._queue.popleft()
            if isinstance(item, Request):
                self._handle(item, self._respond)
            else:
                self._respond(item)

    def _respond(self, response: Response) -> None:
        assert self._current is not None
        (item, keep_alive), transport = self._current, self._transport
        self._current, self.is_answering = None, False
        if transport.is_closing():
            return
        connections = self._connections
        if (connections.is_draining or connections.to_shed) and not (self._queue or self._bytes):
            keep_alive, connections.told_at = False, connections.loop.time()
            connections.to_shed = max(connections.to_shed - 1, 0)
        elif self._counted_in != connections.counts_made:
            self._counted_in = connections.counts_made
            connections.active += 1
        is_request = isinstance(item, Request)
        is_head = isinstance(item, Request) and item.method == "HEAD"
        transport.write(_head(response, keep_alive) + (b"" if is_head else response.body))
        if not (is_request or self._has_hung_up) and transport.can_write_eof():
            # Closing with input unread would reset the connection and lose the refusal.
            transport.write_eof()
        elif not keep_alive or not (self._is_reading or self._queue):
            self._queue.clear()
            transport.close()
        elif not self._is_writable:
            self.is_answering = True
        elif self._queue:
            self._answer_next()


def _check_body_size(size: int) -> None:
    if size > MAX_BODY_BYTES:
        raise _Refusal(413, f"A request body may have at most {MAX_BODY_BYTES} bytes.")


@lru_cache(maxsize=1)
def _date_line(second: int) -> str:
    return f"Date: {formatdate(second, usegmt=True)}\r\n"


def _head(response: Response, keep_alive: bool) -> bytes:
    status, headers = response.status, response.headers
    head = _STATUS_LINES[status] + _date_line(int(time.time()))
    for name, value in headers.items():
        # A value may hold a user's text, which must not start a new line.
        head += f"{name}: {value if value.isprintable() else ascii(value)}\r\n"
    if status != 204:
        head += f"Content-Type: {response.content_type}\r\nContent-Length: {len(response.body)}\r\n"
    return (head + ("\r\n" if keep_alive else "Connection: close\r\n\r\n")).encode()
