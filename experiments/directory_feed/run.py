"""Loads tenants into a simulated fleet, and counts what the directory's feed costs."""

import argparse
import statistics
import time
from collections import deque

from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.directory import feed
from skerry.directory.copy import Copy
from skerry.models.directory import Grant, Project, User

WRITERS = 100
ENTRY_SITES = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--tenants", type=int, default=1000)
    parser.add_argument("--pace", type=float, default=feed.PACE_S)
    options = parser.parse_args()
    feed.PACE_S = options.pace
    stores = count_stores()

    with World(seed=1) as world:
        layout = Layout(sites=options.sites, regions=options.regions, replicas=1, hosts=1)
        fleet = Fleet(world, layout).start()
        world.run_for(5)
        lags_s = [time_one_change(fleet, f"lone-{n}") for n in range(10)]
        print(f"one change, everywhere: median {statistics.median(lags_s):.2f} s,", end=" ")
        print(f"worst {max(lags_s):.2f} s")

        stores.clear()
        began, began_cpu = world.now, time.process_time()
        todo = deque(f"tenant-{n}" for n in range(options.tenants))
        entries = [fleet.leader(fleet.sites[n % ENTRY_SITES]) for n in range(WRITERS)]
        writers = [
            node.begin(add_tenants(node.program, fleet.admin.token, todo)) for node in entries
        ]
        for writer in writers:
            writer.result(within_s=3600)
        written = world.now
        for site in fleet.sites:
            while fleet.leader(site).program.homes.local.query(Grant).count() < options.tenants + 2:
                world.run_for(0.1)
        print(f"{3 * options.tenants} records written in {written - began:.1f} simulated s")
        print(f"at every site {world.now - written:.1f} s later")
        idle_sites = set(fleet.sites) - {node.identity.site for node in entries}
        for label, sites in (("writing", set(fleet.sites) - idle_sites), ("other", idle_sites)):
            if sites:
                mean = sum(group in sites for group in stores) / len(sites)
                print(f"transactions at each {label} site: {mean:.0f}")
        print(f"CPU for the whole simulation: {time.process_time() - began_cpu:.0f} s")


def count_stores() -> list[str]:
    stores: list[str] = []
    store = Copy.store

    async def counted(copy, batches):
        stores.append(copy._group.name)
        await store(copy, batches)

    Copy.store = counted
    return stores


def time_one_change(fleet: Fleet, name: str) -> float:
    began = fleet.world.now
    reply = fleet.admin.post("/identity/v3/projects", {"project": {"name": name}}).expect(201)
    for site in fleet.sites:
        while not fleet.leader(site).program.homes.local.get(Project, reply.json["project"]["id"]):
            fleet.world.run_for(0.01)
    lag_s = fleet.world.now - began
    fleet.world.run_for(1)
    return lag_s


async def add_tenants(node, token: str, todo: deque[str]) -> None:
    admin, accounts = node.tokens.check(token), node.identity.accounts
    while todo:
        name = todo.popleft()
        password = await node.identity.passwords.hash(name)
        project = await accounts.create(admin, Project(id="", name=name))
        user = await accounts.create(admin, User(id="", name=name, password=password))
        await accounts.grant(admin, project.id, user.id, "member")


if __name__ == "__main__":
    main()
