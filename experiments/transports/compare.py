"""The tail and the CPU of a call between two sites, by each way of outrunning a lost packet."""

import argparse
import multiprocessing
import tempfile
from pathlib import Path
from typing import NamedTuple

import uvloop

from experiments.transports import quic, tcp
from skerry.lab.reservations import AddressBlock, Reservations
from skerry.net.certificates import Authority

ROUND_TRIPS_MS = (30, 150)


class Trial(NamedTuple):
    number: int
    way: str
    round_trip_ms: int
    seconds: int
    loss: float
    block: AddressBlock
    authority: Authority
    folder: Path

    @property
    def port(self):
        return self.block.first_port

    def host(self, node):
        return self.block.ip(4 * self.number + node)


def spent(pids):
    """Seconds on a processor, and times that one was given."""
    stats = [Path(f"/proc/{pid}/schedstat").read_text().split() for pid in pids]
    return sum(int(stat[0]) for stat in stats) / 1e9, sum(int(stat[2]) for stat in stats)


def measure(trial, others, lines):
    pids, before = ["self", *others], []
    module = tcp if trial.way in tcp.WAYS else quic
    times = sorted(uvloop.run(module.call(trial, lambda: before.extend(spent(pids)))))
    cpu_s, turns = (after - began for after, began in zip(spent(pids), before, strict=True))
    beyond = [times[int(len(times) * p)] * 1000 - trial.round_trip_ms for p in (0.5, 0.99, 0.999)]
    figures = (*beyond, cpu_s * 1000 / len(times), turns / len(times))
    lines.put(f"{trial.round_trip_ms:4} {trial.way:<24}" + "".join(f"{n:10.2f}" for n in figures))


def start(target, *arguments):
    process = multiprocessing.get_context("fork").Process(target=target, args=arguments)
    process.start()
    return process


def run(work, *arguments):
    uvloop.run(work(*arguments))


def main(given, folder):
    reservations = Reservations()
    shared = given.seconds, given.loss / 100, reservations.block(None), Authority.create(), folder
    cases = [(way, ms) for ms in ROUND_TRIPS_MS for way in tcp.WAYS + quic.WAYS]
    processes, lines = [], multiprocessing.Queue()
    try:
        for number, case in enumerate(cases):
            trial = Trial(number, *case, *shared)
            module = tcp if trial.way in tcp.WAYS else quic
            processes.append(start(run, module.carry, trial))
            processes += [start(run, module.serve, trial, part) for part in ("server", "region")]
            processes.append(start(measure, trial, [p.pid for p in processes[-2:]], lines))
        heads = ("p50 ms", "p99 ms", "p99.9 ms", "CPU ms", "wake-ups")
        print(f"{'beyond the round trip':<29}" + "".join(f"{head:>10}" for head in heads))
        print(*sorted(lines.get(timeout=2 * given.seconds + 60) for _ in cases), sep="\n")
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--loss", type=float, default=1, help="percent")
    with tempfile.TemporaryDirectory() as directory:
        main(parser.parse_args(), Path(directory))
