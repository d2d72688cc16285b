"""A region's ledgers: the only arbiter of a project's quota.

It grants only from `limit - out`, and takes a right back only when its holder has returned it or
is retired; never because time has passed. Wants are served whole and in order, so two half-funded
sites cannot recall from each other for ever. All that it keeps in memory may be lost: sites repeat
their wants, and a new leader polls afresh.

Only a poll that began after a launch arrived can refuse it. So that it need not sit out a slow poll
before its own, polls overlap. Each is sound on its own, as the others only bring more rights back.
"""

import math
from dataclasses import dataclass, field

from skerry.mapper import Reader, replace
from skerry.models.quota import NOTHING, Ledger, Loan, NoticedRestore
from skerry.models.size import Size
from skerry.net.topology import group_of
from skerry.quota.edges import beyond
from skerry.quota.loans import Loans
from skerry.quota.notes import Note, Notice, Report, Verdict, Want
from skerry.quota.policy import Policy
from skerry.quota.poll import Poll
from skerry.quota.spread import spread
from skerry.quota.step import Books, Step
from skerry.quota.tree import Tree, is_pool

POLL_PATIENCE_S = 5.0
# A launch that joined a failed poll this late has time for one of its own.
LATECOMER_S = 2.0
# About as long as a poll takes when nothing is wrong.
OVERLAP_AFTER_S = 0.6
MAX_POLLS = 8
RAID_PATIENCE_S = 0.8
PENDING_RETRY_S = 2.0
SHUN_S = 30.0
SPREAD_GAP_S = 0.2
# Planning costs CPU for each holder, and is optional. Past this pace, plans wait their turn...
PLANNED_HOLDERS_PER_S = 1000
PLANNING_BURST_S = 0.5
# ...unless their project sends so many reports that it costs more without one.
REPORTS_THAT_JUMP_THE_QUEUE = 12
# Long enough for the answers to a trim or a recall to come in.
SETTLE_S = 0.6


@dataclass(slots=True)
class _Ask:
    site: str
    want: Want
    since: float
    has_raided: bool = False


@dataclass(slots=True)
class _Case:
    """What is under way for one project."""

    queue: dict[int, _Ask] = field(default_factory=dict)
    expected: dict[str, Size] = field(default_factory=dict)
    polls: list[Poll] = field(default_factory=list)
    epoch: int = -1
    missing: list[str] = field(default_factory=list)
    """Those that the last poll of this epoch did not hear from."""
    retry_at: float = 0.0
    askers: dict[str, None] = field(default_factory=dict)
    is_spread_due: bool = False
    spread_at: float = 0.0
    planning_turn: float | None = None
    reports: int = 0
    """Since the last spread."""


def read_ledger(reader: Reader | Books, project_id: str) -> Ledger:
    """A project with no row is new, unless a restore may have taken its row away."""
    if ledger := reader.get(Ledger, project_id):
        return ledger
    is_new = reader.get(NoticedRestore, reader.restored_at) is not None
    return Ledger(project_id=project_id, counted_at=reader.restored_at if is_new else 0)


def settled(ledger: Ledger, restored_at: int) -> Ledger:
    """The row with `enforced` brought as near to `limit` as its totals allow."""
    enforced = ledger.enforced.at_least(ledger.limit)
    if ledger.counted_at >= restored_at and ledger.limit.covers(ledger.out):
        enforced = ledger.limit
    is_pending = enforced != ledger.limit
    blocked_by = ledger.blocked_by if is_pending else ()
    return replace(ledger, enforced=enforced, pending=is_pending or None, blocked_by=blocked_by)


