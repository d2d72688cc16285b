"""Open bugs of real guests' snapshots and serial ports, with stand-ins for libvirt's daemon."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

pytest.importorskip("libvirt")

from skerry.agent.libvirt import daemon, snapshots
from skerry.agent.libvirt.serial import LibvirtPort
from skerry.agent.serial_port import STOPPED

KEY = ("host", "server")
# What the relay's process imports. Its guest runs throughout, and reads slowly.
LIBVIRT = """
import pathlib, time
from unittest.mock import Mock

libvirtError, VIR_DOMAIN_CONSOLE_FORCE = RuntimeError, 1
registerErrorHandler, open, virStream = Mock(), Mock(), Mock

def send(data):
    time.sleep(0.1)
    with pathlib.Path(__file__).with_name("typed").open("ab") as file:
        return file.write(data[:100])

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


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/hung-daemon-fails-a-snapshot.md"
)
def test_a_snapshot_waits_while_the_daemon_is_away(monkeypatch, tmp_path):
    monkeypatch.setattr(snapshots, "ANSWER_WITHIN_S", 0.05)
    monkeypatch.setattr(daemon, "RETRY_S", 0.01)
    monkeypatch.setattr(daemon.Daemon, "_try", AsyncMock(side_effect=daemon._Disconnected))

    async def run():
        away = daemon.Daemon(None, lambda: None)
        copying = asyncio.ensure_future(snapshots._copy_in_use(away, KEY, None, tmp_path / "copy"))
        for _ in range(10):
            await asyncio.sleep(snapshots.ANSWER_WITHIN_S)
        assert not copying.done(), copying.exception()

    asyncio.run(run())


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/replaced-console-ends-its-successor.md"
)
def test_a_port_whose_stream_was_taken_does_not_call_a_running_guest_stopped(make_port):
    assert asyncio.run(reason_for_end(make_port(stream_lasts_s=0))) != STOPPED


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/closed-console-drops-typed-input.md"
)
def test_a_guest_gets_what_was_typed_before_its_port_closed(make_port, tmp_path):
    asyncio.run(reason_for_end(make_port(stream_lasts_s=30), bytes(10_000)))
    assert (tmp_path / "typed").stat().st_size == 10_000
