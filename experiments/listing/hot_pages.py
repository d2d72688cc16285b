"""How many pages one node of a site serves, and what each costs it, on real processes.

Tenants follow Zipf's law. The listed site launches and deletes meanwhile, and has no index node.
Start a lab first, with `skerry lab up --sites 6 --hosts 20 --loss 1`.
"""

import argparse
import asyncio
import random
import time
from pathlib import Path

import psutil
import uvloop

from experiments.listing.on_and_off import cpu_s
from skerry.lab.bench import accounts
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each
from skerry.lab.bench.workload import zipf

# With the default seed, it holds no node of the region.
SITE, OTHER_SITE = 3, 0


def node_cpu_s(pid: int) -> float:
    """With its API workers."""
    return cpu_s([pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))])


async def main(options: argparse.Namespace) -> None:
    fleet, chance = Fleet(options.dir, max_connections=512), random.Random(1)
    access, shares, tokens = await accounts.prepare(fleet), zipf(options.tenants, 1.0), {}

    others: dict[int, list[str]] = {tenant: [] for tenant in range(options.tenants)}

    async def launch(tenant: int, site: int, count: int) -> str:
        server = {"name": "vm", "imageRef": accounts.IMAGE_ID, "flavorRef": accounts.flavor_id(1)}
        server |= {"availability_zone": fleet.sites[site]["name"], "networks": "auto"}
        body = {"server": server | {"min_count": count, "max_count": count}}
        made = await fleet.insist(site, "POST", SERVERS, tokens[tenant], body, [202])
        return made.json()["server"]["id"]

    async def prepare(tenant: int) -> None:
        project_id, tokens[tenant] = await accounts.open_project(fleet, access, SITE, tenant)
        await accounts.set_quota(fleet, access, SITE, project_id, 10**5, 10**5)
        name = f"{access.user}-{tenant}"
        for _ in range(options.tokens - 1):
            others[tenant].append(await fleet.log_in(SITE, access.user, access.password, name))
        for site in (OTHER_SITE, SITE):
            await launch(tenant, site, 1 + int(shares[tenant] * 1500))

    async def churn() -> None:
        while True:
            (tenant,) = chance.choices(range(options.tenants), shares)
            server_id = await launch(tenant, SITE, 1)
            await asyncio.sleep(0.2)
            await fleet.call(SITE, "DELETE", f"{SERVERS}/{server_id}", tokens[tenant])

    async def page(query: str, results: list[tuple[float, int]]) -> None:
        (tenant,), began = chance.choices(range(options.tenants), shares), time.monotonic()
        token = chance.choice([tokens[tenant], *others[tenant]])
        answer = await endpoint.call("GET", f"{SERVERS}/detail?limit=100{query}", token)
        if answer.status == 200:
            results.append((time.monotonic() - began, int(answer.headers[b"skerry-age-ms"])))

    await for_each(range(options.tenants), prepare, 8)
    node, endpoint = fleet.sites[SITE]["nodes"][1], fleet.endpoints[SITE][1]
    churning = [asyncio.create_task(churn()) for _ in range(20)]
    await asyncio.sleep(3)
    for query in ("", f"&availability_zone={fleet.sites[SITE]['name']}"):
        for rate in options.rates:
            await endpoint.open_ahead(100)
            before = node_cpu_s(node["pid"])
            await asyncio.sleep(2)
            idle, before = (node_cpu_s(node["pid"]) - before) / 2, node_cpu_s(node["pid"])
            results, pages, began = [], [], time.monotonic()
            while (passed := time.monotonic() - began) < options.seconds:
                due = int(passed * rate) - len(pages)
                pages += (asyncio.create_task(page(query, results)) for _ in range(due))
                await asyncio.sleep(0.001)
            served = len(results)
            spent = node_cpu_s(node["pid"]) - before - idle * options.seconds
            await asyncio.gather(*pages)
            took, ages = (sorted(column) for column in zip(*results, strict=True))
            half, tail = len(took) // 2, len(took) * 99 // 100
            print(
                f"{'site' if query else 'fleet':5} {rate}/s offered, {served / options.seconds:.0f}"
                f" served, {len(pages) - len(results)} failed; {spent / served * 1000:.2f} ms CPU;"
                f" p50 {took[half] * 1000:.0f} p99 {took[tail] * 1000:.0f} ms;"
                f" age p50 {ages[half]} p99 {ages[tail]} ms"
            )
    for task in churning:
        task.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--tenants", type=int, default=100)
    parser.add_argument("--tokens", type=int, default=1, help="a tenant; they share no answer")
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--rates", type=int, nargs="+", default=[30, 700, 2000])
    uvloop.run(main(parser.parse_args()))