class Ledgers:
    def __init__(self, name: str, tree: Tree, policy: Policy) -> None:
        self.name, self.tree, self.policy = name, tree, policy
        self.shunned_until: dict[str, float] = {}
        self._planning_until = -math.inf
        self._cases: dict[str, _Case] = {}
        # Finished, but remembered until their next spread is allowed. That saves a timer.
        self._resting: dict[str, _Case] = {}

    def receive(self, step: Step, note: Note) -> None:
        if isinstance(note, Report):
            self.shunned_until.pop(group_of(note.sender), None)
            sitting = self._open(step, note.project_id)
            sitting.hear(note)
            self._close(sitting)

    def undelivered(self, step: Step, note: Note) -> None:
        self.shunned_until[group_of(note.receiver)] = step.now + SHUN_S
        case = self._cases.get(note.project_id)
        if case and case.polls and isinstance(note, Notice):
            for poll in case.polls:
                poll.undelivered(note)
            self.wake(step, note.project_id)

    def wake(self, step: Step, project_id: str) -> None:
        self._close(self._open(step, project_id))

    def book_planning(self, holders: int, now: float) -> float:
        """When a plan for that many holders may be made."""
        start = max(self._planning_until, now - PLANNING_BURST_S)
        self._planning_until = start + holders / PLANNED_HOLDERS_PER_S
        return start

    def _open(self, step: Step, project_id: str) -> "_Sitting":
        if project_id not in self._cases:
            self._cases[project_id] = self._resting.pop(project_id, _Case())
        return _Sitting(self, step, project_id, self._cases[project_id])

    def _close(self, sitting: "_Sitting") -> None:
        sitting.decide()
        project_id, due = sitting.ledger.project_id, sitting.close()
        sitting.step.wakes[self.name, project_id] = due
        if due is None:
            self._resting[project_id] = self._cases.pop(project_id)
        while self._resting:
            oldest = next(iter(self._resting))
            if self._resting[oldest].spread_at > sitting.step.now:
                break
            del self._resting[oldest]


