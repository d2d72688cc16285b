"""Guests as libvirt's domains. All calls block.

A domain is a host's only if its metadata names that host. No call here acts on any other, and
none is set to start by itself. A guest never runs while its memory is saved, as that memory
would not match its disk afterwards.
"""

import contextlib
import os
import time
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import starmap
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree
from xml.sax.saxutils import quoteattr

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.guard.protocol import tap_of
from skerry.agent.libvirt import users
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.libvirt.tuning import shared_cpus, tuned
from skerry.models.filters import port_key
from skerry.models.hosts import Guest
from skerry.models.layouts import Layout
from skerry.models.servers import Power, Shape
from skerry.runtime.socket_paths import short_path

NAMESPACE = "urn:skerry:guest"
PROBE_LOOKS, PROBE_LOOK_EVERY_S = 100, 0.05

# As `GuestOptions.ports` has them.
StoredPorts = tuple[tuple[str, str], ...]
# A boot sector. A broken KVM may run the BIOS, and fail only in protected mode.
PROBE = bytes.fromhex(
    "fa 31c0 8ed8"  # cli; xor ax, ax; mov ds, ax
    "0f0116277c"  # lgdt [0x7c27]
    "0f20c0 0c01 0f22c0"  # set the protection bit of cr0
    "ea177c0800"  # jmp 8:0x7c17
    "9c 0e 681f7c0000 cf"  # return from a pretended interrupt, to 0x7c1f
    "66baf803 b021 ee f4"  # write "!" to the serial port; hlt
    "0f00 277c0000 0000"  # the table's limit and address, in its unused first entry
    "ffff0000009acf00"  # a flat 32-bit code segment
).ljust(510, b"\0") + bytes.fromhex("55aa")

# A session's client would otherwise start a daemon of its own, which would end with the agent.
os.environ["LIBVIRT_AUTOSTART"] = "0"
# Every error is raised too, so libvirt need not print it.
libvirt.registerErrorHandler(lambda *_: None, None)


class VolumeDisk(NamedTuple):
    volume_id: str
    server_id: str
    device: str
    # Its front's.
    socket: Path
    size: int


