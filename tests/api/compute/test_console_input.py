"""What was typed at a serial console reaches the guest, whichever consoles are opened after it."""

import asyncio

import pytest
from wsproto import events

from skerry.agent import serial
from skerry.agent.fake_serial import FakePort
from tests.api.compute.terminal import Terminal, connect, url_of


@pytest.fixture
def got(monkeypatch):
    """What a slow guest has read. Like a real port, a closed one takes no more."""
    got, closed = bytearray(), set()

    async def write_slowly(port, data):
        await asyncio.sleep(8)
        if port not in closed:
            got.extend(data)

    monkeypatch.setattr(FakePort, "write", write_slowly)
    monkeypatch.setattr(FakePort, "close", lambda port: closed.add(port))
    return got


def type_and_close(fleet, server, data):
    terminal = connect(fleet.tenant, server)
    terminal.type(data)
    terminal.feed(terminal.wire.send(events.CloseConnection(1000)))
    fleet.world.run_until(lambda: terminal.closing)
    assert terminal.closing.reason == ""


@pytest.mark.parametrize("later", [[], [b""], [b"next"], [b"", b"next"], [b"next", b"", b"last"]])
def test_a_slow_guest_gets_what_was_typed_though_other_consoles_open(fleet, got, later):
    server, pasted = fleet.tenant.boot(), b"0123456789" * 1200
    for data in (pasted, *later):
        type_and_close(fleet, server, data)
    fleet.world.run_for(60)
    assert got == pasted + b"".join(later)


def test_a_guest_that_reads_nothing_has_only_so_much_kept_for_it(fleet, monkeypatch):
    monkeypatch.setattr(serial, "MAX_QUEUED", 2)
    tenant, server = fleet.tenant, fleet.tenant.boot()
    tenant.act(server, "pause").expect(202)
    tenant.wait_for(server, "PAUSED")
    for _ in range(2):
        type_and_close(fleet, server, b"unread\r")
    refusal = Terminal(tenant, url_of(tenant, server)).response
    assert refusal.status == 409 and b"yet to read" in refusal.body
    tenant.act(server, "unpause").expect(202)
    tenant.wait_for(server, "ACTIVE")
    fleet.world.run_for(2)
    assert connect(tenant, server).run("echo back") == ["back"]
