"""What a host can dedicate, how a real guest is given it, and a guest's further disks."""

import os
import shutil
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest
from msgspec.structs import replace
from pyroute2.netlink.rtnl.ifinfmsg import ifinfmsg

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import layout as layouts
from skerry.agent.libvirt.layout import is_confined, read_layout
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.libvirt.tuning import tuned
from skerry.compute.attachments.pins.fitting import fit
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.models.hosts import Guest, GuestOptions, Host, Ratios
from skerry.models.layouts import Cell, CellPins, Device, Layout, Pins, cpus_in
from skerry.models.servers import ServerFlavor, Shape
from skerry.runtime.errors import Invalid
from tests.agent.machines import qemus

FUNCTION = "0000:3b:02.1"
SETTINGS = LibvirtSettings(
    socket=Path("unused"), dedicated_cpus="1,3,5,7", huge_pages=True, devices={"vf": (FUNCTION,)}
)
DISKS = """#!/bin/sh
for disk in vdc vdd; do
    label=$(dd if=/dev/$disk bs=1k skip=1 count=1 | strings | egrep -o 'ephemeral0|swap')
    echo "$disk: $(cat /sys/block/$disk/size) $label"
done
printf '%s[%s]\\n' kept "$(dd if=/dev/vdc count=1 2>/dev/null | tr -d '\\0')"
printf note | dd of=/dev/vdc conv=fsync 2>/dev/null
printf '%s-%s\\n' all written
"""


@pytest.fixture
def sysfs(tmp_path):
    """Two NUMA nodes, each with two cores of two threads, 4 GB, and a quarter of that in pages."""
    files = {
        f"bus/pci/devices/{FUNCTION}/{name}": "1" for name in ("numa_node", "iommu_group/devices/a")
    }
    files[f"bus/pci/devices/{FUNCTION}/class"] = "0x030200"
    for node, cpus in enumerate(("0-1,4-5", "2-3,6-7")):
        at = f"devices/system/node/node{node}"
        files |= {f"{at}/cpulist": cpus, f"{at}/meminfo": f"Node {node} MemTotal:  {4 << 20} kB"}
        files[f"{at}/hugepages/hugepages-2048kB/nr_hugepages"] = "512"
        files[f"{at}/hugepages/hugepages-1048576kB/nr_hugepages"] = "0"
    for cpu in range(8):
        files[f"devices/system/cpu/cpu{cpu}/topology/thread_siblings_list"] = f"{cpu},{cpu ^ 4}"
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    (tmp_path / f"bus/pci/devices/{FUNCTION}/driver").symlink_to("../../drivers/vfio-pci")
    return tmp_path


def pins_for(layout, vcpus, ram_mb, specs):
    return fit(layout, [], wish_of(ServerFlavor("f", "f", vcpus, ram_mb, 1, extra_specs=specs)))


def test_a_layout_is_what_the_settings_name_of_the_machine(sysfs):
    cells = (
        Cell(n, 3072, ((2 * n + 1, 2 * n + 5),), (2 * n, 2 * n + 4), ((2048, 1024),))
        for n in (0, 1)
    )
    assert read_layout(SETTINGS, sysfs) == Layout(tuple(cells), (Device("vf", FUNCTION, 1),))
    assert read_layout(LibvirtSettings(socket=Path("unused")), sysfs).size == Shape()


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"dedicated_cpus": "1"}, "not 5 of the same core"),
        ({"dedicated_cpus": "8"}, "lacks"),
        ({"dedicated_cpus": "0-7"}, "must leave a core"),
        ({"devices": {"nic": ("0000:00:01.0",)}}, "vfio-pci"),
    ],
)
def test_settings_that_the_machine_cannot_meet_are_refused(sysfs, changes, cause):
    with pytest.raises(Invalid, match=cause):
        read_layout(replace(SETTINGS, **changes), sysfs)


