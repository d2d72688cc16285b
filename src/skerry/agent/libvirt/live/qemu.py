"""The steps of a live migration, as QEMU's own commands by way of libvirt. All calls block.

libvirt's migration would have one host call the other's daemon, which is as good as root there.
"""

import json
import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any
from xml.etree import ElementTree
from xml.etree.ElementTree import Element, SubElement

import libvirt
import libvirt_qemu

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.domains import Domains, VolumeDisk
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.live.protocol import SILENCE_S, Hardware
from skerry.agent.libvirt.power import Key
from skerry.models.hosts import Guest

# QEMU stops the guest once it expects to send the rest in this time.
LAST_PASS_MS = 100
LOOK_EVERY_S = 0.005
_ARGUMENTS = "{http://libvirt.org/schemas/domain/qemu/1.0}"
# Of the mirror jobs, their nodes and their sockets.
_MIRROR = "skerry-mirror-"
_ENDED = (None, "none", "completed", "failed", "cancelled")


class Monitor:
    def __init__(self, domains: Domains, key: Key) -> None:
        domain = domains.own(*key)
        if domain is None or not domain.isActive():
            raise GuestFailure("The guest does not run.", is_guests_fault=True)
        self.domain = domain

    def __call__(self, command: str, *files: socket.socket, **arguments: Any) -> Any:
        named = {name.replace("_", "-"): value for name, value in arguments.items()}
        sent = json.dumps({"execute": command, "arguments": named})
        if files:
            numbers = [file.fileno() for file in files]
            text, _ = libvirt_qemu.qemuMonitorCommandWithFiles(self.domain, sent, numbers, 0)
        else:
            text = libvirt_qemu.qemuMonitorCommand(self.domain, sent, 0)
        if "error" in (reply := json.loads(text)):
            raise GuestFailure(f"QEMU refuses {command}: {reply['error'].get('desc')}")
        return reply["return"]

    def give(self, name: str, file: socket.socket) -> dict[str, str]:
        self("getfd", file, fdname=name)
        return {"type": "fd", "str": name}

    def disks(self) -> list[str]:
        """The nodes of its own files that the guest can write, in the order of their devices."""
        found = sorted(self("query-block"), key=lambda disk: disk["qdev"])
        own = (disk["inserted"] for disk in found if not _is_volume(disk))
        return [node["node-name"] for node in own if not node["ro"]]

    def mirrors(self) -> list[Any]:
        return [job for job in self("query-jobs") if job["id"].startswith(_MIRROR)]

    def migration(self) -> str | None:
        status: str | None = (found := self("query-migrate")).get("status")
        if status in ("failed", "cancelled"):
            raise GuestFailure(f"QEMU gave the migration up: {found.get('error-desc', status)}")
        return status

    def end_mirrors(self) -> list[str]:
        """One that is ready leaves a whole copy. It returns the errors."""
        for job in self.mirrors():
            with suppress(GuestFailure):  # It has ended by itself.
                self("block-job-cancel", device=job["id"])
        deadline = time.monotonic() + SILENCE_S
        while any(job["status"] != "concluded" for job in self.mirrors()):
            if time.monotonic() > deadline:
                raise GuestFailure("The copy of the guest's disk does not end.")
            time.sleep(LOOK_EVERY_S)
        ended = self.mirrors()
        for job in ended:
            self("job-dismiss", id=job["id"])
        return [job["error"] for job in ended if "error" in job]

    def drop_mirrors(self) -> None:
        self.end_mirrors()
        for name in (node["node-name"] for node in self("query-named-block-nodes", flat=True)):
            if name.startswith(_MIRROR):
                self("blockdev-del", node_name=name)


def release(domains: Domains, key: Key) -> bool:
    """Resume a guest that only its volumes have paused. Returns whether it was one."""
    if not domains.has_qemu(*key):
        return False
    qemu = Monitor(domains, key)
    if is_held := qemu("query-status")["status"] == "io-error" and all(
        _is_volume(disk) or disk.get("io-status", "ok") == "ok" for disk in qemu("query-block")
    ):
        qemu("cont")
    return is_held


