"""Calls from one site to another, while two or three minorities on their way are frozen or dead.

    python -m tests.net.sweep FIRST_SEED LAST_SEED

Each trial starts from other links. In half of them, as in a large fleet, no door joins the sites.
"""

import random
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE, Client, Reply
from simulation.world import Pending, Process, World
from simulation.world.network import Weather
from skerry.net.mesh import Mesh
from skerry.net.topology import group_of

LAYOUT = Layout(sites=9, regions=3, region_replicas=5)
TRIALS = 20
LOSS = 0.01
# The calls are sent at about this time into a trial, and the faults come before or among them.
CALLS_AT_S = 5.0


class Result(NamedTuple):
    kind: str
    took_s: float
    is_served: bool
    story: str


def sweep(seed: int) -> list[Result]:
    with World(seed) as world:
        fleet = Fleet(world, replace(LAYOUT, geography=seed)).start()
        servers = {site: fleet.tenant.at(site).boot(site=site) for site in fleet.sites}
        world.internet.weather = Weather(retransmit=LOSS)
        chance = world.random_for("sweep")
        results = [r for _ in range(TRIALS // 2) for r in _trial(fleet, servers, chance)]
        with patch.object(Mesh, "doors_to", lambda *_: ("", "")):
            _forget_doors(fleet)
            return results + [r for _ in range(TRIALS // 2) for r in _trial(fleet, servers, chance)]


def _forget_doors(fleet: Fleet) -> None:
    for site in fleet.sites:
        for node in fleet.nodes(site):
            node.program.homes.rpc._routes._redraw()


def _trial(fleet: Fleet, servers: dict[str, str], chance: random.Random) -> Iterator[Result]:
    world = fleet.world
    origin, home = chance.sample(fleet.sites, 2)
    caller = chance.choice(fleet.nodes(origin))
    _redraw_links(fleet, caller, home, chance)
    story = f"seed {world.seed} at {world.now + CALLS_AT_S:.1f} s, {caller.name} to {home}"
    victims = _choose_victims(fleet, caller, home, chance)
    for victim in victims:
        fault = chance.choice(["pause", "pause", "kill"])
        before_s = chance.choice([chance.uniform(-0.3, 0.7), chance.uniform(0, CALLS_AT_S)])
        world.after(CALLS_AT_S - before_s, getattr(victim, fault))
        story += f"; {fault} {victim.name} {before_s:.2f} s before"
    calls: dict[str, Pending[Reply]] = {}
    client, url = fleet.tenant.at(caller), f"{COMPUTE}/servers/{servers[home]}"
    requests = {
        "show": ("GET", url),
        "rename": ("PUT", url, {"server": {"name": f"vm-{world.now:.0f}"}}),
        "list": ("GET", f"{COMPUTE}/servers/detail"),
        "list a site": ("GET", f"{COMPUTE}/servers/detail?availability_zone={home}"),
    }

    def send(client: Client, kind: str) -> None:
        calls[kind] = client.begin(*requests[kind])

    for kind in chance.sample(list(requests), chance.randint(1, 3)):
        world.after(CALLS_AT_S + chance.uniform(0, 0.3), partial(send, client, kind))
    world.run_for(CALLS_AT_S + 0.5)
    for kind, call in calls.items():
        reply = call.result()
        assert call.ended_at is not None
        # An index's rows may stand in for a home that does not answer, and they have an age.
        is_stand_in = kind != "list" and reply.headers.get("skerry-age-ms", "0") != "0"
        is_served = reply.status == 200 and not is_stand_in
        yield Result(kind, call.ended_at - call.began_at, is_served, f"{reply.status}: {story}")
    for victim in victims:
        victim.resume()
        victim.start()
    fleet.wait_until_serving()
    world.run_for(5)


def _redraw_links(fleet: Fleet, caller: Process, home: str, chance: random.Random) -> None:
    """Some are opened at random, and the nodes go on to open those that they keep."""
    origin, region = caller.identity.site, fleet.groups[home].region
    closing = {home} if region == fleet.groups[origin].region else {home, region}
    for end in list(fleet.world.internet.ends):
        if group_of(end.owner.identity.name) == origin and group_of(end.peer.name) in closing:
            end.reset()
    fleet.world.run_for(0.5)
    holder = chance.choice(fleet.nodes(origin))
    links = [(holder, node) for node in chance.sample(fleet.nodes(home), chance.randint(0, 3))]
    links += [(caller, hub) for hub in chance.sample(fleet.nodes(region), chance.randint(0, 2))]
    for node, target in links:
        if not (rpc := node.program.homes.rpc).is_connected(target.name):
            node.call(rpc._dialer.dial, target.name)


def _choose_victims(
    fleet: Fleet, caller: Process, home: str, chance: random.Random
) -> list[Process]:
    origin, region = caller.identity.site, fleet.groups[home].region
    mesh = caller.program.homes.rpc._routes._mesh
    suspects = [
        chance.choice([node for node in fleet.nodes(origin) if node is not caller]),
        chance.choice([fleet.leader(home), *fleet.nodes(home)]),
        fleet[mesh.relays_in(region)[0]],
        chance.choice(fleet.nodes(region)),
        chance.choice(fleet.nodes(fleet.groups[origin].region)[: LAYOUT.index_nodes]),
    ]
    while True:
        victims = chance.sample(suspects, chance.randint(2, 3))
        in_region = sum(group_of(victim.name) == region for victim in victims)
        if len(set(victims)) == len(victims) and in_region <= LAYOUT.region_replicas // 2:
            return victims


def main(first: int, last: int) -> None:
    by_kind: dict[str, list[Result]] = defaultdict(list)
    with ProcessPoolExecutor(6) as pool:
        for results in pool.map(sweep, range(first, last + 1)):
            for result in results:
                by_kind[result.kind].append(result)
    for kind, results in sorted(by_kind.items()):
        results.sort(key=lambda result: (not result.is_served, result.took_s))
        times = sorted(result.took_s for result in results)
        print(
            f"{kind}: {len(results)} calls, {sum(not r.is_served for r in results)} not served,"
            f" p99 {times[len(times) * 99 // 100]:.2f} s, slowest {times[-1]:.2f} s"
        )
        for result in results[-4:]:
            print(f"  {result.took_s:.2f} s, {result.story}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
