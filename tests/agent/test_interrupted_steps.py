"""A step that a kill interrupted may never come again, as a fence writes it off."""

import asyncio
import contextlib
import os
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import files as guest_files
from skerry.agent.libvirt.files import GuestFiles
from skerry.models.operations import ARRIVE, RETURN
from skerry.models.servers import Shape
from tests.agent.machines import daemon_dead, need_real_guests
from tests.agent.test_libvirt_faults import configure, files_of, within

pytestmark = pytest.mark.slow

SMALL, LARGE = Shape(1, 128, 1), Shape(2, 256, 3)


def interrupted(host, guest, verb, **fields):
    """The agent is killed once it has done all of the step but to write its record."""
    step = host.apply(host.after(guest, verb, **fields))
    files_of(host, guest).write_record(guest)
    host.restart()
    return step


def shapes(host):
    return [guest.shape for guest in host.driver.guests("h")]


@pytest.fixture
def host(real_host):
    configure(real_host, shutdown_s=0)
    return real_host


def test_a_guest_that_a_killed_resize_left_larger_is_listed_so(host):
    guest = host.apply(host.new())
    resize = interrupted(host, guest, "resize", shape=Shape(3, 256, 1))
    assert shapes(host) == [resize.shape]
    host.do(resize, "hard_reboot", shape=SMALL)
    assert shapes(host) == [SMALL]


def test_a_disk_that_grew_just_before_a_power_cut_is_listed_so(host):
    guest = host.apply(host.new(power="stopped"))
    resize = interrupted(host, guest, "resize", shape=LARGE)
    assert shapes(host) == [Shape(1, 128, 3)]
    with pytest.raises(GuestFailure, match="does not fit"):
        host.apply(host.new((1, 128, 8), power="stopped"))
    host.do(resize, "resize", shape=LARGE)
    assert files_of(host, guest).footprint() == (3, 0)  # A revert would keep what it holds.


def test_an_interrupted_resize_that_comes_again_ends_as_any_other(host):
    guest = host.apply(host.new())
    resize = host.apply(interrupted(host, guest, "resize", shape=LARGE))
    assert host.driver.guests("h") == [resize]
    host.do(resize, "revert", shape=SMALL)
    assert (shapes(host), files_of(host, guest).footprint()) == ([SMALL], (1, 0))


@pytest.mark.parametrize("comes_again", [False, True])
def test_a_guest_that_a_killed_revert_left_smaller_is_listed_so(host, comes_again):
    resize = host.do(host.apply(host.new()), "resize", shape=LARGE)
    revert = interrupted(host, resize, "revert", shape=SMALL)
    assert shapes(host) == [SMALL]
    last = host.apply(revert) if comes_again else host.do(revert, "hard_reboot", shape=LARGE)
    assert host.driver.guests("h") == [last]
    assert files_of(host, last).footprint().disk_gb == last.shape.disk_gb


@pytest.mark.parametrize("verb", ["hard_reboot", "stop"])
def test_a_step_after_a_revert_that_was_written_off_gives_the_disk_its_flavors_size(host, verb):
    resize = host.do(host.apply(host.new()), "resize", shape=LARGE)
    last = host.do(host.do(resize, "revert", shape=SMALL), verb, shape=LARGE)
    host.restart()
    assert (host.driver.guests("h"), files_of(host, last).footprint()) == ([last], (3, 0))


@pytest.mark.parametrize("lost", ["disk.qcow2", "image-*", "config.iso", "the disk's contents"])
def test_a_record_is_no_proof_of_a_disk(host, lost):
    guest = host.apply(host.new(power="stopped"))
    files = files_of(host, guest)
    host.run(host.driver.check_disk("h", guest))
    if path := next(files.directory.glob(lost), None):
        path.unlink()
    else:
        files.disk.write_bytes(b"")
    host.restart()
    with pytest.raises(GuestFailure) as failure:
        host.run(host.driver.check_disk("h", guest))
    assert "/" not in str(failure.value)
    host.do(guest, "rebuild")
    host.run(host.driver.check_disk("h", guest))


@pytest.mark.parametrize("verb", ["hard_reboot", "stop"])
def test_a_guest_whose_record_is_lost_stays_as_it_was(host, verb):
    guest = host.do(host.apply(host.new()), verb)
    running = host.running()
    (files_of(host, guest).directory / "guest.json").unlink()
    for _ in range(2):
        host.restart()
        assert (host.driver.guests("h"), host.running()) == ([guest], running)


def test_a_disk_that_has_lost_both_of_its_records_is_kept(host):
    guest = host.apply(host.new())
    inode = files_of(host, guest).disk.stat().st_ino
    for record in files_of(host, guest).directory.glob("guest.json*"):
        record.unlink()
    host.restart()
    host.assert_empty()
    (kept,) = host.directory.glob(f"unrecorded/{guest.server_id}-*/disk.qcow2")
    assert kept.stat().st_ino == inode