def _is_volume(disk: Any) -> bool:
    return bool(disk["inserted"]["file"].startswith("nbd"))


# At the source.


def hardware_of(domains: Domains, key: Key) -> Hardware:
    found = ElementTree.fromstring(Monitor(domains, key).domain.XMLDesc())
    slots = {
        name: int(address.get("slot", ""), 16)
        for name, device in _devices(found).items()
        for address in device.findall("address")
    }
    (system,) = found.findall("os/type")
    return Hardware(system.get("machine", ""), slots, _cpu_of(domains))


def mirror_disks(domains: Domains, key: Key, lanes: list[socket.socket]) -> None:
    qemu = Monitor(domains, key)
    for number, (node, lane) in enumerate(zip(qemu.disks(), lanes, strict=True)):
        name = f"{_MIRROR}{number}"
        server = qemu.give(name, lane)
        qemu("blockdev-add", driver="nbd", node_name=name, server=server, export=str(number))
        # The other host has the image, so only what the guest has written crosses.
        qemu(
            "blockdev-mirror", job_id=name, device=node, target=name, sync="top", auto_dismiss=False
        )


def are_mirrored(domains: Domains, key: Key) -> bool:
    release(domains, key)
    jobs = (qemu := Monitor(domains, key)).mirrors()
    if len(jobs) < len(qemu.disks()) or any(job["status"] == "concluded" for job in jobs):
        cause = next((job["error"] for job in jobs if "error" in job), "its copy has ended")
        raise GuestFailure(f"Cannot copy the disk: {cause}")
    return all(job["status"] == "ready" for job in jobs)


def send_memory(domains: Domains, key: Key, lane: socket.socket) -> None:
    qemu = Monitor(domains, key)
    _set_capabilities(qemu, True)
    qemu("migrate-set-parameters", downtime_limit=LAST_PASS_MS, max_bandwidth=1 << 40)
    qemu.give("skerry-memory", lane)
    if _misses_writes(domains):
        qemu("stop")
    qemu("migrate", uri="fd:skerry-memory")


def has_stopped(domains: Domains, key: Key) -> bool:
    """QEMU refuses to resume a guest that it has stopped for the last pass."""
    if Monitor(domains, key).migration() == "pre-switchover":
        return True
    if not _misses_writes(domains):
        with suppress(GuestFailure):
            release(domains, key)
    return False


def _misses_writes(domains: Domains) -> bool:
    """Then the guest must not run while it is sent (journal/bugs/emulated-guest-lost-memory.md)."""
    return domains.kind != "kvm" and domains.connection.getVersion() < 9_000_000


def send_the_rest(domains: Domains, key: Key) -> None:
    """The disks are whole and synced at the target before its QEMU has all of the memory."""
    qemu = Monitor(domains, key)
    errors = qemu.end_mirrors() if are_mirrored(domains, key) else ["it is behind"]
    if errors:
        raise GuestFailure(f"Cannot copy the disk: {' '.join(errors)}")
    qemu.drop_mirrors()
    qemu("migrate-continue", state="pre-switchover")


def is_sent(domains: Domains, key: Key) -> bool:
    """Then it has not run since its latest transfer ended."""
    qemu = Monitor(domains, key)
    return qemu.migration() == "completed" and qemu("query-status")["status"] == "postmigrate"


def call_back(domains: Domains, key: Key) -> None:
    """Undo whatever a transfer has done to a guest that is to run here."""
    if not domains.has_qemu(*key):
        return
    qemu, deadline = Monitor(domains, key), time.monotonic() + SILENCE_S
    while qemu("query-migrate").get("status") not in _ENDED and time.monotonic() < deadline:
        qemu("migrate_cancel")
        time.sleep(LOOK_EVERY_S)
    if qemu("query-status")["status"] in ("postmigrate", "paused"):
        qemu.domain.resume()
    qemu.drop_mirrors()
    _set_capabilities(qemu, False)


def _set_capabilities(qemu: Monitor, state: bool) -> None:
    """The first slows a guest that dirties its memory faster than that can be sent."""
    names = "auto-converge", "pause-before-switchover"
    qemu(
        "migrate-set-capabilities", capabilities=[{"capability": n, "state": state} for n in names]
    )


