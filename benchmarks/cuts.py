"""What a cut of one site costs tenants at the others, on a running lab with empty hosts.

    skerry lab up --sites 20 --regions 3 --loss 1 && python benchmarks/cuts.py --dir lab

First each site is cut in turn, and tenants that have no server there launch elsewhere. Then tenants
lose their busiest site, and take all that they can at another. Last, new tenants launch a
whole reserve at a cut site. Exits with 1 if a launch of the first part was refused, if a tenant
passed its limit, or if a reserve could not all be launched.
"""

import argparse
import asyncio
import itertools
import sys
from collections import Counter
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random
from statistics import median

import uvloop

from skerry.lab.bench.accounts import IMAGE_ID, flavor_id, open_project, prepare, set_quota
from skerry.lab.bench.fleet import SERVERS, Fleet
from skerry.lab.bench.workload import RAM_MB_PER_CORE
from skerry.lab.control import Lab

# Of each sort, for each cut.
TENANTS = 4
RESERVED_CUTS = 5
SETTLE_S, INTO_CUT_S, AFTER_HEAL_S = 10, 1, 3
BYSTANDER_CORES, LOSER_CORES, RESERVED_CORES = 100, 500, 24


class Cuts:
    def __init__(self, directory, seed):
        self.fleet, self.lab, self.random = Fleet(directory), Lab(directory), Random(seed)
        self.sites, self.numbers = range(len(self.fleet.sites)), itertools.count()

    async def run(self, most_cuts):
        self.access = await prepare(self.fleet)
        victims = self.random.sample(self.sites, min(most_cuts, len(self.sites)))
        blocked = await self.cut_bystanders(victims)
        blocked += await self.lose_the_busiest_site(victims[0])
        return blocked + await self.launch_reserves(victims[:RESERVED_CUTS])

    async def cut_bystanders(self, victims):
        async def unused(_victim):
            return "its whole quota, as its first launch", await self.tenant(BYSTANDER_CORES), 25

        async def in_use(victim):
            token = await self.tenant(BYSTANDER_CORES)
            for _ in range(2):
                await self.keep(token, self.other_than(victim), 4)
            return "44 of its 92 spare cores", token, 11

        tenants = {}
        for victim in victims:
            tenants[victim] = await asyncio.gather(*(m(victim) for m in [unused, in_use] * TENANTS))
        await asyncio.sleep(SETTLE_S)
        statuses = {}
        for victim, own in tenants.items():
            async with self.cut(victim):
                launches = (self.launch(t, self.other_than(victim), 4, n) for _, t, n in own)
                for (what, _, _), status in zip(own, await asyncio.gather(*launches), strict=True):
                    statuses.setdefault(what, Counter())[status] += 1
        for what, counts in statuses.items():
            print(f"a tenant with no server at the cut site launches {what}: {dict(counts)}")
        return sum(counts.total() - counts[202] for counts in statuses.values())

    async def lose_the_busiest_site(self, victim):
        async def settle(vms):
            token = await self.tenant(LOSER_CORES)
            for _ in range(vms):
                await self.keep(token, victim, 1)
                await asyncio.sleep(0.1)
            return token

        sizes = [1, 100] * TENANTS
        tokens = await asyncio.gather(*map(settle, sizes))
        await asyncio.sleep(SETTLE_S)
        async with self.cut(victim):
            taken = await asyncio.gather(*(self.take(t, self.other_than(victim)) for t in tokens))
        for size in sorted(set(sizes)):
            own = [cores for cores, vms in zip(taken, sizes, strict=True) if vms == size]
            print(
                f"with {size} of {LOSER_CORES} cores in use at the lost site, another launches "
                f"a median of {median(own):g} of the {LOSER_CORES - size} spare: {sorted(own)}"
            )
        return sum(cores + vms > LOSER_CORES for cores, vms in zip(taken, sizes, strict=True))

    async def launch_reserves(self, victims):
        async def reserved(victim):
            where = self.fleet, self.access, self.random.choice(self.sites)
            project_id, token = await open_project(*where, next(self.numbers))
            await set_quota(*where, project_id, BYSTANDER_CORES, BYSTANDER_CORES)
            path = f"/fleet/v1/quotas/{project_id}/reserves/{self.fleet.sites[victim]['name']}"
            size = {"instances": RESERVED_CORES, "cores": RESERVED_CORES}
            body = {"reserve": size | {"ram": RESERVED_CORES * RAM_MB_PER_CORE}}
            await self.fleet.insist(where[2], "PUT", path, self.access.admin_token, body, [200])
            return token

        here, elsewhere, refusals = [], [], Counter()
        for victim in victims:
            tokens = await asyncio.gather(*(reserved(victim) for _ in range(TENANTS)))
            await asyncio.sleep(SETTLE_S)
            async with self.cut(victim):
                other = self.other_than(victim)
                elsewhere += await asyncio.gather(*(self.take(t, other) for t in tokens))
                refusals.update(await asyncio.gather(*(self.launch(t, other, 1) for t in tokens)))
                here += await asyncio.gather(*(self.take(t, victim) for t in tokens))
        print(
            f"with {RESERVED_CORES} of {BYSTANDER_CORES} cores reserved, a new tenant launches "
            f"{min(here)} to {max(here)} at the cut site and {min(elsewhere)} to {max(elsewhere)} "
            f"at another, which then answers {dict(refusals)}"
        )
        both = zip(here, elsewhere, strict=True)
        return sum(own < RESERVED_CORES or own + rest > BYSTANDER_CORES for own, rest in both)

    async def take(self, token, site):
        """The cores launched, in ever smaller VMs, until each size has been refused."""
        taken = 0
        for cores in (16, 4, 1):
            while taken <= LOSER_CORES and await self.launch(token, site, cores) == 202:
                taken += cores
        return taken

    @asynccontextmanager
    async def cut(self, site):
        self.lab.cut(self.fleet.sites[site]["name"])
        try:
            await asyncio.sleep(INTO_CUT_S)
            yield
        finally:
            self.lab.heal()
        await asyncio.sleep(AFTER_HEAL_S)

    async def tenant(self, cores):
        where = self.fleet, self.access, self.random.choice(self.sites)
        project_id, token = await open_project(*where, next(self.numbers))
        await set_quota(*where, project_id, cores, cores)
        return token

    async def keep(self, token, site, cores):
        await self.fleet.insist(site, "POST", SERVERS, token, self.order(site, cores, 1), [202])

    async def launch(self, token, site, cores, count=1):
        answer = await self.fleet.call(site, "POST", SERVERS, token, self.order(site, cores, count))
        return answer.status

    def order(self, site, cores, count):
        server = {"name": "cut", "flavorRef": flavor_id(cores), "imageRef": IMAGE_ID}
        server |= {"networks": "none", "availability_zone": self.fleet.sites[site]["name"]}
        return {"server": server | {"min_count": count, "max_count": count}}

    def other_than(self, site):
        return self.random.choice([other for other in self.sites if other != site])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--cuts", type=int, default=20, help="the most sites to cut in turn")
    given = parser.parse_args()
    if given.cuts < 1:
        parser.error("--cuts must be at least 1")
    sys.exit(1 if uvloop.run(Cuts(given.dir, given.seed).run(given.cuts)) else 0)
