"""Real guests at a cut site, and on their way between hosts, with the operator's own commands."""

import contextlib
import os
import re
import shutil
import time

import psutil
import pytest

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from skerry.lab.plan import Plan
from skerry.lab.real_guests import IMAGE_FILE, image_source
from tests.agent.machines import need_real_guests, qemus
from tests.lab.guests import SITE, Guests
from tests.lab.waiting import PATIENCE_S, eventually
from tests.operations.desk import Desk

pytestmark = pytest.mark.slow

FIRST, SECOND = "site-001-host-01", "site-001-host-02"
AGENTS = {FIRST: "site-001/agent", SECOND: "site-001/agent-2"}
# The image has no writable file system, so the file is kept in an archive past the image's end.
KEEPS_A_FILE = """#!/bin/sh
dd if=/dev/vda bs=1M skip=64 count=1 2>/dev/null | tar x
if [ -e note ]; then
    printf '%s: %s.\\n' found "$(cat note)"
else
    cat /proc/sys/kernel/random/uuid > note
    tar c note | dd of=/dev/vda bs=1M seek=64 conv=fsync 2>/dev/null
    printf '%s: %s.\\n' wrote "$(cat note)"
fi
"""


class Hosts(Guests):
    def __init__(self, fleet, stack):
        super().__init__(fleet)
        self.desk = Desk(fleet, stack)

    def show(self, server_id):
        return self.admin.get(f"{SERVERS}/{server_id}").expect(200).json["server"]

    def host_of(self, server_id):
        return self.show(server_id)["OS-EXT-SRV-ATTR:host"]

    def boot_with_file(self):
        """On the first host. Returns its id, and what it says when it finds its file again."""
        self.desk.run("host", "disable", SECOND)
        server_id = self.boot(KEEPS_A_FILE)
        self.desk.run("host", "enable", SECOND)
        written = eventually(lambda: re.search(r"wrote: (.{36})\.", self.console(server_id)))
        return server_id, f"found: {written[1]}."

    def running_on(self, server_id):
        daemons = {host: agent.replace("agent", "libvirt") for host, agent in AGENTS.items()}
        pids = {host: self.lab.processes(name)[0].pid for host, name in daemons.items()}
        return [host for host, pid in pids.items() if pid for _ in qemus(pid, server_id)]

    def disks(self, host, kind="guests/*"):
        return list(self.lab.folder.data_dir(AGENTS[host]).glob(f"{kind}/*/disk.qcow2"))

    def fetches(self):
        return self.lab.folder.log("images").read_text().count('"GET ')


@pytest.fixture
def make_hosts(make_real_fleet):
    need_real_guests()
    with contextlib.ExitStack() as stack:
        yield lambda sites=1: Hosts(make_real_fleet(sites=sites, hosts=2, driver="libvirt"), stack)


def test_a_cut_site_boots_its_whole_reserve_from_one_hosts_image_or_a_staged_one(make_hosts):
    hosts = make_hosts(sites=3)
    desk, lab = hosts.desk, hosts.lab
    desk.run("quota", "reserve", "guests", SITE, "--instances", 4, "--cores", 4, "--ram-mb", 512)
    (row,) = (row for row in desk.run("quota", "if-cut", SITE) if row["project"] == "guests")
    assert (row["images"], row["could_launch"]["bound_by"]) == ([], "images")
    hosts.tenant.delete(SITE, hosts.boot())
    eventually(lambda: "busybox" in desk.attempt("quota", "if-cut", SITE).stdout)
    assert [(row["hosts"], row["is_staged"]) for row in desk.run("image", "list", SITE)] == [
        (1, False)
    ]

    shutil.copy(lab.folder.images / IMAGE_FILE, lab.folder.images / "other")
    with (lab.folder.images / "other").open("ab") as file:
        file.write(bytes(512))
    source = image_source(lab.folder, Plan.load(lab.folder).block, "other")
    body = source | {"name": "other", "disk_format": "raw", "visibility": "public"}
    other = hosts.admin.send("POST", "/image/v2/images", body).expect(201).json["id"]
    assert desk.run("image", "stage", "busybox", "site-002")["staged"] == ["site-002"]
    assert [row["hosts"] for row in desk.run("image", "list", "site-002")] == [2]
    assert hosts.fetches() == 2

    lab.cut(SITE)
    reserved = [hosts.launch(image=BOOTABLE_IMAGE) for _ in range(4)]
    for server_id in reserved:
        hosts.wait_for(server_id, "ACTIVE", "boot 1")
    assert set(map(hosts.host_of, reserved)) == {FIRST, SECOND}
    assert hosts.fetches() == 2

    hosts.tenant.delete(SITE, reserved[0])
    waiting = hosts.launch(image=other)
    eventually(lambda: hosts.show(waiting)["OS-EXT-STS:task_state"] == "image_downloading")
    assert hosts.fetches() == 2
    lab.heal()
    hosts.wait_for(waiting, "ACTIVE")


