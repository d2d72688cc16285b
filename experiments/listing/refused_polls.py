"""What polls get while index nodes and a site that has forgotten some deletions keep failing.

No poll is old enough to need a forgotten deletion, so every 400 is a needless one.
"""

import argparse
import random
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.listing import deletions
from skerry.listing.copies import index

BUSY = "site-002"
GAPS_S = (3, 10, 25, 50)


def strike(fleet: Fleet, chance: random.Random, busy_until: dict[str, float]) -> None:
    world, site = fleet.world, chance.choice([BUSY, chance.choice(list(fleet.sites)[:-1])])
    indexes = [node for region in fleet.regions for node in fleet.nodes(region)[:2]]
    region = fleet.nodes(chance.choice(list(fleet.regions)))
    there = [p for p in world.processes.values() if p.identity.site == site]
    there = [p for p in there if p.identity.role != "operator"]
    one = [chance.choice(indexes)]
    faults = [("kill", nodes) for nodes in (one, one, region[:2], region, there, there, indexes)]
    how, nodes = chance.choice([*faults, ("pause", one), ("pause", one), *[("pause", there)] * 2])
    lasts_s = chance.uniform(0.5, 16)
    if chance.random() < 0.25:
        fleet.cut(site)
        world.after(lasts_s, partial(world.internet.isolated_sites.discard, site))
    elif all(busy_until.get(node.name, 0) < world.now for node in nodes):
        for node in nodes:
            busy_until[node.name] = world.now + lasts_s
            getattr(node, how)()
            world.after(lasts_s, node.start if how == "kill" else node.resume)


def keep_polling(fleet: Fleet, site: str, gap_s: float, since: float, tally: Counter[Any]) -> None:
    def answered(pending: Any) -> None:
        status = 0 if pending is None or pending.error else pending.result().status
        tally[status] += 1
        then = began - 5 if status in (200, 400) else since
        fleet.world.after(gap_s, partial(keep_polling, fleet, site, gap_s, then, tally))

    began = fleet.nodes(list(fleet.sites)[-1])[0].runtime.clock.wall()
    path = f"/compute/v2.1/servers?changes-since={datetime.fromtimestamp(since, UTC):%FT%TZ}"
    with suppress(ConnectionError):
        return fleet.tenant.at(f"{site}/node-1").begin("GET", path).then(answered)
    answered(None)


def run(seed: int, regions: int, seconds: float) -> Counter[Any]:
    deletions.MAX_KEPT, index.KEEP_GRAVES_S = 3, 0
    chance, tally, busy_until = random.Random(seed), Counter[Any](), dict[str, float]()
    with World(seed) as world:
        layout = Layout(sites=5 * regions + 1, regions=regions, replicas=1, region_replicas=5)
        fleet = Fleet(world, layout).start()
        there = fleet.tenant.at(BUSY)
        for _ in range(6):
            there.destroy(there.boot(site=BUSY)).expect(204)
        *sites, cut = fleet.sites
        fleet.cut(cut)
        world.run_for(40)
        for site in sites[2::2]:
            for gap_s in GAPS_S:
                keep_polling(fleet, site, gap_s, fleet.nodes(cut)[0].runtime.clock.wall(), tally)
        ends_at = world.now + seconds
        while world.now < ends_at:
            strike(fleet, chance, busy_until)
            world.run_for(chance.uniform(0, 20))
    return tally


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=200)
    args = parser.parse_args()
    for each in args.seeds:
        statuses = run(each, args.regions, args.seconds)
        print(f"seed {each}:", {status: statuses[status] for status in (200, 400, 503)})
