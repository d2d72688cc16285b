"""How late this process runs, and so how much of its clients' work it should refuse.

A process that is short of CPU has its queues in the kernel, where it cannot see them. What it can
see is that its timers are late. One stall says nothing, so it goes by the median of several
timers, which it sets often only while they are late (see journal/design/collapse.md).
"""

import asyncio
from collections import deque
from collections.abc import Callable

LATE_S = 0.05
LOOK_EVERY_S = 0.1
SAMPLES = 5
# A call waits about five times for some process to run, so past these it would take seconds.
SHED_FROM_S = 0.1
SHED_MOST_AT_S = 0.4
MOST_SHED = 0.9
# A shorter strain may be a burst, which is served in full.
STANDING_S = 2.0


class Strain:
    def __init__(self) -> None:
        self.late_s = 0.0
        self.shed_share = 0.0
        self._samples = deque([0.0] * SAMPLES, maxlen=SAMPLES)
        self._owed = self._strained_for_s = 0.0

    @property
    def was_late_lately(self) -> bool:
        return any(self._samples)

    def should_shed(self) -> bool:
        """True for `shed_share` of those who ask."""
        self._owed += self.shed_share
        if self._owed < 1:
            return False
        self._owed -= 1
        return True

    async def sleep(self, now: Callable[[], float], duration_s: float) -> float:
        """Somebody must keep calling this. Returns how much of the time was lost to lateness."""
        ends_at, lost_s = now() + duration_s, 0.0
        while (left_s := ends_at - now()) > 0:
            nap_s = LOOK_EVERY_S if self.was_late_lately else left_s
            due = now() + nap_s
            await asyncio.sleep(nap_s)
            late_s = now() - due
            self._note(late_s if late_s > LATE_S else 0.0)
            lost_s += self._samples[-1]
            if nap_s >= left_s:
                break
        return lost_s

    def _note(self, late_s: float) -> None:
        self._samples.append(late_s)
        self.late_s = sorted(self._samples)[SAMPLES // 2]
        if self.late_s:
            self._strained_for_s += LOOK_EVERY_S + late_s
        elif not self.was_late_lately:
            self._strained_for_s = 0.0
        excess = (self.late_s - SHED_FROM_S) / (SHED_MOST_AT_S - SHED_FROM_S)
        is_shedding = excess > 0 and self._strained_for_s > STANDING_S
        self.shed_share = MOST_SHED * min(excess, 1.0) if is_shedding else 0.0
