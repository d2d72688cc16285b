"""What the rows that sites keep for a cut cost the WAN, at rest and at the peak's changes."""

import argparse
import gc

from experiments.listing.compare import LAUNCHES_PER_S, Trial
from skerry.listing.endpoint.keeper import SAVED_S, Keeper
from skerry.listing.endpoint.totals import Totals
from skerry.mapper import Reader, encode_record
from skerry.models.kept import KeptProject, KeptRows, KeptTotals

# Within its allowance, a site that starts with nothing takes several minutes to fill.
FILLING_S = 1200


async def _keep_nothing(_keeper: Keeper) -> None:
    pass


async def _always_lack_rows(_totals: Totals) -> list[None]:
    """These sites hold no quota rights, which is what they would go by."""
    return [None]


def _report(trial: Trial, label: str, for_s: float) -> None:
    sites = trial.topology.sites()

    def site_bytes() -> int:
        return sum(trial.wan.bytes_by_process[m.name] for site in sites for m in site.members)

    def writes() -> int:
        return sum(store.other_writes for store in trial.stores.values())

    before, writes_before = site_bytes(), writes()
    cores, _, _ = trial.measure(for_s)
    kbit_s = (site_bytes() - before) * 8e-3 / for_s / len(sites)
    stores = [Reader(store, None) for store in trial.stores.values()]
    kept = [project for store in stores for project in store.query(KeptProject)]
    size = sum(len(encode_record(rows)) for store in stores for rows in store.query(KeptRows))
    totals = sum(len(each.used) for store in stores for each in store.query(KeptTotals))
    print(
        f"{label}: {kbit_s:.2f} kbit/s a site; cores at sites {cores['site']:.3f}, at indexes "
        f"{cores['region']:.3f}; a site keeps {len(kept) / len(sites):.0f} projects in "
        f"{size / len(sites) / 1000:.0f} kB, of which "
        f"{sum(project.outdated is None for project in kept) / len(sites):.0f} are current; "
        f"it has {totals / len(sites):.0f} totals; "
        f"its leader writes {(writes() - writes_before) / for_s / len(sites):.3f} times a second",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--off", action="store_true", help="keep no rows, for comparison")
    parser.add_argument("--totals", action="store_true", help="keep totals too, even at rest")
    options = parser.parse_args()
    gc.disable()
    if options.off:
        Keeper.lead = _keep_nothing
    if options.totals:
        Totals._parts_with_lacked_rows = _always_lack_rows
    trial = Trial("full", options.sites, 0.01, options.seed, replicas=3)
    trial.fill(1)
    trial.world.run_for(FILLING_S)
    _report(trial, "idle", 480)
    trial.poisson(LAUNCHES_PER_S * trial.scale, 5 * SAVED_S, trial._launch)
    trial.world.run_for(2 * SAVED_S)
    _report(trial, "the peak's changes", 3 * SAVED_S)


if __name__ == "__main__":
    main()
