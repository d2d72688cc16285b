"""How far behind a project's holders say that they are, so that they are given less to do."""

import math
from dataclasses import dataclass

# So much of another's lag is forgotten each second.
MOST_LAG_S, FADES = 0.5, 0.2


@dataclass(slots=True)
class Pace:
    _heard_s: float = 0.0
    _heard_at: float = 0.0
    _behind_since: float = math.inf

    def own_ms(self, lag_s: float, now: float) -> int:
        """What this site says. A stall leaves a backlog that is old but soon gone, and no load."""
        self._behind_since = min(self._behind_since, now) if lag_s else math.inf
        return int(1000 * min(lag_s, now - self._behind_since)) if lag_s else 0

    def hear(self, lag_ms: int, now: float) -> None:
        self._heard_s, self._heard_at = min(max(lag_ms / 1000, self.lag_s(now)), MOST_LAG_S), now

    def lag_s(self, now: float) -> float:
        """The worst that it has heard lately."""
        return self._heard_s and max(0.0, self._heard_s - (now - self._heard_at) * FADES)
