"""The longest turn of any node's loop, while a large directory goes through each of its repairs.

    python -m benchmarks.large_directory --projects 50000 --regions 3

Each project has a user, a role, a key pair and an image. They are written straight into their
homes' logs, and reach the other groups by the feed. The fleet is the production code in the
simulator, with one node to a group, and work takes the CPU time that it really used.
"""

import argparse
import gc
import random
from collections import defaultdict
from functools import partial
from unittest.mock import patch

from benchmarks.calls import batched
from benchmarks.cpu_meter import CpuMeter
from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.directory import log, trimming
from skerry.directory.placement import home_of
from skerry.directory.standing import is_rolled_back
from skerry.models.directory import Grant, Image, KeyPair, Project, SecretHash, User
from skerry.models.quota import DEFAULT_LIMIT
from skerry.store.operations import download_backup
from tests.directory.test_ended_access import restore

REGION = "region-01"


def records_of(number, chance):
    project_id, user_id, image_id = (chance.randbytes(16).hex() for _ in range(3))
    password = SecretHash(14, chance.randbytes(16), chance.randbytes(32))
    return (
        Project(id=project_id, name=f"p{number}", limit=DEFAULT_LIMIT),
        User(id=user_id, name=f"u{number}", password=password),
        Grant(project_id=project_id, user_id=user_id, roles=("member",)),
        KeyPair(user_id=user_id, name="key", public_key="A" * 80, fingerprint="f" * 47),
        Image(id=image_id, name=f"i{number}", owner=project_id),
    )


def store_of(fleet, group):
    return fleet.leader(group).program.homes.local


def write(fleet, records, is_deletion=False):
    topology, homed = fleet.operator.program.topology, defaultdict(list)
    for record in records:
        homed[home_of(topology, log.key_of(record)[0]).name].append(record)

    def append(origin, batch, tx):
        for each in batch:
            log.append(tx, origin, type(each), log.key_of(each), None if is_deletion else each)

    async def commit(node, transaction):
        await node.program.homes.write_now(transaction)

    for region, own in homed.items():
        for batch in batched(own, 1000):
            node = fleet.leader(region)
            node.run(commit(node, partial(append, topology.group(region).number, batch)))


def is_level(fleet):
    stores = [store_of(fleet, group) for group in fleet.groups]
    if log.is_restoring(store_of(fleet, REGION)) or any(map(is_rolled_back, stores)):
        return False
    origins = (fleet.groups[region].number for region in fleet.regions)
    return all(len({log.position(each, o).settled for each in stores}) == 1 for o in origins)


def until_level(fleet):
    began_at = fleet.world.now
    while not is_level(fleet):
        assert fleet.world.now < began_at + 900, "the copies never became level"
        fleet.world.run_for(0.5)
    return fleet.world.now - began_at


def back_up(fleet, group):
    operator = fleet.operator
    return operator.run(download_backup(operator.runtime, operator.program.rpc, group), 600)


def long_cut(fleet, doomed):
    fleet.cut(fleet.sites[-1])
    write(fleet, doomed, is_deletion=True)
    fleet.world.run_for(3 * trimming.ROUND_S)
    fleet.heal()


def go_back(group, fleet, doomed):
    backup = back_up(fleet, group)
    write(fleet, doomed, is_deletion=True)
    until_level(fleet)
    restore(fleet, group, backup)


def measure(fleet, name, fault, doomed):
    """A process's start is not timed, as it serves nobody yet."""
    expected = store_of(fleet, REGION).query(KeyPair).count() - len(doomed)
    fault(fleet, doomed)
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    for node in nodes:
        node.run_on(CpuMeter())
    took_s = until_level(fleet)
    fleet.world.run_for(10)
    assert {store_of(fleet, group).query(KeyPair).count() for group in fleet.groups} == {expected}
    worst = max(nodes, key=lambda node: node.loop.thread.longest_turn_s)
    turn_ms = 1000 * worst.loop.thread.longest_turn_s
    for node in nodes:
        node.run_on(None)
    print(f"{name:<30}level after {took_s:5.1f} s; {turn_ms:7.1f} ms at {worst.name}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--projects", type=int, default=50_000)
    parser.add_argument("--regions", type=int, default=3)
    options = parser.parse_args()
    regions, chance = options.regions, random.Random(1)
    layout = Layout(
        sites=2 * regions, regions=regions, replicas=1, region_replicas=1, index_nodes=1
    )
    with (
        patch.object(trimming, "ROUND_S", 20.0),
        World(seed=1) as world,
    ):
        gc.disable()  # One heap holds every process.
        fleet = Fleet(world, layout).start()
        records = [each for n in range(options.projects) for each in records_of(n, chance)]
        write(fleet, records)
        until_level(fleet)
        faults = {
            "a cut that outlasts a trim": long_cut,
            "a site's restore": partial(go_back, fleet.sites[-1]),
            "a region's restore": partial(go_back, REGION),
        }
        doomed = batched([each for each in records if isinstance(each, KeyPair)], 10 * regions)
        for (name, fault), deleted in zip(faults.items(), doomed, strict=False):
            measure(fleet, name, fault, deleted)


if __name__ == "__main__":
    main()
