"""Uploads and downloads on a real socket."""

import asyncio
import hashlib

import pytest
import uvloop

from skerry.api import server, streams
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Response
from skerry.api.streams import Outflow
from skerry.runtime.errors import Unavailable

PUT = b"PUT /image/v2/images/a/file HTTP/1.1\r\nHost: x\r\n"
GET = b"GET /a HTTP/1.1\r\nHost: x\r\n\r\n"
DATA = bytes(range(256)) * 20_000
SUM = hashlib.md5(DATA).hexdigest().encode()
SIZED = PUT + b"Content-Length: %d\r\n" % len(DATA)


class Service:
    """It answers an upload with its checksum, and a GET with forty copies of the data."""

    def __init__(self):
        self.outcomes, self.tasks, self.poured = [], [], 0
        self.refuses = self.breaks = False

    def handle(self, request, respond):
        self.request = request
        if request.method != "PUT":
            respond(Outflow(200, DATA, length=40 * len(DATA), rest=self._rest()))
        elif self.refuses:
            respond(Response(401))
        else:
            self.tasks.append(asyncio.ensure_future(self._take(request, respond)))

    async def _take(self, request, respond):
        await self.may_read.wait()
        total = hashlib.md5()
        try:
            async for part in request.inflow:
                total.update(part)
            response = Response(200, total.hexdigest().encode())
        except HttpRefusal as refusal:
            response = Response(refusal.status)
        self.outcomes.append(response.status)
        respond(response)

    async def _rest(self):
        try:
            for self.poured in range(39):
                if self.breaks and self.poured == 38:
                    raise Unavailable("The last piece is wrong.")
                yield DATA
        finally:
            self.outcomes.append("closed")

    def talk(self, client):
        async def run():
            self.may_read = asyncio.Event()
            self.may_read.set()
            listener = await server.serve_http(self.handle, "127.0.0.1:0", "")
            reader, writer = await asyncio.open_connection(*listener.sockets[0].getsockname())
            try:
                return await asyncio.wait_for(client(reader, writer), 30)
            finally:
                writer.transport.abort()
                listener.close()

        return uvloop.run(run())

    def exchange(self, sent, hang_up=True):
        async def client(reader, writer):
            writer.write(sent)
            await writer.drain()
            if hang_up:
                writer.write_eof()
            return await reader.read()

        return self.talk(client)


@pytest.mark.parametrize(
    "upload",
    [
        SIZED + b"\r\n" + DATA,
        SIZED + b"Connection: Upgrade\r\nUpgrade: h2c\r\n\r\n" + DATA,
        PUT + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(DATA), DATA),
    ],
    ids=["sized", "offering an upgrade", "chunked"],
)
def test_large_uploads_follow_each_other_on_one_connection(upload):
    assert Service().exchange(upload * 3).count(SUM) == 3


def test_a_small_upload_with_a_head_that_was_seen_before_is_not_taken_for_an_empty_one():
    async def client(reader, writer):
        head, total = PUT + b"Content-Length: 2\r\n\r\n", hashlib.md5(b"ab").hexdigest().encode()
        writer.write(head + b"ab")
        await reader.readuntil(total)
        writer.write(head)
        await asyncio.sleep(0.05)
        writer.write(b"ab")
        return await reader.readuntil(total)

    assert Service().talk(client).count(b"HTTP/1.1") == 1


@pytest.mark.parametrize(
    "sent", [SIZED + b"\r\n" + DATA[:-1], PUT + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz"]
)
def test_a_body_that_is_cut_short_or_malformed_never_ends_well(sent):
    service = Service()
    assert service.exchange(sent).startswith(b"HTTP/1.1 400")
    assert service.outcomes == [400]


def test_a_client_that_falls_silent_gets_408(monkeypatch):
    monkeypatch.setattr(streams, "SILENCE_S", 0.05)
    assert Service().exchange(SIZED + b"\r\nab", hang_up=False).startswith(b"HTTP/1.1 408")


@pytest.mark.parametrize("rest", [b"\r\n" + DATA, b"Expect: 100-continue\r\n\r\n"], ids=len)
def test_a_refusal_reaches_a_client_whose_body_was_never_read(rest):
    service = Service()
    service.refuses = True
    answer = service.exchange(SIZED + rest, hang_up=False)
    assert answer.startswith(b"HTTP/1.1 401") and answer.count(b"HTTP/1.1") == 1


def test_an_upload_is_asked_for_and_read_only_as_fast_as_it_is_taken():
    service = Service()

    async def client(reader, writer):
        service.may_read.clear()
        writer.write(SIZED + b"Expect: 100-continue\r\n\r\n" + DATA)
        await asyncio.sleep(0.2)
        assert service.request.inflow.received < 1 << 20
        service.may_read.set()
        return await reader.readuntil(SUM)

    assert service.talk(client).startswith(b"HTTP/1.1 100")


def test_a_download_is_made_only_as_fast_as_it_is_read_and_ends_with_its_client():
    service = Service()

    async def client(reader, writer):
        writer.write(GET)
        await reader.readexactly(2 * len(DATA))
        await asyncio.sleep(0.2)
        writer.transport.abort()
        while not service.outcomes:
            await asyncio.sleep(0.01)

    service.talk(client)
    assert service.poured < 12


@pytest.mark.parametrize("breaks", [False, True])
def test_a_download_has_its_stated_length_only_if_all_of_it_was_right(breaks):
    service = Service()
    service.breaks = breaks
    answer = service.exchange(GET.replace(b"GET", b"HEAD") + GET)
    *heads, body = answer.split(b"\r\n\r\n", 2)
    assert all(b"Content-Length: %d" % (40 * len(DATA)) in head for head in heads)
    assert len(body) == (39 if breaks else 40) * len(DATA)


def test_a_refused_upload_is_heard_out_for_as_long_as_it_keeps_coming(monkeypatch):
    monkeypatch.setattr(server, "STALL_TIMEOUT_S", 0.3)
    monkeypatch.setattr(server, "SWEEP_EVERY_S", 0.02)
    (service := Service()).refuses = True

    async def client(reader, writer):
        writer.write(SIZED + b"\r\n")
        for _ in range(100):
            writer.write(DATA[:1000])
            await writer.drain()
            await asyncio.sleep(0.01)
        assert (await reader.read()).startswith(b"HTTP/1.1 401")
        await asyncio.sleep(0.6)
        with pytest.raises((ConnectionError, RuntimeError)):
            for _ in range(10):
                writer.write(b"late")
                await writer.drain()
                await asyncio.sleep(0.01)

    service.talk(client)
