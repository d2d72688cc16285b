"""What its hubs' far replicas cost a parent's node, when each has a large directory.

    python -m benchmarks.far_replicas --hubs 12 --keys 300000

It opens them all from real files in one process, with no network, and then has each give its whole
state, as it does for a compaction. 300,000 keys are about the directory of 50,000 projects.
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from pathlib import Path
from unittest.mock import Mock

import psutil

from skerry.hubs.far_replica import FarReplica
from skerry.hubs.far_state import FarFiles
from skerry.net.topology import Topology
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.runtime.process import real_runtime
from skerry.store.founding import restore_replica
from skerry.store.messages import Base
from skerry.store.snapshot import Snapshot, SnapshotHead

HUB = "hub"


def storage(folder):
    folder.mkdir(exist_ok=True)
    return DirectoryDisk(folder), FileBootMemory(folder / "mark")


def write(folders, keys):
    values = {b"table/%s" % os.urandom(16).hex().encode(): os.urandom(80) for _ in range(keys)}
    backup = b"".join(Snapshot(SnapshotHead(HUB, Base(), 1, 0, keys), values).pieces(bytes(8)))

    async def restore():
        for folder in folders:
            await restore_replica(*storage(folder), HUB, [f"{HUB}/a"], real_runtime(), backup, 2)

    asyncio.run(restore())


async def report(what, work):
    gaps, process = [], psutil.Process()
    began, cpu, before = time.monotonic(), time.process_time(), process.memory_info().rss
    task, last = asyncio.ensure_future(work), began
    while not task.done():
        await asyncio.sleep(0.001)
        gaps.append(-last + (last := time.monotonic()))
    task.result()
    cpu, grown = time.process_time() - cpu, process.memory_info().rss - before
    print(
        f"| {what} | {last - began:.2f} | {cpu:.2f} | {max(gaps) * 1e3:.0f} | {grown / 1e6:.0f} |"
    )


async def measure(folders):
    runtime, replicas = real_runtime(), []
    rpc, hub = Mock(topology=Topology([])), Mock(members=["a"])
    rpc.name, hub.name = "parent/node-1", HUB

    async def open_all():
        for folder in folders:
            files = FarFiles(runtime, *storage(folder), HUB)
            replicas.append(FarReplica(rpc, runtime, hub, files, await files.load()))

    async def export_all():
        for folder, replica in zip(folders, replicas, strict=True):
            await storage(folder)[0].replace("backup", await replica.compaction.whole_backup())

    print("| | Seconds | CPU seconds | Longest stall, ms | MB more |\n|---|---|---|---|---|")
    await report(f"Open {len(folders)}", open_all())
    await report("Write each one's state", export_all())
    await runtime.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hubs", type=int, default=12)
    parser.add_argument("--keys", type=int, default=300_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        folders = [Path(root, str(number)) for number in range(options.hubs)]
        # In another process, so that its garbage is not counted.
        (writer := multiprocessing.Process(target=write, args=(folders, options.keys))).start()
        writer.join()
        asyncio.run(measure(folders))


if __name__ == "__main__":
    main()
