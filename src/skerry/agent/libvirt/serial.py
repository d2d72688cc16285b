"""The serial port of a guest that 0.7.0 started: a pty, which only libvirt's daemon may open.

An open port has a process of its own, `serial_relay`, so that its guest never waits for the agent.
"""

import asyncio
import logging
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import IO
from xml.etree import ElementTree

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import serial_relay
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.serial_port import GAP, NOT_RUNNING, STOPPED, Backlog
from skerry.compute.serial.end import STALL_S

READ_BYTES = 64 << 10
_NO_DAEMON = "The hypervisor of the server's host does not answer."
_ONLY_A_LOG = (
    "The guest was started before its host had serial consoles. Reboot the server to give it one."
)
_ENDINGS = {0: STOPPED, serial_relay.TAKEN: "The host's hypervisor gave the console to another."}

log = logging.getLogger(__name__)


class _Consoles(Domains):
    def require_port(self, host: str, server_id: str) -> None:
        domain = self._own(host, server_id)
        if domain is None or not domain.isActive():
            raise GuestFailure(NOT_RUNNING)
        described = ElementTree.fromstring(domain.XMLDesc())
        if described.find("devices/serial[@type='pipe']") is not None:
            raise GuestFailure(NOT_RUNNING)  # Its QEMU had not opened that pipe a moment ago.
        if described.find("devices/serial[@type='pty']") is None:
            raise GuestFailure(_ONLY_A_LOG)


class LibvirtPort:
    def __init__(self, settings: LibvirtSettings, daemon: Daemon, key: tuple[str, str]) -> None:
        self._settings, self._daemon, self._key = settings, daemon, key
        self._relay: subprocess.Popen[bytes] | None = None
        self._is_closed = False

    async def check(self) -> None:
        await self._call(lambda: _Consoles(self._settings).require_port(*self._key))

    async def open(self, output: Backlog) -> None:
        loop = asyncio.get_running_loop()
        command = sys.executable, "-P", "-m", serial_relay.__name__
        arguments = str(self._settings.socket), self._key[1], GAP.decode()

        def read(relay: subprocess.Popen[bytes], pipe: IO[bytes]) -> None:
            with suppress(RuntimeError):  # The agent's loop has ended.
                while data := pipe.read(READ_BYTES):
                    loop.call_soon_threadsafe(output.put, data)
                loop.call_soon_threadsafe(output.end, _ENDINGS.get(relay.wait(), _NO_DAEMON))

        def start() -> None:
            self._relay = relay = subprocess.Popen(
                [*command, *arguments], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            if self._is_closed:
                relay.kill()
            assert relay.stdout is not None
            if relay.stdout.read(1) != serial_relay.READY:
                raise OSError(f"its relay exited with {relay.wait()}")
            threading.Thread(target=read, args=(relay, relay.stdout), daemon=True).start()

        await self.check()
        await self._call(start)

    async def write(self, data: bytes) -> None:
        with suppress(GuestFailure):
            while data and (relay := self._relay) and relay.stdin:
                data = data[await in_thread(relay.stdin.write, data) :]

    def close(self) -> None:
        """The relay ends once the guest has taken what was typed."""
        self._is_closed = True
        relay, self._relay = self._relay, None
        if relay and relay.stdin:
            relay.stdin.close()
            asyncio.get_running_loop().call_later(STALL_S, relay.kill)

    async def _call(self, work: Callable[[], object]) -> None:
        def run() -> None:
            try:
                work()
            except (libvirt.libvirtError, OSError) as error:
                # Its words may name the host's files, so they are not for a tenant.
                log.warning("cannot open the console of %s: %s", self._key[1], error)
                raise GuestFailure("The host's hypervisor could not open the console.") from None

        if self._daemon.trouble:
            raise GuestFailure(_NO_DAEMON)
        await in_thread(run)
