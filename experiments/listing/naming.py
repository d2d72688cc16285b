"""How many pages name a healthy site while index nodes and sites' replicas fail, as at the peak."""

import argparse
import gc
from collections import Counter

from experiments.listing.age_tail import connect_every_node
from experiments.listing.compare import LAUNCHES_PER_S, Trial
from experiments.listing.stand_ins import ADMIN
from simulation.world.process import Process
from skerry.listing import ListQuery

PAGES_PER_S = 200
# For 300 sites.
REPLICA_FAULTS_PER_S = 2.0
FAULT_S = (2.0, 15.0)
EPISODE_S = 25
KINDS = (("pause", 1), ("kill", 1), ("kill", 2))


def strike(trial: Trial, node: Process, fault: str, for_s: float, struck: set[str]) -> None:
    def mend() -> None:
        (node.resume if fault == "pause" else node.start)()
        trial.world.after(5, struck.discard, node.name)

    struck.add(node.name)
    getattr(node, fault)()
    trial.world.after(for_s, mend)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--episodes", type=int, default=12)
    parser.add_argument("--base", type=float, default=0.2, help="share of the long-lived servers")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, 0.01, options.seed, replicas=3)
    trial.fill(options.base)
    connect_every_node(trial)
    world, chance, for_s = trial.world, trial.load.chance, options.episodes * EPISODE_S
    nodes = [node for node in world.processes.values() if node.identity.role == "site"]
    struck: set[str] = set()
    partial: Counter[int] = Counter()

    def strike_a_replica() -> None:
        node = chance.choice(nodes)
        if not any(name.startswith(node.identity.site) for name in struck):
            strike(trial, node, chance.choice(("pause", "kill")), chance.uniform(*FAULT_S), struck)

    def list_once() -> None:
        node = chance.choice(nodes)

        def record(done) -> None:
            if node.name not in struck and (
                done.error or done.result().freshness.unavailable_sites
            ):
                partial[int(world.now - began_at)] += 1

        if node.name not in struck:
            query = ListQuery(project_id=trial.load.projects[0], limit=1)
            node.begin(node.program.listing.page(ADMIN, query)).then(record)

    trial.poisson(LAUNCHES_PER_S * trial.scale, for_s, trial._launch)
    trial.poisson(REPLICA_FAULTS_PER_S * trial.scale, for_s, strike_a_replica)
    trial.poisson(PAGES_PER_S, for_s, list_once)
    plan = [
        (*KINDS[n % 3], 2 * chance.randrange(len(trial.indexes) // 2), chance.uniform(*FAULT_S))
        for n in range(options.episodes)
    ]
    total = 0
    for fault, count, first, length_s in plan:
        began_at = world.now
        for node in trial.indexes[first : first + count]:
            strike(trial, node, fault, length_s, struck)
        world.run_for(EPISODE_S)
        print(f"{fault} {count} for {length_s:.1f} s; not whole, by second: {dict(partial)}")
        total += partial.total()
        partial.clear()
    print(f"{total} of about {PAGES_PER_S * for_s} pages were not whole")


if __name__ == "__main__":
    main()
