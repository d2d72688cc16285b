"""One budget for all that a process does because an answer is late.

When every answer is slow, asking again would only add to the load that made it so. So hedges,
second ways to a member and links that go around a relay all take a permit (see
journal/collapse.md).
"""

import math

from skerry.runtime import Clock

PERMITS_A_CALL = 0.1
PERMITS_PER_S = 0.5
MAX_PERMITS = 16.0
# Hedges that only save time leave these to the calls that meet a fault.
KEPT_FOR_FAULTS = 12.0


class Retries:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._saved, self._earned_at = 0.0, -math.inf

    def earn(self) -> None:
        self._saved = min(self._saved + PERMITS_A_CALL, MAX_PERMITS)

    def take(self, leaving: float = 0.0) -> bool:
        now = self._clock.monotonic()
        self._saved = min(self._saved + PERMITS_PER_S * (now - self._earned_at), MAX_PERMITS)
        self._earned_at = now
        if self._saved < 1 + leaving:
            return False
        self._saved -= 1
        return True
