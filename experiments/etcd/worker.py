"""One replica's share of a site's load, against Skerry's store or against etcd.

The driver starts it with a JSON plan. It prints "ready" once its site serves, then runs one phase
for each line that it reads and prints that phase's latencies.
"""

import asyncio
import gc
import json
import random
import sys
import time
from collections import deque
from pathlib import Path

import uvloop

from skerry.net.rpc import Rpc
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group, Member, Topology
from skerry.node.tuning import GC_THRESHOLDS
from skerry.runtime import real_runtime
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.runtime.errors import Conflict
from skerry.store import init_replica, open_store

# Like a launch: a server's row, its index entry, its host and its project's rights.
ROW, HOST, RIGHTS = bytes(600), bytes(200), bytes(100)
LIVE_ROWS = 5000
TIMEOUT_S = 10.0
# Timers count whole milliseconds, and that much lateness is the load generator's own.
TIMER_STEP_S = 0.001


def writes_of(row: bytes, is_launch: bool) -> dict[bytes, bytes | None]:
    return {
        b"server\0" + row: ROW if is_launch else None,
        b"by-project\0" + row: b"" if is_launch else None,
        b"host\0%d" % (row[0] % 40): HOST,
        b"rights\0%d" % row[1]: RIGHTS,
    }


class SkerrySite:
    async def connect(self, plan: dict) -> str:
        self.site, home = plan["site"], Path(plan["home"])
        members = tuple(Member(name, self.site, at, at) for name, at in plan["members"].items())
        runtime = real_runtime()
        network = TlsNetwork(home / "ca.pem", home / "node.pem", home / "node.key")
        rpc = Rpc(runtime, network, Topology([Group(self.site, "site", 1, "region", members)]))
        disk, mark = DirectoryDisk(home / "data"), FileBootMemory(plan["mark"])
        await init_replica(disk, mark, self.site, list(plan["members"]), runtime)
        self.store = await open_store(runtime, rpc, disk, mark)
        self.store.serve_write("change", self.change, rpc.own_group)
        self.store.serve_read("show", lambda view, _, key: view.get(key) or b"", rpc.own_group)
        await rpc.listen(plan["members"][rpc.name])
        while not self.store.replica.status().can_serve:
            await asyncio.sleep(0.1)
        return self.store.replica.status().role

    def change(self, tx, _, argument: bytes) -> bytes:
        row, is_launch = argument[1:], bool(argument[0])
        if (tx.get(b"server\0" + row) is None) != is_launch:
            raise Conflict("The row is not as expected.")
        for key, value in writes_of(row, is_launch).items():
            tx.delete(key) if value is None else tx.put(key, value)
        return b""

    async def write(self, row: bytes, is_launch: bool) -> None:
        await self.store.write(self.site, "change", bytes([is_launch]) + row, TIMEOUT_S)

    async def read(self, row: bytes) -> bytes:
        return await self.store.read(self.site, "show", b"server\0" + row, TIMEOUT_S)


class EtcdSite:
    async def connect(self, plan: dict) -> str:
        import aetcd

        while True:
            self.client = aetcd.Client("127.0.0.1", plan["port"], timeout=TIMEOUT_S)
            try:
                await self.client.get(b"ready")
                return "client"
            except aetcd.ClientError:
                await self.client.close()
                await asyncio.sleep(0.3)

    async def write(self, row: bytes, is_launch: bool) -> None:
        ops = self.client.transactions
        version = ops.version(b"server\0" + row)
        changes = [
            ops.delete(key) if value is None else ops.put(key, value)
            for key, value in writes_of(row, is_launch).items()
        ]
        check = version == 0 if is_launch else version > 0
        succeeded, _ = await self.client.transaction([check], changes, [])
        if not succeeded:
            raise Conflict("The row is not as expected.")

    async def read(self, row: bytes) -> bytes:
        found = await self.client.get(b"server\0" + row)
        return found.value if found else b""


class Load:
    """Open loop: latency runs from the moment at which a request was due."""

    def __init__(self, site: SkerrySite | EtcdSite) -> None:
        self.site = site
        self.rows: deque[bytes] = deque()

    async def run(self, seconds: float, writes_per_s: float, reads_per_s: float) -> dict:
        self.results: dict[str, list] = {"write": [], "read": [], "errors": []}
        rate, due = writes_per_s + reads_per_s, time.monotonic()
        end = due + seconds
        async with asyncio.TaskGroup() as requests:
            while rate and (due := due + random.expovariate(rate)) < end:
                if (wait_s := due - time.monotonic()) > 0:
                    await asyncio.sleep(max(wait_s, TIMER_STEP_S))
                start = min(time.monotonic(), due + TIMER_STEP_S)
                kind = "write" if random.random() * rate < writes_per_s else "read"
                requests.create_task(self.request(kind, start))
        await asyncio.sleep(end - time.monotonic())
        return self.results

    async def request(self, kind: str, start: float) -> None:
        try:
            if kind == "read":
                row = self.rows[-1] if self.rows else None
                if await self.site.read(row or b"none") != (ROW if row else b""):
                    raise AssertionError("a read missed an acknowledged write")
            elif len(self.rows) > LIVE_ROWS:
                await self.site.write(self.rows.popleft(), False)
            else:
                await self.site.write(row := random.randbytes(16), True)
                self.rows.append(row)
        except Exception as error:
            self.results["errors"].append(repr(error))
        else:
            self.results[kind].append(round((time.monotonic() - start) * 1000, 3))


async def main() -> None:
    plan = json.loads(sys.argv[1])
    site = EtcdSite() if "port" in plan else SkerrySite()
    role = await site.connect(plan)
    gc.set_threshold(*GC_THRESHOLDS)
    gc.freeze()
    load = Load(site)
    print("ready", role, flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        results = json.dumps(await load.run(*json.loads(line)))
        # The pipe may be full, and the other replicas still need this one.
        await asyncio.to_thread(print, results, flush=True)


if __name__ == "__main__":
    uvloop.run(main())
