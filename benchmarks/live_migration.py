"""How long a real guest answers no ping while it moves, in a running lab of two hosts a site.

    python benchmarks/live_migration.py --dir lab

The lab needs `--driver libvirt`, and root. The guest has first written to its memory and its disk.
"""

import argparse
import base64
import subprocess
import sys
import time
from pathlib import Path

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS, Client
from skerry.lab.control import Lab

SITE = "site-001"
FILLS = """#!/bin/sh
dd if=/dev/urandom of=/seed bs=1M count=1
for n in $(seq {memory_mb}); do cp /seed /copy-$n; done
for n in $(seq {disk_mb}); do cat /seed; done | dd of=/dev/vda bs=1M seek=64 conv=fsync
echo filled-$((1 + 1))
"""
KEEPS_WRITING = (
    b"while usleep 5000; do dd if=/seed of=/dev/vda seek=99999 count=8 conv=fsync; done 2>&-"
)
# It pings every 5 ms until its input ends, and prints the longest time with no answer.
PINGS = """
import select, socket, sys, time
line, heard, longest = socket.socket(socket.AF_INET, socket.SOCK_RAW, 1), time.monotonic(), 0
line.connect((sys.argv[1], 0))
while sys.stdin not in (ready := select.select([line, sys.stdin], [], [], 0.005)[0]):
    if not ready:
        line.send(bytes.fromhex("0800f7ff00000000"))
    elif line.recv(99)[20] == 0:
        longest, heard = max(longest, time.monotonic() - heard), time.monotonic()
print(max(longest, time.monotonic() - heard))
"""


def until(is_done):
    deadline = time.monotonic() + 600
    while not is_done():
        if time.monotonic() > deadline:
            sys.exit("The guest did not get there in time.")
        time.sleep(0.05)


def admin_of(lab):
    api, cacert = lab.cluster["sites"][0]["nodes"][0]["api"], lab.cluster["cacert"]
    return Client(api, cacert).log_in(**lab.cluster["admin"])


def measure(lab, admin, flavor, memory_mb, disk_mb, rounds, has_volume):
    script = FILLS.format(memory_mb=memory_mb, disk_mb=disk_mb).encode()
    server = {"name": "moving", "flavorRef": flavor, "imageRef": BOOTABLE_IMAGE}
    server |= {"availability_zone": SITE, "security_groups": [{"name": "skerry-open"}]}
    if has_volume:
        root = {"source_type": "image", "uuid": BOOTABLE_IMAGE, "volume_size": 2, "boot_index": 0}
        root |= {"destination_type": "volume", "delete_on_termination": True}
        server |= {"imageRef": "", "block_device_mapping_v2": [root]}
        script += KEEPS_WRITING
    server["user_data"] = base64.b64encode(script).decode()
    made = admin.send("POST", SERVERS, {"server": server}).expect(202).json["server"]
    path = f"{SERVERS}/{made['id']}"

    def shown():
        return admin.get(path).expect(200).json["server"]

    def act(action, argument=None):
        return admin.send("POST", f"{path}/action", {action: argument})

    until(lambda: b"filled-2" in act("os-getConsoleOutput").body)
    inside = "nsenter", "--net", "--target", str(lab.processes(f"{SITE}/switch")[0].pid)
    pinging = *inside, sys.executable, "-c", PINGS, shown()["addresses"][SITE][0]["addr"]
    for _ in range(rounds):
        pings = subprocess.Popen(pinging, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        time.sleep(1)
        source, began = shown()["OS-EXT-SRV-ATTR:host"], time.monotonic()
        act("os-migrateLive", {"host": None}).expect(202)
        until(lambda: shown()["status"] != "MIGRATING")
        took_s = time.monotonic() - began
        time.sleep(1)
        pause_ms = 1000 * float(pings.communicate()[0])
        if shown()["OS-EXT-SRV-ATTR:host"] == source:
            sys.exit("The guest did not move.")
        print(f"{memory_mb} + {disk_mb} MB: {took_s:.1f} s, paused {pause_ms:.0f} ms")
    admin.send("DELETE", path).expect(204)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--only-small", action="store_true")
    parser.add_argument("--volume", action="store_true", help="boot from one, and keep writing")
    options = parser.parse_args()
    admin = admin_of(lab := Lab(options.dir))
    for flavor, *sizes in (("42", 1, 1), ("c1", 1000, 1000))[: 2 - options.only_small]:
        measure(lab, admin, flavor, *sizes, options.rounds, options.volume)


if __name__ == "__main__":
    main()
