"""How far index nodes fall behind each other, and how soon listings are whole after a fault."""

import argparse
import gc
from collections import Counter

from experiments.listing.compare import LAUNCHES_PER_S, Trial
from skerry.listing import ListQuery

PAGES_PER_S = 40
AFTER_S = 60


def watch(trial: Trial, for_s: int) -> int:
    """Print each second, and return the last in which a page was not whole."""
    last, world, load = 0, trial.world, trial.load
    for second in range(1, for_s + 1):
        outcomes = []
        for _ in range(PAGES_PER_S):
            site = load.chance.choice(list(trial.endpoints))
            trial.begin_page(site, ListQuery(project_id=load.projects[0], limit=1), outcomes)
        world.run_for(1)
        indexes = [i.program.listing for i in trial.indexes if i.program]
        lacking = [len(index.collection.lateness.lacking()) for index in indexes]
        oldest_s = max(
            index._clock.monotonic() - copy.as_of
            for index in indexes
            for copy in index.index.copies.values()
        )
        partial = sum(not outcome[2] for outcome in outcomes)
        last = second if partial else last
        print(
            f"{second:3} s: {partial:2} of {len(outcomes)} pages not whole; "
            f"{sum(map(bool, lacking))} nodes lack up to {max(lacking)} sites; "
            f"oldest {oldest_s:.1f} s"
        )
    return last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=("cut", "restart", "none"))
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--launches", type=float, default=1, help="times the rate of launches")
    parser.add_argument("--base", type=float, default=1, help="share of the long-lived servers")
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, options.loss, options.seed)
    trial.fill(options.base)
    world, chance = trial.world, trial.load.chance
    trial.poisson(LAUNCHES_PER_S * trial.scale * options.launches, 70 + AFTER_S, trial._launch)
    world.run_for(5)
    if options.fault == "cut":
        sites = [site.name for site in trial.topology.sites()]
        cut = {trial.indexes[0].identity.site, *chance.sample(sites, max(0, len(sites) // 20 - 1))}
        world.internet.isolated_sites |= cut
        world.run_for(60)
        world.internet.heal()
    elif options.fault == "restart":
        trial.indexes[0].kill()
        trial.indexes[0].start()
    print(f"listings whole after {watch(trial, AFTER_S)} s")
    counts = sum((Counter(index.runtime.counts) for index in trial.indexes), Counter())
    print({name: count for name, count in counts.items() if name.startswith("listing_")})


if __name__ == "__main__":
    main()
