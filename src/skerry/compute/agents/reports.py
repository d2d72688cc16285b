"""Committing agents' reports. Those that arrive together share one transaction, whoever sent them.

An agent does not wait for the commit. If its reports are lost its session ends, and the next one
makes up for them.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Container
from functools import partial

from skerry.compute.agents.protocol import Report
from skerry.compute.steps import engine
from skerry.compute.steps.books import Books
from skerry.mapper import UNCONFIRMED, Homes, Transaction
from skerry.runtime.errors import SkerryError, TooLarge

# Reports wait for a client's write to share its commit, which is most of what either one costs.
REPORTS_WAIT_S = 0.01
REMOVALS_WAIT_S = 0.25
# From so many entries a second, such a write is likely to come soon enough for a boot's report too.
BUSY_ENTRIES_PER_S, BUSY_REPORTS_WAIT_S, RATE_OVER_S = 16, 0.1, 2.0
# A report may read far more than it writes, and a leader that is silent for long is deposed.
LONGEST_BATCH_S = 0.05


class _Batch:
    def __init__(self) -> None:
        # Each with its session's number.
        self.untaken: deque[tuple[int, Report]] = deque()
        self.sessions: dict[int, None] = {}
        self.wait_s = math.inf


class Reports:
    def __init__(
        self,
        homes: Homes,
        books: Books,
        live: Container[int],
        end: Callable[[int], None],
    ) -> None:
        """`live` holds the sessions whose reports count, and `end` ends one of them."""
        self._homes, self._books, self._live, self._end = homes, books, live, end
        self._open = _Batch()
        self._now = homes.runtime.clock.monotonic
        self._wait_s, self._rated = REPORTS_WAIT_S, (self._now(), math.inf)

    def add(self, session: int, reports: list[Report]) -> None:
        batch, wait_s = self._open, REMOVALS_WAIT_S
        for report in reports:
            batch.untaken.append((session, report))
            batch.sessions[session] = None
            if report.power != "absent":
                wait_s = self._usual_wait_s()
        if wait_s < batch.wait_s:
            batch.wait_s = wait_s
            self._commit(batch, wait_s)

    def _usual_wait_s(self) -> float:
        since, before = self._rated
        if (now := self._now()) - since >= RATE_OVER_S:
            self._rated = now, (written := self._homes.replica.last_written)
            is_busy = written - before >= BUSY_ENTRIES_PER_S * (now - since)
            self._wait_s = BUSY_REPORTS_WAIT_S if is_busy else REPORTS_WAIT_S
        return self._wait_s

    def _commit(self, batch: _Batch, wait_s: float) -> None:
        taken = self._homes.write_soon(partial(self._take, batch), wait_s)
        taken.add_done_callback(partial(self._carry_on, batch))

    def _close(self, batch: _Batch) -> None:
        if batch is self._open:
            self._open = _Batch()

    def _take(self, batch: _Batch, tx: Transaction) -> object:
        self._close(batch)
        untaken, live, books = batch.untaken, self._live, self._books
        ends_at = self._now() + LONGEST_BATCH_S
        for _ in tx.while_room(range(len(untaken))):
            session, report = untaken.popleft()
            if session in live:
                engine.take_report(tx, books, report)
                if self._now() > ends_at:
                    break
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
