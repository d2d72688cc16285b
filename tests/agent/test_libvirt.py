"""What only real guests can show. Each test ends with no domain, emulator or disk left over."""

import asyncio
import json
import re
import shutil
import subprocess
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.guard.protocol import tap_of
from skerry.models.hosts import GuestOptions, Ratios
from skerry.models.servers import Shape
from tests.agent.machines import daemon_dead, domains_at, qemus

pytestmark = pytest.mark.slow


def printed(console, name):
    return re.findall(f"{name}: (.*)\r", console)[-1]


def notice(host):
    host.run(asyncio.wait_for(host.driver.watch(), 90))
    return [guest.power for guest in host.driver.guests("h")]


def test_a_disk_lasts_until_a_rebuild_and_a_revert_undoes_its_growth(real_host):
    host = real_host
    guest = host.apply(host.new(address="10.0.3.7"), "first data")
    console = host.console_with(guest, "boot 1: 1 vCPUs, 1 GB")
    assert printed(console, "interfaces") == "fa:16:3e:00:03:07"
    assert printed(console, "displays") == "1"
    told = json.loads(printed(console, "meta_data.json"))
    assert (told["uuid"], told["hostname"]) == (guest.server_id, "web-1")
    assert told["public_keys"] == {"key": "ssh-ed25519 AAAA"}

    guest = host.do(guest, "reboot")
    assert "Power down" in host.console_with(guest, "boot 2: 1 vCPUs, 1 GB")
    guest = host.do(guest, "resize", shape=Shape(2, 256, 3))
    console = host.console_with(guest, "boot 3: 2 vCPUs, 3 GB")
    assert 128 < int(printed(console, "memory").split()[0]) <= 256
    guest = host.do(guest, "revert", shape=Shape(1, 128, 1))
    host.console_with(guest, "boot 3: 1 vCPUs, 1 GB")

    guest = host.apply(host.after(guest, "rebuild"), "#!/bin/sh\necho ran $((6 * 7))")
    assert re.findall(r"boot \d", host.console_with(guest, "ran 42"))[-1] == "boot 1"


def test_a_guest_that_shuts_itself_down_or_crashes_is_noticed(real_host):
    host = real_host
    host.apply(host.new(), "#!/bin/sh\npoweroff -f")
    assert notice(host) == ["stopped"]
    panicking = host.apply(host.new(), "#!/bin/sh\necho c > /proc/sysrq-trigger")
    assert notice(host) == ["stopped"] * 2
    host.console_with(panicking, "Kernel panic")
    (emulator,) = qemus(host.machine.pid, host.apply(host.new()).server_id)
    emulator.kill()
    assert notice(host) == ["stopped"] * 3
    assert host.running() == []


def test_a_domain_that_is_not_skerrys_is_never_touched(real_host):
    host = real_host
    guest = host.new()
    theirs = host.libvirt.createXML(
        f"<domain type='qemu'><name>theirs</name><uuid>{guest.server_id}</uuid>"
        "<memory unit='MiB'>32</memory><os><type arch='x86_64'>hvm</type></os></domain>"
    )
    with pytest.raises(GuestFailure, match="not this host's"):
        host.apply(guest)
    host.do(guest, "delete")
    host.restart()
    assert (host.driver.guests("h"), host.running()) == ([], [guest.server_id])
    theirs.destroy()


def test_an_image_cannot_give_a_guest_a_file_of_the_hosts(real_host, image_server, tmp_path):
    host, image, other = real_host, tmp_path / "image", tmp_path / "other"
    for option in (f"backing_file={other},backing_fmt=raw", f"data_file={other}"):
        other.write_bytes(bytes(1 << 20))
        subprocess.run(
            ["qemu-img", "create", "-qf", "qcow2", "-o", option, image, "1M"], check=True
        )
        source = image_server.offer(image.read_bytes(), "qcow2")
        host.blueprint = replace(host.blueprint, image=source)
        with pytest.raises(GuestFailure, match="refers to another file"):
            host.apply(host.new())
        host.assert_empty()


