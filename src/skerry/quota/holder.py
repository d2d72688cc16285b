"""A site's side of the protocol: spending rights, and waiting for more.

A launch that finds too few rights is parked. The site asks its region's pool and then the ledger,
once for all that wait. Parked launches run again right after the transaction that applies a
notice, and before the site gives anything back, so a recall never takes a grant from under them.
"""

import math
from collections.abc import Callable
from functools import partial

from skerry.mapper import Parked, Postponed, replace
from skerry.models.quota import NOTHING, Band, Rights, Source
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota import rights as held
from skerry.quota.drift import Drifts
from skerry.quota.notes import MAX_WAITING, Note, Notice, Report, Want
from skerry.quota.policy import Policy
from skerry.quota.review import Chores, pool_to_repay, review
from skerry.quota.step import Books, Step
from skerry.quota.tree import Tree, is_pool
from skerry.quota.waiting import (
    BURST_GAP_MS,
    POOL_PATIENCE_S,
    Line,
    Waiter,
    ledger_unreachable,
    refusal_for,
)
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded

_NOW = -math.inf
_NO_BAND = Band()


class Holder:
    def __init__(
        self,
        name: str,
        tree: Tree,
        policy: Policy,
        runtime: Runtime,
        wake_at: Callable[[str, float | None], None],
    ) -> None:
        """`wake_at` is like `Step.wakes`, for use inside the transactions of other services."""
        self.name = name
        self._tree, self._policy, self._runtime, self._wake_at = tree, policy, runtime, wake_at
        self._drifts = Drifts()
        self._lines: dict[str, Line] = {}
        self._chores: dict[str, Chores] = {}
        self._running: Waiter | None = None
        self._is_parked_again = False

    def spend(self, books: Books, project_id: str, unit: Size, least: int, most: int) -> int:
        """Charge a launch inside its transaction, and return how many units it gets."""
        rights = held.read_rights(books, project_id)
        idle, waiter = held.idle(rights, books.restored_at), self._running
        count = max(least, min(most, waiter.want.most)) if waiter else most
        if waiter is None:
            self._runtime.counts["quota_spends"] += 1
        if not idle.covers(unit * count):
            want = Want(0, unit, least, count)
            if waiter is None or waiter.refusal is None:
                is_burst = 0 <= books.now_ms - rights.launched_at_ms <= BURST_GAP_MS
                raise self._postponed(project_id, want, is_burst)
            if (count := want.count_within(idle)) < least:
                raise waiter.refusal
        size, now_ms = unit * count, books.now_ms
        launches = self._policy.launches(rights, now_ms) + count
        rights = replace(rights, used=rights.used + size, launches=launches, launched_at_ms=now_ms)
        books.put(rights)
        self._watch(rights, books.restored_at)
        return count

    def release(self, books: Books, project_id: str, size: Size) -> None:
        rights, restored_at = held.read_rights(books, project_id), books.restored_at
        rights = replace(rights, used=edges.beyond(rights.used, size), released_at_ms=books.now_ms)
        draining = [lender for lender, source in rights.sources.items() if source.is_draining]
        for lender in draining:
            # In this very transaction, or the next launch could spend past a lowered limit.
            rights = held.give_back(rights, restored_at, lender)
            self._chores_of(project_id).to_tell[lender] = None
        books.put(rights)
        if draining:
            self._wake_at(project_id, _NOW)
        else:
            self._watch(rights, restored_at)

    def charge(self, books: Books, project_id: str, size: Size) -> None:
        rights = held.read_rights(books, project_id)
        books.put(replace(rights, used=rights.used + size))
        self._wake_at(project_id, _NOW)

    def receive(self, step: Step, note: Note) -> None:
        if not isinstance(note, Notice):
            return
        project_id = note.project_id
        rights = held.read_rights(step.books, project_id)
        rights = held.pinned(rights, step.books.restored_at)
        before = held.source_of(rights, note.sender)
        if edge := edges.merged(before.edge, note.edge):
            chores = self._chores_of(project_id)
            chores.notices[note.sender] = note
            if not is_pool(note.sender):
                chores.granted += edge.granted - before.edge.granted
            source = Source(edge, note.band, note.is_draining, before.pinned)
            rights = held.with_source(rights, note.sender, source)
            for pool in note.closed:
                # A site that knows of the retirement drops that pool's notes without this record.
                if pool in rights.sources or not self._tree.is_retired(pool):
                    void = Source(edges.closed(held.source_of(rights, pool).edge))
                    rights = held.with_source(rights, pool, void)
            step.books.put(rights)
        if line := self._lines.get(project_id):
            self._hear_verdicts(line, note)
        self.wake(step, project_id)

    def undelivered(self, step: Step, note: Note) -> None:
        line = self._lines.get(note.project_id)
        if line is None or not isinstance(note, Report) or not note.wants:
            return
        if is_pool(note.receiver):
            line.turn_to(self._tree.ledger_of(note.project_id))
        else:
            for want in note.each_want():
                if waiter := line.waiters.get(want.ticket):
                    waiter.refusal = ledger_unreachable(note.project_id, self.name, note.receiver)
        self.wake(step, note.project_id)

    def wake(self, step: Step, project_id: str) -> None:
        rights = held.read_rights(step.books, project_id)
        line = self._tend(project_id, step.now)
        step.wakes[self.name, project_id] = None
        if line:
            idle = held.idle(rights, step.books.restored_at)
            if any(waiter.can_run(idle) for waiter in line.waiters.values()):
                step.resumes[project_id] = idle
                return
        chores = self._chores.pop(project_id, None) or Chores()
        if line:
            self._plan_ask(step, rights, line, chores)
        else:
            chores.is_drifting = (
                self._drifts.take_if_due(project_id, step.now) and not chores.notices
            )
        rights = review(step, self.name, rights, chores, self._tree, self._policy)
        if line is None:
            patience_s = self._patience(rights, step.books.restored_at)
            # Having just spoken, it waits for an answer or for the next launch or delete.
            self._drifts.note(project_id, None if chores.is_drifting else patience_s, step.now)
            step.wakes[self.name, project_id] = self._drifts.due(project_id)

    def resume(self, project_id: str, idle: Size) -> None:
        """Run the launches that can now be decided. Call it outside a transaction, then `wake`."""
        line = self._lines.get(project_id)
        if line is None:
            return
        for waiter in line.in_turn():
            if not waiter.can_run(idle):
                continue
            self._running, self._is_parked_again = waiter, False
            try:
                if not waiter.parked.done:
                    waiter.parked.retry()
            finally:
                self._running = None
            if not self._is_parked_again:
                del line.waiters[waiter.want.ticket]
                size = NOTHING if waiter.refusal else waiter.want.size
                idle, line.served = edges.beyond(idle, size), line.served + size

    def _watch(self, rights: Rights, restored_at: int) -> None:
        """After a launch or a delete, see to it that whoever should hear of it does."""
        project_id = rights.project_id
        if project_id in self._lines:
            if self._running is None:
                self._wake_at(project_id, _NOW)
            return
        patience_s = self._patience(rights, restored_at)
        if self._drifts.note(project_id, patience_s, self._runtime.clock.monotonic()):
            self._wake_at(project_id, self._drifts.due(project_id))

    def _patience(self, rights: Rights, restored_at: int) -> float | None:
        idle, band, direct = held.idle_by_lender(rights, restored_at), _NO_BAND, NOTHING
        for lender, source in rights.sources.items():
            if not is_pool(lender):
                band, direct = source.band, idle[lender]
        patience_s = self._policy.site_patience(rights, direct, band)
        if patience_s != 0 and pool_to_repay(rights, idle):
            return self._policy.repay_patience_s
        return patience_s

    def _postponed(self, project_id: str, want: Want, is_burst: bool) -> Exception:
        line = self._lines.get(project_id)
        if self._running is None and line and len(line.waiters) >= MAX_WAITING:
            return Overloaded(
                f"{MAX_WAITING} launches of project {project_id} are already waiting for quota "
                f"at {self.name}. Nothing was done. Try again in a second."
            )
        return Postponed(partial(self._park, project_id, want, is_burst))

    def _park(self, project_id: str, want: Want, is_burst: bool, parked: Parked) -> None:
        if waiter := self._running:
            waiter.want, waiter.parked = replace(want, ticket=waiter.want.ticket), parked
            self._is_parked_again = True
            return
        now = self._runtime.clock.monotonic()
        if project_id not in self._lines:
            pool = self._tree.pool_near(self.name) if self._policy.uses_pools else None
            # Random, so that a verdict meant for an earlier leader's launch cannot hit one here.
            first_ticket = self._runtime.random.getrandbits(61)
            lender = pool or self._tree.ledger_of(project_id)
            self._lines[project_id] = Line(lender, first_ticket, now)
        line = self._lines[project_id]
        if is_burst or line.waiters:
            line.note_burst()
        ticket, line.next_ticket = line.next_ticket, line.next_ticket + 1
        waiter = Waiter(replace(want, ticket=ticket), parked, now)
        line.waiters[ticket] = waiter
        self._runtime.counts["quota_waits"] += 1
        self._wake_at(project_id, _NOW)

    def _hear_verdicts(self, line: Line, notice: Notice) -> None:
        if notice.is_short:
            line.turn_to(self._tree.ledger_of(notice.project_id))
        for verdict in notice.verdicts:
            if waiter := line.waiters.get(verdict.ticket):
                if verdict.count:
                    waiter.want = replace(waiter.want, most=verdict.count)
                else:
                    waiter.refusal = refusal_for(verdict, waiter.want, notice.project_id)

    def _tend(self, project_id: str, now: float) -> Line | None:
        """The project's line, rid of launches that the store has ended, or None if it is empty."""
        line = self._lines.get(project_id)
        if line is None:
            return None
        ledger = self._tree.ledger_of(project_id)
        for ticket, waiter in list(line.waiters.items()):
            if waiter.parked.done:
                del line.waiters[ticket]
            elif now >= waiter.gives_up_at and waiter.refusal is None:
                waiter.refusal = ledger_unreachable(project_id, self.name, ledger)
        if not line.waiters:
            del self._lines[project_id]
            return None
        if now >= line.since + POOL_PATIENCE_S:
            line.turn_to(ledger)
        return line

    def _plan_ask(self, step: Step, rights: Rights, line: Line, chores: Chores) -> None:
        is_far, restored_at = not is_pool(line.lender), step.books.restored_at
        idle, chores.wanted_from = held.idle(rights, restored_at), line.lender
        if is_far:
            chores.wants, chores.expects = line.wants, line.served if line.is_stream else NOTHING
        else:
            pooled = held.idle_by_lender(rights, restored_at).get(line.lender, NOTHING)
            chores.wants = line.lacks(edges.beyond(idle, pooled))
            chores.expects = line.rest_of_burst() if line.is_burst else NOTHING
        is_foreseen = not is_far and line.asked_ahead.covers(line.served + line.size)
        basis = line.asked_with if is_foreseen else (chores.wants, chores.expects, idle)
        is_recalled = any(notice.is_recall for notice in chores.notices.values())
        if is_recalled or step.now >= line.next_ask_at(basis):
            line.asked_at, line.asked_with, line.asks = step.now, basis, line.asks + 1
            chores.to_tell[line.lender] = None
            if chores.expects:
                line.asked_ahead = line.served + line.size + chores.expects
        for waiter in line.waiters.values() if is_far else ():
            self._runtime.counts["quota_far_waits"] += not waiter.is_far
            waiter.is_far = True
        due = min(line.next_ask_at(basis), *(w.gives_up_at for w in line.waiters.values()))
        due = due if is_far else min(due, line.since + POOL_PATIENCE_S)
        step.wakes[self.name, rights.project_id] = due

    def _chores_of(self, project_id: str) -> Chores:
        return self._chores.setdefault(project_id, Chores())
