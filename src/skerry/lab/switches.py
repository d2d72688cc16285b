"""A site's wire for real guests. Its switch and each host have a network namespace of their own.

None of them has a way to this machine's own network. The switch has the gateway's address, and
routes hosts' tunnels to the other sites' switches unless its site is cut.
"""

import ctypes
import functools
import os
import shutil
import socket
import struct
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ipaddress import IPv4Network
from pathlib import Path

from skerry.agent.guard.links import BRIDGE_HOOKS
from skerry.compute.attachments.addresses.network import default_network
from skerry.lab.folder import Folder
from skerry.lab.wan.control import load_wan
from skerry.net.topology import Topology
from skerry.node import process as node
from skerry.node.config import load_fleet_map
from skerry.runtime.errors import Invalid
from skerry.runtime.socket_paths import short_path

BRIDGE, UPLINK = "site0", "uplink"
_BETWEEN_HOSTS = IPv4Network("198.18.0.0/15")
_CLONE_NEWNET = 0x40000000
_FORWARDS = Path("/proc/sys/net/ipv4/ip_forward")
LOOK_EVERY_S = 0.2


@functools.cache
def why_no_switches() -> str | None:
    """What this machine lacks, if anything. A lab's NICs then lead nowhere."""
    lacking = [
        name for name in ("nft", "ip", "tc", "wg", "wireguard-go") if shutil.which(name) is None
    ]
    if not BRIDGE_HOOKS.exists():
        lacking.append("the kernel's br_netfilter")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        lacking.append("root")
    return (
        f"Guests' networks need {', '.join(lacking)}. See docs/reference/guests.md."
        if lacking
        else None
    )


def name_at(site: str) -> str:
    return f"{site}/switch"


def tunnel_address(site: str, machine: Path) -> str:
    """Of the host whose directory that is, which is named `libvirt`, `libvirt-2` and so on."""
    return str(_tunnel_network(site)[int(machine.name.partition("-")[2] or 1)])


def enter_own_network(address: str | None = None) -> Callable[[], None]:
    """Leave this machine's network for one that has only a bridge. Returns how to report ready."""
    # The supervisor's socket belongs to the old network, in which this thread stays.
    left_behind = ThreadPoolExecutor(1)
    left_behind.submit(os.getpid).result()
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
        raise Invalid("This lab's guests have networks, so start it as root.")
    # It would otherwise take a port's MAC address, and change that when the port's host dies.
    _ip("link", "add", BRIDGE, "up", "address", f"06:{os.urandom(5).hex(':')}", "type", "bridge")
    if address:
        _ip("address", "add", f"{address}/24", "dev", BRIDGE)
        _ip("route", "add", str(_BETWEEN_HOSTS), "via", f"{address.rpartition('.')[0]}.254")
    return lambda: left_behind.submit(node.notify, node.READY).result()


def run_switch(folder: Folder, site: str) -> None:
    """Whoever connects to its socket learns its process id, and so finds its namespace."""
    report_ready = enter_own_network()
    _ip("address", "add", f"{_tunnel_network(site)[254]}/24", "dev", BRIDGE)
    number = Topology(load_fleet_map(folder.fleet_map)).group(site).number
    network = IPv4Network(default_network(number))
    _ip("address", "add", f"{network[1]}/{network.prefixlen}", "dev", BRIDGE)
    (path := _socket_of(folder, site)).unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        with short_path(path) as short:
            listener.bind(short)
        listener.listen()
        report_ready()
        listener.settimeout(LOOK_EVERY_S)
        routed = set[tuple[int, str]]()
        while True:
            with suppress(TimeoutError):
                listener.accept()[0].close()
            _FORWARDS.write_text(str(int(site not in load_wan(folder).cut)))
            for other in sorted(
                each.name.partition(".")[0] for each in folder.run.glob("*.switch.sock")
            ):
                if other < site:
                    _lay_cable(folder, other, [other], [site])
            cables = {
                link for link in socket.if_nameindex() if _socket_of(folder, link[1]).exists()
            }
            with suppress(subprocess.CalledProcessError):  # It is not up yet, or has gone.
                for index, other in cables - routed:
                    far = _tunnel_network(other)
                    _ip("route", "replace", str(far), "via", str(far[254]), "dev", other, "onlink")
                    routed.add((index, other))


def plug_in(folder: Folder, site: str) -> None:
    """For a host that has entered its own network."""
    _lay_cable(folder, site, [UPLINK, "master", BRIDGE], [f"host{os.getpid()}", "master", BRIDGE])


def _lay_cable(folder: Folder, site: str, near: list[str], far: list[str]) -> None:
    """To that site's switch, with which it goes. Each end is a name, and then its settings."""
    if near[0] in (name for _, name in socket.if_nameindex()):
        return
    with suppress(OSError, subprocess.CalledProcessError), socket.socket(socket.AF_UNIX) as switch:
        switch.settimeout(LOOK_EVERY_S)
        with short_path(_socket_of(folder, site)) as short:
            switch.connect(short)
        peer = switch.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        pid = str(struct.unpack("3i", peer)[0])
        _ip("link", "add", *near, "up", "type", "veth", "peer", far[0], "netns", pid)
        plug = "ip", "link", "set", *far, "up"
        subprocess.run(["nsenter", "--net", "--target", pid, *plug], check=True)


def _tunnel_network(site: str) -> IPv4Network:
    return IPv4Network((_BETWEEN_HOSTS[int(site.rpartition("-")[2]) << 8], 24))


def _socket_of(folder: Folder, site: str) -> Path:
    return folder.run / f"{site}.switch.sock"


def _ip(*words: str) -> None:
    subprocess.run(["ip", *words], check=True)