def test_only_what_ordinary_guests_share_is_overcommitted():
    host = Host(name="h", site="s", number=1, physical=Shape(8, 8192, 9), capacity=Shape())
    host = replace(host, withheld=Shape(4, 2048), pinned=Shape(2, 1024))
    assert host.capacity_at(Ratios(4, 2)) == Shape(4 * 4 + 2, 2 * 6144 + 1024, 9)


def test_a_domain_has_all_of_its_guests_pins_by_libvirts_schema(sysfs):
    specs = {"hw:cpu_policy": "dedicated", "hw:numa_nodes": "2", "hw:mem_page_size": "large"}
    specs |= {"pci_passthrough:alias": "vf:1", "hw:cpu_threads": "2"}
    layout, options = read_layout(SETTINGS, sysfs), GuestOptions(extra_specs=tuple(specs.items()))
    guest = Guest("id", "p", 1, "running", Shape(4, 512, 1), "i", None, "", options=options)
    plain = """<domain type="kvm"><name>a</name><vcpu>4</vcpu><memory>1</memory><cpu/>
        <os><type>hvm</type></os><devices/></domain>"""
    xml = tuned(plain, replace(guest, pins=pins_for(layout, 4, 512, specs)), layout)

    def values(path, name):
        return [element.get(name) for element in ElementTree.fromstring(xml).findall(path)]

    assert values("cputune/vcpupin", "cpuset") == ["1", "5", "3", "7"]
    assert values("vcpu", "cpuset") == ["0,4,2,6"]
    assert values("cpu/topology", "sockets") == ["2"]
    assert values("numatune/memnode", "nodeset") == ["0", "1"]
    assert values("memoryBacking/hugepages/page", "size") == ["2048"] * 2
    assert values("devices/hostdev/source/address", "bus") == ["0x3b"]
    if shutil.which("virt-xml-validate") and shutil.which("xmllint"):
        (path := sysfs / "domain.xml").write_text(xml)
        subprocess.run(["virt-xml-validate", path, "domain"], check=True)


@pytest.fixture
def with_nic(sysfs):
    devices = sysfs / "bus/pci/devices"
    (devices / FUNCTION / "class").write_text("0x020000\n")
    (devices / "0000:3b:00.0/net/eth2").mkdir(parents=True)
    (devices / "0000:3b:00.0/virtfn12").symlink_to(f"../{FUNCTION}")
    (devices / FUNCTION / "physfn").symlink_to("../0000:3b:00.0")
    return sysfs


def test_a_nic_is_offered_only_on_a_vlan_and_with_its_spoof_check(with_nic, monkeypatch):
    assert read_layout(SETTINGS, with_nic).devices == ()
    settings = replace(SETTINGS, device_vlans={"vf": 300})
    monkeypatch.setattr(layouts, "_keeps_to_its_address", lambda *_: False)
    with pytest.raises(Invalid, match="ip link set eth2 vf 12 spoofchk on"):
        read_layout(settings, with_nic)

    monkeypatch.setattr(layouts, "_keeps_to_its_address", lambda *_: True)
    guest = Guest(
        "id", "p", 1, "running", Shape(4, 512, 1), "i", None, "", pins=Pins((), (FUNCTION,))
    )
    plain = """<domain type="kvm"><name>a</name><vcpu>4</vcpu><memory>1</memory><cpu/>
        <os><type>hvm</type></os><devices/></domain>"""
    xml = tuned(plain, guest, read_layout(settings, with_nic))
    (nic,) = ElementTree.fromstring(xml).find("devices")
    assert (nic.tag, nic.get("type"), nic.find("vlan/tag").get("id")) == (
        "interface",
        "hostdev",
        "300",
    )
    if shutil.which("virt-xml-validate") and shutil.which("xmllint"):
        (path := with_nic / "domain.xml").write_text(xml)
        subprocess.run(["virt-xml-validate", path, "domain"], check=True)
    with pytest.raises(GuestFailure, match="no longer offers"):
        tuned(plain, guest, read_layout(SETTINGS, with_nic))


