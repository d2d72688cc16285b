"""What a site of a pooled project remembers of its depot, and when it next writes to it."""

import math
from dataclasses import dataclass, field

from skerry.models.quota import NOTHING, Rights
from skerry.models.size import Size
from skerry.quota.exposure import UNREPORTED_FALL, UNREPORTED_GROWTH
from skerry.quota.habits import Habits
from skerry.quota.step import Site

# A site writes when it has under this part of its stock, or over the inverse.
SLACK = 0.5
# Deletes come in bursts too. A depot that grants no stock may have launches waiting.
RETURN_AFTER_S, RETURN_ALL_AFTER_S = 0.5, 0.05
# A site that is cut off may so pay away what its deletes free in this long.
IN_TOUCH_S = 1.0
# For so long after a count, rights are scarce and the next count will find its waiting launches.
# So a depot pauses between asks, or every launch would be the centre's work again.
SCARCE_S, PAUSE_S = 2.0, 0.25
# One large burst may take a count or two, and a project at its limit takes more in a row.
FULL_AFTER_COUNTS = 3
DEPOTS_KNOWN, LOOK_AGAIN_S = 4, 1.0


@dataclass(slots=True)
class Customer:
    stock: Size | None = None
    """None until its depot has said."""
    pool: Size | None = None
    """What the depot had when it last said."""
    incarnation: int = 0
    """The depot's."""
    in_touch_until: float = -math.inf
    may_refill: bool = True
    full_until: float = -math.inf
    """Till then the project is taken to be at its limit, so other depots have nothing to give."""
    quiet_until: float = -math.inf
    """It asks for nothing before then."""
    _counts: int = 0
    _counted_at: float = -math.inf
    _depots: list[str] = field(default_factory=list)
    _looked_at: float = -math.inf

    def depots(self, site: Site, project_id: str, now: float) -> list[str]:
        """Its own region's, and then the nearest."""
        atlas = site.atlas.pools
        if now > self._looked_at + LOOK_AGAIN_S and atlas.serves(site.name):
            own = atlas.region_of(site.name)
            near = [region for region in atlas.regions_near(own) if region != own]
            others = [atlas.depot_of(region, project_id) for region in near[: 2 * DEPOTS_KNOWN]]
            others.sort(key=lambda depot: atlas.round_trip_ms(site.name, depot))
            depots = [atlas.depot_of(own, project_id), *others][:DEPOTS_KNOWN]
            if depots[:1] != self._depots[:1]:
                self.in_touch_until = -math.inf
            self._depots, self._looked_at = depots, now
        return self._depots

    def hear_from_depot(self, incarnation: int, now: float) -> None:
        self.incarnation, self.in_touch_until = incarnation, now + IN_TOUCH_S

    def note_count(self, now: float) -> None:
        self._counts = 1 + self._counts * (now < self._counted_at + SCARCE_S)
        if self._counts >= FULL_AFTER_COUNTS:
            self.full_until = now + SCARCE_S
        self._counted_at = now

    def note_ask(self, is_depot: bool, lag_s: float, now: float) -> None:
        is_counted = is_depot and now < self._counted_at + SCARCE_S
        self.quiet_until = now + PAUSE_S * is_counted + 2 * lag_s

    def excess(self, spare: Size) -> Size:
        """What goes back to the depot."""
        stock = self.stock or NOTHING
        return NOTHING if stock.part(1 / SLACK).covers(spare) else spare.beyond(stock)

    def patience_s(self, habits: Habits, rights: Rights) -> float:
        """How long the depot may go without news. It tells `habits` when to look again."""
        used, spare, stock = rights.used, rights.idle - rights.idle_reserve, self.stock or NOTHING
        low, high, told = stock.part(SLACK), stock.part(1 / SLACK), habits.reported_use
        least, most = told.part(UNREPORTED_FALL), told * UNREPORTED_GROWTH
        habits.least_used = (used + spare - high).at_least(least)
        habits.most_used = (used + spare - low).at_most(most)
        # It asks once. If that brings too little, the next launch that waits asks again.
        self.may_refill |= spare.covers(low)
        if self.may_refill and low and not spare.covers(low):
            return 0.0
        # An offer that went unanswered is repeated only when there is more to give.
        if not high.at_least(habits.believed).covers(spare):
            return RETURN_AFTER_S if stock else RETURN_ALL_AFTER_S
        return math.inf if most.covers(used) and used.covers(least) else RETURN_AFTER_S
