"""What a host lets through to and from its guests, and the groups that every project has.

A host's root service builds firewall rules from these records, so none holds free text.
"""

import hashlib
import socket
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

ICMP, TCP, UDP, SCTP = 1, 6, 17, 132
ANYWHERE = "0.0.0.0/0"
MAC_PREFIXES = ("fa:16:3e", "fa:17")
MAC_BLOCKS = 1 << 16

Direction = Literal["ingress", "egress"]
Mac = Annotated[str, Meta(pattern=r"\A[0-9a-f]{2}(:[0-9a-f]{2}){5}\Z")]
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


def mac_block(project_id: str, step: int) -> int:
    """A site gives each block to one project, which takes as many steps as it needs to find one."""
    return (_hash_of(project_id) + step) % MAC_BLOCKS


@lru_cache(maxsize=4096)
def _hash_of(project_id: str) -> int:
    return int.from_bytes(hashlib.sha256(project_id.encode()).digest()[:2])


class Rule(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """It allows the IPv4 connections that match all of its fields, and their replies."""

    direction: Direction
    protocol: Annotated[int, Meta(ge=0, le=255)] | None = None
    # The first and the last destination port.
    ports: tuple[_PortNumber, _PortNumber] | None = None
    # The other end is in this network, and a member of this group.
    prefix: str | None = None
    remote_group: str | None = None

    def __post_init__(self) -> None:
        if self.prefix is not None:
            IPv4Network(self.prefix)
        if self.ports and self.protocol not in (TCP, UDP, SCTP):
            raise ValueError("Only TCP, UDP and SCTP have ports")
        if self.ports and self.ports[0] > self.ports[1]:
            raise ValueError("The first port is above the last")


class Nic(Struct, frozen=True, array_like=True, gc=False):
    """The only addresses that a guest may send from."""

    address: str
    mac: Mac

    def __post_init__(self) -> None:
        IPv4Address(self.address)


class Port(Struct, frozen=True):
    nic: Nic
    # With none, it passes nothing.
    groups: tuple[str, ...] = ()


class SecurityGroup(Struct, frozen=True):
    rules: tuple[Rule, ...] = ()
    # Those at this site. They are left out if no rule names the group.
    members: tuple[Nic, ...] = ()


class Filters(Struct, frozen=True):
    """A host's ports by their servers' ids, and the groups that those or their rules name."""

    ports: dict[str, Port] = {}
    groups: dict[str, SecurityGroup] = {}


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
        "Lets everything out, and lets in this group's servers at the same site.",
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
