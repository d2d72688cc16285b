"""Disks that are slow, full, failing or hung, through a library that the lab's processes load."""

import asyncio
import enum
import os
from pathlib import Path

from verification.record.faults.base import Faults
from verification.record.faults.profiles import inflict
from verification.record.lab import Lab, run_command

DISK_PROFILES = {
    "disks": ["failing_disk", "failing_disk", "failing_disk", "kill_leader", "cut"],
    "many_disks": ["failing_disks", "failing_disks", "failing_disks", "failing_host_disk", "cut"],
    "full_disks": ["full_disk", "full_disks", "full_disks", "full_host_disk", "kill_leader", "cut"],
}
# A log has some room left in the blocks that it already has.
FILLS_LOG_S = 10


class Disk(enum.IntEnum):
    WELL, SYNCS_FAIL, WRITES_FAIL, ALL_FAILS, SYNCS_HANG, ALL_HANGS, FULL = range(7)


def preload(name: str, folder: Path) -> None:
    """Builds one of this folder's C files, for every process that starts from now on."""
    library = folder / f"{name}.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(f"{name}.c"))
    os.environ["LD_PRELOAD"] = str(library)


def slow_disk(lab: Lab, node: str, ms: int) -> None:
    (lab.dir / "machines" / node / "sync-ms").write_text(str(ms))


def set_disk(lab: Lab, node: str, disk: Disk) -> None:
    setting = lab.dir / "logs" / f"{node.replace('/', '.')}.log.disk"
    draft = setting.with_suffix(".new")
    draft.write_text(str(disk.value))
    draft.rename(setting)


async def choose_machines(faults: Faults, kind: str, group: str) -> list[str]:
    rng, members = faults.rng, faults.members[group]
    if kind.endswith("host_disk"):
        return [f"{group}/agent"]
    if kind.endswith("disks"):
        return rng.sample(members, rng.choice([len(members) // 2 + 1, len(members)]))
    return [rng.choice([await faults.leader(group), rng.choice(members)])]


async def restart_on_full_disks(faults: Faults, machines: list[str]) -> None:
    """None, some or all of them. One that cannot start is started once its disk has room."""
    await asyncio.sleep(FILLS_LOG_S)
    if restarted := [name for name in machines if faults.rng.random() < 0.4]:
        await faults.lab_command("kill", *restarted)
        if "agent" in restarted[0]:
            faults.save_guests(restarted[0])
        await faults.run(faults.lab.skerry, "lab", "start", *restarted, "--dir", faults.lab.dir)


async def inflict_on_disks(faults: Faults, kind: str) -> None:
    """Some of a group's disks fail for a while. A process that stops for that is started again."""
    if "disk" not in kind:
        await inflict(faults, kind)
        return
    is_host, is_full = kind.endswith("host_disk"), kind.startswith("full")
    group = faults.rng.choice(faults.load.sites if is_host else list(faults.members))
    if group in faults.busy:
        return
    faults.busy.add(group)
    machines = await choose_machines(faults, kind, group)
    failures = [each for each in Disk if each not in (Disk.WELL, Disk.FULL)]
    disk = Disk.FULL if is_full else faults.rng.choice(failures)
    with faults.span(kind, machines, how=disk.name):
        for machine in machines:
            set_disk(faults.lab, machine, disk)
        if is_full:
            await restart_on_full_disks(faults, machines)
        await faults.hold()
        for machine in machines:
            set_disk(faults.lab, machine, Disk.WELL)
        await asyncio.sleep(3)  # A process that is stopping has time to end.
        if stopped := [name for name in machines if not faults.process(name)["pid"]]:
            if is_host:
                faults.save_guests(stopped[0])
            await faults.lab_command("start", *stopped)
        await faults.mended(group)
    faults.busy.discard(group)
