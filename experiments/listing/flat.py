"""What listings cost each site as the fleet grows, for four ways to place the index.

every-region  two full copies in each region, as in 0.3.0
fixed         thirty full copies whatever the fleet's size
product       the same up to 1,050 sites, and then two for every 70
split         thirty copies, each split by project over one node for every 300 sites

The parts of a split index never talk to each other, and each hears from every site. So one part
is simulated, with its share of the changes, and the fleet's figures are that part's multiplied.
"""

import argparse
import gc

from experiments.listing.compare import LAUNCHES_PER_S, PAGES_PER_S, SERVERS, Trial, _summary
from skerry.listing import ListQuery
from skerry.listing.endpoint.keeper import Keeper
from skerry.operator.install import index_places

# Of the long-lived servers and of the pages, which keeps a run within one machine.
BASE_SHARE, PAGE_SHARE = 0.01, 0.03
# Measured by page_cost.py.
ROW_BYTES = 650


async def _nothing(*_arguments) -> None:
    pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=("every-region", "fixed", "product", "split"))
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    # Only the streams and the pages are compared.
    Keeper.lead = _nothing
    if options.design == "every-region":
        index_places.INDEX_REGIONS = options.sites
    parts = max(round(options.sites / 300), 1) if options.design == "split" else 1
    trial = Trial("full", options.sites, 0.01, options.seed)
    trial.fill(BASE_SHARE / parts)

    def report(label: str, for_s: float) -> None:
        cores, mbit_s, _ = trial.measure(for_s)
        print(
            f"{label}, for each site: {mbit_s * parts * 1000 / options.sites:.0f} kbit/s, "
            f"{cores['region'] * parts * 1000 / options.sites:.1f} ms/s of the indexes' CPU",
            flush=True,
        )

    def list_once() -> None:
        tenant = trial.load.tenant()
        query = ListQuery(project_id=trial.load.projects[tenant], limit=100)
        trial.begin_page(trial.load.site_of(tenant), query, outcomes)

    report("idle", 5)
    outcomes, for_s = [], options.seconds
    trial.poisson(LAUNCHES_PER_S * trial.scale / parts, 6 + 2 * for_s, trial._launch)
    trial.world.run_for(6)
    report("the peak's changes", for_s)
    trial.poisson(PAGES_PER_S * trial.scale * PAGE_SHARE, for_s, list_once)
    trial.world.run_for(for_s)
    print("pages: " + _summary(outcomes))
    nodes, node_mb = len(trial.indexes) * parts, SERVERS * trial.scale * ROW_BYTES / parts / 1e6
    print(f"{nodes} nodes of {node_mb:.0f} MB: {nodes * node_mb / options.sites:.0f} MB a site")


if __name__ == "__main__":
    main()
