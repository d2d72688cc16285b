"""How many requests a starved process may have begun and not yet answered.

With a fiftieth of a core, a hundred requests take many seconds each. Their callers then repeat
them, and the work that it has acknowledged waits behind them all. So it takes on a request only as
it finishes another, and refuses the rest at once (journal/design/refuse-only-for-a-queue.md).

A project can fill it alone, as with a flood, or with calls that wait for a cut site. Its requests
then count only against itself. It is refused from then on, and counts again once it holds fewer.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable

# Fewer than this are no queue, so the window then stays open however late the process is.
QUEUE = 20
WIDEST, NARROWEST = 64, 3
# One look at most halves it, which takes this much lateness.
HALVED_BY_S = 0.2
# For each look at which it was on time, and had been idle for a part of it.
WIDENING = 1.1
# It opens once it has not been full for this long.
OPENS_AFTER_S = 3.0
# A delete frees more than it costs, so it may come in behind a full window.
ROOM_FOR_DELETES = 2


class Window:
    def __init__(self) -> None:
        # Each request's project. Callers add and remove their own, as every request passes here.
        self.unfinished: dict[Hashable, str] = {}
        self.width, self._unused_s = math.inf, 0.0

    @property
    def is_open(self) -> bool:
        return self.width == math.inf

    def refuses(self, whose: Callable[[], str], is_delete: bool = False) -> bool:
        """`whose` is asked only if it matters, as reading a token costs as much as a refusal."""
        room = self.width * (ROOM_FOR_DELETES if is_delete else 1)
        if len(self.unfinished) < room:
            return False
        held = Counter(self.unfinished.values())
        shared = sum(count for count in held.values() if count < self.width)
        if shared < room and held[whose()] < self.width:
            return False
        self._unused_s = 0.0
        return True

    def close_on_a_queue(self) -> None:
        if self.is_open and len(self.unfinished) >= QUEUE:
            self.width, self._unused_s = min(len(self.unfinished), WIDEST), 0.0

    def narrow(self, excess_s: float) -> None:
        self.width = max(self.width / 2 ** min(excess_s / HALVED_BY_S, 1.0), NARROWEST)

    def widen(self, times: float = WIDENING) -> None:
        self.width = self.width * times if self.width * times <= WIDEST else math.inf

    def age(self, span_s: float) -> None:
        if self._unused_s > OPENS_AFTER_S:
            self.width = math.inf
        self._unused_s += span_s
