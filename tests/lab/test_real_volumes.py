"""A real guest counts on a volume for a client, while what keeps its copies fails."""

import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from itertools import pairwise

import pytest

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from tests.agent.machines import need_networks, need_real_guests
from tests.lab.guests import SITE
from tests.lab.test_live_migration import Counter, strike_at_each_stage
from tests.lab.test_real_moves import AGENTS, FIRST, SECOND, Hosts
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

HEADER_BYTES = 1 << 16
VOLUMES = "/volume/v3/volumes"
COUNT_AT = HEADER_BYTES + 131072 * 512
# Whenever the disk with that serial changes, it says its size and first word, and writes another.
WATCHES = """#!/bin/sh
while usleep 200000; do
    disk=$(grep -l '^{serial}' /sys/block/vd*/serial | cut -d/ -f4)
    size=$(cat /sys/block/$disk/size 2>/dev/null)
    [ "$size" != "$last" ] || continue
    last=$size n=$((n + 1))
    [ -n "$size" ] || {{ echo "$n: no disk."; continue; }}
    word=$(dd if=/dev/$disk bs=512 count=1 2>/dev/null | tr -d '\\0')
    echo word-$n | dd of=/dev/$disk bs=512 conv=sync,fsync 2>/dev/null
    echo "$n: $((size / 2097152)) GB with '$word'."
done &
"""


class LostWrite(Exception):
    pass


class WithVolume(Hosts):
    volume_id = ""

    def volume(self):
        return self.admin.get(f"{VOLUMES}/{self.volume_id}").expect(200).json["volume"]

    def await_status(self, status):
        eventually(lambda: self.volume()["status"] == status)

    def current(self):
        return set(self.volume()["os-vol-host-attr:host"].partition("#")[2].split(","))

    def kept_on(self, host):
        return self.lab.folder.data_dir(AGENTS[host]) / "volumes" / host / self.volume_id

    def daemon(self, host, kind):
        with suppress(OSError, ValueError):
            return int((self.kept_on(host) / kind / "pid").read_text())
        return None


class Rooted(WithVolume, Counter):
    """It boots from its volume."""

    def __init__(self, fleet, stack, scratch):
        flavor = {"id": "diskless", "name": "diskless", "vcpus": 1, "ram": 128, "disk": 0}
        fleet.admin.send("POST", "/compute/v2.1/flavors", {"flavor": flavor}).expect(200)
        root = {"source_type": "image", "uuid": BOOTABLE_IMAGE, "volume_size": 1, "boot_index": 0}
        disks = {"block_device_mapping_v2": [root | {"destination_type": "volume"}]}
        super().__init__(fleet, stack, scratch, image="", flavor="diskless", **disks)
        (attached,) = self.show(self.id)["os-extended-volumes:volumes_attached"]
        self.volume_id = attached["id"]

    def other_host(self):
        return FIRST if self.host_of(self.id) == SECOND else SECOND

    def has_every_count(self, host):
        told = int(self.answers()[-1][2])
        with (self.kept_on(host) / "data.raw").open("rb") as file:
            return int(os.pread(file.fileno(), 512, COUNT_AT).rstrip(b"\0")) >= told

    def mends(self):
        self.goes_on()
        eventually(lambda: self.current() == set(AGENTS))
        self.goes_on()
        assert all(map(self.has_every_count, AGENTS))

    def boots(self):
        return len({boot for _, boot, _ in self.answers()})

    def copies_are_alike(self):
        self.act(self.id, "pause").expect(202)
        self.wait_for(self.id, "PAUSED")
        files = (self.kept_on(host) / "data.raw" for host in AGENTS)
        return subprocess.run(["cmp", f"--ignore-initial={HEADER_BYTES}", *files]).returncode == 0


@pytest.fixture
def make(make_real_fleet):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        fleet = make_real_fleet(sites=1, hosts=2, driver="libvirt")
        yield lambda kind, *more: kind(fleet, stack, *more)


