"""Runs the real quota protocol on the family of loads, in the event model. Times are in ms."""

import argparse
import gc
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from statistics import mean

import msgspec
from causes import cause_of
from fleet import FREE, Costs, Fleet
from model import Run, Tally

from skerry.lab.bench.family import KINDS, FamilyLoad, StatedLoad, draw_geography
from skerry.quota.policy import Policy

PARTS = 24
# With --quarter, these tenants run for a quarter of the time, and every fourth other for all of it.
LARGEST = 8


@cache
def load_of(kind: str, seed: int, sites: int, seconds: float, costs: Costs = FREE):
    geography = draw_geography(sites, seed)
    if kind == "stated":
        return Fleet(geography, costs), StatedLoad(seed, sites, seconds)
    return Fleet(geography, costs), FamilyLoad(kind, seed, geography.positions, seconds)


def run_part(kind: str, seed: int, part: int, policy: Policy, options) -> Tally:
    fleet, load = load_of(kind, seed, options.sites, options.seconds, options.costs)
    # A collection in the middle of a step would be taken for the step's own time.
    gc.disable()
    total, began = Tally(), time.process_time()
    numbers = range(load.tenant_count)
    if options.quarter:
        numbers = [*numbers[:LARGEST], *numbers[LARGEST + [*KINDS, "stated"].index(kind) % 4 :: 4]]
    for number in numbers[part::PARTS]:
        trace, seconds = load.tenant(number), options.seconds
        if options.quarter and number < LARGEST:
            seconds = options.warm_up + (seconds - options.warm_up) / 4
        trace.launches[:] = [vm for vm in trace.launches if vm.born_s < seconds]
        run = Run(fleet, policy, trace, seed, seconds)
        run.explain = cause_of if options.causes else None
        run.add_warnings(options.warn_ms / 1000, options.poll_s)
        total.add(run.measure(options.warm_up))
        del run
        gc.collect(0)
    total.counts["cpu_us"] = round((time.process_time() - began) * 1e6)
    return total


def figures(tally: Tally, costs: Costs) -> dict[str, float]:
    counts, launches = tally.counts, tally.counts["launches"]
    waits_s, refusals_s = sorted(tally.waits_s, reverse=True), sorted(tally.refusals_s)

    at_sites = [count for name, count in counts.items() if name.startswith("at site")]

    def tail_ms(share: float) -> float:
        rank = int(share * launches)
        wait_ms = 1000 * waits_s[rank] if rank < len(waits_s) else 0.0
        return wait_ms + costs.leader_ms + costs.launch_ms

    return {
        "p99": tail_ms(0.01),
        "p99.9": tail_ms(0.001),
        "wait%": 100 * counts["misses"] / launches,
        ">45%": 100 * sum(wait_s > 0.045 for wait_s in waits_s) / launches,
        "1site%": 100 * counts["one_site_waits"] / max(1, counts["one_site_launches"]),
        "notes": counts["notes"] / launches,
        "urgent": counts["urgent_notes"] / launches,
        "changes": counts["map_changes"] / launches,
        "fetches": counts["quota_fetches_ahead"] / launches,
        "relay%": 100 * counts["relayed_notes"] / max(1, counts["urgent_notes"]),
        "busiest": max(at_sites) * len(at_sites) / sum(at_sites),
        "commits": counts["commits"] / launches,
        "census%": 100 * counts["quota_censuses"] / launches,
        "cut4%": 100 * counts["cut_fits"] / (launches + len(refusals_s)),
        "403s": len(refusals_s),
        "403p99": 1000 * refusals_s[int(0.99 * len(refusals_s))] if refusals_s else 0,
        "503s": counts["unavailable"],
        "fill%": 100 * counts["fill_quota_waits"] / counts["fill_launches"],
        "f.notes": counts["fill_notes"] / counts["fill_launches"],
        "step_ms": 1000 * tally.longest_step_s,
        "cpu_us": counts["cpu_us"] / launches,
    }


def changed(settings, changes: list[str]):
    values = msgspec.to_builtins(settings)
    for name, value in (change.split("=") for change in changes):
        values[name] = msgspec.convert(value, type(values[name]), strict=False)
    return type(settings)(**values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", default=[*KINDS, "stated"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--warm-up", type=float, default=60)
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--set", nargs="*", default=[], metavar="SETTING=VALUE")
    parser.add_argument("--costs", nargs="*", default=[], metavar="COST=VALUE")
    parser.add_argument("--free", action="store_true", help="no relays, hops, deposits or CPU")
    parser.add_argument("--quarter", action="store_true", help="run a quarter of each load")
    parser.add_argument("--warn-ms", type=float, default=0, help="a look-up before a deployment")
    parser.add_argument("--poll-s", type=float, default=0, help="look-ups that no launch follows")
    parser.add_argument("--notes", action="store_true", help="break the notes down by type")
    parser.add_argument("--causes", action="store_true", help="say why launches were slow")
    options = parser.parse_args()
    policy = changed(Policy(), options.set)
    options.costs = changed(FREE if options.free else Costs(), options.costs)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {
            (kind, seed): [
                pool.submit(run_part, kind, seed, n, policy, options) for n in range(PARTS)
            ]
            for seed in options.seeds
            for kind in options.kinds
        }
        family = []
        for (kind, seed), parts in runs.items():
            total = Tally()
            for part in parts:
                total.add(part.result())
            row = figures(total, options.costs)
            if (kind, seed) == next(iter(runs)):
                print(f"{'':14}" + "".join(f"{name:>8}" for name in row))
            show(f"{kind} {seed}", row)
            family += [row] * (kind in KINDS)
            for name, count in total.counts.most_common() if options.notes else ():
                if name.startswith("notes ") and count > total.counts["notes"] / 100:
                    print(f"    {count / total.counts['launches']:.3f} {name}")
            for cause, count in total.causes.most_common(12):
                print(f"    {100 * count / total.counts['launches']:.2f}% {', '.join(cause)}")
    if family:
        show("family's mean", {name: mean(row[name] for row in family) for name in family[0]})


def show(label: str, row: dict[str, float]) -> None:
    cells = (f"{value:8.2f}" if value < 20 else f"{value:8.0f}" for value in row.values())
    print(f"{label:14}" + "".join(cells), flush=True)


if __name__ == "__main__":
    main()
