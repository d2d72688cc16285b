"""Answers a guest's DHCP requests on its own tap, with its port's address.

A tap has one port, so there is nothing to choose or remember, and only a request's type and
transaction id are read. A server such as dnsmasq would need an address and a process in every
network on every host.
"""

import ctypes
import socket
import struct
import time
from contextlib import suppress
from ipaddress import IPv4Network

from skerry.agent.guard.announcements import EVERYONE, packed_mac, send
from skerry.agent.guard.protocol import tap_of
from skerry.models.filters import ANYWHERE, GATEWAY_MAC, UDP, Filters, Lease, Nic

# So that a guest cannot keep the guard busy.
REST_S = 0.05
_EVERY_TYPE, _ATTACH_FILTER = 3, 26
# Classic BPF that takes unfragmented UDP for port 67, in IPv4 with no options.
_TO_A_SERVER = b"".join(
    struct.pack("HBBI", *step)
    for step in (
        *((0x28, 0, 0, 12), (0x15, 0, 7, 0x0800)),
        *((0x30, 0, 0, 14), (0x15, 0, 5, 0x45)),
        *((0x30, 0, 0, 23), (0x15, 0, 3, UDP)),
        *((0x28, 0, 0, 36), (0x15, 0, 1, 67)),
        *((0x06, 0, 0, 1500), (0x06, 0, 0, 0)),
    )
)
_MESSAGE_AT, _OPTIONS_AT, _COOKIE = 42, 240, bytes((99, 130, 83, 99))
_DISCOVER, _OFFER, _REQUEST, _ACK, _NAK = b"\1", b"\2", b"\3", b"\5", b"\6"
# The options of RFC 2132 and RFC 3442.
_MASK, _ROUTER, _NAME_SERVERS, _MTU, _WANTED, _LIFE, _TYPE, _SERVER = 1, 3, 6, 26, 50, 51, 53, 54
_ROUTES, _END = 121, 255


class Dhcp:
    def __init__(self) -> None:
        # By their taps' indexes, as a tap that is made again needs a new one.
        self._sockets: dict[int, socket.socket] = {}
        self._offers: dict[socket.socket, tuple[str, Nic, Lease, int]] = {}
        self._rests_until: dict[socket.socket, float] = {}

    def match(self, filters: Filters, indexes: dict[str, int]) -> None:
        offers = {
            indexes[tap]: (tap, port.nic, port.lease, filters.networks[port.network].mtu)
            for key, port in filters.ports.items()
            if port.lease and port.network and (tap := tap_of(key)) in indexes
        }
        self._offers = {}
        for index in self._sockets.keys() - offers.keys():
            self._sockets.pop(index).close()
        for index, offer in offers.items():
            self._sockets[index] = self._sockets.get(index) or _listen(offer[0])
            self._offers[self._sockets[index]] = offer

    @property
    def listeners(self) -> list[socket.socket]:
        now = time.monotonic()
        self._rests_until = {each: at for each, at in self._rests_until.items() if at > now}
        return [each for each in self._offers if each not in self._rests_until]

    def answer(self, listener: socket.socket) -> None:
        tap, nic, lease, mtu = self._offers[listener]
        self._rests_until[listener] = time.monotonic() + REST_S
        with suppress(OSError):
            if reply := reply_to(listener.recv(1500)[_MESSAGE_AT:], nic, lease, mtu):
                send(tap, reply)


def _listen(tap: str) -> socket.socket:
    """It sees the tap's frames before the bridge takes them."""
    listener = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    program = ctypes.create_string_buffer(_TO_A_SERVER)
    described = struct.pack("HP", len(_TO_A_SERVER) // 8, ctypes.addressof(program))
    listener.setsockopt(socket.SOL_SOCKET, _ATTACH_FILTER, described)
    listener.bind((tap, _EVERY_TYPE))
    return listener


def reply_to(request: bytes, nic: Nic, lease: Lease, mtu: int) -> bytes | None:
    """A whole frame. None for a request of some other machine, such as a guest's own guest."""
    asked, mac = _options_in(request[_OPTIONS_AT:]), packed_mac(nic.mac)
    if request[:1] + request[28:34] != b"\1" + mac or asked.get(_TYPE) not in (_DISCOVER, _REQUEST):
        return None
    subnet = IPv4Network((nic.address, lease.prefix_length), strict=False)
    server = socket.inet_aton(lease.gateway) if lease.gateway else subnet.network_address.packed
    if asked.get(_SERVER, server) != server:
        return None
    address, options = socket.inet_aton(nic.address), _settings(subnet, lease, mtu)
    kind = _OFFER if asked[_TYPE] == _DISCOVER else _ACK
    if kind == _ACK and asked.get(_WANTED, request[12:16]) != address:
        kind, address, options = _NAK, bytes(4), {}
    options = {_TYPE: kind, _SERVER: server} | options
    message = b"\2\1\6\0" + request[4:16] + address + bytes(8) + mac.ljust(208, b"\0") + _COOKIE
    message += b"".join(bytes((code, len(data))) + data for code, data in options.items() if data)
    message = (message + bytes([_END])).ljust(300, b"\0")
    header = (
        struct.pack("!BBHIBBH", 0x45, 0, 28 + len(message), 0, 64, UDP, 0) + server + b"\xff" * 4
    )
    checksum = (-sum(struct.unpack("!10H", header)) % 0xFFFF).to_bytes(2)
    packet = header[:10] + checksum + header[12:] + struct.pack("!4H", 67, 68, 8 + len(message), 0)
    return EVERYONE + packed_mac(GATEWAY_MAC) + b"\x08\0" + packet + message


def _settings(subnet: IPv4Network, lease: Lease, mtu: int) -> dict[int, bytes]:
    """A client that is given routes ignores the router, so they include the default one."""
    routes = lease.routes and (
        *lease.routes,
        *([(ANYWHERE, lease.gateway)] if lease.gateway else []),
    )
    return {
        _LIFE: b"\xff" * 4,
        _MASK: subnet.netmask.packed,
        _ROUTER: socket.inet_aton(lease.gateway) if lease.gateway else b"",
        _NAME_SERVERS: b"".join(map(socket.inet_aton, lease.name_servers)),
        _MTU: mtu.to_bytes(2),
        _ROUTES: b"".join(_route(IPv4Network(to), by) for to, by in routes),
    }


def _route(destination: IPv4Network, next_hop: str) -> bytes:
    octets = destination.network_address.packed[: (destination.prefixlen + 7) // 8]
    return bytes([destination.prefixlen]) + octets + socket.inet_aton(next_hop)


def _options_in(data: bytes) -> dict[int, bytes]:
    found = {}
    while len(data := data.lstrip(b"\0")) > 1 and data[0] != _END:
        found[data[0]], data = data[2 : 2 + data[1]], data[2 + data[1] :]
    return found
