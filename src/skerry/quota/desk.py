"""Runs a group's parties at its leader: each step is a transaction, and notes follow the commit.

Parties are made anew for each spell of leadership, so a deposed leader's memory decides nothing.
Only an ask of a pool may leave before its commit, and then it carries an edge that is committed.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

from skerry.mapper import Homes, Record, Transaction, replace
from skerry.models.quota import Loan, Rights
from skerry.quota.courier import Courier
from skerry.quota.holder import Holder
from skerry.quota.notes import Note, is_plain_ask, is_well_formed
from skerry.quota.rights import source_of
from skerry.quota.step import Party, Step
from skerry.quota.tree import Tree, is_pool
from skerry.runtime.budget import Budget
from skerry.runtime.errors import Overloaded

R = TypeVar("R", bound=Record)
Work = Callable[[Step], None]
OVERLOAD_RETRY_S = 0.1
LOG_LINES_PER_S, MAX_LOG_BURST = 1.0, 10
log = logging.getLogger(__name__)


class _TransactionBooks:
    def __init__(self, tx: Transaction) -> None:
        self._tx = tx
        self.revision, self.restored_at, self.now_ms = tx.revision, tx.restored_at, tx.now_ms

    def get(self, kind: type[R], *key: str | int) -> R | None:
        return self._tx.get(kind, *key)

    def put(self, record: R) -> R:
        return self._tx.put(record)

    def loans(self, project_id: str) -> Iterable[Loan]:
        return self._tx.query(Loan).where(project_id=project_id).all()


class Desk:
    def __init__(
        self,
        homes: Homes,
        tree: Tree,
        make_parties: Callable[[], list[Party]],
        may_hear: Callable[[Note], bool] = lambda _: True,
    ) -> None:
        self._may_hear = may_hear
        self._homes, self._tree, self._make_parties = homes, tree, make_parties
        self._parties: dict[str, Party] = {}
        self._timers: dict[tuple[str, str], asyncio.TimerHandle] = {}
        self._due: dict[tuple[str, str], None] = {}
        self._inbox: list[Note] = []
        self._failed: list[Note] = []
        self._turn: asyncio.Future[bool] | None = None
        self._log_lines = Budget(homes.runtime.clock, LOG_LINES_PER_S, MAX_LOG_BURST)
        self._courier = Courier(homes, tree, self._receive, self._undelivered)

    def party(self, name: str) -> Party:
        """Also right after an election, when a transaction may run before `lead` has started."""
        if not self._parties:
            self._parties = {party.name: party for party in self._make_parties()}
        return self._parties[name]

    async def lead(self, neighbours: Callable[[], list[str]]) -> None:
        try:
            await self._courier.keep_warm(neighbours)
        finally:
            for timer in self._timers.values():
                timer.cancel()
            self._parties, self._timers, self._due = {}, {}, {}

    def nudge(self, party: str, project_id: str) -> None:
        """Wake a party once the running transaction is over, along with any others."""
        self._due[party, project_id] = None
        self._next_turn()

    def wake_at(self, party: str, project_id: str, at: float | None) -> None:
        if timer := self._timers.pop((party, project_id), None):
            timer.cancel()
        if at is None:
            return
        delay_s = at - self._homes.runtime.clock.monotonic()
        if delay_s <= 0:
            return self.nudge(party, project_id)
        # Event loops round to a millisecond, and an early wake would cost a transaction.
        loop = asyncio.get_running_loop()
        self._timers[party, project_id] = loop.call_later(
            delay_s + 0.001, self.nudge, party, project_id
        )

    def _receive(self, notes: list[Note]) -> asyncio.Future[bool]:
        self._inbox += notes
        return self._next_turn()

    def _next_turn(self) -> asyncio.Future[bool]:
        """All that comes up in one turn of the event loop shares one transaction."""
        if self._turn is None:
            loop = asyncio.get_running_loop()
            self._turn = loop.create_future()
            loop.call_soon(self._take_turn, self._turn)
        return self._turn

    def _take_turn(self, turn: asyncio.Future[bool]) -> None:
        notes, failed, due = self._inbox, self._failed, list(self._due)
        self._turn, self._inbox, self._failed, self._due = None, [], [], {}

        def work(step: Step) -> None:
            self._hand_over(notes, step)
            for note in failed:
                self.party(note.sender).undelivered(step, note)
            self._wake([key for key in due if key not in step.wakes], step)

        commit = self._start(work)
        commit.add_done_callback(lambda _: turn.set_result(_has_succeeded(commit)))
        if commit.done() and isinstance(commit.exception(), Overloaded):
            # Nothing else would wake them.
            for key in due:
                self.wake_at(*key, self._homes.runtime.clock.monotonic() + OVERLOAD_RETRY_S)

    def _wake(self, due: list[tuple[str, str]], step: Step) -> None:
        for party, project_id in due:
            self.party(party).wake(step, project_id)

    def _undelivered(self, notes: list[Note]) -> None:
        self._failed += notes
        self._next_turn()

    def _hand_over(self, notes: list[Note], step: Step) -> None:
        for note in notes:
            if self._is_acceptable(note):
                self.party(note.receiver).receive(step, note)
            else:
                self._homes.runtime.counts["quota_notes_dropped"] += 1

    def _is_acceptable(self, note: Note) -> bool:
        return is_well_formed(note) and self._tree.has_edge_for(note) and self._may_hear(note)

    def _start(self, work: Work) -> asyncio.Future[Step]:
        """Run a step, then the launches that it frees, with nothing else in between."""
        steps: list[Step] = []

        def transaction(tx: Transaction) -> Step:
            runtime = self._homes.runtime
            now, is_late = runtime.clock.monotonic(), runtime.strain.was_late_lately
            step = Step(_TransactionBooks(tx), now, is_late)
            try:
                work(step)
            except Exception as error:
                # The parties' memory may now be ahead of the books.
                runtime.crash(error)
                raise
            steps.append(step)
            return step

        def committed(commit: asyncio.Future[Step]) -> None:
            if _has_succeeded(commit):
                self._courier.post(commit.result().notes)

        commit = self._homes.write_now(transaction)
        commit.add_done_callback(committed)
        for step in steps:
            step.notes = [note for note in step.notes if not self._leaves_early(note)]
            for key, at in step.wakes.items():
                self.wake_at(*key, at)
            for poll in step.slow_polls:
                if self._log_lines.take():
                    log.info("a quota poll is slow", extra=poll._asdict())
            if step.resumes:
                holder = self.party(self._homes.group)
                assert isinstance(holder, Holder)
                for project_id, idle in step.resumes.items():
                    holder.resume(project_id, idle)
                due = [(holder.name, project_id) for project_id in step.resumes]
                commit = self._start(partial(self._wake, due))
        return commit

    def _leaves_early(self, note: Note) -> bool:
        """Send an ask now, if it has no new totals. A stamp must wait: a new leader may lose it."""
        if not (is_pool(note.receiver) and is_plain_ask(note)):
            return False
        committed = self._homes.local.get(Rights, note.project_id)
        edge = source_of(committed or Rights(project_id=note.project_id), note.receiver).edge
        if replace(note.edge, stamp=edge.stamp) != edge:
            return False
        self._courier.post([replace(note, edge=edge)])
        return True


def _has_succeeded(commit: asyncio.Future[Step]) -> bool:
    return not commit.cancelled() and commit.exception() is None
