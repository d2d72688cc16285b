"""A real guest's serial port, through libvirt's daemon, so that the agent needs no right to it.

An open port has a connection and a thread of its own. That thread always reads, because QEMU makes
a guest wait while its output is not taken.
"""

import asyncio
import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from xml.etree import ElementTree

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.serial_port import NOT_RUNNING, STOPPED, Backlog

READ_BYTES = 64 << 10
_NO_DAEMON = "The hypervisor of the server's host does not answer."
_ONLY_A_LOG = (
    "The guest was started before its host had serial consoles. Reboot the server to give it one."
)

log = logging.getLogger(__name__)


class _Consoles(Domains):
    def with_port(self, host: str, server_id: str) -> libvirt.virDomain:
        domain = self._own(host, server_id)
        if domain is None or not domain.isActive():
            raise GuestFailure(NOT_RUNNING)
        if ElementTree.fromstring(domain.XMLDesc()).find("devices/serial[@type='pty']") is None:
            raise GuestFailure(_ONLY_A_LOG)
        return domain


class LibvirtPort:
    def __init__(self, settings: LibvirtSettings, daemon: Daemon, key: tuple[str, str]) -> None:
        self._settings, self._daemon, self._key = settings, daemon, key
        self._stream: libvirt.virStream | None = None
        self._is_closed = False

    async def check(self) -> None:
        await self._call(lambda: _Consoles(self._settings).with_port(*self._key))

    async def open(self, output: Backlog) -> None:
        loop = asyncio.get_running_loop()

        def read(consoles: _Consoles, stream: libvirt.virStream) -> None:
            with suppress(RuntimeError):  # The agent's loop has ended.
                with suppress(libvirt.libvirtError):
                    while data := stream.recv(READ_BYTES):
                        loop.call_soon_threadsafe(output.put, data)
                reason = STOPPED if consoles.is_connected() else _NO_DAEMON
                loop.call_soon_threadsafe(output.end, reason)

        def connect() -> None:
            consoles = _Consoles(self._settings)
            domain, stream = consoles.with_port(*self._key), consoles.connection.newStream()
            domain.openConsole(None, stream, libvirt.VIR_DOMAIN_CONSOLE_FORCE)
            threading.Thread(target=read, args=(consoles, stream), daemon=True).start()
            self._stream = stream
            if self._is_closed:
                self.close()

        await self._call(connect)

    async def write(self, data: bytes) -> None:
        with suppress(GuestFailure):
            while data and (stream := self._stream):
                data = data[await in_thread(stream.send, data) :]

    def close(self) -> None:
        """The connection ends with the last thread that uses it."""
        self._is_closed = True
        stream, self._stream = self._stream, None
        if stream is not None:
            threading.Thread(target=_abort, args=(stream,), daemon=True).start()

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


def _abort(stream: libvirt.virStream) -> None:
    with suppress(libvirt.libvirtError):
        stream.abort()
