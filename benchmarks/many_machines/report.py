"""Adds up what the machines of a run left."""

from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path
from statistics import fmean

import msgspec
import zstandard

from benchmarks.many_machines import profiles, stalls
from benchmarks.many_machines.faults import Fault
from benchmarks.many_machines.records import Record, Span, cores_by_role
from skerry.lab.bench import breakdown
from skerry.lab.bench.calls import OWN_SITE_LAUNCH, PERIOD_S
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.headlines import columns
from skerry.lab.bench.machines import INDEX_NODES, MachineUse, spread
from skerry.lab.bench.report import Result
from skerry.runtime.errors import Invalid

STEP_S = 15
FAULT_STEP_S = 10
MOST_NAMED = 5
STOLEN_PERCENTS = (3, 10, 20, 35, 101)
TARGET_MS, QUIET = 100, 0.1


def merged(folder: Path) -> tuple[list[str], bool]:
    """The report, and whether the whole load ran and got no wrong answer."""
    paths = folder.rglob("machine-*.json")
    records = [msgspec.json.decode(path.read_bytes(), type=Record) for path in paths]
    numbers = {record.machine for record in records}
    if not records or len(numbers) < len(records):
        raise Invalid(f"{folder} must hold the results of one run, in any folders below it.")
    began = min(record.reached["began"] for record in records)
    lines = [*_stages(records, began), "", *_timeline(records, began), ""]
    lines += _while_empty(records)
    packed = {path.stem: path.read_bytes() for path in folder.rglob("part-*.json.zst")}
    parts = {name: part for name, each in packed.items() if (part := zstandard.decompress(each))}
    records.sort(key=lambda record: record.machine)
    profiled = profiles.tables(profile for record in records for profile in record.profiles)
    lacking = {*range(records[0].machines)} - numbers
    lacking |= {r.machine for r in records if not (r.use or f"part-{r.part}.json" in parts)}
    if lacking:
        lines.append(f"INCOMPLETE: machines {sorted(lacking)} have no result.")
    if not parts:
        return [*lines, *profiled], False
    result = Result.combined([parts[name] for name in sorted(parts)])
    fleet = [record for record in records if record.use]
    lines += _worst({record.machine: record.use for record in fleet})
    lines.append(
        f"the load's machines: busy % {spread(100 - 100 * m.idle for m in result.machines)}"
    )
    for role in sorted({role for record in fleet for role in record.links}):
        counts = [count for record in fleet for count in record.links.get(role, ())]
        lines.append(f"links of {role} at the end of the timing: {spread(counts)}")
    lines += ["", *_by_stolen_cpu(fleet, result.figures)]
    apart = {name: Result.combined([part]) for name, part in parts.items()}
    quiet = [parts[name] for name in apart if apart[name].machines[0].stolen < QUIET]
    if 0 < len(quiet) < len(parts):
        lines.append(
            f"The same, from the {len(quiet)} loads whose machines lost under {QUIET:.0%}:"
        )
        lines += _by_stolen_cpu(fleet, Result.combined(quiet).figures)
    lines += ["", *_stalls(records, apart, result)]
    for fault in records[0].faults:
        lines += ["", *_under(fault, result.figures)]
    lines += [*profiled, *_with_the_fleet(result, fleet).lines()]
    return lines, not (result.wrong or lacking)


def _by_stolen_cpu(fleet: list[Record], figures: Figures) -> list[str]:
    """A site goes by the worst of its machines."""
    worst, classes = dict[str, int](), Figures()
    for record in sorted(fleet, key=lambda record: record.use.stolen):
        under = next(most for most in STOLEN_PERCENTS if 100 * record.use.stolen < most)
        worst |= dict.fromkeys(record.sites, under)
    for site, buckets in breakdown.by_site(figures).durations.items():
        classes.durations[str(worst.get(site))].update(buckets)
    heads = "launches", "p50", "p90", "p99", f"% over {TARGET_MS} ms", *breakdown.NAMES
    rows = [["CPU stolen; then % by largest part", *heads]]
    for under in STOLEN_PERCENTS:
        if count := classes.size(name := str(under)):
            slow = (x for x in figures.slow if x.took_ms > TARGET_MS and worst.get(x.site) == under)
            causes = Counter(launch.parts.index(max(launch.parts)) for launch in slow)
            counts = causes.total(), *(causes[part] for part in range(len(breakdown.NAMES)))
            times = (f"{classes.percentile_ms(name, percent):.0f}" for percent in (50, 90, 99))
            shares = (f"{100 * each / count:.2f}" for each in counts)
            rows.append([f"under {min(under, 100)}%", str(count), *times, *shares])
    return columns(rows)


def _stalls(records: list[Record], parts: dict[str, Result], result: Result) -> list[str]:
    least_ms, slowest = result.figures.percentile_ms(OWN_SITE_LAUNCH, 99), []
    for sender in (record for record in records if f"part-{record.part}.json" in parts):
        for launch in parts[f"part-{sender.part}.json"].figures.slow:
            if launch.took_ms >= least_ms:
                holders = [record.machine for record in records if launch.site in record.sites]
                slowest.append((launch, [sender.machine, *holders]))
    return stalls.table({r.machine: r.stalls for r in records}, result.seconds, slowest)


