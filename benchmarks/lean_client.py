"""An HTTP client for loads of tens of thousands of calls a second.

A call has no task, future or timer of its own, and a header is parsed only when it is asked for.
It reads only what a node sends: answers with a Content-Length, or with no body.
"""

import asyncio
import time
from collections import deque
from urllib.parse import urlsplit

from skerry.lab.bench.client import BROKEN, NOT_SENT, TIMEOUT_S


def header(head, line_start):
    """The value of the line that begins so, as in `b"\\nDate: "`. Empty if there is none."""
    return head.partition(line_start)[2].partition(b"\r")[0]


class Endpoint:
    """A call that finds every connection busy waits its turn, and the wait is part of its time."""

    def __init__(self, url, most_connections):
        self.url, self.room, self.refused_at = urlsplit(url), most_connections, 0.0
        self.open, self.idle, self.waiting, self.connecting = set(), [], deque(), set()
        self.end_late_calls()

    def call(self, request, then):
        """`then` is given the status, the head and the body."""
        if self.idle:
            self.idle.pop().send(request, then)
        else:
            self.waiting.append((request, then))
            self.grow()

    def grow(self):
        if self.room and len(self.waiting) > len(self.connecting):
            self.room -= 1
            self.connecting.add(asyncio.create_task(self.connect()))

    async def connect(self):
        loop, url = asyncio.get_running_loop(), self.url
        try:
            async with asyncio.timeout(TIMEOUT_S):
                await loop.create_connection(lambda: Connection(self), url.hostname, url.port)
        except OSError:
            self.room, self.refused_at = self.room + 1, time.monotonic()
            refused, self.waiting = self.waiting, deque()
            for _, then in refused:
                loop.call_soon(then, NOT_SENT, b"", b"")
        finally:
            self.connecting.remove(asyncio.current_task())

    def take_back(self, connection):
        if self.waiting:
            connection.send(*self.waiting.popleft())
        else:
            self.idle.append(connection)

    def end_late_calls(self):
        for connection in list(self.open):
            connection.waited_s += 1
            if connection.then and connection.waited_s > TIMEOUT_S:
                connection.transport.abort()
        asyncio.get_running_loop().call_later(1, self.end_late_calls)


class Connection(asyncio.Protocol):
    def __init__(self, endpoint):
        self.endpoint, self.then, self.received, self.waited_s = endpoint, None, b"", 0

    def send(self, request, then):
        self.then, self.waited_s = then, 0
        if not self.transport.is_closing():
            self.transport.write(request)

    def connection_made(self, transport):
        self.transport = transport
        self.endpoint.open.add(self)
        self.endpoint.take_back(self)

    def data_received(self, data):
        self.received += data
        head, has_head, body = self.received.partition(b"\r\n\r\n")
        if has_head and len(body) == int(header(head, b"\nContent-Length: ") or 0):
            then, self.then, self.received = self.then, None, b""
            if b"\nConnection: close" in head:
                self.transport.close()
            else:
                self.endpoint.take_back(self)
            then(int(head[9:12]), head, body)

    def connection_lost(self, _):
        endpoint = self.endpoint
        endpoint.open.remove(self)
        endpoint.room += 1
        if self in endpoint.idle:
            endpoint.idle.remove(self)
        endpoint.grow()
        if self.then:
            self.then(BROKEN, b"", b"")
