"""What a site learns of a project, whom it asks first, and when it tells the centre.

All of it is advice. Nothing here knows a flavor or the size of a burst beforehand.
"""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Rights
from skerry.models.size import Size
from skerry.quota.notes import Ask
from skerry.quota.policy import Policy
from skerry.quota.step import Site

MAX_DRAWS_A_REPORT = 16
# By then, a holder that was drained has been topped up.
REFILL_S = 0.5


def demand_at(rights: Rights, now_ms: int, policy: Policy) -> float:
    age_s = max(0, now_ms - rights.launched_at_ms) / 1000
    return rights.demand * math.exp2(-age_s / policy.demand_half_life_s)


def demand_after_launch(rights: Rights, now_ms: int, policy: Policy) -> float:
    """The launches of one burst count for little more than one."""
    gap_s = max(0, now_ms - rights.launched_at_ms) / 1000
    return demand_at(rights, now_ms, policy) + min(1.0, policy.weight_in_burst + gap_s)


def generous(amount: Size, spare: Size, policy: Policy) -> Size:
    """A site that has missed once is likely to miss again, before its centre has topped it up."""
    return amount.at_least(spare.part(policy.generosity).at_most(amount * policy.most_times))


@dataclass(slots=True)
class Habits:
    """Of one project at one site. It is lost with the site's leader."""

    draw: tuple[float, float, float] = (0.0, 0.0, 0.0)
    """Launches less deletes, fading: what had to be in hand for the last launch not to wait."""
    drawn_at: float = 0.0
    draws: deque[Size] = field(default_factory=lambda: deque(maxlen=MAX_DRAWS_A_REPORT))
    hints: list[tuple[str, Size]] | None = None
    asked: dict[str, Size] = field(default_factory=dict)
    asked_at: float = -math.inf
    believed: Size = NOTHING
    """The spare rights that the centre takes this site to have."""
    is_believed_used: bool = False
    orders: list[int] = field(default_factory=list)
    has_missed: bool = False
    report_at: float = math.inf

    def note_draw(self, size: Size, sign: int, now: float, policy: Policy) -> None:
        fade = math.exp((self.drawn_at - now) / policy.draw_memory_s) if any(self.draw) else 0.0
        instances, cores, ram_mb = self.draw
        instances = max(0.0, instances * fade + sign * size.instances)
        cores = max(0.0, cores * fade + sign * size.cores)
        ram_mb = max(0.0, ram_mb * fade + sign * size.ram_mb)
        self.draw, self.drawn_at = (instances, cores, ram_mb), now
        if sign > 0:
            self.draws.append(Size(round(instances), round(cores), round(ram_mb)))

    def note_order(self, order: int, change: Size) -> None:
        if order:
            self.orders.append(order)
            self.believed += change

    def patience_s(self, rights: Rights, policy: Policy) -> float:
        """How long the centre may go on believing what it does."""
        believed, spare = self.believed, rights.idle - rights.idle_reserve
        if not spare.covers(believed.part(policy.band)):
            is_alarming = not spare.covers(believed.part(policy.alarm))
            return policy.alarm_patience_s if is_alarming else policy.low_patience_s
        if self.has_missed or not believed.covers(spare.part(policy.band)):
            return policy.high_patience_s
        # A site with no server must not be left with most of the spare.
        return policy.low_patience_s if self.is_believed_used and not rights.used else math.inf

    def choose_holders(self, ask: Ask, site: Site, now: float) -> Iterator[tuple[str, Ask, Size]]:
        """The nearest that should have spare rights, the ask for each, and its likely surplus."""
        if now - self.asked_at > REFILL_S:
            self.asked.clear()
        self.asked_at, need, wanted, count = now, ask.need, ask.amount, site.policy.holders_asked
        for holder, planned in self.hints or ():
            asked = self.asked.get(holder, NOTHING)
            part = wanted.at_most(left := planned.beyond(asked))
            is_useful = part and left.covers(ask.need.part(0.25)) and holder != ask.site
            if is_useful and count and not site.atlas.is_out_of_reach(holder):
                # It is asked for everything, as it may well have more than was planned.
                needed = need.at_most(left)
                yield holder, replace(ask, amount=wanted, need=needed), part - needed
                self.asked[holder], count = asked + part, count - 1
                wanted, need = wanted - part, need - needed
