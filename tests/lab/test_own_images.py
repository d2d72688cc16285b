"""A tenant's upload and snapshots, with real guests at two sites."""

import re
import shutil
import subprocess
import urllib.request

import pytest

from skerry.images.formats import blank_qcow2
from skerry.lab.client import SERVERS
from skerry.lab.real_guests import IMAGE_FILE
from tests.agent.machines import need_real_guests
from tests.lab.guests import SITE, Guests
from tests.lab.test_real_moves import KEEPS_A_FILE
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

IMAGES = "/image/v2/images"


def test_a_guest_boots_from_an_upload_and_its_snapshots_boot_at_another_site(make_real_fleet):
    need_real_guests()
    fleet = make_real_fleet(sites=2, hosts=1, driver="libvirt")
    guests = Guests(fleet)
    client = guests.tenant.at(SITE)
    fields = {"name": "mine", "disk_format": "raw", "container_format": "bare"}
    image_id = client.send("POST", IMAGES, fields).expect(201).json["id"]
    headers = {"X-Auth-Token": client.token, "Content-Type": "application/octet-stream"}
    with (guests.lab.folder.images / IMAGE_FILE).open("rb") as file:
        url = f"{fleet.api('site-002')}{IMAGES}/{image_id}/file"
        urllib.request.urlopen(urllib.request.Request(url, file, headers, method="PUT")).close()
    server_id = guests.launch(KEEPS_A_FILE, image_id)
    guests.wait_for(server_id, "ACTIVE", "wrote: ")
    note = eventually(lambda: re.search(r"wrote: (.{36})\.", guests.console(server_id)))[1]

    for status in "ACTIVE", "SHUTOFF":
        if status == "SHUTOFF":
            guests.act(server_id, "os-stop")
            guests.wait_for(server_id, status)
        made = client.send("POST", f"{SERVERS}/{server_id}/action", {"createImage": {"name": "a"}})
        url = f"{IMAGES}/{made.expect(202).json['image_id']}"
        eventually(lambda url=url: client.get(url).expect(200).json["status"] == "active")
        guests.wait_for(server_id, status)
        copy = guests.launch(KEEPS_A_FILE, made.json["image_id"], site="site-002")
        guests.wait_for(copy, "ACTIVE", f"found: {note}.")
    assert "boot 2" not in guests.console(server_id)
    assert not list(guests.lab.folder.data_dir(f"{SITE}/agent").glob("incoming/*"))


@pytest.mark.skipif(not shutil.which("qemu-img"), reason="needs qemu-img")
def test_a_fake_hosts_snapshot_is_a_sound_disk_to_qemu(tmp_path):
    (disk := tmp_path / "blank").write_bytes(blank_qcow2())
    assert subprocess.run(["qemu-img", "check", "-q", "-f", "qcow2", disk]).returncode == 0
