"""Splits, flaps, one-way cuts, loss, thin links, slow disks and stuttering nodes.

A sick site is noted as cut and a slow node as paused, so refusals are excused, and only wrong
answers count.
"""

import asyncio
import os
import signal
import time

from verification.record.faults.base import Faults
from verification.record.faults.disks import slow_disk
from verification.record.faults.profiles import inflict
from verification.record.workload import now

OF_NODES = ["disk", "disk", "stutter", "stutter"]
OF_LINKS = ["split", "split", "flap", "mute", "deaf", "loss", "thin", "partial", "partial", "mtu"]
GREY = [*OF_NODES, *OF_LINKS, "kill_leader", "region_all", "index_one"]


def stutter(pid: int, stopped_s: float, running_s: float, seconds: float) -> None:
    end = now() + seconds
    while now() < end:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(stopped_s)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(running_s)


async def slow_node(faults: Faults, kind: str, group: str, seconds: float) -> None:
    rng = faults.rng
    node = rng.choice([await faults.leader(group), rng.choice(faults.members[group])])
    with faults.span("pause", [node], how=kind):
        slow_disk(faults.lab, node, rng.choice([300, 900, 3000]) * (kind == "disk"))
        if kind == "disk":
            await asyncio.sleep(seconds)
        else:
            rhythm = rng.choice([(0.45, 0.05), (0.9, 0.1), (2, 0.3)])
            await asyncio.to_thread(stutter, faults.process(node)["pid"], *rhythm, seconds)
        slow_disk(faults.lab, node, 0)
        await faults.mended(group)


async def spoil_links(faults: Faults, kind: str, seconds: float) -> None:
    lab, rng, sites = faults.lab, faults.rng, faults.load.sites
    sick = rng.sample(range(len(sites)), len(sites) // 2 if kind == "split" else rng.choice([1, 2]))
    conditions = {
        "split": dict(drop=lab.between(sick)),
        "flap": dict(drop=lab.alone(*sick)),
        "mute": dict(drop=lab.between(sick, both=False)),
        "deaf": dict(drop=[p[::-1] for p in lab.between(sick, both=False)]),
        "loss": dict(loss=dict.fromkeys(sick, 25)),
        "mtu": dict(mtu=dict.fromkeys(sick, 1400)),
        "thin": dict(mbit=dict.fromkeys(sick, 0.25)),
        "partial": dict(drop=lab.between(sick, rng.sample(range(len(sites)), 3))),
    }[kind]
    targets = sites if kind in ("split", "partial") else [sites[n] for n in sick]
    with faults.span("cut", targets, how=kind, sick=sick):
        end = now() + seconds
        while now() < end:
            lab.wan(**conditions)
            await asyncio.sleep(rng.uniform(1, 7) if kind == "flap" else seconds)
            lab.wan()
            await asyncio.sleep(rng.uniform(0.3, 2) * (kind == "flap"))


async def inflict_grey(faults: Faults, kind: str) -> None:
    if kind not in OF_NODES + OF_LINKS:
        await inflict(faults, kind)
        return
    group = faults.rng.choice(list(faults.members)) if kind in OF_NODES else "wan"
    if group in faults.busy:
        return
    faults.busy.add(group)
    seconds = faults.rng.choice([4, 8, 14, 22])
    if kind in OF_NODES:
        await slow_node(faults, kind, group, seconds)
    else:
        await spoil_links(faults, kind, seconds)
    faults.busy.discard(group)
