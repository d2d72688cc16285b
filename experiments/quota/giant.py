"""A giant tenant in the event model, on leaders that take time, alone or beside a kind of load.

Exits 1 if it collapses: in some span of 5 s over 5% of its launches wait for over half a second, or
a launch is refused although there is room. A giant at its limit may wait, but must get no 503.

A row is a span. Times are waits for rights, in ms, and `median` is of the launches that waited.
`notes` and `commits` are for each launch. `spare%` is of the cores, and `flight%` is the part of
that which was paid and not yet read. `busy%` is the busiest leader's work, and `unread` the longest
queue of notes. `region%` is the most of the spare that one region's sites hold.
"""

import argparse
import gc
import math
import sys
import time
from collections import Counter
from dataclasses import replace
from random import Random
from statistics import median

from compare import changed
from fleet import Costs, Fleet
from leaders import FILL, SPAN_S, Leaders, Pace, TimedRun

from skerry.lab.bench import family
from skerry.lab.bench.giants import Giant, draw_giant, giant_for
from skerry.quota.policy import Policy
from skerry.quota.rights import read_rights

# Each kind's settings of the giant, and of the leaders.
KINDS = {
    "plain": ("", ""),
    "shock": ("shock=0.2", ""),
    "tight": ("shock=0.2 spare=0.03", ""),
    "roomy": ("shock=0.2 spare=0.15", ""),
    "stalls": ("shock=0.2 drift_s=20", "also_slow=centre,depots,ledger"),
    "uneven": ("shock=0.2", "cpu=2 slow=0.25 also_slow=centre"),
    "filled": ("", "fill_is_free=false rest_s=2"),
    "full": ("has_room=false spare=0.003", ""),
    "over": ("has_room=false spare=0.001 growth=0.3", ""),
    "flood": (
        "has_room=false spare=0.001 growth=1 rate=600 servers=40000",
        "also_slow=centre,depots,ledger",
    ),
}
# One of a crowd: it has servers at most sites of a small fleet, and stays over its limit.
CROWDED = replace(giant_for(rate=12, servers=600, spare=0), growth=0.3)
ANSWERS_S = 8.0


def sample(giant: TimedRun, span_s: float) -> tuple[Counter, dict[str, float]]:
    """What was done since the last one, and how things stand."""
    leaders, ledger, counts = giant.leaders.of.values(), giant.ledger, Counter(giant.counts)
    held = Counter()
    for site in giant.fleet.sites:
        held[giant.fleet.region_of(site)] += read_rights(
            giant.store(site), giant.project
        ).idle.cores
    idle = held.total()
    spare = max(1, (giant.limit - giant.used).cores)
    state = {
        "spare%": 100 * spare / giant.limit.cores,
        "flight%": 100 * (spare - idle - (giant.limit - ledger.out).cores) / spare,
        "region%": 100 * max(held.values()) / spare,
        "busy%": 100 * max(leader.busy_s for leader in leaders) / span_s,
        "unread": max(leader.unread for leader in leaders),
        "pooled": ledger.centre.is_pooled,
    }
    giant.counts.clear()
    for leader in leaders:
        leader.busy_s = 0.0
    return counts, state


def figures(runs: list[TimedRun], spans, counts: Counter) -> dict[str, float]:
    waits = sorted(wait_s for run in runs for n in spans for wait_s in run.waits[n]) or [0.0]
    refusals = sorted(wait_s for run in runs for n in spans for wait_s in run.refusals[n])
    launches = len(waits) + len(refusals)
    return {
        "wait%": 100 * sum(map(bool, waits)) / len(waits),
        "median": 1000 * median([wait_s for wait_s in waits if wait_s] or [0.0]),
        "p99": 1000 * waits[int(0.99 * len(waits))],
        "p99.9": 1000 * waits[int(0.999 * len(waits))],
        ">500%": 100 * sum(wait_s > 0.5 for wait_s in waits) / len(waits),
        "refused": waits.count(math.inf),
        "403s": len(refusals),
        "403p99": 1000 * refusals[int(0.99 * len(refusals))] if refusals else 0,
        "notes": counts["notes"] / launches,
        "commits": counts["commits"] / launches,
        "census": counts["quota_censuses"],
    }


def show(label: str, row: dict[str, float]) -> None:
    cells = (f"{value:8.1f}" if value < 10 else f"{value:8.0f}" for value in row.values())
    print(f"{label:7}" + "".join(cells), flush=True)


