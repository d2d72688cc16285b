"""What a host lets through to and from its guests, and the groups that every project has.

A host's root service builds firewall rules from these records, so none holds free text.
"""

import hashlib
import socket
from collections.abc import Callable, Iterable
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Interface, IPv4Network, collapse_addresses
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

ICMP, TCP, UDP, SCTP = 1, 6, 17, 132
# With DCCP and UDP-Lite.
WITH_PORTS = (TCP, UDP, SCTP, 33, 136)
ANYWHERE = "0.0.0.0/0"
# On a site's own network: older guests, guests with their project's block, and routers.
MAC_PREFIXES = ("fa:16:3e", "fa:17", "fa:18")
# Of every router on every tenant network, so that a guest finds it on any host.
GATEWAY_MAC = "f2:00:00:00:00:01"
MAC_BLOCKS = 1 << 16
# Of the far addresses that a host asks for at once.
MAX_WANTS = 1024
# The domain of the router that has its host's shared outlet. No network has the number 0.
SHARED_DOMAIN = 1 << 8
# Among unread sites: all that have no far port, as a restored site has yet to learn its peers.
OTHER_SITES = "*"
# Of no key, and of WireGuard's.
KEY_SIZES = (0, 32)

Direction = Literal["ingress", "egress"]
Mac = Annotated[str, Meta(pattern=r"\A[0-9a-f]{2}(:[0-9a-f]{2}){5}\Z")]
# A tenant network's VXLAN id.
Vni = Annotated[int, Meta(gt=0, lt=1 << 24)]
_Byte = Annotated[int, Meta(ge=0, le=255)]
_Number = Annotated[int, Meta(ge=0, le=1 << 32)]
_PortNumber = Annotated[int, Meta(ge=0, le=65_535)]


def mac_of(address: str, project_id: str | None = None, step: int = 0) -> str:
    """A site's network is at most a /16, so no two of its guests get the same.

    With a project, it differs from that of another project's server which had the address before.
    So a host with an old list of a group's members does not take the newcomer for one.
    """
    packed = socket.inet_aton(address)
    if project_id is None:
        return f"{MAC_PREFIXES[0]}:{packed[1:].hex(':')}"
    return f"{MAC_PREFIXES[1]}:{(mac_block(project_id, step).to_bytes(2) + packed[2:]).hex(':')}"


def tenant_mac(network_number: int, address: int) -> str:
    """No two ports on a project's own networks have the same."""
    return f"f6:{network_number:02x}:{address.to_bytes(4).hex(':')}"


def router_mac(router_id: str, host: str) -> str:
    digest = hashlib.sha256(f"{router_id} {host}".encode()).digest()
    return f"{MAC_PREFIXES[2]}:{digest[:4].hex(':')}"


def port_key(server_id: str, port_id: str) -> str:
    """The port of a plain launch goes by its server's id alone."""
    return f"{server_id}/{port_id}"


def server_of(key: str) -> str:
    return key.partition("/")[0]


def mac_block(project_id: str, step: int) -> int:
    """A site gives each block to one project, which takes as many steps as it needs to find one."""
    return (_hash_of(project_id) + step) % MAC_BLOCKS


def collapsed(prefixes: Iterable[str]) -> tuple[str, ...]:
    """The firewall takes no set whose members overlap."""
    return tuple(map(str, collapse_addresses(IPv4Network(p, strict=False) for p in prefixes)))


@lru_cache(maxsize=4096)
def _hash_of(project_id: str) -> int:
    return int.from_bytes(hashlib.sha256(project_id.encode()).digest()[:2])


