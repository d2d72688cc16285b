"""One budget for all that a node asks because a source of the directory is silent.

One dead home needs a short burst of questions. When every source is late, more questions would
only make them later (journal/design/directory-beat.md).
"""

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

PERMITS_PER_S, MAX_PERMITS = 1.0, 24.0
KEPT_FOR_REGIONS = 6.0
"""A region that answers may end the silence, so questions to sites leave it these."""
LATE_PRICE = 4.0
"""Everything looks silent to a node that is short of CPU. It still asks, as it may be right."""
PROMPT_S = 0.5
"""Twice the longest round trip."""


class Permits:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._budget = Budget(runtime.clock, PERMITS_PER_S, MAX_PERMITS)

    def take(self, calls: int = 1, of_sites: bool = False) -> bool:
        price = calls * (LATE_PRICE if self._runtime.strain.late_s else 1)
        is_granted = self._budget.take(KEPT_FOR_REGIONS * of_sites, price)
        self._runtime.counts["directory_fallbacks"] += calls * is_granted
        return is_granted

    def give_back(self, calls: int = 1) -> None:
        """After a prompt answer, which shows that there is no overload."""
        self._budget.give(calls)