@pytest.mark.parametrize(
    ("check", "trust", "is_kept"),
    [(1, 0, True), (0, 0, False), (2**32 - 1, 0, False), (1, 1, False)],
)
def test_a_functions_checks_are_read_from_netlink(check, trust, is_kept):
    settings = [
        ("IFLA_VF_SPOOFCHK", {"vf": 3, "spoofchk": check}),
        ("IFLA_VF_TRUST", {"vf": 3, "trust": trust}),
    ]
    sent = ifinfmsg()
    sent["attrs"] = [("IFLA_VFINFO_LIST", {"attrs": [("IFLA_VF_INFO", {"attrs": settings})]})]
    sent.encode()
    (link := ifinfmsg(sent.data)).decode()
    assert (is_confined(link, 3), is_confined(link, 2)) == (is_kept, False)


def test_a_link_with_no_functions_confines_none():
    assert not layouts._keeps_to_its_address("lo", 0)


def test_a_driver_refuses_what_another_guest_has_pinned_even_after_a_restart(host):
    cell = host.driver.hosts[0].layout.cells[0]
    pins = Pins((CellPins(cell.number, (0,), cell.ram_mb),))
    first = host.apply(host.new(power="stopped", pins=pins))
    host.restart()
    assert host.driver.guests("h") == [first]
    with pytest.raises(GuestFailure, match="memory of NUMA node"):
        host.apply(host.new(pins=pins))


@pytest.mark.slow
def test_a_dedicated_core_runs_its_guests_vcpu_and_no_other_thread_of_any_guest(real_host):
    host, allowed = real_host, os.sched_getaffinity(0)
    core = Path(
        f"/sys/devices/system/cpu/cpu{max(allowed)}/topology/thread_siblings_list"
    ).read_text()
    if not set(cpus_in(core)) < allowed:
        pytest.skip("needs two cores")

    def on_the_core():
        """Whether each thread that may run there is a vCPU."""
        threads = [thread.id for qemu in qemus(host.machine.pid) for thread in qemu.threads()]
        there = (each for each in threads if os.sched_getaffinity(each) & set(cpus_in(core)))
        return {each: Path(f"/proc/{each}/comm").read_text().startswith("CPU") for each in there}

    earlier = host.apply(host.new())
    assert any(on_the_core().values())
    host.settings = replace(host.settings, dedicated_cpus=core)
    host.restart()
    assert not any(on_the_core().values())
    # A daemon with no control groups moves QEMU's helper threads only at a start.
    host.do(earlier, "hard_reboot")
    pins = pins_for(host.driver.hosts[0].layout, 1, 128, {"hw:cpu_policy": "dedicated"})
    host.console_with(host.apply(host.new(pins=pins)), "boot 1")
    ((thread, is_vcpu),) = on_the_core().items()
    assert is_vcpu and os.sched_getaffinity(thread) == set(pins.cells[0].cpus)


@pytest.mark.slow
def test_an_ephemeral_disk_outlasts_a_resize_and_not_a_rebuild(real_host):
    host = real_host
    host.blueprint = replace(host.blueprint, ephemeral_gb=2, swap_mb=64)
    guest = host.apply(host.new((1, 128, 4)), DISKS)
    told = host.console_with(guest, "all-written")
    assert all(each in told for each in ("1 GB", "vdc: 4194304 ephemeral0", "vdd: 131072 swap"))
    host.restart()
    assert host.driver.guests("h") == [guest]
    guest = host.do(guest, "resize", shape=Shape(1, 128, 5))
    assert "boot 2: 1 vCPUs, 2 GB" in host.console_with(guest, "kept[note]")
    guest = host.apply(host.after(guest, "rebuild"), DISKS.replace("kept", "fresh"))
    host.console_with(guest, "fresh[]")
    assert host.driver.guests("h") == [guest]
