"""Each forwarding policy in a real lab: every node reads a VM at every other site, in rounds.

The first round is cold: no node has yet called another site. The calls are reads, so that no
wait for quota is mixed in, and a pair is called too seldom to count as busy.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path
from random import Random

import uvloop

from skerry.lab import launch
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet
from skerry.lab.bench.usage import relayed_here
from skerry.lab.catalog import IMAGES

POLICIES = ("direct", "region", "busy", "shipped")
WARM_ROUNDS = 2
CALLS_PER_S = 40


async def probe(directory, seed):
    fleet, figures, random = Fleet(directory), Figures(), Random(seed)
    admin = fleet.cluster["admin"]
    token = await fleet.log_in(0, admin["username"], admin["password"], admin["project"])
    paths = []
    for number, site in enumerate(fleet.sites):
        server = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGES["cirros"], "networks": "none"}
        body = {"server": server | {"availability_zone": site["name"]}}
        made = await fleet.insist(number, "POST", SERVERS, token, body, [202])
        paths.append(f"{SERVERS}/{made.json()['server']['id']}")
        for endpoint in fleet.endpoints[number]:
            await endpoint.call("GET", paths[-1], token)

    async def read(series, entry, endpoint, home):
        began = time.monotonic()
        answer = await endpoint.call("GET", paths[home], token)
        took_ms = (time.monotonic() - began) * 1000
        assert answer.status == 200, answer
        assert answer.json()["server"]["status"] == "ACTIVE", answer
        if entry == home:
            return figures.add("own site", took_ms)
        figures.add(series, took_ms - fleet.round_trip_ms(entry, home))

    calls = [
        (entry, endpoint, home)
        for entry, endpoints in enumerate(fleet.endpoints)
        for endpoint in endpoints
        for home in range(len(paths))
    ]
    before = relayed_here(directory)
    for series in ("cold", *["warm"] * WARM_ROUNDS):
        async with asyncio.TaskGroup() as running:
            for call in random.sample(calls, len(calls)):
                running.create_task(read(series, *call))
                await asyncio.sleep(1 / CALLS_PER_S)
    after, nodes = relayed_here(directory), sum(map(len, fleet.endpoints))
    added = (after.connections - before.connections) / nodes
    return figures, added, after.opened - before.opened


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=POLICIES)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--regions", type=int, default=2)
    parser.add_argument("--loss", type=float, default=1.0, help="percent")
    parser.add_argument("--seed", type=int, default=1)
    options = vars(parser.parse_args())
    search_path = [str(Path(__file__).with_name("hook")), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, search_path))
    print("| policy | cold p50 / p95 ms | warm p50 / p95 ms | own site p50 / p95 ms | ", end="")
    print("connections added, per site node | handshakes |\n" + "|---" * 6 + "|")
    for policy in options.pop("policies"):
        os.environ["FORWARDING_POLICY"] = policy
        with tempfile.TemporaryDirectory() as folder:
            lab = launch.up(Path(folder) / "lab", owner=os.getpid(), hosts=1, **options)
            try:
                figures, added, opened = uvloop.run(probe(lab.folder.path, options["seed"]))
            finally:
                lab.down()
        cells = (
            " / ".join(f"{figures.percentile_ms(series, percent):.1f}" for percent in (50, 95))
            for series in ("cold", "warm", "own site")
        )
        print(f"| {policy} | {' | '.join(cells)} | {added:.1f} | {opened} |", flush=True)


if __name__ == "__main__":
    main()
