"""What an operator says that a fleet consists of: sites, and the machines at them."""

import ipaddress
import re
from typing import Literal
from urllib.parse import urlsplit

from msgspec import Struct

from skerry.compute.orders import HostSpec
from skerry.net.topology import group_of
from skerry.node.config import check_api_url, parse_address

GROUP_SIZES = (3, 5)
HUB_SIZES = (1, 2, *GROUP_SIZES)
# A certificate's common name holds 64 bytes, and a node's name is "GROUP/NODE".
MAX_NAME_BYTES = 64
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")
_LABEL = re.compile(r"[a-z0-9_]([a-z0-9_-]{0,61}[a-z0-9_])?")
# The resolver reads these as parts of an IPv4 address: "010" is 8, and "10.1" is 10.0.0.1.
_NUMERIC_LABEL = re.compile(r"\d+|0x[0-9a-f]*")
_NEARLY_IPV4 = re.compile(r"(\d+\.){3}[^.]*")


class Site(Struct, frozen=True):
    name: str
    region: str
    position: tuple[float, ...] = ()
    # It makes the site a hub.
    parent: str = ""

    def __post_init__(self) -> None:
        for name in (self.name, self.region, self.parent or self.name):
            check_name(name)


class Machine(Struct, frozen=True, omit_defaults=True):
    """One process to enrol: a node of a site or a region, or the agent of one or more hosts."""

    name: str
    role: Literal["site", "region", "agent"]
    site: str
    address: str = ""
    wan_address: str = ""
    api: str = ""
    keeps_index: bool = False
    hosts: tuple[HostSpec, ...] = ()

    def __post_init__(self) -> None:
        if len(self.name.encode()) > MAX_NAME_BYTES:
            raise ValueError(f"{self.name!r} is longer than {MAX_NAME_BYTES} bytes")
        for part in self.name.split("/", 1):
            check_name(part)
        if self.role != "agent":
            parse_address(self.address)
            parse_address(self.wan_address or self.address)
        if self.api:
            check_api_url(self.api)
            parse_address(urlsplit(self.api).netloc)

    @property
    def group(self) -> str:
        return "" if self.role == "agent" else group_of(self.name)

    @property
    def home(self) -> str:
        """The group whose record says which of its certificates count."""
        return self.group or self.site

    @property
    def addresses(self) -> list[str]:
        return [a for a in (self.address, self.wan_address, urlsplit(self.api).netloc) if a]


class Inventory(Struct, frozen=True):
    sites: list[Site]
    machines: list[Machine]


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name) or len(name) > MAX_NAME_BYTES:
        raise ValueError(
            f"{name!r} is not a name: use up to {MAX_NAME_BYTES} letters, digits, '.', '_' and '-'"
        )


def endpoint(address: str) -> tuple[str, int]:
    """The host and the port, the same for every way to spell them."""
    host, port = parse_address(address)
    try:
        return str(ipaddress.ip_address(host)), port
    except ValueError:
        return host.removesuffix("."), port


def check_hosts(machine: Machine) -> None:
    """For a new machine only, so that a register with such a typo in it still opens."""
    for spec in machine.hosts:
        check_name(spec.name)
    for host, _ in map(endpoint, machine.addresses):
        try:
            address = ipaddress.ip_address(host)
        except ValueError:
            labels = host.split(".")
            if _NUMERIC_LABEL.fullmatch(labels[-1]) or _NEARLY_IPV4.fullmatch(host):
                raise ValueError(
                    f"{host!r} is not an IP address: write four numbers from 0 to 255, with no "
                    "leading zeros"
                ) from None
            if not all(map(_LABEL.fullmatch, labels)):
                raise ValueError(f"{host!r} is neither an IP address nor a host name") from None
        else:
            if address.is_unspecified or address.is_multicast:
                raise ValueError(f"{host} is not the address of one machine")
