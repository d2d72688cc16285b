"""A lender's loans of one project during one step: the part that ledger and pool have in common.

`out` is always the sum of the loans' balances.
"""

from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Band, Loan
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota.notes import Notice, Report, Verdict
from skerry.quota.poll import MAX_NAMED, SLOW_S, Poll
from skerry.quota.step import SlowPoll, Step
from skerry.quota.tree import Tree, is_pool


@dataclass(slots=True)
class Draft:
    """What the step's one notice to a holder will say, beyond the totals."""

    share: Size | None = None
    is_trim: bool = False
    is_short: bool = False
    is_awaited: bool = False
    verdicts: list[Verdict] = field(default_factory=list)


class Loans:
    def __init__(
        self, step: Step, tree: Tree, lender: str, project_id: str, out: Size, polls: list[Poll]
    ) -> None:
        """`polls` are those under way, oldest first. One recall or answer serves them all."""
        self.out, self.polls = out, polls
        self._step, self._tree, self._lender, self._project_id = step, tree, lender, project_id
        self._changed: dict[str, Loan] = {}
        self._drafts: dict[str, Draft] = {}

    def of(self, holder: str) -> Loan:
        return (
            self._changed.get(holder)
            or self._step.books.get(Loan, self._project_id, holder)
            or Loan(project_id=self._project_id, holder=holder)
        )

    def every(self) -> dict[str, Loan]:
        """All of them, once what retired sites held has been written off."""
        loans = {loan.holder: loan for loan in self._step.books.loans(self._project_id)}
        loans.update(self._changed)
        for holder in [h for h in loans if self._tree.is_retired(h)]:
            # A retired pool's rights may be in use at sites that live on.
            if not (is_pool(holder) and loans[holder].edge.balance):
                self.write_off(holder)
                del loans[holder]
        return loans

    def outstanding(self) -> list[Loan]:
        return [loan for loan in self.every().values() if loan.edge.balance]

    def hear(self, report: Report) -> bool:
        """Take in a report. False if a later one has overtaken it."""
        for poll in self.polls:
            poll.hear(report)
        loan = self.of(report.sender)
        edge = edges.merged(loan.edge, report.edge)
        if edge is None:
            return False
        unseen = edge.balance - report.edge.balance
        idle = edges.beyond(report.idle + unseen, report.owed)
        self._keep(loan, replace(loan, edge=edge, idle=idle, demand=report.demand))
        # A restored holder believes in more than it has, which is no debt.
        if owed := edges.beyond(report.owed, unseen.at_least(NOTHING)):
            self.grant(report.sender, owed)
            self.count_as_spent(report.sender, owed)
        if report.is_unsure:
            self.tell(report.sender)
        return True

    def grant(self, holder: str, amount: Size) -> None:
        self.tell(holder)
        if amount:
            loan = self.of(holder)
            edge = edges.granting(loan.edge, amount)
            self._keep(loan, replace(loan, edge=edge, idle=loan.idle + amount))
            for poll in self.polls:
                if not poll.is_raid:
                    poll.expect(holder, self._step.now)

    def at_hand(self, holder: str, size: Size) -> Size:
        """Its idle rights that a launch of this size can count on, with grants on their way.

        A part does not count while a recall is on its way: it would come back before the rest
        arrived, the rest would do the same, and the two would chase each other for ever.
        """
        idle = self.of(holder).idle
        is_recalled = any(poll.has_recalled(holder) for poll in self.polls)
        return NOTHING if is_recalled and not idle.covers(size) else idle

    def shortfall(self, holder: str, size: Size) -> Size:
        """What the holder lacks for a launch of this size."""
        return edges.beyond(size, self.at_hand(holder, size))

    def fund(self, holder: str, size: Size) -> None:
        self.grant(holder, self.shortfall(holder, size))
        self.count_as_spent(holder, size)
        self.tell(holder).is_awaited = True

    def count_as_spent(self, holder: str, size: Size) -> None:
        loan = self.of(holder)
        self._keep(loan, replace(loan, idle=edges.beyond(loan.idle, size)))

    def aim(self, holder: str, band: Band) -> Draft:
        loan = self.of(holder)
        self._keep(loan, replace(loan, band=band))
        return self.tell(holder)

    def write_off(self, holder: str) -> None:
        loan = self.of(holder)
        if loan.edge.balance:
            self._keep(loan, replace(loan, edge=edges.closed(loan.edge), idle=NOTHING))

    def start_poll(self, holders: list[str], patience_s: float, is_raid: bool = False) -> Poll:
        poll = Poll(self._step.now, patience_s, is_raid)
        self.polls.append(poll)
        self.recall(poll, holders)
        return poll

    def recall(self, poll: Poll, holders: list[str]) -> None:
        for holder in holders:
            poll.expect(holder, self._step.now)
            self.tell(holder)

    def outdated(self, poll: Poll) -> list[str]:
        """Holders whose answer to the ledger is older than a return that another answer reveals.

        A site answers its pool and the ledger at different moments. If it returns rights to the
        first in between and then uses the second's, it counts for more than it ever used at once.
        """
        found = []
        for pool, answer in poll.answers.items():
            for site, (to_pool, to_ledger) in answer.borrowers.items():
                if not to_pool.covers(poll.repaid(site, pool)):
                    found.append(pool)
                if not (
                    self.of(site).edge.returned.covers(to_ledger) or self._tree.is_retired(site)
                ):
                    found.append(site)
        return found

    def remind(self) -> None:
        for poll in self.polls:
            awaited, took_s = poll.to_remind(self._step.now), self._step.now - poll.began
            for holder in awaited:
                self.tell(holder)
            if awaited and took_s >= SLOW_S and poll is self.polls[0]:
                named, took_ms = awaited[:MAX_NAMED], round(took_s * 1000)
                slow = SlowPoll(self._project_id, self._lender, took_ms, named)
                self._step.slow_polls.append(slow)

    def stop_draining(self) -> None:
        """Let every holder keep what it frees again, before a cut can leave it unable to."""
        for holder, loan in self.every().items():
            if loan.is_draining and not self._tree.is_retired(holder):
                self.tell(holder)

    def tell(self, holder: str) -> Draft:
        return self._drafts.setdefault(holder, Draft())

    def close(self, is_draining: bool) -> None:
        """Store the changes, and post one notice to each holder that has something to hear."""
        books = self._step.books
        for holder, draft in self._drafts.items():
            loan = self.of(holder)
            edge = edges.stamped(loan.edge, books.revision)
            loan = self._changed[holder] = replace(loan, edge=edge, is_draining=is_draining)
            awaiting = [poll for poll in self.polls if poll.awaits(holder)]
            for poll in awaiting:
                poll.recalled(holder, edge.stamp)
            notice = Notice(
                self._project_id,
                self._lender,
                holder,
                edge,
                loan.band,
                draft.share,
                draft.is_trim,
                bool(awaiting),
                is_draining,
                draft.is_short,
                draft.is_awaited or bool(draft.verdicts),
                tuple(draft.verdicts),
                self._tree.closed_pools_near(holder),
            )
            self._step.notes.append(notice)
        for loan in self._changed.values():
            # A census asks every site in the fleet, and must not leave a row for each.
            if loan.edge.granted or loan.demand or loan.revision:
                books.put(loan)

    def _keep(self, old: Loan, new: Loan) -> None:
        if new.edge is not old.edge:
            self.out += new.edge.balance - old.edge.balance
        self._changed[new.holder] = new
