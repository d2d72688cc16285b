"""A volume's synced write and its streaming rate, beside a bare file's, in a running lab.

    python benchmarks/volume_writes.py --dir lab

The lab needs `--driver libvirt --hosts 2`, and root. It writes where the guest's QEMU would, since
an emulated guest would measure its own slowness.
"""

import argparse
import re
import subprocess
import time
from pathlib import Path

from live_migration import SITE, admin_of, until

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from skerry.lab.control import Lab


def seconds_each(target, size, depth, count):
    sizes = "-s", str(size), "-d", str(depth), "-c", str(count)
    command = "qemu-img", "bench", "-w", "-f", "raw", "-t", "writethrough", "--pattern=1", *sizes
    said = subprocess.run([*command, target], capture_output=True, text=True, check=True).stdout
    return float(re.search(r"completed in ([\d.]+)", said)[1]) / count


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--count", type=int, default=500)
    options = parser.parse_args()
    admin = admin_of(lab := Lab(options.dir))
    disk = {"source_type": "blank", "destination_type": "volume", "volume_size": 1}
    server = {"name": "writing", "flavorRef": "42", "imageRef": BOOTABLE_IMAGE}
    server |= {"availability_zone": SITE}
    server["block_device_mapping_v2"] = [disk | {"delete_on_termination": True}]
    before = set(lab.folder.machines.glob("*/*/data/nbd/*"))
    made = admin.send("POST", SERVERS, {"server": server}).expect(202).json["server"]
    path = f"{SERVERS}/{made['id']}"
    until(lambda: admin.get(path).json["server"]["status"] == "ACTIVE")
    admin.send("POST", f"{path}/action", {"os-stop": None}).expect(202)
    until(lambda: admin.get(path).json["server"]["status"] == "SHUTOFF")
    time.sleep(1)
    sockets = set(lab.folder.machines.glob("*/*/data/nbd/*")) - before
    socket = max(sockets, key=lambda each: each.stat().st_mtime)
    with (file := options.dir / "bare.raw").open("wb") as bare:
        bare.truncate(1 << 30)
    for _ in range(options.rounds):
        for name, target in ("file", file), ("volume", f"nbd+unix:///{made['id']}?socket={socket}"):
            write_ms = 1000 * seconds_each(target, 4096, 1, options.count)
            rate = 1 / seconds_each(target, 1 << 20, 8, options.count)
            print(f"{name}: 4 KB synced in {write_ms:.2f} ms, {rate:.0f} MB/s in 1 MB writes")
    file.unlink()
    admin.send("DELETE", path).expect(204)


if __name__ == "__main__":
    main()
