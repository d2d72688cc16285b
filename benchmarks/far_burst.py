"""What a burst of launches costs when it enters at another site than its own.

    skerry lab up --sites 12 --regions 4 --loss 1
    python benchmarks/far_burst.py --rounds 3

In each round every site sends one burst to every other, one burst at a time, and then deletes its
servers. So the first round meets links that have carried almost nothing, and later ones meet links
that have lost packets. Times are in ms, beyond the pair's round trip and the wait for rights.
"""

import argparse
import asyncio
import time
from itertools import permutations
from pathlib import Path
from random import Random

import uvloop

from skerry.lab.bench.accounts import IMAGE_ID, flavor_id, open_project, prepare, set_quota
from skerry.lab.bench.calls import wait_for_rights_ms
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet

EVERY_S = 0.15


async def burst(fleet, token, entry, home, size):
    """The time that each launch took."""
    server = {"name": "far", "flavorRef": flavor_id(1), "imageRef": IMAGE_ID, "networks": "auto"}
    body = {"server": server | {"availability_zone": fleet.sites[home]["name"]}}
    await fleet.open_ahead(entry, size)
    began = time.monotonic()

    async def launch():
        answer = await fleet.call(entry, "POST", SERVERS, token, body)
        assert answer.status == 202, answer
        took_ms = (time.monotonic() - began) * 1000 - wait_for_rights_ms(answer)
        return answer.json()["server"]["id"], took_ms - fleet.round_trip_ms(entry, home)

    launched = await asyncio.gather(*(launch() for _ in range(size)))
    for server_id, _ in launched:
        await fleet.insist(home, "DELETE", f"{SERVERS}/{server_id}", token, None, [204])
    return [beyond_ms for _, beyond_ms in launched]


async def main(given):
    fleet = Fleet(given.dir)
    access = await prepare(fleet)
    project_id, token = await open_project(fleet, access, 0, "far")
    await set_quota(fleet, access, 0, project_id, 10**5, 10**5)
    pairs = list(permutations(range(len(fleet.sites)), 2))
    for site in range(len(fleet.sites)):
        await fleet.insist(site, "GET", f"{SERVERS}?limit=1", token, None, [200])
    for number in range(1, given.rounds + 1):
        Random(number).shuffle(pairs)
        bursts, figures = [], Figures()
        for entry, home in pairs:
            bursts.append(asyncio.create_task(burst(fleet, token, entry, home, given.size)))
            await asyncio.sleep(EVERY_S)
        for times_ms in await asyncio.gather(*bursts):
            for beyond_ms in times_ms:
                figures.add("launch", max(beyond_ms, 0))
        tail = ", ".join(f"p{p} {figures.rounded_ms('launch', p)}" for p in (50, 90, 99, 100))
        print(f"round {number}, {len(pairs)} bursts of {given.size}: {tail}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--size", type=int, default=24)
    parser.add_argument("--rounds", type=int, default=3)
    uvloop.run(main(parser.parse_args()))
