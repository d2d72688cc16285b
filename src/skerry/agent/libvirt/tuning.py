"""Putting a guest's pins and CPU topology into its domain's XML, by libvirt's formatdomain page."""

import hashlib
from collections.abc import Iterable
from xml.etree import ElementTree
from xml.etree.ElementTree import Element, SubElement

from skerry.agent.driver import GuestFailure
from skerry.compute.attachments.pins.wishes import topology_of
from skerry.models.hosts import Guest
from skerry.models.layouts import CellPins, Layout


def shared_cpus(layout: Layout) -> list[int]:
    """Those that ordinary guests are confined to. Empty if they may use all."""
    is_divided = any(cell.cores for cell in layout.cells)
    return [cpu for cell in layout.cells for cpu in cell.shared_cpus] if is_divided else []


def tuned(xml: str, guest: Guest, layout: Layout) -> str:
    domain = ElementTree.fromstring(xml)
    (cpu,), (vcpu,) = domain.findall("cpu"), domain.findall("vcpu")
    if shared := shared_cpus(layout):
        vcpu.set("cpuset", _listed(shared))  # It holds for QEMU's own threads too.
    specs = dict(guest.options.extra_specs) if guest.options else {}
    if counts := topology_of(specs, guest.shape.vcpus):
        sockets, cores, threads = map(str, counts)
        SubElement(cpu, "topology", sockets=sockets, cores=cores, threads=threads)
    if guest.pins and guest.pins.cells:
        _add_cells(domain, SubElement(cpu, "numa"), guest.pins.cells, layout)
    vlans = {device.address: device.vlan for device in layout.devices}
    for address in guest.pins.devices if guest.pins else ():
        if address not in vlans:
            raise GuestFailure(f"The host no longer offers the device {address}.")
        (devices,) = domain.findall("devices")
        _add_device(devices, guest.server_id, address, vlans[address])
    return ElementTree.tostring(domain, "unicode")


def _add_device(devices: Element, server_id: str, address: str, vlan: int | None) -> None:
    numbers = (f"0x{part}" for part in address.replace(".", ":").split(":"))
    place = dict(zip(("domain", "bus", "slot", "function"), numbers, strict=True))
    if vlan:
        device = SubElement(devices, "interface", type="hostdev", managed="no")
        # The domain is defined afresh at each start, and libvirt would choose another each time.
        own = hashlib.sha256(f"{server_id} {address}".encode()).digest()[:5]
        SubElement(device, "mac", address=f"02:{own.hex(':')}")
        SubElement(SubElement(device, "vlan"), "tag", id=str(vlan))
        place["type"] = "pci"
    else:
        device = SubElement(devices, "hostdev", mode="subsystem", type="pci", managed="no")
    SubElement(SubElement(device, "source"), "address", place)


def _add_cells(domain: Element, numa: Element, cells: Iterable[CellPins], layout: Layout) -> None:
    cpus, memory = SubElement(domain, "cputune"), SubElement(domain, "numatune")
    shared, pages = {cell.number: cell.shared_cpus for cell in layout.cells}, Element("hugepages")
    for index, cell in enumerate(cells):
        number, size = str(index), str(cell.ram_mb)
        SubElement(numa, "cell", id=number, cpus=_listed(cell.vcpus), memory=size, unit="MiB")
        SubElement(memory, "memnode", cellid=number, mode="strict", nodeset=str(cell.host_cell))
        for place, vcpu in enumerate(cell.vcpus):
            own = cell.cpus[place : place + 1] or shared.get(cell.host_cell, ())
            SubElement(cpus, "vcpupin", vcpu=str(vcpu), cpuset=_listed(own))
        if cell.page_kb:
            SubElement(pages, "page", size=str(cell.page_kb), unit="KiB", nodeset=number)
    if len(pages):
        SubElement(domain, "memoryBacking").append(pages)


def _listed(cpus: Iterable[int]) -> str:
    return ",".join(map(str, cpus))
