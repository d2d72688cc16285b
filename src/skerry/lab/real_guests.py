"""What a lab with real guests adds: a libvirt daemon for each site, and a server for its image."""

import hashlib
import http.server
import os
import shutil
import subprocess
import time
from functools import partial
from importlib.util import find_spec
from pathlib import Path

from skerry.lab.folder import Folder
from skerry.lab.guest_image import build_image
from skerry.lab.reservations import AddressBlock
from skerry.node import process as node
from skerry.runtime.errors import Conflict, Invalid

IMAGE_SERVER = "images"
IMAGE_FILE = "busybox.raw"
LIBVIRTD = "/usr/sbin/libvirtd"
LOOK_EVERY_S = 0.05
# Any but root's, so that libvirt runs a session and touches nothing of the machine's own.
SESSION_USER = 65534


def why_no_real_guests() -> str | None:
    """What this machine lacks, if anything."""
    lacking = [name for name in ("libvirt", "pycdlib") if find_spec(name) is None]
    programs = (LIBVIRTD, "qemu-system-x86_64", "qemu-img", "syslinux", "mformat", "busybox")
    lacking += [name for name in programs if shutil.which(name) is None]
    return f"Real guests need {', '.join(lacking)}. See docs/guests.md." if lacking else None


def add_image(folder: Folder) -> None:
    if lack := why_no_real_guests():
        raise Invalid(lack)
    folder.images.mkdir(exist_ok=True)
    build_image(folder.images / IMAGE_FILE)


def image_source(folder: Folder, block: AddressBlock) -> dict[str, str]:
    """As the image API takes it."""
    return {
        "skerry_location": f"http://{block.ip(0)}:{block.first_port}/{IMAGE_FILE}",
        "skerry_sha256": hashlib.sha256((folder.images / IMAGE_FILE).read_bytes()).hexdigest(),
    }


def serve_images(folder: Folder, block: AddressBlock) -> None:
    handler = partial(http.server.SimpleHTTPRequestHandler, directory=str(folder.images))
    server = http.server.ThreadingHTTPServer((block.ip(0), block.first_port), handler)
    node.notify(node.READY)
    server.serve_forever()


def socket_in(directory: Path) -> Path:
    return directory / "run" / "libvirt" / "libvirt-sock"


def start_libvirt(directory: Path) -> subprocess.Popen[bytes]:
    """Start a daemon with a process namespace of its own, which is the machine that guests run on.

    They all die with the returned process or with this one, as in a power cut.
    """
    shutil.rmtree(directory / "run", ignore_errors=True)
    (directory / "run").mkdir(parents=True)
    # libvirt keeps sockets below its home, and a socket's path may have only 107 bytes.
    home = "/proc/1/cwd"
    machine = subprocess.Popen(
        [
            *("setpriv", "--pdeathsig", "KILL"),
            *("unshare", f"--map-user={SESSION_USER}", f"--map-group={SESSION_USER}"),
            *("--pid", "--mount-proc", "--kill-child"),
            # The shell reaps guests that have ended, and restarts the daemon as a host's unit does.
            *("sh", "-c", f"while :; do {LIBVIRTD}; [ $? -gt 128 ] || exit; done"),
        ],
        cwd=directory,
        env={"PATH": os.environ["PATH"], "XDG_RUNTIME_DIR": f"{home}/run"}
        | {name: home for name in ("HOME", "XDG_CONFIG_HOME")}
        | {"XDG_CACHE_HOME": f"{home}/cache"},
    )
    while not socket_in(directory).exists():
        if machine.poll() is not None:
            raise Conflict("libvirt did not start. It needs user namespaces.")
        time.sleep(LOOK_EVERY_S)
    return machine


def run_libvirt(directory: Path) -> None:
    machine = start_libvirt(directory)
    node.notify(node.READY)
    machine.wait()
