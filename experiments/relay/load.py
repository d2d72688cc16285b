"""Sends stamped messages through relays, and measures the delay beyond the geography's."""

import argparse
import gc
import multiprocessing
import random
import select
import socket
import statistics
import struct
import time

import psutil
import uvloop

from experiments.relay import on_asyncio
from skerry.lab import geography
from skerry.lab.reservations import AddressBlock
from skerry.lab.wan.relay import Relay
from skerry.lab.wan.routes import Place, Route, Wan
from skerry.node.process import allow_many_files

SITES, REGIONS = 300, 15
MESSAGE = struct.Struct("d292x")
SO_TIMESTAMPNS = 35


def make_wan(relays: int) -> Wan:
    block, centres = AddressBlock.at_random(), geography.region_centres(1, REGIONS)
    places = [
        Place(str(n), block.ip(n), geography.site_position(1, str(n), centres[n % REGIONS]))
        for n in range(1, SITES + 1)
    ]
    port = block.first_port
    routes = [Route(p.name, (p.source_ip, port), (p.source_ip, port + 1)) for p in places]
    return Wan(places, routes, relays)


def run_relay(kind: str, wan: Wan, shard: int) -> None:
    gc.freeze()
    gc.set_threshold(2000, 10, 1000)
    if kind == "asyncio":
        uvloop.run(on_asyncio.serve(wan, shard))
    relay = Relay(shard, wan.relays)
    relay.configure(wan)
    relay.run()


def run_load(wan: Wan, shard: int, options, ready, results) -> None:
    """Holds both ends of its connections. The kernel stamps arrivals, so it may read late."""
    gc.disable()
    chance, poller, receivers, senders = random.Random(shard), select.epoll(), {}, []
    mine = list(zip(wan.places, wan.routes, strict=True))[shard :: options.loaders]
    for there, route in mine:
        listener = socket.create_server(route.target, backlog=1024)
        count = max(1, options.connections // SITES)
        for here in chance.sample([place for place in wan.places if place is not there], count):
            sender = socket.create_connection(route.listen, source_address=(here.source_ip, 0))
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            senders.append((sender, geography.round_trip_ms(here.position, there.position) / 2000))
        receivers[listener] = count
    for listener in list(receivers):
        for _ in range(receivers.pop(listener)):
            receiver = listener.accept()[0]
            receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            receivers[receiver.fileno()] = receiver
            poller.register(receiver, select.EPOLLIN)
    time.sleep(1)
    ready.wait()
    excess_ms, next_send = [], time.time()
    ends = next_send + options.seconds
    while (now := time.time()) < ends + 1:
        while next_send <= min(now, ends):
            sender, one_way_s = chance.choice(senders)
            sender.send(MESSAGE.pack(time.time() + one_way_s))
            next_send += chance.expovariate(options.rate / options.loaders)
        for fd, _ in poller.poll(0):
            data, [(_, _, stamp)], _, _ = receivers[fd].recvmsg(MESSAGE.size, 64)
            seconds, nanoseconds = struct.unpack("qq", stamp)
            excess_ms.append(1000 * (seconds + nanoseconds / 1e9 - MESSAGE.unpack(data)[0]))
        time.sleep(0.0001)
    results.put(excess_ms)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kind", choices=["epoll", "asyncio"], default="epoll")
    for name, default in dict(
        relays=5, loaders=3, connections=21000, rate=40000, seconds=10
    ).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    allow_many_files()
    wan, fork = make_wan(options.relays), multiprocessing.get_context("fork")
    relays = [
        fork.Process(target=run_relay, args=(options.kind, wan, shard), daemon=True)
        for shard in range(options.relays)
    ]
    for relay in relays:
        relay.start()
    time.sleep(1)
    ready, results = fork.Barrier(options.loaders + 1), fork.Queue()
    for shard in range(options.loaders):
        fork.Process(
            target=run_load, args=(wan, shard, options, ready, results), daemon=True
        ).start()

    def cpu_s() -> float:
        return sum(sum(psutil.Process(relay.pid).cpu_times()[:2]) for relay in relays)

    ready.wait(60)
    before = cpu_s()
    time.sleep(options.seconds)
    used_s = cpu_s() - before
    excess = [ms for _ in range(options.loaders) for ms in results.get(timeout=60)]
    cuts = statistics.quantiles(excess, n=1000)
    print(
        f"{options.kind}, {options.relays} relays: {len(excess) / options.seconds:.0f} messages/s, "
        f"{used_s / options.seconds:.2f} cores, {1e6 * used_s / len(excess):.0f} us each; "
        f"excess ms min {min(excess):.2f} p50 {cuts[499]:.2f} "
        f"p99 {cuts[989]:.2f} p99.9 {cuts[998]:.2f}"
    )


if __name__ == "__main__":
    main()
