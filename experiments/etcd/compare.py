"""Runs sites of Skerry's store and of etcd side by side, under the same load at the same time."""

import argparse
import json
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.lab.reservations import held_port
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.topology import Identity

REPLICAS = range(3)
WORKER = str(Path(__file__).with_name("worker.py"))


def free_ports(count: int) -> list[int]:
    return [held_port() for _ in range(count)]


def cpu_s(processes: list[subprocess.Popen]) -> float:
    threads = [path for p in processes for path in Path(f"/proc/{p.pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e9


def memory_mb(processes: list[subprocess.Popen]) -> float:
    pages = sum(int(Path(f"/proc/{p.pid}/statm").read_text().split()[1]) for p in processes)
    return pages * 4096 / 1e6 / len(processes)


class Side:
    def __init__(self, name: str, stack: ExitStack) -> None:
        self.name, self.stack = name, stack
        self.workers: list[subprocess.Popen] = []
        self.servers: list[subprocess.Popen] = []

    def start(self, command: list[str], **options) -> subprocess.Popen:
        process = subprocess.Popen(command, text=True, **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def add_worker(self, plan: dict) -> subprocess.Popen:
        command = [sys.executable, WORKER, json.dumps(plan)]
        self.workers.append(self.start(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        return self.workers[-1]


def add_skerry_site(side: Side, site: str, root: Path, marks: Path, ports: list[int]) -> None:
    authority = Authority.create()
    members = {f"{site}/node-{n}": f"127.0.0.1:{ports.pop()}" for n in REPLICAS}
    for name in members:
        home, key = root / name, Ed25519PrivateKey.generate()
        home.mkdir(parents=True)
        (home / "ca.pem").write_bytes(authority.certificate_pem)
        (home / "node.key").write_bytes(key_to_pem(key))
        certificate = authority.issue(Identity("site", site, name), key.public_key())
        (home / "node.pem").write_bytes(certificate)
        plan = {"site": site, "home": str(home), "members": members, "mark": str(marks / name)}
        side.servers.append(side.add_worker(plan))


def add_etcd_site(side: Side, site: str, root: Path, etcd: str, ports: list[int]) -> None:
    peers = {f"{site}-{n}": f"https://127.0.0.1:{ports.pop()}" for n in REPLICAS}
    for name, peer_url in peers.items():
        port = ports.pop()
        flags = {
            "name": name,
            "data-dir": root / name,
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "listen-client-urls": f"http://127.0.0.1:{port}",
            "advertise-client-urls": f"http://127.0.0.1:{port}",
            "initial-cluster": ",".join(f"{n}={url}" for n, url in peers.items()),
            "peer-auto-tls": "true",
        }
        # Left alone, each server would size its scheduler for every core of the shared machine.
        command = ["env", "GOMAXPROCS=2", etcd, *(f"--{k}={v}" for k, v in flags.items())]
        side.servers.append(side.start(command, stderr=subprocess.DEVNULL))
        side.add_worker({"port": port})


def run_phase(sides: list[Side], label: str, seconds: float, writes: float, reads: float) -> None:
    def usage() -> list[tuple[float, float]]:
        return [(cpu_s(s.servers), cpu_s([*{*s.servers, *s.workers}])) for s in sides]

    before = usage()
    for worker in (worker for side in sides for worker in side.workers):
        print(json.dumps([seconds, writes / 3, reads / 3]), file=worker.stdin, flush=True)
    results = [[json.loads(w.stdout.readline()) for w in side.workers] for side in sides]
    for side, start, end, parts in zip(sides, before, usage(), results, strict=True):
        servers, everything = ((b - a) / seconds for a, b in zip(start, end, strict=True))
        line = f"{label:7} {side.name:6} cores {servers:6.3f} (with clients {everything:6.3f})"
        for kind in ("write", "read"):
            if times := sorted(t for part in parts for t in part[kind]):
                p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
                line += f"  {kind} {len(times) / seconds:.0f}/s p50 {p50:.2f} p99 {p99:.2f} ms"
        errors = [error for part in parts for error in part["errors"]]
        print(f"{line}  {memory_mb(side.servers):.0f} MB  errors {len(errors)}", *errors[:1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--etcd", help="the etcd program; without it only Skerry runs")
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--writes", type=float, default=27, help="a second, for each site")
    parser.add_argument("--reads", type=float, default=67, help="a second, for each site")
    options = parser.parse_args()
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        marks = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        sides = [Side(name, stack) for name in ["skerry", "etcd"][: 1 + bool(options.etcd)]]
        ports = free_ports(9 * options.sites)
        for site in (f"site-{n}" for n in range(options.sites)):
            add_skerry_site(sides[0], site, root, marks, ports)
            if options.etcd:
                add_etcd_site(sides[1], site, root, options.etcd, ports)
        for worker in (worker for side in sides for worker in side.workers):
            assert worker.stdout.readline().startswith("ready")
        run_phase(sides, "warm-up", 2, options.writes, options.reads)
        run_phase(sides, "idle", options.seconds / 3, 0, 0)
        run_phase(sides, "loaded", options.seconds, options.writes, options.reads)


if __name__ == "__main__":
    main()
