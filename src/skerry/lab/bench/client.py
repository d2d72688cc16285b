"""A small keep-alive HTTP client, cheap enough to send the whole peak from a few cores."""

import asyncio
import ssl
from typing import Any, NamedTuple, cast
from urllib.parse import urlsplit

import httptools
import msgspec

TIMEOUT_S = 12.0
# Statuses for calls that got no answer.
NOT_SENT, BROKEN = 0, 1


class Answer(NamedTuple):
    status: int
    headers: dict[bytes, bytes]
    body: bytes

    def json(self) -> Any:
        return msgspec.json.decode(self.body)

    def __str__(self) -> str:
        return f"{self.status} {self.body[:300].decode(errors='replace')}"


class Endpoint:
    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        parts = urlsplit(url)
        self._host, self._port = parts.hostname or "", parts.port or 443
        self._tls = tls if parts.scheme == "https" else None
        self._idle: list[_Connection] = []

    async def call(
        self, method: str, path: str, token: str = "", body: Any = None, extra: str = ""
    ) -> Answer:
        """`extra` is more header lines, each ending in CRLF."""
        loop = asyncio.get_running_loop()
        while self._idle and self._idle[-1].transport.is_closing():
            self._idle.pop()
        if self._idle:
            connection = self._idle.pop()
        else:
            try:
                async with asyncio.timeout(TIMEOUT_S):
                    _, connection = await loop.create_connection(
                        lambda: _Connection(self._idle), self._host, self._port, ssl=self._tls
                    )
            except OSError as error:
                return Answer(NOT_SENT, {}, str(error).encode())
        head = f"{method} {path} HTTP/1.1\r\nHost: {self._host}:{self._port}\r\n"
        head += f"X-Auth-Token: {token}\r\nOpenStack-API-Version: compute 2.79\r\n{extra}"
        payload = b"" if body is None else msgspec.json.encode(body)
        if payload:
            head += f"Content-Type: application/json\r\nContent-Length: {len(payload)}\r\n"
        answer: asyncio.Future[Answer] = loop.create_future()
        connection.answer = answer
        connection.transport.write(head.encode() + b"\r\n" + payload)
        timer = loop.call_later(TIMEOUT_S, connection.transport.abort)
        try:
            return await answer
        finally:
            timer.cancel()


class _Connection(asyncio.Protocol):
    def __init__(self, idle: list["_Connection"]) -> None:
        self.answer: asyncio.Future[Answer] | None = None
        self._idle = idle
        self._parser = httptools.HttpResponseParser(cast(Any, self))
        self._headers: dict[bytes, bytes] = {}
        self._body: list[bytes] = []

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
        self._finish(Answer(self._parser.get_status_code(), self._headers, b"".join(self._body)))
        self._headers, self._body = {}, []
        if self._parser.should_keep_alive():
            self._idle.append(self)
        else:
            self.transport.close()

    def _finish(self, answer: Answer) -> None:
        if self.answer and not self.answer.done():
            self.answer.set_result(answer)
