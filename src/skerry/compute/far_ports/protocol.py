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


def sites(peer: Identity) -> bool:
    return peer.role == "site"


# At any replica, by project.
READ = Method[dict[str, Interest], Pages]("compute.far_ports", dict[str, Interest], Pages)
# A hint that the named site has something new. It only saves time.
CHANGED = Method[str, None]("compute.far_ports_changed", str, None)
