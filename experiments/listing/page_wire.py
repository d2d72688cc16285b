"""What a full page, and a poll, take of the WAN and how long they wait for it."""

import argparse
import gc

from experiments.listing.compare import LAUNCHES_PER_S, Trial, _summary
from skerry.listing import ListQuery

PAGES, PAGES_PER_S = 600, 40


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--polls", action="store_true", help="under a tenth of the peak's changes")
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, 0.01, options.seed)
    trial.fill(12 / options.sites)
    world, load, for_s = trial.world, trial.load, PAGES / PAGES_PER_S + 2
    if options.polls:
        trial.poisson(LAUNCHES_PER_S * trial.scale / 10, 4 * for_s + 10, trial._launch)
        world.run_for(10)

    def ask(limit: int, is_poll: bool, outcomes: list) -> None:
        site = load.chance.randint(1, options.sites)
        since_ms = int(trial.endpoints[site].runtime.clock.wall() - 7) * 1000 if is_poll else None
        asked = {"limit": limit, "updated_at__gte": since_ms, "with_deleted": is_poll}
        trial.begin_page(site, ListQuery(project_id=load.projects[0], **asked), outcomes)

    kinds = {"warming up": (100, False), "page of 100": (100, False)}
    kinds |= {"poll": (100, True)} if options.polls else {"page of 1,000": (1000, False)}
    idle_cores, idle_mbit_s, _ = trial.measure(for_s)
    for label, kind in kinds.items():
        outcomes: list = []
        for number in range(PAGES):
            world.after(number / PAGES_PER_S, ask, *kind, outcomes)
        cores, mbit_s, _ = trial.measure(for_s)
        kb = (mbit_s - idle_mbit_s) * for_s * 125 / PAGES
        cpu_ms = (sum(cores.values()) - sum(idle_cores.values())) * for_s * 1000 / PAGES
        print(f"{label:14} {kb:5.1f} kB on the WAN, {cpu_ms:.2f} CPU ms; {_summary(outcomes)}")


if __name__ == "__main__":
    main()