def test_a_qcow2_that_is_registered_as_raw_is_refused_and_let_go_of(
    real_host, image_server, tmp_path
):
    host, image = real_host, tmp_path / "image"
    guest = host.apply(host.new(power="stopped"))
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    source = image_server.offer(image.read_bytes(), "raw")
    host.blueprint = replace(host.blueprint, image=source)
    for wanted in (host.new(), host.after(guest, "rebuild", image_id="other")):
        with pytest.raises(GuestFailure, match="registered as raw, but it is a qcow2"):
            host.apply(wanted)
    assert host.driver.guests("h") == [guest]
    assert (host.directory / "images" / source.sha256).stat().st_nlink == 1


def test_a_rebuild_that_replaced_the_disk_records_that_although_it_cannot_start(real_host):
    host = real_host
    guest = host.apply(host.new(power="stopped"))
    host.driver.allow_overcommit(Ratios(cpu=1000))
    with pytest.raises(GuestFailure, match="CPUs"):
        host.do(guest, "rebuild", image_id="other", power="running", shape=Shape(2000, 128, 1))
    assert [(g.image_id, g.power) for g in host.driver.guests("h")] == [("other", "stopped")]


def test_a_guest_that_suspends_itself_is_shown_so_and_can_be_resumed(real_host):
    host = real_host
    guest = host.apply(host.new(), "#!/bin/sh\necho mem > /sys/power/state\necho woke $((6 * 7))")
    assert notice(host) == ["suspended"]
    host.do(guest, "resume")
    host.console_with(guest, "woke 42")


def test_a_hard_reboot_ends_a_step_that_hangs(real_host):
    host = real_host
    guest = host.apply(host.new())
    (emulator,) = qemus(host.machine.pid)
    emulator.suspend()
    hard_reboot = host.after(suspend := host.after(guest, "suspend"), "hard_reboot")

    async def overtake():
        hung = asyncio.ensure_future(host.applying(suspend))
        await asyncio.wait([hung], timeout=1)
        assert hung.cancel()
        await host.driver.settle("h", guest.server_id, hard_reboot)

    host.run(overtake())
    host.apply(hard_reboot)
    assert not emulator.is_running()
    assert (host.driver.guests("h"), host.running()) == ([hard_reboot], [guest.server_id])


def test_a_dead_daemon_is_reported_fails_launches_at_once_and_is_used_again_at_once(real_host):
    host = real_host
    guest = host.apply(host.new())
    emulators = qemus(host.machine.pid)
    with daemon_dead(host.machine.pid):
        notice(host)
        assert "does not answer" in host.driver.hosts[0].hypervisor.trouble
        with pytest.raises(GuestFailure, match="does not answer"):
            host.apply(host.new())
    assert notice(host) == ["running"]
    assert host.driver.hosts[0].hypervisor.trouble is None
    with daemon_dead(host.machine.pid):
        pass
    host.do(guest, "pause")
    assert qemus(host.machine.pid) == emulators


def sent_by_a_neighbour(host, tmp_path):
    """An arrival, and the disks that it will be given."""
    guest, sent = host.apply(host.new(power="stopped")), tmp_path / "sent"
    shutil.copytree(host.directory / "guests" / "h" / guest.server_id, sent)
    host.do(guest, "delete")

    async def fetch_guest(_key, incoming, _held):
        shutil.copytree(sent, incoming.directory, dirs_exist_ok=True)
        return host.directory / "images" / host.blueprint.image.sha256

    host.driver._neighbours = SimpleNamespace(fetch_guest=fetch_guest)
    return replace(guest, generation=3, task="resize_finish", power="running"), sent


def test_an_arrival_that_has_started_is_kept_although_its_agent_then_dies(real_host, tmp_path):
    host = real_host
    arrival, _ = sent_by_a_neighbour(host, tmp_path)
    record, has_died = host.driver._records.store, asyncio.Event()

    async def die_once_running(key, guest):
        if guest.power == "running":
            has_died.set()
            await asyncio.Event().wait()
        await record(key, guest)

    async def arrive():
        asyncio.ensure_future(host.applying(arrival))  # noqa: RUF006 (it never ends)
        await has_died.wait()

    host.driver._records.store = die_once_running
    host.run(arrive())
    emulators = qemus(host.machine.pid)
    host.restart()
    host.apply(arrival)
    assert host.driver.guests("h") == [arrival]
    assert emulators and qemus(host.machine.pid) == emulators


