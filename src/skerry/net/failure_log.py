"""A line for a group call that found no member to serve it, with the way that each attempt took."""

import logging
from typing import Any

from skerry.net.channel import Call
from skerry.runtime import Clock
from skerry.runtime.budget import Budget

LINES_PER_S = 1.0
MAX_LINE_BURST = 20
# So that the calls to a cut site do not use up the lines of the others.
SAME_CALL_EVERY_S = 10.0
MAX_ATTEMPTS_SHOWN = 12
MAX_ENDING_CHARACTERS = 200
log = logging.getLogger(__name__)


class FailureLog:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._lines = Budget(clock, LINES_PER_S, MAX_LINE_BURST)
        self._lines_of: dict[tuple[str, str], Budget] = {}
        self._skipped = 0

    def write(self, group: str, began_at: dict[Call[Any], float]) -> None:
        """Every attempt has ended by now."""
        if not began_at:
            return
        first, first_at = next(iter(began_at.items()))
        method = first.method.name
        if (group, method) not in self._lines_of:
            self._lines_of[group, method] = Budget(self._clock, 1 / SAME_CALL_EVERY_S, 1)
        if not (self._lines_of[group, method].take() and self._lines.take()):
            self._skipped += 1
            return
        shown = list(began_at.items())
        del shown[MAX_ATTEMPTS_SHOWN // 2 : -MAX_ATTEMPTS_SHOWN // 2]
        fields = {
            "group": group,
            "method": method,
            "took_ms": round((self._clock.monotonic() - first_at) * 1000),
            "attempt_count": len(began_at),
            "attempts": [_describe(call, at - first_at) for call, at in shown],
            "skipped": self._skipped,
        }
        self._skipped = 0
        log.info("no member of %s served %s", group, method, extra=fields)


def _describe(call: Call[Any], began_s: float) -> dict[str, Any]:
    error = None if call.answer.cancelled() else call.answer.exception()
    return {
        "target": call.target,
        "next_hop": call.next_hop,
        "began_ms": round(began_s * 1000),
        "sent": call.is_sent,
        "ending": f"{type(error).__name__}: {error}"[:MAX_ENDING_CHARACTERS],
    }
