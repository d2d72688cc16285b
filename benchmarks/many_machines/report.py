"""Adds up what the machines of a run left."""

from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path
from statistics import fmean

import msgspec

from benchmarks.many_machines.records import Record, Span, cores_by_role
from skerry.lab.bench.headlines import columns
from skerry.lab.bench.machines import INDEX_NODES, MachineUse, spread
from skerry.lab.bench.report import Result
from skerry.runtime.errors import Invalid

STEP_S = 30
MOST_NAMED = 5


def merged(folder: Path) -> tuple[list[str], bool]:
    """The report, and whether the whole load ran and got no wrong answer."""
    paths = folder.rglob("machine-*.json")
    records = [msgspec.json.decode(path.read_bytes(), type=Record) for path in paths]
    numbers = {record.machine for record in records}
    if not records or len(numbers) < len(records):
        raise Invalid(f"{folder} must hold the results of one run, in any folders below it.")
    began = min(record.reached["began"] for record in records)
    lines = [*_stages(records, began), "", *_timeline(records, began), ""]
    parts = {path.name: part for path in folder.rglob("part-*.json") if (part := path.read_bytes())}
    lacking = {*range(records[0].machines)} - numbers
    lacking |= {r.machine for r in records if not (r.use or f"part-{r.part}.json" in parts)}
    if lacking:
        lines.append(f"INCOMPLETE: machines {sorted(lacking)} have no result.")
    if not parts:
        return lines, False
    result = Result.combined([parts[name] for name in sorted(parts)])
    fleet = [record for record in records if record.use]
    lines += _worst({record.machine: record.use for record in fleet})
    lines.append(
        f"the load's machines: busy % {spread(100 - 100 * m.idle for m in result.machines)}"
    )
    return [*lines, *_with_the_fleet(result, fleet).lines()], not (result.wrong or lacking)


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
