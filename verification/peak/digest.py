"""Judges one machine's history against all the faults, and keeps what the fleet's judge needs.

A digest is far smaller than its history. Its times are Unix times; those in its examples are
seconds since the schedule's start.
"""

import gc
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.service import ANSWER_WITHIN_S, HEAL_S, Span, Spans
from skerry.lab.chaos.checks.verdict import PartResult, check_part
from skerry.lab.chaos.driver import FIRST_FAMILY_TENANT
from skerry.lab.chaos.history import Call, Change, History, Launch, Part, Read, Run
from verification.peak.inflict import Log
from verification.peak.schedule import QUIET_AFTER_HEAL_S

C = TypeVar("C", bound=Call)

# How far two machines' clocks may be apart.
SKEW_S = 0.05
# Writes that are sent this long after a leader's end say nothing more about it.
WATCH_WRITES_S = 10.0
COMPLETE = "complete listings"
FRESH_AFTER_HEAL = "listings sent 10 to 30 s after the heal"


class Write(Struct, array_like=True):
    site: int
    sent: float
    answered: float
    is_done: bool
    # It entered at a node of its home that was not struck, and needed no quota rights.
    needs_only_home: bool


class Refusal(Struct, array_like=True):
    """A 429, 503 or 504. Its times are counted from the schedule's start."""

    kind: str
    status: int
    sent: float
    answered: float
    site: int
    node: int
    home: int
    tenant: int
    message: str


class Digest(Struct):
    run: Run
    results: list[PartResult] = []
    writes: list[Write] = []
    # By the second of sending, counted from the schedule's start.
    timeline: dict[int, dict[str, int]] = {}
    # Likewise: the stated load's accepted launches that entered at a running node of their site.
    launch_ms: dict[int, list[int]] = {}
    refusals: list[Refusal] = []

    def save(self, path: Path) -> None:
        path.write_bytes(zstandard.compress(msgspec.json.encode(self, enc_hook=dict)))

    @staticmethod
    def load(path: Path) -> "Digest":
        text = zstandard.decompress(path.read_bytes())
        return msgspec.json.decode(text, type=Digest, dec_hook=lambda _, counts: Counter(counts))


def digest_history(path: Path, logs: list[Log]) -> Digest:
    history = History(path)
    run = history.load_run()
    whole, timeline = Digest(run), defaultdict[int, Counter[str]](Counter)
    with ProcessPoolExecutor(None, multiprocessing.get_context("fork"), gc.disable) as pool:
        for one in pool.map(partial(_digest_stored, history, run, logs), run.parts_by_tenants()):
            whole.results += one.results
            whole.writes += one.writes
            whole.refusals += one.refusals
            for second, times in one.launch_ms.items():
                whole.launch_ms.setdefault(second, []).extend(times)
            for second, counts in one.timeline.items():
                timeline[second].update(counts)
    whole.timeline = dict(timeline)
    return whole


def digest_part(run: Run, part: Part, logs: list[Log]) -> Digest:
    watch = _Watch(run, logs)
    for event in part.events:
        if isinstance(event, Call):
            watch.take(event)
    result = check_part(
        knowing_faults(run, logs), Part(part.events, part.rows, watch.tap(part.reads))
    )
    result.findings.merge(watch.findings)
    by_second = dict(watch.timeline), dict(watch.launch_ms)
    return Digest(run, [result], watch.writes, *by_second, watch.refusals)


def knowing_faults(run: Run, logs: list[Log]) -> Run:
    """The run with all machines' outages, for calls that are timed from the schedule's start."""
    start = logs[0].start_at
    outages = [
        replace(outage, began=outage.began - start - SKEW_S, ended=outage.ended - start + SKEW_S)
        for log in logs
        for outage in log.outages + log.power_losses
    ]
    began, ended = (at + (run.began_wall_s - start) for at in run.paced)
    # The idle CPU of a machine that sends load says nothing about the fleet's, and excuses no 429.
    known = replace(run, knows_faults=True, outages=outages, idle_percents=[])
    return replace(known, began_wall_s=start, paced=(began, ended))


