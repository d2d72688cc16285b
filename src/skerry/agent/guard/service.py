"""Takes an agent's filters, and keeps them in force whether or not that agent is there."""

import logging
import select
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.agent.guard import links
from skerry.agent.guard.links import ToolFailure
from skerry.agent.guard.protocol import MAX_ORDER_BYTES, Order, Outcome, tap_of
from skerry.agent.guard.ruleset import MAX_PORTS, ruleset
from skerry.models.filters import Filters
from skerry.runtime.socket_paths import short_path

LOOK_EVERY_S = 0.2
ORDER_WITHIN_S = 2.0
BRIDGE_HOOKS = Path("/proc/sys/net/bridge")
_NETLINK_NETFILTER = 12
# A netlink header for NFT_MSG_GETGEN, and an empty netfilter one.
_GET_GENERATION = struct.pack("=IHHII4x", 20, 10 << 8 | 16, 1, 0, 0)

log = logging.getLogger(__name__)


class Guard:
    def __init__(self, saved: Path) -> None:
        self._saved = saved
        # None before the first order.
        self._site_bridge: str | None = None
        self._filters = Filters()
        # The firewall's generation just after it took `_filters`. None if it has yet to.
        self._generation: int | None = None
        self._error: str | None = None
        # The file may be cut short. No port is open then, until the agent's next order.
        with suppress(FileNotFoundError, msgspec.DecodeError):
            order = msgspec.msgpack.decode(saved.read_bytes(), type=Order)
            self._site_bridge, self._filters = order.site_bridge, order.filters or Filters()

    def take(self, sent: bytes) -> Outcome:
        try:
            if len(sent) > MAX_ORDER_BYTES:
                raise ValueError(f"It has more than {MAX_ORDER_BYTES} bytes")
            order = msgspec.msgpack.decode(sent, type=Order)
            filters = _after(self._filters, order)
            if len(filters.ports) > MAX_PORTS:
                raise ValueError(f"It has more than {MAX_PORTS} ports")
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            return Outcome(f"Its guard refuses the order: {error}")
        if (order.site_bridge, filters) != (self._site_bridge, self._filters):
            self._site_bridge, self._filters, self._generation = order.site_bridge, filters, None
            self._save(Order(order.site_bridge, filters))
        self._apply(order.site_bridge)
        return Outcome(self._error, frozenset(() if self._error else filters.ports))

    def look(self) -> None:
        """Anybody's change to the firewall may have touched its tables."""
        if self._site_bridge and self._generation != _generation():
            self._apply(self._site_bridge)

    def _save(self, order: Order) -> None:
        """In place, so that even on a full disk no restart brings the older filters back."""
        try:
            self._saved.write_bytes(msgspec.msgpack.encode(order))
        except OSError as error:
            log.warning("cannot save the filters: %s", error)

    def _apply(self, site_bridge: str) -> None:
        error = None
        try:
            if (before := _generation()) != self._generation:
                self._generation = None
                links.run("nft", "-f", "-", lines=[ruleset(self._filters)])
                self._generation = before + 1
            links.connect(site_bridge, set(map(tap_of, self._filters.ports)))
            if not BRIDGE_HOOKS.exists():
                raise ToolFailure("Its kernel has not loaded br_netfilter")
        except ToolFailure as failure:
            error = str(failure)
        if error != self._error:
            log.warning("%s", error or "the filters are in force again")
        self._error = error


def _after(old: Filters, order: Order) -> Filters:
    if order.filters is None:
        return old
    kept = {key: port for key, port in old.ports.items() if key in order.kept}
    names = {name for port in kept.values() for name in port.groups if name in old.groups}
    rules = [rule for name in names for rule in old.groups[name].rules]
    names |= {rule.remote_group for rule in rules if rule.remote_group}
    groups = {name: group for name, group in old.groups.items() if name in names}
    return Filters(kept | order.filters.ports, groups | order.filters.groups)


def _generation() -> int:
    """Every transaction on the firewall adds one."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_NETFILTER) as kernel:
        kernel.send(_GET_GENERATION)
        return int.from_bytes(kernel.recv(4096)[24:28])


def serve(path: Path, on_ready: Callable[[], None]) -> None:
    """Only the socket's owner and its group may give orders. They are saved beside it."""
    guard = Guard(path.with_name("filters"))
    (draft := path.with_suffix(".new")).unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        with short_path(draft) as short:
            listener.bind(short)
        draft.chmod(0o660)
        listener.listen()
        draft.replace(path)
        guard.look()
        on_ready()
        while True:
            if select.select([listener], [], [], LOOK_EVERY_S)[0]:
                with suppress(OSError), listener.accept()[0] as agent:
                    agent.settimeout(ORDER_WITHIN_S)
                    with agent.makefile("rb") as stream:
                        outcome = guard.take(stream.read(MAX_ORDER_BYTES + 1))
                    agent.sendall(msgspec.msgpack.encode(outcome))
            guard.look()
