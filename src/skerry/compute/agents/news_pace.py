"""How many answers with news a leader gives its agents in a second.

Such an answer and the next exchange cost the leader more than a launch does. Past the pace, agents
wait their turn, and each answer carries more (journal/design/request-path.md).
"""

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

NEWS_PER_S, NEWS_BURST = 1000, 500
# A leader whose core is nearly full lets guests start later rather than make launches queue
# (journal/design/prepared-writes.md). Each of 400 agents then waits up to a second.
SLOWEST_NEWS_PER_S = 400
FULL_SHARE, EASY_SHARE = 0.8, 0.65
LOOK_EVERY_S, EACH_LOOK = 0.25, 1.25


class NewsPace:
    def __init__(self, runtime: Runtime) -> None:
        self._now, self._core_time = runtime.clock.monotonic, runtime.strain.core_time
        self._budget = Budget(runtime.clock, NEWS_PER_S, NEWS_BURST)
        # The permits that one answer takes.
        self._price = 1.0
        self._looked_at, self._ran_s = self._now(), 0.0

    def take(self) -> bool:
        if is_allowed := self._budget.take():
            self._budget.give(1 - self._price)
        if not is_allowed or self._price > 1:
            self._look()
        return is_allowed

    def _look(self) -> None:
        if (span_s := (now := self._now()) - self._looked_at) < LOOK_EVERY_S:
            return
        ran_s = self._core_time().ran_s
        share, self._looked_at, self._ran_s = (ran_s - self._ran_s) / span_s, now, ran_s
        if share > FULL_SHARE:
            self._price = min(self._price * EACH_LOOK, NEWS_PER_S / SLOWEST_NEWS_PER_S)
        elif share < EASY_SHARE:
            self._price = max(self._price / EACH_LOOK, 1.0)
