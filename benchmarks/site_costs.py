"""What one site's three nodes spend on an idle second, a status read and a server's life.

    python benchmarks/site_costs.py
    ../old/.venv/bin/python benchmarks/site_costs.py     # another release, for comparison

It starts a lab of one site. Calls go to each node in turn, and the CPU of an idle span of the same
length is subtracted. It also gives a launch's median, alone and in bursts. Every answer is checked.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path
from statistics import median

import uvloop

from skerry.lab import launch
from skerry.lab.bench import accounts
from skerry.lab.bench.fleet import SERVERS, Fleet

READS_PER_S, LIFE_S = 60, 0.15
# The launches in each burst, and the seconds from one to the next.
BURSTS = {1: 0.15, 24: 0.5, 64: 1.0}


def cpu_ms(pids):
    threads = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e6


async def measure(directory, pids, given):
    fleet = Fleet(directory)
    access = await accounts.prepare(fleet)
    project, token = await accounts.open_project(fleet, access, 0, 0)
    await accounts.set_quota(fleet, access, 0, project, 2000, 2000)
    server = {"name": "vm", "flavorRef": accounts.flavor_id(1), "imageRef": accounts.IMAGE_ID}
    order = {"server": server | {"networks": "auto", "availability_zone": fleet.sites[0]["name"]}}
    took_ms = []

    async def ask(method, path, status, body=None):
        answer = await fleet.call(0, method, path, token, body)
        assert answer.status == status, (method, answer.status, answer.body)
        return answer

    async def make():
        return f"{SERVERS}/{(await ask('POST', SERVERS, 202, order)).json()['server']['id']}"

    async def live():
        began = time.monotonic()
        path = await make()
        took_ms.append(1000 * (time.monotonic() - began))
        await asyncio.sleep(LIFE_S)
        await ask("DELETE", path, 204)

    async def read(turn):
        shown = (await ask("GET", standing[turn % len(standing)], 200)).json()["server"]
        assert shown["status"] == "ACTIVE", shown

    async def spend(every_s, work, idle_ms_a_second):
        """Returns the CPU for each time that the work is done."""
        began, before, tasks = time.monotonic(), cpu_ms(pids), []
        for turn in range(max(round(given.seconds / every_s), 1)):
            tasks.append(asyncio.ensure_future(work(turn)))
            await asyncio.sleep(began + (turn + 1) * every_s - time.monotonic())
        await asyncio.gather(*tasks, asyncio.sleep(0.5))
        return (cpu_ms(pids) - before - idle_ms_a_second * (time.monotonic() - began)) / len(tasks)

    standing = [await make() for _ in range(100)]
    await asyncio.gather(*(live() for _ in range(3 * max(BURSTS))))
    await asyncio.sleep(given.rest)
    before = cpu_ms(pids)
    await asyncio.sleep(given.seconds)
    idle = (cpu_ms(pids) - before) / given.seconds
    print(f"idle: {idle:.1f} ms of CPU a second")
    print(f"a status read: {await spend(1 / READS_PER_S, read, idle):.2f} ms of CPU")
    for size, every_s in BURSTS.items():
        took_ms.clear()
        each = await spend(
            every_s, lambda _, n=size: asyncio.gather(*(live() for _ in range(n))), idle
        )
        print(f"{size} at once: {each / size:.2f} ms of CPU a life; p50 {median(took_ms):.1f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=10, help="for each figure")
    parser.add_argument("--rest", type=float, default=20, help="seconds before the idle span")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = launch.up(Path(folder, "lab"), owner=os.getpid(), sites=1)
        try:
            pids = [node["pid"] for node in lab.cluster["sites"][0]["nodes"]]
            uvloop.run(measure(Path(folder, "lab"), pids, given))
        finally:
            lab.down()
