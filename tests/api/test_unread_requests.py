"""A request's ten seconds begin when it reaches the machine, however late its node reads it."""

import asyncio
import time
from http.client import HTTPConnection, HTTPSConnection

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import Meter
from skerry.api import server, unread_time
from skerry.api.gateway import Gateway
from tests.api.test_stalled_clients import run

__all__ = ["run"]

LONG_TURN_S = 5.4


def take_a_long_turn(node):
    async def compute():
        meter.spent_s += LONG_TURN_S

    node.run_on(meter := Meter())
    node.begin(compute())
    node.world.run_for(0.01)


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
