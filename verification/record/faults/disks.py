"""Disks that are slow, give I/O errors or hang, through a library that the lab's processes load."""

import asyncio
import enum
import os
from pathlib import Path

from verification.record.faults.base import Faults
from verification.record.faults.profiles import inflict
from verification.record.lab import Lab, run_command

DISKS = ["failing_disk", "failing_disk", "failing_disk", "kill_leader", "cut"]


class Disk(enum.IntEnum):
    WELL, SYNCS_FAIL, WRITES_FAIL, ALL_FAILS, SYNCS_HANG, ALL_HANGS = range(6)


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


async def inflict_on_disks(faults: Faults, kind: str) -> None:
    """One replica's disk fails for a while. A node that stops for that is started again."""
    if kind != "failing_disk":
        await inflict(faults, kind)
        return
    group = faults.rng.choice(list(faults.members))
    if group in faults.busy:
        return
    faults.busy.add(group)
    node = faults.rng.choice([await faults.leader(group), faults.rng.choice(faults.members[group])])
    disk = faults.rng.choice([each for each in Disk if each != Disk.WELL])
    with faults.span(kind, [node], how=disk.name):
        set_disk(faults.lab, node, disk)
        await faults.hold()
        set_disk(faults.lab, node, Disk.WELL)
        await asyncio.sleep(3)  # A node that is stopping has time to end.
        if not faults.process(node)["pid"]:
            await faults.lab_command("start", node)
        await faults.mended(group)
    faults.busy.discard(group)
