"""Listens at an address, and takes every waiting connection each time that it looks.

The event loop's own servers take one connection a turn. When turns are slow, the queue then grows
until each connection that reaches its head has been abandoned (see journal/collapse.md).
"""

import asyncio
import errno
import logging
import socket
from collections.abc import Callable, Coroutine

from skerry.net.addresses import EVERY_INTERFACE, split_address

BACKLOG = 1024
ACCEPT_RETRY_S = 0.1
log = logging.getLogger(__name__)

Welcome = Callable[[socket.socket], Coroutine[None, None, None]]


class Listener:
    """`welcome` is given each socket to own, unless `most_at_once` others are being welcomed."""

    def __init__(self, address: str, welcome: Welcome, most_at_once: int) -> None:
        self.sockets = _bind(*split_address(address))
        self._loop, self._welcome, self._most = asyncio.get_running_loop(), welcome, most_at_once
        self._welcoming: dict[asyncio.Task[None], socket.socket] = {}
        for sock in self.sockets:
            self._watch(sock)

    def close(self) -> None:
        """Those being welcomed are left to finish."""
        for sock in self.sockets:
            if sock.fileno() >= 0:
                self._loop.remove_reader(sock.fileno())
                sock.close()

    def abort(self) -> None:
        self.close()
        for task in self._welcoming:
            task.cancel()

    def _watch(self, sock: socket.socket) -> None:
        if sock.fileno() >= 0:
            self._loop.add_reader(sock.fileno(), self._accept_waiting, sock)

    def _accept_waiting(self, sock: socket.socket) -> None:
        for _ in range(BACKLOG):
            try:
                plain, _ = sock.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                log.error("cannot accept a connection: %s", error)
                self._loop.remove_reader(sock.fileno())
                self._loop.call_later(ACCEPT_RETRY_S, self._watch, sock)
                return
            if len(self._welcoming) >= self._most:
                plain.close()
                continue
            plain.setblocking(False)
            task = self._loop.create_task(self._welcome(plain))
            self._welcoming[task] = plain
            task.add_done_callback(self._forget)

    def _forget(self, task: asyncio.Task[None]) -> None:
        plain = self._welcoming.pop(task)
        if task.cancelled():
            plain.close()


def _bind(host: str, port: int) -> list[socket.socket]:
    """A name may stand for several addresses, of which this machine may lack some."""
    name = None if host == EVERY_INTERFACE else host
    named = socket.getaddrinfo(name, port, 0, socket.SOCK_STREAM, 0, socket.AI_PASSIVE)
    families = {address: family for family, *_, address in named}
    bound: list[socket.socket] = []
    for tried, (address, family) in enumerate(families.items(), start=1):
        try:
            bound.append(socket.create_server(address, family=family, backlog=BACKLOG))
        except OSError as error:
            is_lacking = error.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
            if not (is_lacking and (bound or tried < len(families))):
                for sock in bound:
                    sock.close()
                raise
        else:
            bound[-1].setblocking(False)
    return bound
