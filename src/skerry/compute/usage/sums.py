"""Keeping usage bounded: a site's leader adds its surplus spans up, and drops them.

A span is a start and an end, and each goes into the sum of its own period. What was used before a
moment then follows from the sums before it, so a total is exact unless a bound of its report falls
among one sum's starts and ends. Periods grow with their age.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from functools import partial
from operator import add
from typing import NamedTuple

from skerry.mapper import Homes, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.usage import PeriodSum, UsageSum, UsedSpan

HOUR_MS, DAY_MS = 3_600_000, 86_400_000
HOURS_FOR_MS, DAYS_FOR_MS, MONTHS_FOR_MS = 2 * DAY_MS, 62 * DAY_MS, 800 * DAY_MS
# Of one site. The projects with the most lose their oldest.
MAX_SPANS = 20_000
ROWS_A_TRANSACTION = 100

# Of servers, vCPUs, MB of memory and GB of disk.
Amounts = tuple[int, ...]
NOTHING: Amounts = (0, 0, 0, 0)


class Tally(NamedTuple):
    """A UsageSum's figures, as numbers."""

    first_at: int
    last_at: int
    change: Amounts
    moment: Amounts

    @classmethod
    def of(cls, row: UsageSum | PeriodSum) -> "Tally":
        change, moment = tuple(map(int, row.change)), tuple(map(int, row.moment))
        return cls(row.first_at, row.last_at, change, moment)

    def as_stored(self) -> tuple[int, int, tuple[str, ...], tuple[str, ...]]:
        change, moment = tuple(map(str, self.change)), tuple(map(str, self.moment))
        return self.first_at, self.last_at, change, moment

    def joined(self, other: "Tally") -> "Tally":
        times = min(self.first_at, other.first_at), max(self.last_at, other.last_at)
        return Tally(*times, plus(self.change, other.change), plus(self.moment, other.moment))

    def used_before(self, at_ms: int) -> Amounts:
        """Its share of all use before a moment that is not between its first and last."""
        if at_ms <= self.first_at:
            return NOTHING
        return plus(times(self.change, at_ms), times(self.moment, -1))


class Totals:
    """What each project used in one period."""

    def __init__(self, start_ms: int, end_ms: int) -> None:
        self._start_ms, self._end_ms = start_ms, end_ms
        self._used: defaultdict[str, Amounts] = defaultdict(lambda: NOTHING)
        # The period of a sum that this one's start or end cuts in two.
        self.split: tuple[int, int] | None = None

    def add(self, project_id: str, used: Amounts) -> None:
        self._used[project_id] = plus(self._used[project_id], used)

    def add_sum(self, project_id: str, period: tuple[int, int], tally: Tally) -> None:
        start_ms, end_ms = self._start_ms, self._end_ms
        if tally.first_at < start_ms < tally.last_at or tally.first_at < end_ms < tally.last_at:
            self.split = period
        self.add(
            project_id, plus(tally.used_before(end_ms), times(tally.used_before(start_ms), -1))
        )

    def hours(self) -> dict[str, tuple[float, ...]]:
        return {name: tuple(each / HOUR_MS for each in used) for name, used in self._used.items()}


def plus(one: Amounts, other: Amounts) -> Amounts:
    return tuple(map(add, one, other))


def times(amounts: Amounts, factor: int) -> Amounts:
    return tuple([amount * factor for amount in amounts])


def size_of(span: UsedSpan) -> Amounts:
    return 1, span.shape.vcpus, span.shape.ram_mb, span.shape.disk_gb


def start_and_end(span: UsedSpan) -> list[Tally]:
    changes = (span.started_at, size := size_of(span)), (span.ended_at, times(size, -1))
    return [Tally(at_ms, at_ms, change, times(change, at_ms)) for at_ms, change in changes]


