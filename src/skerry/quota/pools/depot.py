"""What a depot remembers: its customers' stocks, and the counts that it has passed on to them."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.census import Send
from skerry.quota.notes import Count, Greeting, Position, Reach, Reading
from skerry.quota.picture import ONE_OF_EACH
from skerry.quota.step import Site

LEVEL_MEMORY_S, REVIEW_EVERY_S = 3.0, 2.0
# A new depot has heard from its customers by then.
MEETING_S = 0.3
# It answers a count without the sites that are silent for this long.
READING_S, MOST_RELAYED = 0.3, 8
# It tells the centre of its load after so many of its customers' notes.
NOTES_A_REPORT = 16


@dataclass(slots=True)
class _Account:
    demand: float = 0.0
    used: Size = NOTHING
    stock: Size = NOTHING


@dataclass(slots=True)
class Relayed:
    centre: str
    count: Count
    ends_at: float
    silent: dict[str, None]
    readings: dict[str, Size] = field(default_factory=dict)


def _differ(one: Size, other: Size, factor: float) -> bool:
    return not (one.covers(other.part(1 / factor)) and other.covers(one.part(1 / factor)))


class Depot:
    """Its customers' stocks add up to about its own pool. Each goes by the root of its demand."""

    def __init__(self, site: Site, now: float, send: Send) -> None:
        self._site, self._began_at = site, now
        self.customers: dict[str, _Account] = {}
        self.demand, self.used, self.stocked, self.notes = 0.0, NOTHING, NOTHING, 0
        self._roots = 0.0
        self._level, self._levelled_at = NOTHING, -math.inf
        self._reviewed, self._reviewed_at = NOTHING, now
        self._relayed: dict[int, Relayed] = {}
        for name in self._region():
            send(name, Greeting(), False)

    @property
    def due(self) -> float:
        first = next(iter(self._relayed.values()), None)
        return first.ends_at + self._site.lag_s() if first else math.inf

    def hear(self, name: str, position: Position, now: float) -> Size:
        """Returns the stock that the site should keep."""
        self.notes += position.has_news
        account = self._file(name, position.demand, position.used)
        self._set_stock(account, position.stock or NOTHING)
        if not (position.used or position.spare or position.wants):
            self._file(name, 0.0, NOTHING)
            self.stocked -= self.customers.pop(name).stock
        elif now > self._began_at + MEETING_S:
            self._revise(account, 1.4)
        return account.stock

    def review(self, spare: Size, now: float) -> Iterator[tuple[str, Size]]:
        """New stocks, when the pool has halved or doubled. A drained one takes them at once."""
        kept = math.exp((self._levelled_at - now) / LEVEL_MEMORY_S)
        level = (spare + (self._level - spare).part(kept)).at_most(spare * 4)
        self._level, self._levelled_at = level, now
        is_time = now > self._reviewed_at + REVIEW_EVERY_S and _differ(level, self._reviewed, 2)
        if is_time or not level.covers(self._reviewed.part(0.25)):
            self._reviewed, self._reviewed_at = level, now
            yield from ((n, a.stock) for n, a in self.customers.items() if self._revise(a, 2))

    def relay(self, centre: str, count: Count, onward: Count, now: float, send: Send) -> None:
        """`onward` is what its own sites are sent."""
        assert onward.reach is Reach.READING and onward.census == count.census
        if count.census in self._relayed or len(self._relayed) == MOST_RELAYED:
            return
        names = dict.fromkeys(filter(self._site.atlas.is_site, self.customers))
        if count.repeats or now < self._began_at + MEETING_S:
            names |= dict.fromkeys(self._region())
        self._relayed[count.census] = Relayed(centre, count, now + READING_S, names)
        for name in names:
            send(name, onward, True)

    def take_reading(self, name: str, reading: Reading) -> None:
        if relayed := self._relayed.get(reading.census):
            relayed.silent.pop(name, None)
            relayed.readings[name] = reading.used
        if reading.used and name not in self.customers:
            self._file(name, 0.0, reading.used)

    def finished(self, now: float) -> Iterator[Relayed]:
        for number, each in list(self._relayed.items()):
            # The readings may be waiting in its own queue.
            is_late = now >= each.ends_at + self._site.lag_s()
            if is_late or all(map(self._site.atlas.is_out_of_reach, each.silent)):
                yield self._relayed.pop(number)

    def _region(self) -> list[str]:
        atlas, name = self._site.atlas.pools, self._site.name
        return [site for site in atlas.regions.get(atlas.region_of(name), ()) if site != name]

    def _file(self, name: str, demand: float, used: Size) -> _Account:
        account = self.customers.get(name) or self.customers.setdefault(name, _Account())
        self.demand = max(0.0, self.demand + demand - account.demand)
        self._roots += math.sqrt(demand) - math.sqrt(account.demand)
        self.used += used - account.used
        account.demand, account.used = demand, used
        return account

    def _revise(self, account: _Account, factor: float) -> bool:
        stock = self._level.part(math.sqrt(account.demand) / max(1.0, self._roots))
        stock = stock if stock.covers(ONE_OF_EACH) else NOTHING
        is_changed = bool(stock) != bool(account.stock) or _differ(stock, account.stock, factor)
        if is_changed:
            self._set_stock(account, stock)
        return is_changed

    def _set_stock(self, account: _Account, stock: Size) -> None:
        if stock != account.stock:
            self.stocked, account.stock = self.stocked + stock - account.stock, stock
