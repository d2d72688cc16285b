"""What a project's centre believes about who holds its spare rights. It may be wrong or lost."""

import math
from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.notes import Ask, Report, Standing
from skerry.quota.policy import Policy
from skerry.quota.step import Site

# A booked payment that no report has shown by then was lost, or is in the next one anyway.
BOOKING_S, FLIGHT_S = 1.0, 0.3
# What an unlimited project is taken to have spare. Totals only rise, so they must rise slowly.
MOST_SPARE = Size(instances=2**20, cores=2**23, ram_mb=2**35)
ONE_OF_EACH = Size(1, 1, 1)
DRAWS_KEPT, MANY_BOOKINGS = 128, 12


@dataclass(slots=True)
class Entry:
    name: str
    is_known: bool = False
    """It has reported, and not fallen silent since. Only then are rights moved to or from it."""
    incarnation: int = 0
    spare: Size = NOTHING
    used: Size = NOTHING
    served: Size = NOTHING
    stocked: Size = NOTHING
    """What its customers use and keep idle, if it is a depot."""
    demand: float = 0.0
    """As of `heard_at`."""
    share: float = 0.0
    target: Size = NOTHING
    low: Size = NOTHING
    """It is topped up to its target when it has less than this."""
    stuck_at: float = -math.inf
    heard_at: float = -math.inf
    bookings: dict[int, tuple[Size, float]] = field(default_factory=dict)
    may_hold: bool = False

    def in_hand(self, now: float) -> Size:
        """Its spare rights, less those that may still be on their way to it."""
        coming = (change for change, at in self.bookings.values() if now < at + FLIGHT_S)
        return self.spare.beyond(sum((change.at_least(NOTHING) for change in coming), NOTHING))

    def demand_at(self, now: float, policy: Policy) -> float:
        return self.demand * math.exp2((self.heard_at - now) / policy.demand_half_life_s)


class Picture:
    def __init__(self, site: Site, project_id: str, is_pooled: bool = False) -> None:
        self.project_id, self.centre, self.is_pooled = project_id, site.name, is_pooled
        self._ledger = site.atlas.ledger_of(project_id)
        self.atlas, self.policy, self.runtime = site.atlas, site.policy, site.runtime
        self.lag_s = site.lag_s
        self.entries: dict[str, Entry] = {}
        self.limit: Size | None = None
        self.reserves: dict[str, Size] = {}
        self.draws: list[Size] = []
        self.weight = 0.0
        """Of all the sites, in launches, at the last deal."""
        self.spare = NOTHING
        """Of all the entries."""
        self.orders = 0
        self._draws_seen = 0
        self._first_order = site.runtime.random.getrandbits(30) + 1

    @property
    def ledger(self) -> str:
        """The project's home. One that it has left has no rights to offer."""
        if (name := self.atlas.ledger_of(self.project_id)) != self._ledger:
            self.note_silence([self._ledger])
            del self.entries[self._ledger]
            self._ledger = name
        return name

    def entry(self, name: str) -> Entry:
        return self.entries.get(name) or self.entries.setdefault(name, Entry(name))

    def depot_of(self, region: str) -> str:
        return self.atlas.depot_of(region, self.project_id)

    def depots(self) -> list[str]:
        """Of a pooled project."""
        pools = self.atlas.pools
        return [pools.depot_of(region, self.project_id) for region in pools.regions]

    def hear(self, report: Report, now: float) -> Entry:
        entry = self.entry(report.site)
        spare = report.spare
        for order, (change, booked_at) in list(entry.bookings.items()):
            if order in report.orders or now > booked_at + BOOKING_S:
                del entry.bookings[order]
            else:
                spare += change
        self._set_spare(entry, spare)
        entry.is_known, entry.incarnation, entry.used = True, report.incarnation, report.used
        entry.may_hold = bool(report.used or report.spare or entry.bookings)
        entry.demand, entry.heard_at = report.demand, now
        entry.served, entry.stocked = report.served, report.stocked
        for draw in report.draws:
            self._sample(draw)
        return entry

    def hear_ledger(self, standing: Standing, now: float) -> None:
        entry, self.limit = self.entry(self.ledger), standing.limit
        self.reserves, at_sites = standing.reserves, self.spare - entry.spare
        entry.is_known, entry.heard_at = True, now
        later = (change for n, (change, _) in entry.bookings.items() if n > standing.order)
        free = sum(later if standing.order in entry.bookings else (), standing.free)
        self._set_spare(entry, free.at_least(NOTHING).at_most(MOST_SPARE.beyond(at_sites)))

    def book(self, payer: str, ask: Ask, now: float) -> Ask:
        """The ask, as an order to that payer."""
        self.orders += 1
        order = self._first_order + self.orders
        for name, change in ((payer, NOTHING - ask.amount), (ask.site, ask.amount)):
            entry = self.entry(name)
            if len(entry.bookings) > MANY_BOOKINGS:
                entry.bookings = {n: b for n, b in entry.bookings.items() if b[1] > now - BOOKING_S}
            entry.bookings[order], entry.may_hold = (change, now), True
            self._set_spare(entry, entry.spare + change)
        return replace(ask, order=order)

    def note_silence(self, names: list[str]) -> None:
        for entry in map(self.entry, names):
            self._set_spare(entry, NOTHING)
            entry.is_known, entry.target = False, NOTHING

    def known(self) -> list[Entry]:
        """The sites that rights can be moved to or from."""
        atlas = self.atlas
        return [e for e in self.entries.values() if e.is_known and atlas.serves(e.name)]

    def is_provided_for(self, entry: Entry) -> bool:
        """It has a reserve to launch from, so spare rights there would only be lost in a cut."""
        reserve = self.reserves.get(entry.name)
        return reserve is not None and reserve.covers(entry.used + ONE_OF_EACH)

    def possible_holders(self) -> list[str]:
        entries = self.entries.values()
        return [e.name for e in entries if (e.may_hold or e.target) and self.atlas.is_site(e.name)]

    def room(self) -> Size | None:
        """The limit, less the use that it knows of."""
        used = sum((entry.used for entry in self.entries.values()), NOTHING)
        return None if self.limit is None else self.limit - used

    def _set_spare(self, entry: Entry, spare: Size) -> None:
        self.spare += spare - entry.spare
        entry.spare = spare

    def _sample(self, draw: Size) -> None:
        """Old draws give way to new ones, so the sample follows the project."""
        self._draws_seen = min(self._draws_seen + 1, 4 * DRAWS_KEPT)
        if len(self.draws) < DRAWS_KEPT:
            self.draws.append(draw)
        elif (n := self.runtime.random.randrange(self._draws_seen)) < DRAWS_KEPT:
            self.draws[n] = draw
