"""Listens at an address, and takes every waiting connection each time that it looks.

The event loop's own servers take one connection a turn. When turns are slow, the queue then grows
until each connection that reaches its head has been abandoned (see journal/design/collapse.md).
"""

import asyncio
import errno
import logging
import resource
import socket
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, NamedTuple

from skerry.net.addresses import EVERY_INTERFACE, split_address

BACKLOG = 1024
ACCEPT_RETRY_S = 0.1
FULL_RETRY_S = 0.02
LEAST_WAIT_S = 0.3
"""A handshake over the longest link. It bounds how fast a flood can push others out."""
log = logging.getLogger(__name__)

Welcome = Callable[[socket.socket], Coroutine[None, None, None]]


class _Arrival(NamedTuple):
    plain: socket.socket
    host: str
    at: float


class Lobby:
    """Connections that are not set up yet. `welcome` is given each socket to own.

    Anybody can open them and say nothing, so a full lobby turns out those who have waited longest,
    of the addresses that have most. It never turns a newcomer away.
    """

    def __init__(self, welcome: Welcome, most_at_once: int) -> None:
        self._loop, self._welcome, self._most = asyncio.get_running_loop(), welcome, most_at_once
        self._waiting: dict[asyncio.Task[None], _Arrival] = {}

    def __len__(self) -> int:
        return len(self._waiting)

    @property
    def is_full(self) -> bool:
        return len(self._waiting) >= self._most

    def admit(self, plain: socket.socket) -> None:
        plain.setblocking(False)
        host = ""
        with suppress(OSError):
            host = plain.getpeername()[0]
        task = self._loop.create_task(self._welcome(plain))
        self._waiting[task] = _Arrival(plain, host, self._loop.time())
        task.add_done_callback(self._forget)

    def make_way(self, after_s: float) -> None:
        """Turn some out, if they have waited that long. They leave within a turn or two."""
        seen: Counter[str] = Counter()
        ranks = {}
        for task, arrival in reversed(self._waiting.items()):
            seen[arrival.host] += 1
            ranks[task] = seen[arrival.host]
        for task in sorted(ranks, key=ranks.__getitem__)[-(self._most // 8 or 1) :]:
            if self._waiting[task].at <= self._loop.time() - after_s:
                task.cancel()

    def clear(self) -> None:
        for task in self._waiting:
            task.cancel()

    def _forget(self, task: asyncio.Task[None]) -> None:
        arrival = self._waiting.pop(task)
        if task.cancelled():
            arrival.plain.close()


class Listener:
    """While its lobby is full, newcomers wait in the kernel's queue, and take no descriptor."""

    def __init__(self, address: str, welcome: Welcome, most_at_once: int) -> None:
        self.sockets = bind_each(*split_address(address), _open)
        self._loop, self._lobby = asyncio.get_running_loop(), Lobby(welcome, most_at_once)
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
        self._lobby.clear()

    def _watch(self, sock: socket.socket) -> None:
        if sock.fileno() >= 0:
            self._loop.add_reader(sock.fileno(), self._accept_waiting, sock)

    def _accept_waiting(self, sock: socket.socket) -> None:
        if self._lobby.is_full:
            self._lobby.make_way(LEAST_WAIT_S)
            return self._rest(sock, FULL_RETRY_S)
        for _ in range(BACKLOG):
            try:
                plain, _ = sock.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                log.error("cannot accept a connection: %s", error)
                return self._rest(sock, ACCEPT_RETRY_S)
            self._lobby.admit(plain)
            if self._lobby.is_full:
                return

    def _rest(self, sock: socket.socket, pause_s: float) -> None:
        self._loop.remove_reader(sock.fileno())
        self._loop.call_later(pause_s, self._watch, sock)


def share_of_files(most: int, divisor: int) -> int:
    """Callers must never take the descriptors that peers, agents and the log need."""
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return most if files < 0 else min(most, files // divisor)


def _open(address: Any, family: int) -> socket.socket:
    return socket.create_server(address, family=family, backlog=BACKLOG)


def bind_each(
    host: str, port: int, open_at: Callable[[Any, int], socket.socket]
) -> list[socket.socket]:
    """A name may stand for several addresses, of which this machine may lack some."""
    name = None if host == EVERY_INTERFACE else host
    named = socket.getaddrinfo(name, port, 0, socket.SOCK_STREAM, 0, socket.AI_PASSIVE)
    families = {address: family for family, *_, address in named}
    bound: list[socket.socket] = []
    for tried, (address, family) in enumerate(families.items(), start=1):
        try:
            bound.append(open_at(address, family))
        except OSError as error:
            is_lacking = error.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
            if not (is_lacking and (bound or tried < len(families))):
                for sock in bound:
                    sock.close()
                raise
        else:
            bound[-1].setblocking(False)
    return bound
