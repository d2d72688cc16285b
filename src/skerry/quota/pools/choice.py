"""When a centre asks the ledger to pool its project, and when to stop.

Pools suit a project whose spare rights would cover its bursts in each region, but not at each site.
It is pooled early, before a burst can swamp its centre. Any other is better placed site by site,
for as long as its centre can keep up.
"""

import math

from skerry.models.quota import NOTHING
from skerry.quota.picture import Picture

# The load is a count of notes, which fades over this long.
MEMORY_S = 10.0
# Pooling begins at the first of these parts of `Policy.pool_at_load`, and ends at the second.
EARLY_LOADS, LATE_LOADS = (0.2, 0.02), (1.0, 0.5)
LEAST_STAY_S = 20.0
ASK_AGAIN_S, ASK_TO_END_AGAIN_S = 1.0, 30.0
LEAST_DEPOTS = 3
# A centre that is this far behind could not read every holder's answer before launches give up.
SWAMPED_S = 0.2


class Choice:
    """It goes by the notes that launches bring the centre, or bring the depots in its place."""

    def __init__(self, picture: Picture, now: float) -> None:
        self._picture, self._policy = picture, picture.policy
        # In parts of `pool_at_load`. A new centre takes a pooled project to be busy.
        self._load, self._loaded_at = float(picture.is_pooled), now
        self._loads, self._weighed_at = EARLY_LOADS, -math.inf
        self._callers: dict[str, float] = {}
        self._ask_at = now + LEAST_STAY_S * picture.is_pooled
        self._swamped_at = -math.inf

    @property
    def due(self) -> float:
        if not self._picture.is_pooled:
            return math.inf
        above_calm = max(1.0, self._load / self._loads[1])
        return max(self._ask_at, self._loaded_at + MEMORY_S * math.log(above_calm))

    def note(self, caller: str, notes: float, now: float) -> None:
        self._load = self._load_at(now) + notes / self._policy.pool_at_load
        self._loaded_at = self._callers[caller] = now
        matters = self._picture.is_pooled or self._load >= EARLY_LOADS[0]
        if matters and now > self._weighed_at + ASK_AGAIN_S:
            self._loads, self._weighed_at = EARLY_LOADS if self._pools_suit() else LATE_LOADS, now

    def wants_change(self, now: float) -> bool:
        if self._picture.is_pooled:
            if is_calm := now >= self.due:
                self._ask_at = now + ASK_TO_END_AGAIN_S
            return is_calm
        if now < self._ask_at or self._load_at(now) < self._loads[0]:
            return False
        self._callers = {name: at for name, at in self._callers.items() if at > now - 3 * MEMORY_S}
        if is_wide := self._is_wide(len(self._callers)):
            self._ask_at = now + ASK_AGAIN_S
        return is_wide

    def must_pool_to_count(self, now: float) -> bool:
        """A census is due. It says so seldom, as the ledger may be out of reach."""
        picture = self._picture
        if picture.is_pooled or picture.lag_s() < SWAMPED_S or now < self._swamped_at + MEMORY_S:
            return False
        self._swamped_at = now
        return self._is_wide(len(picture.possible_holders()))

    def _is_wide(self, sites: int) -> bool:
        depots = len(self._picture.atlas.pools.regions)
        return depots >= LEAST_DEPOTS and sites >= self._policy.callers_a_depot * depots

    def _pools_suit(self) -> bool:
        picture, policy, atlas = self._picture, self._policy, self._picture.atlas.pools
        # The centre of a pooled project sees only the half that is not in stock.
        spare = picture.spare.at_least(NOTHING) * (1 + picture.is_pooled)

        def covers_draws(holders: float) -> bool:
            covered = sum(map(spare.part(1 / max(1, holders)).covers, picture.draws))
            return covered >= policy.foreseen * len(picture.draws)

        in_each_region = covers_draws(policy.ample_draws * len(atlas.regions))
        return in_each_region and not covers_draws(policy.ample_draws * len(atlas.sites()))

    def _load_at(self, now: float) -> float:
        return self._load * math.exp((self._loaded_at - now) / MEMORY_S)
