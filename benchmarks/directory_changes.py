"""What sites and regions spend while projects are made at a steady rate.

    python -m benchmarks.directory_changes --regions 250 --rate 100

Each project is made through the API as `skerry bench` makes it: itself, a role and its limit. The
fleet is the production code in the simulator, linked as a large one is, with no sockets or disks.
One region has five nodes, seven sites and a hub. Each other has one node and one site.
"""

import argparse
import gc
import random
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from simulation.fleet import Fleet, Layout
from simulation.world import World
from simulation.world.loop import Loop
from skerry.models.directory import Grant
from skerry.net import mesh

SITES_A_REGION = 7


@dataclass(frozen=True)
class OneWholeRegion(Layout):
    def groups(self):
        groups = super().groups()
        last = f"region-{self.regions:02}"
        firsts = (g for g in groups if g.kind == "region" or g.number % SITES_A_REGION == 1)
        others = [replace(g, members=g.members[:1]) for g in firsts if g.region != last]
        return others + [group for group in groups if group.region == last]


def make_project(fleet, chance, user_id, made):
    admin, projects = fleet.admin.at(chance.choice(fleet.sites)), "/identity/v3/projects"

    def grant(call):
        its_id = call.result().expect(201).json["project"]["id"]
        role = admin.begin("PUT", f"{projects}/{its_id}/users/{user_id}/roles/member")
        role.then(partial(set_limit, its_id))

    def set_limit(its_id, call):
        call.result().expect(204)
        limits = {"quota_set": {"instances": chance.randrange(99), "cores": chance.randrange(999)}}
        limit = admin.begin("PUT", f"/compute/v2.1/os-quota-sets/{its_id}", limits)
        limit.then(lambda call: made.append(call.result().expect(200)))

    body = {"project": {"name": f"tenant-{chance.getrandbits(40)}"}}
    admin.begin("POST", projects, body).then(grant)


def spend(fleet, make, rate, seconds):
    """By process, what it spent each second. Bytes are those that it got from other sites."""
    spent, world = defaultdict(Counter), fleet.world

    def run(loop, ready, run=Loop.run):
        began = time.thread_time()
        run(loop, ready)
        ms = (time.thread_time() - began) * 1000
        spent[loop.owner].update({"CPU ms": ms / seconds, "wake-ups": 1 / seconds})

    def tap(sender, receiver, frame):
        if sender.site != receiver.site:
            spent[receiver.name]["WAN kB"] += len(frame) / seconds / 1000

    for number in range(round(rate * seconds)):
        world.after(number / rate, make)
    with patch.object(Loop, "run", run), patch.object(world.internet, "tap", tap):
        world.run_for(seconds)
    return spent


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--regions", type=int, default=50)
    parser.add_argument("--rate", type=int, nargs="+", default=[100], help="projects a second")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    count, made = options.regions, []
    layout = OneWholeRegion(SITES_A_REGION * count, count, 3, 5, index_nodes=1, hosts=1, hubs=(1,))
    gc.disable()  # One heap holds every process.
    with World(options.seed) as world, patch.object(mesh, "MAX_PEERS", 0):
        fleet = Fleet(world, layout).start()
        user_id = fleet.admin.get("/identity/v3/users?name=demo").json["users"][0]["id"]
        make = partial(make_project, fleet, random.Random(options.seed), user_id, made)
        *_, site, parent, hub = fleet.sites
        shown = {"region": fleet.regions[-1], "site": site, "hub's parent": parent, "hub": hub}
        world.run_for(8)
        print("| Projects a second | All nodes of a | CPU ms a second | Wake-ups | WAN kB |")
        for rate in (0, *options.rate):
            spend(fleet, make, rate, 3)
            spent = spend(fleet, make, rate, options.seconds)
            for kind, group in shown.items():
                total = sum((spent[node.name] for node in fleet.nodes(group)), Counter())
                cells = (f"{total[each]:.1f} |" for each in ("CPU ms", "wake-ups", "WAN kB"))
                print(f"| {rate} | {kind} |", *cells, flush=True)
        world.run_for(6)
        asked = sum(round(rate * 3) + round(rate * options.seconds) for rate in options.rate)
        assert len(made) == asked, f"only {len(made)} of {asked} projects were made"
        stores = (fleet.leader(group).program.homes.local for group in fleet.groups)
        assert len({store.query(Grant).count() for store in stores}) == 1, "a copy is behind"


if __name__ == "__main__":
    main()
