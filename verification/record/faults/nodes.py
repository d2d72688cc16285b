"""Kills, pauses, reboots, crowds and cuts off nodes, and takes their disks."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import sys
from pathlib import Path

from verification.record.faults.base import Faults

CROWD = Path(__file__).with_name("crowd.py")


async def fail(faults: Faults, nodes: list[str], how="kill", least=0, **facts) -> None:
    data = [Path(faults.process(n)["data_dir"]) for n in nodes]
    if how == "old":
        with faults.span("pause", nodes):
            faults.signal(nodes[0], signal.SIGSTOP)
            await asyncio.sleep(0.02)
            shutil.copytree(data[0], f"{data[0]}.old", dirs_exist_ok=True)
            faults.signal(nodes[0], signal.SIGCONT)
        await asyncio.sleep(4)
    with faults.span(how, nodes, **facts):
        for node in nodes:
            faults.signal(
                node, {"pause": signal.SIGSTOP, "term": signal.SIGTERM}.get(how, signal.SIGKILL)
            )
        await asyncio.sleep(least)
        await faults.hold()
        if how == "pause":
            for node in nodes:
                faults.signal(node, signal.SIGCONT)
        else:
            for _ in range(100):
                if not any(faults.process(n)["pid"] for n in nodes):
                    break
                await asyncio.sleep(0.1)
            for folder in data if how in ("wipe", "old") else ():
                shutil.rmtree(folder)
                if how == "old":
                    os.rename(f"{folder}.old", folder)
                else:
                    folder.mkdir(0o700)
            if "agent" in nodes[0]:
                faults.save_guests(nodes[0])
            await faults.lab_command("start", *nodes, *["--rebooted"] * (how == "reboot"))
    with faults.span("mending", nodes):
        for group in {n.split("/")[0] for n in nodes if "agent" not in n}:
            await faults.mended(group)


async def fail_minority(faults: Faults, site: str) -> None:
    """As many replicas fail as may, each in its own way: the leader, and then its successor."""
    failing = {}
    for _ in range(len(faults.members[site]) // 2):
        node = await faults.leader(site)
        if node in failing:
            node = faults.rng.choice([n for n in faults.members[site] if n not in failing])
        how = faults.rng.choice(["kill", "pause", "wipe", "old", "reboot"])
        failing[node] = asyncio.ensure_future(fail(faults, [node], how, least=2))
        await asyncio.sleep(faults.rng.choice([0, 0.3, 1, 2]))
    await asyncio.gather(*failing.values())


async def cut(faults: Faults, site: str, inside=None) -> None:
    with faults.span("cut", [site]):
        await faults.lab_command("cut", site)
        await asyncio.sleep(faults.rng.choice([0.5, 2, 3.5, 4.5, 6, 8, 12, 16, 24]))
        if inside:
            await inside()
        await faults.lab_command("heal", site)


async def crowd(faults: Faults, site: str) -> None:
    node = faults.rng.choice(faults.members[site])
    with faults.span("crowd", [], node=node):
        work = asyncio.ensure_future(
            faults.run(
                sys.executable,
                CROWD,
                faults.load.address[node].netloc,
                faults.load.tokens["admin"],
                22,
            )
        )
        for number in (signal.SIGKILL, signal.SIGSTOP):
            await asyncio.sleep(5)
            workers = [
                w
                for n in json.loads(
                    await faults.lab_command("status", node, "--json") or '{"nodes":[]}'
                )["nodes"]
                for w in n["workers"]
            ]
            if workers:
                worker = faults.rng.choice(workers)
                with (
                    faults.span("worker", [], node=node, signal=int(number)),
                    contextlib.suppress(ProcessLookupError),
                ):
                    os.kill(worker["pid"] if isinstance(worker, dict) else worker, number)
        await fail(faults, [await faults.leader(site)], leader=True)
        await work


async def one_dead(faults: Faults, site: str) -> None:
    """While one replica is dead, one or both of the others reboot. Nobody vouches."""
    dead, *rest = faults.rng.sample(faults.members[site], len(faults.members[site]))
    with faults.span("kill", [dead], one_dead=True):
        faults.signal(dead, signal.SIGKILL)
        await asyncio.sleep(faults.rng.choice([0, 0.3, 1, 4]))
        for _ in range(faults.rng.choice([1, 1, 2])):
            nodes = rest[: faults.rng.choice([1, len(rest)])]
            with faults.span("reboot", nodes):
                await faults.lab_command("kill", *nodes)
                await faults.lab_command("start", *nodes, "--rebooted")
            await asyncio.sleep(faults.rng.choice([3, 14, 20]))
        await faults.lab_command("start", dead, *["--rebooted"] * (faults.rng.random() < 0.5))
    with faults.span("mending", [dead]):
        await faults.mended(site)
