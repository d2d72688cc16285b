"""How long a server set takes to be ACTIVE at every site of a lab, to roll, and to go.

    skerry lab up --sites 100 --loss 1
    python benchmarks/server_sets.py --rounds 5

Each round has a new project, whose quota is exactly the set's size and whose rights no site holds.
It enters at another site. A time runs from the request until that site's API shows the result, so
it includes the age of its listing.
"""

import argparse
import asyncio
import time
import uuid
from collections import Counter
from pathlib import Path
from random import randrange

import uvloop

from skerry.lab.bench.accounts import IMAGE_ID, flavor_id, open_project, prepare, set_quota
from skerry.lab.bench.fleet import SERVERS, Fleet

SETS = "/fleet/v1/server-sets"
POLL_S, LONGEST_S = 0.1, 120.0


async def one_round(fleet, access, given):
    names, entry = [site["name"] for site in fleet.sites], randrange(len(fleet.sites))
    project_id, token = await open_project(fleet, access, entry, f"set-{uuid.uuid4().hex[:8]}")
    total = given.per_site * len(names)
    await set_quota(fleet, access, entry, project_id, total * given.slack, total * given.slack)

    async def call(method, url, body=None):
        answer = await fleet.insist(entry, method, url, token, body, [200, 201, 204])
        return answer.json() if answer.status != 204 else None

    async def listed(query):
        counts, url = Counter(), f"{SERVERS}/detail?{query}"
        while url:
            page = await call("GET", url)
            counts.update(server["OS-EXT-AZ:availability_zone"] for server in page["servers"])
            links = page.get("servers_links")
            url = links and f"{SERVERS}/detail?{links[0]['href'].partition('?')[2]}"
        return counts

    async def seconds_until(query, per_site, began):
        while (counts := await listed(query)) != Counter(dict.fromkeys(names, per_site)):
            assert max(counts.values(), default=0) <= given.per_site, counts
            assert time.monotonic() < began + LONGEST_S, counts
            await asyncio.sleep(POLL_S)
        return time.monotonic() - began

    server = {"flavorRef": flavor_id(1), "imageRef": IMAGE_ID}
    wish = {"name": "web", "sites": names, "per_site": given.per_site, "min_ready_s": 0}
    began = time.monotonic()
    made = await call("POST", SETS, {"server_set": wish | {"server": server}})
    url, answered_s = f"{SETS}/{made['server_set']['id']}", time.monotonic() - began
    active_s = await seconds_until("status=ACTIVE", given.per_site, began)
    began = time.monotonic()
    assert (await call("GET", url))["server_set"]["is_whole"]
    shown_s, began = time.monotonic() - began, time.monotonic()
    await call("PUT", url, {"server_set": {"server": server | {"tags": ["new"]}}})
    rolled_s = await seconds_until("status=ACTIVE&tags=new", given.per_site, began)
    began = time.monotonic()
    await call("DELETE", url)
    gone_s = await seconds_until("", 0, began)
    print(
        f"{total} servers through {names[entry]}: answered {answered_s:.2f} s, ACTIVE "
        f"{active_s:.2f} s, shown {shown_s:.3f} s, rolled {rolled_s:.2f} s, gone {gone_s:.2f} s",
        flush=True,
    )


async def main(given):
    fleet = Fleet(given.dir)
    access = await prepare(fleet)
    for _ in range(given.rounds):
        await one_round(fleet, access, given)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--per-site", type=int, default=3)
    parser.add_argument("--slack", type=int, default=1, help="the quota, in sizes of the set")
    parser.add_argument("--rounds", type=int, default=5)
    uvloop.run(main(parser.parse_args()))
