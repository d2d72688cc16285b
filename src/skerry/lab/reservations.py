"""Keeps labs on one machine apart.

A lab holds its addresses and ports by binding abstract Unix sockets named after them. That is
atomic, works between users, covers the port of a killed node, and ends with the holder.
"""

import atexit
import random
import socket
from pathlib import Path

from msgspec import Struct

from skerry.runtime.errors import Conflict

# Linux may give an outgoing connection the port of a node that is down, so APIs avoid its range.
OUTGOING_PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")
API_PORT_RANGES = (range(16384, 30000), range(40000, 53616))
NODE_PORTS = range(30000, 32768 - 32, 32)
PORTS_A_BLOCK = 32
API_PORTS_A_HOLD = 16
BLOCK_TRIES = 100


def held_port() -> int:
    """A port for a server that starts later, kept on every address until this process ends.

    It is bound and takes no calls. Linux then picks it for no other socket, yet a server that
    names it and sets SO_REUSEADDR can listen there.
    """
    has_ipv6 = socket.has_dualstack_ipv6()
    holder = socket.socket(socket.AF_INET6 if has_ipv6 else socket.AF_INET)
    atexit.register(holder.close)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    if has_ipv6:
        holder.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    holder.bind(("", 0))
    return int(holder.getsockname()[1])


class AddressBlock(Struct, frozen=True):
    """8,192 loopback addresses, one a site, and the ports that its nodes use on them."""

    number: int
    first_port: int

    @classmethod
    def at_random(cls) -> "AddressBlock":
        # Random, so that a stopped lab is unlikely to find its block taken when it restarts.
        return cls(random.randrange(32, 4080, 2), random.choice(NODE_PORTS))

    def ip(self, site_number: int) -> str:
        address = (127 << 24 | self.number << 12) + site_number
        return socket.inet_ntoa(address.to_bytes(4, "big"))


class Reservations:
    def __init__(self) -> None:
        self._held: dict[str, socket.socket] = {}
        self._given: set[int] = set()

    def block(self, wanted: AddressBlock | None) -> AddressBlock:
        for block in [wanted] if wanted else (AddressBlock.at_random() for _ in range(BLOCK_TRIES)):
            if self._hold(f"block-{block.number}-{block.first_port}"):
                return block
        raise Conflict(
            "Another running lab has this lab's addresses, as a copy of its directory would. "
            "Bring that one down first."
        )

    def ports(self, wanted: list[int]) -> list[int]:
        """Each of those API ports if it is free, and otherwise, or for 0, another."""
        low, high = map(int, OUTGOING_PORTS.read_text().split())
        free = min(API_PORT_RANGES, key=lambda ports: low <= ports[-1] and ports[0] <= high)
        start = random.randrange(0, len(free), API_PORTS_A_HOLD)
        others = filter(self._take, [*free[start:], *free[:start]])
        kept = [port if port and self._take(port) else 0 for port in wanted]
        ports = [port or next(others, 0) for port in kept]
        if not all(ports):
            raise Conflict("This machine has too few free ports. Bring another lab down.")
        return ports

    def release(self) -> None:
        while self._held:
            self._held.popitem()[1].close()

    def _take(self, port: int) -> bool:
        if port in self._given or not self._hold(f"ports-{port // API_PORTS_A_HOLD}"):
            return False
        try:
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            return False
        self._given.add(port)
        return True

    def _hold(self, name: str) -> bool:
        if name not in self._held:
            hold = socket.socket(socket.AF_UNIX)
            try:
                hold.bind(f"\0skerry-lab-{name}")
            except OSError:
                hold.close()
                return False
            self._held[name] = hold
        return True
