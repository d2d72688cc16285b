"""The operator's repairs: restores, work on hosts, and moves of homes."""

import asyncio
import json
import signal
from pathlib import Path

from verification.record.faults.base import Faults
from verification.record.workload import now


async def restore(faults: Faults, group: str) -> None:
    t0 = now()
    code, out = await faults.operate(
        "group", "backup", group, "--to", faults.lab.dir / "backups", "--json"
    )
    if code == 0:
        await asyncio.sleep(faults.rng.choice([1, 5, 12]))
        with faults.span("restore", faults.members[group], group=group, backup=t0):
            for _ in range(8):
                if (
                    await faults.operate(
                        "group",
                        "restore",
                        group,
                        json.loads(out)["files"][group],
                        "--yes",
                        "--discard-current",
                        "--wait",
                        40,
                    )
                )[0] == 0:
                    break
            await faults.mended(group)
        await asyncio.sleep(8)
        await remove_strays(faults)


async def remove_strays(faults: Faults) -> None:
    gate = asyncio.Semaphore(4)
    for _ in range(2):
        code, out, _ = await faults.run(
            faults.lab.skerry, "doctor", "--json", "--fleet", faults.lab.dir / "fleet"
        )
        faults.load.note(op="doctor", t=now(), code=code, out=out[:20000], final=False)
        strays = {
            (t["message"].split()[0], t["subject"].split()[1])
            for t in json.loads(out or "{}").get("troubles", ())
            if t["kind"] == "unknown_guest"
        }
        if not faults.load.stop or not strays:
            return

        async def remove(host, vm):
            async with gate:
                await faults.operate("host", "remove-guest", host, vm, "--yes")

        await asyncio.gather(*(remove(*s) for s in strays))


async def work_on_host(faults: Faults, kind: str, site: str) -> None:
    """Work on hosts. The histories of this site's servers are then not judged, but all else is."""
    agent, hosts = f"{site}/agent", faults.process(f"{site}/agent")["hosts"]
    host = faults.rng.choice(hosts)
    with faults.span("rough", [agent], group=site, how=kind, host=host):
        if kind == "drain":
            await faults.operate("host", "drain", host)
            await faults.hold()
            await faults.insist("host", "enable", host)
        elif kind == "flaky":
            config = Path(faults.process(agent)["config"])
            was = text = config.read_text()
            for verb in ("boot", "change", "remove"):
                failing = faults.rng.sample(hosts, faults.rng.choice([0, 1, 1, 2, 3]))
                text = text.replace(
                    f"{verb}_fails_on = []",
                    f"{verb}_fails_on = {json.dumps(failing)}",
                )
            for setting in (
                text.replace("change_ms = 0", "change_ms = 300").replace(
                    "remove_ms = 0", "remove_ms = 300"
                ),
                was,
            ):
                config.write_text(setting)
                await faults.lab_command("kill", agent)
                faults.save_guests(agent)
                await faults.lab_command("start", agent)
                await asyncio.sleep(10 * (setting is not was))
        else:
            if kind == "fence":
                faults.signal(agent, signal.SIGSTOP)
                await faults.hold()
            await faults.operate(
                "host", "fence", host, "--yes", *["--give-up-disks"] * (kind == "fence_live")
            )
            work = (
                asyncio.ensure_future(faults.operate("host", "evacuate", host, "--yes"))
                if faults.rng.random() < 0.7
                else asyncio.sleep(0)
            )
            await faults.hold()
            faults.signal(agent, signal.SIGCONT)
            await work
            await faults.insist("host", "unfence", host)
        await asyncio.sleep(3)


async def home_move(faults: Faults, region: str) -> None:
    """Balances first, if a region is new. Then retires or re-homes one region at a time, until one
    is left."""
    how = (
        "balance" if not faults.moves else faults.rng.choice(["retire", "rehome", "rehome_paused"])
    )
    if how != "balance" and len(faults.gone) + 1 == len(faults.load.regions):
        return
    faults.moves, nodes, t0 = faults.moves + 1, faults.members[region], now()
    with faults.span("move", nodes * (how != "balance"), how=how, region=region):
        for node in nodes if how.startswith("rehome") else ():
            faults.signal(node, signal.SIGKILL if how == "rehome" else signal.SIGSTOP)
        await (faults.hold() if how.startswith("rehome") else asyncio.sleep(0))
        await faults.insist(
            "region",
            *(["balance"] if how == "balance" else [how.split("_")[0], region, "--yes"]),
            "--wait",
            40,
        )
        for node in nodes if how == "rehome_paused" else ():
            faults.signal(node, signal.SIGCONT)
    if how != "balance":
        faults.gone.add(region)
        faults.load.note(op="retired", t=now(), t0=t0, region=region)
    await asyncio.sleep(12)
    if how != "balance":
        await faults.load.log_admin_in()  # From here on, a 401 has no excuse.
