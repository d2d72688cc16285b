"""A region's pool: a holder towards the ledger, and a lender towards the region's sites.

It lends only from `balance - out`. It is a cache and no arbiter: a want that it cannot meet is
declined at once and goes to the ledger, so a cut hub strands its own rights and stops nothing else.
It answers a recall only after its own holders have, and lends nothing meanwhile.
"""

from dataclasses import dataclass

from msgspec.structs import astuple

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Band, Pool, Source
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota.drift import Drifts
from skerry.quota.loans import Loans
from skerry.quota.notes import Note, Notice, Report
from skerry.quota.policy import Policy
from skerry.quota.poll import Poll
from skerry.quota.step import Step
from skerry.quota.tree import Tree

# Enough to get past a frozen leader. Less than the ledger's, so that a refusal names the silent
# site and not its hub.
POLL_PATIENCE_S = 4.3


@dataclass(slots=True)
class _Recall:
    poll: Poll
    stamp: int
    """Of the ledger's recall that the poll will answer; 0 if it only recounts after a restore."""
    next_stamp: int = 0
    """Of a recall that came later, and so needs a poll of its own."""


class Pools:
    def __init__(self, name: str, tree: Tree, policy: Policy) -> None:
        self.name, self.tree, self.policy = name, tree, policy
        self.recalls: dict[str, _Recall] = {}
        self.drifts = Drifts()

    def receive(self, step: Step, note: Note) -> None:
        sitting = _Sitting(self, step, note.project_id)
        if isinstance(note, Report):
            sitting.hear_site(note)
        else:
            sitting.hear_ledger(note)
        sitting.close()

    def undelivered(self, step: Step, note: Note) -> None:
        recall = self.recalls.get(note.project_id)
        if recall and isinstance(note, Notice):
            recall.poll.undelivered(note)
            self.wake(step, note.project_id)

    def wake(self, step: Step, project_id: str) -> None:
        _Sitting(self, step, project_id).close()


