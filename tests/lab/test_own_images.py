"""A tenant's upload and snapshots, with real guests at two sites."""

import contextlib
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
from tests.operations.desk import Desk

pytestmark = pytest.mark.slow

IMAGES = "/image/v2/images"


def upload(fleet, guests, data):
    client = guests.tenant.at(SITE)
    fields = {"name": "mine", "disk_format": "raw", "container_format": "bare"}
    image_id = client.send("POST", IMAGES, fields).expect(201).json["id"]
    headers = {"X-Auth-Token": client.token, "Content-Type": "application/octet-stream"}
    url = f"{fleet.api('site-002')}{IMAGES}/{image_id}/file"
    urllib.request.urlopen(urllib.request.Request(url, data, headers, method="PUT")).close()
    return image_id


def test_a_site_that_keeps_no_copy_of_a_private_image_stages_it_and_boots_it(make_real_fleet):
    need_real_guests()
    guests = Guests(fleet := make_real_fleet(sites=3, hosts=1, driver="libvirt"))
    data = (guests.lab.folder.images / IMAGE_FILE).read_bytes()

    def upload_elsewhere(data):
        image_id = upload(fleet, guests, data)
        kept = guests.tenant.at(SITE).get(f"/fleet/v1/images/{image_id}/sites").expect(200).json
        (site,) = {SITE, "site-002", "site-003"} - {row["site"] for row in kept["sites"]}
        return image_id, site

    image_id, site = upload_elsewhere(data)
    guests.wait_for(guests.launch(image=image_id, site=site), "ACTIVE", "boot 1")
    image_id, site = upload_elsewhere(data + bytes(512))
    eventually(lambda: guests.tenant.at(site).get(f"{IMAGES}/{image_id}").json.get("size"))
    with contextlib.ExitStack() as stack:
        assert Desk(fleet, stack).run("image", "stage", image_id, site)["staged"] == [site]


def test_a_guest_boots_from_an_upload_and_its_snapshots_boot_at_another_site(make_real_fleet):
    need_real_guests()
    fleet = make_real_fleet(sites=2, hosts=1, driver="libvirt")
    guests = Guests(fleet)
    client = guests.tenant.at(SITE)
    image_id = upload(fleet, guests, (guests.lab.folder.images / IMAGE_FILE).read_bytes())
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
