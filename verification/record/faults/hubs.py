"""Faults of hubs and their parents. A hub and its parent count as one group."""

import asyncio
import shutil
import signal
from pathlib import Path

from verification.record.faults.base import Faults
from verification.record.faults.nodes import cut, fail
from verification.record.workload import now

_STOPS = ["hub_kill", "hub_pause", "hub_reboot", "hub_power_cut", "hub_old_disk"]
_AROUND = ["hub_cut", "hub_cut_restart", "parent_cut", "parent_one", "parent_all", "new_parent"]
HUB_PROFILES = {"hubs": [*_STOPS, *_AROUND], "hub_disks": ["hub_lost_disks", "hub_kill", "hub_cut"]}
LARGE_SITES = 3


async def inflict_on_hubs(faults: Faults, kind: str) -> None:
    rng, parents = faults.rng, faults.parents
    hub = rng.choice(sorted(parents))
    parent, nodes = parents[hub], faults.members[hub]
    cuts, replicas = {f"cut {hub}", f"cut {parent}"}, {hub, parent}
    groups = {
        "hub_cut": {f"cut {hub}"},
        "parent_cut": {f"cut {parent}"},
        "hub_cut_restart": {f"cut {hub}", *replicas},
        # A hub of one keeps only what it did while its parent was there.
        "hub_old_disk": cuts | replicas,
        "hub_lost_disks": cuts | replicas,
        "new_parent": {*parents, *faults.load.sites, *(f"cut {s}" for s in faults.load.sites)},
    }.get(kind, replicas)
    if groups & faults.busy:
        return
    faults.busy |= groups
    try:
        match kind:
            case "hub_kill" | "hub_pause" | "hub_reboot":
                node = rng.choice([await faults.leader(hub), rng.choice(nodes)])
                await fail(faults, [node], kind.removeprefix("hub_"))
            case "hub_power_cut":
                await fail(faults, nodes, "reboot")
            case "hub_old_disk":
                await _whole(faults, hub)
                await _go_back(faults, rng.choice(nodes))
            case "hub_lost_disks" if len(nodes) < 3:
                await _whole(faults, hub)
                await _lose_disks(faults, hub)
            case "hub_cut" | "parent_cut":
                await cut(faults, hub if kind == "hub_cut" else parent)
            case "hub_cut_restart":
                # A hub of two that reboots in a cut waits for the heal.
                how = "kill" if len(nodes) == 2 else "reboot"
                await cut(faults, hub, lambda: fail(faults, nodes, how))
            case "parent_one":
                how = rng.choice(["kill", "pause", "reboot", "wipe"])
                await fail(faults, [rng.choice(faults.members[parent])], how)
            case "parent_all":
                await fail(faults, faults.members[parent], rng.choice(["kill", "reboot"]))
            case "new_parent":
                new = rng.choice([s for s in faults.load.sites if s not in (*parents, parent)])
                with faults.span("new_parent", [], hub=hub, parent=new):
                    await faults.insist("site", "set-parent", hub, "--to", new)
                    parents[hub] = new
                    await _whole(faults, hub)
        if kind.startswith("parent") and kind != "parent_cut":
            for each in [each for each in parents if parents[each] == parent]:
                await _whole(faults, each)
    finally:
        faults.busy -= groups


async def _whole(faults: Faults, hub: str) -> None:
    """Until `skerry group status` has nothing to say of it. A cut may be in the way for a while."""
    end = now() + 90
    while (found := await faults.operate("group", "status", hub))[0]:
        if now() > end:
            return faults.load.note(op="trouble", t=now(), what=f"{hub} is not whole: {found[1]}")
        await asyncio.sleep(1)


async def _until_dead(faults: Faults, nodes: list[str]) -> None:
    for node in nodes:
        faults.signal(node, signal.SIGKILL)
    while any(faults.process(node)["pid"] for node in nodes):
        await asyncio.sleep(0.1)


async def _go_back(faults: Faults, node: str) -> None:
    """Across a reboot, so that the node itself cannot tell."""
    data = Path(faults.process(node)["data_dir"])
    with faults.span("pause", [node]):
        faults.signal(node, signal.SIGSTOP)
        await asyncio.sleep(0.02)
        shutil.copytree(data, f"{data}.old", dirs_exist_ok=True)
        faults.signal(node, signal.SIGCONT)
    await asyncio.sleep(4)
    with faults.span("reboot", [node], is_old=True):
        await _until_dead(faults, [node])
        shutil.rmtree(data)
        Path(f"{data}.old").rename(data)
        await faults.lab_command("start", node, "--rebooted")
        await faults.mended(node.split("/")[0])


async def _lose_disks(faults: Faults, hub: str) -> None:
    """It counts as a restore from a backup that was taken as they died."""
    nodes = faults.members[hub]
    with faults.span("restore", nodes, group=hub, backup=now() - 0.5 * (len(nodes) - 1)):
        await _until_dead(faults, nodes)
        for data in (Path(faults.process(node)["data_dir"]) for node in nodes):
            shutil.rmtree(data)
            data.mkdir(0o700)
        await faults.lab_command("start", *nodes, "--rebooted")
        await faults.insist("group", "restore", hub, "--from-parent", "--yes")
        await faults.mended(hub)
