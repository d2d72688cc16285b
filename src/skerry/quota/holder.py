"""A site's side of the protocol: spending rights, asking for more, and paying those who ask.

A launch that finds too few rights is parked. The site asks the nearest holders, who commit locally
and pay it directly; what they cannot pay goes on to the project's centre. Parked launches run again
right after the transaction that brings their rights, so nothing takes a payment from under them.

A site deals in a project's rights only while it has the project's record. Once that and the
ledger are gone, the totals can go too, as a restore that brings the project back then voids them.

Nor does it deal while its disks are in doubt, after a power cut or a vouch. To the others it is
still down.
"""

import math
from collections.abc import Callable
from functools import partial

from skerry.mapper import Parked, Postponed, Transaction, replace
from skerry.models.directory import Project
from skerry.models.quota import NOTHING, Rights
from skerry.models.size import Size
from skerry.quota.memory import Memory
from skerry.quota.notes import Envelope
from skerry.quota.rights import Purse, last_restore
from skerry.quota.step import Site, Step
from skerry.quota.turn import Turn
from skerry.quota.waiting import Line, Proxy, Waiter, unreachable
from skerry.quota.warnings import Sign, draw_name
from skerry.runtime.errors import Conflict, Overloaded

MAX_WAITING = 2048
DOUBT_CHECK_S = 0.2
_NOW = -math.inf


def project_deleted(project_id: str) -> Conflict:
    return Conflict(f"Project {project_id} was deleted, so it has no quota. Nothing was done.")


def _is_level(tx: Transaction, envelope: Envelope) -> bool:
    """Until it has heard of the sender's restore, a site may yet hear of an undone deletion."""
    if envelope.restored_at:
        return envelope.restored_at <= last_restore(tx, envelope.project_id)
    return tx.row(Project, envelope.project_id) is not None


