"""The greatest age of any site at any live index node, in the 10 s after some index nodes fail.

python -m experiments.listing.takeover [SEED ...]
"""

import sys

from simulation.fleet import Fleet, Layout
from simulation.world import World
from simulation.world.network import Weather
from skerry.listing.routes import index_line

SITE = "site-005"
# How many index nodes fail, how, and whether one site's first replica and another's leader freeze.
CASES = [
    (lost, fault, is_site_hurt)
    for lost in (1, 2)
    for fault in ("kill", "pause")
    for is_site_hurt in (False, True)
] + [(4, "kill", False)]


def worst_age_s(fleet: Fleet, lost: int, fault: str, is_site_hurt: bool) -> float:
    topology = fleet.nodes(SITE)[0].program.homes.topology
    line = [name for _, names in index_line(topology, topology.group(SITE)) for name in names]
    indexes = [node for region in fleet.regions for node in fleet.nodes(region)[:2]]
    servers = {site: fleet.tenant.at(site).boot() for site in fleet.sites[:12]}
    frozen = [fleet[f"{SITE}/node-1"], fleet.leader("site-007")] if is_site_hurt else []
    for name in line[:lost]:
        getattr(fleet[name], fault)()
    for node in frozen:
        node.pause()
    worst_s = 0.0
    for step in range(100):
        site = fleet.sites[step % 12]
        path = f"/compute/v2.1/servers/{servers[site]}"
        fleet.tenant.at(site).begin("PUT", path, {"server": {"name": str(step)}})
        fleet.world.run_for(0.1)
        for node in indexes:
            if node.name not in line[:lost]:
                oldest = min(node.program.listing.index.watermarks.values())
                worst_s = max(worst_s, node.runtime.clock.monotonic() - oldest)
    return worst_s


def main() -> None:
    for case in CASES:
        ages = []
        for seed in map(int, sys.argv[1:] or ["1"]):
            with World(seed) as world:
                fleet = Fleet(world, Layout(sites=72, regions=6, geography=seed)).start()
                world.internet.weather = Weather(retransmit=0.01)
                world.run_for(6)
                ages.append(f"{worst_age_s(fleet, *case):.1f}")
        print(*case, *ages, flush=True)


if __name__ == "__main__":
    main()
