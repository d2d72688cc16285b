"""The WireGuard link that carries the far tunnels' packets (journal/design/private-wan.md).

Inside it a packet has the same two ends as outside. The firewall marks each for a routing rule, and
drops any that takes another way, so nothing here has to succeed for them to stay private.
"""

import json
import math
import os
import socket
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from skerry.agent.guard import links
from skerry.agent.guard.links import ToolFailure
from skerry.agent.guard.names import WIREGUARD_GROUP as GROUP
from skerry.agent.guard.names import WIREGUARD_PORT, WIREGUARD_PREFIX
from skerry.models.filters import Filters

# A WAN's 1,500, less the headers of IPv4, UDP and WireGuard.
MTU = 1440
# Longer than any round trip.
HANDSHAKE_WITHIN_S = 0.6
NEW_FOR_S = 4.0
_UNUSED = "127.83.75.1/32"
_RULE = f"rule add pref {WIREGUARD_PORT} fwmark {GROUP} table {GROUP}"


def with_one_key_each(new: Filters, old: Filters) -> Filters:
    """Without the ways that disagree with an earlier one about a host's key.

    So a site that claims another's address or key gets none of the packets meant for that one.
    """
    ways = [way for segment in new.networks.values() for way in segment.far if way.key]
    held, keys, ends = old.far_keys(), dict[str, bytes](), dict[bytes, str]()
    for way in sorted(ways, key=lambda way: held.get(way.end) != way.key):
        if way.end not in keys and way.key not in ends:
            keys[way.end], ends[way.key] = way.key, way.end
    networks = {
        vni: replace(each, far=tuple(way for way in each.far if keys.get(way.end, b"") == way.key))
        for vni, each in new.networks.items()
    }
    return replace(new, networks=networks)


class _Peer(NamedTuple):
    """A line of `wg show dump`."""

    key: str
    shared_key: str
    endpoint: str
    allowed: str
    handshake: str
    received: str
    sent: str
    keepalive: str


class WireGuard:
    def __init__(self, key_file: Path) -> None:
        self._key_file = key_file
        self.key = _private_key(key_file).public_key().public_bytes_raw()
        # `wireguard-go` names a socket after it, in a directory that all namespaces share.
        self._name = WIREGUARD_PREFIX + self.key.hex()[:12]
        # The link's index and its peers, as this process has set them.
        self._made: tuple[int, dict[str, bytes]] | None = None
        # When its peers were last changed and looked at, and those whose handshakes were then due.
        self._changed_at, self._looked_at, self._unanswered = -math.inf, 0.0, set[str]()

    @property
    def is_lost(self) -> bool:
        """It goes with `wireguard-go`."""
        return self._made is not None and self._made[0] != self._index()

    def match(self, keys: dict[str, bytes]) -> None:
        is_set_up = self._made and not self.is_lost and self._carries(keys)
        if is_set_up and self._made == (self._index(), keys):
            return
        self._made = None
        self._changed_at = time.monotonic() if keys else -math.inf
        try:
            if not is_set_up:
                self._set_up()
            self._set_peers(keys)
        except (ToolFailure, OSError):
            self._remove()  # Or it might send to a key that an address no longer has.
            raise
        self._made = self._index(), keys

    def hurry(self) -> None:
        """Two hosts learn of each other at about the same time, and the first may call too early.

        WireGuard would call again after 5 s. A peer that is added anew calls with its next packet.
        """
        now = time.monotonic()
        if self._made and self._looked_at + HANDSHAKE_WITHIN_S < now < self._changed_at + NEW_FOR_S:
            try:
                waiting = {p.key for p in self._peers() if p.handshake == "0" != p.sent}
                self._looked_at, overdue = now, waiting & self._unanswered
                self._unanswered = waiting - overdue
                if overdue:
                    self._set(*_removing(overdue))
                    self._set_peers(self._made[1])
            except ToolFailure:
                self._made = None

    def _carries(self, keys: dict[str, bytes]) -> bool:
        """A network manager may remove routes and rules that are not its own."""
        try:
            ways = (links.run("ip", "-json", "route", "get", end, "mark", GROUP) for end in keys)
            return all(json.loads(way)[0]["dev"] == self._name for way in islice(ways, 1))
        except ToolFailure:
            return False

    def _set_up(self) -> None:
        if not self._index():
            self._remove()  # That of an earlier key.
            try:
                links.run("ip", "link", "add", self._name, "type", "wireguard")
            except ToolFailure:
                links.run("wireguard-go", self._name)
        links.run("ip", "link", "set", self._name, "group", GROUP)
        self._set("private-key", str(self._key_file), "listen-port", str(WIREGUARD_PORT))
        # A strict check would look for the way back outside it, and a loose one needs an address.
        Path("/proc/sys/net/ipv4/conf", self._name, "rp_filter").write_text("2")
        has_rule = json.loads(links.run("ip", "-json", "rule", "show", "table", GROUP))
        # Only now, as `wireguard-go` sets its own MTU while it starts.
        on = f"dev {self._name}"
        steps = (
            f"address replace {_UNUSED} {on}",
            f"link set {on} mtu {MTU} up",
            f"route replace default {on} table {GROUP}",
        )
        links.batch("ip", [*steps, *[_RULE] * (not has_rule)])

    def _set_peers(self, keys: dict[str, bytes]) -> None:
        held = {peer.key: peer.allowed for peer in self._peers()}
        wanted = {b64encode(key).decode(): end for end, key in keys.items() if key != self.key}
        words = _removing(held.keys() - wanted.keys())
        for key, end in wanted.items():
            if held.get(key) != f"{end}/32":
                words += "peer", key, "endpoint", f"{end}:{WIREGUARD_PORT}", "allowed-ips", end
        self._set(*words)

    def _peers(self) -> list[_Peer]:
        _own, *lines = links.run("wg", "show", self._name, "dump").splitlines()
        return [_Peer(*line.split("\t")) for line in lines]

    def _set(self, *words: str) -> None:
        if words:
            links.run("wg", "set", self._name, *words)

    def _index(self) -> int:
        return next((index for index, name in socket.if_nameindex() if name == self._name), 0)

    def _remove(self) -> None:
        with suppress(ToolFailure):
            links.run("ip", "link", "delete", "group", GROUP)


def _removing(keys: set[str]) -> list[str]:
    return [word for key in sorted(keys) for word in ("peer", key, "remove")]


def _private_key(path: Path) -> X25519PrivateKey:
    """It is made once, and never leaves the host."""
    if not path.exists():
        draft = path.with_suffix(".new")
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(b64encode(X25519PrivateKey.generate().private_bytes_raw()) + b"\n")
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    try:
        return X25519PrivateKey.from_private_bytes(b64decode(path.read_bytes()))
    except ValueError:
        raise OSError(f"{path} holds no key. Delete it, and the guard makes a new one") from None
