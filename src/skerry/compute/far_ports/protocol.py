"""What two sites say to each other about their ports."""

import hashlib
from ipaddress import IPv4Address
from typing import Annotated

from msgspec import Meta, Struct, msgpack

from skerry.compute.far_ports.ties import Told
from skerry.models.far_ports import FarPage
from skerry.models.filters import MAX_WANTS, Vni
from skerry.net.rpc import Method
from skerry.net.topology import Identity

# Of pages, by their names.
Digests = dict[str, bytes]
# Between two readings of one site, and between two hints to it.
LEAST_GAP_S = 0.5


def digest_of(encoded: bytes) -> bytes:
    return hashlib.sha256(encoded).digest()[:16]


def summary_of(digests: Digests) -> bytes:
    return digest_of(msgpack.encode(sorted(digests.items())))


class Interest(Struct, frozen=True):
    network_ids: tuple[str, ...]
    # An asker that expects nothing new sends only their summary, and is then sent no page.
    known: Digests | bytes
    # Those whose pages it wants. None for all.
    hosts: tuple[str, ...] | None = None


class Pages(Struct, frozen=True):
    # By project, or None if they are as the asker knows them. One that the site is not sure of is
    # left out.
    digests: dict[str, Digests | None]
    # Those that the asker lacks, or a batch of them.
    changed: list[FarPage]
    # By project: the site's ties with the asker.
    ties: dict[str, list[Told]] = {}


class Offer(Struct, frozen=True):
    """One host's ports, on the networks that a first packet's can reach."""

    project_id: str
    host: str
    pages: list[FarPage]
    # Only a node that passes it on to its leader is believed about this.
    site: str = ""


class Wants(Struct, frozen=True):
    hosts: frozenset[str]
    # Each with the network of the guest that sends to it.
    addresses: Annotated[list[tuple[Vni, str]], Meta(max_length=MAX_WANTS)]

    def __post_init__(self) -> None:
        for _, address in self.addresses:
            IPv4Address(address)


class Hint(Struct, frozen=True):
    """That site has something new in those projects."""

    site: str
    project_ids: list[str]


def sites(peer: Identity) -> bool:
    return peer.role == "site"


# At a site's leader. It takes a network and an address, and gives None if no guest has that.
TIE = Method[tuple[Offer, str, str], Offer | None](
    "compute.tie_hosts", tuple[Offer, str, str], Offer | None
)
# At a site's leader, from its hosts. The ways come with their filters.
WANT = Method[Wants, None]("agent.wants", Wants, None)
# At any replica, by project.
READ = Method[dict[str, Interest], Pages]("compute.far_ports", dict[str, Interest], Pages)
# Beside saving time, it lets a site know of a new peer. A reading does that too.
CHANGED = Method[Hint, None]("compute.far_ports_changed", Hint, None)
