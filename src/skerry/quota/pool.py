"""A region's pool: a holder towards the ledger, and a lender towards the region's sites.

It lends only from `balance - out`. It is a cache and no arbiter: a want that it cannot meet is
declined at once and goes to the ledger, so a cut hub strands its own rights and stops nothing else.
It answers a recall only after its own holders have, and lends nothing meanwhile.
"""

from dataclasses import dataclass

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Pool, Source
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota.loans import Loans
from skerry.quota.notes import Note, Notice, Report
from skerry.quota.policy import Policy
from skerry.quota.poll import Poll
from skerry.quota.step import Step
from skerry.quota.tree import Tree

# Shorter than the ledger's, so that a refusal names the silent site and not its hub.
POLL_PATIENCE_S = 2.0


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
        if project_id in self.recalls:
            _Sitting(self, step, project_id).close()


class _Sitting:
    """One step on one pool."""

    def __init__(self, pools: Pools, step: Step, project_id: str) -> None:
        self._name, self._tree, self._policy = pools.name, pools.tree, pools.policy
        self._step, self._recalls = step, pools.recalls
        self._pool = self._stored = step.books.get(Pool, project_id) or Pool(project_id=project_id)
        self._recall = self._recalls.pop(project_id, None)
        poll = self._recall.poll if self._recall else None
        self._loans = Loans(step, self._tree, self._name, project_id, self._pool.out, poll)
        self._must_report = False

    @property
    def _reserve(self) -> Size:
        return edges.beyond(self._pool.source.edge.balance, self._loans.out)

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
        for want in report.wants:
            size = want.size
            if self._may_lend and self._reserve.covers(loans.shortfall(site, size)):
                loans.fund(site, size)
            else:
                loans.tell(site).is_short = True

    def hear_ledger(self, notice: Notice) -> None:
        old = self._pool.source
        edge = edges.merged(old.edge, notice.edge)
        if edge is None:
            return
        self._pool = replace(self._pool, source=Source(edge, notice.target, notice.is_draining))
        if not self._is_sure:
            self._must_report = True
        elif notice.is_recall or not self._is_counted:
            stamp = notice.edge.stamp if notice.is_recall else 0
            if self._recall:
                self._recall.next_stamp = stamp
            else:
                self._start_poll(stamp)
        else:
            self._recall = self._loans.poll = None
        if notice.share is not None and self._may_lend:
            self._deal(notice.share, notice.is_trim)
            if notice.is_trim:
                self._give_back(edges.beyond(self._reserve, self._target))
                self._must_report = True
            low_water = self._policy.low_water(self._target.at_most(self._reserve))
            self._pool = replace(self._pool, low_water=low_water)

    @property
    def _target(self) -> Size:
        """What to keep in reserve. The ledger's target includes the sites' shares."""
        shares = self._pool.share * len(self._tree.sites_near(self._name))
        return edges.beyond(self._pool.source.target, shares)

    def _deal(self, share: Size, is_trim: bool) -> None:
        self._pool = replace(self._pool, share=share)
        loans = self._loans
        known = loans.every()
        for site in self._tree.sites_near(self._name) if share else list(known):
            held = known[site].edge.balance if site in known else NOTHING
            if not held.covers(self._policy.low_water(share)):
                if self._reserve.covers(lacking := edges.beyond(share, held)):
                    loans.grant(site, lacking)
                    loans.aim(site, share)
            elif is_trim and self._policy.is_worth_trimming(
                held.at_most(known[site].target), share
            ):
                loans.aim(site, share).is_trim = True

    def _start_poll(self, stamp: int) -> None:
        holders = [site for site, loan in self._loans.every().items() if loan.edge.balance]
        if not self._is_counted:
            holders += self._tree.sites_near(self._name)
        self._recall = _Recall(self._loans.start_poll(holders, POLL_PATIENCE_S), stamp)
        self._pool = replace(self._pool, share=NOTHING, low_water=NOTHING)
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
        step.wakes[self._name, project_id] = self._recall.poll.due if self._recall else None
        is_emptying = bool(answers or self._recall or self._pool.source.is_draining)
        surplus = (
            self._reserve if is_emptying else self._policy.surplus(self._reserve, self._target)
        )
        if surplus and self._is_sure and self._is_counted:
            self._give_back(surplus)
            # While its sites answer one by one, what they return travels up with the last.
            self._must_report |= self._recall is None
        asks_refill = self._may_lend and not self._reserve.covers(self._pool.low_water)
        if asks_refill:
            self._pool = replace(self._pool, low_water=NOTHING)
        if self._must_report or answers or asks_refill:
            self._report(answers, silent, asks_refill)
        loans.close(self._pool.source.is_draining)
        if (pool := replace(self._pool, out=loans.out)) != self._stored:
            step.books.put(pool)

    def _conclude(self) -> tuple[int, tuple[str, ...]]:
        """The recall that the pool can now answer, if any, and the sites that stayed silent."""
        answers = 0
        while (recall := self._recall) and recall.poll.is_over:
            self._recall = self._loans.poll = None
            if silent := recall.poll.silent:
                return recall.next_stamp or recall.stamp, silent
            self._pool = replace(self._pool, counted_at=self._step.books.restored_at)
            answers = recall.stamp
            if recall.next_stamp:
                self._start_poll(recall.next_stamp)
        return answers, ()

    def _report(self, answers: int, silent: tuple[str, ...], asks_refill: bool) -> None:
        pool, loans = self._pool, self._loans
        edge = edges.stamped(pool.source.edge, self._step.books.revision)
        self._pool = replace(pool, source=replace(pool.source, edge=edge))
        idle = self._reserve
        for loan in loans.every().values() if pool.share else ():
            idle += loan.edge.balance.at_most(loan.target)
        is_exact = self._is_sure and self._is_counted
        report = Report(
            pool.project_id,
            self._name,
            self._tree.ledger_of(pool.project_id),
            edge,
            idle=idle,
            owed=edges.beyond(loans.out, edge.balance) if is_exact else NOTHING,
            asks_refill=asks_refill,
            is_unsure=not self._is_sure,
            answers=answers,
            silent=silent,
        )
        self._step.notes.append(report)