def test_an_affinity_groups_guests_leave_together_with_their_disks(make_hosts):
    hosts = make_hosts()
    send, group = hosts.tenant.at(SITE).send, {"name": "pair", "policy": "affinity"}
    made = send("POST", "/compute/v2.1/os-server-groups", {"server_group": group}).expect(200)
    server = {"name": "vm", "flavorRef": "42", "imageRef": BOOTABLE_IMAGE, "networks": "none"}
    body = {"server": server, "os:scheduler_hints": {"group": made.json["server_group"]["id"]}}
    ids = [send("POST", SERVERS, body).expect(202).json["server"]["id"] for _ in range(2)]
    for server_id in ids:
        hosts.wait_for(server_id, "ACTIVE", "boot 1")
    assert sorted(hosts.desk.run("host", "drain", FIRST)["moved"]) == sorted(ids)
    for server_id in ids:
        hosts.wait_for(server_id, "ACTIVE", "boot 2")
        assert (hosts.running_on(server_id), hosts.disks(FIRST)) == ([SECOND], [])


def test_a_drain_empties_a_host_and_a_file_survives_that_and_a_reverted_resize(make_hosts):
    hosts = make_hosts()
    server_id, found = hosts.boot_with_file()
    addresses = hosts.show(server_id)["addresses"]
    assert hosts.desk.run("host", "drain", FIRST)["moved"] == [server_id]
    hosts.wait_for(server_id, "ACTIVE", found)
    assert (hosts.running_on(server_id), hosts.disks(FIRST)) == ([SECOND], [])
    assert hosts.show(server_id)["addresses"] == addresses

    hosts.desk.run("host", "enable", FIRST), hosts.desk.run("host", "disable", SECOND)
    hosts.act(server_id, "resize", {"flavorRef": "84"}).expect(202)
    hosts.wait_for(server_id, "VERIFY_RESIZE", "boot 3: 1 vCPUs, 2 GB")
    hosts.wait_for(server_id, "VERIFY_RESIZE", found)
    assert (hosts.running_on(server_id), len(hosts.disks(SECOND))) == ([FIRST], 1)
    hosts.act(server_id, "revertResize").expect(202)
    hosts.wait_for(server_id, "ACTIVE", "boot 3: 1 vCPUs, 1 GB")
    assert (hosts.running_on(server_id), hosts.disks(FIRST)) == ([SECOND], [])
    assert hosts.fetches() == 1


