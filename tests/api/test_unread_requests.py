"""A request's ten seconds begin when it reaches the machine, however late its node reads it."""

import asyncio
import socket
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPSConnection

import pytest
import uvloop

from simulation.fleet import COMPUTE
from simulation.world.cores import Meter
from skerry.api import server, unread_time
from skerry.api.gateway import Gateway
from tests.api.test_stalled_clients import Node, head, run

__all__ = ["run"]

LONG_TURN_S = 5.4


def take_a_long_turn(node):
    async def compute():
        meter.spent_s += LONG_TURN_S

    node.run_on(meter := Meter())
    node.begin(compute())
    node.world.run_for(0.01)


def ask(client):
    client.request("GET", "/small")
    client.getresponse().read()


async def kept_connection(node):
    address, tls = node.http.sockets[0].getsockname(), node.client_tls
    client = HTTPSConnection(*address, context=tls) if tls else HTTPConnection(*address)
    node.clients.callback(client.close)
    await asyncio.to_thread(ask, client)
    return client


@pytest.mark.parametrize("is_stuck", [False, True], ids=["no majority", "stuck handler"])
def test_a_change_that_lay_unread_is_answered_in_time(fleet, monkeypatch, is_stuck):
    server_id = fleet.tenant.at("site-001").boot(site="site-001")
    node = fleet.leader("site-001")
    if is_stuck:
        monkeypatch.setattr(Gateway, "_confirm_caller", lambda *_: asyncio.sleep(60))
    else:
        for other in fleet.nodes("site-001"):
            if other is not node:
                other.pause()
    take_a_long_turn(node)
    renamed = {"server": {"name": "new"}}
    call = fleet.tenant.through(node).begin("PUT", f"{COMPUTE}/servers/{server_id}", renamed)
    call.result().expect(503, 504)
    assert LONG_TURN_S < call.ended_at - call.began_at <= 10


def test_the_kernel_dates_a_request_that_lay_unread(run, monkeypatch):
    monkeypatch.setattr(unread_time, "FREE_S", 0.0)
    monkeypatch.setattr(server, "TIMEOUT_S", server.LEAST_TIME_LEFT_S + 1.0)

    async def scenario(node):
        def answer():
            reply = client.getresponse()
            return reply.status, reply.read()

        address, tls = node.http.sockets[0].getsockname(), node.client_tls
        client = HTTPSConnection(*address, context=tls) if tls else HTTPConnection(*address)
        node.clients.callback(client.close)
        await asyncio.to_thread(client.connect)
        await asyncio.sleep(1.2)
        client.request("GET", "/small")
        assert await asyncio.to_thread(answer) == (200, b"ok"), "an idle connection is not late"
        client.request("POST", "/small")
        time.sleep(1.2)
        status, body = await asyncio.to_thread(answer)
        assert (status, node.handled) == (503, 1)
        assert b"Nothing was done" in body

    run(scenario)


def test_a_request_that_came_as_a_stall_ended_hides_none_that_lay_unread(run, monkeypatch):
    monkeypatch.setattr(server, "TIMEOUT_S", server.LEAST_TIME_LEFT_S + 0.5)

    async def scenario(node):
        fresh, late = await kept_connection(node), await kept_connection(node)
        request = head("POST", "/small", "web")
        # Its first bytes put it first among those that are ready to be read.
        fresh.sock.sendall(request[:10])
        late.request("POST", "/small")
        time.sleep(1.3)
        fresh.sock.sendall(request[10:])
        assert (await asyncio.to_thread(late.getresponse)).status == 503
        assert (await asyncio.to_thread(fresh.sock.recv, 12)) == b"HTTP/1.1 200"

    run(scenario)


def test_a_request_that_waited_to_be_accepted_is_dated_at_a_worker_that_is_on_time(monkeypatch):
    monkeypatch.setattr(server, "TIMEOUT_S", server.LEAST_TIME_LEFT_S + 0.5)
    monkeypatch.setattr(unread_time, "ASK_EVERY_S", 0.3)

    async def scenario(listener):
        worker = Node((None, None))
        with closing(worker.http), worker.clients, closing(HTTPConnection(*address)) as late:
            late.request("POST", "/small")
            busy = await kept_connection(worker)
            began = time.monotonic()
            while time.monotonic() < began + 1.3:
                await asyncio.to_thread(ask, busy)
            worker.http.adopt(listener.accept()[0])
            assert (await asyncio.to_thread(late.getresponse)).status == 503

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        uvloop.run(scenario(listener))
