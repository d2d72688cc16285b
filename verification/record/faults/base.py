"""What all faults share. Each is noted in the record with its span."""

import asyncio
import contextlib
import json
import os
import random
from pathlib import Path

from verification.record.clients.load import Load
from verification.record.workload import now


class Faults:
    def __init__(self, load: Load, seed: int) -> None:
        self.load = load
        self.lab = load.lab
        self.rng = random.Random(seed + 1)
        self.busy, self.saved_guests = set(), {}
        self.moves, self.gone = 0, set()
        self.parents = {s["name"]: s["parent"] for s in self.lab.sites if s.get("parent")}
        self.members = {**load.nodes, **{r: list(m) for r, m in load.regions.items()}}

    async def run(self, *args):
        child = await asyncio.create_subprocess_exec(
            *map(str, args), stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
        )
        out, err = await child.communicate()
        return child.returncode, out.decode(), err.decode()

    async def lab_command(self, *args):
        code, out, err = await self.run(self.lab.skerry, "lab", *args, "--dir", self.lab.dir)
        if code:
            print("lab", *args, "failed:", err[-600:])
            self.load.note(op="trouble", t=now(), what=f"lab {args}: {err[-900:]}")
        return out

    async def operate(self, *args):
        code, out, err = await self.run(self.lab.skerry, *args, "--fleet", self.lab.dir / "fleet")
        self.load.note(
            op="command",
            t=now(),
            args=list(map(str, args)),
            code=code,
            out=out[-3000:],
            err=err[-600:],
        )
        return code, out

    def process(self, name: str):
        cluster = self.lab.cluster()
        return next(
            p
            for p in [n for g in cluster["sites"] + cluster["regions"] for n in g["nodes"]]
            + cluster["agents"]
            if p["name"] == name
        )

    def signal(self, name: str, number) -> None:
        if pid := self.process(name)["pid"]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    async def replicas(self, group: str):
        site = (
            group
            if group in self.load.nodes
            else self.rng.choice(list(self.load.regions[group].values()))
        )
        status, _, body = await self.load.http(
            self.load.node_at(site),
            "GET",
            f"/fleet/v1/groups/{group}",
            None,
            {"X-Auth-Token": self.load.tokens["admin"]},
        )
        return body["replicas"] if status == 200 else []

    async def leader(self, group: str):
        return next(
            (r["name"] for r in await self.replicas(group) if r.get("leader")), None
        ) or self.rng.choice(self.members[group])

    async def mended(self, group: str) -> None:
        """A group takes its next fault only when all its replicas are well."""
        end = now() + 90
        while now() < end:
            if (seen := await self.replicas(group)) and all(r["health"] == "ok" for r in seen):
                return
            await asyncio.sleep(0.4)
        self.load.note(op="trouble", t=now(), what=f"{group} did not mend: {seen}")

    @contextlib.contextmanager
    def span(self, kind: str, targets, **facts):
        t0 = now()
        self.load.down |= set(targets)
        try:
            yield
        finally:
            self.load.down -= set(targets)
            self.load.note(op="fault", kind=kind, targets=list(targets), t0=t0, t1=now(), **facts)

    def hold(self):
        return asyncio.sleep(
            self.rng.choice([0.2, 1, 2, 4, 6, 9, 13]) * (0.7 + 0.6 * self.rng.random())
        )

    def save_guests(self, agent: str) -> None:
        """An agent rewrites its record when it starts. One that failed to start has not."""
        text = (Path(self.process(agent)["data_dir"]) / "guests.jsonl").read_text()
        if text == self.saved_guests.get(agent):
            return
        self.saved_guests[agent] = text
        for line in text.splitlines():
            with contextlib.suppress(ValueError):
                self.load.note(op="guest", **json.loads(line))

    async def insist(self, *args) -> None:
        for _ in range(15):
            if (await self.operate(*args))[0] == 0:
                return
            if args[1] == "unfence":
                await self.operate("host", "evacuate", args[2], "--yes")
            await asyncio.sleep(1)
        self.load.note(op="trouble", t=now(), what=f"{args} keeps failing")

    async def watch_cpu(self) -> None:
        cores, last = {f"cpu{n}" for n in os.sched_getaffinity(0)}, None
        while True:
            rows = [
                list(map(int, x[1:9]))
                for x in map(str.split, Path("/proc/stat").read_text().splitlines())
                if x[0] in cores
            ]
            seen, began = (sum(r[3] + r[4] for r in rows), sum(map(sum, rows))), now()
            await asyncio.sleep(1)
            if last:
                self.load.note(
                    op="cpu",
                    t=began,
                    idle=round((seen[0] - last[0]) / max(1, seen[1] - last[1]), 2),
                    lag=round(now() - began - 1, 3),
                )
            last = seen