def slow_down(giant: TimedRun, seed: int) -> None:
    fleet, atlas = giant.fleet, giant.atlas.pools
    depots = [atlas.depot_of(region, giant.project) for region in atlas.regions]
    ledger = atlas.ledger_of(giant.project)
    named = {"centre": [giant.ledger.centre.site], "depots": depots[::3], "ledger": [ledger]}
    also = [name for kind in named if kind in giant.leaders.pace.also_slow for name in named[kind]]
    giant.leaders.slow_down([*fleet.sites, *fleet.regions], also, Random(f"leaders {seed}"))


def tenants(options) -> tuple[TimedRun, list[TimedRun]]:
    of_giant, of_leaders = (settings.split() for settings in KINDS[options.kind])
    seed, seconds, giant = options.seed, options.seconds, changed(Giant(), of_giant + options.giant)
    geography = family.draw_geography(options.sites, seed)
    fleet, policy = (
        Fleet(geography, changed(Costs(), options.costs)),
        changed(Policy(), options.set),
    )
    leaders, others = Leaders(changed(Pace(), of_leaders + options.leaders), seconds), []
    if options.beside:
        load = family.FamilyLoad(options.beside, seed, geography.positions, seconds)
        for trace in map(load.tenant, range(load.tenant_count)):
            apart = replace(trace, number=f"other-{trace.number}")
            others.append(TimedRun(fleet, policy, apart, seed, leaders, options.beside != "full"))
    for number in range(options.crowd):
        trace = draw_giant(CROWDED, options.sites, 1000 * seed + number, seconds)
        apart = replace(trace, number=f"crowd-{number}")
        others.append(TimedRun(fleet, policy, apart, seed, leaders, has_room=False))
    trace = draw_giant(giant, options.sites, seed, seconds)
    return TimedRun(fleet, policy, trace, seed, leaders, giant.has_room), others


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--kind", choices=KINDS, default="plain")
    parser.add_argument("--beside", choices=[*family.KINDS, family.FULL], help="other tenants")
    parser.add_argument("--crowd", type=int, default=0, help="so many others at their limits")
    for name in ("giant", "leaders", "set", "costs"):
        parser.add_argument(f"--{name}", nargs="*", default=[], metavar="NAME=VALUE")
    parser.add_argument("--budget-s", type=float, default=600, help="of CPU time")
    options = parser.parse_args()
    gc.disable()
    giant, others = tenants(options)
    clock, start_s = giant.leaders.clock, giant.leaders.start_s
    for run in (giant, *others):
        run.schedule()
    clock.run_until(start_s)
    samples = {FILL: sample(giant, start_s)}
    for run in others:
        run.counts.clear()
    slow_down(giant, options.seed)
    spans = range(math.ceil(options.seconds / SPAN_S))
    for span in spans:
        clock.run_until(start_s + (span + 1) * SPAN_S)
        samples[span] = sample(giant, SPAN_S)
        if time.process_time() > options.budget_s:  # A collapse is slow to model.
            print(f"Out of CPU time, {clock.now - start_s:.0f} s into the load.")
            break
    else:
        clock.run_until(clock.now + ANSWERS_S)
    rows = {n: figures([giant], [n], counts) | state for n, (counts, state) in samples.items()}
    print(" " * 7 + "".join(f"{name:>8}" for name in rows[FILL]))
    show("fill", rows.pop(FILL))
    for span, row in rows.items():
        show(f"{span * SPAN_S:.0f}", row)
    counts = sum((samples[span][0] for span in rows), Counter())
    busiest = {"busy%": max(row["busy%"] for row in rows.values())}
    show("all", rows[0] | (total := figures([giant], rows, counts)) | busiest)
    if others:
        show("others", theirs := figures(others, rows, sum((r.counts for r in others), Counter())))
        total["refused"] += theirs["refused"]
    notes = [(name[6:], n) for name, n in counts.most_common() if name.startswith("notes ")]
    print(", ".join(f"{name} {n}" for name, n in notes[:10]))
    is_slow = giant.has_room and any(row[">500%"] > 5 for row in rows.values())
    has_held = not (is_slow or total["refused"]) and len(rows) == len(spans)
    print("held" if has_held else "COLLAPSED", f"({time.process_time():.0f} s of CPU)")
    return 0 if has_held else 1


if __name__ == "__main__":
    sys.exit(main())
