"""What a lab with real guests adds: a libvirt daemon for each host, and a server for its image."""

import hashlib
import http.server
import os
import re
import shutil
import stat
import subprocess
import sys
import time
from contextlib import suppress
from http import HTTPStatus
from importlib import resources
from importlib.util import find_spec
from pathlib import Path

from msgspec.structs import replace

from skerry.agent.guard.names import WIREGUARD_GROUP
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.lab import switches
from skerry.lab.folder import Folder
from skerry.lab.guest_image import build_image
from skerry.lab.reservations import AddressBlock
from skerry.lab.wan.control import load_wan
from skerry.node import process as node
from skerry.node.config import AgentConfig, load_config
from skerry.node.private_files import make_private_directory
from skerry.operator.install.inventory import Machine
from skerry.runtime.errors import Conflict, Invalid

IMAGE_SERVER = "images"
IMAGE_FILE = "busybox.raw"
LIBVIRTD = "/usr/sbin/libvirtd"
LOOK_EVERY_S = 0.05
MEND_EVERY_S = 0.5
CHUNK_BYTES = 1 << 20
# Any but root's, so that libvirt runs a session and touches nothing of the machine's own.
SESSION_USER = 65534
_DIES_WITH_PARENT = ("setpriv", "--pdeathsig", "KILL")
_END_DAEMONS = """cat; for pid in "$1"/volumes/*/*/*/pid; do
    [ -e "$pid" ] && ! flock --nonblock --shared "$pid" true && kill -KILL "$(cat "$pid")"
done"""


def why_no_real_guests() -> str | None:
    """What this machine lacks, if anything."""
    lacking = [name for name in ("libvirt", "pycdlib") if find_spec(name) is None]
    programs = (LIBVIRTD, "qemu-system-x86_64", "qemu-img", "syslinux", "mformat", "busybox")
    lacking += [name for name in programs if shutil.which(name) is None]
    return (
        f"Real guests need {', '.join(lacking)}. See docs/reference/guests.md." if lacking else None
    )


def add_image(folder: Folder) -> None:
    if lack := why_no_real_guests():
        raise Invalid(lack)
    folder.images.mkdir(exist_ok=True)
    build_image(folder.images / IMAGE_FILE)


def image_source(folder: Folder, block: AddressBlock, name: str = IMAGE_FILE) -> dict[str, str]:
    """As the image API takes it."""
    return {
        "skerry_location": f"http://{block.ip(0)}:{block.first_port}/{name}",
        "skerry_sha256": hashlib.sha256((folder.images / name).read_bytes()).hexdigest(),
    }


def serve_images(folder: Folder, block: AddressBlock) -> None:
    """It serves the files of `folder.images`, and falls silent for a site while that is cut."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self._await_link()
            path = folder.images / Path(self.path).name
            if not path.is_file():
                return self.send_error(HTTPStatus.NOT_FOUND)
            size = path.stat().st_size
            asked = re.fullmatch(r"bytes=(\d+)-", self.headers.get("Range", ""))
            first = int(asked[1]) if asked else 0
            if asked and first >= size:
                return self.send_error(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
            self.send_response(HTTPStatus.PARTIAL_CONTENT if asked else HTTPStatus.OK)
            if asked:
                self.send_header("Content-Range", f"bytes {first}-{size - 1}/{size}")
            self.send_header("Content-Length", str(size - first))
            self.end_headers()
            with path.open("rb") as file, suppress(ConnectionError):
                file.seek(first)
                while data := file.read(CHUNK_BYTES):
                    self._await_link()
                    self.wfile.write(data)

        def _await_link(self) -> None:
            while self._is_cut():
                time.sleep(LOOK_EVERY_S)

        def _is_cut(self) -> bool:
            wan, client = load_wan(folder), self.client_address[0]
            return any(p.name in wan.cut and p.source_ip == client for p in wan.places)

    server = http.server.ThreadingHTTPServer((block.ip(0), block.first_port), Handler)
    node.notify(node.READY)
    server.serve_forever()


def daemon_of(agent: Machine) -> str:
    """Its name as a process of the lab, such as site-001/libvirt-2 for site-001/agent-2."""
    return agent.name.replace("/agent", "/libvirt")


def socket_in(directory: Path) -> Path:
    return directory / "run" / "libvirt" / "libvirt-sock"


def guard_socket_in(directory: Path) -> Path:
    return directory / "guard" / "socket"


def settings_in(directory: Path, site: str, source_host: str) -> LibvirtSettings:
    """For the agent of the machine in that directory."""
    common = LibvirtSettings(socket=socket_in(directory), source_host=source_host)
    if switches.why_no_switches():
        return replace(common, unplugged=True)
    common = replace(common, tunnel_address=switches.tunnel_address(site, directory))
    return replace(common, bridge=switches.BRIDGE, guard=guard_socket_in(directory))


def is_plugged_in(folder: Folder, agent: str) -> bool:
    settings = load_config(folder.config(agent), AgentConfig).libvirt
    return settings is not None and settings.bridge is not None


def start_libvirt(directory: Path) -> subprocess.Popen[bytes]:
    """Start a session daemon, which needs no root."""
    # libvirt keeps sockets below its home, and a socket's path may have only 107 bytes.
    home = "/proc/1/cwd"
    homes = {name: home for name in ("HOME", "XDG_CONFIG_HOME")}
    homes |= {"XDG_RUNTIME_DIR": f"{home}/run", "XDG_CACHE_HOME": f"{home}/cache"}
    user = [f"--map-user={SESSION_USER}", f"--map-group={SESSION_USER}"]
    return _start_machine(directory, user, homes)


def start_system_libvirt(directory: Path, data_dir: Path) -> subprocess.Popen[bytes]:
    """Start a system daemon that sees its own files in place of this machine's."""
    closed = [path for path in data_dir.parents if not path.stat().st_mode & stat.S_IXOTH]
    places = {"DATA": str(data_dir), "CLOSED": str(closed[-1]) if closed else ""}
    script = resources.files(__package__).joinpath("system_libvirt.sh").read_text()
    return _start_machine(directory, [], places, script)


