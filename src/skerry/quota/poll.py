"""A lender's recall of every idle right.

Once nobody is pending and nobody was silent, each holder has given back all that it was not using,
at some moment after the poll began and after its last grant. Only that justifies a 403.
"""

import math

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.net.topology import group_of
from skerry.quota.notes import Notice, Report

# A holder that changed its leader may have forgotten the recall.
RESEND_S = 1.0
SLOW_S = 3.0
MAX_NAMED = 20


class Poll:
    def __init__(self, now: float, patience_s: float, is_raid: bool = False) -> None:
        self.is_raid = is_raid
        """It asks only a few rich holders, so it can find rights but prove nothing."""
        self.began, self._patience_s = now, patience_s
        self.tickets: frozenset[int] = frozenset()
        """The launches that were waiting when it began. It justifies a 403 for no other."""
        self.lost_pools: list[str] = []
        """Retired pools, to be written off once it has heard what their sites owe."""
        # For each holder, since when it is awaited, and the first stamp that counts as an answer.
        self._pending: dict[str, tuple[float, int | None]] = {}
        self._unanswered: set[str] = set()
        self._silent: dict[str, None] = {}
        self.answers: dict[str, Report] = {}
        self.missing: list[str] = []
        """The holders that were given up on, or could not answer in full."""
        self.due = now + min(RESEND_S, patience_s)

    @property
    def is_over(self) -> bool:
        return not self._pending

    @property
    def is_half_done(self) -> bool:
        return len(self.answers) >= len(self._pending)

    @property
    def awaiting_since(self) -> float:
        """When it began to wait for the slowest of those that have not answered."""
        return min((since for since, _ in self._pending.values()), default=math.inf)

    @property
    def silent(self) -> tuple[str, ...]:
        return tuple(sorted(self._silent)[:MAX_NAMED])

    def repaid(self, site: str, lender: str) -> Size:
        """All that the site had returned to a lender, as far as its answer says."""
        return self.answers[site].repaid.get(lender, NOTHING) if site in self.answers else NOTHING

    def awaits(self, holder: str) -> bool:
        return holder in self._pending

    def has_recalled(self, holder: str) -> bool:
        """Whether a recall has gone to this holder, and is still unanswered."""
        return holder in self._unanswered

    def expect(self, holder: str, now: float) -> None:
        """Wait for an answer to the next notice to this holder, whatever it answered before."""
        self._pending[holder] = now, None

    def recalled(self, holder: str, stamp: int) -> None:
        self._unanswered.add(holder)
        since, first = self._pending[holder]
        if first is None:
            self._pending[holder] = since, stamp

    def hear(self, report: Report) -> None:
        if self._is_current(report.sender, report.answers):
            del self._pending[report.sender]
            self._unanswered.discard(report.sender)
            self.answers[report.sender] = report
            if report.silent:
                self._silent.update(dict.fromkeys(report.silent))
                self.missing.append(report.sender)

    def undelivered(self, notice: Notice) -> None:
        if self._is_current(notice.receiver, notice.edge.stamp):
            self._give_up_on(notice.receiver)

    def to_remind(self, now: float) -> list[str]:
        """Give up on those that are overdue, and return the others if it is time to ask again."""
        if now < self.due:
            return []
        for holder, (since, _) in list(self._pending.items()):
            if now >= since + self._patience_s:
                self._give_up_on(holder)
        overdue = (since + self._patience_s for since, _ in self._pending.values())
        self.due = min([now + RESEND_S, *overdue])
        return list(self._pending)

    def _is_current(self, holder: str, stamp: int) -> bool:
        _, first = self._pending.get(holder, (0.0, None))
        return first is not None and stamp >= first

    def _give_up_on(self, holder: str) -> None:
        del self._pending[holder]
        self._unanswered.discard(holder)
        self._silent[group_of(holder)] = None
        self.missing.append(holder)