def by_period(tallies: Iterable[Tally], now_ms: int) -> dict[tuple[int, int], Tally]:
    periods: dict[tuple[int, int], Tally] = {}
    for tally in tallies:
        period = period_of(tally.last_at, now_ms)
        periods[period] = tally.joined(periods[period]) if period in periods else tally
    return periods


def period_of(at_ms: int, now_ms: int) -> tuple[int, int]:
    age_ms = now_ms - at_ms
    if age_ms < DAYS_FOR_MS:
        length_ms = HOUR_MS if age_ms < HOURS_FOR_MS else DAY_MS
        return at_ms - at_ms % length_ms, at_ms - at_ms % length_ms + length_ms
    day = datetime.fromtimestamp(at_ms // 1000, UTC)
    first, count = (day.month - 1, 1) if age_ms < MONTHS_FOR_MS else (0, 12)
    start, end = (
        int(datetime(day.year + month // 12, month % 12 + 1, 1, tzinfo=UTC).timestamp()) * 1000
        for month in (first, first + count)
    )
    return start, end


async def drop_surplus(homes: Homes, projects: list[str]) -> None:
    if await homes.write_now(lambda tx: tx.count_starting(UsedSpan, "")) <= MAX_SPANS:
        return
    counts: dict[str, int] = {}
    for first in range(0, len(projects), ROWS_A_TRANSACTION):
        batch = projects[first : first + ROWS_A_TRANSACTION]
        counts |= await homes.write_now(partial(_count, batch))
    share = _fair_share(list(counts.values()))
    for project_id, count in counts.items():
        for left in range(count - share, 0, -ROWS_A_TRANSACTION):
            await homes.write_now(partial(_drop_oldest, project_id, min(left, ROWS_A_TRANSACTION)))


async def lengthen_old_periods(homes: Homes) -> None:
    now_ms = int(homes.runtime.clock.wall() * 1000)
    rows = resumable(homes.local.query(UsageSum))
    old = await homes.runtime.long_work.collect("usage", (_if_due(row, now_ms) for row in rows))
    for first in range(0, len(old), ROWS_A_TRANSACTION):
        await homes.write_now(partial(_lengthen, old[first : first + ROWS_A_TRANSACTION], now_ms))


def _count(projects: list[str], tx: Transaction) -> dict[str, int]:
    return {project_id: tx.count_starting(UsedSpan, project_id) for project_id in projects}


def _fair_share(counts: list[int]) -> int:
    """The most spans that each project may keep."""

    def total_with(share: int) -> int:
        return sum(min(count, share) for count in counts)

    return bisect_right(range(MAX_SPANS + 1), MAX_SPANS, key=total_with) - 1


def _drop_oldest(project_id: str, count: int, tx: Transaction) -> None:
    def edges() -> Iterator[Tally]:
        for span in tx.query(UsedSpan).where(project_id=project_id).limit(count).all():
            tx.delete(span)
            yield from start_and_end(span)

    _add(tx, project_id, edges(), tx.now_ms)


def _if_due(row: UsageSum, now_ms: int) -> UsageSum | None:
    start, end = period_of(row.last_at, now_ms)
    return row if end - start > row.ends_at - row.starts_at else None


def _lengthen(rows: list[UsageSum], now_ms: int, tx: Transaction) -> None:
    for old in rows:
        if row := tx.get(UsageSum, old.project_id, old.starts_at, old.ends_at):
            tx.delete(row)
            _add(tx, row.project_id, [Tally.of(row)], now_ms)


def _add(tx: Transaction, project_id: str, tallies: Iterable[Tally], now_ms: int) -> None:
    for (start, end), tally in by_period(tallies, now_ms).items():
        held = tx.get(UsageSum, project_id, start, end)
        first_at, last_at, change, moment = (
            tally.joined(Tally.of(held)) if held else tally
        ).as_stored()
        tx.put(
            UsageSum(
                project_id=project_id,
                starts_at=start,
                ends_at=end,
                first_at=first_at,
                last_at=last_at,
                change=change,
                moment=moment,
            )
        )
