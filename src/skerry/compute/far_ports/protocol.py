"""What two sites say to each other about their ports."""

from msgspec import Struct

from skerry.models.far_ports import FarPage
from skerry.net.rpc import Method
from skerry.net.topology import Identity

# Of pages, by their names.
Digests = dict[str, bytes]
# Between two readings of one site, and between two hints to it.
LEAST_GAP_S = 0.5


class Interest(Struct, frozen=True):
    network_ids: tuple[str, ...]
    known: Digests


class Pages(Struct, frozen=True):
    # By project. One that the site is not sure of is left out.
    digests: dict[str, Digests]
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