def _while_empty(records: list[Record]) -> list[str]:
    statuses = sum((Counter(record.lists) for record in records), Counter[int]())
    cores = Counter[str]()
    for record in records:
        if ended := record.reached.get("lists read"):
            began = record.reached["serving"]
            spans = [span for span in record.spans if began <= span.began <= ended - span.seconds]
            means = _means(spans)
            cores.update({role: means[role] for span in spans for role in span.cores})
    used = ", ".join(f"{role} {count:.1f}" for role, count in sorted(cores.items()))
    line = f"lists of the empty fleet, by status: {dict(statuses)}; cores: {used}"
    return [line] if statuses else []


def _under(fault: Fault, figures: Figures) -> list[str]:
    """Launches at their own site, and every call that failed, while it lasts and as long after."""
    first, struck, joined = int(fault.at_s), set(fault.sites), Figures()
    places = "at the sites that it struck", "elsewhere"
    whens = {f"period {first // PERIOD_S + n}": when for n, when in enumerate(("during", "after"))}
    for series, buckets in figures.durations.items():
        period, _, site = series.partition(" at ")
        if period in whens:
            joined.durations[f"{whens[period]}, {places[site not in struck]}"].update(buckets)
    rows = [[f"{fault.name}, from second {first} of the timing", "launches", "p50", "p99", "max"]]
    for name in sorted(joined.durations, reverse=True):
        times = (f"{joined.percentile_ms(name, percent):.0f}" for percent in (50, 99, 100))
        rows.append([name, str(joined.size(name)), *times])
    failures = defaultdict[int, Counter[str]](Counter)
    for name, count in figures.counts.items():
        if name.startswith("second "):
            second, _, kind = name.removeprefix("second ").partition(": ")
            failures[(int(second) - first) // FAULT_STEP_S][kind] += count
    return columns(rows) + [
        f"  from {step * FAULT_STEP_S:+} s: "
        + (", ".join(f"{kind} {n:,}" for kind, n in failures[step].most_common(MOST_NAMED)) or "-")
        for step in range(-1, 2 * PERIOD_S // FAULT_STEP_S)
    ]


def _with_the_fleet(result: Result, fleet: list[Record]) -> Result:
    """Its parts saw only the load's machines. The bench counts index nodes with their regions."""
    cores, memory_mb, uses = Counter(result.cores), defaultdict(list), []
    for record in fleet:
        cores.update(cores_by_role(record.use))
        processes = [process for process in record.use.processes if process.role != "load"]
        uses.append(msgspec.structs.replace(record.use, processes=processes))
        for role, mean_mb in record.memory_mb.items():
            memory_mb[role].append(mean_mb)
    cores["region nodes"] += cores.pop(INDEX_NODES, 0)
    for name in [name for name in result.figures.counts if name.startswith("WAN ")]:
        del result.figures.counts[name]  # The timeline has the relays' counts.
    means = {role: fmean(each) for role, each in memory_mb.items()}
    return replace(result, cores=dict(cores), memory_mb=means, machines=[*uses, *result.machines])


def _stages(records: list[Record], began: float) -> list[str]:
    stages = defaultdict[str, dict[int, float]](dict)
    for record in sorted(records, key=lambda record: record.machine):
        for stage, at in record.reached.items():
            stages[stage][record.machine] = at - began
    rows = [["stage", "machines", "second: half / 90% / all", "the last machine"]]
    rows += [
        [stage, str(len(at)), spread(at.values()), str(max(at, key=at.__getitem__))]
        for stage, at in stages.items()
    ]
    timed = next((record.timed for record in records if record.timed), None)
    when = [f"timed from second {timed[0] - began:.0f} to {timed[1] - began:.0f}"] if timed else []
    return [*columns(rows), *when]


def _timeline(records: list[Record], began: float) -> list[str]:
    steps = defaultdict[int, dict[int, list[Span]]](dict)
    for record in records:
        for span in record.spans:
            steps[int(span.began - began) // STEP_S].setdefault(record.machine, []).append(span)
    roles = sorted({role for record in records for span in record.spans for role in span.cores})
    totals = {"WAN links": "wan_links", "dials/s": "dials_per_s", "MB/s": "wan_mb_per_s"}
    worst = {
        "busy %": "busy_percent",
        "stolen %": "stolen_percent",
        "memory %": "memory_percent",
        "relays late ms": "relays_late_ms",
    }
    rows = [["second", *roles, *totals, *worst]]
    for step, spans in sorted(steps.items()):
        means = list(map(_means, spans.values()))
        sums = [sum(mean[key] for mean in means) for key in (*roles, *totals.values())]
        most = [max(mean[key] for mean in means) for key in worst.values()]
        rows.append([str(step * STEP_S), *(f"{value:,.1f}" for value in (*sums, *most))])
    return ["The fleet's cores by role and its WAN, and then its worst machine.", *columns(rows)]


def _means(spans: list[Span]) -> Counter[str]:
    means, seconds = Counter[str](), sum(span.seconds for span in spans)
    for span in spans:
        figures = msgspec.structs.asdict(span)
        figures |= figures.pop("cores")
        means.update({key: value * span.seconds / seconds for key, value in figures.items()})
    return means


def _worst(uses: dict[int, MachineUse]) -> list[str]:
    lines = []
    for what, share in (("busiest", lambda u: 1 - u.idle), ("most stolen", lambda u: u.stolen)):
        ranked = sorted(uses, key=lambda machine: -share(uses[machine]))[:MOST_NAMED]
        named = ", ".join(f"{machine} ({share(uses[machine]):.0%})" for machine in ranked)
        lines.append(f"the fleet's machines while timed, {what}: {named}")
    return lines
