"""Log lines about single requests, each with the request's id.

A line costs more than most requests do, and failures come in storms, so few are written a second.
At the debug level there is a line for every request, and no such limit.
"""

import logging
from typing import Any

from skerry.runtime import Runtime

MAX_LINES_A_SECOND = 10

log = logging.getLogger("skerry.requests")


class RequestLog:
    def __init__(self, runtime: Runtime) -> None:
        self.is_verbose = log.isEnabledFor(logging.DEBUG)
        self._runtime = runtime
        self._second = self._lines = 0

    def write(self, level: int, request_id: str, message: str, fields: dict[str, Any]) -> None:
        if (second := int(self._runtime.clock.monotonic())) != self._second:
            self._second, self._lines = second, 0
        self._lines += 1
        if self._lines > MAX_LINES_A_SECOND and not self.is_verbose:
            self._runtime.counts["request_log_lines_skipped"] += 1
        else:
            log.log(level, "%s", message, extra={"request_id": request_id, **fields})
