"""When a centre asks the ledger to pool its project, and when to stop.

Pools cost a project with ample spare rights nothing, so it need not wait for a burst to swamp its
centre. One with few is better placed site by site, for as long as its centre can keep up.
"""

import math

from skerry.models.quota import NOTHING
from skerry.quota.picture import Picture

# The load is a count of notes, which fades over this long.
MEMORY_S = 10.0
# Pooling begins at the first of these parts of `Policy.pool_at_load`, and ends at the second.
AMPLE_LOADS, SCARCE_LOADS = (0.2, 0.02), (1.0, 0.5)
LEAST_STAY_S = 20.0
ASK_AGAIN_S, ASK_TO_END_AGAIN_S = 1.0, 30.0
LEAST_DEPOTS = 3


class Choice:
    """It goes by the notes that launches bring the centre, or bring the depots in its place."""

    def __init__(self, picture: Picture, now: float) -> None:
        self._picture, self._policy = picture, picture.policy
        # In parts of `pool_at_load`. A new centre takes a pooled project to be busy.
        self._load, self._loaded_at = float(picture.is_pooled), now
        self._loads, self._weighed_at = AMPLE_LOADS, -math.inf
        self._callers: dict[str, float] = {}
        self._ask_at = now + LEAST_STAY_S * picture.is_pooled

    @property
    def due(self) -> float:
        if not self._picture.is_pooled:
            return math.inf
        above_calm = max(1.0, self._load / self._loads[1])
        return max(self._ask_at, self._loaded_at + MEMORY_S * math.log(above_calm))

    def note(self, caller: str, notes: float, now: float) -> None:
        self._load = self._load_at(now) + notes / self._policy.pool_at_load
        self._loaded_at = self._callers[caller] = now
        matters = self._picture.is_pooled or self._load >= AMPLE_LOADS[0]
        if matters and now > self._weighed_at + ASK_AGAIN_S:
            self._loads, self._weighed_at = AMPLE_LOADS if self._is_ample() else SCARCE_LOADS, now

    def wants_change(self, now: float) -> bool:
        if self._picture.is_pooled:
            if is_calm := now >= self.due:
                self._ask_at = now + ASK_TO_END_AGAIN_S
            return is_calm
        if now < self._ask_at or self._load_at(now) < self._loads[0]:
            return False
        self._callers = {name: at for name, at in self._callers.items() if at > now - 3 * MEMORY_S}
        depots = len(self._picture.atlas.pools.regions)
        if depots < LEAST_DEPOTS or len(self._callers) < self._policy.callers_a_depot * depots:
            return False
        self._ask_at = now + ASK_AGAIN_S
        return True

    def _is_ample(self) -> bool:
        picture, policy = self._picture, self._policy
        # The centre of a pooled project sees only the half that is not in stock.
        spare = picture.spare.at_least(NOTHING) * (3 if picture.is_pooled else 1)
        each = spare.part(1 / max(1, len(picture.atlas.pools.regions)) / policy.ample_draws)
        return sum(map(each.covers, picture.draws)) >= policy.foreseen * len(picture.draws)

    def _load_at(self, now: float) -> float:
        return self._load * math.exp((self._loaded_at - now) / MEMORY_S)