# At the target.


def check_cpu(domains: Domains, hardware: Hardware) -> None:
    if lacked := sorted(hardware.cpu - _cpu_of(domains)):
        cause = f"The other host's CPU lacks {', '.join(lacked[:5])}, which the guest may use."
        raise GuestFailure(cause, is_guests_fault=True)


def await_guest(
    domains: Domains,
    host: str,
    guest: Guest,
    files: GuestFiles,
    volumes: Sequence[VolumeDisk],
    hardware: Hardware,
    sockets: tuple[socket.socket, socket.socket],
) -> None:
    """This host writes the domain itself. The sockets are the memory's, and the disks' listener."""
    if domains.own(host, guest.server_id) is None and domains.find(guest.server_id):
        raise GuestFailure("A domain that is not this host's has the server's id.")
    xml = ElementTree.fromstring(domains.guest_xml(host, guest, files, volumes))
    if (devices := _devices(xml)).keys() != hardware.slots.keys():
        cause = "The guest has other NICs or disks than its server. Reboot it first."
        raise GuestFailure(cause, is_guests_fault=True)
    for name, device in devices.items():
        SubElement(device, "address", type="pci", bus="0", slot=str(hardware.slots[name]))
    xml.findall("os/type")[0].set("machine", hardware.machine)
    if (arguments := xml.find(f"{_ARGUMENTS}commandline")) is None:
        arguments = SubElement(xml, f"{_ARGUMENTS}commandline")
    for word in ("-incoming", "defer"):
        SubElement(arguments, f"{_ARGUMENTS}arg", value=word)
    domain = domains.connection.defineXML(ElementTree.tostring(xml, "unicode"))
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    domains.confine(host, guest)
    qemu, (memory, listener) = Monitor(domains, (host, guest.server_id)), sockets
    qemu.give("skerry-disks", listener)
    qemu("nbd-server-start", addr={"type": "fd", "data": {"str": "skerry-disks"}})
    for number, node in enumerate(qemu.disks()):
        export = {"id": f"{_MIRROR}{number}", "name": str(number), "node_name": node}
        qemu("block-export-add", type="nbd", writable=True, **export)
    qemu.give("skerry-memory", memory)
    qemu("migrate-incoming", uri="fd:skerry-memory")


def require_loading(domains: Domains, key: Key) -> None:
    """QEMU ends if it cannot load what it is sent."""
    if not domains.has_qemu(*key):
        raise GuestFailure("The QEMU that was to take the guest has ended.")


def has_arrived(domains: Domains, key: Key) -> bool:
    if has_all := (qemu := Monitor(domains, key)).migration() == "completed":
        qemu("nbd-server-stop")
    return has_all


def _devices(domain: Element) -> dict[str, Element]:
    """Those whose slots libvirt chooses, which depends on what else it had at the time."""
    found = {kind: each for kind in ("video", "rng") for each in domain.findall(f"devices/{kind}")}
    for kind, part, name in (("disk", "target", "dev"), ("interface", "mac", "address")):
        for device in domain.findall(f"devices/{kind}"):
            found[f"{kind} {device.findall(part)[0].get(name)}"] = device
    return found


def _cpu_of(domains: Domains) -> frozenset[str]:
    """A guest gets all that its host has, so it can go only to one with as much."""
    connection = domains.connection
    offered = ElementTree.fromstring(
        connection.getDomainCapabilities(None, "x86_64", "pc", domains.kind)
    )
    (model,) = offered.findall("cpu/mode[@name='host-model']")
    model.tag, model.attrib = "cpu", {}
    flags = libvirt.VIR_CONNECT_BASELINE_CPU_EXPAND_FEATURES
    cpus = [ElementTree.tostring(model, "unicode")]
    whole = ElementTree.fromstring(
        connection.baselineHypervisorCPU(None, "x86_64", "pc", domains.kind, cpus, flags)
    )
    features = (each.get("name", "") for each in whole.findall("feature[@policy='require']"))
    return frozenset({domains.kind, model.findtext("vendor", ""), *features})
