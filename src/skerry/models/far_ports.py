"""What a site knows of the ports that its projects' networks have at other sites."""

from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network

import msgspec

from skerry.mapper import Reader, Record, model
from skerry.models.filters import FarNic, tenant_mac
from skerry.models.plans import Blocks

# At both ends of a tie, for a host that cannot say whom its guests send to.
EVERY_HOST = "*"


class FarPort(msgspec.Struct, frozen=True, array_like=True):
    way: FarNic
    groups: tuple[str, ...]
    # The networks that it may send from.
    prefixes: tuple[str, ...]

    def __post_init__(self) -> None:
        """A host that was given a bad one would refuse its other tenants' filters too."""
        nic, end = self.way.nic, IPv4Address(self.way.end)
        mac = tenant_mac(self.way.network & 0xFF, int(IPv4Address(nic.address)))
        is_usual = all(str(IPv4Network(each)) == each for each in self.prefixes)
        if nic.mac != mac or end.is_multicast or end.is_unspecified or not is_usual:
            raise ValueError("That is no port of a tenant's network")


@lru_cache(maxsize=4096)
def ports_in(page: bytes) -> tuple[FarPort, ...]:
    return msgspec.msgpack.decode(page, type=tuple[FarPort, ...])


def check_ports(page: bytes, checked: bytes) -> None:
    """Only those that an earlier page lacks, as a page is sent whole when one port changes."""
    new, old = (
        {*map(bytes, msgspec.msgpack.decode(each, type=list[msgspec.Raw]))}
        for each in (page, checked or msgspec.msgpack.encode([]))
    )
    for port in new - old:
        msgspec.msgpack.decode(port, type=FarPort)


class Tie(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A host of this site and one of another, which know each other's ports."""

    own: str
    far: str
    # When it was last known to be in use, by this site's clock.
    used_ms: int = 0


@model("tunnel_key", home="site", key=("host",))
class TunnelKey(Record, kw_only=True, frozen=True):
    """A host keeps it until it tells another, so its packets never go back to plain text."""

    host: str
    key: bytes


def key_of(reader: Reader, host: str) -> bytes:
    return found.key if (found := reader.get(TunnelKey, host)) else b""


@model("block_map", home="site", key=("project_id",), is_cached=True)
class BlockMap(Record, kw_only=True, frozen=True):
    """By site, as the project's region gave it. One from before a restore counts for nothing."""

    project_id: str
    holders: dict[str, Blocks]


@model("far_site", home="site", key=("project_id", "site"), indexes=[("site",)])
class FarSite(Record, kw_only=True, frozen=True):
    """Guests here send to guests there, which the project's region allows."""

    project_id: str
    site: str
    # Whether it has lately confirmed its pages. If not, its ports are members of no group.
    is_heard: bool = False
    # In 0.8.0, every host knew every port.
    ties: tuple[Tie, ...] = (Tie(EVERY_HOST, EVERY_HOST),)


@model("far_beat", home="site", key=("site",))
class FarBeat(Record, kw_only=True, frozen=True):
    """The leader renews it, which shows that it could also store a far site's news or silence."""

    site: str
    at_ms: int


@model("far_page", home="site", key=("project_id", "site", "name"))
class FarPage(Record, kw_only=True, frozen=True):
    """One from before this site's latest restore counts for nothing."""

    project_id: str
    site: str
    # Its network's id, a space, and its ports' host. 0.8.0 gives a number there.
    name: str
    digest: bytes
    # See `ports_in`.
    ports: bytes

    @property
    def network_id(self) -> str:
        return self.name.partition(" ")[0]

    @property
    def host(self) -> str:
        return self.name.partition(" ")[2]
