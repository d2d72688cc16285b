"""Measures a node's costs in fleets of three sizes, and fails if one grows too fast."""

import sys
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from simulation.world import World
from verification.scale.trial import INDEX, RELAY, SITE, Costs, Trial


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
# It depends on what else the machine is doing.
UNCHECKED = "CPU ms a second"
# The costs that miss their target, each with the multiples that it must not pass meanwhile.
# See journal/design/split-index.md.
KNOWN_MISSES: dict[tuple[str, str], tuple[float, float]] = {
    (INDEX, "lines for a changed group"): (1.35, 2),
    (INDEX, "links"): (2.4, 5.6),
    (RELAY, "links"): (4.8, 3.3),
    # It pushes to each part of a split index.
    (SITE, "WAN messages a second"): (1.35, 2),
    # Its leader polls every other region's log.
    (RELAY, "WAN bytes a second"): (1.25, 3.2),
    (RELAY, "WAN messages a second"): (1.25, 4),
    (RELAY, "lines run a second"): (1.25, 7.8),
}
# These misses meet their targets on some seeds, so one run cannot show that they have gone.
SOMETIMES_MET = {(INDEX, "lines for a changed group"), (SITE, "WAN messages a second")}


def measure(size: Size) -> Costs:
    with World(seed=1) as world:
        return Trial(world, size.sites, size.servers, size.projects).measure()


def verdict(cost: tuple[str, str], values: list[float]) -> str:
    def is_within(limits: tuple[float, ...]) -> bool:
        return all(value <= values[0] * n for value, n in zip(values[1:], limits, strict=True))

    if cost[1] == UNCHECKED:
        return "not checked"
    if is_within(tuple(size.allowed for size in SIZES[1:])):
        has_gone = cost in KNOWN_MISSES and cost not in SOMETIMES_MET
        return "FAILS: it is no longer a miss" if has_gone else "met"
    return "a known miss" if cost in KNOWN_MISSES and is_within(KNOWN_MISSES[cost]) else "FAILS"


def main() -> int:
    with ProcessPoolExecutor(len(SIZES)) as pool:
        measured = list(pool.map(measure, SIZES))
    print("| Node | Cost |", *(f"{size.sites:,} sites |" for size in SIZES), "Target |")
    print("|---" * (len(SIZES) + 3) + "|")
    verdicts = []
    for cost in sorted(measured[0]):
        verdicts.append(verdict(cost, values := [each[cost] for each in measured]))
        print(f"| {cost[0]} | {cost[1]} |", *(f"{v:,.0f} |" for v in values), verdicts[-1], "|")
    return any(each.startswith("FAILS") for each in verdicts)


if __name__ == "__main__":
    sys.exit(main())
