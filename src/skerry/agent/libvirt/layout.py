"""Reading a machine's NUMA nodes, cores, huge pages and PCI functions from sysfs."""

import re
from pathlib import Path

from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.models.layouts import Cell, Device, Layout, cpus_in
from skerry.runtime.errors import Invalid

SYSFS = Path("/sys")


def read_layout(settings: LibvirtSettings, sysfs: Path = SYSFS) -> Layout:
    """A kernel without NUMA has no cells, and so takes no guest that asks for one."""
    dedicated, system = set(cpus_in(settings.dedicated_cpus)), sysfs / "devices/system"
    nodes = {int(path.name[4:]): path for path in system.glob("node/node[0-9]*")}
    cells = []
    for number, node in sorted(nodes.items()):
        cpus = cpus_in((node / "cpulist").read_text())
        cores = tuple(sorted({_core_of(system, cpu, dedicated) for cpu in dedicated & set(cpus)}))
        shared, huge_mb = tuple(cpu for cpu in cpus if cpu not in dedicated), _huge_mb(node)
        total_kb = int(re.findall(r"MemTotal: +(\d+)", (node / "meminfo").read_text())[0])
        ram_mb = (total_kb >> 10) - sum(mb for _, mb in huge_mb)
        cells.append(Cell(number, ram_mb, cores, shared, huge_mb if settings.huge_pages else ()))
    if lacking := dedicated.difference(*(core for cell in cells for core in cell.cores)):
        raise Invalid(f"`dedicated_cpus` has CPU {min(lacking)}, which this machine lacks.")
    if dedicated and not any(cell.shared_cpus for cell in cells):
        raise Invalid("`dedicated_cpus` must leave a core for the host and for QEMU's own threads.")
    named = settings.devices.items()
    devices = [
        _device(sysfs, alias, address) for alias, addresses in named for address in addresses
    ]
    return Layout(tuple(cells), tuple(devices))


def _core_of(system: Path, cpu: int, dedicated: set[int]) -> tuple[int, ...]:
    core = cpus_in((system / f"cpu/cpu{cpu}/topology/thread_siblings_list").read_text())
    if shared := set(core) - dedicated:
        raise Invalid(f"`dedicated_cpus` has CPU {cpu}, but not {min(shared)} of the same core.")
    return core


def _huge_mb(node: Path) -> tuple[tuple[int, int], ...]:
    counts = {
        int(pool.name.removeprefix("hugepages-").removesuffix("kB")): pool / "nr_hugepages"
        for pool in node.glob("hugepages/hugepages-*kB")
    }
    sizes = ((kb, kb * int(count.read_text()) >> 10) for kb, count in sorted(counts.items()))
    return tuple((kb, mb) for kb, mb in sizes if mb)


def _device(sysfs: Path, alias: str, address: str) -> Device:
    """The host must have let go of it already, or a slip could take the host's own NIC."""
    path = sysfs / "bus/pci/devices" / address
    if (path / "driver").resolve().name != "vfio-pci":
        raise Invalid(f"`devices` has {address}, which is absent or is not bound to vfio-pci.")
    if len(list(path.glob("iommu_group/devices/*"))) != 1:
        raise Invalid(f"`devices` has {address}, which is not alone in an IOMMU group.")
    cell = int((path / "numa_node").read_text())
    return Device(alias, address, None if cell < 0 else cell)
