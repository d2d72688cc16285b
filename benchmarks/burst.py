"""How old a site's listings get while one tenant launches thousands of large servers there.

    skerry lab up --sites 6 --regions 2 --loss 1 --host-size 4096,16777216,81920
    python benchmarks/burst.py 4000 15000

Each server has 30 metadata keys. The first and the last site read the ages, for that tenant and for
another. Exits with 1 if a tenant's servers are not all listed in the end.
"""

import argparse
import asyncio
import math
import secrets
import sys
import time
from pathlib import Path

import uvloop
from races import Races

from skerry.lab.bench.fleet import SERVERS, Fleet

SITE, AT_ONCE, KEYS, VALUE_BYTES = 2, 50, 30, 100
WATCH_AFTER_S, LONGEST_S = 10.0, 300.0


class Bursts(Races):
    async def run(self, sizes):
        self.admin = await self.log_in("admin")
        images = await self.fleet.insist(0, "GET", "/image/v2/images", self.admin, None, [200])
        self.image = images.json()["images"][0]["id"]
        other = await self.new_project(cores=-1)
        await self.launch(SITE, other)
        for size in sizes:
            await self.burst(size, await self.new_project(cores=-1), other)
        return self.wrong

    async def burst(self, size, token, other):
        await self.launch(SITE, token)
        await asyncio.sleep(3)
        worst, began = {token: 0, other: 0}, time.monotonic()
        readers = [(site, each) for site in (0, self.sites - 1) for each in worst]
        watchers = [asyncio.create_task(self.watch(*reader, worst)) for reader in readers]
        server = {"name": "large", "flavorRef": "c1", "imageRef": self.image, "networks": "none"}
        server |= {"availability_zone": self.fleet.sites[SITE]["name"]}
        server |= {"min_count": AT_ONCE, "max_count": AT_ONCE}
        server["metadata"] = {f"key-{n}": secrets.token_hex(VALUE_BYTES // 2) for n in range(KEYS)}
        for _ in range(size // AT_ONCE):
            await self.fleet.insist(SITE, "POST", SERVERS, token, {"server": server}, [202])
        took_s = time.monotonic() - began
        await asyncio.sleep(WATCH_AFTER_S)
        while await self.age_s(self.sites - 1, token) > 5 and time.monotonic() < began + LONGEST_S:
            await asyncio.sleep(1)
        for watcher in watchers:
            watcher.cancel()
        print(
            f"{size} servers in {took_s:.1f} s: its own rows were at most {worst[token]:.1f} s "
            f"old, and another tenant's {worst[other]:.1f} s",
            flush=True,
        )
        path = f"{SERVERS}?limit=200&complete=true"
        self.expect(len(await self.fleet.rows(self.sites - 1, path, token)), size + 1)

    async def watch(self, site, token, worst):
        while True:
            worst[token] = max(worst[token], await self.age_s(site, token))
            await asyncio.sleep(0.2)

    async def age_s(self, site, token):
        """Endless if the page is refused."""
        page = await self.fleet.call(site, "GET", f"{SERVERS}?limit=1&freshness=true", token)
        return page.json()["servers"][0]["skerry:age_ms"] / 1000 if page.status == 200 else math.inf


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    given = parser.parse_args()
    sys.exit(1 if uvloop.run(Bursts(Fleet(given.dir)).run(given.sizes)) else 0)