class Rule(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """It allows the IPv4 connections that match all of its fields, and their replies."""

    direction: Direction
    protocol: _Byte | None = None
    # The first and the last destination port.
    ports: tuple[_PortNumber, _PortNumber] | None = None
    # The other end is in this network, and a member of this group.
    prefix: str | None = None
    remote_group: str | None = None
    # A type, and its code if only one is meant.
    icmp: tuple[_Byte, _Byte | None] | None = None

    def __post_init__(self) -> None:
        if self.prefix is not None:
            IPv4Network(self.prefix)
        if self.ports and self.protocol not in WITH_PORTS:
            raise ValueError("Only TCP, UDP, SCTP, DCCP and UDP-Lite have ports")
        if self.icmp and self.protocol != ICMP:
            raise ValueError("Only ICMP has types")
        if self.ports and self.ports[0] > self.ports[1]:
            raise ValueError("The first port is above the last")


class Nic(Struct, frozen=True, array_like=True, gc=False):
    """The only addresses that a guest may send from."""

    address: str
    mac: Mac

    def __post_init__(self) -> None:
        _check_one(IPv4Address, self.address)


class Lease(Struct, frozen=True, omit_defaults=True):
    """What DHCP tells a guest beside its address."""

    prefix_length: Annotated[int, Meta(ge=0, le=32)]
    gateway: str | None = None
    name_servers: Annotated[tuple[str, ...], Meta(max_length=5)] = ()
    # Each with its destination and next hop.
    routes: Annotated[tuple[tuple[str, str], ...], Meta(max_length=20)] = ()

    def __post_init__(self) -> None:
        _check(IPv4Address, self.gateway, *self.name_servers, *(hop for _, hop in self.routes))
        _check(IPv4Network, *(destination for destination, _ in self.routes))


class Port(Struct, frozen=True, omit_defaults=True):
    nic: Nic
    # With none, it passes nothing, unless it is open.
    groups: tuple[str, ...] = ()
    # None for its site's own.
    network: Vni | None = None
    # Further networks that it may send from. On its site's network, that is only to its project.
    pairs: tuple[str, ...] = ()
    # Nothing is checked of what it sends or gets.
    is_open: bool = False
    lease: Lease | None = None
    # Its guest still runs on another host, so this one does not announce it.
    is_arriving: bool = False

    def __post_init__(self) -> None:
        _check(IPv4Network, *self.pairs)
        if self.is_open and self.network is None:
            raise ValueError("No port of a site's own network is open")


class SecurityGroup(Struct, frozen=True):
    rules: tuple[Rule, ...] = ()
    # Those on this site's own network. They are left out if no rule names the group.
    members: tuple[Nic, ...] = ()
    # Those on tenant networks: the domain of each, and a network that it may send from.
    senders: tuple[tuple[Vni, str], ...] = ()
    # The same for other sites. A host believes them only while it hears from its own.
    far_senders: tuple[tuple[Vni, str], ...] = ()

    def __post_init__(self) -> None:
        _check(IPv4Network, *(prefix for _, prefix in (*self.senders, *self.far_senders)))


class FarNic(Struct, frozen=True, array_like=True, gc=False):
    """The way to a port at another site."""

    nic: Nic
    # Its host's end of the tunnel, and the id that its network has there.
    end: str
    network: Vni
    # That host's public key. Only one that still runs 0.8.0 has none, and takes plain packets.
    key: bytes = b""

    def __post_init__(self) -> None:
        _check(IPv4Address, self.end)
        if len(self.key) not in KEY_SIZES:
            raise ValueError("That is no WireGuard key")


class Segment(Struct, frozen=True):
    """A tenant network."""

    # The same for all the networks of one router, among which an address has one meaning.
    domain: Vni
    mtu: Annotated[int, Meta(ge=68, le=9000)]
    # The site's other hosts that have ports on it.
    peers: tuple[str, ...] = ()
    far: tuple[FarNic, ...] = ()
    # The site of each end that those have.
    sites: dict[str, str] = {}
    # Those whose ports a restored site has yet to read. The host keeps the ways that it has there.
    unread: tuple[str, ...] = ()
    # The runs of addresses that other sites may have, each up to but without its second number.
    # A host asks for the way to one when a guest first sends to it.
    elsewhere: tuple[tuple[_Number, _Number], ...] = ()

    def __post_init__(self) -> None:
        _check(IPv4Address, *self.peers)
        if any(start >= stop for start, stop in self.elsewhere):
            raise ValueError("A run of addresses is empty")


class Leg(Struct, frozen=True):
    """A router's link to one network."""

    network: Vni
    # Each with its subnet's prefix length, as in 192.0.2.1/24.
    addresses: tuple[str, ...]
    neighbours: tuple[Nic, ...] = ()

    def __post_init__(self) -> None:
        _check(IPv4Interface, *self.addresses)


class Outside(Struct, frozen=True):
    """A router's link to its site's own network."""

    network: str
    gateway: str
    # The fixed address behind each floating one.
    floating: dict[str, str] = {}
    # The source for every other port. With none, those cannot get out.
    outlet: str | None = None

    def __post_init__(self) -> None:
        _check(IPv4Network, self.network)
        _check(IPv4Address, self.gateway, self.outlet, *self.floating, *self.floating.values())
        if not self.addresses:
            raise ValueError("A router's outside link needs an address")

    @property
    def addresses(self) -> list[str]:
        return [*filter(None, [self.outlet]), *self.floating]


class Router(Struct, frozen=True):
    """Each host has its own copy, which serves only that host's guests."""

    # No other copy has it.
    mac: Mac
    legs: tuple[Leg, ...]
    outside: Outside | None = None
    # It has no outlet, so ports with no floating address send through the router of SHARED_DOMAIN.
    shares_outlet: bool = False

    @property
    def subnets(self) -> tuple[str, ...]:
        return collapsed(address for leg in self.legs for address in leg.addresses)


class Filters(Struct, frozen=True):
    """A host's ports by their `port_key`, and whatever those need."""

    ports: dict[str, Port] = {}
    # One that is named and is not here is one whose rules the site does not know.
    groups: dict[str, SecurityGroup] = {}
    networks: dict[Vni, Segment] = {}
    # By their domains.
    routers: dict[Vni, Router] = {}

    def __post_init__(self) -> None:
        named = {leg.network for router in self.routers.values() for leg in router.legs}
        named |= {port.network for port in self.ports.values() if port.network}
        if not named <= self.networks.keys():
            raise ValueError("A port or a router is on a network that is not given")
        if SHARED_DOMAIN not in self.routers and any(
            r.shares_outlet for r in self.routers.values()
        ):
            raise ValueError("A router shares an outlet that is not given")

    def far_ends(self) -> dict[int, set[str]]:
        """For each network that reaches other sites: the hosts there that may send into it."""
        ends: dict[int, set[str]] = {}
        for segment in self.networks.values():
            ends.setdefault(segment.domain, set()).update(each.end for each in segment.far)
        return {vni: ends[each.domain] for vni, each in self.networks.items() if ends[each.domain]}

    def far_keys(self) -> dict[str, bytes]:
        """By their hosts' ends."""
        return {way.end: way.key for each in self.networks.values() for way in each.far if way.key}


def _check(kind: Callable[[str], object], *texts: str | None) -> None:
    for text in texts:
        if text is not None:
            _check_one(kind, text)


@lru_cache(maxsize=16_384)
def _check_one(kind: Callable[[str], object], text: str) -> None:
    if str(kind(text)) != text:
        raise ValueError(f"{text!r} is not written in the usual way")


class FixedGroup(NamedTuple):
    description: str
    # These name a remote group as its project does.
    rules: tuple[Rule, ...]


DEFAULT_GROUP, SSH_GROUP, OPEN_GROUP = "default", "skerry-ssh", "skerry-open"
# Sent among a launch's groups, which a leader of 0.6.0 stores unread. It says that they are all.
NO_OTHER_GROUP = ""
_ALL_OUT = Rule("egress", prefix=ANYWHERE)
FIXED_GROUPS = {
    DEFAULT_GROUP: FixedGroup(
        "Lets everything out, and lets in its own servers on the same network or router.",
        (Rule("ingress", remote_group=DEFAULT_GROUP), _ALL_OUT),
    ),
    SSH_GROUP: FixedGroup(
        "Lets everything out, and lets in SSH and ICMP from anywhere, other projects too.",
        (
            Rule("ingress", TCP, (22, 22), ANYWHERE),
            Rule("ingress", ICMP, prefix=ANYWHERE),
            _ALL_OUT,
        ),
    ),
    OPEN_GROUP: FixedGroup(
        "Lets everything out, and lets everything in from anywhere, other projects too.",
        (Rule("ingress", prefix=ANYWHERE), _ALL_OUT),
    ),
}