def test_a_volume_is_attached_grown_detached_and_erased(make):
    hosts = make(WithVolume)
    send = hosts.tenant.at(SITE).send
    made = send("POST", VOLUMES, {"volume": {"size": 1, "availability_zone": SITE}}).expect(202)
    hosts.volume_id = volume_id = made.json["volume"]["id"]
    hosts.await_status("available")
    server_id = hosts.boot(WATCHES.format(serial=volume_id[:20]))
    attachments = f"{SERVERS}/{server_id}/os-volume_attachments"

    def attach():
        send("POST", attachments, {"volumeAttachment": {"volumeId": volume_id}}).expect(200)

    def extend(size):
        send("POST", f"{VOLUMES}/{volume_id}/action", {"os-extend": {"new_size": size}}).expect(202)

    def sees(line, status):
        hosts.await_status(status)
        hosts.wait_for(server_id, "ACTIVE", line)

    attach(), sees("1: 1 GB with ''.", "in-use")
    extend(2), sees("2: 2 GB with 'word-1'.", "in-use")
    hosts.act(server_id, "suspend").expect(202), hosts.wait_for(server_id, "SUSPENDED")
    extend(3), hosts.await_status("in-use")
    hosts.act(server_id, "resume").expect(202)
    sees("3: 3 GB with 'word-2'.", "in-use")
    send("DELETE", f"{attachments}/{volume_id}").expect(202)
    sees("4: no disk.", "available")
    assert not any(hosts.daemon(host, kind) for host in AGENTS for kind in ("copy", "front"))
    attach(), sees("5: 3 GB with 'word-3'.", "in-use")
    hosts.admin.send("POST", f"{SERVERS}/{server_id}/action", {"migrate": None}).expect(202)
    hosts.wait_for(server_id, "VERIFY_RESIZE", "1: 3 GB with 'word-5'.")
    hosts.tenant.delete(SITE, server_id)
    hosts.await_status("available")
    logs = "".join(hosts.lab.folder.log(agent).read_text() for agent in AGENTS.values())
    assert not re.search(f"volume {volume_id}:.*", logs)
    send("DELETE", f"{VOLUMES}/{volume_id}").expect(202)
    eventually(lambda: not any(hosts.kept_on(host).exists() for host in AGENTS))


def test_no_daemon_or_host_takes_a_synced_write_with_it(make, tmp_path):
    guest = make(Rooted, tmp_path)
    own, other = guest.host_of(guest.id), guest.other_host()
    daemons = [guest.daemon(own, "front"), guest.daemon(other, "copy")]
    for agent in AGENTS.values():
        guest.lab.kill(agent), guest.goes_on(), guest.lab.start(agent)
    guest.mends()
    assert daemons == [guest.daemon(own, "front"), guest.daemon(other, "copy")]
    for host, kind, blow in (
        (own, "front", signal.SIGKILL),
        (own, "copy", signal.SIGKILL),
        (other, "copy", signal.SIGSTOP),
    ):
        os.kill(guest.daemon(host, kind), blow)
        guest.mends()
    assert guest.boots() == 1

    guest.lab.kill(own)
    assert guest.has_every_count(other)
    eventually(lambda: guest.desk.attempt("host", "fence", own, "--yes").returncode == 0)
    guest.desk.run("host", "evacuate", own, "--yes")
    guest.goes_on()
    assert (guest.host_of(guest.id), guest.current(), guest.boots()) == (other, {other}, 2)
    guest.lab.start(own)
    guest.desk.run("host", "unfence", own)
    guest.mends()
    assert guest.running_on(guest.id) == [other]
    assert guest.copies_are_alike()


def test_a_host_that_returns_with_an_old_disk_waits_for_the_other_copy(make, tmp_path):
    guest = make(Rooted, tmp_path)
    own, other, old = guest.host_of(guest.id), guest.other_host(), tmp_path / "old.raw"
    subprocess.run(["cp", guest.kept_on(own) / "data.raw", old], check=True)
    time.sleep(2), guest.goes_on()
    guest.lab.kill(own, other)
    old.replace(guest.kept_on(own) / "data.raw")
    guest.lab.start(own)
    eventually(lambda: f"{other} does not answer" in guest.lab.folder.log(AGENTS[own]).read_text())
    time.sleep(1)
    assert guest.current() == {own, other}
    guest.lab.start(other)
    guest.goes_on()
    assert guest.has_every_count(other)


def test_a_live_migration_takes_it_along_whenever_its_front_dies(make, tmp_path):
    guest = make(Rooted, tmp_path)
    _, target = guest.migrate()
    assert guest.settle() == target and guest.current() == set(AGENTS)
    source, _ = guest.migrate()
    eventually((guest.files_on(source) / "sending").exists)
    extension = {"os-extend": {"new_size": 2}}
    guest.admin.send("POST", f"{VOLUMES}/{guest.volume_id}/action", extension).expect(202, 400, 409)
    guest.settle(), guest.await_status("in-use")

    def strike(*ends):
        for pid in filter(None, (guest.daemon(host, "front") for host in ends)):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    assert len(strike_at_each_stage(guest, strike)) == 1
    guest.mends()
    assert guest.copies_are_alike()


@pytest.mark.xfail(strict=True, raises=LostWrite, reason="journal/bugs/old-copy-of-a-volume.md")
def test_a_copy_from_since_the_last_stamp_does_not_replace_a_newer_one(make, tmp_path):
    guest = make(Rooted, tmp_path)
    own, other = guest.host_of(guest.id), guest.other_host()
    guest.lab.kill(AGENTS[own])  # So that no more stamps are written.
    files = guest.kept_on(own) / "data.raw", tmp_path / "old.raw"
    guest.goes_on()
    subprocess.run(["cp", "--sparse=always", *files], check=True)
    guest.goes_on()
    guest.lab.kill(own, other)
    subprocess.run(["cp", "--sparse=always", *files[::-1]], check=True)
    guest.lab.start(own, other)
    eventually(lambda: guest.boots() == 2)
    if any(int(later[2]) <= int(earlier[2]) for earlier, later in pairwise(guest.answers())):
        raise LostWrite