class Domains:
    def __init__(self, settings: LibvirtSettings) -> None:
        self._settings = settings
        self.kind, self.layout = "qemu", Layout(())

    @cached_property
    def connection(self) -> libvirt.virConnect:
        return self._open("session")  # A system daemon answers to this name too.

    def has_users(self) -> bool:
        """Whether it can run each QEMU as another user, which only a system daemon can."""
        try:
            self._open("system").close()
        except libvirt.libvirtError:
            self.ping()
            return False
        return True

    def _open(self, kind: str) -> libvirt.virConnect:
        with short_path(self._settings.socket) as socket:
            return libvirt.open(f"qemu+unix:///{kind}?socket={socket}")

    def ping(self) -> None:
        self.connection.getLibVersion()

    def is_connected(self) -> bool:
        try:
            self.ping()
        except libvirt.libvirtError:
            return False
        return True

    def can_run(self, kind: str, scratch: Path) -> bool:
        """Whether a tiny guest of that kind, "kvm" or "qemu", runs to its end."""
        connection, disk, log = self.connection, scratch / "probe.raw", scratch / "probe.log"
        disk.write_bytes(PROBE.ljust(1 << 20, b"\0"))
        log.write_bytes(b"")
        name = f"<name>skerry-probe-{os.getpid()}</name>"
        xml = _domain_xml(kind, name, 1, 32, _disk_xml(disk, "raw", "vda") + _serial_xml(log))
        if self.has_users():
            xml = _as_user(xml, users.admit_probe(disk))
        with contextlib.suppress(libvirt.libvirtError):
            probe = connection.createXML(xml, libvirt.VIR_DOMAIN_START_AUTODESTROY)
            try:
                for _ in range(PROBE_LOOKS):
                    if log.read_bytes() or probe.state()[0] != libvirt.VIR_DOMAIN_RUNNING:
                        break
                    time.sleep(PROBE_LOOK_EVERY_S)
            finally:
                probe.destroy()
        return log.read_bytes() == b"!"

    def power(self, host: str, server_id: str) -> Power | None:
        """None if it is off and libvirt knows no reason, as after the machine has restarted."""
        domain = self.own(host, server_id)
        if domain is None:
            return "stopped"
        state, reason = domain.state()
        if state == libvirt.VIR_DOMAIN_SHUTOFF:
            if domain.hasManagedSaveImage():
                return "suspended"
            return None if reason == libvirt.VIR_DOMAIN_SHUTOFF_UNKNOWN else "stopped"
        if state == libvirt.VIR_DOMAIN_PMSUSPENDED:
            return "suspended"
        if state == libvirt.VIR_DOMAIN_PAUSED and reason != libvirt.VIR_DOMAIN_PAUSED_SHUTTING_DOWN:
            return "paused"
        _drop_saved_memory(domain)
        return "running"

    def size(self, host: str, server_id: str) -> Shape | None:
        """Its CPUs and memory. None if it is off, as its next start defines it anew."""
        domain = self.own(host, server_id)
        if domain is None or _is_off(domain):
            return None
        found = ElementTree.fromstring(domain.XMLDesc())
        return Shape(int(found.findtext("vcpu", "")), int(found.findtext("memory", "")) >> 10)

    def disk_names(self, host: str, server_id: str) -> set[str]:
        if (domain := self.own(host, server_id)) is None:
            return set()
        sources = ElementTree.fromstring(domain.XMLDesc()).findall("devices/disk/source")
        return {Path(source.get("file", "")).name for source in sources}

    def has_qemu(self, host: str, server_id: str) -> bool:
        domain = self.own(host, server_id)
        return domain is not None and bool(domain.isActive())

    def with_qemu(self, host: str) -> list[str]:
        active = self.connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_ACTIVE)
        server_ids = []
        for domain in active:
            # Someone else's may end at any time.
            with contextlib.suppress(libvirt.libvirtError):
                if self.own(host, domain.UUIDString()):
                    server_ids.append(domain.UUIDString())
        return server_ids

    def is_running(self, host: str, server_id: str) -> bool:
        domain = self.own(host, server_id)
        return domain is not None and domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING

    def confine(self, host: str, guest: Guest) -> None:
        """It may have been started, or saved, before some of the host's CPUs were dedicated."""
        domain, shared = self.own(host, guest.server_id), shared_cpus(self.layout)
        if shared and domain is not None and domain.isActive():
            mask = tuple(cpu in shared for cpu in range(max(shared) + 1))
            domain.pinEmulator(mask, libvirt.VIR_DOMAIN_AFFECT_LIVE)
            for vcpu, own in enumerate(
                () if guest.pins and guest.pins.cpus else domain.vcpuPinInfo()
            ):
                if any(may_run and cpu not in shared for cpu, may_run in enumerate(own)):
                    domain.pinVcpuFlags(vcpu, mask, libvirt.VIR_DOMAIN_AFFECT_LIVE)

    def press_power_button(self, host: str, server_id: str) -> None:
        if domain := self.own(host, server_id):
            with contextlib.suppress(libvirt.libvirtError):
                domain.shutdown()

    def cut_power(self, host: str, server_id: str) -> None:
        if domain := self.own(host, server_id):
            _destroy(domain)
            _drop_saved_memory(domain)

    def set_power(
        self,
        host: str,
        guest: Guest,
        files: GuestFiles,
        before_running: Callable[[], None],
        volumes: Sequence[VolumeDisk] = (),
    ) -> None:
        """A guest that is off takes its shape from `guest`. `before_running` may refuse."""
        domain = self.own(host, guest.server_id)
        if domain is None and self.find(guest.server_id):
            raise GuestFailure("A domain that is not this host's has the server's id.")
        # A stop defines nothing anew, so that it needs no room on the daemon's disk.
        if domain is None or (_is_off(domain) and guest.power != "stopped"):
            domain = self.connection.defineXML(self.guest_xml(host, guest, files, volumes))
        if guest.power == "stopped":
            self.cut_power(host, guest.server_id)
        elif self.power(host, guest.server_id) != guest.power:
            if files.is_going_back:
                raise GuestFailure("The disk's revert is half done. A hard reboot finishes it.")
            if not domain.isActive():
                domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
                self.confine(host, guest)
            _drop_saved_memory(domain)
            if domain.state()[0] == libvirt.VIR_DOMAIN_PMSUSPENDED:
                before_running()
                domain.pMWakeup()
            if guest.power != "running":
                # Or a daemon that died while it saved the guest would let it run on.
                domain.suspend()
            elif domain.state()[0] == libvirt.VIR_DOMAIN_PAUSED:
                before_running()
                domain.resume()
                for disk in volumes:  # It may have grown while the guest's memory was saved.
                    with contextlib.suppress(libvirt.libvirtError):
                        domain.blockResize(disk.device, disk.size >> 10)
            if guest.power == "suspended":
                domain.managedSave()

    def remove(self, host: str, server_id: str) -> None:
        """libvirt may still be starting it for an agent that was killed, so this looks again."""
        while domain := self.own(host, server_id):
            _destroy(domain)
            if self.find(server_id) and domain.isPersistent():
                domain.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_MANAGED_SAVE)

    def saved_taps(self, host: str, server_id: str) -> frozenset[str]:
        """Those of the NICs that it had when its memory was saved, if it was."""
        domain = self.own(host, server_id)
        if domain is None or domain.isActive() or not domain.hasManagedSaveImage():
            return frozenset()
        # Saved memory that cannot be read is for its start to deal with.
        with contextlib.suppress(libvirt.libvirtError):
            saved = ElementTree.fromstring(domain.managedSaveGetXMLDesc())
            targets = saved.findall("devices/interface/target[@managed='no']")
            return frozenset(target.get("dev", "") for target in targets)
        return frozenset()

    def replug(self, host: str, server_id: str, ports: StoredPorts) -> bool:
        """Whether it needs no more. One that is off gets its NICs when it starts."""
        domain = self.own(host, server_id)
        if domain is None or not domain.isActive():
            return True
        nics = ElementTree.fromstring(domain.XMLDesc()).findall("devices/interface")
        held = {target.get("dev", ""): nic for nic in nics for target in nic.findall("target")}
        wanted = _by_tap(server_id, ports)
        spare = held.keys() - wanted.keys() - {tap_of(server_id)}
        for tap in spare:
            # A guest may ignore this for ever. The guard has closed that tap already.
            with contextlib.suppress(libvirt.libvirtError):
                domain.detachDevice(ElementTree.tostring(held[tap], "unicode"))
        for tap in (tap for tap in wanted if tap not in held):
            domain.attachDevice(_nic_xml(tap, wanted[tap]))
        return not spare

    def find(self, server_id: str) -> libvirt.virDomain | None:
        try:
            return self.connection.lookupByUUIDString(server_id)
        except libvirt.libvirtError as error:
            if error.get_error_code() != libvirt.VIR_ERR_NO_DOMAIN:
                raise
        return None

    def own(self, host: str, server_id: str) -> libvirt.virDomain | None:
        domain = self.find(server_id)
        if domain is None:
            return None
        mark = ElementTree.fromstring(domain.XMLDesc()).find(f"metadata/{{{NAMESPACE}}}guest")
        return domain if mark is not None and mark.get("host") == host else None

    def guest_xml(
        self, host: str, guest: Guest, files: GuestFiles, volumes: Sequence[VolumeDisk]
    ) -> str:
        identity = f"""
            <name>skerry-{guest.server_id}</name>
            <uuid>{guest.server_id}</uuid>
            <metadata><s:guest xmlns:s="{NAMESPACE}" host={quoteattr(host)}/></metadata>"""
        devices = _disk_xml(files.disk, "qcow2", "vda") if guest.image_id else ""
        devices += "".join(map(volume_xml, volumes))
        devices += _disk_xml(files.config_drive, "raw", "vdb", "<readonly/>")
        for disk, device in zip(files.more_disks(), ("vdc", "vdd"), strict=False):
            devices += _disk_xml(disk, "qcow2", device)
        macs = {tap_of(guest.server_id): guest.mac} if guest.mac else {}
        macs |= _by_tap(guest.server_id, guest.options.ports if guest.options else ())
        if self._settings.bridge:
            devices += "".join(starmap(_nic_xml, macs.items()))
        elif self._settings.unplugged and macs:
            # libvirt has no kind of interface that leads nowhere.
            arguments = "".join(
                f'<q:arg value="-device"/><q:arg value="virtio-net-pci,mac={mac},addr={slot:#x}"/>'
                for slot, mac in enumerate(macs.values(), 0x10)
            )
            identity += f"""
                <q:commandline xmlns:q="http://libvirt.org/schemas/domain/qemu/1.0">
                  {arguments}
                </q:commandline>"""
        # Nobody sees it, but GRUB in Debian's images hangs without one.
        devices += '<video><model type="vga"/></video>'
        shape = guest.shape
        devices += _serial_xml(files.console_log)
        xml = _domain_xml(self.kind, identity, shape.vcpus, shape.ram_mb, devices)
        will_run = guest.power != "stopped"
        xml = tuned(xml, guest, self.layout) if will_run else xml
        return _as_user(xml, users.admit(files)) if will_run and self.has_users() else xml


