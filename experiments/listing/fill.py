"""How old listings get when every tenant launches at once, as when a lab is filled."""

import argparse
import gc
from collections import Counter

from experiments.listing.compare import Trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=93_000)
    parser.add_argument("--seconds", type=float, default=7.3)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, options.loss, options.seed, regions=options.regions)
    world, load = trial.world, trial.load
    trial.fill(0)

    def launch() -> None:
        site, server = load.server(world.now, load.chance.randint(1, options.sites))
        trial._write(site, server)
        world.after(load.chance.expovariate(1 / 0.1), trial._write, site, load.booted(server))

    trial.poisson(options.servers / options.seconds, options.seconds, launch)
    began, sent, oldest_s, late_until = world.now, trial.wan.bytes, 0.0, 0.0
    while world.now < began + options.seconds + 2 or oldest(trial) > 2:
        world.run_for(0.1)
        oldest_s = max(oldest_s, age_s := oldest(trial))
        late_until = world.now - began if age_s > 5 else late_until
    counts = sum((index.runtime.counts for index in trial.indexes), Counter())
    print(
        f"oldest rows {oldest_s:.1f} s; past the bound until {late_until:.1f} s; "
        f"{(trial.wan.bytes - sent) / options.servers / len(trial.indexes):.0f} bytes a server "
        f"and index; {counts['listing_pulls']} pulls, {counts['listing_whole_pulls']} whole"
    )


def oldest(trial: Trial) -> float:
    return max(
        index.runtime.clock.monotonic() - copy.oldest().as_of
        for index in trial.indexes
        for copy in index.program.listing.index.copies.values()
    )


if __name__ == "__main__":
    main()
