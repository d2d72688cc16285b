"""A process that joins its standard input and output to one guest's serial port.

QEMU makes a guest wait while its output is not taken. This always takes it, even if the agent that
started it is frozen, or libvirt's daemon hangs with the port open. It imports little, as a client
waits for it to start.
"""

import fcntl
import os
import select
import sys
import termios
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn
from xml.etree import ElementTree

import libvirt

from skerry.runtime.socket_paths import short_path

# Its first output, once the port is open.
READY = b"+"
# Its exit code if the stream has ended and the guest still runs that much later.
TAKEN, STOPS_WITHIN_S = 3, 2
# The daemon is suspected once so much output has waited for it at that many looks in a row.
CLOGGED_BYTES, LOOKS, LOOK_EVERY_S = 2048, 10, 0.2
NUDGES_AFTER_S = 0.05, 0.5, 5.0


class _Relay:
    def __init__(self, socket: Path, server_id: str, gap: bytes) -> None:
        self._socket, self._gap, self._mark = socket, gap, b""
        self._sending: object = None
        self._connection = connection = self._connect()
        self._domain, self._stream = (
            connection.lookupByUUIDString(server_id),
            connection.newStream(),
        )
        self._domain.openConsole(None, self._stream, libvirt.VIR_DOMAIN_CONSOLE_FORCE)
        self._pty = _open_pty(self._domain)

    def run(self) -> NoReturn:
        """It exits with 0 if the guest has stopped."""
        _start(self._copy_input)
        for after_s in NUDGES_AFTER_S:
            _start(partial(self._nudge_input, after_s))
        _start(self._relieve_the_guest)
        _start(self._end_with_the_agent)
        with suppress(libvirt.libvirtError):
            self._copy_output()
        with suppress(libvirt.libvirtError):
            for _ in range(10 * STOPS_WITHIN_S):
                if self._domain.ID() not in self._connection.listDomainsID():  # New at each start.
                    os._exit(0)
                time.sleep(0.1)
            os._exit(TAKEN)
        os._exit(1)

    def _connect(self) -> libvirt.virConnect:
        with short_path(self._socket) as path:
            return libvirt.open(f"qemu+unix:///session?socket={path}")

    def _await_daemon(self) -> None:
        """Until it answers or has died. The stream's connection may be full of unread input."""
        with suppress(libvirt.libvirtError, OSError):
            self._connect().close()

    def _copy_input(self) -> None:
        with suppress(libvirt.libvirtError, OSError):
            while data := os.read(0, select.PIPE_BUF):
                self._sending = object()
                while data:
                    data = data[self._stream.send(data) :]
                self._sending = None
            self._sending = object()
            self._stream.finish()
            os._exit(TAKEN)

    def _nudge_input(self, after_s: float) -> None:
        """libvirt can fail to wake the thread that awaits output, and that must also send.

        Any other call wakes it, unless that is missed too.
        """
        with suppress(libvirt.libvirtError):
            while True:
                sending = self._sending
                time.sleep(after_s)
                if sending and sending is self._sending:
                    self._connection.getLibVersion()

    def _copy_output(self) -> None:
        os.set_blocking(1, False)
        while data := self._stream.recv(select.PIPE_BUF - len(self._gap)):
            mark, self._mark = self._mark, b""
            try:
                os.write(1, mark + data)  # A pipe takes all of so little, or none.
            except OSError:
                self._mark = self._gap

    def _relieve_the_guest(self) -> None:
        """Drop the output that a hung daemon leaves in the pty."""
        clogged = 0
        with suppress(OSError):  # The guest has stopped.
            while (pty := self._pty) is not None:
                time.sleep(LOOK_EVERY_S)
                waiting = int.from_bytes(
                    fcntl.ioctl(pty, termios.FIONREAD, bytes(4)), sys.byteorder
                )
                clogged = clogged + 1 if waiting >= CLOGGED_BYTES else 0
                if clogged >= LOOKS:
                    asking, clogged = _start(self._await_daemon), 0
                    asking.join(LOOK_EVERY_S)
                    while asking.is_alive():
                        self._drop_output(pty)

    def _drop_output(self, pty: int) -> None:
        if select.select([pty], [], [], LOOK_EVERY_S)[0]:
            with suppress(BlockingIOError):
                if not os.read(pty, select.PIPE_BUF):
                    os._exit(0)
                self._mark = self._gap

    def _end_with_the_agent(self) -> None:
        """The other threads may all be waiting. A hung daemon would still hold the port open."""
        watch = select.poll()
        watch.register(1, select.POLLERR)
        watch.poll()
        self._await_daemon()
        os._exit(1)


def main(socket: str, server_id: str, gap: str) -> None:
    libvirt.registerErrorHandler(lambda *_: None, None)
    try:
        relay = _Relay(Path(socket), server_id, gap.encode())
        os.write(1, READY)
    except (libvirt.libvirtError, OSError) as error:
        sys.exit(f"cannot open the console of {server_id}: {error}")
    relay.run()


def _open_pty(domain: libvirt.virDomain) -> int | None:
    """To read, which needs only the right that the agent has for the guest's log."""
    source = ElementTree.fromstring(domain.XMLDesc()).find("devices/serial/source")
    path = "" if source is None else source.get("path", "")
    try:
        return os.open(path, os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK)
    except OSError as error:
        print(f"a hung libvirt would stall {domain.UUIDString()}: {error}", file=sys.stderr)
        return None


def _start(work: Callable[[], None]) -> threading.Thread:
    (thread := threading.Thread(target=work, daemon=True)).start()
    return thread


if __name__ == "__main__":
    main(*sys.argv[1:])