def _is_off(domain: libvirt.virDomain) -> bool:
    return not (domain.isActive() or domain.hasManagedSaveImage())


def _destroy(domain: libvirt.virDomain) -> None:
    try:
        domain.destroy()
    except libvirt.libvirtError as error:
        # Which is how libvirt says that it was off already.
        if error.get_error_code() != libvirt.VIR_ERR_OPERATION_INVALID:
            raise


def _drop_saved_memory(domain: libvirt.virDomain) -> None:
    if domain.hasManagedSaveImage():
        domain.managedSaveRemove()


def _as_user(xml: str, user: int) -> str:
    domain, add = ElementTree.fromstring(xml), ElementTree.SubElement
    label = add(domain, "seclabel", type="static", model="dac", relabel="yes")
    add(label, "label").text = f"+{user}:+{user}"
    # Or libvirt would take a disk from the agent, and its image from other guests.
    for source in domain.findall("devices/*/source[@file]"):
        add(source, "seclabel", model="dac", relabel="no")
    return ElementTree.tostring(domain, "unicode")


def _by_tap(server_id: str, ports: StoredPorts) -> dict[str, str]:
    return {tap_of(port_key(server_id, port_id)): mac for port_id, mac in ports}


def _nic_xml(tap: str, mac: str) -> str:
    return f"""
        <interface type="ethernet">
          <target dev="{tap}" managed="no"/>
          <mac address={quoteattr(mac)}/>
          <rom enabled="no"/>
          <model type="virtio"/>
        </interface>"""


