"""Flavors that pin, and a count of what is pinned that shares no code with the site's."""

from collections import Counter

from simulation.fleet.client import COMPUTE, Client
from simulation.fleet.fleet import DISK_GB_PER_CORE, RAM_MB_PER_CORE
from skerry.models.layouts import Layout, Pins

DEDICATED = {"hw:cpu_policy": "dedicated"}


def add_flavor(admin: Client, name: str, cores: int, specs: dict[str, str], ram_mb: int = 0) -> str:
    """By default it has the size of the plain flavor with that many cores."""
    sizes = {"ram": ram_mb or cores * RAM_MB_PER_CORE, "disk": cores * DISK_GB_PER_CORE}
    flavor = {"id": name, "name": name, "vcpus": cores, **sizes}
    admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    admin.post(f"{COMPUTE}/flavors/{name}/os-extra_specs", {"extra_specs": specs}).expect(200)
    admin.fleet.world.run_for(1)  # For every site to have its specs.
    return name


def booked_twice(layout: Layout, all_pins: list[Pins]) -> Counter[object]:
    """At a site that overcommits no CPUs."""
    held = Counter[object]()
    for pins in all_pins:
        held.update(pins.devices)
        for cell in pins.cells:
            held.update(cell.cpus + cell.idle_cpus)
            held[cell.host_cell, cell.page_kb] += cell.ram_mb
            held[cell.host_cell, "CPUs"] += len(cell.vcpus + cell.idle_cpus)
    held.subtract(device.address for device in layout.devices)
    for there in layout.cells:
        held.subtract(cpu for core in there.cores for cpu in core)
        held.subtract({(there.number, kb): mb for kb, mb in ((0, there.ram_mb), *there.huge_mb)})
        held[there.number, "CPUs"] -= len(set(there.shared_cpus).union(*there.cores))
    return +held
