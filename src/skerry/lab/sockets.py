"""One request and one reply over a Unix socket in the lab's private directory."""

import contextlib
import logging
import socket
from collections.abc import Callable
from pathlib import Path

from skerry.runtime.socket_paths import short_path

TIMEOUT_S = 120.0
REQUEST_TIMEOUT_S = 2.0

log = logging.getLogger(__name__)


def listen(path: Path) -> socket.socket:
    path.unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    with short_path(path) as address:
        listener.bind(address)
    listener.listen()
    return listener


def answer(listener: socket.socket, respond: Callable[[bytes], bytes]) -> None:
    connection, _ = listener.accept()
    with connection:
        try:
            connection.settimeout(REQUEST_TIMEOUT_S)
            request = _read_all(connection)
        except OSError as error:
            log.warning("no request came: %s", error)
            return
        reply = respond(request)
        with contextlib.suppress(OSError):
            connection.sendall(reply)


def ask(path: Path, request: bytes) -> bytes:
    """Raises OSError if nobody answers."""
    with socket.socket(socket.AF_UNIX) as connection:
        with short_path(path) as address:
            connection.connect(address)
        connection.settimeout(TIMEOUT_S)
        connection.sendall(request)
        connection.shutdown(socket.SHUT_WR)
        if reply := _read_all(connection):
            return reply
    raise ConnectionResetError(f"{path} closed without an answer")


def _read_all(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as stream:
        return stream.read()
