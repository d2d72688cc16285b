"""Reading a machine's NUMA nodes, cores, huge pages and PCI functions from sysfs."""

import logging
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.models.layouts import Cell, Device, Layout, cpus_in
from skerry.runtime.errors import Invalid

SYSFS = Path("/sys")
_NETWORK_CLASS = "0x02"
_WITH_VIRTUAL_FUNCTIONS = 1

log = logging.getLogger(__name__)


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
    devices = (
        _device(sysfs, alias, address, settings.device_vlans.get(alias))
        for alias, addresses in settings.devices.items()
        for address in addresses
    )
    return Layout(tuple(cells), tuple(filter(None, devices)))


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


def _device(sysfs: Path, alias: str, address: str, vlan: int | None) -> Device | None:
    """The host must have let go of it already, or a slip could take the host's own NIC."""
    path = sysfs / "bus/pci/devices" / address
    if (path / "driver").resolve().name != "vfio-pci":
        raise Invalid(f"`devices` has {address}, which is absent or is not bound to vfio-pci.")
    if len(list(path.glob("iommu_group/devices/*"))) != 1:
        raise Invalid(f"`devices` has {address}, which is not alone in an IOMMU group.")
    is_nic = (path / "class").read_text().startswith(_NETWORK_CLASS)
    if is_nic and vlan is None:
        # Not a refusal to start: an agent of 0.8.0 cannot be given `device_vlans` beforehand.
        log.warning("the NIC %s is not offered, as `device_vlans` lacks %s", address, alias)
        return None
    if vlan:
        _require_confinable(path)
    cell = int((path / "numa_node").read_text())
    return Device(alias, address, None if cell < 0 else cell, vlan)


def _require_confinable(path: Path) -> None:
    """libvirt sets a function's VLAN and MAC address, but not whether it must keep to them."""
    parent = path / "physfn"
    links = [link.name for link in parent.glob("net/*")]
    numbers = [each.name[6:] for each in parent.glob("virtfn*") if each.resolve() == path.resolve()]
    if not (links and numbers):
        raise Invalid(f"`device_vlans` covers {path.name}, which is no NIC's virtual function.")
    if not _keeps_to_its_address(links[0], int(numbers[0])):
        raise Invalid(
            f"{path.name} could send from any address. Run `ip link set {links[0]} vf "
            f"{numbers[0]} spoofchk on trust off` at each boot."
        )


def _keeps_to_its_address(link: str, number: int) -> bool:
    def ask() -> bool:
        from pyroute2 import IPRoute  # Most agents are spared its memory.

        with IPRoute() as netlink:
            (found,) = netlink.link("get", ifname=link, ext_mask=_WITH_VIRTUAL_FUNCTIONS)
        return is_confined(found, number)

    with ThreadPoolExecutor(1) as thread:  # pyroute2 runs an event loop of its own.
        return thread.submit(ask).result()


def is_confined(link: Any, number: int) -> bool:
    """Takes netlink's account of a NIC. A setting that its driver lacks is there as -1."""
    listed = link.get_attr("IFLA_VFINFO_LIST")
    for function in listed.get_attrs("IFLA_VF_INFO") if listed else ():
        check, trust = function.get_attr("IFLA_VF_SPOOFCHK"), function.get_attr("IFLA_VF_TRUST")
        if check and check["vf"] == number:
            return bool(check["spoofchk"] == 1 and not (trust and trust["trust"] == 1))
    return False