def _digest_stored(history: History, run: Run, logs: list[Log], parts: list[int]) -> Digest:
    return digest_part(run, history.load_parts(parts), logs)


class _Watch:
    """Moves each call to the schedule's time, and notes what only the whole fleet can judge."""

    def __init__(self, run: Run, logs: list[Log]) -> None:
        self.findings, self.writes = Findings(), list[Write]()
        self.timeline = defaultdict[int, Counter[str]](Counter)
        self.launch_ms, self.refusals = defaultdict[int, list[int]](list), list[Refusal]()
        self._run, self._start = run, logs[0].start_at
        out = defaultdict[str, list[Span]](list)
        for outage in knowing_faults(run, logs).outages:
            out[outage.name].append((outage.began, outage.ended))
        self._node_out = [[Spans(out[node]) for node in site.nodes] for site in run.sites]
        numbers = {node: n for n, site in enumerate(run.sites) for node in site.nodes}
        self._deposed = defaultdict[int, list[tuple[float, str]]](list)
        for episode in (episode for log in logs for episode in log.episodes):
            if episode.kind.endswith("leader") and episode.target in numbers:
                strike = (episode.began - self._start, episode.target)
                self._deposed[numbers[episode.target]].append(strike)
        heals = [o.ended for log in logs for o in log.outages if o.how == "cut"]
        self._healed = max(heals, default=float("inf")) - self._start

    def tap(self, reads: Iterable[Read]) -> Iterator[Read]:
        return map(self.take, reads)

    def take(self, call: C) -> C:
        call.sent += self._run.began_wall_s - self._start
        call.answered += self._run.began_wall_s - self._start
        if isinstance(call, Read) and call.poller:
            call.since += self._run.began_wall_s - self._start
        counts = self.timeline[int(call.sent // 1)]
        counts[_kind(call)] += 1
        counts["no answer"] += call.status < 100
        if call.status in (429, 503, 504):
            counts[str(call.status)] += 1
            when, where = (call.sent, call.answered), (call.site, call.node, call.home, call.tenant)
            self.refusals.append(Refusal(_kind(call), call.status, *when, *where, call.message))
        is_timed = isinstance(call, Launch) and call.is_done and call.site == call.home
        is_timed &= call.tenant < FIRST_FAMILY_TENANT
        if is_timed and not self._node_out[call.site][call.node].touch(call):
            self.launch_ms[int(call.sent // 1)].append(round(1000 * (call.answered - call.sent)))
        counts["over 10 s"] += call.answered - call.sent > ANSWER_WITHIN_S
        if isinstance(call, Read) and call.is_done and not call.server:
            counts["partial"] += bool(call.unavailable)
            if HEAL_S < call.sent - self._healed < QUIET_AFTER_HEAL_S:
                self.findings.counts[FRESH_AFTER_HEAL] += 1
                self.findings.counts["  of which named sites"] += bool(call.unavailable)
        elif isinstance(call, Launch | Change):
            self._note_write(call)
        return call

    def _note_write(self, call: Launch | Change) -> None:
        for began, leader in self._deposed.get(call.home, ()):
            if began + SKEW_S < call.sent < began + WATCH_WRITES_S:
                is_local = call.site == call.home
                is_local &= self._run.sites[call.site].nodes[call.node] != leader
                times = (self._start + call.sent, self._start + call.answered)
                is_plain = isinstance(call, Change) and not call.cores
                is_refusal = call.status in (400, 403, 404, 409)
                if not is_refusal:
                    self.writes.append(
                        Write(call.home, *times, call.is_done, is_local and is_plain)
                    )


def _kind(call: Call) -> str:
    if isinstance(call, Read):
        if call.server:
            return "shows"
        return "polls" if call.poller else COMPLETE if call.wants_complete else "listings"
    if isinstance(call, Change) and call.action == "delete":
        return "deletes"
    return "launches" if isinstance(call, Launch) else "other"
