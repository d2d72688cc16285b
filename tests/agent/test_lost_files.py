"""A real guest is never run, copied or confirmed with a disk or an image that is not all there."""

import errno
import os
import subprocess
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.files import GuestFiles
from tests.agent.machines import qemus
from tests.agent.test_libvirt_faults import configure, files_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_from_last_release", [False, True])
def test_a_lost_ephemeral_disk_is_not_taken_for_none(real_host, tmp_path, is_from_last_release):
    host = real_host
    host.blueprint = replace(host.blueprint, ephemeral_gb=1, swap_mb=16)
    guest = host.apply(host.new((1, 128, 3), power="stopped"))
    files = files_of(host, guest)
    files.ephemeral.replace(tmp_path / "lost")
    if is_from_last_release:
        (files.directory / "more-disks").unlink(missing_ok=True)
    host.restart()
    with pytest.raises(GuestFailure, match="ephemeral"):
        host.run(host.driver.check_disk("h", guest))
    with pytest.raises(GuestFailure, match="ephemeral"):
        host.do(guest, "start", task="rebooting_hard")
    (tmp_path / "lost").replace(files.ephemeral)
    assert (host.running(), files.footprint().disk_gb) == ([], 3)
    files.ephemeral.unlink()
    host.do(guest, "rebuild", power="running")
    assert (host.running(), files.footprint().disk_gb) == ([guest.server_id], 3)


def test_a_guests_damaged_image_is_mended_or_else_not_used(real_host, tmp_path):
    host = real_host
    configure(host, shutdown_s=0)
    guest = host.apply(host.new(power="stopped"))
    (base,) = files_of(host, guest).directory.glob("image-*")
    whole = base.read_bytes()

    def rot():
        with base.open("r+b") as file:
            os.pwrite(file.fileno(), b"\xff" * 512, len(whole) - 512)

    def mend_the_cache():
        host.do(host.apply(host.new(power="stopped")), "delete")

    async def snapshot():
        return b"".join([part async for part in host.driver.read_disk("h", guest.server_id)])

    rot()
    start = host.after(guest, "start")
    for use in (snapshot, lambda: host.driver.check_disk("h", guest), lambda: host.applying(start)):
        with pytest.raises(GuestFailure, match="image is damaged"):
            host.run(use())
    mend_the_cache()
    (copy := tmp_path / "copy").write_bytes(host.run(snapshot()))
    (sound := tmp_path / "sound").write_bytes(whole)
    subprocess.run(["qemu-img", "compare", "-q", "-F", "raw", copy, sound], check=True)

    guest = host.apply(start)
    rot()
    with pytest.raises(GuestFailure, match="image is damaged"):
        host.do(guest, "start", task="rebooting_hard")
    assert host.running() == [guest.server_id]  # It could not have started again.
    mend_the_cache()
    with pytest.raises(GuestFailure, match="image is damaged"):
        host.run(snapshot())  # Its QEMU still has the damaged file open.
    host.do(guest, "start", task="rebooting_hard")
    assert (host.running(), base.read_bytes() == whole) == ([guest.server_id], True)


def test_a_failed_rebuild_leaves_no_qemu_on_a_damaged_image(real_host):
    host = real_host
    guest = host.apply(host.new())
    (base,) = files_of(host, guest).directory.glob("image-*")
    with base.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xff" * 512, base.stat().st_size - 512)
    before = qemus(host.machine.pid)
    with pytest.raises(GuestFailure), patch.object(GuestFiles, "_draft_more_disks") as draft:
        draft.side_effect = OSError(errno.ENOSPC, "No space left on device")
        host.do(guest, "rebuild", power="running")
    assert host.running() == [guest.server_id] and qemus(host.machine.pid) != before


def test_a_disk_or_a_located_image_that_is_cut_short_is_not_used(real_host, image_server, tmp_path):
    host = real_host
    guest = host.apply(host.new(power="stopped"))
    disk, image = files_of(host, guest).disk, tmp_path / "short"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "64M"], check=True)
    for path in (disk, image):
        subprocess.run(["qemu-io", "-c", "write 40M 1M", path], check=True)
        os.truncate(path, path.stat().st_size - 600)
    with pytest.raises(GuestFailure, match="cut short"):
        host.run(first_part(host, guest))
    host.blueprint = replace(host.blueprint, image=image_server.offer(image.read_bytes(), "qcow2"))
    with pytest.raises(GuestFailure, match="cut short"):
        host.apply(host.new(power="stopped"))


async def first_part(host, guest):
    return await anext(host.driver.read_disk("h", guest.server_id))