class _Sitting:
    """One step on one ledger."""

    def __init__(self, ledgers: Ledgers, step: Step, project_id: str, case: _Case) -> None:
        self.step, self.case = step, case
        self.ledger = self._stored = read_ledger(step.books, project_id)
        self._tree, self._policy = ledgers.tree, ledgers.policy
        self._shunned, self._book_planning = ledgers.shunned_until, ledgers.book_planning
        self._loans = Loans(step, self._tree, ledgers.name, project_id, self.ledger.out, case.polls)

    @property
    def _reserve(self) -> Size:
        return beyond(self.ledger.limit, self._loans.out)

    @property
    def _is_counted(self) -> bool:
        """False from a restore, which forgets grants, until every possible holder has answered."""
        return self.ledger.counted_at >= self.step.books.restored_at

    def _is_out_of_reach(self, holder: str) -> bool:
        """Rights sent there ahead of need would only be stranded."""
        is_shunned = self._shunned.get(group_of(holder), -math.inf) > self.step.now
        return is_shunned or self._tree.is_retired(holder)

    def hear(self, report: Report) -> None:
        case, ledger, loans = self.case, self.ledger, self._loans
        if not loans.hear(report):
            return
        if not ledger.limit.at_least(ledger.out).covers(loans.out):
            # A restore has brought back use that the limit has no room for.
            enforced = ledger.enforced.at_least(loans.out)
            self.ledger = replace(ledger, enforced=enforced, epoch=ledger.epoch + 1)
        wants = {want.ticket: want for want in report.each_want()}
        for ticket, ask in list(case.queue.items()):
            if ask.site == report.sender and ticket not in wants:
                del case.queue[ticket]
        for want in wants.values():
            case.queue.setdefault(want.ticket, _Ask(report.sender, want, self.step.now)).want = want
        if report.expects:
            case.expected[report.sender] = report.expects
        else:
            case.expected.pop(report.sender, None)
        if report.is_drifting:
            case.askers[report.sender] = None
        case.is_spread_due = True
        case.reports += bool(report.wants or report.is_drifting)

    def decide(self) -> None:
        loans, case = self._loans, self.case
        if case.epoch != self.ledger.epoch:
            case.epoch, case.is_spread_due = self.ledger.epoch, True
            case.polls.clear()
            case.missing, case.retry_at = [], 0.0
        while True:
            self._serve_in_order()
            self.ledger = settled(replace(self.ledger, out=loans.out), self.step.books.restored_at)
            is_needed = bool(case.queue) or (
                bool(self.ledger.pending) and self.step.now >= case.retry_at
            )
            if not is_needed:
                if case.polls:
                    case.polls.clear()
                    case.spread_at = self.step.now + SETTLE_S
                break
            loans.remind()
            if not case.polls:
                self._start_poll()
            poll = case.polls[0]
            if poll.is_over and not (poll.is_raid or poll.silent):
                loans.recall(poll, loans.outdated(poll))
            if not poll.is_over:
                if self.step.now >= self._overlap_at():
                    self._poll_everybody(loans.outstanding())
                return
            self._conclude(poll)
        self._grant_ahead()

    def _overlap_at(self) -> float:
        """When to begin another poll, for the launches that have come since the latest.

        Only while a few holders are stalled. If all are slow, or this node is, more notes would
        make it worse. If grants keep the oldest poll open, more returns would keep it so for good.
        """
        polls, latest = self.case.polls, self.case.polls[-1]
        has_room = len(polls) < MAX_POLLS and latest.is_half_done and not latest.is_raid
        if not has_room or self.step.is_short_of_cpu or self.case.queue.keys() <= latest.tickets:
            return math.inf
        return max(latest.began, polls[0].awaiting_since) + OVERLAP_AFTER_S

    def _grant_ahead(self) -> None:
        """Only once nobody waits."""
        loans, case = self._loans, self.case
        if self._is_counted and self.ledger.limit.covers(loans.out):
            # The grant to a stream of launches doubles each time, or each would wait its turn.
            for site, size in case.expected.items():
                loans.grant(site, loans.shortfall(site, size).at_most(self._reserve))
        case.expected, self.ledger = {}, replace(self.ledger, out=loans.out)
        if self._may_spread and self.step.now >= case.spread_at and self._has_planning_turn():
            share, has_trimmed = spread(
                loans, self.ledger, case.askers, self._is_out_of_reach, self._tree, self._policy
            )
            self.ledger = replace(self.ledger, share=share)
            case.askers, case.is_spread_due, case.planning_turn, case.reports = {}, False, None, 0
            case.spread_at = self.step.now + (SETTLE_S if has_trimmed else SPREAD_GAP_S)

    def _has_planning_turn(self) -> bool:
        case, now = self.case, self.step.now
        if case.planning_turn is None:
            # A guess that needs no scan: a project's sites grow as the root of its servers.
            sites = min(len(self._tree.sites()), math.isqrt(self._loans.out.instances // 3))
            holders = len(self._tree.pools()) + sites + 1
            case.planning_turn = self._book_planning(holders, now)
        return now >= case.planning_turn or case.reports >= REPORTS_THAT_JUMP_THE_QUEUE

    def close(self) -> float | None:
        """Store and send the outcome. Returns when to look again, if at all."""
        loans, case = self._loans, self.case
        ledger = replace(self.ledger, out=loans.out)
        is_draining = not ledger.limit.covers(ledger.out)
        if ledger.is_draining and not is_draining:
            loans.stop_draining()
        loans.close(is_draining)
        ledger = replace(ledger, is_draining=is_draining)
        if ledger != self._stored:
            self.step.books.put(ledger)
        if case.polls:
            return min(self._overlap_at(), *(poll.due for poll in case.polls))
        if ledger.pending:
            return case.retry_at
        if not self._may_spread:
            return None
        return case.spread_at if case.spread_at > self.step.now else case.planning_turn

    @property
    def _may_spread(self) -> bool:
        is_within_limit = self.ledger.limit.covers(self._loans.out)
        return self.case.is_spread_due and self._is_counted and is_within_limit

    def _serve_in_order(self) -> None:
        for ticket, ask in list(self.case.queue.items()):
            if self._affordable(ask) < ask.want.most:
                return
            self._loans.fund(ask.site, ask.want.size)
            del self.case.queue[ticket]

    def _affordable(self, ask: _Ask) -> int:
        if not self._is_counted:
            return 0
        return ask.want.count_within(self._reserve + self._loans.at_hand(ask.site, ask.want.size))

    def _start_poll(self) -> None:
        # Reading the loans also writes off retired sites, which a pending limit may be waiting for.
        case, loans = self.case, self._loans.outstanding()
        if not case.missing and (victims := self._worth_raiding(loans)):
            self._loans.start_poll(victims, RAID_PATIENCE_S, is_raid=True)
        elif case.missing and not case.queue and not any(map(self._tree.is_retired, case.missing)):
            # For a pending limit, the answers of the others still stand.
            self._loans.start_poll(case.missing, POLL_PATIENCE_S)
        else:
            self._poll_everybody(loans)

    def _poll_everybody(self, loans: list[Loan]) -> None:
        tree, case = self._tree, self.case
        holders = [loan.holder for loan in loans]
        holders += [ask.site for ask in case.queue.values()]
        if not self._is_counted:
            holders += tree.sites() + tree.pools()
        lost_pools = [h for h in holders if is_pool(h) and tree.is_retired(h)]
        for pool in lost_pools:
            holders += tree.sites_near(pool)
        living = [holder for holder in holders if not tree.is_retired(holder)]
        poll = self._loans.start_poll(living, POLL_PATIENCE_S)
        poll.tickets, poll.lost_pools, case.missing = frozenset(case.queue), lost_pools, []

    def _worth_raiding(self, loans: list[Loan]) -> list[str]:
        """A few holders that seem to have enough for every want. Each want gets one such try."""
        asks = self.case.queue.values()
        if self.ledger.pending or not self._is_counted or any(ask.has_raided for ask in asks):
            return []
        for ask in asks:
            ask.has_raided = True
        wanted = [*(ask.want.size for ask in asks), *self.case.expected.values()]
        lacking = beyond(sum(wanted, NOTHING), self._reserve)
        askers = {ask.site for ask in asks}
        others = [
            n for n in loans if n.holder not in askers and not self._is_out_of_reach(n.holder)
        ]
        return self._policy.victims(others, lacking)

    def _conclude(self, poll: Poll) -> None:
        """Everybody has answered or been given up on."""
        case, loans, silent = self.case, self._loans, poll.silent
        if poll.is_raid:
            case.polls.remove(poll)
            return
        case.missing = poll.missing
        if silent:
            self.ledger = replace(self.ledger, blocked_by=silent)
            case.retry_at = self.step.now + PENDING_RETRY_S
        else:
            for pool in poll.lost_pools:
                loans.write_off(pool)
            # Either the totals are within the limit, or every holder is now draining.
            counted_at = self.step.books.restored_at
            self.ledger = replace(self.ledger, enforced=self.ledger.limit, counted_at=counted_at)
        late = self.step.now - LATECOMER_S
        due = [
            ask
            for ticket, ask in case.queue.items()
            if ticket in poll.tickets or (silent and ask.since < late)
        ]
        for ask in due:
            if self._affordable(ask) < ask.want.least:
                self._pass_verdict(ask, 0, silent)
        for ask in due:
            count = self._affordable(ask)
            if ask.want.ticket not in case.queue:
                continue
            if count >= ask.want.least:
                loans.fund(ask.site, ask.want.unit * count)
                self._pass_verdict(ask, count, silent)
            elif silent:
                self._pass_verdict(ask, 0, silent)
            if not silent:
                # The others are judged once this site has confirmed that it used its grant.
                return
        case.polls.remove(poll)
        if silent:
            # The same silence ends the later polls, before they have had their time.
            case.polls.clear()

    def _pass_verdict(self, ask: _Ask, count: int, silent: tuple[str, ...]) -> None:
        verdict = Verdict(ask.want.ticket, count, silent, self._reserve, self.ledger.limit)
        self._loans.tell(ask.site).verdicts.append(verdict)
        del self.case.queue[ask.want.ticket]
