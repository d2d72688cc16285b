"""Which kind of host a guest needs.

No real host is sent what it cannot boot. No real disk, and no image with a location, may meet the
fake driver. An image that the fleet keeps does so only at a site with no real host.
"""

from collections.abc import Iterable
from typing import Literal

from skerry.compute.attachments.pins.wishes import SPECS
from skerry.mapper import Reader
from skerry.models.directory import Image
from skerry.models.hosts import Host
from skerry.models.servers import Server, ServerFlavor

# The empty one is for an image with no location, which only the fake driver can pretend to boot.
RunsOn = Literal["", "fake", "real", "networked"]

DESCRIPTIONS: dict[RunsOn, str] = {
    "": "the fake driver, which alone takes an image with no data and no location",
    "fake": "the fake driver",
    "real": "the libvirt driver",
    "networked": "the libvirt driver and a `bridge` that it can filter",
}
# Extra specs that would tune a guest or limit it.
_TUNING_SPECS = ("hw:", "hw_", "quota:")


def beyond_libvirt(specs: Iterable[str], rxtx_factor: float) -> list[str]:
    """What the libvirt driver cannot honour of a flavor."""
    lacking = [key for key in specs if key.startswith(_TUNING_SPECS) and not SPECS.fullmatch(key)]
    return lacking + ["rxtx_factor"] * (rxtx_factor != 1)


def unreal_parts(flavor: ServerFlavor) -> list[str]:
    return beyond_libvirt(flavor.extra_specs, flavor.rxtx_factor or 1)


def needs_new_agent(flavor: ServerFlavor) -> bool:
    """A real host's agent of 0.6.0, which reports no layout, would refuse it."""
    specs = flavor.extra_specs
    return bool(
        flavor.ephemeral_gb or flavor.swap_mb or (specs and any(map(SPECS.fullmatch, specs)))
    )


def can_run(host: Host, runs_on: RunsOn) -> bool:
    if runs_on == "networked" and host.hypervisor and not host.hypervisor.has_network:
        return False
    if runs_on == "networked" and host.filter_trouble:
        return False
    return host.real_guests != (runs_on in ("", "fake"))


def for_real_guest(has_address: bool) -> RunsOn:
    return "networked" if has_address else "real"


def has_real_hosts(reader: Reader) -> bool:
    return any(host.real_guests for host in reader.query(Host))


def for_boot(reader: Reader, server: Server, has_data: bool | None = None) -> RunsOn:
    """Unless the caller knows whether the image has data, one that is deleted or has yet to arrive
    is taken for real wherever it may be."""
    if has_data is None:
        image = reader.get(Image, server.image_id)
        has_data = bool(image.location) if image and not image.file else has_real_hosts(reader)
    return for_real_guest(server.has_nic) if has_data else ""


def for_move(server: Server, source: Host) -> RunsOn:
    """Only a host of the source's own kind can take its disk."""
    return for_real_guest(server.has_nic) if source.real_guests else "fake"
