"""A real guest's serial port: a pty, to which only libvirt's daemon may write.

An open port has a process of its own, `serial_relay`, so that its guest never waits for the agent.
"""

import asyncio
import logging
import os
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import IO, TypeVar
from xml.etree import ElementTree

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import serial_relay
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.serial_port import GAP, NOT_RUNNING, STOPPED, UNREAD, Backlog

T = TypeVar("T")

READ_BYTES = 64 << 10
WRITE_AGAIN_S = 0.02
# A new relay would cut off the input that the last still holds. So the next console shares it.
LINGER_S = 30.0
EXITS_WITHIN_S = 1.5
_NO_DAEMON = "The hypervisor of the server's host does not answer."
_ONLY_A_LOG = (
    "The guest was started before its host had serial consoles. Reboot the server to give it one."
)
_ENDINGS = {0: STOPPED, serial_relay.TAKEN: "The host's hypervisor gave the console to another."}

log = logging.getLogger(__name__)


class _Consoles(Domains):
    def require_port(self, host: str, server_id: str) -> int:
        """Returns the domain's id, which is new at each start."""
        domain = self.own(host, server_id)
        if domain is None or not domain.isActive():
            raise GuestFailure(NOT_RUNNING)
        if ElementTree.fromstring(domain.XMLDesc()).find("devices/serial[@type='pty']") is None:
            raise GuestFailure(_ONLY_A_LOG)
        return int(domain.ID())


class _Relay:
    """One such process. It ends by itself once it is released and its guest has all its input."""

    def __init__(self, socket: str, server_id: str, run: int) -> None:
        """It blocks until the port is open."""
        command = sys.executable, "-P", "-m", serial_relay.__name__, socket, server_id, GAP.decode()
        process = subprocess.Popen(
            command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert process.stdin and process.stdout
        if process.stdout.read(1) != serial_relay.READY:
            raise OSError(f"its relay exited with {process.wait()}")
        os.set_blocking(process.stdin.fileno(), False)
        self.run, self.input = run, process.stdin
        self._process, self._pipe = process, process.stdout
        self.output: Backlog | None = None
        self.ports, self.has_ended = 0, asyncio.Event()
        self.release: asyncio.TimerHandle | None = None

    def follow(self, on_end: Callable[[], None]) -> None:
        loop = asyncio.get_running_loop()

        def put(data: bytes) -> None:
            if self.output:
                self.output.put(data)

        def end(code: int) -> None:
            self.input.close()
            self.has_ended.set()
            on_end()
            if self.output:
                self.output.end(_ENDINGS.get(code, _NO_DAEMON))

        def read(pipe: IO[bytes]) -> None:
            with pipe, suppress(RuntimeError):  # The agent's loop has ended.
                while data := pipe.read(READ_BYTES):
                    loop.call_soon_threadsafe(put, data)
                loop.call_soon_threadsafe(end, self._process.wait())

        threading.Thread(target=read, args=(self._pipe,), daemon=True).start()


Relays = dict[tuple[str, str], _Relay]


class LibvirtPort:
    def __init__(
        self, settings: LibvirtSettings, daemon: Daemon, relays: Relays, key: tuple[str, str]
    ) -> None:
        self._settings, self._daemon, self._relays, self._key = settings, daemon, relays, key
        self._relay: _Relay | None = None
        self._is_closed = False

    async def check(self) -> None:
        await self._find_run()

    async def open(self, output: Backlog) -> None:
        run, socket = await self._find_run(), str(self._settings.socket)
        if (relay := self._relays.get(self._key)) is None or relay.run != run:
            relay = await self._call(partial(_Relay, socket, self._key[1], run))
            self._relays[self._key] = relay
            relay.follow(partial(self._forget, relay))
        if relay.release:
            relay.release.cancel()
        self._relay, relay.output, relay.ports = relay, output, relay.ports + 1
        if self._is_closed:
            self.close()

    async def write(self, data: bytes) -> None:
        while data and (relay := self._relay) and not relay.input.closed:
            try:
                data = data[os.write(relay.input.fileno(), data) :]
            except BlockingIOError:
                await asyncio.sleep(WRITE_AGAIN_S)
            except BrokenPipeError:
                return

    def close(self) -> None:
        self._is_closed = True
        relay, self._relay = self._relay, None
        if relay:
            relay.ports -= 1
            if not relay.ports:
                relay.output = None
                relay.release = asyncio.get_running_loop().call_later(LINGER_S, relay.input.close)

    def _forget(self, relay: _Relay) -> None:
        if self._relays.get(self._key) is relay:
            del self._relays[self._key]

    async def _find_run(self) -> int:
        run = await self._call(lambda: _Consoles(self._settings).require_port(*self._key))
        # One that was released can be neither shared nor, with no loss, cut off.
        if (relay := self._relays.get(self._key)) and relay.run == run and relay.input.closed:
            try:
                await asyncio.wait_for(relay.has_ended.wait(), EXITS_WITHIN_S)
            except TimeoutError:
                raise GuestFailure(UNREAD) from None
        return run

    async def _call(self, work: Callable[[], T]) -> T:
        def run() -> T:
            try:
                return work()
            except (libvirt.libvirtError, OSError) as error:
                # Its words may name the host's files, so they are not for a tenant.
                log.warning("cannot open the console of %s: %s", self._key[1], error)
                raise GuestFailure("The host's hypervisor could not open the console.") from None

        if self._daemon.trouble:
            raise GuestFailure(_NO_DAEMON)
        return await in_thread(run)
