"""Sorts refusals by the faults that were in force, and by their own words. It excuses nothing."""

import re
from collections import defaultdict

from skerry.lab.chaos.checks.service import CATCH_UP_S, HEAL_S, Span, Spans
from skerry.lab.chaos.history import NO_SITE, Call, Run
from verification.peak.digest import COMPLETE, Refusal

# docs/guarantees.md: a site that loses a replica and its witnesses within this long takes no write.
TOGETHER_S = 2.0


class Causes:
    def __init__(self, run: Run) -> None:
        self._run, out = run, defaultdict[str, list[Span]](list)
        for outage in run.outages:
            grace_s = HEAL_S if outage.how == "cut" else CATCH_UP_S
            out[outage.name].append((outage.began, outage.ended + grace_s))
        self._out = defaultdict(lambda: Spans(()), {name: Spans(out[name]) for name in out})
        self._no_majority = {}
        for group, nodes in ({site.name: site.nodes for site in run.sites} | run.regions).items():
            each = (Spans(out[node] + out[run.site_of.get(node, "")]) for node in nodes)
            lost = Spans((span for spans in each for span in spans.spans), len(nodes) // 2 + 1)
            self._no_majority[group] = Spans((began, end + HEAL_S) for began, end in lost.spans)
        self._held_up = {
            site.name: Spans(
                (max(replica[0], hosts[0]), min(replica[1], hosts[1]))
                for hosts in out[f"{site.name}/agent"]
                for replica in (span for node in site.nodes for span in out[node])
                if abs(replica[0] - hosts[0]) < TOGETHER_S
            )
            for site in run.sites
        }

    def of(self, refusal: Refusal) -> str:
        """The first that applies."""
        run, out = self._run, self._out
        call = Call(tenant=0, site=0, sent=refusal.sent, answered=refusal.answered, status=0)
        own = [run.sites[number].name for number in {refusal.site, refusal.home} - {NO_SITE}]
        words = set(re.findall(r"[\w.-]*\w", refusal.message))
        named = words & self._no_majority.keys()
        if refusal.status == 429 and not run.paced[0] < refusal.sent < run.paced[1]:
            return "429 in the fill or the closing floods"
        if out[run.sites[refusal.site].nodes[refusal.node]].touch(call):
            return "The node at which it entered was frozen or just back"
        if refusal.status == 429:
            return f"429 to {refusal.kind} under the load"
        if any(out[site].touch(call) for site in own):
            return "The call's own site, or its server's, was cut"
        if any(self._no_majority[site].touch(call) for site in own):
            return "One of those sites had no majority"
        if any(self._held_up[site].touch(call) for site in own):
            return "One of them had lost a replica and its witnesses together"
        if refusal.kind == COMPLETE and run.cut_throughout:
            return "It asked for complete=true while a site was cut"
        if any(out[site].touch(call) for site in named):
            return "It named another site that was cut for a time"
        if any(self._no_majority[group].touch(call) for group in named):
            return "It named another group that had no majority"
        if run.cut_throughout in words:
            return "It named the site that was cut throughout"
        return "Other 503s and 504s"
