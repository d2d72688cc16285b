"""How long a page may wait for anything that it can do without.

It needs only its own site's rows, and reads those last. So every other wait ends `LAST_S` before
the request's deadline. One that begins too late for that gets only a share of what is left.
"""

from skerry.runtime import Clock
from skerry.runtime.errands import time_left

# Of a request's time, what is left for this site's own rows.
LAST_S = 2.0
# The shares, in which a sound index or a sound node of this site can still answer.
INDEX_SHARE = 1 / 2
NEIGHBOUR_SHARE = 1 / 10


def spare_s(clock: Clock, late_share: float = 0.0) -> float:
    left_s = time_left(clock)
    return max(left_s - LAST_S, min(left_s, LAST_S) * late_share)
