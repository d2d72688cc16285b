"""Times on another process's monotonic clock, turned into times that are no later on ours.

The peer read its clock after we asked it to, so that reading is no earlier than our asking. Every
other reading is placed relative to that one, allowing for the two clocks to run at different
rates. Delays and pauses can therefore only make data look older, and wall clocks play no part.
"""

import math

# NTP may slew each of two clocks by 0.05%; this is twice their sum.
MAX_DRIFT = 0.002


class PeerClock:
    def __init__(self, run: int, asked_at: float, reading: float) -> None:
        self.run = run
        self._asked_at, self._reading = asked_at, reading

    def no_later_than(self, reading: float) -> float:
        elapsed = reading - self._reading
        return self._asked_at + elapsed - abs(elapsed) * MAX_DRIFT

    def refine(self, asked_at: float, reading: float) -> None:
        """Keep the tighter of the two bounds, so that one slow round trip costs nothing."""
        if asked_at > self.no_later_than(reading):
            self._asked_at, self._reading = asked_at, reading


def at_most_ms(seconds: float) -> int:
    """A span measured on one clock, rounded up so that it holds on any other."""
    return math.ceil((seconds + abs(seconds) * MAX_DRIFT) * 1000)
