"""What sites and regions spend while projects are made at a steady rate.

    python -m benchmarks.directory_changes --regions 25 --rate 100

A project is four changes: itself, a user, a role and its limit. They are written straight into
their homes' logs, which leaves out the endpoint. The fleet is the production code in the simulator,
so times are of warm caches, without sockets or disks. Each group has one node.
"""

import argparse
import gc
import random
import time
from collections import Counter, defaultdict
from functools import partial
from statistics import median
from unittest.mock import patch

from simulation.fleet import Fleet, Layout
from simulation.world import World
from simulation.world.loop import Loop
from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.mapper import replace
from skerry.models.directory import Grant, Project, SecretHash, User
from skerry.models.quota import DEFAULT_LIMIT
from skerry.models.recovery import Trustees
from skerry.net.topology import group_of

STEP_S = 0.1


def changes_of(chance):
    project_id, user_id = (chance.randbytes(16).hex() for _ in range(2))
    name = f"tenant-{chance.getrandbits(40)}"
    project = Project(id=project_id, name=name, limit=DEFAULT_LIMIT)
    password = SecretHash(14, *map(chance.randbytes, (16, 32, 32)))
    yield project
    yield User(id=user_id, name=name, password=password)
    yield Grant(project_id=project_id, user_id=user_id, roles=("member",))
    yield replace(project, description="its limit")


def append(origin, records, tx):
    for each in records:
        log.append(tx, origin, type(each), log.key_of(each), each)


def spend(fleet, chance, rate, seconds):
    """By group, its CPU ms and the kB that it received, each second."""
    topology, cpu_ms, received_kb = fleet.operator.program.topology, Counter(), Counter()

    def run(loop, ready, run=Loop.run):
        began = time.thread_time()
        run(loop, ready)
        cpu_ms[loop.owner.split("/")[0]] += (time.thread_time() - began) * 1000 / seconds

    def tap(sender, receiver, frame):
        is_far = group_of(sender.name) != group_of(receiver.name)
        received_kb[group_of(receiver.name)] += len(frame) * is_far / 1000 / seconds

    with patch.object(Loop, "run", run), patch.object(fleet.world.internet, "tap", tap):
        for _ in range(round(seconds / STEP_S)):
            homed = defaultdict(list)
            for each in (c for _ in range(round(rate * STEP_S)) for c in changes_of(chance)):
                homed[home_of(topology, log.key_of(each)[0])].append(each)
            for home, records in homed.items():
                node = fleet.leader(home.name)
                node.call(node.program.homes.write_now, partial(append, home.number, records))
            fleet.world.run_for(STEP_S)
    return cpu_ms, received_kb


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--regions", type=int, default=25)
    parser.add_argument("--rate", type=int, default=100, help="projects a second")
    parser.add_argument("--seconds", type=float, default=6)
    options = parser.parse_args()
    count, chance = options.regions, random.Random(1)
    layout = Layout(3 * count, count, replicas=1, region_replicas=1, index_nodes=1, hosts=1)
    with World(seed=1) as world:
        fleet = Fleet(world, layout).start()
        world.run_for(3)
        gc.disable()  # One heap holds every process.
        idle = spend(fleet, chance, 0, options.seconds / 2)
        spend(fleet, chance, options.rate, 2)
        busy = spend(fleet, chance, options.rate, options.seconds)
        world.run_for(5)
        stores = [fleet.leader(group).program.homes.local for group in fleet.groups]
        trustees = {site for each in stores for row in each.query(Trustees) for site in row.sites}
        assert len({store.query(User).count() for store in stores}) == 1, "a copy is behind"
    sites = [site for site in fleet.sites if site not in trustees] or fleet.sites
    for kind, groups in (("site", sites), ("trustee", trustees), ("region", fleet.regions)):
        ms, kb = (
            median(now[g] - then[g] for g in groups) for now, then in zip(busy, idle, strict=True)
        )
        print(f"A {kind}'s leader, beyond its idle work: {ms:.1f} ms and {kb:.1f} kB a second")


if __name__ == "__main__":
    main()
