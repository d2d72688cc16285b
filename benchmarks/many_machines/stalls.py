"""The moments at which a machine itself stood still, and the slow launches that they explain.

Each probe does next to nothing, at a priority above the fleet's if it may. So when one is late, the
cause is the machine's host, its disk or its network, and no software on it could have been quick.
"""

import multiprocessing
import os
import socket
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec import Struct

from skerry.lab.bench.figures import SlowLaunch
from skerry.lab.bench.headlines import columns
from skerry.lab.bench.machines import spread

CORE, DISK, NETWORK = "a core", "the disk", "the network"
EVERY_S = {CORE: 0.01, DISK: 0.04, NETWORK: 0.02}
SHORTEST_S = 0.015
ECHO_WITHIN_S = 2.0
# A launch is put down to stalls if they cover this share of its time.
EXPLAINED = 0.5
# The same test, this much later, shows how often it is met by chance.
CONTROL_AFTER_S = 3.0


class Stall(Struct, array_like=True):
    began: float
    seconds: float
    of: str


@contextmanager
def echoing(port: int, host: str) -> Iterator[None]:
    """Returns each datagram to its sender, for other machines' probes."""
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind((host, port))
        process = multiprocessing.get_context("fork").Process(target=_echo, args=[listener])
        process.start()
    try:
        yield
    finally:
        process.kill()


def watch(began: float, ended: float, folder: Path, peer: tuple[str, int]) -> list[Stall]:
    probes = [partial(_watch_core, core) for core in os.sched_getaffinity(0)]
    probes += partial(_watch_disk, folder), partial(_watch_network, peer)
    with ProcessPoolExecutor(len(probes), multiprocessing.get_context("spawn")) as pool:
        started = [pool.submit(probe, began, ended) for probe in probes]
        return [stall for probe in started for stall in probe.result()]


def _come_first() -> None:
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


def _echo(listener: socket.socket) -> None:
    _come_first()
    while True:
        listener.sendto(*listener.recvfrom(1))


def _watch_core(core: int, began: float, ended: float) -> list[Stall]:
    os.sched_setaffinity(0, [core])
    return _repeat(CORE, began, ended, lambda: None)


def _watch_disk(folder: Path, began: float, ended: float) -> list[Stall]:
    with tempfile.TemporaryFile(dir=folder) as file:

        def sync() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        return _repeat(DISK, began, ended, sync)


def _watch_network(peer: tuple[str, int], began: float, ended: float) -> list[Stall]:
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.connect(peer)
        line.settimeout(ECHO_WITHIN_S)

        def exchange() -> None:
            with suppress(OSError):
                line.send(b".")
                line.recv(1)

        return _repeat(NETWORK, began, ended, exchange)


def _repeat(of: str, began: float, ended: float, work: Callable[[], None]) -> list[Stall]:
    _come_first()
    time.sleep(max(began - time.time(), 0))
    found = []
    while (due := time.time() + EVERY_S[of]) < ended:
        time.sleep(EVERY_S[of])
        due = due if of == CORE else time.time()
        work()
        if (late_s := time.time() - due) >= SHORTEST_S:
            found.append(Stall(round(due, 4), round(late_s, 4), of))
    return found


def table(
    stalls: Mapping[int, list[Stall]],
    seconds: float,
    slowest: Sequence[tuple[SlowLaunch, Iterable[int]]],
) -> list[str]:
    """Each of the `slowest` launches comes with the machines that sent it and served it."""
    by_second = defaultdict[tuple[int, int], list[Stall]](list)
    for machine, own in stalls.items():
        for stall in own:
            for second in range(int(stall.began), int(stall.began + stall.seconds) + 1):
                by_second[machine, second].append(stall)
    met = Counter[tuple[str, float]]()
    for launch, machines in slowest:
        for shift in (0.0, CONTROL_AFTER_S):
            began, ended = launch.due + shift, launch.due + shift + launch.took_ms / 1000
            during = range(int(began), int(ended) + 1)
            near = [s for m in machines for second in during for s in by_second[m, second]]
            for of in (*EVERY_S, "any"):
                covered = _covered(_of(near, of), began, ended)
                met[of, shift] += covered >= EXPLAINED * (ended - began)
    heads = "% of the time: half of the machines / 90% / the last", "the slowest 1% in one"
    rows = [[f"stalls of {SHORTEST_S * 1000:g} ms or more", *heads, "by chance"]]
    for of in (*EVERY_S, "any"):
        shares = (100 * _covered(_of(own, of)) / seconds for own in stalls.values())
        counts = (met[of, shift] for shift in (0.0, CONTROL_AFTER_S))
        rows.append([of, spread(shares), *(f"{n / max(len(slowest), 1):.0%}" for n in counts)])
    return columns(rows)


def _of(stalls: list[Stall], of: str) -> list[Stall]:
    return [stall for stall in stalls if of in (stall.of, "any")]


def _covered(stalls: list[Stall], began: float = 0.0, ended: float = float("inf")) -> float:
    """The seconds of that span that lie in any of them."""
    total = 0.0
    for stall in sorted(stalls, key=lambda stall: stall.began):
        until = min(stall.began + stall.seconds, ended)
        total += max(until - max(stall.began, began), 0)
        began = max(began, until)
    return total
