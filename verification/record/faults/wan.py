"""A lab whose sites talk over real TCP, through a packet proxy that delays, drops and rations.

The round trips are the lab's. Its own relay then carries only the operator's calls, so
`WanLab.wan` takes the place of `skerry lab cut`.
"""

import contextlib
import fcntl
import heapq
import itertools
import json
import math
import multiprocessing
import os
import random
import select
import signal
import struct
import sys
import time
from collections.abc import Iterable, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

from verification.record.lab import Lab, need, run_command

QUEUE_S = 0.2  # A thin link's buffer.
BASE_LOSS_PERCENT = 1
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
PLAIN_IPV4, TCP = 0x45, 6
OUTER_NETWORK = "RECORD_OUTER_NETWORK"


class Conditions(NamedTuple):
    """`drop` holds (from, to) pairs of sites' numbers. The rest map a site's number to a value."""

    drop: set[tuple[int, int]]
    loss: dict[int, float]
    mbit: dict[int, float]
    mtu: dict[int, int]


def has_own_network() -> bool:
    network = os.readlink("/proc/self/ns/net")
    return os.environ.get(OUTER_NETWORK, network) != network


def enter_own_network() -> None:
    """Runs this program again in a new network namespace, so that nothing outside changes."""
    if not has_own_network():
        os.environ[OUTER_NETWORK] = os.readlink("/proc/self/ns/net")
        flags = "-n" if os.geteuid() == 0 else "-Urn"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-u", *sys.orig_argv[1:]])
    run_command("ip", "link", "set", "lo", "up")


def is_dropped(packet: bytearray, source: int, target: int, conditions: Conditions) -> bool:
    ends = source, target
    if ends in conditions.drop or len(packet) > min(conditions.mtu.get(n, 1500) for n in ends):
        return True
    return random.random() * 100 < max(
        BASE_LOSS_PERCENT, *(conditions.loss.get(n, 0) for n in ends)
    )


def queue(length: int, source: int, target: int, mbit: dict, free_at: dict) -> float | None:
    """When a packet has passed the thin links on its way, or None if a buffer is full."""
    at = time.monotonic()
    for site, way in (source, "out"), (target, "in"):
        if site in mbit:
            start = max(at, free_at.get((site, way), 0))
            if start - at > QUEUE_S:
                return None
            at = free_at[site, way] = start + length * 8e-6 / mbit[site]
    return at


def skip_relay(packet: bytearray) -> None:
    """A node's WAN port is one above the port that it listens on."""
    source, target = struct.unpack_from("!HH", packet, 20)
    is_to_node = target < 32768
    checksum = struct.unpack_from("!H", packet, 36)[0] + (1 if is_to_node else 0xFFFE)
    ports = (source, target - 1) if is_to_node else (source + 1, target)
    struct.pack_into("!HH", packet, 20, *ports)
    struct.pack_into("!H", packet, 36, (checksum & 0xFFFF) + (checksum >> 16))


def carry(tun: int, orders: Connection, places: list[dict]) -> None:
    number = {bytes(map(int, p["source_ip"].split("."))): n for n, p in enumerate(places)}
    delay = [
        [(20 + math.dist(a["position"], b["position"])) / 2000 for b in places] for a in places
    ]
    under_way, order, free_at = [], itertools.count(), {}
    conditions = orders.recv()
    orders.send(None)
    while True:
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else 1
        ready = select.select([tun, orders], [], [], wait)[0]
        if orders in ready:
            conditions = orders.recv()
            orders.send(None)
        for _ in range(200 if tun in ready else 0):
            try:
                packet = bytearray(os.read(tun, 2000))
            except BlockingIOError:
                break
            source, target = number.get(bytes(packet[12:16])), number.get(bytes(packet[16:20]))
            if packet[0] != PLAIN_IPV4 or packet[9] != TCP or None in (source, target):
                continue
            if is_dropped(packet, source, target, conditions):
                continue
            if sent_at := queue(len(packet), source, target, conditions.mbit, free_at):
                skip_relay(packet)
                heapq.heappush(under_way, (sent_at + delay[source][target], next(order), packet))
        due = time.monotonic()
        while under_way and under_way[0][0] <= due:
            os.write(tun, heapq.heappop(under_way)[2])
        time.sleep(0.0007)


def divert(addresses: list[str]) -> int:
    """Routes all packets between these addresses into a new device, and returns its descriptor."""
    need(has_own_network(), "routes may be changed only in a network namespace of the run's own")
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wan0", TUN_WITHOUT_HEADER))
    for setting in "route_localnet=1", "accept_local=1", "rp_filter=0":
        run_command("sysctl", "-w", f"net.ipv4.conf.wan0.{setting}")
    block = addresses[0].rsplit(".", 1)[0] + ".0/20"
    commands = [
        "link set wan0 up txqueuelen 20000",
        "route add default dev wan0 table 100",
        "rule add pref 100 lookup local",
        "rule del pref 0",
        *(f"rule add pref 10 from {ip} to {ip} lookup local" for ip in addresses),
        f"rule add pref 20 iif lo from {block} to {block} lookup 100",
    ]
    run_command("ip", "-batch", "-", input="\n".join(commands) + "\n")
    return tun


class WanLab(Lab):
    def start(self, *flags: object) -> None:
        super().start(*flags)
        places = json.loads((self.dir / "run/wan.json").read_text())["places"]
        self.do("down")
        tun = divert([place["source_ip"] for place in places])
        self.orders, theirs = multiprocessing.Pipe()

        def proxy() -> None:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            self.orders.close()
            with contextlib.suppress(EOFError):  # The run is over.
                carry(tun, theirs, places)

        multiprocessing.get_context("fork").Process(target=proxy, daemon=True).start()
        self.wan()
        self.do("up")
        self.read_sites()

    def wan(
        self,
        drop: Iterable = (),
        loss: dict | None = None,
        mbit: dict | None = None,
        mtu: dict | None = None,
    ) -> None:
        """Replaces all conditions."""
        self.orders.send(Conditions(set(drop), loss or {}, mbit or {}, mtu or {}))
        self.orders.recv()

    def between(
        self, these: Sequence[int], those: Sequence[int] | None = None, both: bool = True
    ) -> list[tuple[int, int]]:
        if those is None:
            those = [n for n in range(len(self.sites)) if n not in these]
        pairs = [(a, b) for a in these for b in those if a != b]
        return pairs + [(b, a) for a, b in pairs if both]

    def alone(self, *sites: int) -> list[tuple[int, int]]:
        return self.between(sites, range(len(self.sites)))
