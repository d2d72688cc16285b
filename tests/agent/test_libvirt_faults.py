"""Real guests when their daemon dies, their QEMU freezes, or their host's disk is full or bad."""

import asyncio
import errno
import shutil
import subprocess
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.files import GuestFiles
from skerry.models.hosts import Ratios
from skerry.models.servers import Shape
from tests.agent.machines import daemon_dead, qemus
from tests.agent.test_libvirt import notice

pytestmark = pytest.mark.slow


def configure(host, **settings):
    host.settings = replace(host.settings, **settings)
    host.restart()


def files_of(host, guest):
    return GuestFiles(host.directory / "guests" / "h" / guest.server_id)


def within(seconds, *work):
    async def wait():
        await asyncio.wait_for(asyncio.gather(*work), seconds)

    return wait()


def qcow2(host, image_server, tmp_path, size):
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", tmp_path / "empty", size], check=True)
    source = image_server.offer((tmp_path / "empty").read_bytes(), "qcow2")
    host.blueprint = replace(host.blueprint, image=source)


def test_a_step_goes_on_when_its_daemon_is_back(real_host, monkeypatch):
    host = real_host
    configure(host, shutdown_s=0)
    guest, grow = host.apply(host.new()), GuestFiles.grow_disk
    resize, death = (
        host.after(guest, "resize", shape=Shape(1, 128, 2)),
        daemon_dead(host.machine.pid),
    )

    def grow_and_kill(*arguments):
        grow(*arguments)
        death.__enter__()

    async def resize_through_it():
        step = asyncio.ensure_future(host.applying(resize))
        while not (step.done() or host.driver.hosts[0].hypervisor.trouble):
            await asyncio.sleep(0.05)
        unfinished = host.driver.unfinished("h")
        death.__exit__(None, None, None)
        await step
        assert (unfinished, host.driver.unfinished("h")) == ([guest.server_id], [])

    monkeypatch.setattr(GuestFiles, "grow_disk", grow_and_kill)
    host.run(within(60, resize_through_it()))
    assert (host.driver.guests("h"), host.running()) == ([resize], [guest.server_id])


def test_a_disk_that_stays_grown_is_recorded_so(real_host, monkeypatch):
    def fail(_files):
        raise GuestFailure("a bad block")

    host = real_host
    guest = host.apply(host.new(power="stopped"))
    host.driver.allow_overcommit(Ratios(cpu=1000))
    monkeypatch.setattr(GuestFiles, "undo_growth", fail)
    with pytest.raises(GuestFailure, match="CPUs"):
        host.do(guest, "resize", power="running", shape=Shape(2000, 128, 2))
    assert [found.shape for found in host.driver.guests("h")] == [Shape(1, 128, 2)]
    assert notice(host) == ["stopped"]


def test_a_resize_that_a_kill_interrupted_can_still_be_reverted(real_host):
    host = real_host
    guest = host.apply(host.new(power="stopped"))
    resize = host.after(guest, "resize", shape=Shape(1, 128, 2))
    files_of(host, guest).grow_disk(2, resize.generation)
    host.restart()
    reverted = host.do(host.apply(resize), "revert", shape=guest.shape)
    assert host.driver.guests("h") == [reverted]


def test_a_revert_that_cannot_start_leaves_the_disk_the_size_of_its_record(real_host):
    host = real_host
    guest = host.do(host.apply(host.new(power="stopped")), "resize", shape=Shape(1, 128, 2))
    host.driver.allow_overcommit(Ratios(cpu=1000))
    revert = host.after(guest, "revert", power="running", shape=Shape(2000, 128, 1))
    with pytest.raises(GuestFailure, match="CPUs"):
        host.apply(revert)
    assert host.driver.guests("h") == [replace(revert, power="stopped")]
    assert files_of(host, guest).footprint().disk_gb == 1


def test_frozen_guests_are_stopped_in_time_and_hold_up_no_other(real_host):
    host = real_host
    configure(host, shutdown_s=8)
    host.driver.allow_overcommit(Ratios(cpu=10, disk=10))
    frozen = []
    for _ in range(21):  # One more than the daemon has workers.
        frozen.append(host.apply(host.new((1, 32, 1))))
        qemus(host.machine.pid, frozen[-1].server_id)[0].suspend()
    well = host.apply(host.new())

    async def pause_the_well_one():
        await asyncio.sleep(2)
        await asyncio.wait_for(host.applying(host.after(well, "pause")), 5)

    stops = [host.applying(host.after(guest, "stop")) for guest in frozen]
    try:
        host.run(within(120, pause_the_well_one(), *stops))
        assert len(qemus(host.machine.pid)) == 1
    finally:
        for emulator in qemus(host.machine.pid):
            emulator.kill()


def test_a_pause_of_a_frozen_guest_ends_and_is_noticed_if_it_happens_late(real_host, monkeypatch):
    host = real_host
    guest = host.apply(host.new())
    (emulator,) = qemus(host.machine.pid)
    emulator.suspend()
    monkeypatch.setattr("skerry.agent.libvirt.power.CHANGE_WITHIN_S", 1)
    monkeypatch.setattr("skerry.agent.libvirt.power.LEAST_MB_PER_S", 1000)
    with pytest.raises(GuestFailure, match="QEMU does not answer"):
        host.do(guest, "pause")
    assert host.driver.guests("h") == [guest]
    emulator.resume()
    assert notice(host) == ["paused"]


