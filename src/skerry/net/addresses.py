"""Reaching HOST:PORT, where the host may stand for several addresses of either family."""

import asyncio
import ipaddress
import socket
from contextlib import suppress
from typing import Any

from skerry.net.tls_link import DROP_UNSENT
from skerry.runtime.errors import cause_of

# As the host of an address to listen at: every interface, over both IPv4 and IPv6.
EVERY_INTERFACE = "*"
# How long one address has to itself before the next is tried as well, as RFC 8305 advises.
HEAD_START_S = 0.25


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def facing(nodes: list[str]) -> str:
    """This machine's address on the way to one of those. Nothing is sent."""
    for node in nodes:
        with suppress(OSError):
            found = socket.getaddrinfo(*split_address(node), 0, socket.SOCK_DGRAM)
            family, kind, *_, target = found[0]
            with socket.socket(family, kind) as probe:
                probe.connect(target)
                return str(probe.getsockname()[0])
    raise OSError("no route leads to the site's nodes")


def is_own(address: str) -> bool:
    """Whether it is this machine's. Loopback is not counted: a lab's machines all share it."""
    for family, kind, *_, target in socket.getaddrinfo(
        *split_address(address), 0, socket.SOCK_DGRAM
    ):
        if not ipaddress.ip_address(target[0]).is_loopback:
            with suppress(OSError), socket.socket(family, kind) as probe:
                probe.bind((target[0], 0, *target[2:]))
                # With `ip_nonlocal_bind`, only this fails for another machine's. Nothing is sent.
                probe.connect(target)
                return True
    return False


async def connect(address: str, source_host: str | None) -> socket.socket:
    """Connect to whichever of the host's addresses answers first."""
    host, port = split_address(address)
    try:
        found = socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await asyncio.to_thread(socket.getaddrinfo, host, port, 0, socket.SOCK_STREAM)
    attempts: list[asyncio.Task[socket.socket]] = []
    try:
        while not (connected := [a for a in attempts if a.done() and not a.exception()]):
            if found:
                family, *_, target = found.pop(0)
                attempts.append(asyncio.create_task(_connect_to(family, target, source_host)))
            if not (waiting := [attempt for attempt in attempts if not attempt.done()]):
                errors = (attempt.exception() for attempt in attempts)
                causes = (cause_of(e) if isinstance(e, OSError) else str(e) for e in errors)
                raise ConnectionError("; ".join(causes))
            await asyncio.wait(
                waiting,
                timeout=HEAD_START_S if found else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
        attempts.remove(connected[0])
        return connected[0].result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and not attempt.exception():
                attempt.result().close()


async def _connect_to(family: int, target: Any, source_host: str | None) -> socket.socket:
    plain = socket.socket(family)
    try:
        plain.setblocking(False)
        # An abandoned attempt is then reset, and its greeting is not sent again.
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, DROP_UNSENT)
        if source_host and can_reach(source_host, target[0]):
            plain.bind((source_host, 0))
        await asyncio.get_running_loop().sock_connect(plain, target)
    except BaseException:
        plain.close()
        raise
    return plain


def can_reach(source_host: str, target_host: str) -> bool:
    source, target = map(ipaddress.ip_address, (source_host, target_host))
    return (source.version, source.is_loopback) == (target.version, target.is_loopback)
