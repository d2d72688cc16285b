"""Volumes as the disks of libvirt's domains. All calls block."""

from contextlib import suppress
from xml.etree import ElementTree

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.domains import Domains, VolumeDisk, volume_xml
from skerry.agent.libvirt.live.qemu import Monitor
from skerry.agent.libvirt.power import Key


def plug(domains: Domains, key: Key, disk: VolumeDisk, is_wanted: bool, is_moving: bool) -> bool:
    """Whether it needs no more. A guest that is off gets its disks when it starts."""
    domain = domains.own(*key)
    if domain is None or not (domain.isActive() or domain.hasManagedSaveImage()):
        return True
    held = _find(domain, disk)
    if not domain.isActive():
        return is_wanted == (held is not None)
    # A QEMU that has given its disks up for a live migration aborts if one is resized.
    if is_moving or Monitor(domains, key)("query-status")["status"].endswith("migrate"):
        return False
    if held is None:
        if is_wanted:
            domain.attachDevice(volume_xml(disk))
        return True
    if not is_wanted:
        with suppress(libvirt.libvirtError):  # It has been asked before, and has yet to obey.
            domain.detachDevice(ElementTree.tostring(held, "unicode"))
        return _find(domain, disk) is None
    return _reconnect(Monitor(domains, key), disk)


def _find(domain: libvirt.virDomain, disk: VolumeDisk) -> ElementTree.Element | None:
    xml = domain.XMLDesc() if domain.isActive() else domain.managedSaveGetXMLDesc()
    return ElementTree.fromstring(xml).find(f"devices/disk[serial='{disk.volume_id}']")


def _reconnect(qemu: Monitor, disk: VolumeDisk) -> bool:
    """QEMU finds a broken connection only by a request, and fails requests while it calls again.

    These reads spare the guest's own, whose failure would pause it. It returns whether the guest
    has the disk's size, which it cannot have until the connection is back.
    """
    disks = (each["inserted"] for each in qemu("query-block"))
    node = next(each for each in disks if each["file"].endswith(disk.socket.name))
    for _ in range(3):
        qemu("human-monitor-command", command_line=f'qemu-io {node["node-name"]} "read -q 0 512"')
    with suppress(GuestFailure):
        qemu("block_resize", node_name=node["node-name"], size=disk.size)
        return True
    return False
