"""One run: starts a lab, drives the clients and the faults, and keeps the record and the logs."""

import asyncio
import json
import shutil
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

from verification.record.clients.ending import end_servers, end_things, read_truth
from verification.record.clients.load import Load
from verification.record.clients.setup import (
    prepare_servers,
    prepare_things,
    start_servers,
    start_things,
)
from verification.record.clients.things import ThingClient
from verification.record.faults.base import Faults
from verification.record.faults.clocks import CLOCK_PROFILES, inflict_on_clocks
from verification.record.faults.disks import DISK_PROFILES, inflict_on_disks, preload
from verification.record.faults.grey import GREY, inflict_grey
from verification.record.faults.hubs import HUB_PROFILES, LARGE_SITES, inflict_on_hubs
from verification.record.faults.profiles import PROFILES, inflict, nemesis
from verification.record.faults.repairs import remove_strays
from verification.record.faults.wan import WanLab
from verification.record.lab import Lab, need
from verification.record.workload import HOSTS, host_size, now


@dataclass(frozen=True)
class Settings:
    seed: int
    profile: str = "all"
    seconds: int = 120
    sites: int = 6
    regions: int = 2
    overlap: int = 2
    gap: float = 3.0
    pace: float = 1.0
    loss: float = 0.0
    boot_ms: int = 0
    replicas: int = 3
    hosts: int = HOSTS
    hot: int = 0
    parts: str = "nets,volumes,directory,sets,usage"
    new_region: int = 0

    @property
    def kinds(self) -> list[str]:
        return {**PROFILES, "grey": GREY, **DISK_PROFILES, **CLOCK_PROFILES, **HUB_PROFILES}.get(
            self.profile, self.profile.split(",")
        )


async def inflict_all(faults: Faults, settings: Settings) -> None:
    """Returns once the faults are over, and the fleet has had its time to mend."""
    special = {"grey": inflict_grey} | dict.fromkeys(DISK_PROFILES, inflict_on_disks)
    special |= dict.fromkeys(CLOCK_PROFILES, inflict_on_clocks)
    special |= dict.fromkeys(HUB_PROFILES, inflict_on_hubs)
    strike = special.get(settings.profile, inflict)
    end = now() + settings.seconds
    work = [
        nemesis(faults, strike, settings.kinds, end, settings.gap) for _ in range(settings.overlap)
    ]
    if settings.profile == "grey":
        await asyncio.gather(*work)
        await asyncio.sleep(15)
    else:
        await asyncio.gather(asyncio.sleep(settings.seconds), *work)
        await asyncio.sleep(13)


async def drive(load: Load, client: ThingClient, settings: Settings) -> None:
    faults, lab = Faults(load, settings.seed), load.lab
    cpu = asyncio.ensure_future(faults.watch_cpu())
    pollers = start_servers(load)
    start_things(client)
    await asyncio.sleep(6)
    await inflict_all(faults, settings)
    load.stop = True
    await asyncio.wait(load.tasks, timeout=8)
    await asyncio.sleep(2)
    await read_truth(load)
    await asyncio.sleep(4)
    load.stop_watching = True
    await asyncio.wait(pollers, timeout=25)
    if "site_restore" in settings.kinds:
        await remove_strays(faults)
    await asyncio.gather(end_servers(load), end_things(client))
    code, out, _ = await faults.run(lab.skerry, "doctor", "--json", "--fleet", lab.dir / "fleet")
    load.note(op="doctor", t=now(), code=code, out=out[:20000], final=True)
    cpu.cancel()


def start_lab(lab: Lab, settings: Settings) -> None:
    flags = {
        "--sites": settings.sites,
        "--regions": settings.regions,
        "--hosts": settings.hosts,
        "--host-size": ",".join(map(str, host_size(settings.hosts))),
        "--seed": settings.seed,
    }
    if settings.profile == "grey":
        preload("slow_disk", lab.dir.parent)
    else:
        flags |= {
            "--loss": settings.loss,
            "--boot-ms": settings.boot_ms,
            "--replicas": settings.replicas,
        }
    if settings.profile in HUB_PROFILES:
        # The clients' limits are made for sites of one size.
        flags |= {
            "--large-sites": LARGE_SITES,
            "--hub-sizes": settings.hosts,
            "--hub-nodes": "1,2,3",
        }
    if settings.profile in DISK_PROFILES:
        preload("failing_disk", lab.dir.parent)
    if settings.profile in CLOCK_PROFILES:
        preload("wrong_clock", lab.dir.parent)
    lab.start(*(word for flag in flags.items() for word in flag))
    for _ in range(settings.new_region):
        lab.do("grow", "--sites", 1, "--new-region")
        lab.read_sites()


def write_record(lab: Lab, path: Path, settings: Settings) -> None:
    with path.open("w") as out:
        load = Load(lab, out, settings.seed, settings.pace, settings.hot)
        prepare_servers(load)
        client = ThingClient(load, settings.parts.split(","))
        prepare_things(client)
        load.note(op="args", args={name: str(value) for name, value in asdict(settings).items()})
        load.note(op="hubs", parents={s["name"]: s["parent"] for s in lab.sites if s.get("parent")})
        asyncio.run(drive(load, client, settings))
        for agent in lab.cluster()["agents"]:
            for line in (Path(agent["data_dir"]) / "guests.jsonl").read_text().splitlines():
                load.note(op="guest", **json.loads(line))


def record_run(skerry: Path, folder: Path, settings: Settings) -> None:
    need(skerry.exists(), "run this in a checkout after `make setup`, or set SKERRY")
    if settings.profile not in ("grey", *DISK_PROFILES, *CLOCK_PROFILES, *HUB_PROFILES):
        unknown = set(settings.kinds).difference(*PROFILES.values())
        need(not unknown, f"there is no profile or fault named {', '.join(sorted(unknown))}")
    need(settings.hosts in (HOSTS, 2 * HOSTS), f"a site has {HOSTS} hosts or {2 * HOSTS}")
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="record-", ignore_cleanup_errors=True) as scratch:
        lab = (WanLab if settings.profile == "grey" else Lab)(skerry, Path(scratch))
        try:
            start_lab(lab, settings)
            write_record(lab, folder / "record.jsonl", settings)
            shutil.copytree(lab.dir / "logs", folder, dirs_exist_ok=True)
            lab.do("down")
        finally:
            lab.stop()
