"""Permits for optional work, which come at a steady rate and can be saved up to a limit."""

import math

from skerry.runtime.process import Clock


class Budget:
    def __init__(self, clock: Clock, per_s: float, burst: float) -> None:
        self._clock, self._each_s, self._burst_s = clock, 1 / per_s, burst / per_s
        self._spent_until = -math.inf

    def give(self, permits: float) -> None:
        self._spent_until -= permits * self._each_s

    def take(self, leaving: float = 0.0, permits: float = 1.0) -> bool:
        """If `leaving` others would be left."""
        now = self._clock.monotonic()
        spent_until = max(self._spent_until, now) + permits * self._each_s
        if spent_until + leaving * self._each_s > now + self._burst_s:
            return False
        self._spent_until = spent_until
        return True
