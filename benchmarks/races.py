"""Races for a quota and for a host's last slots, from every site of a running lab.

    python benchmarks/races.py --dir lab

Prints how long each race took, and exits with 1 if any count is wrong. The last site's first host
must be empty, which it is not after `skerry bench --keep`.
"""

import argparse
import asyncio
import secrets
import sys
import time
from collections import Counter
from pathlib import Path

import uvloop

from skerry.lab.bench.fleet import SERVERS, Fleet, for_each
from skerry.node.process import allow_many_files

QUOTA, RACERS, LAST_SLOTS = 500, 1500, 10


class Races:
    def __init__(self, fleet):
        self.fleet, self.sites, self.wrong = fleet, len(fleet.sites), 0

    async def run(self):
        self.admin = await self.log_in("admin")
        images = await self.fleet.insist(0, "GET", "/image/v2/images", self.admin, None, [200])
        self.image = images.json()["images"][0]["id"]
        await self.quota_race()
        await self.slot_race()
        return self.wrong

    async def quota_race(self):
        token = await self.new_project(cores=QUOTA)
        sites = [n % min(self.sites, 50) for n in range(RACERS)]
        await self.connect(sites)
        statuses = await self.race("quota race", [self.launch(site, token) for site in sites])
        self.expect(statuses, {202: QUOTA, 403: RACERS - QUOTA})

        await asyncio.sleep(5)
        began, path = time.monotonic(), f"{SERVERS}/detail?limit=1000&freshness=true"
        page = (await self.fleet.call(0, "GET", path, token)).json()
        print(f"listing in {time.monotonic() - began:.3f} s: {page['freshness']}")
        self.expect(len(page["servers"]), QUOTA)

        await self.empty(token)
        await self.connect([0] * QUOTA)
        launches = [self.launch(0, token) for _ in range(QUOTA)]
        self.expect(await self.race("the same quota from one site", launches), {202: QUOTA})
        self.expect((await self.launch(1 % self.sites, token)).status, 403)
        await self.empty(token)

    async def slot_race(self):
        token = await self.new_project(cores=-1, role="admin")
        site = self.fleet.sites[-1]
        host = site["hosts"][0]
        zone = f"{site['name']}:{host['name']}"
        for _ in range(host["vcpus"] - LAST_SLOTS):
            self.expect((await self.launch(self.sites - 1, token, zone)).status, 202)
        racers = max(self.sites, 2 * LAST_SLOTS)
        await self.connect([n % self.sites for n in range(racers)])
        launches = [self.launch(n % self.sites, token, zone) for n in range(racers)]
        statuses = await self.race("race for a host's last slots", launches)
        self.expect(statuses, {202: LAST_SLOTS, 409: racers - LAST_SLOTS})
        await asyncio.sleep(5)
        await self.empty(token)

    async def connect(self, sites):
        """Before the clock starts: this one process would take seconds over so many handshakes."""
        for site, calls in Counter(sites).items():
            await self.fleet.open_ahead(site, calls)

    async def race(self, name, launches):
        began, took = time.monotonic(), []

        async def timed(launch):
            answer = await launch
            took.append(time.monotonic() - began)
            return answer.status

        statuses = dict(Counter(await asyncio.gather(*map(timed, launches))))
        p99 = took[round(0.99 * (len(took) - 1))]
        print(f"{name}: {statuses}, p99 {p99:.2f} s, all answered in {took[-1]:.2f} s")
        return statuses

    def launch(self, site, token, zone=None):
        server = {"name": "racer", "flavorRef": "c1", "imageRef": self.image, "networks": "none"}
        server["availability_zone"] = zone or self.fleet.sites[site]["name"]
        return self.fleet.call(site, "POST", SERVERS, token, {"server": server})

    async def empty(self, token):
        async def delete(row):
            await self.fleet.insist(0, "DELETE", f"{SERVERS}/{row['id']}", token, None, [204, 404])

        while rows := await self.fleet.rows(0, f"{SERVERS}?limit=1000&complete=true", token):
            await for_each(rows, delete, 64)
            await asyncio.sleep(5)

    async def new_project(self, cores, role="member"):
        insist, name = self.fleet.insist, f"race-{secrets.token_hex(4)}"
        path = "/identity/v3/projects"
        made = await insist(0, "POST", path, self.admin, {"project": {"name": name}}, [201])
        project = made.json()["project"]["id"]
        users = await insist(0, "GET", "/identity/v3/users?name=admin", self.admin, None, [200])
        grant = f"{path}/{project}/users/{users.json()['users'][0]['id']}/roles/{role}"
        await insist(0, "PUT", grant, self.admin, None, [204])
        limits = {"quota_set": {"cores": cores, "instances": -1, "ram": -1}}
        await insist(0, "PUT", f"/compute/v2.1/os-quota-sets/{project}", self.admin, limits, [200])
        await asyncio.sleep(5)
        return await self.log_in(name)

    def log_in(self, project):
        admin = self.fleet.cluster["admin"]
        return self.fleet.log_in(0, admin["username"], admin["password"], project)

    def expect(self, got, wanted):
        if got != wanted:
            self.wrong += 1
            print(f"WRONG: got {got}, wanted {wanted}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    allow_many_files()
    sys.exit(1 if uvloop.run(Races(Fleet(parser.parse_args().dir)).run()) else 0)