@pytest.mark.parametrize("step", ["launch", "removal"])
def test_a_guest_that_a_kill_left_half_made_or_half_removed_is_erased(host, monkeypatch, step):
    guest = host.apply(host.new(power="stopped"))
    files, image = files_of(host, guest), host.directory / "image"
    if step == "launch":
        image.write_bytes(bytes(1 << 20))
        files.remove()
        files.draft_disks(image, "raw", guest_files.DiskSizes(1), b"")
        files.install_disks()
    else:
        with monkeypatch.context() as killed, pytest.raises(ZeroDivisionError):
            killed.setattr(guest_files, "sync_directory", lambda _: 1 / 0)
            files.remove()
    assert files.disk.exists()
    host.restart()
    host.assert_empty()
    assert not (host.directory / "unrecorded").exists()


def test_a_guest_whose_directory_is_lost_does_not_run_on_unlisted(host):
    lost, other = host.apply(host.new()), host.apply(host.new())
    shutil.rmtree(files_of(host, lost).directory)
    host.restart()
    assert (host.driver.unrecorded("h"), len(host.running())) == ([lost.server_id], 2)
    watch_briefly(host)  # Which an agent does once its site has believed it.
    assert (host.driver.guests("h"), host.running()) == ([other], [other.server_id])
    host.do(lost, "delete")


def watch_briefly(host):
    with contextlib.suppress(TimeoutError):
        host.run(asyncio.wait_for(host.driver.watch(), 3))


@pytest.mark.parametrize("power", ["running", "stopped"])
def test_an_agent_whose_data_is_not_mounted_stops_no_guest_and_says_what_it_lacks(host, power):
    guest = host.apply(host.new(power=power))
    running, mounted = host.running(), host.directory / "guests"
    away = mounted.rename(host.directory / "not mounted")
    host.restart()
    found = host.running(), host.driver.unrecorded("h")
    away.rename(mounted)
    host.restart()
    assert found == (running, [guest.server_id])


def test_a_domain_that_skerry_did_not_make_takes_room(host):
    theirs = host.libvirt.defineXML(
        "<domain type='qemu'><name>theirs</name><vcpu>2</vcpu><memory unit='MiB'>700</memory>"
        "<os><type arch='x86_64'>hvm</type></os></domain>"
    )
    try:
        watch_briefly(host)
        assert host.driver.hosts[0].hypervisor.foreign == Shape(2, 700)
        with pytest.raises(GuestFailure, match="does not fit"):
            host.apply(host.new(shape=(2, 128, 1)))
    finally:
        theirs.undefine()
    watch_briefly(host)
    host.apply(host.new(shape=(2, 128, 1)))


def test_the_disk_of_a_guest_that_runs_and_writes_is_vouched_for(host):
    script = "#!/bin/sh\necho writing\ndd if=/dev/zero of=/dev/vda bs=64k seek=1024 count=4096"
    guest = host.apply(host.new(), script)
    host.console_with(guest, "writing")
    for _ in range(30):
        host.run(host.driver.check_disk("h", guest))


def test_a_large_disk_that_grows_during_every_check_is_vouched_for(tmp_path):
    def write(count, step):
        synced = "--flush-interval=1", "-d1", "-s4k", "-f", "qcow2"
        sizes = f"-c{count}", f"-S{step}"
        return subprocess.Popen(["qemu-img", "bench", "-w", *synced, *sizes, files.disk])

    need_real_guests()
    files = GuestFiles(tmp_path)
    files.config_drive.touch()
    subprocess.run(["qemu-img", "create", "-f", "qcow2", files.disk, "160G"], check=True)
    assert write(320, "512M").wait() == 0  # As mkfs does, which makes every table.
    with write(3000, "50M") as writer:
        while writer.poll() is None:
            files.check_disks()
    assert writer.returncode == 0


def test_a_disk_that_qemu_has_marked_corrupt_is_not_vouched_for(host):
    guest = host.apply(host.new(power="stopped"))
    with files_of(host, guest).disk.open("r+b") as disk:
        disk.seek(79)  # The last byte of the header's incompatible features.
        disk.write(b"\2")
    with pytest.raises(GuestFailure, match="corrupt"):
        host.run(host.driver.check_disk("h", guest))


@pytest.mark.parametrize("lost", ["clusters", "part of one"])
def test_a_disk_that_has_lost_its_end_is_not_vouched_for(host, lost):
    guest = host.apply(host.new(power="stopped"))
    disk = files_of(host, guest).disk
    empty_size = disk.stat().st_size
    assert on_disk(host, guest, "write -P 7")
    os.truncate(disk, empty_size if lost == "clusters" else disk.stat().st_size - 4096)
    with pytest.raises(GuestFailure):
        host.run(host.driver.check_disk("h", guest))


