"""Launches that wait for rights, and the words in which they are refused."""

import math
from dataclasses import dataclass, field

from msgspec.structs import astuple

from skerry.mapper import Parked, replace
from skerry.models.quota import NOTHING, UNLIMITED
from skerry.models.size import Size
from skerry.quota.notes import Verdict, Want
from skerry.runtime.errors import OverQuota, Refused, Unavailable

_UNITS = ("instances", "cores", "ram")
MAX_RUNS = 64
# The rest of a burst rides on one more ask, and a flood on a few: the gap doubles with each.
FIRST_ASK_GAP_S = 0.004
LONGEST_ASK_GAP_S = 0.064
# More than any round trip inside a region, and less than TCP takes to replace a lost packet.
POOL_PATIENCE_S = 0.1
# A ledger that changed its leader has forgotten the wants.
RESEND_S = 1.0
# A latecomer's second poll fits in this, and it leaves a forwarded request time to be answered.
GIVE_UP_S = 6.5


@dataclass(slots=True)
class Waiter:
    want: Want
    parked: Parked
    since: float
    is_far: bool = False
    refusal: Refused | None = None
    """Its answer, unless the site has rights for it when it next runs."""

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

    def turn_to(self, lender: str) -> None:
        if lender != self.lender:
            self.lender, self.asked_at, self.asked_with = lender, -math.inf, None

    @property
    def since(self) -> float:
        return next(iter(self.waiters.values())).since

    @property
    def is_stream(self) -> bool:
        """Whether launches keep arriving, where a burst comes all at once."""
        return self.since > self.began + POOL_PATIENCE_S

    @property
    def wants(self) -> tuple[Want, ...]:
        runs: list[tuple[Want, int]] = []
        for want in (waiter.want for waiter in self.waiters.values()):
            if runs and want == replace(runs[-1][0], ticket=runs[-1][0].ticket + runs[-1][1]):
                runs[-1] = runs[-1][0], runs[-1][1] + 1
            elif len(runs) < MAX_RUNS:
                runs.append((want, 1))
            else:
                break
        return tuple(replace(want, copies=copies) for want, copies in runs)

    def next_ask_at(self, basis: object) -> float:
        gap_s = min(FIRST_ASK_GAP_S * 2 ** min(self.asks - 1, 8), LONGEST_ASK_GAP_S)
        return self.asked_at + (RESEND_S if basis == self.asked_with else gap_s)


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
        f"its ledger in {ledger} cannot be reached. Nothing was done. Try again later.",
        sites=[ledger],
    )