def _serial_xml(log: Path) -> str:
    return f'<serial type="pty"><log file={quoteattr(str(log))} append="on"/></serial>'


def _disk_xml(path: Path, disk_format: str, device: str, more: str = "") -> str:
    return f"""
        <disk type="file" device="disk">
          <driver name="qemu" type="{disk_format}"/>
          <source file={quoteattr(str(path))}/>
          <target dev="{device}" bus="virtio"/>{more}
        </disk>"""


def volume_xml(disk: VolumeDisk) -> str:
    """An error pauses the guest, and its request is sent again when it is resumed."""
    return f"""
        <disk type="network" device="disk">
          <driver name="qemu" type="raw" cache="writethrough"
                  error_policy="stop" rerror_policy="stop"/>
          <source protocol="nbd" name="{disk.server_id}">
            <host transport="unix" socket={quoteattr(str(disk.socket))}/>
          </source>
          <target dev={quoteattr(disk.device)} bus="virtio"/>
          <serial>{disk.volume_id}</serial>
        </disk>"""


def _domain_xml(kind: str, identity: str, vcpus: int, ram_mb: int, devices: str) -> str:
    return f"""
        <domain type="{kind}">{identity}
          <vcpu>{vcpus}</vcpu>
          <memory unit="MiB">{ram_mb}</memory>
          <cpu mode="maximum"/>
          <os><type arch="x86_64" machine="pc">hvm</type></os>
          <features><acpi/><apic/></features>
          <on_crash>destroy</on_crash>
          <devices>{devices}
            <rng model="virtio"><backend model="random">/dev/urandom</backend></rng>
            <panic model="isa"/>
            <controller type="usb" model="none"/>
            <memballoon model="none"/>
          </devices>
        </domain>"""
