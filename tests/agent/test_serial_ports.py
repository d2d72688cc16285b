"""Real guests' serial ports, with stand-ins for QEMU and for libvirt's daemon."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

pytest.importorskip("libvirt")

from skerry.agent.libvirt.piped_port import PipedPort
from skerry.agent.libvirt.serial import LibvirtPort
from skerry.agent.serial_port import GAP, STOPPED, Backlog
from skerry.compute.serial.end import Closed

KEY = ("host", "server")
# What the relay's process imports. Its guest runs throughout, and reads slowly.
LIBVIRT = """
import pathlib, time
from unittest.mock import Mock

libvirtError, VIR_DOMAIN_CONSOLE_FORCE = RuntimeError, 1
registerErrorHandler, open, virStream = Mock(), Mock(), Mock

def send(data):
    time.sleep(0.01)
    with pathlib.Path(__file__).with_name("typed").open("ab") as file:
        return file.write(data[:100])

open().listDomainsID = lambda: [open().lookupByUUIDString().ID()]
open().newStream().send = send
open().newStream().recv = lambda _: time.sleep({stream_lasts_s})
"""


@pytest.fixture
def make_port(tmp_path, monkeypatch):
    def make(stream_lasts_s):
        (tmp_path / "libvirt.py").write_text(LIBVIRT.format(stream_lasts_s=stream_lasts_s))
        (tmp_path / "typed").touch()
        settings = SimpleNamespace(socket=tmp_path / "socket")
        return LibvirtPort(settings, SimpleNamespace(trouble=None), KEY)

    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(LibvirtPort, "check", AsyncMock())
    return make


async def reason_for_end(port, typed_before_closing=b""):
    ended = asyncio.get_running_loop().create_future()
    await port.open(SimpleNamespace(end=ended.set_result))
    if typed_before_closing:
        await port.write(typed_before_closing)
        port.close()
    return await asyncio.wait_for(ended, 60)


def test_a_port_whose_stream_was_taken_does_not_call_a_running_guest_stopped(make_port):
    assert asyncio.run(reason_for_end(make_port(stream_lasts_s=0))).endswith("to another.")


def test_a_guest_gets_what_was_typed_before_its_port_closed(make_port, tmp_path):
    asyncio.run(reason_for_end(make_port(stream_lasts_s=30), bytes(10_000)))
    assert (tmp_path / "typed").stat().st_size == 10_000


@pytest.fixture
def piped(tmp_path):
    """A port, the end of its pipe that QEMU holds, and its log."""
    os.mkfifo(pipe := tmp_path / "serial.in")
    (log := tmp_path / "console.log").write_bytes(b"earlier")
    with pipe.open("r+b", buffering=0) as qemu:
        yield PipedPort(pipe, log), qemu, log


def test_a_pipe_keeps_what_was_typed_for_as_long_as_its_qemu_runs(piped):
    port, qemu, _ = piped

    async def run():
        await port.open(Backlog())
        await port.write(b"typed")
        port.close()

    asyncio.run(run())
    assert port.is_plugged() and qemu.read(100) == b"typed"
    qemu.close()
    assert not port.is_plugged()


@pytest.mark.parametrize(("renames", "expected"), [(1, b"0 1 "), (2, b"0 " + GAP + b"2 ")])
def test_output_is_followed_through_its_logs_renaming_until_qemu_goes(piped, renames, expected):
    port, qemu, log = piped

    async def run():
        await port.open(output := Backlog())
        for number in range(renames + 1):
            if number:
                log.rename(f"{log}.0")
            with log.open("ab") as file:
                file.write(b"%d " % number)
        qemu.close()
        assert await output.read(1000) == expected
        with pytest.raises(Closed, match=STOPPED):
            await output.read(1000)
        port.close()

    asyncio.run(run())
