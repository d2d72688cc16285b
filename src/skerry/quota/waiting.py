"""Launches that wait for rights, and the words in which they are refused."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import astuple

from skerry.mapper import Parked, replace
from skerry.models.quota import NOTHING, UNLIMITED
from skerry.models.size import Size
from skerry.quota.edges import beyond
from skerry.quota.ladder import LARGEST_BURST
from skerry.quota.notes import Verdict, Want
from skerry.quota.tree import is_pool
from skerry.runtime.errors import OverQuota, Refused, Unavailable

_UNITS = ("instances", "cores", "ram")
MAX_RUNS = 64
# The rest of a burst rides on one more ask, and a flood on a few: the gap doubles with each.
FIRST_ASK_GAP_S = 0.004
LONGEST_ASK_GAP_S = 0.064
# More than any round trip inside a region, and less than TCP takes to replace a lost packet.
POOL_PATIENCE_S = 0.1
# A ledger that changed its leader has forgotten the wants.
RESEND_S = 0.5
# Launches of one project that reach a site this close together are taken for a burst.
BURST_GAP_MS = 8
LAST_WORD_S = 0.1


@dataclass(slots=True)
class Waiter:
    want: Want
    parked: Parked
    since: float
    is_far: bool = False
    refusal: Refused | None = None
    """Its answer, unless the site has rights for it when it next runs."""

    @property
    def gives_up_at(self) -> float:
        """Before the store ends it, whose refusal could not name the cause."""
        return self.since + self.parked.patience_s - LAST_WORD_S

    def can_run(self, idle: Size) -> bool:
        return self.refusal is not None or idle.covers(self.want.size)


@dataclass(slots=True)
class Line:
    """One project's waiting launches at one site, oldest first, and whom the site is asking."""

    lender: str
    next_ticket: int
    began: float
    waiters: dict[int, Waiter] = field(default_factory=dict)
    served: Size = NOTHING
    """Since the line was last empty."""
    asks: int = 0
    asked_at: float = -math.inf
    asked_with: object = None
    """What the last ask was based on. When that changes, the lender's sums are out of date."""
    is_burst: bool = False
    asked_ahead: Size = NOTHING
    """All that the pool was asked to make room for, since the line began."""

    def turn_to(self, lender: str) -> None:
        if lender != self.lender:
            self.lender, self.asked_at, self.asked_with = lender, -math.inf, None

    def note_burst(self) -> None:
        if not self.is_burst and is_pool(self.lender):
            self.is_burst, self.asked_at = True, -math.inf

    @property
    def since(self) -> float:
        return next(iter(self.waiters.values())).since

    @property
    def is_stream(self) -> bool:
        """Whether launches keep arriving, where a burst comes all at once."""
        return self.since > self.began + POOL_PATIENCE_S

    @property
    def wants(self) -> tuple[Want, ...]:
        return _in_runs(waiter.want for waiter in self.waiters.values())

    @property
    def size(self) -> Size:
        return sum((waiter.want.size for waiter in self.waiters.values()), NOTHING)

    def in_turn(self) -> list[Waiter]:
        """The ledger grants in order of arrival. What a pool has goes furthest on the smallest."""
        return sorted(self.waiters.values(), key=lambda w: -1 if w.is_far else w.want.size.cores)

    def lacks(self, at_hand: Size) -> tuple[Want, ...]:
        """The wants in turn, less the idle rights that the site has from other lenders."""
        wants = []
        for waiter in self.in_turn():
            want = waiter.want
            wants.append(Want(want.ticket, beyond(want.size, at_hand)) if at_hand else want)
            at_hand = beyond(at_hand, want.size)
        return _in_runs(wants)

    def rest_of_burst(self) -> Size:
        """A generous guess, as what a pool lends in vain is back in seconds."""
        size, cores = self.size, 4 * LARGEST_BURST
        return Size(LARGEST_BURST, cores, cores * size.ram_mb // max(1, size.cores))

    def next_ask_at(self, basis: object) -> float:
        gap_s = min(FIRST_ASK_GAP_S * 2 ** min(self.asks - 1, 8), LONGEST_ASK_GAP_S)
        return self.asked_at + (RESEND_S if basis == self.asked_with else gap_s)


def _in_runs(wants: Iterable[Want]) -> tuple[Want, ...]:
    runs: list[tuple[Want, int]] = []
    for want in wants:
        if runs and want == replace(runs[-1][0], ticket=runs[-1][0].ticket + runs[-1][1]):
            runs[-1] = runs[-1][0], runs[-1][1] + 1
        elif len(runs) < MAX_RUNS:
            runs.append((want, 1))
        else:
            break
    return tuple(replace(want, copies=copies) for want, copies in runs)


def refusal_for(verdict: Verdict, want: Want, project_id: str) -> Refused:
    if verdict.silent:
        sites = ", ".join(verdict.silent)
        return Unavailable(
            f"Cannot check the quota of project {project_id}: the rest of it may be held by "
            f"{sites}, which cannot be reached. Nothing was done. Try again later, or raise the "
            "limit.",
            sites=list(verdict.silent),
        )
    sizes = (want.unit * want.least, verdict.free, verdict.limit)
    short = [
        (unit, f"{unit}: requested {asked}, but only {free} of {limit} are free")
        for unit, asked, free, limit in zip(_UNITS, *map(astuple, sizes), strict=True)
        if asked > free and limit < UNLIMITED
    ]
    return OverQuota(
        f"Quota exceeded for {'; '.join(text for _, text in short)}. Nothing was done. "
        "Delete or shrink a server, or ask an admin to raise the limit.",
        units=[unit for unit, _ in short],
    )


def ledger_unreachable(project_id: str, site: str, ledger: str) -> Refused:
    return Unavailable(
        f"Cannot check the quota of project {project_id}: {site} holds too few of its rights, and "
        f"its ledger in {ledger} did not answer in time. Nothing was done. Try again later.",
        sites=[ledger],
    )
