"""An upload may outlast the limit for idle connections."""

import asyncio
from contextlib import suppress

import pytest
import uvloop

from skerry.api import server
from skerry.api.messages import Response
from tests.api.test_streams import PUT, Service

IDLE_S = 0.1


@pytest.fixture(autouse=True)
def short_limits(monkeypatch):
    monkeypatch.setattr(server, "IDLE_TIMEOUT_S", IDLE_S)
    monkeypatch.setattr(server, "SWEEP_EVERY_S", IDLE_S / 4)
    monkeypatch.setattr(server, "DRAIN_STEP_S", IDLE_S / 2)


async def outlast_the_limits():
    """In many steps, so that a stalled machine delays this as much as the server's timers."""
    for _ in range(10):
        await asyncio.sleep(IDLE_S)


def test_an_upload_is_answered_however_long_it_takes_to_store():
    service = Service()

    async def client(reader, writer):
        service.may_read.clear()
        writer.write(PUT + b"Content-Length: 2\r\n\r\nab")
        await outlast_the_limits()
        service.may_read.set()
        with suppress(ConnectionError):
            return await reader.readline()

    assert service.talk(client) == b"HTTP/1.1 200 OK\r\n"


@pytest.mark.parametrize("how", [{"is_hurried": False}, {"spares_transfers": True}])
def test_a_worker_that_retires_by_choice_waits_for_its_upload(monkeypatch, how):
    monkeypatch.setattr(server, "DRAIN_TIMEOUT_S", IDLE_S)

    async def run():
        arrived, answers = asyncio.Event(), []

        def handle(_, respond):
            answers.append(respond)
            arrived.set()

        listener = await server.serve_http(handle, "127.0.0.1:0", "")
        _, writer = await asyncio.open_connection(*listener.sockets[0].getsockname())
        writer.write(PUT + b"Content-Length: 1000000\r\n\r\nab")
        await asyncio.wait_for(arrived.wait(), 30)
        draining = asyncio.ensure_future(listener.drain(**how))
        await outlast_the_limits()
        has_left = draining.done()
        writer.transport.abort()
        answers.pop()(Response(400))
        await asyncio.wait_for(draining, 30)
        return has_left

    has_left = uvloop.run(run())
    assert not has_left
