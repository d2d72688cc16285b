"""Times on another process's monotonic clock, turned into times that are no later on ours.

The peer read its clock after we asked it to, so that reading is no earlier than our asking. Every
other reading is placed relative to that one, allowing for the two clocks to run at different
rates. Delays and pauses can therefore only make data look older, and wall clocks play no part.
"""

import math
from collections.abc import Iterable

from skerry.mapper.ages import MAX_DRIFT

# For a pair of clocks that have been seen to drift further, as a hypervisor can make them.
FAULTY_DRIFT = 0.2


class PeerClock:
    def __init__(self, run: int, asked_at: float, reading: float) -> None:
        self.run = run
        self._asked_at, self._reading, self._drift = asked_at, reading, MAX_DRIFT

    def no_later_than(self, reading: float) -> float:
        return self.all_no_later_than([reading], math.inf)[0]

    def all_no_later_than(self, readings: Iterable[float], now: float) -> list[float]:
        at, first, drift = self._asked_at, self._reading, self._drift
        return [min(at + (each - first) - abs(each - first) * drift, now) for each in readings]

    def refine(self, asked_at: float, reading: float, answered_at: float) -> None:
        """Keep the tighter of the two bounds, unless this round trip proves the old one false."""
        expected_at = self.no_later_than(reading)
        if expected_at > answered_at:
            self._drift = FAULTY_DRIFT
        if not asked_at <= expected_at <= answered_at:
            self._asked_at, self._reading = asked_at, reading