def test_a_return_that_was_recorded_and_then_lacks_its_disk_fails_with_its_guest_off(host):
    returned = host.do(host.apply(host.new(power="stopped")), "start", task=RETURN.code)
    files_of(host, returned).disk.unlink()
    with pytest.raises(GuestFailure):
        host.run(host.driver.check_disk("h", returned))
    assert (host.driver.guests("h"), host.running()) == ([replace(returned, power="stopped")], [])


def test_a_return_that_has_started_and_then_lacks_a_file_fails_with_its_guest_off(host):
    guest = host.apply(host.new(power="stopped"))
    returning = interrupted(host, guest, "start", task=RETURN.code)
    files_of(host, guest).config_drive.unlink()
    with pytest.raises(GuestFailure):
        host.run(host.driver.check_disk("h", returning))
    assert (host.driver.guests("h"), host.running()) == ([guest], [])


@pytest.mark.parametrize("has_new_disk", [False, True])
def test_a_killed_rebuild_is_listed_with_the_image_of_its_disk(
    host, has_new_disk, monkeypatch, tmp_path
):
    guest, install = host.apply(host.new(power="stopped")), GuestFiles.install_disks
    directory, at_the_kill = files_of(host, guest).directory, tmp_path / "at-the-kill"

    def install_and_copy(files):
        if has_new_disk:
            install(files)
        shutil.copytree(directory, at_the_kill)
        if not has_new_disk:
            install(files)

    monkeypatch.setattr(GuestFiles, "install_disks", install_and_copy)
    rebuild = host.do(guest, "rebuild", image_id="other")
    shutil.rmtree(directory)
    at_the_kill.rename(directory)
    for _ in range(2):
        host.restart()
        assert host.driver.guests("h") == [rebuild if has_new_disk else guest]
        files_of(host, guest).tidy()


def on_disk(host, guest, command):
    """As the guest would write or read it."""
    done = subprocess.run(["qemu-io", "-c", f"{command} 900M 64k", files_of(host, guest).disk])
    return done.returncode == 0


def refuse_starts(monkeypatch, shape):
    from skerry.agent.libvirt.domains import Domains

    def set_or_refuse(domains, host, guest, *rest):
        if guest.power == "running" and guest.shape == shape:
            raise GuestFailure("cannot allocate memory")
        set_power(domains, host, guest, *rest)

    set_power = Domains.set_power
    monkeypatch.setattr(Domains, "set_power", set_or_refuse)


def refuse_records(monkeypatch):
    def fail(*_):
        raise OSError("Input/output error")

    monkeypatch.setattr(GuestFiles, "write_record", fail)


def test_a_repeated_resize_that_fails_keeps_what_the_larger_guest_wrote(host, monkeypatch):
    guest = host.apply(host.new(power="stopped"))
    resize = replace(interrupted(host, guest, "resize", shape=LARGE), power="running")
    assert on_disk(host, guest, "write -P 7")
    refuse_starts(monkeypatch, LARGE)
    with pytest.raises(GuestFailure, match="cannot allocate"):
        host.apply(resize)
    assert on_disk(host, guest, "read -P 7")
    assert (shapes(host), files_of(host, guest).footprint()) == ([Shape(1, 128, 3)], (3, 0))


def test_a_resize_whose_guest_never_started_is_undone(host, monkeypatch):
    guest = host.apply(host.new())
    refuse_starts(monkeypatch, LARGE)
    with pytest.raises(GuestFailure, match="cannot allocate"):
        host.do(guest, "resize", shape=LARGE)
    assert (host.driver.guests("h"), files_of(host, guest).footprint()) == ([guest], (1, 0))


@pytest.mark.parametrize("has_grown", [True, False])
def test_a_revert_that_cannot_start_has_taken_effect_if_its_disk_has_gone_back(
    host, monkeypatch, has_grown
):
    resize = host.do(host.apply(host.new()), "resize", shape=Shape(2, 256, 3 if has_grown else 1))
    revert = host.after(resize, "revert", shape=SMALL)
    refuse_starts(monkeypatch, SMALL)
    with pytest.raises(GuestFailure, match="cannot allocate"):
        host.apply(revert)
    host.restart()
    assert host.driver.guests("h") == [replace(revert, power="stopped") if has_grown else resize]


