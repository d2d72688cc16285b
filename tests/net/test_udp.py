"""Datagrams on real sockets."""

import asyncio
import socket
from contextlib import closing

import pytest
import uvloop

from skerry.lab.reservations import held_port
from skerry.net import udp
from skerry.runtime.process import SystemClock


def run(scenario):
    async def main():
        with closing(udp.Udp(SystemClock(), None)) as port:
            async with asyncio.timeout(30):
                await scenario(port, held_port())

    uvloop.run(main())


async def send_until(port, address, datagram, got):
    while datagram not in got:
        port.send(address, datagram)
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_datagram_reaches_an_address_or_a_name(host):
    async def scenario(port, number):
        got = []
        port.listen(f"{host}:{number}", got.append)
        await send_until(port, f"{host}:{number}", b"hello", got)
        assert set(got) == {b"hello"}

    run(scenario)


def test_a_port_that_is_taken_costs_only_a_warning(caplog):
    async def scenario(port, number):
        with socket.socket(type=socket.SOCK_DGRAM) as other:
            other.bind(("127.0.0.1", number))
            port.listen(f"127.0.0.1:{number}", bool)

    run(scenario)
    assert "cannot take datagrams" in caplog.text


def test_a_flood_is_read_at_a_bounded_rate_and_the_port_works_afterwards(monkeypatch):
    monkeypatch.setattr(udp, "UNWANTED_A_SECOND", rate := 400)

    async def scenario(port, number):
        got, address, now = [], f"127.0.0.1:{number}", asyncio.get_running_loop().time
        port.listen(address, got.append)
        began, sent = now(), 0
        while sent < 10 * rate * (1 + now() - began):
            port.send(address, b"junk")
            sent += 1
            await asyncio.sleep(0)
        assert rate <= len(got) < sent / 8
        await send_until(port, address, b"hello", got)

    run(scenario)
