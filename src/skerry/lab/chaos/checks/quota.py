"""Bounds a tenant's use from both sides: what it surely held, and the most it can have held.

A reserve counts in full, used or not. So each site is charged the larger of its use and its
reserve, and the sum of those charges is what has to fit the limit.
"""

import operator
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate

from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import RAM_MB_PER_CORE
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.linearize import Holding
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.history import NEVER, NO_SITE, TIMED_OUT, Change, Launch, Limit

# How long a change of limit that got no proper answer is expected to take to land.
LANDS_WITHIN_S = 30.0
NOTHING = Amount(0, 0, 0)

# By site.
Reserves = dict[int, Amount]


class Limits:
    def __init__(self, changes: list[Limit]) -> None:
        self._spans: list[tuple[float, float, Amount]] = []
        for change in changes:
            if change.may_act:
                is_open = change.is_unknown and change.status != TIMED_OUT
                landed = change.answered + LANDS_WITHIN_S * is_open
                later = (c.answered for c in changes if c.is_done and c.sent >= landed)
                ram_mb = change.ram_mb or change.cores * RAM_MB_PER_CORE
                limit = Amount(change.instances, change.cores, ram_mb)
                self._spans.append((change.sent, min(later, default=NEVER), limit))

    def between(self, began: float, ended: float) -> list[Amount]:
        """Those that can have been in force at some moment."""
        return [limit for first, last, limit in self._spans if first <= ended and began <= last]


def check_excess(
    holdings: dict[Server, list[Holding]], limits: Limits, reserves: Reserves, findings: Findings
) -> None:
    """When use rises, the last of the grants behind it had to fit a limit of its time."""
    moves = [
        (holding.at, holding.cores - before.cores, holding, before, server)
        for server, steps in holdings.items()
        if server.site != NO_SITE or not reserves
        for before, holding in zip([Holding(0, 0, 0), *steps], steps, strict=False)
    ]
    held: defaultdict[int, Amount] = defaultdict(lambda: NOTHING)
    for _, rise, holding, before, server in sorted(moves, key=lambda move: move[:2]):
        step = _less(_size(server.launch, holding.cores), _size(server.launch, before.cores))
        place = _place(server.site, reserves)
        held[place] = _sum([held[place], step])
        if rise > 0 and (possible := limits.between(holding.since, holding.at)):
            findings.checked["quota"] += 1
            charged, most = _charged(held, reserves), _each(max, possible)
            findings.counts["grants that filled a quota"] += charged.cores == most.cores
            if any(more and a > b for more, a, b in zip(step, charged, most, strict=True)):
                findings.violation(
                    "quota",
                    f"tenant {server.tenant} held or reserved {charged} at {holding.at:.3f} s, "
                    f"with {server.id}; its limits were at most {most}",
                )


class MostHeld:
    """Holders are polled one by one, so all that was held at any time during a call counts."""

    def __init__(self, servers: list[Server], reserves: Reserves) -> None:
        self.reserves = reserves
        by_place: defaultdict[int, list[Server]] = defaultdict(list)
        for server in servers:
            by_place[_place(server.site, reserves)].append(server)
        self._totals = {
            place: (
                Total([rise for server in own for rise in _rises(server)]),
                Total([(s.gone_at, _sum(more for _, more in _rises(s))) for s in own]),
            )
            for place, own in by_place.items()
        }

    def during(self, call: Launch | Change, asked: Amount) -> dict[int, Amount]:
        """By site, with what the call asks for. NO_SITE has all that is at no known reserve."""
        held = {
            place: _less(came.until(call.answered), went.before(call.sent))
            for place, (came, went) in self._totals.items()
        }
        place = _place(call.home, self.reserves)
        return held | {place: _sum([held.get(place, NOTHING), asked])}

    def is_within_reserve(self, launch: Launch) -> bool:
        if (reserve := self.reserves.get(launch.home)) is None:
            return False
        asked = [_size(launch, launch.cores)] * (0 if launch.may_act else launch.max_count)
        held = self.during(launch, _sum(asked))
        is_known = launch.max_count == 1 or not launch.may_act
        return is_known and _fits(_sum([held[launch.home], held.get(NO_SITE, NOTHING)]), reserve)


def check_refusals(
    refused: list[Launch | Change], most_held: MostHeld, limits: Limits, findings: Findings
) -> None:
    for call in refused:
        if not (possible := limits.between(call.sent, call.answered)):
            continue
        findings.checked["over quota"] += 1
        if isinstance(call, Launch):
            asked = _sum([_size(call, call.cores)] * call.min_count)
        else:
            asked = Amount(0, call.cores, call.cores * RAM_MB_PER_CORE)
        charged = _charged(most_held.during(call, asked), most_held.reserves)
        is_reserved = isinstance(call, Launch) and most_held.is_within_reserve(call)
        if is_reserved or _fits(charged, _each(min, possible)):
            findings.violation(
                "over quota",
                f"tenant {call.tenant} would have held or reserved at most {charged} of "
                f"{_each(min, possible)}, yet {describe(call)}",
            )


def _rises(server: Server) -> Iterator[tuple[float, Amount]]:
    """A VM counts at the largest size that it was ever given, until it is seen to be gone."""
    size = _size(server.launch, server.launch.cores)
    yield server.asked_at, size
    for change in sorted(server.changes, key=lambda change: change.sent):
        if change.may_act and change.cores > size.cores:
            size, before = _size(server.launch, change.cores), size
            yield change.sent, _less(size, before)


def _size(launch: Launch, cores: int) -> Amount:
    """Of that launch's VM while it has so many cores. One with RAM of its own is not resized."""
    return Amount(1, cores, launch.ram_mb or cores * RAM_MB_PER_CORE) if cores else NOTHING


def _place(site: int, reserves: Reserves) -> int:
    return site if site in reserves else NO_SITE


def _charged(held: dict[int, Amount], reserves: Reserves) -> Amount:
    places = held.keys() | reserves.keys()
    return _sum(_each(max, [held.get(p, NOTHING), reserves.get(p, NOTHING)]) for p in places)


def _each(choose: Callable[[Iterable[int]], int], amounts: Iterable[Amount]) -> Amount:
    return Amount(*map(choose, zip(*amounts, strict=True)))


def _sum(amounts: Iterable[Amount]) -> Amount:
    return _each(sum, [NOTHING, *amounts])


def _less(one: Amount, other: Amount) -> Amount:
    return Amount(*map(operator.sub, one, other))


def _fits(amount: Amount, limit: Amount) -> bool:
    return all(map(operator.le, amount, limit))


class Total:
    def __init__(self, steps: list[tuple[float, Amount]]) -> None:
        steps.sort()
        self._times = [at for at, _ in steps]
        units = zip(NOTHING, *(more for _, more in steps), strict=True)
        self._totals = list(map(Amount, *map(accumulate, units)))

    def until(self, at: float) -> Amount:
        return self._totals[bisect_right(self._times, at)]

    def before(self, at: float) -> Amount:
        return self._totals[bisect_left(self._times, at)]
