"""Real datagrams. They only save time, so whatever goes wrong with one, it is dropped."""

import asyncio
import logging
import math
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from skerry.net.addresses import can_reach, split_address
from skerry.net.link import MAX_DATAGRAM_BYTES
from skerry.net.listener import bind_each
from skerry.runtime.budget import Budget
from skerry.runtime.process import Clock

READS_A_TURN = 64
# Anybody can send them. Past this rate the socket rests, and the kernel drops what does not fit.
UNWANTED_A_SECOND, REST_S = 1000, 0.1
LOOK_UP_EVERY_S = 300.0
# A slow name server must not take the threads that the disk needs.
MOST_LOOK_UPS = 2
log = logging.getLogger(__name__)


class _Target(NamedTuple):
    sock: socket.socket | None
    address: Any
    look_up_at: float


_UNKNOWN = _Target(None, None, -math.inf)


class Udp:
    def __init__(self, clock: Clock, source_host: str | None) -> None:
        self._clock, self._source_host = clock, source_host
        self._unwanted = Budget(clock, UNWANTED_A_SECOND, UNWANTED_A_SECOND)
        self._listening: list[socket.socket] = []
        self._senders: dict[tuple[int, str], socket.socket] = {}
        self._targets: dict[str, _Target] = {}
        self._look_ups = 0

    def listen(self, address: str, take: Callable[[bytes], bool]) -> None:
        try:
            sockets = bind_each(*split_address(address), _open)
        except OSError as error:
            log.warning(
                "cannot take datagrams at %s, so some launches wait longer: %s", address, error
            )
            return
        self._listening += sockets
        for sock in sockets:
            self._watch(sock, take)

    def send(self, address: str, datagram: bytes) -> None:
        with suppress(OSError, UnicodeError):
            if self._targets.get(address, _UNKNOWN).look_up_at <= self._clock.monotonic():
                self._look_up(address)
            if (target := self._targets.get(address, _UNKNOWN)).sock:
                target.sock.sendto(datagram, target.address)

    def close(self) -> None:
        for sock in self._listening:
            asyncio.get_running_loop().remove_reader(sock.fileno())
        for sock in (*self._listening, *self._senders.values()):
            sock.close()
        self._listening = []

    def _watch(self, sock: socket.socket, take: Callable[[bytes], bool]) -> None:
        if sock.fileno() >= 0:
            asyncio.get_running_loop().add_reader(sock.fileno(), self._read, sock, take)

    def _read(self, sock: socket.socket, take: Callable[[bytes], bool]) -> None:
        for _ in range(READS_A_TURN):
            try:
                datagram = sock.recv(MAX_DATAGRAM_BYTES)
            except OSError:
                return
            if take(datagram):
                self._unwanted.give(1)  # For its second copy.
            elif not self._unwanted.take():
                loop = asyncio.get_running_loop()
                loop.remove_reader(sock.fileno())
                loop.call_later(REST_S, self._watch, sock, take)
                return

    def _look_up(self, address: str) -> None:
        find = partial(socket.getaddrinfo, *split_address(address), 0, socket.SOCK_DGRAM)
        with suppress(socket.gaierror):
            return self._note(address, find(0, socket.AI_NUMERICHOST)[0], math.inf)
        if self._look_ups == MOST_LOOK_UPS:
            return
        again_at = self._clock.monotonic() + LOOK_UP_EVERY_S

        def note(found: asyncio.Future[Any]) -> None:
            self._look_ups -= 1
            with suppress(OSError):
                self._note(address, found.result()[0], again_at)

        self._look_ups += 1
        self._targets[address] = self._targets.get(address, _UNKNOWN)._replace(look_up_at=again_at)
        asyncio.get_running_loop().run_in_executor(None, find).add_done_callback(note)

    def _note(self, address: str, found: tuple[Any, ...], again_at: float) -> None:
        (family, *_, target), own = found, self._source_host
        source = own if own and can_reach(own, target[0]) else ""
        if (family, source) not in self._senders:
            self._senders[family, source] = _open((source, 0), family)
        self._targets[address] = _Target(self._senders[family, source], target, again_at)


def _open(address: Any, family: int) -> socket.socket:
    sock = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    try:
        if family == socket.AF_INET6:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        sock.bind(address)
    except OSError:
        sock.close()
        raise
    return sock
