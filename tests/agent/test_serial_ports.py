"""Real guests' serial ports, with stand-ins for QEMU and for libvirt's daemon."""

import asyncio
import os
from types import SimpleNamespace

import pytest

pytest.importorskip("libvirt")

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import serial
from skerry.agent.libvirt.serial import LibvirtPort
from skerry.agent.serial_port import Backlog
from skerry.compute.serial.end import Closed

KEY = ("host", "server")
# What the relay's process imports. Its guest runs throughout, and reads slowly.
LIBVIRT = """
import pathlib, time
from unittest.mock import Mock

libvirtError, VIR_DOMAIN_CONSOLE_FORCE = RuntimeError, 1
registerErrorHandler, open, virStream = Mock(), Mock(), Mock
virConnect = virDomain = Mock

def send(data):
    time.sleep(0.01)
    while pathlib.Path(__file__).with_name("paused").exists():
        time.sleep(0.01)
    with pathlib.Path(__file__).with_name("typed").open("ab") as file:
        return file.write(data[:100])

open().listDomainsID = lambda: [open().lookupByUUIDString().ID()]
open().lookupByUUIDString().XMLDesc = lambda: "<domain/>"
open().newStream().send = send
open().newStream().recv = lambda _: time.sleep({stream_lasts_s})
"""


@pytest.fixture
def make_port(tmp_path, monkeypatch):
    def make(stream_lasts_s):
        (tmp_path / "libvirt.py").write_text(LIBVIRT.format(stream_lasts_s=stream_lasts_s))
        (tmp_path / "typed").touch()
        settings = SimpleNamespace(socket=tmp_path / "socket")
        return LibvirtPort(settings, SimpleNamespace(trouble=None), relays, KEY)

    relays = {}
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(serial, "_Consoles", lambda _: SimpleNamespace(require_port=lambda *_: 1))
    return make


async def until_typed(tmp_path, data):
    async with asyncio.timeout(60):
        while (typed := (tmp_path / "typed").read_bytes()) != data:
            assert data.startswith(typed)
            await asyncio.sleep(0.02)


def test_a_port_whose_stream_was_taken_does_not_call_a_running_guest_stopped(make_port):
    async def run():
        await make_port(stream_lasts_s=0).open(output := Backlog())
        with pytest.raises(Closed, match="to another"):
            await asyncio.wait_for(output.read(1), 60)

    asyncio.run(run())


def test_a_guest_gets_what_was_typed_before_its_port_closed(make_port, tmp_path, monkeypatch):
    monkeypatch.setattr(serial, "LINGER_S", 0)

    async def run():
        await (port := make_port(stream_lasts_s=30)).open(Backlog())
        await port.write(bytes(10_000))
        port.close()
        await until_typed(tmp_path, bytes(10_000))

    asyncio.run(run())


def test_the_next_console_shares_the_relay_that_still_has_input(make_port, tmp_path):
    async def run():
        first, second = make_port(stream_lasts_s=30), make_port(stream_lasts_s=30)
        await first.open(Backlog())
        await first.write(b"1" * 10_000)
        first.close()
        await second.open(Backlog())
        await second.write(b"2")
        second.close()
        await until_typed(tmp_path, b"1" * 10_000 + b"2")

    asyncio.run(run())


def test_no_console_cuts_off_a_released_relay_that_has_input(make_port, tmp_path, monkeypatch):
    monkeypatch.setattr(serial, "LINGER_S", 0)
    monkeypatch.setattr(serial, "EXITS_WITHIN_S", 0.1)
    (tmp_path / "paused").touch()

    async def run():
        await (first := make_port(stream_lasts_s=60)).open(Backlog())
        await first.write(b"1")
        first.close()
        await asyncio.sleep(0.01)
        with pytest.raises(GuestFailure, match="yet to read"):
            await make_port(stream_lasts_s=60).open(Backlog())
        (tmp_path / "paused").unlink()
        await until_typed(tmp_path, b"1")
        monkeypatch.setattr(serial, "EXITS_WITHIN_S", 60)
        await (second := make_port(stream_lasts_s=60)).open(Backlog())
        await second.write(b"2")
        second.close()
        await until_typed(tmp_path, b"12")

    asyncio.run(run())


def test_a_later_consoles_close_leaves_an_earlier_one_its_relay(make_port, tmp_path, monkeypatch):
    monkeypatch.setattr(serial, "LINGER_S", 0)

    async def run():
        first, second = make_port(stream_lasts_s=30), make_port(stream_lasts_s=30)
        await first.open(Backlog())
        await second.open(Backlog())
        second.close()
        await asyncio.sleep(0.01)
        await first.write(b"1")
        first.close()
        await until_typed(tmp_path, b"1")

    asyncio.run(run())