class Holder:
    def __init__(
        self,
        site: Site,
        wake_by: Callable[[str, float], None],
        await_record: Callable[[str, Parked], None] = lambda *_: None,
    ) -> None:
        """`wake_by` is for use inside the transactions of other services.

        `await_record` retries a launch that came before its project's record, once that is here.
        """
        self._await_record = await_record
        self._site, self._runtime, self._wake_by = site, site.runtime, wake_by
        self._memories: dict[str, Memory] = {}
        self._running: Waiter | None = None
        self._is_parked_again = False

    def spend(self, tx: Transaction, project_id: str, unit: Size, least: int, most: int) -> int:
        """Charge a launch inside its transaction, and return how many units it gets."""
        purse, waiter = Purse(tx, project_id), self._running
        rights, memory = purse.rights, self._memory_of(project_id)
        idle = rights.idle
        count = max(least, min(most, waiter.most)) if waiter else most
        size = unit if count == 1 else unit * count
        if waiter is None:
            self._runtime.counts["quota_spends"] += 1
            memory.habits.note_change(tx.now_ms, 1, size)
        if not idle.covers(size):
            if waiter is None and tx.row(Project, project_id) is None:
                raise Postponed(partial(self._await_record, project_id))
            if waiter is None or waiter.refusal is None:
                raise self._postponed(project_id, unit, least, count)
            if (count := unit.times_in(idle, count)) < least:
                raise waiter.refusal
            size = unit * count
        used = rights.used + size
        purse.rights = replace(rights, used=used)
        self._finish(purse, memory, is_news=not memory.habits.most_used.covers(used))
        return count

    def release(self, tx: Transaction, project_id: str, size: Size) -> None:
        purse, memory = Purse(tx, project_id), self._memory_of(project_id)
        purse.release(size)
        memory.habits.note_change(tx.now_ms, -1, size)
        self._finish(purse, memory, is_news=not purse.rights.used.covers(memory.habits.least_used))
        if not purse.rights.used and tx.row(Project, project_id) is None:
            self._wake_by(project_id, _NOW)

    def charge(self, tx: Transaction, project_id: str, size: Size) -> None:
        purse = Purse(tx, project_id)
        purse.inherit(size)
        self._finish(purse, self._memory_of(project_id), is_news=True)

    def receive(self, step: Step, sender: str, envelope: Envelope) -> None:
        project_id, site = envelope.project_id, self._site
        if site.is_in_doubt(step.tx):
            return
        is_party = site.atlas.is_site(sender) or sender == site.atlas.ledger_of(project_id)
        if is_party and site.name not in envelope.era.retired and _is_level(step.tx, envelope):
            turn = Turn(site, step, project_id, self._memory_of(project_id))
            turn.receive(sender, envelope)
            turn.close()

    def expect_launch(self, step: Step, project_id: str, sign: Sign) -> None:
        if step.tx.row(Project, project_id) and not self._site.is_in_doubt(step.tx):
            turn = Turn(self._site, step, project_id, self._memory_of(project_id))
            if turn.expect_launch(sign):
                self._runtime.counts["quota_fetches_ahead"] += 1
                turn.close()

    def wake(self, step: Step, project_id: str) -> None:
        if self._site.is_in_doubt(step.tx):
            step.wakes[project_id] = step.now + DOUBT_CHECK_S
            return None
        memory = self._memory_of(project_id)
        if step.tx.row(Project, project_id):
            return Turn(self._site, step, project_id, memory).close()
        if memory.line and memory.line.waiters:
            for waiter in memory.line.waiters.values():
                memory.line.refuse(waiter, project_deleted(project_id))
            step.resumes[project_id] = NOTHING
            return None
        del self._memories[project_id]
        for name in (project_id, draw_name(project_id)):
            self._site.announce(name, NOTHING)
        step.wakes[project_id] = None
        purse, has_totals = Purse(step.tx, project_id), step.tx.get(Rights, project_id)
        if not purse.rights.used and (not has_totals or self._site.may_forget(project_id)):
            purse.forget()

    def resume(self, project_id: str, idle: Size) -> None:
        line = self._memory_of(project_id).line
        if line is None:
            return
        for waiter in line.decided(idle):
            self._running, self._is_parked_again = waiter, False
            is_hopeless = not idle.covers(waiter.unit * waiter.least)
            idle = idle - waiter.size if idle.covers(waiter.size) else idle
            if isinstance(waiter.parked, Proxy):
                self._is_parked_again = waiter.refusal is None
            elif not waiter.parked.done:
                waiter.parked.retry(waiter.refusal if is_hopeless else None)
            if not self._is_parked_again:
                line.remove(waiter)
        self._running = None

    def _memory_of(self, project_id: str) -> Memory:
        return self._memories.get(project_id) or self._memories.setdefault(project_id, Memory())

    def _finish(self, purse: Purse, memory: Memory, is_news: bool) -> None:
        """After a launch or a delete, see to it that whoever should hear of it does."""
        purse.save()
        rights = purse.rights
        if purse.owes_statement:
            memory.state_at = _NOW
        if self._running:
            return
        if memory.line or purse.owes_statement:
            return self._wake_by(rights.project_id, _NOW)
        if is_news:
            report_at = memory.watch(self._site, rights, self._runtime.clock.monotonic())
            if report_at < math.inf:
                self._wake_by(rights.project_id, report_at)

    def _postponed(self, project_id: str, unit: Size, least: int, most: int) -> Exception:
        line = self._memory_of(project_id).line
        if self._running is None and line and len(line.waiters) >= MAX_WAITING:
            return Overloaded(
                f"{MAX_WAITING} launches of project {project_id} are already waiting for quota "
                f"at {self._site.name}. Nothing was done. Try again in a second."
            )
        park = partial(self._park, project_id, unit, least, most)
        return Postponed(park, unreachable(project_id, []))

    def _park(self, project_id: str, unit: Size, least: int, most: int, parked: Parked) -> None:
        memory = self._memory_of(project_id)
        line = memory.line = memory.line or Line.begin(self._runtime.random)
        if waiter := self._running:
            self._is_parked_again = True
            return line.resize(waiter, unit, least, most)
        line.add(unit, least, most, parked, self._runtime.clock.monotonic())
        memory.habits.has_missed = True
        self._runtime.counts["quota_waits"] += 1
        self._wake_by(project_id, _NOW)
