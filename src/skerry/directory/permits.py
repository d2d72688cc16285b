"""One budget for all that a node asks because a source of the directory is silent.

One dead home needs a short burst of questions. When every source is late, more questions would
only make them later (journal/design/directory-beat.md).
"""

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

PERMITS_PER_S, MAX_PERMITS = 1.0, 24.0
KEPT_FOR_REGIONS = 6.0
"""A region that answers may end the silence, so questions to sites leave it these."""
SITES_SHARE_PER_S, MOST_OVERDRAWN = 0.5, 4.0
"""Questions to sites get this part first, or detours to dead regions would leave them nothing."""
LATE_PRICE = 4.0
"""Everything looks silent to a node that is short of CPU. It still asks, as it may be right."""
PROMPT_S = 0.5
"""Twice the longest round trip."""


class Permits:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._budget = Budget(runtime.clock, PERMITS_PER_S, MAX_PERMITS)
        self._sites_share = Budget(runtime.clock, SITES_SHARE_PER_S, MOST_OVERDRAWN)

    def take(self, calls: int = 1, of_sites: bool = False) -> bool:
        price = calls * (LATE_PRICE if self._runtime.strain.late_s else 1)
        is_owed = of_sites and self._sites_share.take(permits=price)
        leaving = -MOST_OVERDRAWN if is_owed else KEPT_FOR_REGIONS * of_sites
        is_granted = self._budget.take(leaving, price)
        self._runtime.counts["directory_fallbacks"] += calls * is_granted
        return is_granted

    def give_back(self, calls: int = 1, of_sites: bool = False) -> None:
        """After a prompt answer, which shows that there is no overload."""
        self._budget.give(calls)
        self._sites_share.give(calls * of_sites)
