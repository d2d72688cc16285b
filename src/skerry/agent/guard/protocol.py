"""What an agent asks of its guard: a connection carries one order, and then its outcome."""

import asyncio
import hashlib
from contextlib import closing
from ipaddress import IPv4Address
from pathlib import Path
from typing import Annotated

import msgspec

from skerry.models.filters import Filters
from skerry.runtime.socket_paths import short_path

TAP_PREFIX = "skt"
MAX_ORDER_BYTES = 16 << 20
ANSWER_WITHIN_S = 10.0
# Groups' members at other sites go on changing while this site is silent, so they last this long.
FAR_MEMBERS_LAST_S = 30.0
DEFAULT_SOCKET = Path("/var/lib/skerry-guard/socket")

LinkName = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9._-]{1,15}\Z")]
TapName = Annotated[str, msgspec.Meta(pattern=rf"\A{TAP_PREFIX}[0-9a-f]{{12}}\Z")]


class Order(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    site_bridge: LinkName
    # None leaves them as they are.
    filters: Filters | None = None
    # Servers that the site says nothing of, as after a restore. Their ports stay as they are.
    kept: frozenset[str] = frozenset()
    # The host's end of its tunnels, if its routes are not to choose that.
    tunnel_address: str | None = None
    # A saved guest needs these to resume. Those that are no port's pass nothing.
    saved_taps: frozenset[TapName] = frozenset()
    # Since the site last confirmed those filters.
    age_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0

    def __post_init__(self) -> None:
        if self.tunnel_address is not None:
            IPv4Address(self.tunnel_address)


class Outcome(msgspec.Struct, frozen=True):
    # None if the filters are in force.
    error: str | None = None
    # The MAC address of each port whose tap is ready and whose rules are known, by its key.
    ports: dict[str, str] = {}
    # The address that each of its routers sends from, by that one's MAC address.
    outlets: dict[str, str] = {}
    # The public one of its WireGuard link. A guard of 0.8.0 has none.
    key: bytes = b""


def tap_of(port_key: str) -> str:
    """An interface's name has at most 15 characters."""
    return TAP_PREFIX + hashlib.sha256(port_key.encode()).hexdigest()[:12]


def wants_socket(socket: Path) -> Path:
    """Beside that for orders. A guard of 0.8.0 has none."""
    return socket.with_name("wants")


async def await_wants(socket: Path) -> list[tuple[int, str]]:
    """The far addresses that guests send to, each with its sender's network. Empty if it fails."""
    try:
        with short_path(wants_socket(socket)) as path:
            reader, writer = await asyncio.open_unix_connection(path)
        with closing(writer):
            return msgspec.msgpack.decode(await reader.read(), type=list[tuple[int, str]])
    except (OSError, msgspec.DecodeError):
        return []


async def enforce(socket: Path, order: Order) -> Outcome:
    try:
        async with asyncio.timeout(ANSWER_WITHIN_S):
            with short_path(socket) as path:
                reader, writer = await asyncio.open_unix_connection(path)
            with closing(writer):
                writer.write(msgspec.msgpack.encode(order))
                writer.write_eof()
                return msgspec.msgpack.decode(await reader.read(), type=Outcome)
    except (OSError, msgspec.DecodeError):
        return Outcome("Its guard does not answer")