def test_a_flavor_with_no_disk_holds_the_size_of_its_image(real_host, image_server, tmp_path):
    host = real_host
    qcow2(host, image_server, tmp_path, "6G")
    host.apply(host.new((1, 128, 0), power="stopped"))
    with pytest.raises(GuestFailure, match="does not fit"):
        host.apply(host.new((1, 128, 0), power="stopped"))
    (guest,) = host.driver.guests("h")
    files_of(host, guest).write_record(replace(guest, shape=Shape(1, 128, 0)))
    host.restart()
    assert [found.shape.disk_gb for found in host.driver.guests("h")] == [6]


def test_a_guest_is_known_to_have_a_flavor_with_no_disk_until_it_is_given_a_size(real_host):
    host = real_host
    guest = host.do(host.apply(host.new((1, 128, 0), power="stopped")), "migrate")
    host.restart()
    assert host.driver.sized_by_image("h") == [guest.server_id]
    assert [found.shape.disk_gb for found in host.driver.guests("h")] == [1]
    host.do(guest, "stop", shape=Shape(1, 128, 1))
    host.restart()
    assert host.driver.sized_by_image("h") == []


def test_a_size_that_the_site_has_heard_is_kept_across_a_restart(real_host):
    host = real_host
    guest = host.apply(host.new((1, 128, 0), power="stopped"))
    host.driver.keep_sizes("h", [guest.server_id])
    assert host.driver.sized_by_image("h") == []
    host.run(within(30, host.driver.watch()))  # The measured size is news, so it looks once.
    host.restart()
    assert host.driver.sized_by_image("h") == []
    assert [found.shape.disk_gb for found in host.driver.guests("h")] == [1]


def test_a_resize_needs_room_for_what_its_snapshot_keeps(real_host):
    host = real_host
    configure(host, cache_mb=40)
    guest = host.apply(host.new(power="stopped"))
    subprocess.run(["qemu-io", "-c", "write 40M 20M", files_of(host, guest).disk], check=True)
    with pytest.raises(GuestFailure, match="room to keep the old disk"):
        host.do(guest, "resize", shape=Shape(1, 128, 10))
    guest = host.do(guest, "resize", shape=Shape(1, 128, 9))
    host.restart()
    with pytest.raises(GuestFailure, match="lacks the room"):
        host.apply(host.new(power="stopped"))
    host.do(guest, "stop")
    host.apply(host.new(power="stopped"))


def test_disks_and_images_share_a_file_system(real_host, image_server, monkeypatch):
    host = real_host
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(total=(2 << 30) + (40 << 20))
    )
    host.restart()
    guest = host.apply(host.new((1, 128, 2), power="stopped"))
    with pytest.raises(GuestFailure, match="lacks the room"):
        host.apply(host.new(power="stopped"))
    host.blueprint = replace(host.blueprint, image=image_server.offer(bytes(10 << 20)))
    with pytest.raises(GuestFailure, match="does not fit in the host's cache"):
        host.do(guest, "rebuild")


def test_saved_memory_is_never_restored_over_a_new_disk(real_host):
    host = real_host
    guest = host.apply(host.new(), "first")
    host.console_with(guest, "boot 1")
    guest = host.do(guest, "suspend")
    shutil.rmtree(files_of(host, guest).directory)
    host.restart()
    host.apply(host.after(guest, "rebuild", power="running"), "#!/bin/sh\necho ran $((6 * 7))")
    host.console_with(guest, "ran 42")


def test_a_guest_does_not_run_on_beside_its_saved_memory(real_host, monkeypatch):
    """A daemon that dies between saving a guest and ending it resumes one that the save paused."""
    import libvirt

    host, states, save = real_host, [], libvirt.virDomain.managedSave

    def note_and_save(domain):
        states.append(domain.state())
        save(domain)

    monkeypatch.setattr(libvirt.virDomain, "managedSave", note_and_save)
    guest = host.do(host.do(host.apply(host.new()), "suspend"), "resume")
    assert states == [[libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_USER]]
    assert host.running() == [guest.server_id]


def test_a_damaged_image_is_replaced_before_a_disk_is_put_on_it(real_host):
    host = real_host
    guest = host.apply(host.new(power="stopped"))
    cached = host.directory / "images" / host.blueprint.image.sha256
    whole = cached.read_bytes()
    cached.write_bytes(bytes(len(whole)))
    host.do(guest, "rebuild")
    (base,) = files_of(host, guest).directory.glob("image-*")
    assert base.read_bytes() == whole


def test_a_stop_that_cannot_be_recorded_leaves_the_guest_off(real_host, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    host = real_host
    configure(host, shutdown_s=0)
    guest = host.apply(host.new())
    monkeypatch.setattr(GuestFiles, "write_record", fail)
    with pytest.raises(GuestFailure, match="No space left"):
        host.do(guest, "stop")
    assert host.running() == []
    assert [found.power for found in host.driver.guests("h")] == ["stopped"]


def test_a_record_is_written_in_room_that_it_already_holds(real_host):
    guest = real_host.apply(real_host.new(power="stopped"))
    files = files_of(real_host, guest)

    def inodes():
        return {path.stat().st_ino for path in files.directory.glob("guest.json*")}

    before = inodes()
    for task in ("a rather long name for a task", "short"):
        files.write_record(written := replace(guest, task=task))
        assert (files.read_record(), inodes()) == (written, before)


def test_a_fault_names_no_directory_of_the_hosts(real_host):
    host = real_host
    guest = host.apply(host.new(power="stopped"))
    files_of(host, guest).config_drive.unlink()
    with pytest.raises(GuestFailure, match=r"config\.iso") as failure:
        host.do(guest, "start")
    assert "/" not in str(failure.value)
