"""What a site learns of a project, whom it asks first, and when it tells the centre.

All of it is advice. Nothing here knows a flavor or the size of a burst beforehand.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from skerry.models.quota import NOTHING, Rights
from skerry.models.size import Size
from skerry.quota.atlas import Atlas
from skerry.quota.policy import Policy

MAX_DRAWS_A_REPORT = 16


def demand_at(rights: Rights, now_ms: int, policy: Policy) -> float:
    age_s = max(0, now_ms - rights.launched_at_ms) / 1000
    return rights.demand * math.exp2(-age_s / policy.demand_half_life_s)


def demand_after_launch(rights: Rights, now_ms: int, policy: Policy) -> float:
    """The launches of one burst count for little more than one."""
    gap_s = max(0, now_ms - rights.launched_at_ms) / 1000
    return demand_at(rights, now_ms, policy) + min(1.0, policy.weight_in_burst + gap_s)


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

    def patience_s(self, spare: Size, policy: Policy) -> float:
        """How long the centre may go on believing what it does."""
        believed = self.believed
        if not spare.covers(believed.part(policy.band)):
            is_alarming = not spare.covers(believed.part(policy.alarm))
            return policy.alarm_patience_s if is_alarming else policy.low_patience_s
        if self.has_missed or not believed.covers(spare.part(policy.band)):
            return policy.high_patience_s
        return math.inf

    def choose_holders(
        self, need: Size, besides: str, atlas: Atlas, now: float, policy: Policy
    ) -> list[tuple[str, Size]]:
        """The nearest that should have spare rights, and how much to ask of each."""
        if now - self.asked_at > policy.refill_s:
            self.asked.clear()
        self.asked_at = now
        wanted, least = need + need.part(policy.surplus), need.part(policy.least_part)
        chosen: list[tuple[str, Size]] = []
        for holder, planned in self.hints or ():
            asked = self.asked.get(holder, NOTHING)
            left = planned.beyond(asked)
            part = wanted.at_most(left)
            if (
                part
                and left.covers(least)
                and holder != besides
                and not atlas.is_out_of_reach(holder)
            ):
                chosen.append((holder, part))
                self.asked[holder], wanted = asked + part, wanted - part
                if not wanted or len(chosen) == policy.holders_asked:
                    break
        return chosen
