"""Bounds a tenant's use from both sides: what it surely held, and the most it can have held."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.linearize import Holding
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.history import NEVER, TIMED_OUT, Change, Launch, Limit

# How long a change of limit that got no proper answer is expected to take to land.
LANDS_WITHIN_S = 30.0


class Limits:
    def __init__(self, changes: list[Limit]) -> None:
        self._spans: list[tuple[float, float, Limit]] = []
        for change in changes:
            if change.may_act:
                is_open = change.is_unknown and change.status != TIMED_OUT
                landed = change.answered + LANDS_WITHIN_S * is_open
                later = (c.answered for c in changes if c.is_done and c.sent >= landed)
                self._spans.append((change.sent, min(later, default=NEVER), change))

    def between(self, began: float, ended: float) -> list[Limit]:
        """Those that can have been in force at some moment."""
        return [limit for first, last, limit in self._spans if first <= ended and began <= last]


def check_excess(holdings: dict[Server, list[Holding]], limits: Limits, findings: Findings) -> None:
    """When use rises, the last of the grants behind it had to fit a limit of its time."""
    moves = [
        (holding.at, holding.cores - before.cores, holding, before, server)
        for server, steps in holdings.items()
        for before, holding in zip([Holding(0, 0, 0), *steps], steps, strict=False)
    ]
    instances = cores = 0
    for _, rise, holding, before, server in sorted(moves, key=lambda move: move[:2]):
        instances += bool(holding.cores) - bool(before.cores)
        cores += rise
        if rise > 0 and (possible := limits.between(holding.since, holding.at)):
            findings.checked["quota"] += 1
            most_instances = max(limit.instances for limit in possible)
            most_cores = max(limit.cores for limit in possible)
            findings.counts["grants that filled a quota"] += cores == most_cores
            if cores > most_cores or (not before.cores and instances > most_instances):
                findings.violation(
                    "quota",
                    f"tenant {server.tenant} held {instances} VMs and {cores} cores at "
                    f"{holding.at:.3f} s, with {server.id}; its limits were at most "
                    f"{most_instances} and {most_cores}",
                )


def check_refusals(
    refused: list[Launch | Change], servers: list[Server], limits: Limits, findings: Findings
) -> None:
    """Holders are polled one by one, so all that was held at any time during the call counts."""
    rises = Total([rise for server in servers for rise in _rises(server)])
    falls = Total([(s.gone_at, 1, sum(rise[2] for rise in _rises(s))) for s in servers])
    for call in refused:
        if not (possible := limits.between(call.sent, call.answered)):
            continue
        findings.checked["over quota"] += 1
        count = call.min_count if isinstance(call, Launch) else 0
        came, went = rises.until(call.answered), falls.before(call.sent)
        instances, cores = came[0] - went[0], came[1] - went[1]
        fewest_instances = min(limit.instances for limit in possible)
        fewest_cores = min(limit.cores for limit in possible)
        asked_cores = call.cores * max(count, 1)
        if instances + count <= fewest_instances and cores + asked_cores <= fewest_cores:
            findings.violation(
                "over quota",
                f"tenant {call.tenant} held at most {instances} of {fewest_instances} VMs and "
                f"{cores} of {fewest_cores} cores, yet {describe(call)}",
            )


def _rises(server: Server) -> Iterator[tuple[float, int, int]]:
    """A VM counts at the largest size that it was ever given, until it is seen to be gone."""
    cores = server.launch.cores
    yield server.asked_at, 1, cores
    for change in sorted(server.changes, key=lambda change: change.sent):
        if change.may_act and change.cores > cores:
            yield change.sent, 0, change.cores - cores
            cores = change.cores


class Total:
    def __init__(self, steps: list[tuple[float, int, int]]) -> None:
        steps.sort()
        self._times = [step[0] for step in steps]
        instances = accumulate((step[1] for step in steps), initial=0)
        cores = accumulate((step[2] for step in steps), initial=0)
        self._totals = list(zip(instances, cores, strict=True))

    def until(self, at: float) -> tuple[int, int]:
        return self._totals[bisect_right(self._times, at)]

    def before(self, at: float) -> tuple[int, int]:
        return self._totals[bisect_left(self._times, at)]