class _Sitting:
    """One step on one pool."""

    def __init__(self, pools: Pools, step: Step, project_id: str) -> None:
        self._name, self._tree, self._policy = pools.name, pools.tree, pools.policy
        self._step, self._recalls, self._drifts = step, pools.recalls, pools.drifts
        self._pool = self._stored = step.books.get(Pool, project_id) or Pool(project_id=project_id)
        self._recall = self._recalls.pop(project_id, None)
        polls = [self._recall.poll] if self._recall else []
        self._loans = Loans(step, self._tree, self._name, project_id, self._pool.out, polls)
        self._must_report = False
        self._finished_poll: Poll | None = None

    @property
    def _reserve(self) -> Size:
        return edges.beyond(self._pool.source.edge.balance, self._loans.out)

    @property
    def _idle(self) -> Size:
        return self._reserve + self._pool.dealt

    @property
    def _is_sure(self) -> bool:
        return edges.is_sure(self._pool.source.edge, self._step.books.restored_at)

    @property
    def _is_counted(self) -> bool:
        return self._pool.counted_at >= self._step.books.restored_at

    @property
    def _may_lend(self) -> bool:
        is_busy = self._recall is not None or self._pool.source.is_draining
        return self._is_sure and self._is_counted and not is_busy

    def hear_site(self, report: Report) -> None:
        loans, site = self._loans, report.sender
        if not loans.hear(report):
            return
        for want in report.each_want():
            size = want.size
            if self._may_lend and self._reserve.covers(loans.shortfall(site, size)):
                loans.fund(site, size)
            else:
                loans.tell(site).is_short = True
        if report.expects and self._may_lend:
            lacking = loans.shortfall(site, report.expects)
            loans.tell(site).is_short |= not self._reserve.covers(lacking)
            loans.grant(site, lacking.at_most(self._reserve))
        if report.is_drifting:
            loans.tell(site).is_trim = True

    def hear_ledger(self, notice: Notice) -> None:
        old = self._pool.source
        edge = edges.merged(old.edge, notice.edge)
        if edge is None:
            return
        self._pool = replace(self._pool, source=Source(edge, notice.band, notice.is_draining))
        if not self._is_sure:
            self._must_report = True
        elif notice.is_recall or not self._is_counted:
            stamp = notice.edge.stamp if notice.is_recall else 0
            if self._recall:
                self._recall.next_stamp = stamp
            else:
                self._start_poll(stamp)
        else:
            self._recall, self._loans.polls = None, []
        self._pool = replace(
            self._pool, told_idle=self._pool.told_idle + edge.granted - old.edge.granted
        )
        if old.is_draining and not notice.is_draining:
            self._loans.stop_draining()
        if notice.share is not None and self._may_lend:
            self._deal(notice.share, notice.is_trim)
            if notice.is_trim:
                self._give_back(edges.beyond(self._idle, notice.band.target).at_most(self._reserve))
                self._must_report = True

    def _deal(self, share: Size, is_trim: bool) -> None:
        """Bring each site's standing share up to this, or down if the rights are needed."""
        loans, dealt = self._loans, NOTHING
        known, band = loans.every(), Band(target=share)
        sites = self._tree.sites_near(self._name)
        own = edges.beyond(self._pool.source.band.low, share * len(sites))
        is_short = is_trim or not self._reserve.covers(own)
        for site in sites if share else list(known):
            loan = known.get(site) or loans.of(site)
            lacking = edges.beyond(share, loan.edge.balance)
            is_due = lacking or not loan.band.target.covers(share)
            if is_due and self._reserve.covers(lacking):
                loans.grant(site, lacking)
                loans.aim(site, band)
            elif is_short and not share.covers(loan.band.target):
                loans.aim(site, band).is_trim = True
            loan = loans.of(site)
            dealt += loan.edge.balance.at_most(loan.band.target)
        self._pool = replace(self._pool, dealt=dealt)

    def _start_poll(self, stamp: int) -> None:
        holders = [loan.holder for loan in self._loans.outstanding()]
        if not self._is_counted:
            holders += self._tree.sites_near(self._name)
        self._recall = _Recall(self._loans.start_poll(holders, POLL_PATIENCE_S), stamp)
        self._pool = replace(self._pool, dealt=NOTHING)
        self._must_report |= bool(stamp and self._reserve)

    def _give_back(self, amount: Size) -> None:
        source = self._pool.source
        edge = edges.returning(source.edge, amount)
        self._pool = replace(self._pool, source=replace(source, edge=edge))

    def close(self) -> None:
        step, loans, project_id = self._step, self._loans, self._pool.project_id
        loans.remind()
        answers, silent = self._conclude()
        if self._recall:
            self._recalls[project_id] = self._recall
        is_emptying = answers or self._recall or self._pool.source.is_draining
        if is_emptying and self._is_sure and self._is_counted and self._reserve:
            self._give_back(self._reserve)
            # While its sites answer one by one, what they return travels up with the last.
            self._must_report |= self._recall is None
        self._drifts.note(project_id, self._patience(), step.now)
        is_drifting = self._drifts.take_if_due(project_id, step.now)
        if self._must_report or answers or is_drifting:
            self._report(answers, silent, is_drifting)
            self._drifts.note(project_id, None, step.now)
        due = self._recall.poll.due if self._recall else self._drifts.due(project_id)
        step.wakes[self._name, project_id] = due
        loans.close(self._pool.source.is_draining)
        if (pool := replace(self._pool, out=loans.out)) != self._stored:
            step.books.put(pool)

    def _patience(self) -> float | None:
        if not self._may_lend:
            return None
        pool = self._pool
        # The shares are not the pool's to lend, so only its reserve is held against the band.
        alarm, low, target = (edges.beyond(size, pool.dealt) for size in astuple(pool.source.band))
        told = edges.beyond(pool.told_idle, pool.dealt)
        return self._policy.patience(self._reserve, told, Band(alarm, low, target))

    def _conclude(self) -> tuple[int, tuple[str, ...]]:
        """The recall that the pool can now answer, if any, and the sites that stayed silent."""
        answers = 0
        while (recall := self._recall) and recall.poll.is_over:
            self._recall, self._loans.polls = None, []
            if silent := recall.poll.silent:
                return recall.next_stamp or recall.stamp, silent
            self._pool = replace(self._pool, counted_at=self._step.books.restored_at)
            answers, self._finished_poll = recall.stamp, recall.poll
            if recall.next_stamp:
                self._start_poll(recall.next_stamp)
        return answers, ()

    def _report(self, answers: int, silent: tuple[str, ...], is_drifting: bool) -> None:
        pool, loans = self._pool, self._loans
        edge = edges.stamped(pool.source.edge, self._step.books.revision)
        self._pool = replace(pool, source=replace(pool.source, edge=edge), told_idle=self._idle)
        is_exact = self._is_sure and self._is_counted
        ledger = self._tree.ledger_of(pool.project_id)
        borrowers = {}
        if poll := self._finished_poll:
            for loan in loans.outstanding():
                borrowers[loan.holder] = loan.edge.returned, poll.repaid(loan.holder, ledger)
        report = Report(
            pool.project_id,
            self._name,
            ledger,
            edge,
            idle=self._idle,
            owed=edges.beyond(loans.out, edge.balance) if is_exact else NOTHING,
            is_drifting=is_drifting,
            is_unsure=not self._is_sure,
            answers=answers,
            silent=silent,
            borrowers=borrowers,
        )
        self._step.notes.append(report)
