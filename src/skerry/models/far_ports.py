"""What a site knows of the ports that its projects' networks have at other sites."""

from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network

import msgspec

from skerry.mapper import Record, model
from skerry.models.filters import FarNic, tenant_mac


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


@model("far_site", home="site", key=("project_id", "site"), indexes=[("site",)])
class FarSite(Record, kw_only=True, frozen=True):
    """The project's region says that ports here can reach ports there."""

    project_id: str
    site: str
    # Whether it has lately confirmed its pages. If not, its ports are members of no group.
    is_heard: bool = False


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
    # Its network's id, a space, and which run of addresses its ports have.
    name: str
    digest: bytes
    # See `ports_in`.
    ports: bytes

    @property
    def network_id(self) -> str:
        return self.name.partition(" ")[0]
