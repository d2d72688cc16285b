"""Which kind of host a guest needs, so that no real image or disk meets the fake driver."""

from typing import Literal

from skerry.mapper import Reader
from skerry.models.directory import Image
from skerry.models.hosts import Host
from skerry.models.servers import Server

# The empty one is any host.
RunsOn = Literal["", "fake", "real", "networked"]

DESCRIPTIONS: dict[RunsOn, str] = {
    "fake": "the fake driver",
    "real": "the libvirt driver",
    "networked": "the libvirt driver and a `bridge`",
}


def can_run(host: Host, runs_on: RunsOn) -> bool:
    if not runs_on:
        return True
    if runs_on == "networked" and host.hypervisor and not host.hypervisor.has_network:
        return False
    return host.real_guests != (runs_on == "fake")


def for_real_guest(has_address: bool) -> RunsOn:
    return "networked" if has_address else "real"


def for_boot(reader: Reader, server: Server, has_data: bool | None = None) -> RunsOn:
    """Unless the caller knows whether the image has data, one that is deleted or has yet to arrive
    is taken for real wherever it may be."""
    if has_data is None:
        image, hosts = reader.get(Image, server.image_id), reader.query(Host)
        has_data = bool(image.location) if image else any(host.real_guests for host in hosts)
    return for_real_guest(server.address is not None) if has_data else ""


def for_move(server: Server, source: Host) -> RunsOn:
    """Only a host of the source's own kind can take its disk."""
    return for_real_guest(server.address is not None) if source.real_guests else "fake"
