"""A process that joins its standard input and output to one guest's serial port.

QEMU makes a guest wait while its output is not taken. This always takes it, even if the agent that
started it is frozen. It imports little, as a client waits for it to start.
"""

import os
import select
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import libvirt

from skerry.runtime.socket_paths import short_path

# Its first output, once the port is open.
READY = b"+"
# Its exit code if the stream has ended and the guest still runs that much later.
TAKEN, STOPS_WITHIN_S = 3, 2


def main(socket: str, server_id: str, gap: str) -> None:
    """It exits with 0 if the guest has stopped."""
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
        for _ in range(10 * STOPS_WITHIN_S):
            if domain.ID() not in connection.listDomainsID():  # Each start has a new id.
                os._exit(0)
            time.sleep(0.1)
        os._exit(TAKEN)
    os._exit(1)


def _start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def _copy_input(stream: libvirt.virStream) -> None:
    with suppress(libvirt.libvirtError, OSError):
        while data := os.read(0, select.PIPE_BUF):
            while data:
                data = data[stream.send(data) :]
        stream.finish()
        os._exit(TAKEN)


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
