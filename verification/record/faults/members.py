"""The operator's word on a group's disks, and new machines for its replicas."""

import asyncio
import json
import shutil
import signal
import socket
from pathlib import Path

from verification.record.faults.base import Faults
from verification.record.workload import now


async def vouch(faults: Faults, group: str) -> None:
    """One replica is dead and others reboot. From the vouch on, only the dead one is out."""
    dead, *rest = faults.rng.sample(faults.members[group], len(faults.members[group]))
    rebooted = rest[: faults.rng.choice([len(rest) // 2, len(rest)])]
    with faults.span("kill", [dead]):
        faults.signal(dead, signal.SIGKILL)
        await asyncio.sleep(faults.rng.choice([0, 0.3, 1, 4]))
        with faults.span("reboot", rebooted, vouched=True):
            await faults.lab_command("kill", *rebooted)
            await faults.lab_command("start", *rebooted, "--rebooted")
            await faults.hold()
            await faults.insist("group", "vouch", group, "--yes", "--wait", 40)
        await asyncio.sleep(faults.rng.choice([0, 2, 14]))
        await faults.lab_command("start", dead, *["--rebooted"] * (faults.rng.random() < 0.5))
    with faults.span("mending", [dead]):
        await faults.mended(group)


async def replace(faults: Faults, group: str) -> None:
    """A replica, dead or running, gives way to an empty machine with new keys at its address."""
    node = faults.rng.choice([await faults.leader(group), faults.rng.choice(faults.members[group])])
    is_dead = faults.rng.random() < 0.6
    with faults.span("replace", [node], is_dead=is_dead):
        if is_dead:
            faults.signal(node, signal.SIGKILL)
            await faults.hold()
        await faults.insist("group", "replace", node, "--yes")
        await asyncio.sleep(faults.rng.choice([0, 2, 6]))
        faults.signal(node, signal.SIGKILL)
        while faults.process(node)["pid"]:
            await asyncio.sleep(0.1)
        shutil.rmtree(data := Path(faults.process(node)["data_dir"]))
        data.mkdir(0o700)
        await give_new_keys(faults, node)
        await faults.lab_command("start", node, "--rebooted")
    with faults.span("mending", [node]):
        await faults.mended(group)


async def give_new_keys(faults: Faults, node: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    skerry, pipe, quiet = faults.lab.skerry, asyncio.subprocess.PIPE, asyncio.subprocess.DEVNULL
    serve = ("fleet", "serve", "--address", address, "--fleet", faults.lab.dir / "fleet")
    service = await asyncio.create_subprocess_exec(skerry, *serve, stdout=quiet, stderr=quiet)
    try:
        _, tokens = await faults.operate("fleet", "token", node, "--address", address, "--json")
        for _ in range(10):
            await asyncio.sleep(1)  # The service may have yet to listen.
            rejoin = await asyncio.create_subprocess_exec(
                skerry,
                "rejoin",
                faults.process(node)["config"],
                stdin=pipe,
                stdout=quiet,
                stderr=pipe,
            )
            _, error = await rejoin.communicate(json.loads(tokens)[node].encode())
            if rejoin.returncode == 0:
                break
        else:
            faults.load.note(op="trouble", t=now(), what=f"{node} got no keys: {error.decode()}")
    finally:
        service.terminate()
        await service.wait()
    await faults.operate("fleet", "publish")
