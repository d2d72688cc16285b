"""One project's clients stop reading or keep sending, on real sockets, beside another project."""

import asyncio
import socket
import ssl
import tracemalloc
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
import uvloop

from skerry.api import holdings, server
from skerry.api.messages import MAX_BODY_BYTES, Response
from skerry.node.care.web_certificates import WebAuthority, new_web_key

PAGE = bytes(range(256)) * (4 << 10)


def head(method, path, project, size=0):
    lines = f"Host: x\r\nX-Auth-Token: {project}\r\nContent-Length: {size}"
    return f"{method} {path} HTTP/1.1\r\n{lines}\r\n\r\n".encode()


class Node:
    """A token is its project's name. /page is large, and /far is answered only when released."""

    def __init__(self, contexts):
        self.far, self.handled, self.clients = [], 0, ExitStack()
        self.http = server.HttpServer(self.handle, "", contexts[0], self.project_of)
        self.http.listen("127.0.0.1:0")
        self.client_tls = contexts[1]

    @staticmethod
    def project_of(headers):
        return headers.get("x-auth-token", "")

    def handle(self, request, respond):
        self.handled += 1
        request.authenticated = SimpleNamespace(project_id=self.project_of(request.headers))
        if request.path == "/far":
            return self.far.append(respond)
        respond(Response(200, PAGE if request.path == "/page" else b"ok"))

    async def connect(self):
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        plain.connect(self.http.sockets[0].getsockname())
        name = "127.0.0.1" if self.client_tls else None
        reader, writer = await asyncio.open_connection(
            sock=plain, ssl=self.client_tls, server_hostname=name
        )
        self.clients.callback(lambda: writer.transport.abort())
        return reader, writer

    async def stall(self, path, project="hog"):
        """Asks, and reads nothing."""
        (reader, writer), handled = await self.connect(), self.handled
        writer.transport.pause_reading()
        writer.write(head("GET", path, project))
        await until(lambda: self.handled > handled)
        return reader, writer

    async def call(self, method, path, project, body=b""):
        reader, writer = await self.connect()
        writer.write(head(method, path, project, len(body)) + body)
        return await read_reply(reader)

    @property
    def held(self):
        return self.http._connections.holdings.total


async def read_reply(reader):
    lines = await reader.readuntil(b"\r\n\r\n")
    size = int(lines.partition(b"Content-Length: ")[2].split()[0])
    return int(lines.split()[1]), await reader.readexactly(size)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


@pytest.fixture(params=["http", "https"])
def run(request, tmp_path):
    contexts = None, None
    if request.param == "https":
        key, public_key = new_web_key()
        certificate = WebAuthority(new_web_key()[0]).issue("a", "127.0.0.1", public_key)
        (tmp_path / "pem").write_bytes(key + certificate)
        contexts = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        contexts[0].load_cert_chain(tmp_path / "pem")
        contexts[1].check_hostname, contexts[1].verify_mode = False, ssl.CERT_NONE

    async def with_node(scenario):
        node = Node(contexts)
        with node.clients:
            await asyncio.wait_for(scenario(node), 60)
        for respond in node.far:
            respond(Response(200))
        await asyncio.wait_for(until(lambda: not node.held), 60)
        node.http.close()

    return lambda scenario: uvloop.run(with_node(scenario))


@pytest.mark.parametrize("path", ["/page", "/far"])
def test_a_project_that_occupies_every_connection_locks_nobody_out(run, monkeypatch, path):
    monkeypatch.setattr(server, "MAX_CONNECTIONS", 16)

    async def scenario(node):
        reader, writer = await node.stall("/small", "other")
        for _ in range(40):
            await node.stall(path)
        assert await node.call("GET", "/healthz", "") == (200, b"ok")
        writer.transport.resume_reading()
        writer.write(head("GET", "/page", "other"))
        assert [await read_reply(reader) for _ in range(2)] == [(200, b"ok"), (200, PAGE)]

    run(scenario)


def test_unread_replies_fill_only_their_projects_share_and_are_whole_when_read(run, monkeypatch):
    monkeypatch.setattr(holdings, "MAX_HELD_BYTES", 12 * len(PAGE))

    async def scenario(node):
        stalled = [await node.stall("/page") for _ in range(30)]
        assert 4 * len(PAGE) < node.held <= 6 * len(PAGE)
        assert await node.call("GET", "/page", "other") == (200, PAGE)
        replies = []
        for reader, writer in stalled:
            writer.transport.resume_reading()
            replies.append(await read_reply(reader))
        assert {status for status, body in replies if body != PAGE} == {429}
        assert await node.call("GET", "/page", "hog") == (200, PAGE)

    run(scenario)


def test_nothing_more_is_read_behind_an_unread_reply(run):
    upload = head("POST", "/small", "hog", MAX_BODY_BYTES) + bytes(MAX_BODY_BYTES)

    async def scenario(node):
        reader, writer = await node.stall("/page")
        uploads = upload * 15
        writer.write(uploads)
        tracemalloc.start()
        await asyncio.sleep(0.3)
        grown, _ = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert node.handled == 1 and grown < MAX_BODY_BYTES * 2
        writer.transport.resume_reading()
        replies = [await read_reply(reader) for _ in range(16)]
        assert replies == [(200, PAGE)] + [(200, b"ok")] * 15

    run(scenario)


@pytest.mark.parametrize("missing", [0, 1], ids=["being served", "unfinished"])
def test_large_requests_fill_only_their_projects_share(run, monkeypatch, missing):
    monkeypatch.setattr(holdings, "MAX_HELD_BYTES", 8 * MAX_BODY_BYTES)
    size = MAX_BODY_BYTES // 2

    async def scenario(node):
        replies = []
        for _ in range(20):
            reader, writer = await node.connect()
            writer.write(head("POST", "/far", "hog", size) + bytes(size - missing))
            replies.append(asyncio.create_task(read_reply(reader)))
        await until(lambda: sum(reply.done() for reply in replies) >= 12)
        assert {reply.result()[0] for reply in replies if not reply.cancel()} == {429}
        assert node.held <= 4 * MAX_BODY_BYTES + size
        assert await node.call("POST", "/small", "other", bytes(size)) == (200, b"ok")
        assert await node.call("POST", "/small", "hog", b"{}") == (200, b"ok")

    run(scenario)


def test_a_reply_that_nobody_reads_is_given_up(run, monkeypatch):
    monkeypatch.setattr(server, "STALL_TIMEOUT_S", 0.2)
    monkeypatch.setattr(server, "SWEEP_EVERY_S", 0.02)

    async def scenario(node):
        await node.stall("/page")
        assert node.held
        await until(lambda: not node.held)

    run(scenario)
