"""Runs the same traffic through the relay, and through Linux's TCP with real packets dropped.

It makes a TUN device, so run it in a network namespace of its own: `unshare -Urn python -m ...`.
"""

import argparse
import asyncio
import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import socket
import statistics
import struct
import subprocess
import time
from collections import deque

import uvloop

from skerry.lab.geography import ACCESS_MS
from skerry.lab.wan.relay import Relay
from skerry.lab.wan.routes import Place, Route, Wan

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
PORT = 7000
# Name: connections, messages a second on each, and bytes a message. No rate means flat out.
# A chased message is followed by a second segment, whose acknowledgement shows that it was lost.
CHASE_AFTER_S = 0.003
TRAFFIC = {
    "sparse": (300, 1, 300),
    "chased": (300, 1, 300),
    "busy": (8, 100, 300),
    "pages": (40, 0.3, 60_000),
    "bulk": (2, None, 10_000),
}


def reflect_packets(round_trip_s: float, loss: float) -> None:
    """What is sent to 192.0.2.2 comes back from it, late or not at all."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wan", TUN_WITHOUT_HEADER))
    for command in ("address add 192.0.2.1/24 dev wan", "link set wan txqueuelen 10000 up"):
        subprocess.run(["ip", *command.split()], check=True)
    wire = deque()
    while True:
        wait_s = max(wire[0][0] - time.monotonic(), 0) if wire else None
        if select.select([tun], [], [], wait_s)[0]:
            packet = os.read(tun, 2000)
            if packet[0] >> 4 == 4 and random.random() >= loss:
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                wire.append((time.monotonic() + round_trip_s / 2, swapped))
        while wire and wire[0][0] <= time.monotonic():
            os.write(tun, wire.popleft()[1])


def run_relay(round_trip_s: float, loss: float) -> None:
    away = 1000 * round_trip_s - ACCESS_MS
    places = [Place("here", "127.0.0.1", (0, 0)), Place("there", "127.0.0.2", (away, 0))]
    route = Route("there", ("127.0.0.2", PORT + 1), ("127.0.0.2", PORT))
    relay = Relay(0, 1)
    relay.configure(Wan(places, [route], 1, 100 * loss, random.getrandbits(32)))
    relay.run()


async def measure(options: argparse.Namespace) -> None:
    delays_ms: dict[tuple[str, str], list[float]] = {}
    begins = time.monotonic() + 8
    ends = begins + options.seconds

    async def receive(reader: asyncio.StreamReader, _writer: asyncio.StreamWriter) -> None:
        name, path = (await reader.readline()).decode().split()
        with contextlib.suppress(asyncio.CancelledError):
            while True:
                (sent,) = struct.unpack_from("d", await reader.readexactly(TRAFFIC[name][2]))
                if begins < (now := time.monotonic()) < ends:
                    delays_ms.setdefault((name, path), []).append(1000 * (now - sent))
                if name == "chased":
                    await reader.readexactly(1)

    async def send(name: str, path: str, address: tuple[str, int]) -> None:
        _, rate, size = TRAFFIC[name]
        _, writer = await asyncio.open_connection(*address)
        if path != "relay":
            sock = writer.get_extra_info("socket")
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, path.encode())
        writer.write(f"{name} {path}\n".encode())
        while True:
            await asyncio.sleep(random.expovariate(rate) if rate else 0.005)
            writer.write(struct.pack("d", time.monotonic()).ljust(size))
            await writer.drain()
            if name == "chased":
                await asyncio.sleep(CHASE_AFTER_S)
                writer.write(b".")

    await asyncio.start_server(receive, "0.0.0.0", PORT, backlog=1024)
    paths = {"cubic": ("192.0.2.2", PORT), "relay": ("127.0.0.2", PORT + 1)}
    senders = [
        asyncio.create_task(send(name, path, address))
        for name, (connections, _, _) in TRAFFIC.items()
        for path, address in paths.items()
        for _ in range(connections)
    ]
    await asyncio.wait(senders, timeout=ends - time.monotonic())
    for (name, path), delays in sorted(delays_ms.items()):
        connections, rate, size = TRAFFIC[name]
        cuts = statistics.quantiles(delays, n=1000)
        figures = (
            f"one way, ms: mean {statistics.fmean(delays):.0f}, p50 {cuts[499]:.0f}, "
            f"p95 {cuts[949]:.0f}, p99.5 {cuts[994]:.0f}"
            if rate
            else f"{len(delays) * size / connections / options.seconds / 1000:.0f} kB/s each"
        )
        print(f"{name:7}{path:6} {figures} ({len(delays)} messages)", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--loss", type=float, default=1, help="percent")
    parser.add_argument("--seconds", type=float, default=40)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
        parser.error("run this under `unshare -Urn`")
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        parser.error("this user may not open /dev/net/tun, which delays and drops the packets")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    path = (options.round_trip_ms / 1000, options.loss / 100)
    for target in (reflect_packets, run_relay):
        multiprocessing.get_context("fork").Process(target=target, args=path, daemon=True).start()
    time.sleep(1)
    uvloop.run(measure(options))


if __name__ == "__main__":
    main()