def test_a_disk_that_arrives_cannot_give_a_guest_a_file_of_the_hosts(real_host, tmp_path):
    arrival, sent = sent_by_a_neighbour(real_host, tmp_path)
    (tmp_path / "other").write_bytes(bytes(1 << 20))
    rebase = ["qemu-img", "rebase", "-u", "-F", "raw", "-b", tmp_path / "other"]
    subprocess.run([*rebase, sent / "disk.qcow2"], check=True)
    with pytest.raises(GuestFailure, match="refers to another file"):
        real_host.apply(arrival)
    real_host.assert_empty()


def test_a_full_disk_fails_a_launch_cleanly_and_a_rebuild_harmlessly(real_host):
    host = real_host

    def fill_disk(guest):
        directory = host.directory / "guests" / "h" / guest.server_id
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "config.iso.new").symlink_to("/dev/full")

    fill_disk(guest := host.new())
    with pytest.raises(GuestFailure, match="No space left"):
        host.apply(guest)
    host.assert_empty()
    fill_disk(host.apply(guest))
    emulators = qemus(host.machine.pid)
    with pytest.raises(GuestFailure, match="No space left"):
        host.do(guest, "rebuild")
    assert (host.driver.guests("h"), qemus(host.machine.pid)) == ([guest], emulators)


def test_a_resize_that_cannot_start_returns_to_the_old_size(real_host):
    host = real_host
    guest = host.apply(host.new())
    host.console_with(guest, "boot 1")
    host.driver.allow_overcommit(Ratios(cpu=1000))
    with pytest.raises(GuestFailure, match="CPUs"):
        host.do(guest, "resize", shape=Shape(2000, 128, 2))
    assert host.driver.guests("h") == [guest]
    host.console_with(guest, "boot 2: 1 vCPUs, 1 GB")


def test_what_cannot_be_honoured_is_refused(real_host):
    host = real_host
    for fields, cause in (
        ({"options": GuestOptions(extra_specs=(("quota:cpu_shares", "1"),))}, "quota:cpu_shares"),
        ({"options": GuestOptions(rxtx_factor=2)}, "rxtx_factor"),
        ({"task": "resize_finish"}, "from another host"),
    ):
        with pytest.raises(GuestFailure, match=cause):
            host.apply(host.new(**fields))
    host.settings = replace(host.settings, unplugged=False)
    host.restart()
    with pytest.raises(GuestFailure, match="no NIC"):
        host.apply(host.new(address="10.0.3.7"))


def test_a_guest_with_an_address_is_plugged_into_the_bridge(real_host):
    """The guest stays off, as a session daemon with no guard cannot keep guests apart."""
    import pycdlib

    host = real_host
    host.settings = replace(host.settings, bridge="site0", unplugged=False)
    host.settings = replace(host.settings, guard=host.directory / "no guard")
    host.restart()
    guest = host.apply(host.new(address="10.0.3.7", power="stopped"))
    xml = host.libvirt.lookupByUUIDString(guest.server_id).XMLDesc()
    assert f"<target dev='{tap_of(guest.server_id)}' managed='no'/>" in xml
    assert "<mac address='fa:16:3e:00:03:07'/>" in xml
    drive = pycdlib.PyCdlib()
    drive.open(str(host.directory / "guests" / "h" / guest.server_id / "config.iso"))
    with drive.open_file_from_iso(rr_path="/openstack/latest/network_data.json") as file:
        told = json.loads(file.read())
    (link,), (network,) = told["links"], told["networks"]
    assert link["ethernet_mac_address"] == "fa:16:3e:00:03:07"
    assert (network["ip_address"], network["netmask"]) == ("10.0.3.7", "255.255.192.0")
    assert network["routes"][0]["gateway"] == "10.0.0.1"
    assert "share a user" in host.driver.hosts[0].hypervisor.filter_trouble
    with pytest.raises(GuestFailure, match="cannot filter"):
        host.do(guest, "start")
    assert host.running() == []


def test_the_probe_for_kvm_passes_only_where_its_code_runs(real_host, tmp_path, monkeypatch):
    domains = domains_at(real_host.settings.socket)
    assert domains.can_run("qemu", tmp_path)
    hangs = bytes.fromhex("faf4").ljust(510, b"\0") + bytes.fromhex("55aa")
    monkeypatch.setattr("skerry.agent.libvirt.domains.PROBE", hangs)
    assert not domains.can_run("qemu", tmp_path)
