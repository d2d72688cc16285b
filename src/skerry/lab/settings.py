"""What `skerry lab up` is asked for."""

from typing import Literal

from msgspec import Struct

MAX_SITES = 8000
# On one machine, each API needs a port of its own.
MAX_SITES_ON_ONE_MACHINE = 4000
MAX_BOOT_MS = 600_000
MAX_HOSTS = 1000
MAX_RELAYS = 256
SITES_A_REGION = 20


class Settings(Struct, frozen=True, kw_only=True):
    sites: int
    regions: int | None = None
    hosts: int = 40
    # If given, only so many sites have `hosts`. The others are hubs, of these sizes in turn.
    large_sites: int | None = None
    hub_sizes: tuple[int, ...] = tuple(n for most in (3, 4, 5, 6) for n in (1, 2, 1, most))
    # Their nodes, in turn. By default each server has one, up to three.
    hub_nodes: tuple[int, ...] = ()
    host_size: tuple[int, int, int] = (144, 589824, 4000)
    # At each site, the last hosts have an agent each, so that one of them can fail alone.
    lone_hosts: int = 0
    replicas: int = 3
    driver: Literal["fake", "libvirt"] = "fake"
    boot_ms: int = 0
    loss: float = 0.0
    seed: int = 1
    relays: int | None = None
    # Addresses, for a lab over several machines.
    machines: tuple[str, ...] = ()
    # Keeps a site's commits off the network between machines. It is off because one machine's loss
    # then takes whole sites. Turn it on if they are far apart
    # (journal/design/measuring-the-peak.md).
    whole_sites: bool = False
    wan: Literal["relay", "direct"] = "relay"


# The rest is fixed when the lab is made.
CHANGEABLE = ("boot_ms", "loss", "relays")
