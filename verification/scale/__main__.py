"""Measures a node's costs in fleets of three sizes, and fails if one misses its target.

With --allow-known, it fails only if the costs that miss are not exactly those of `NOT_MET_YET`,
or if one of those passes its cap.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from simulation.world import World
from verification.scale.trial import INDEX, RELAY, SITE, Costs, Trial
from verification.scale.whole import LINKS_ADDED, directory_costs

Cost = tuple[str, str]


class Size(NamedTuple):
    sites: int
    servers: int
    projects: int
    # How many times its cost in the smallest fleet a node may have.
    allowed: float


SIZES = (
    Size(300, 400_000, 5_000, 1),
    Size(1000, 1_000_000, 50_000, 1.25),
    Size(5000, 1_000_000, 50_000, 2),
)
# In the two larger fleets. The smallest joins every pair of sites, so it is no measure for these.
MOST_LINKS = {SITE: (35, 35), RELAY: (200, 300), INDEX: (200, 300)}
# It depends on what else the machine is doing.
UNCHECKED = "CPU ms a second"
# The costs that miss their target, each with the multiples of the smallest fleet's that it must not
# pass meanwhile, in the larger fleets that are measured.
NOT_MET_YET: dict[Cost, tuple[float, ...]] = {
    # There are 30 whole copies at any size, so each has more sites to serve, and every server.
    (INDEX, "lines run a second"): (1.95, 3.45),
    (INDEX, "links"): (2, 7.5),
    (INDEX, "rows held"): (2.6, 2.6),
    (INDEX, "WAN messages a second"): (1.3, 2.3),
    # A region's row and column of the directory's grid grow with the root of the fleet.
    (RELAY, "lines run a second"): (1.25, 4.5),
    (RELAY, "WAN bytes a second"): (1.25, 2.7),
    (RELAY, "messages a second when quiet"): (2.4,),
    (RELAY, "messages a second with a new project a second"): (2.4,),
    (RELAY, "messages a second as all regions stall for 4 s"): (3.4,),
    (RELAY, "messages a second after a list at each site"): (2.8,),
    (SITE, "messages a second as all regions stall for 4 s"): (1.6,),
}
# These meet their targets on some seeds, so one run cannot show that they have stopped missing.
SOMETIMES_MET = {
    (RELAY, "WAN bytes a second"),
    (SITE, "messages a second as all regions stall for 4 s"),
}


def among_generated_peers(size: Size) -> Costs:
    with World(seed=1) as world:
        return Trial(world, size.sites, size.servers, size.projects).measure()


def in_a_whole_fleet(size: Size) -> Costs:
    with World(seed=1) as world:
        return directory_costs(world, size.sites)


def is_met(cost: Cost, values: list[float]) -> bool:
    """By the sizes that were measured."""
    limits = [values[0] * size.allowed for size in SIZES[1:]]
    limits = MOST_LINKS[cost[0]] if cost[1] == "links" else limits
    limits = [0, 0] if cost[1] == LINKS_ADDED else limits
    return all(value <= limit for value, limit in zip(values[1:], limits, strict=False))


def is_within_its_cap(cost: Cost, values: list[float]) -> bool:
    caps = zip(values[1:], NOT_MET_YET.get(cost, ()), strict=False)
    return all(value <= values[0] * cap for value, cap in caps)


def by_cost(measured: list[Costs]) -> dict[Cost, list[float]]:
    return {cost: [each[cost] for each in measured] for cost in measured[0]}


def measure() -> dict[Cost, list[float]]:
    with ProcessPoolExecutor(len(SIZES) + 1) as pool:
        generated = pool.map(among_generated_peers, reversed(SIZES))
        whole = list(pool.map(in_a_whole_fleet, SIZES[:-1]))
        # While a cost grows with the fleet, the largest whole one would take hours to simulate.
        if all(is_met(*row) for row in by_cost(whole).items()):
            whole.append(in_a_whole_fleet(SIZES[-1]))
        return by_cost(list(generated)[::-1]) | by_cost(whole)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--allow-known", action="store_true")
    allows_known, missed, has_grown = parser.parse_args().allow_known, set(), False
    print("| Node | Cost |", *(f"{size.sites:,} sites |" for size in SIZES), "Result |")
    print("|---" * (len(SIZES) + 3) + "|")
    for cost, values in sorted(measure().items()):
        result = "met" if len(values) == len(SIZES) else "met so far"
        if cost[1] == UNCHECKED:
            result = "not checked"
        elif not is_met(cost, values):
            missed.add(cost)
            result = "missed" if is_within_its_cap(cost, values) else "missed, and past its cap"
            has_grown |= result != "missed"
        cells = [f"{value:,.0f}" for value in values] + ["not run"] * (len(SIZES) - len(values))
        print("|", " | ".join((*cost, *cells, result)), "|")
    surprises = sorted((missed ^ set(NOT_MET_YET)) - SOMETIMES_MET)
    for cost in surprises:
        print(f"{', '.join(cost)}: {'a new miss' if cost in missed else 'no longer a miss'}")
    return bool((surprises or has_grown) if allows_known else missed)


if __name__ == "__main__":
    sys.exit(main())
