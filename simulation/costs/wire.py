"""A client's kept connection to a node, through the product's own HTTP server but no socket."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

from simulation.fleet import COMPUTE, Client, Reply
from simulation.world import Process
from simulation.world.network import LAN_DELAY_S
from skerry.api.server import HttpServer, _Connection

# The requests on their way to one node, by when they were sent. One turn reads them all.
_UnderWay = dict[float, list[tuple[asyncio.Protocol, bytes]]]


def connect(client: Client, node: Process, count: int) -> list["Wire"]:
    under_way: _UnderWay = {}

    def accept() -> list[Wire]:
        url, pool = f"http://{node.name.replace('/', '.')}", client.fleet.crews[node.name].pool
        server = HttpServer(pool.handle, url, None, node.program.api.project_of)
        connections = (_Connection(pool.handle, url, server._connections) for _ in range(count))
        return [Wire(client, node, connection, under_way) for connection in connections]

    return node.call(accept)


class Wire(asyncio.Transport):
    def __init__(
        self, client: Client, node: Process, connection: asyncio.Protocol, under_way: _UnderWay
    ) -> None:
        super().__init__()
        self._node, self._connection, self._received = node, connection, b""
        self._under_way = under_way
        self._then: Callable[[Reply], None] | None = None
        self._headers = (
            f"Host: {node.name.replace('/', '.')}\r\nAccept: application/json\r\n"
            f"OpenStack-API-Version: compute {client.microversion}\r\n"
            f"X-Auth-Token: {client.token}\r\n"
        )
        connection.connection_made(self)

    def ask(
        self, method: str, path: str, then: Callable[[Reply], None], body: Any = None, key: str = ""
    ) -> None:
        assert self._then is None, "its last request has had no answer"
        head = f"{method} {COMPUTE}{path} HTTP/1.1\r\n{self._headers}"
        content = msgspec.json.encode(body) if body else b""
        if content:
            head += f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n"
        if key:
            head += f"Idempotency-Key: {key}\r\n"
        self._then, request = then, f"{head}\r\n".encode() + content
        if (now := self._node.world.now) not in self._under_way:
            self._node.loop.after(LAN_DELAY_S, self._arrive, now)
        self._under_way.setdefault(now, []).append((self._connection, request))

    def _arrive(self, sent_at: float) -> None:
        for connection, request in self._under_way.pop(sent_at):
            connection.data_received(request)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._node.world.after(LAN_DELAY_S, self._receive, bytes(data))

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass

    def get_write_buffer_size(self) -> int:
        return 0

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return default

    def can_write_eof(self) -> bool:
        return False

    def is_closing(self) -> bool:
        return False

    def _receive(self, data: bytes) -> None:
        self._received += data
        head, _, body = self._received.partition(b"\r\n\r\n")
        status, *lines = head.decode().lower().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines)
        if len(body) == int(headers.get("content-length", 0)):
            then, self._then, self._received = self._then, None, b""
            then(Reply(int(status.split()[1]), body, headers))
