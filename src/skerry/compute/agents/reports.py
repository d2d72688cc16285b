"""Committing agents' reports. Those that arrive together share one transaction, whoever sent them.

An agent does not wait for the commit. If its reports are lost its session ends, and the next one
makes up for them. When reports are many, another process rehearses them first.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Container
from functools import partial

from skerry.compute.agents.protocol import Report
from skerry.compute.prepared.finishing import finish_report
from skerry.compute.prepared.reports import Rehearsers
from skerry.compute.steps import engine
from skerry.compute.steps.books import Books
from skerry.mapper import UNCONFIRMED, Homes, Transaction
from skerry.runtime.budget import Budget
from skerry.runtime.errors import SkerryError, TooLarge

# Reports wait for a client's write to share its commit, which is most of what either one costs.
REPORTS_WAIT_S = 0.01
REMOVALS_WAIT_S = 0.25
REHEARSED_WAIT_S = 0.004
# Up to this many cost the leader less than its calls to have them rehearsed would.
UNREHEARSED_PER_S, UNREHEARSED_BURST = 800, 400
REHEARSING_FOR_S = 0.25
# So many scripts fit one answer, and the writes of so many one transaction.
MOST_REHEARSED, MOST_REPLAYED = 1000, 200
# A report may read far more than it writes, and a leader that is silent for long is deposed.
LONGEST_BATCH_S = 0.05


class _Batch:
    def __init__(self) -> None:
        # Each with its session's number, and any script.
        self.untaken: deque[tuple[int, Report, bytes]] = deque()
        self.sessions: dict[int, None] = {}
        self.wait_s = math.inf


class Reports:
    def __init__(
        self,
        homes: Homes,
        books: Books,
        rehearsers: Rehearsers,
        live: Container[int],
        end: Callable[[int], None],
    ) -> None:
        """`live` holds the sessions whose reports count, and `end` ends one of them."""
        self._homes, self._books, self._live, self._end = homes, books, live, end
        self._open = _Batch()
        self._now, self._counts = homes.runtime.clock.monotonic, homes.runtime.counts
        self._rehearsers = rehearsers
        self._unrehearsed = Budget(homes.runtime.clock, UNREHEARSED_PER_S, UNREHEARSED_BURST)
        # None while reports are few. Otherwise all of them pass through it, so none overtakes.
        self._to_rehearse: list[tuple[int, Report]] | None = None

    def add(self, session: int, reports: list[Report]) -> None:
        if self._to_rehearse is None:
            if all(self._unrehearsed.take() for _ in reports):
                are_removals = all(report.power == "absent" for report in reports)
                wait_s = REMOVALS_WAIT_S if are_removals else REPORTS_WAIT_S
                return self._queue([(session, report, b"") for report in reports], wait_s)
            self._to_rehearse = []
            rehearsing = self._rehearse_while_busy(self._to_rehearse)
            self._homes.runtime.spawn(rehearsing, "have reports rehearsed")
        for report in reports:
            self._to_rehearse.append((session, report))

    async def _rehearse_while_busy(self, waiting: list[tuple[int, Report]]) -> None:
        busy_until = self._now() + REHEARSING_FOR_S
        while self._now() < busy_until:
            await asyncio.sleep(REPORTS_WAIT_S)
            # Any more than one call can take go without, so that no backlog grows.
            self._queue_as_they_are(waiting, len(waiting) - MOST_REHEARSED)
            if reports := [report for _, report in waiting]:
                scripts = await self._rehearsers.scripts_for(reports)
                taken = zip(waiting[: len(reports)], scripts, strict=True)
                self._queue([(*each, script) for each, script in taken], REHEARSED_WAIT_S)
                del waiting[: len(reports)]
                busy_until += len(reports) / UNREHEARSED_PER_S
                busy_until = min(busy_until, self._now() + REHEARSING_FOR_S)
        self._to_rehearse = None
        self._queue_as_they_are(waiting, len(waiting))

    def _queue_as_they_are(self, waiting: list[tuple[int, Report]], count: int) -> None:
        if count > 0:
            self._queue([(*each, b"") for each in waiting[:count]], REHEARSED_WAIT_S)
            del waiting[:count]

    def _queue(self, reports: list[tuple[int, Report, bytes]], wait_s: float) -> None:
        batch = self._open
        batch.untaken += reports
        for session, _, _ in reports:
            batch.sessions[session] = None
        if wait_s < batch.wait_s:
            batch.wait_s = wait_s
            self._commit(batch, wait_s)

    def _commit(self, batch: _Batch, wait_s: float) -> None:
        taken = self._homes.write_soon(partial(self._take, batch), wait_s)
        taken.add_done_callback(partial(self._carry_on, batch))

    def _close(self, batch: _Batch) -> None:
        if batch is self._open:
            self._open = _Batch()

    def _take(self, batch: _Batch, tx: Transaction) -> object:
        self._close(batch)
        untaken, live, books = batch.untaken, self._live, self._books
        rehearsed = doubted = 0
        ends_at = self._now() + LONGEST_BATCH_S
        for _ in tx.while_room(range(len(untaken))):
            session, report, script = untaken.popleft()
            if session not in live:
                continue
            if not (script and finish_report(books, tx, script)):
                doubted += bool(script)
                engine.take_report(tx, books, report)
                if self._now() > ends_at:
                    break
            elif (rehearsed := rehearsed + 1) == MOST_REPLAYED:
                break
        if rehearsed or doubted:
            self._counts.update(store_prepared_reports=rehearsed, store_doubted_reports=doubted)
        return UNCONFIRMED

    def _carry_on(self, batch: _Batch, taken: asyncio.Future[object]) -> None:
        try:
            taken.result()
        except SkerryError as error:
            if isinstance(error, TooLarge):
                self._homes.runtime.report_bug(error, "taking agents' reports")
            self._close(batch)
            for session in batch.sessions:
                if session in self._live:
                    self._end(session)
        else:
            if batch.untaken:
                self._commit(batch, 0.0)
