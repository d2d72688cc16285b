"""Polls beside an index node of 0.5.0, which neither tells the witnesses nor asks them.

It exchanges what its polls left out with each peer, when a subscription is renewed.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

from skerry.listing.arrivals import FROM_THE_START, Arrivals
from skerry.listing.hearings import Debt
from skerry.listing.merge import UNKNOWN_AGE_S
from skerry.listing.protocol import Outage
from skerry.listing.witness import Revisions, lowest
from skerry.runtime import Clock


class OldIndexes:
    def __init__(self, clock: Clock) -> None:
        self._now = clock.monotonic
        self._ours: defaultdict[int, Arrivals] = defaultdict(Arrivals)
        self._theirs: defaultdict[int, Arrivals] = defaultdict(Arrivals)
        # What they left out before this, they may have told only to this node's last process.
        self._met_at = -math.inf
        self.heard_at = -math.inf

    def note_ours(self, left_out: Revisions) -> None:
        for site, revision in left_out.items():
            self._ours[site].note(self._now(), revision)

    def tell(self, since: float | None, sites: Iterable[int]) -> list[tuple[int, Outage]]:
        """With None, the peer has heard nothing from this process."""
        left_out = (
            dict.fromkeys(sites, FROM_THE_START) if since is None else _since(self._ours, since)
        )
        return [(site, (UNKNOWN_AGE_S, 0.0, revision)) for site, revision in left_out.items()]

    def hear(self, outages: list[tuple[int, Outage]]) -> None:
        self.heard_at = self._now()
        if self._met_at == -math.inf:
            self._met_at = self._now()
        for site, (_, _, revision) in outages:
            self._theirs[site].note(self._now(), revision)

    def added_to(self, debt: Debt) -> Debt:
        if debt.left_out is None or debt.since <= self._met_at:
            return Debt(debt.since, None)
        return Debt(debt.since, lowest([debt.left_out, _since(self._theirs, debt.since)]))


def _since(by_site: dict[int, Arrivals], since: float) -> Revisions:
    return {site: m.floor(since, 2**63) for site, m in by_site.items() if m.latest >= since}