def test_a_copy_outlives_the_death_of_either_agent_and_a_damaged_one_is_refused(make_hosts):
    hosts = make_hosts()
    lab, size = hosts.lab, 256 << 20
    server_id, found = hosts.boot_with_file()

    def migrate_until_copying():
        """Returns with the sender frozen and the copy unfinished."""
        lab.pause(AGENTS[SECOND])
        hosts.admin.send("POST", f"{SERVERS}/{server_id}/action", {"migrate": None}).expect(202)
        eventually(lambda: hosts.show(server_id)["OS-EXT-STS:task_state"] == "resize_finish")
        os.truncate(hosts.disks(FIRST)[0], size)
        lab.resume(AGENTS[SECOND])
        return freeze_sender()

    def freeze_sender():
        sender = psutil.Process(lab.processes(AGENTS[FIRST])[0].pid)
        deadline = time.monotonic() + PATIENCE_S
        while not any(copy.stat().st_size for copy in hosts.disks(SECOND, "incoming")):
            assert time.monotonic() < deadline
            time.sleep(0.001)
        sender.suspend()
        (copy,) = hosts.disks(SECOND, "incoming")
        assert copy.stat().st_size < size and hosts.running_on(server_id) == []
        return copy

    with migrate_until_copying().open("r+b") as file:
        file.write(b"damage")
    lab.resume(AGENTS[FIRST])
    hosts.wait_for(server_id, "ACTIVE", found)
    assert hosts.running_on(server_id) == [FIRST]
    assert hosts.disks(SECOND) == hosts.disks(SECOND, "incoming") == []

    migrate_until_copying()
    lab.kill(AGENTS[SECOND])
    lab.resume(AGENTS[FIRST])
    (left,) = hosts.disks(SECOND, "incoming")
    os.truncate(left, 0)  # So that it cannot pass for the next copy's headway.
    lab.start(AGENTS[SECOND])
    freeze_sender()
    lab.kill(AGENTS[FIRST])
    lab.start(AGENTS[FIRST])
    hosts.wait_for(server_id, "VERIFY_RESIZE", found)
    assert (hosts.running_on(server_id), len(hosts.disks(FIRST))) == ([SECOND], 1)

    lab.kill(AGENTS[FIRST])
    hosts.act(server_id, "confirmResize").expect(204)
    lab.start(AGENTS[FIRST])
    hosts.wait_for(server_id, "ACTIVE")
    assert (hosts.running_on(server_id), hosts.disks(FIRST)) == ([SECOND], [])


def test_a_dead_hosts_guest_is_evacuated_and_does_not_run_twice_when_it_returns(make_hosts):
    hosts = make_hosts()
    server_id, _ = hosts.boot_with_file()
    addresses, (old_disk,) = hosts.show(server_id)["addresses"], hosts.disks(FIRST)
    hosts.lab.kill(FIRST)
    hosts.desk.run("host", "fence", FIRST, "--yes")
    assert "stay behind" in hosts.desk.refusal("host", "evacuate", FIRST)
    assert hosts.desk.run("host", "evacuate", FIRST, "--yes")["moved"] == [server_id]
    hosts.wait_for(server_id, "ACTIVE", "wrote: ")
    assert (hosts.host_of(server_id), hosts.show(server_id)["addresses"]) == (SECOND, addresses)

    # libvirt logs each start of a guest, so this also sees one that ran for only a moment.
    (starts,) = (hosts.lab.folder.machines / SITE / "libvirt").glob(f"**/*{server_id}.log")
    before = starts.read_text().count("starting up")
    assert before and old_disk.exists()
    hosts.lab.start("site-001/libvirt"), hosts.lab.start(AGENTS[FIRST])
    eventually(lambda: hosts.desk.run("host", "list")[0]["state"] == "fenced")
    hosts.desk.attempt("doctor")  # It has every agent list its guests again.
    assert old_disk.exists() and hosts.running_on(server_id) == [SECOND]
    hosts.desk.run("host", "unfence", FIRST)
    eventually(lambda: not old_disk.exists())
    assert starts.read_text().count("starting up") == before
    assert hosts.running_on(server_id) == [SECOND]


def test_a_move_carries_an_ephemeral_disk_and_gives_it_the_new_flavors_size(make_hosts):
    hosts = make_hosts()
    for name, ephemeral_gb, swap_mb in ("small", 1, 0), ("large", 2, 64):
        sizes = {"vcpus": 1, "ram": 128, "disk": 1, "swap": swap_mb}
        flavor = {"id": name, "name": name, "OS-FLV-EXT-DATA:ephemeral": ephemeral_gb, **sizes}
        hosts.admin.send("POST", "/compute/v2.1/flavors", {"flavor": flavor}).expect(200)
    script = KEEPS_A_FILE.replace("vda", "vdc") + "echo $(cat /sys/block/vd[cd]/size)\n"
    server_id = hosts.launch(script, flavor="small")
    hosts.wait_for(server_id, "ACTIVE", "2097152")
    note = re.search(r"wrote: (.{36})\.", hosts.console(server_id))[1]
    hosts.act(server_id, "resize", {"flavorRef": "large"}).expect(202)
    hosts.wait_for(server_id, "VERIFY_RESIZE", "4194304 131072")
    assert f"found: {note}." in hosts.console(server_id)