@pytest.mark.parametrize("then", ["comes again", "hard_reboot", "start", "rebuild"])
def test_a_revert_that_fails_halfway_through_its_disk_only_goes_forward(host, monkeypatch, then):
    def run_out_of_room(*arguments):
        if arguments[:2] != ("snapshot", "-a"):
            return qemu_img(*arguments)
        subprocess.run(["qemu-io", "-c", "discard 1G 1G", arguments[-1]], check=True)
        raise GuestFailure("Failed to discard cropped clusters: No space left on device")

    qemu_img, guest = guest_files.qemu_img, host.apply(host.new(power="stopped"))
    assert on_disk(host, guest, "write -P 1")
    resize = host.do(guest, "resize", shape=LARGE, power="stopped")
    assert on_disk(host, guest, "write -P 2")
    resize = host.do(resize, "start")
    revert = host.after(resize, "revert", shape=SMALL)
    with monkeypatch.context() as full:
        full.setattr(guest_files, "qemu_img", run_out_of_room)
        with pytest.raises(GuestFailure, match="No space"):
            host.apply(revert)
        assert host.running() == []
        host.restart()
        failed = host.driver.guest("h", guest.server_id)
        assert failed == replace(revert, power="stopped", shape=Shape(1, 128, 3))
        with pytest.raises(GuestFailure, match="No space"):
            host.do(failed, "hard_reboot")
        assert host.running() == []

    last = host.apply(revert) if then == "comes again" else host.do(failed, then, power="running")
    assert (host.driver.guests("h"), host.running()) == ([last], [guest.server_id])
    assert files_of(host, guest).footprint() == (last.shape.disk_gb, 0)
    host.do(last, "stop")
    assert on_disk(host, guest, f"read -P {int(then != 'rebuild')}")


def test_a_revert_that_is_called_off_during_its_shutdown_keeps_the_disk(host, monkeypatch):
    async def write_off():
        revert = asyncio.ensure_future(host.applying(host.after(resize, "revert", shape=SMALL)))

        async def shut_down(*_):
            revert.cancel()
            await asyncio.wait([revert])

        monkeypatch.setattr(host.driver._power, "shut_down", shut_down)
        await asyncio.wait([revert])
        await host.driver.settle("h", resize.server_id)

    resize = host.do(host.apply(host.new(power="stopped")), "resize", shape=LARGE)
    assert on_disk(host, resize, "write -P 7")
    host.run(write_off())
    assert on_disk(host, resize, "read -P 7")
    assert host.driver.guests("h") == [resize]


def test_a_resize_gives_a_disk_of_its_images_size_the_whole_gigabyte(host):
    guest = host.apply(host.new((1, 128, 0), power="stopped"))
    assert not on_disk(host, guest, "read")
    host.do(guest, "resize", shape=SMALL)
    assert on_disk(host, guest, "read")


def test_a_resize_that_cannot_be_recorded_leaves_no_larger_guest_running(host, monkeypatch):
    guest = host.apply(host.new())
    with monkeypatch.context() as failing, pytest.raises(GuestFailure, match="Input/output"):
        refuse_records(failing)
        host.do(guest, "resize", shape=Shape(3, 256, 1))
    assert host.driver.guests("h") == [guest]
    assert host.libvirt.lookupByUUIDString(guest.server_id).maxVcpus() == 1


def test_a_repeated_arrival_has_taken_effect_even_if_its_guest_cannot_start(host, monkeypatch):
    arrived = replace(host.apply(host.new(power="stopped")), task=ARRIVE.code)
    files_of(host, arrived).write_record(arrived)
    host.restart()
    refuse_starts(monkeypatch, SMALL)
    host.apply(replace(arrived, power="running"))
    assert host.driver.guests("h") == [arrived]


def test_a_boot_that_was_written_off_while_it_waited_for_its_daemon_never_runs(host, monkeypatch):
    import libvirt

    guest, death = host.new(), daemon_dead(host.machine.pid)
    install, resume, started = GuestFiles.install_disks, libvirt.virDomain.resume, []

    def install_and_kill(files):
        install(files)
        death.__enter__()

    def note_and_resume(domain):
        started.append(domain.UUIDString())
        resume(domain)

    async def write_off():
        boot, removal = asyncio.ensure_future(host.applying(guest)), host.after(guest, "delete")
        while not host.driver.hosts[0].hypervisor.trouble:
            await asyncio.sleep(0.05)
        boot.cancel()
        settling = asyncio.ensure_future(host.driver.settle("h", guest.server_id, removal))
        await asyncio.sleep(0.1)
        death.__exit__(None, None, None)
        await settling
        await host.applying(removal)

    monkeypatch.setattr(GuestFiles, "install_disks", install_and_kill)
    monkeypatch.setattr(libvirt.virDomain, "resume", note_and_resume)
    host.run(within(60, write_off()))
    assert started == []


def test_a_hard_reboot_does_not_grow_a_disk_to_a_record_that_a_revert_left_behind(host):
    resize = host.do(host.apply(host.new()), "resize", shape=LARGE)
    revert = interrupted(host, resize, "revert", shape=SMALL)
    last = host.do(revert, "hard_reboot", shape=SMALL)
    assert (shapes(host), files_of(host, last).footprint().disk_gb) == ([SMALL], 1)
