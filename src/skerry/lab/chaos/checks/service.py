"""Decides which calls had a right to succeed, from the record of what was out of service."""

import math
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable

from skerry.lab.bench.client import BROKEN, NOT_SENT
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.history import (
    IDLE_SPAN_S,
    NO_SITE,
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
# A machine with less of its CPU idle than this may shed calls.
BUSY_IDLE_PERCENT = 15.0
# Under the peak load, the fleet remembers its deletions for longer than this.
POLL_WITHIN_S = 60.0
_ANY_CALL = (NOT_SENT, BROKEN, 429, 503, 504)
# After these words, a refusal names only groups that are silent.
_ABOUT_QUOTA = re.compile("too few of its rights|not enforced yet")
_REFUSED_BY = re.compile(r"([\w.-]+) was chosen, but could not take the launch")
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
        self._apart = [_until_healed(*both) for both in zip(self._site_out, self._cut, strict=True)]

        def out_of_reach(nodes: list[str], count: int) -> Spans:
            each = (Spans(out[node] + out[run.site_of.get(node, "")]) for node in nodes)
            return _until_healed(Spans((span for spans in each for span in spans.spans), count))

        self._no_index = out_of_reach(run.index_nodes, len(run.index_nodes))
        # A poll can name a site if most sites are in reach, or else if every region node is.
        fewest = max((len(run.sites) + 1 - bool(run.cut_throughout)) // 2, 1)
        self._few_sites = Spans((span for apart in self._apart for span in apart.spans), fewest)
        self._a_region_node_out = out_of_reach([n for ns in run.regions.values() for n in ns], 1)
        self._silent = {site.name: out for site, out in zip(run.sites, self._apart, strict=True)}
        for region, nodes in run.regions.items():
            self._silent[region] = out_of_reach(nodes, len(nodes) // 2 + 1)
        self._crowded = [
            Spans(span for node in site.nodes for span in run.crowds.get(node, []))
            for site in run.sites
        ]
        began, ended = run.paced
        busy = [n for n, idle in enumerate(run.idle_percents) if idle < BUSY_IDLE_PERCENT]
        self._flooded = Spans(
            [(-math.inf, began), (ended, math.inf)]
            + [(began + n * IDLE_SPAN_S, began + (n + 1) * IDLE_SPAN_S + CATCH_UP_S) for n in busy]
        )

    def take(self, call: Call, may_find_nothing: bool = False) -> None:
        """A site that can reach no index may refuse a listing in which it finds nothing."""
        findings = self._findings
        findings.checked["answers"] += 1
        if call.status in _ANY_CALL:
            findings.counts[_failure(call)] += 1
        elif not _is_proper(call, self._run):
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
        if call.is_done and self._cut[call.site].cover(call):
            findings.counts[f"served at a cut site: {type(call).__name__.lower()}"] += 1
        if not self._lacks_what_it_needs(call, may_find_nothing):
            findings.checked["service"] += 1
            if call.status in (503, 504) or (call.status == 429 and not self._may_shed(call)):
                findings.violation("service", f"no fault explains {call}")
        if isinstance(call, Read) and call.unavailable and not self._may_name_sites(call):
            findings.violation("service", f"no fault explains the sites named in {_brief(call)}")

    def _lacks_what_it_needs(self, call: Call, may_find_nothing: bool) -> bool:
        """Beyond the site at which it entered. No call needs a site that is not built."""
        if isinstance(call, Read) and not call.server and call.home == NO_SITE:
            if call.wants_complete:
                lacks_a_site = any(apart.touch(call) for apart in self._apart)
                return lacks_a_site or bool(self._run.cut_throughout) or self._no_index.touch(call)
            reaches_no_index = self._apart[call.site].touch(call) or self._no_index.touch(call)
            can_name_none = self._few_sites.touch(call) and self._a_region_node_out.touch(call)
            return may_find_nothing and (reaches_no_index or (bool(call.poller) and can_name_none))
        if isinstance(call, Launch) and call.status == 503 and self._run.found_no_room(call):
            return True
        needs_rights = isinstance(call, Launch) or (isinstance(call, Change) and call.cores > 0)
        may_lack_rights = needs_rights and call.status == 503
        if isinstance(call, Login) or (call.home == call.site and not may_lack_rights):
            return False
        if any(self._apart[site].touch(call) for site in {call.site, call.home} - {NO_SITE}):
            return True
        return (needs_rights or call.home == NO_SITE) and self._blames_only_the_silent(call)

    def _blames_only_the_silent(self, call: Call) -> bool:
        """The record does not say who holds a tenant's rights, but a refusal has to."""
        silent = {group for group, silence in self._silent.items() if silence.touch(call)}
        *about_quota, text = _ABOUT_QUOTA.split(call.message)
        named = self._silent.keys() & re.findall(r"[\w.-]*\w", text)
        # To a site that is cut off, everybody else is silent.
        if about_quota and (refuser := _REFUSED_BY.search(call.message)):
            sites = zip(self._run.sites, self._cut, strict=True)
            cut = {site.name for site, spans in sites if _until_healed(spans).touch(call)}
            if refuser[1] in cut:
                return call.status == 503 and refuser[1] not in named
        # It may name none of these, if a payment was lost with one that has just come back.
        return bool(silent) and named <= silent if about_quota else bool(named & silent)

    def _may_shed(self, call: Call) -> bool:
        """Calls pile up behind a crowd, and on a machine with no idle core."""
        sites = {call.site, call.home} - {NO_SITE}
        return self._flooded.touch(call) or any(self._crowded[n].touch(call) for n in sites)

    def _may_name_sites(self, read: Read) -> bool:
        if read.site in read.unavailable:
            return False
        needs_an_index = not read.server and read.home == NO_SITE
        if self._apart[read.site].touch(read) or (needs_an_index and self._no_index.touch(read)):
            return True
        return all(self._apart[site].touch(read) for site in read.unavailable)


def check_resumption(run: Run, findings: Findings) -> None:
    for episode in run.episodes:
        if (resumed_s := episode.resumed_after("kill")) is not None:
            findings.checked["resumption"] += 1
            if resumed_s > RESUME_WITHIN_S:
                findings.violation("resumption", str(episode))


def _until_healed(*faults: Spans) -> Spans:
    return Spans((began, ended + HEAL_S) for fault in faults for began, ended in fault.spans)


def _is_proper(call: Call, run: Run) -> bool:
    if isinstance(call, Read) and call.poller and call.status == 400:
        # A restore, which only comes from outside, also forgets deletions.
        return call.since < call.sent - POLL_WITHIN_S or not run.knows_faults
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
