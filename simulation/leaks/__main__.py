"""Prints what held more at the end of hours of churn than at half time.

python -m simulation.leaks --minutes 120
"""

import argparse
from unittest.mock import patch

from simulation.fleet import Fleet, Layout
from simulation.leaks.census import fleet_census
from simulation.leaks.churn import Churn
from simulation.world import World

SAMPLES = 8
LEAST_GROWTH_BYTES = 20_000
# At their shipped sizes these take days to fill, and hide whatever else grows beside them.
SMALL_CACHES = {"identity.tokens.MAX_CACHED_TOKENS": 32, "listing.deletions.MAX_KEPT": 100}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--minutes", type=float, default=120, help="of virtual time")
    parser.add_argument("--users", type=int, default=8)
    parser.add_argument("--passing-projects", action="store_true", help="make and delete them too")
    parser.add_argument("--small-caches", action="store_true", help="of tokens and deleted servers")
    options = parser.parse_args()
    for path, size in SMALL_CACHES.items() if options.small_caches else ():
        patch(f"skerry.{path}", size).start()
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(hosts=8)).start()
        churn, samples = Churn(fleet, options.users, options.passing_projects), []
        for _ in range(SAMPLES):
            world.run_for(options.minutes * 60 / SAMPLES)
            samples.append(fleet_census(fleet))
            total_mb = samples[-1].total() / 1e6
            print(f"minute {world.now / 60:.0f}: {churn.launches} launches, {total_mb:.1f} MB held")
    print("kB at each of those times, summed over the role's processes:")
    growths = samples[-1].copy()
    growths.subtract(samples[SAMPLES // 2 - 1])
    for holder, growth in growths.most_common():
        if growth >= LEAST_GROWTH_BYTES or holder.endswith("Tables.values"):
            print(f"{holder:36}", *(f"{sample[holder] // 1000:7}" for sample in samples))


if __name__ == "__main__":
    main()
