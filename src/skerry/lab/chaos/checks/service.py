"""Decides which calls had a right to succeed, from the record of what was out of service."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable

from skerry.lab.bench.client import BROKEN, NOT_SENT
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.history import (
    Call,
    Census,
    Change,
    Launch,
    Limit,
    Login,
    Read,
    Run,
    workers_name,
)

ANSWER_WITHIN_S = 10.0
RESUME_WITHIN_S = 1.0
# What a node gets to catch up after it is back, and the fleet after a heal.
CATCH_UP_S = 5.0
HEAL_S = 10.0
_ANY_CALL = (NOT_SENT, BROKEN, 429, 503, 504)
_PROPER: dict[type[Call], tuple[int, ...]] = {
    Launch: (202, 403, 409),
    Change: (200, 202, 204, 404, 409),
    Limit: (200,),
    Login: (201,),
    Census: (200,),
    Read: (200,),
}

Span = tuple[float, float]


class Spans:
    """The times at which at least `depth` of the given spans overlap."""

    def __init__(self, spans: Iterable[Span], depth: int = 1) -> None:
        self.spans: list[Span] = []
        level, began = 0, 0.0
        for at, step in sorted(edge for first, last in spans for edge in ((first, 1), (last, -1))):
            level += step
            if step > 0 and level == depth:
                began = at
            elif step < 0 and level == depth - 1:
                self.spans.append((began, at))
        self._ends = [last for _, last in self.spans]

    def touch(self, call: Call) -> bool:
        place = bisect_right(self._ends, call.sent)
        return place < len(self.spans) and self.spans[place][0] <= call.answered

    def cover(self, call: Call) -> bool:
        place = bisect_right(self._ends, call.answered)
        return place < len(self.spans) and self.spans[place][0] <= call.sent


class Service:
    def __init__(self, run: Run, findings: Findings) -> None:
        self._run, self._findings = run, findings
        out: defaultdict[str, list[Span]] = defaultdict(list)
        for outage in run.outages:
            grace_s = 0.0 if outage.how == "cut" else CATCH_UP_S
            out[outage.name].append((outage.began, outage.ended + grace_s))

        def without_majority(nodes: list[str]) -> Spans:
            return Spans((s for node in nodes for s in Spans(out[node]).spans), len(nodes) // 2 + 1)

        self._node_out = [[Spans(out[node]) for node in site.nodes] for site in run.sites]
        # The loss of a worker excuses a broken connection to its node, and nothing else.
        self._worker_out = [
            [Spans(out.pop(workers_name(node), ())) for node in site.nodes] for site in run.sites
        ]
        self._site_out = [without_majority(site.nodes) for site in run.sites]
        self._cut = [Spans(out[site.name]) for site in run.sites]
        split = self._site_out + self._cut + [without_majority(n) for n in run.regions.values()]
        self._split = Spans((a, b + HEAL_S) for spans in split for a, b in spans.spans)
        indexes_out = (s for node in run.index_nodes for s in Spans(out[node]).spans)
        no_index = Spans(indexes_out, len(run.index_nodes))
        self._no_index = Spans((a, b + HEAL_S) for a, b in no_index.spans)
        self._any_fault = Spans((o.began, o.ended + HEAL_S) for o in run.outages if o.name in out)

    def take(self, call: Call, may_find_nothing: bool = False) -> None:
        """A site that can reach no index may refuse a listing in which it finds nothing."""
        findings = self._findings
        findings.checked["answers"] += 1
        if call.status in _ANY_CALL:
            findings.counts[_failure(call)] += 1
        elif not _is_proper(call):
            findings.violation("answers", f"an answer that the API does not allow: {call}")
        is_late = call.answered - call.sent > ANSWER_WITHIN_S
        findings.counts["calls that took over 10 s"] += is_late
        if not self._run.knows_faults or self._node_out[call.site][call.node].touch(call):
            return
        if call.status == BROKEN and self._worker_out[call.site][call.node].touch(call):
            return
        if is_late or call.status in (NOT_SENT, BROKEN):
            findings.violation("answers", f"a healthy node did not answer in time: {call}")
        elif not self._site_out[call.site].touch(call):
            self._check_served(call, may_find_nothing)

    def take_reserved(self, launch: Launch) -> None:
        """It fits its site's reserve, so that site alone can serve it."""
        site = launch.site
        if launch.home != site or self._site_out[site].touch(launch):
            return
        if not self._node_out[site][launch.node].touch(launch):
            self._findings.checked["reserves"] += 1
            is_cut = launch.is_done and self._cut[site].cover(launch)
            self._findings.counts["served at a cut site: launch within a reserve"] += is_cut
            if launch.status in (503, 504):
                self._findings.violation("reserves", str(launch))

    def _check_served(self, call: Call, may_find_nothing: bool) -> None:
        findings = self._findings
        needs_rights = isinstance(call, Launch) or (isinstance(call, Change) and call.cores > 0)
        is_local = call.home == call.site and not needs_rights
        if isinstance(call, Read) and not call.server and call.home < 0:
            is_local = not (call.wants_complete or may_find_nothing)
        if call.is_done and self._cut[call.site].cover(call):
            findings.counts[f"served at a cut site: {type(call).__name__.lower()}"] += 1
        is_blind = may_find_nothing and self._no_index.touch(call)
        if is_local or not (is_blind or self._split.touch(call)):
            findings.checked["service"] += 1
            wants_all = isinstance(call, Read) and call.wants_complete
            if call.status in (503, 504) and not (wants_all and self._any_fault.touch(call)):
                findings.violation("service", f"no fault explains {call}")
        if isinstance(call, Read) and call.unavailable and not self._may_name_sites(call):
            findings.violation("service", f"no fault explains the sites named in {_brief(call)}")

    def _may_name_sites(self, read: Read) -> bool:
        if read.site in read.unavailable:
            return any(out.touch(read) for out in self._node_out[read.site])
        return self._any_fault.touch(read)


def check_resumption(run: Run, findings: Findings) -> None:
    for episode in run.episodes:
        if (resumed_s := episode.resumed_after("kill")) is not None:
            findings.checked["resumption"] += 1
            if resumed_s > RESUME_WITHIN_S:
                findings.violation("resumption", str(episode))


def _is_proper(call: Call) -> bool:
    if isinstance(call, Change) and call.action == "resize" and call.status in (400, 403):
        return True  # To the size that it already has, or past the quota.
    if isinstance(call, Read) and call.server and call.status == 404:
        return True
    return call.status in _PROPER[type(call)]


def _failure(call: Call) -> str:
    causes = {NOT_SENT: "calls that found no listener", BROKEN: "calls with no answer"}
    return causes.get(call.status, f"calls answered {call.status}")


def _brief(read: Read) -> str:
    sites = [site + 1 for site in read.unavailable]
    return f"a read at site {read.site + 1} node {read.node + 1}, {read.sent:.3f} s: {sites[:10]}"
