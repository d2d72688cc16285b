"""When a centre asks the ledger to pool its project, and when to stop."""

import math

from skerry.quota.picture import Picture

# The load is a count of notes, which fades over this long.
MEMORY_S = 10.0
# Pooling ends at this part of the load at which it begins, and not before this long.
CALM, LEAST_STAY_S = 0.1, 60.0
ASK_AGAIN_S, ASK_TO_END_AGAIN_S = 1.0, 30.0
LEAST_DEPOTS = 3


class Choice:
    """It goes by the notes that launches bring the centre, or bring the depots in its place."""

    def __init__(self, picture: Picture, now: float) -> None:
        self._picture, self._policy = picture, picture.policy
        self._load, self._loaded_at = 0.0, now
        self._callers: dict[str, float] = {}
        self._ask_at = now + LEAST_STAY_S * picture.is_pooled

    @property
    def due(self) -> float:
        if not self._picture.is_pooled:
            return math.inf
        above_calm = max(1.0, self._load / (CALM * self._policy.pool_at_load))
        return max(self._ask_at, self._loaded_at + MEMORY_S * math.log(above_calm))

    def note(self, caller: str, notes: float, now: float) -> None:
        self._load, self._loaded_at = self._load_at(now) + notes, now
        self._callers[caller] = now

    def wants_change(self, now: float) -> bool:
        if self._picture.is_pooled:
            if is_calm := now >= self.due:
                self._ask_at = now + ASK_TO_END_AGAIN_S
            return is_calm
        if now < self._ask_at or self._load_at(now) < self._policy.pool_at_load:
            return False
        self._callers = {name: at for name, at in self._callers.items() if at > now - 3 * MEMORY_S}
        depots = len(self._picture.atlas.pools.regions)
        # A narrow project is better served by placing its rights site by site.
        if depots < LEAST_DEPOTS or len(self._callers) < self._policy.callers_a_depot * depots:
            return False
        self._ask_at = now + ASK_AGAIN_S
        return True

    def _load_at(self, now: float) -> float:
        return self._load * math.exp((self._loaded_at - now) / MEMORY_S)
