"""What a site's size costs one replica on a real disk: memory, a compaction, and a restart."""

import argparse
import asyncio
import gc
import random
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import uvloop

from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.node.tuning import GC_THRESHOLDS
from skerry.runtime import real_runtime
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.store import init_replica, open_store

KEYS_A_TRANSACTION, VALUE_BYTES = 1000, 150


def resident_mb() -> float:
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4096 / 1e6


def add_keys(tx) -> None:
    for _ in range(KEYS_A_TRANSACTION):
        tx.put(b"row\0" + random.randbytes(36), random.randbytes(VALUE_BYTES))


async def start(home: Path):
    runtime, network = real_runtime(), SimpleNamespace(identity=Identity("site", "s", "s/1"))
    files = DirectoryDisk(home / "data"), FileBootMemory(home / "mark")
    if not await files[0].names():
        await init_replica(*files, "s", ["s/1"], runtime)
    store = await open_store(runtime, Rpc(runtime, network, Topology([])), *files)
    return runtime, store.replica


async def measure(home: Path, keys: int) -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    runtime, replica = await start(home)
    while not replica.is_leader:
        await asyncio.sleep(0.1)
    empty_mb = resident_mb()
    for _ in range(keys // KEYS_A_TRANSACTION):
        await replica.write_now(add_keys)
    await asyncio.sleep(5)
    print(f"{keys} keys: {resident_mb() - empty_mb:.0f} MB more memory")

    compacting = asyncio.create_task(replica.compaction._run(replica.compaction._compact))
    began, waits = time.perf_counter(), []
    while not compacting.done():
        sent = time.perf_counter()
        await replica.write_now(lambda tx: tx.put(b"row\0", bytes(VALUE_BYTES)))
        waits.append(time.perf_counter() - sent)
    print(
        f"compaction: {time.perf_counter() - began:.2f} s; of the {len(waits)} writes meanwhile,"
        f" median {sorted(waits)[len(waits) // 2] * 1e3:.1f} ms, worst {max(waits) * 1e3:.0f} ms"
    )

    await runtime.stop()
    began = time.perf_counter()
    _, restarted = await start(home)
    assert restarted.status().keys >= keys
    print(f"restart from the snapshot: {time.perf_counter() - began:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=60_000)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure(Path(directory), parser.parse_args().keys))
