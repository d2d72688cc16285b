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
from skerry.lab.chaos.checks.service import ANSWER_WITHIN_S, HEAL_S
from skerry.lab.chaos.checks.verdict import PartResult, check_part
from skerry.lab.chaos.history import Call, Change, History, Launch, Part, Read, Run
from verification.peak.inflict import Log
from verification.peak.schedule import QUIET_AFTER_HEAL_S

C = TypeVar("C", bound=Call)

# How far two machines' clocks may be apart.
SKEW_S = 0.05
# Writes that are sent this long after a leader's end say nothing more about it.
WATCH_WRITES_S = 10.0
FRESH_AFTER_HEAL = "listings sent 10 to 30 s after the heal"


class Write(Struct, array_like=True):
    site: int
    sent: float
    answered: float
    is_done: bool
    # It entered at a node of its home that was not struck, and needed no quota rights.
    needs_only_home: bool


class Digest(Struct):
    run: Run
    results: list[PartResult] = []
    writes: list[Write] = []
    # By the second of sending, counted from the schedule's start.
    timeline: dict[int, dict[str, int]] = {}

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
    return Digest(run, [result], watch.writes, dict(watch.timeline))


def knowing_faults(run: Run, logs: list[Log]) -> Run:
    """The run with all machines' outages, for calls that are timed from the schedule's start."""
    start = logs[0].start_at
    outages = [
        replace(outage, began=outage.began - start - SKEW_S, ended=outage.ended - start + SKEW_S)
        for log in logs
        for outage in log.outages
    ]
    return replace(run, knows_faults=True, outages=outages, began_wall_s=start)


def _digest_stored(history: History, run: Run, logs: list[Log], parts: list[int]) -> Digest:
    return digest_part(run, history.load_parts(parts), logs)


class _Watch:
    """Moves each call to the schedule's time, and notes what only the whole fleet can judge."""

    def __init__(self, run: Run, logs: list[Log]) -> None:
        self.findings, self.writes = Findings(), list[Write]()
        self.timeline = defaultdict[int, Counter[str]](Counter)
        self._run, self._start = run, logs[0].start_at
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
        counts = self.timeline[int(call.sent // 1)]
        counts[_kind(call)] += 1
        if call.status in (429, 503, 504) or call.status < 100:
            counts[str(call.status) if call.status >= 100 else "no answer"] += 1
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
        return "shows" if call.server else "listings"
    if isinstance(call, Change) and call.action == "delete":
        return "deletes"
    return "launches" if isinstance(call, Launch) else "other"
