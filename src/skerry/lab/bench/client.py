"""A small keep-alive HTTP client, cheap enough to send the whole peak from a few cores.

An endpoint has a bounded number of connections. A call that finds them all busy waits its turn
here, so the load stays open loop: its caller is not held back, and the wait is part of its time.
"""

import asyncio
import ssl
import time
from contextlib import suppress
from typing import Any, NamedTuple, cast
from urllib.parse import urlsplit

import httptools
import msgspec

from skerry.api.server import IDLE_TIMEOUT_S

# To get a connection, and then again to be answered.
TIMEOUT_S = 12.0
MAX_CONNECTIONS = 128
# A node closes an idle connection, and a request sent at that moment would be lost with it.
REUSE_WITHIN_S = IDLE_TIMEOUT_S - 2 * TIMEOUT_S
# Statuses for calls that got no answer.
NOT_SENT, BROKEN = 0, 1


class Answer(NamedTuple):
    status: int
    headers: dict[bytes, bytes]
    body: bytes
    # When the request left, by `time.monotonic()`, if it was answered.
    sent_at: float = 0.0

    def json(self) -> Any:
        return msgspec.json.decode(self.body)

    def __str__(self) -> str:
        return f"{self.status} {self.body[:300].decode(errors='replace')}"


class Endpoint:
    def __init__(
        self, url: str, tls: ssl.SSLContext | None, max_connections: int = MAX_CONNECTIONS
    ) -> None:
        parts = urlsplit(url)
        self._host, self._port = parts.hostname or "", parts.port or 443
        self._tls = tls if parts.scheme == "https" else None
        self._headers = f"Host: {parts.netloc}\r\nOpenStack-API-Version: compute 2.79\r\n"
        self._idle: list[_Connection] = []
        self._turns = asyncio.Semaphore(max_connections)

    async def call(
        self, method: str, path: str, token: str = "", body: Any = None, extra: str = ""
    ) -> Answer:
        """`extra` is more header lines, each ending in CRLF."""
        payload, kind = body or b"", "octet-stream"
        if not (body is None or isinstance(body, bytes)):
            payload, kind = msgspec.json.encode(body), "json"
        if payload:
            extra += f"Content-Type: application/{kind}\r\nContent-Length: {len(payload)}\r\n"
        head = f"{method} {path} HTTP/1.1\r\n{self._headers}X-Auth-Token: {token}\r\n{extra}\r\n"
        has_turn = False
        try:
            # Most calls find a connection at once, and need no timer for that.
            if not self._turns.locked() and (connection := self._take_idle()):
                has_turn = await self._turns.acquire()
            else:
                async with asyncio.timeout(TIMEOUT_S):
                    has_turn = await self._turns.acquire()
                    connection = self._take_idle() or await self._connect()
            return await connection.send(head.encode() + payload)
        except OSError as error:
            return Answer(NOT_SENT, {}, (str(error) or "no connection in time").encode())
        finally:
            if has_turn:
                self._turns.release()

    async def open_ahead(self, count: int) -> None:
        """Have that many idle connections, opening them one at a time."""
        with suppress(OSError):
            async with asyncio.timeout(TIMEOUT_S):
                for _ in range(count - len(self._idle)):
                    self._idle.insert(0, await self._connect())

    def _take_idle(self) -> "_Connection | None":
        while self._idle:
            connection = self._idle.pop()
            if time.monotonic() - connection.sent_at > REUSE_WITHIN_S:
                connection.transport.close()
            elif not connection.transport.is_closing():
                return connection
        return None

    async def _connect(self) -> "_Connection":
        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: _Connection(self._idle), self._host, self._port, ssl=self._tls
        )
        return connection


class _Connection(asyncio.Protocol):
    def __init__(self, idle: list["_Connection"]) -> None:
        self._idle, self._loop = idle, asyncio.get_running_loop()
        self._parser = httptools.HttpResponseParser(cast(Any, self))
        self._headers: dict[bytes, bytes] = {}
        self._body: list[bytes] = []
        self._answer: asyncio.Future[Answer] | None = None
        self.sent_at, self._is_watched = time.monotonic(), False

    def send(self, request: bytes) -> "asyncio.Future[Answer]":
        if self.transport.is_closing():
            raise ConnectionResetError("the connection closed as it was made")
        self._answer, self.sent_at = self._loop.create_future(), time.monotonic()
        self.transport.write(request)
        if not self._is_watched:
            self._watch()
        return self._answer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def connection_lost(self, exc: Exception | None) -> None:
        if self in self._idle:
            self._idle.remove(self)
        self._finish(Answer(BROKEN, {}, b"the connection broke"))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_body(self, chunk: bytes) -> None:
        self._body.append(chunk)

    def on_message_complete(self) -> None:
        status, body = self._parser.get_status_code(), b"".join(self._body)
        self._finish(Answer(status, self._headers, body, self.sent_at))
        self._headers, self._body = {}, []
        if self._parser.should_keep_alive():
            self._idle.append(self)
        else:
            self.transport.close()

    def _watch(self) -> None:
        """One timer serves all the calls that a connection carries in a timeout's length."""
        left_s = self.sent_at + TIMEOUT_S - time.monotonic()
        self._is_watched = self._answer is not None and left_s > 0
        if self._is_watched:
            self._loop.call_later(max(left_s, 0.001), self._watch)
        elif self._answer:
            self.transport.abort()

    def _finish(self, answer: Answer) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(answer)
        self._answer = None
