"""What a site learns of a project, whom it asks first, and when it tells the centre.

All of it is advice. Nothing here knows a flavor or the size of a burst beforehand.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING, UNLIMITED, Rights
from skerry.models.size import Size
from skerry.quota.exposure import MOST_WITHOUT_SERVERS, UNREPORTED_FALL, UNREPORTED_GROWTH
from skerry.quota.idle.map import key_of
from skerry.quota.notes import Ask, Report
from skerry.quota.picture import ONE_OF_EACH
from skerry.quota.policy import Policy
from skerry.quota.step import Site, Step
from skerry.quota.warnings import Ration, Sign, Wariness, usual_draw

MAX_DRAWS_A_REPORT, MAX_CHANGES_KEPT = 16, 96
MOST_TIMES_ASKED, MOST_HOLDERS_ASKED, MOST_HOLDERS_KEPT = 4, 16, 128
_ENDLESS = Size(UNLIMITED, UNLIMITED, UNLIMITED)
# By then, a holder that was drained has been topped up.
REFILL_S = 0.5


def generous(amount: Size, spare: Size, policy: Policy) -> Size:
    """A site that has missed once is likely to miss again, before its centre has topped it up."""
    return amount.at_least(spare.part(policy.generosity).at_most(amount * MOST_TIMES_ASKED))


@dataclass(slots=True)
class Habits:
    """Of one project at one site. It is lost with the site's leader."""

    changes: deque[tuple[int, int, Size]] = field(default_factory=deque)
    """The latest launches and deletes that it has yet to learn from: when, 1 or -1, and how big."""
    changes_dropped: int = 0
    demand: float = 0.0
    """A fading count of launches, as of `launched_at_ms`."""
    launched_at_ms: int = 0
    draw: tuple[float, float, float] = (0.0, 0.0, 0.0)
    """Launches less deletes, fading: what had to be in hand for the last launch not to wait."""
    drawn_at_ms: int = 0
    draws: deque[Size] = field(default_factory=lambda: deque(maxlen=MAX_DRAWS_A_REPORT))
    holders: list[tuple[str, Size]] = field(default_factory=list)
    """The nearest first, by the map of idle rights as it was at `looked_at`."""
    looked_at: float = -math.inf
    asked: dict[str, Size] = field(default_factory=dict)
    asked_at: float = -math.inf
    believed: Size = NOTHING
    """The spare rights that the centre takes this site to have."""
    reported_use: Size = NOTHING
    is_believed_used: bool = False
    has_said_empty: bool = False
    orders: list[int] = field(default_factory=list)
    wariness: Wariness = field(default_factory=Wariness)
    ration: Ration = field(default_factory=Ration)
    has_missed: bool = False
    has_traded: bool = False
    """It has paid or been paid otherwise than the centre booked."""
    report_at: float = math.inf
    least_used: Size = _ENDLESS
    most_used: Size = NOTHING
    """While its use stays between these, no report falls due any sooner."""

    def note_change(self, now_ms: int, sign: int, size: Size) -> None:
        """This is all that a launch or a delete does for advice."""
        if len(self.changes) == MAX_CHANGES_KEPT:
            self.changes.popleft()
            self.changes_dropped += 1
        self.changes.append((now_ms, sign, size))

    def learn(self, policy: Policy) -> None:
        (instances, cores, ram_mb), changes = self.draw, self.changes
        stands_for = 1 + self.changes_dropped / MAX_CHANGES_KEPT
        while changes:
            at_ms, sign, size = changes.popleft()
            fade = math.exp(min(0, self.drawn_at_ms - at_ms) / 1000 / policy.draw_memory_s)
            instances = max(0.0, instances * fade + sign * size.instances)
            cores = max(0.0, cores * fade + sign * size.cores)
            ram_mb = max(0.0, ram_mb * fade + sign * size.ram_mb)
            self.drawn_at_ms = at_ms
            if sign > 0:
                self.draws.append(Size(round(instances), round(cores), round(ram_mb)))
                self.demand = self.demand_at(at_ms, policy) + stands_for
                self.launched_at_ms = at_ms
                self.wariness.note_launch(at_ms)
        self.draw, self.changes_dropped = (instances, cores, ram_mb), 0

    def surplus(self, need: Size, policy: Policy) -> Size:
        """What to ask for besides. A burst is likely to go on for as long as it has."""
        self.learn(policy)
        return Size(*map(round, self.draw)).at_least(need).part(policy.surplus)

    def demand_at(self, now_ms: int, policy: Policy) -> float:
        age_s = max(0, now_ms - self.launched_at_ms) / 1000
        return self.demand * math.exp2(-age_s / policy.demand_half_life_s)

    def note_order(self, order: int, change: Size) -> None:
        if order:
            self.orders.append(order)
            self.believed += change

    def note_report(self, report: Report, is_in_reach: bool) -> None:
        """Nobody asks a site that has emptied, so it says so again until its centre is in reach."""
        is_emptied = self.is_believed_used and not report.used and bool(report.spare)
        is_heard = self.has_said_empty and is_in_reach
        self.has_said_empty = is_emptied and not is_heard
        self.is_believed_used = bool(report.used) or self.has_said_empty
        self.believed, self.reported_use, self.orders = report.spare, report.used, []
        self.has_missed, self.has_traded, self.report_at = False, False, math.inf

    def patience_s(self, rights: Rights, policy: Policy) -> float:
        """How long the centre may go on believing what it does."""
        believed, used, spare = self.believed, rights.used, rights.idle - rights.idle_reserve
        low, alarming = believed.part(policy.band), believed.part(policy.alarm)
        low = low.at_least(believed.at_most(ONE_OF_EACH))  # Rounding would hide its last right.
        self.least_used = (used + spare - believed.part(1 / policy.band)).at_least(
            ONE_OF_EACH if used else NOTHING
        )
        self.most_used = used + spare - (low if spare.covers(low) else alarming)
        least, most = self.reported_use.part(UNREPORTED_FALL), self.reported_use * UNREPORTED_GROWTH
        if is_use_known := most.covers(used) and used.covers(least):
            self.least_used = self.least_used.at_least(least)
            self.most_used = self.most_used.at_most(most)
        if not spare.covers(low):
            return policy.low_patience_s if spare.covers(alarming) else policy.alarm_patience_s
        # A census reads only the sites that the centre believes to hold something.
        is_overlooked = (used or spare) and not (believed or self.is_believed_used)
        if self.has_missed or is_overlooked or not believed.covers(spare.part(policy.band)):
            return policy.high_patience_s
        if self.has_traded and spare != believed:
            return policy.trade_patience_s
        # A site with no server must not be left with most of the spare.
        is_emptied = self.is_believed_used and not used
        return policy.low_patience_s if is_emptied or not is_use_known else math.inf

    def look_up_holders(self, site: Site, project_id: str, now: float) -> None:
        if now > self.looked_at + REFILL_S:
            held = site.idle_map.holders(key_of(project_id))
            self.holders = site.atlas.nearest_first(site.name, held)[:MOST_HOLDERS_KEPT]
            self.looked_at = now

    def fetch_ahead(self, sign: Sign, rights: Rights, site: Site, step: Step) -> dict[str, Ask]:
        """By holder. No launch waits yet, so none of them passes its ask on."""
        self.learn(site.policy)
        wanted = usual_draw(site.idle_map, rights.project_id)
        if not self.wariness.heeds(sign, step.tx.now_ms) or rights.idle.covers(wanted):
            return {}
        self.look_up_holders(site, rights.project_id, step.now)
        share = site.policy.most_fetched if rights.used else MOST_WITHOUT_SERVERS
        most = sum((size for _, size in self.holders), rights.idle).part(share)
        lacking = wanted.at_most(most).beyond(rights.idle)
        ask = Ask(site.name, rights.incarnation, lacking, lacking, ticket=1)
        ask.is_hunch = not rights.used
        parts = [each for each in self.choose_holders(ask, site, step.now) if each[1].need]
        # The launch must be free to ask the same holders for more.
        self.asked.clear()
        if parts:
            self.wariness.note_fetch(sign, step.tx.now_ms)
        return {name: replace(part, amount=part.need, need=NOTHING) for name, part, _ in parts}

    def pass_over(self, silent: Iterable[str], now: float) -> None:
        """The next ask goes to others."""
        self.asked, self.asked_at = dict.fromkeys(silent, _ENDLESS), now

    def choose_holders(self, ask: Ask, site: Site, now: float) -> Iterator[tuple[str, Ask, Size]]:
        """The nearest that should have spare rights, the ask for each, and its likely surplus."""
        if now - self.asked_at > REFILL_S:
            self.asked.clear()
        policy, self.asked_at, need, wanted = site.policy, now, ask.need, ask.amount
        sought, count = ask.amount + ask.need.part(policy.margin - 1), 0
        for holder, planned in self.holders:
            if count == MOST_HOLDERS_ASKED or (count >= policy.least_asked and not sought):
                return
            asked = self.asked.get(holder, NOTHING)
            left = planned.beyond(asked)
            is_useful = left.at_most(sought or ask.need)
            if is_useful and not site.atlas.is_out_of_reach(holder):
                part, needed = wanted.at_most(left), need.at_most(left)
                # It is asked for everything, as those before it may have less than was planned.
                amount = wanted.at_least(ask.need)
                yield holder, replace(ask, amount=amount, need=needed), part - needed
                self.asked[holder], count = asked + part, count + 1
                wanted, need, sought = wanted - part, need - needed, sought.beyond(left)
