"""An open bug of serial consoles. The case that passes is the same with the trigger left out."""

import asyncio

import pytest
from wsproto import events

from skerry.agent.fake_serial import FakePort
from tests.api.compute.terminal import connect

DROPPED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/closed-console-drops-typed-input.md"
)


@pytest.mark.parametrize("reopens", [False, pytest.param(True, marks=DROPPED)])
def test_a_slow_guest_gets_what_was_typed_though_another_console_opens(fleet, monkeypatch, reopens):
    pasted, got, closed = b"0123456789" * 1200, bytearray(), set()

    async def write_slowly(port, data):
        """Like a real port, it takes no more once it is closed."""
        await asyncio.sleep(8)
        if port not in closed:
            got.extend(data)

    monkeypatch.setattr(FakePort, "write", write_slowly)
    monkeypatch.setattr(FakePort, "close", lambda port: closed.add(port))
    server = fleet.tenant.boot()
    terminal = connect(fleet.tenant, server)
    terminal.type(pasted)
    terminal.feed(terminal.wire.send(events.CloseConnection(1000)))
    fleet.world.run_until(lambda: terminal.closing)
    if reopens:
        connect(fleet.tenant, server)
    fleet.world.run_for(60)
    assert terminal.closing.reason or got == pasted
