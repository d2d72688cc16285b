"""An index node's following of one site, through whichever of the site's replicas pushes first.

A replica that is slow to answer is joined by the next and not abandoned, so a frozen one costs a
round, and a site whose replicas are all slow is still reached. A busy leader is joined too, and
left once the other pushes.
"""

import math

from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.protocol import UNSUBSCRIBE, Push
from skerry.listing.rounds import MARGIN_S, ROUND_S, SILENT_S
from skerry.listing.streams.upstream import Intake, Upstream
from skerry.net.topology import Group


class FollowedSite:
    def __init__(self, intake: Intake, site: Group) -> None:
        self.site = site
        # The subscriptions to the index nodes that come before this one in the site's line.
        self.earlier: list[Upstream] = []
        self.is_far = False
        self.pushed_at = -math.inf
        self.upstreams: dict[str, Upstream] = {}
        self._intake = intake
        self._turn = 0

    def receive(self, sender: str, push: Push) -> None:
        if upstream := self.upstreams.get(sender):
            upstream.receive(push)
            if (pushed_at := upstream.pushed_at.get(self.site.number, -math.inf)) > self.pushed_at:
                self.pushed_at = pushed_at
                if not upstream.is_busy:
                    self.upstreams = {sender: upstream}
                elif spare := self.spare_replica():
                    self.follow(spare)
        else:
            self._intake.rpc.send(sender, UNSUBSCRIBE, None)

    def tend(self, now: float, slack_s: float) -> None:
        if not any(self._is_awaited(each, now - slack_s) for each in self.upstreams.values()):
            for _ in self.site.members:
                name = self.site.members[self._turn % len(self.site.members)].name
                self._turn += 1
                upstream = self.follow(name)
                upstream.renew_now()
                if not (self._intake.rpc.is_down(name) or upstream.is_being_introduced):
                    break
        for upstream in self.upstreams.values():
            upstream.tend(now)

    def spare_replica(self) -> str | None:
        """One that can be asked with no handshake, unless two are followed already."""
        rpc, names = self._intake.rpc, (member.name for member in self.site.members)
        spares = (name for name in names if name not in self.upstreams and rpc.is_connected(name))
        return next(spares, None) if len(self.upstreams) == 1 else None

    def follow(self, name: str) -> Upstream:
        if name not in self.upstreams:
            self.upstreams[name] = Upstream(self._intake, name, only_site=self.site.number)
        return self.upstreams[name]

    def give_up(self) -> None:
        """The next attempt starts with the replica that the site's own collector tries first."""
        self.upstreams, self._turn = {}, 0

    def _is_awaited(self, upstream: Upstream, now: float) -> bool:
        number = self.site.number
        if upstream.is_being_introduced:
            # With no copy there is no bound to keep, and a starting fleet is short of CPU.
            is_new = now - upstream.asked_at < ROUND_S - MARGIN_S
            return is_new or number not in self._intake.index.copies
        is_pulling = upstream in self._intake.pulling.get((number, EVERY_PROJECT), ())
        pulled_at = upstream.pulled_at if is_pulling else -math.inf
        pushed_at = upstream.pushed_at.get(number, -math.inf)
        return now - max(upstream.introduced_at, pushed_at, pulled_at) < SILENT_S
