"""A process that joins its standard input and output to one guest's serial port.

QEMU makes a guest wait while its output is not taken. This always takes it, even if the agent that
started it is frozen. It imports little, as a client waits for it to start.
"""

import os
import select
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import libvirt

from skerry.runtime.socket_paths import short_path

# Its first output, once the port is open.
READY = b"+"


def main(socket: str, server_id: str, gap: str) -> None:
    """It exits with 0 if the stream ends while the daemon still answers."""
    libvirt.registerErrorHandler(lambda *_: None, None)
    try:
        with short_path(Path(socket)) as path:
            connection = libvirt.open(f"qemu+unix:///session?socket={path}")
        domain, stream = connection.lookupByUUIDString(server_id), connection.newStream()
        domain.openConsole(None, stream, libvirt.VIR_DOMAIN_CONSOLE_FORCE)
        os.write(1, READY)
    except (libvirt.libvirtError, OSError) as error:
        sys.exit(f"cannot open the console of {server_id}: {error}")
    _start(lambda: _copy_input(stream))
    _start(_end_with_the_agent)
    with suppress(libvirt.libvirtError, OSError):
        _copy_output(stream, gap.encode())
    with suppress(libvirt.libvirtError):
        connection.getLibVersion()
        os._exit(0)
    os._exit(1)


def _start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def _copy_input(stream: libvirt.virStream) -> None:
    with suppress(libvirt.libvirtError, OSError):
        while data := os.read(0, select.PIPE_BUF):
            while data:
                data = data[stream.send(data) :]


def _copy_output(stream: libvirt.virStream, gap: bytes) -> None:
    os.set_blocking(1, False)
    mark = b""
    while data := stream.recv(select.PIPE_BUF - len(gap)):
        try:
            os.write(1, mark + data)  # A pipe takes all of so little, or none.
            mark = b""
        except BlockingIOError:
            mark = gap


def _end_with_the_agent() -> None:
    """The other threads may both be waiting for the guest."""
    watch = select.poll()
    watch.register(1, select.POLLERR)
    watch.poll()
    os._exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
