"""What two sites say to each other about their ports."""

import hashlib

from msgspec import Struct, msgpack

from skerry.models.far_ports import FarPage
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


class Pages(Struct, frozen=True):
    # By project, or None if they are as the asker knows them. One that the site is not sure of is
    # left out.
    digests: dict[str, Digests | None]
    # Those that the asker lacks, or a batch of them.
    changed: list[FarPage]


class Hint(Struct, frozen=True):
    """That site has something new in those projects, or has joined or left a network of theirs."""

    site: str
    project_ids: list[str]


def sites(peer: Identity) -> bool:
    return peer.role == "site"


# At any replica, by project.
READ = Method[dict[str, Interest], Pages]("compute.far_ports", dict[str, Interest], Pages)
# Beside saving time, it lets a site know of a new peer. A reading does that too.
CHANGED = Method[Hint, None]("compute.far_ports_changed", Hint, None)
