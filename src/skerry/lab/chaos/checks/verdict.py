"""Runs every check over a history, one process to a part."""

import gc
import heapq
import multiprocessing
import os
import statistics
import textwrap
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from itertools import count, takewhile
from pathlib import Path
from typing import Any

import msgspec

from skerry.lab.chaos.checks.findings import PROMISES, Findings
from skerry.lab.chaos.checks.hosts import Guest, Guests, check_census
from skerry.lab.chaos.checks.linearize import linearize
from skerry.lab.chaos.checks.quota import Limits, MostHeld, check_excess, check_refusals
from skerry.lab.chaos.checks.reads import Reads
from skerry.lab.chaos.checks.room import Occupancy, beside_broken_host, check_room
from skerry.lab.chaos.checks.servers import Server, gather_servers
from skerry.lab.chaos.checks.service import Service, check_resumption
from skerry.lab.chaos.history import (
    IDLE_SPAN_S,
    Census,
    Change,
    Episode,
    History,
    Launch,
    Limit,
    Part,
    Run,
    Tally,
    workers_name,
)


@dataclass
class PartResult:
    findings: Findings = field(default_factory=Findings)
    launched: set[str] = field(default_factory=set)
    occupancy: Occupancy = field(default_factory=Occupancy)
    highest_limits: dict[int, tuple[int, int]] = field(default_factory=dict)


@dataclass
class Verdict:
    run: Run
    findings: Findings
    history: Path

    @property
    def is_clean(self) -> bool:
        return not self.findings.broken

    def as_json(self) -> dict[str, Any]:
        return {
            "seed": self.run.seed,
            "is_clean": self.is_clean,
            "idle_percents": self.run.idle_percents,
            "episodes": msgspec.to_builtins(self.run.episodes),
            **vars(self.findings),
        }

    def __str__(self) -> str:
        return "\n".join(self._lines())

    def _lines(self) -> Iterator[str]:
        findings = self.findings
        for promise, examples in findings.examples.items():
            yield f"Broken: {PROMISES[promise]}"
            yield from (f"  - {textwrap.indent(text, '      ').lstrip()}" for text in examples)
        yield from findings.table()
        yield from resumption_lines(self.run.episodes)
        run = self.run
        if run.relays_late_p99_ms or run.load_late_p99_ms:
            yield (
                f"At p99 the WAN relays were late by {run.relays_late_p99_ms:g} ms and the load by "
                f"{run.load_late_p99_ms:g} ms; over 20 means too few cores."
            )
        if run.turned_away:
            yield f"{run.turned_away:,} connections found a relay full. Give the lab more --relays."
        if run.idle_percents:
            yield (
                f"The run's cores were {statistics.fmean(run.idle_percents):.0f}% idle under the "
                f"load, and {min(run.idle_percents):.0f}% in their busiest {IDLE_SPAN_S:g} s."
            )
        if not self.run.knows_faults:
            yield "Faults came from outside, so failed and slow calls are counted but not judged."
        result = "no violation" if self.is_clean else f"{findings.broken.total():,} VIOLATIONS"
        yield (
            f"Seed {self.run.seed}: {result} in {findings.checked['answers']:,} calls and "
            f"{len(self.run.episodes)} faults. The history is in {self.history}."
        )


def resumption_lines(episodes: list[Episode]) -> Iterator[str]:
    for fault in ("kill", "pause"):
        if times := [s for e in episodes if (s := e.resumed_after(fault)) is not None]:
            yield (
                f"Writes resumed after a leader's {fault} in {statistics.median(times):.2f} s "
                f"(median of {len(times)}), at worst {max(times):.2f} s."
            )


def check_history(path: Path) -> Verdict:
    history = History(path)
    run, whole = history.load_run(), PartResult()
    workers = min(run.parts, len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), gc.disable) as pool:
        for result in pool.map(partial(_check_stored_parts, history, run), run.parts_by_tenants()):
            whole.findings.merge(result.findings)
            whole.launched |= result.launched
            whole.occupancy.merge(result.occupancy)
            whole.highest_limits |= result.highest_limits
    guests, decode = Guests(run, whole.launched, whole.findings), msgspec.json.Decoder(Guest).decode
    for site in run.sites:
        if paths := list(
            takewhile(Path.exists, (history.guests_path(site.name, n) for n in count()))
        ):
            with ExitStack() as files:
                records = [map(decode, files.enter_context(path.open("rb"))) for path in paths]
                guests.take(site, heapq.merge(*records, key=lambda guest: guest.at_ms))
        else:
            whole.findings.counts["sites whose hypervisors' record is missing"] += 1
    guests.check_quotas(whole.highest_limits)
    check_room(run, whole.occupancy, guests.shared_sites, whole.findings)
    check_resumption(run, whole.findings)
    for outage in run.outages:
        if outage.name.startswith(workers_name("")):
            whole.findings.counts["API workers killed or frozen"] += 1
    return Verdict(run, whole.findings, path)


def check_part(run: Run, part: Part) -> PartResult:
    result = PartResult()
    findings = result.findings
    servers, service = gather_servers(part, findings), Service(run, findings)
    reads = Reads(run, part.rows, servers, findings)
    for read in part.reads:
        service.take(read, may_find_nothing=reads.may_find_nothing(read))
        reads.take(read)
    reads.finish()
    limits: defaultdict[int, list[Limit]] = defaultdict(list)
    refused: defaultdict[int, list[Launch | Change]] = defaultdict(list)
    for event in part.events:
        if isinstance(event, Tally):
            findings.checked[event.promise] += 1
            if event.found != event.wanted:
                findings.violation(
                    event.promise, f"{event.what}: {event.found}, not {event.wanted}"
                )
            continue
        service.take(event)
        if isinstance(event, Census):
            check_census(event, run, findings)
        elif isinstance(event, Limit):
            limits[event.tenant].append(event)
        elif isinstance(event, Launch | Change) and event.status == 403:
            refused[event.tenant].append(event)
    by_tenant: defaultdict[int, list[Server]] = defaultdict(list)
    for server in servers.values():
        by_tenant[server.tenant].append(server)
    for tenant in sorted({*limits, *by_tenant}):
        own, own_limits = by_tenant[tenant], Limits(limits[tenant])
        holdings = {
            server: linearize(server, run.admin_moves, findings, beside_broken_host(run, server))
            for server in own
        }
        reserves = run.reserves.get(tenant, {})
        check_excess(holdings, own_limits, reserves, findings)
        most_held = MostHeld(own, reserves)
        check_refusals(refused[tenant], most_held, own_limits, findings)
        for event in part.events if reserves else ():
            if not isinstance(event, Launch) or event.tenant != tenant:
                continue
            if most_held.is_within_reserve(event):
                service.take_reserved(event)
    result.launched = set(servers)
    result.occupancy.take(run, servers.values(), part.events)
    result.highest_limits = {
        tenant: (max(c.instances for c in changes), max(c.cores for c in changes))
        for tenant, changes in limits.items()
        if changes
    }
    return result


def _check_stored_parts(history: History, run: Run, parts: list[int]) -> PartResult:
    return check_part(run, history.load_parts(parts))