def _start_machine(
    directory: Path, user: list[str], variables: dict[str, str], preparation: str = ""
) -> subprocess.Popen[bytes]:
    """The daemon has a process namespace of its own, which is the machine that guests run on.

    They all die with the returned process or with this one, as in a power cut.
    """
    shutil.rmtree(directory / "run", ignore_errors=True)
    (directory / "run").mkdir(parents=True)
    # The shell reaps guests that have ended, and restarts the daemon as a host's unit does.
    loop = f"while :; do {LIBVIRTD}; [ $? -gt 128 ] || exit; done"
    machine = subprocess.Popen(
        [
            *_DIES_WITH_PARENT,
            *("unshare", *user, "--pid", "--mount-proc", "--kill-child"),
            *("sh", "-c", f'sh -ec "$PREPARATION" || exit; {loop}'),
        ],
        cwd=directory,
        umask=0o022,
        env={"PATH": os.environ["PATH"], "PREPARATION": preparation} | variables,
    )
    while not socket_in(directory).exists():
        if machine.poll() is not None:
            raise Conflict("libvirt did not start. It needs namespaces of its own.")
        time.sleep(LOOK_EVERY_S)
    return machine


def run_libvirt(folder: Folder, name: str, site: str) -> None:
    directory, agent = folder.machines / name, name.replace("/libvirt", "/agent")
    # Volumes' daemons outlive their agent, but not their machine.
    _ender = subprocess.Popen(
        ["sh", "-c", _END_DAEMONS, "sh", folder.data_dir(agent)], stdin=subprocess.PIPE
    )
    if not is_plugged_in(folder, agent):
        machine = start_libvirt(directory)
        node.notify(node.READY)
        machine.wait()
        return
    report_ready = switches.enter_own_network(switches.tunnel_address(site, directory))
    socket = guard_socket_in(directory)
    make_private_directory(socket.parent)
    socket.unlink(missing_ok=True)
    # `wireguard-go` outlives a guard, and ends with its link. This process's end closes the pipe.
    sweeping = f"cat; ip link delete group {WIREGUARD_GROUP}"
    _sweeper = subprocess.Popen(["sh", "-c", sweeping], stdin=subprocess.PIPE)
    guard = _start_guard(socket)
    machine = start_system_libvirt(directory, make_private_directory(folder.data_dir(agent)))
    while not socket.exists() and guard.poll() is None:
        time.sleep(LOOK_EVERY_S)
    report_ready()
    while machine.poll() is None:
        switches.plug_in(folder, site)
        if guard.poll() is not None:
            guard = _start_guard(socket)
        time.sleep(MEND_EVERY_S)


def _start_guard(socket: Path) -> subprocess.Popen[bytes]:
    command = sys.executable, "-P", "-m", "skerry", "guard", "run", "--socket", socket
    return subprocess.Popen([*_DIES_WITH_PARENT, *command], env=os.environ | {"NOTIFY_SOCKET": ""})
