"""One budget for all that a process does because an answer is late.

When every answer is slow, asking again would only add to the load that made it so. So hedges,
second ways to a member and links that go around a relay all take a permit (see
journal/design/collapse.md).
"""

from skerry.runtime import Clock
from skerry.runtime.budget import Budget

PERMITS_A_CALL = 0.1
PERMITS_PER_S = 0.5
MAX_PERMITS = 16.0
# Hedges that only save time leave these to the calls that meet a fault.
KEPT_FOR_FAULTS = 12.0


def retry_budget(clock: Clock) -> Budget:
    return Budget(clock, PERMITS_PER_S, MAX_PERMITS)
