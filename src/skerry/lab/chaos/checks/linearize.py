"""Searches for an order of one VM's calls that the life cycle allows.

The search sweeps through time, and keeps every pair of a state and the set of open calls that have
taken effect. A call that ends throws out the pairs in which it has not. A change with an unknown
outcome never ends, but its chance after a 504 is over once a change that was sent later has taken
effect. A refused one is left out, so any effect of it has no explanation. A row with an age is a
read that began that much earlier.
"""

from collections.abc import Callable, Container, Iterator
from functools import partial
from typing import NamedTuple, TypeGuard

from skerry.lab.chaos.checks import lifecycle
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.lifecycle import UNBORN, State
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.history import NEVER, TIMED_OUT, Change, Row

MAX_POSSIBILITIES = 200_000
EVIDENCE_LINES = 14

Possibility = tuple[State, int]


class Holding(NamedTuple):
    """From `at` on the VM surely holds these cores, last granted no earlier than `since`."""

    at: float
    cores: int
    since: float


class _Step(NamedTuple):
    begins: float
    ends: float
    source: Change | Row | None
    # One of these two.
    write: Callable[[State], State | None] | None = None
    read: Callable[[State], bool] | None = None


class _Search:
    def __init__(self, admin_moves: bool, may_fail: Container[str]) -> None:
        self.possible: set[Possibility] = {(UNBORN, 0)}
        self._writes: dict[int, Callable[[State], State | None]] = {}
        self._reads: dict[int, Callable[[State], bool]] = {}
        # The changes that have had their 504, and for each write those that had when it began.
        self._abandoned = 0
        self._ends_chance_of: dict[int, int] = {}
        self._admin_moves, self._may_fail = admin_moves, may_fail

    def begin(self, bit: int, step: _Step) -> None:
        if read := step.read:
            self._reads[bit] = read
            self.possible = {(s, done | bit if read(s) else done) for s, done in self.possible}
            self._explore([possible for possible in self.possible if possible[1] & bit])
        elif step.write:
            self._writes[bit], self._ends_chance_of[bit] = step.write, self._abandoned
            self._explore(list(self.possible))

    def abandon(self, bit: int) -> None:
        self._abandoned |= bit

    def end(self, bit: int) -> None:
        self._writes.pop(bit, None)
        self._reads.pop(bit, None)
        self.possible = {(state, done ^ bit) for state, done in self.possible if done & bit}

    def _explore(self, waiting: list[Possibility]) -> None:
        while waiting and len(self.possible) <= MAX_POSSIBILITIES:
            for found in self._next(*waiting.pop()):
                if found not in self.possible:
                    self.possible.add(found)
                    waiting.append(found)

    def _next(self, state: State, done: int) -> Iterator[Possibility]:
        for following in lifecycle.by_itself(state, self._admin_moves):
            yield self._with_reads(following, done)
        if state.task in self._may_fail:
            yield self._with_reads(lifecycle.by_failing(state), done)
        for bit, write in self._writes.items():
            if not done & bit and (changed := write(state)):
                yield self._with_reads(changed, done | bit | self._ends_chance_of[bit])

    def _with_reads(self, state: State, done: int) -> Possibility:
        """A read changes nothing, so taking it at the first chance loses no order."""
        for bit, read in self._reads.items():
            if not done & bit and read(state):
                done |= bit
        return state, done


def linearize(
    server: Server, admin_moves: bool, findings: Findings, may_fail: Container[str] = ()
) -> list[Holding]:
    """`may_fail` has the tasks that may have met a broken host."""
    steps = list(_steps(server))
    moments = [(step.begins, False, number) for number, step in enumerate(steps)]
    moments += [(step.ends, True, n) for n, step in enumerate(steps) if step.ends != NEVER]
    abandoned = {n: step.source.answered for n, step in enumerate(steps) if _got_504(step.source)}
    moments += [(answered, True, n) for n, answered in abandoned.items()]
    first_504_at = min(abandoned.values(), default=NEVER)
    findings.counts["changes acknowledged after a 504 for their VM"] += sum(
        change.is_done and change.sent > first_504_at for change in server.changes
    )
    search, held = _Search(admin_moves, may_fail), 0
    holdings: list[Holding] = []
    findings.checked["linearizability"] += 1
    findings.checked["durability"] += sum(s.write is not None and s.ends != NEVER for s in steps)
    for at, is_end, number in sorted(moments):
        step, before = steps[number], search.possible
        if is_end and number in abandoned:
            search.abandon(1 << number)
        elif is_end:
            search.end(1 << number)
        else:
            search.begin(1 << number, step)
        if not search.possible or len(search.possible) > MAX_POSSIBILITIES:
            _report(server, steps, step, before if is_end else None, findings)
            return [*holdings, Holding(at, 0, at)]
        if (least := min(state.held_cores for state, _ in search.possible)) != held:
            is_grant = isinstance(step.source, Change) and step.source.cores == least
            holdings.append(Holding(at, least, step.begins if is_grant else server.asked_at))
            held = least
    return holdings


def _steps(server: Server) -> Iterator[_Step]:
    birth = lifecycle.born(server.launch.cores)
    yield _Step(server.asked_at, server.known_at, None, lambda s: birth if s == UNBORN else None)
    has_open_delete = False
    for change in sorted(server.changes, key=lambda change: change.sent):
        span = (change.sent, change.answered, change)
        if change.is_done:
            yield _Step(*span, write=partial(lifecycle.after, change=change))
        elif change.is_unknown and not (has_open_delete and change.action == "delete"):
            has_open_delete |= change.action == "delete" and not _got_504(change)
            yield _Step(change.sent, NEVER, change, write=partial(lifecycle.after, change=change))
        elif change.status == 404:
            yield _Step(*span, read=_is_absent)
        elif change.status == 409 and "_state" in change.message:
            yield _Step(*span, read=partial(_refuses, change))
    for row, begins, ends in server.sightings:
        read = partial(lifecycle.shows_as, row=row) if row else _is_absent
        yield _Step(begins, ends, row, read=read)


def _got_504(source: Change | Row | None) -> TypeGuard[Change]:
    return isinstance(source, Change) and source.status == TIMED_OUT


def _is_absent(state: State) -> bool:
    return not state.exists


def _refuses(change: Change, state: State) -> bool:
    return state.task == "delete" or (state.exists and not lifecycle.allows(state, change))


def _report(
    server: Server,
    steps: list[_Step],
    failed: _Step,
    before: set[Possibility] | None,
    findings: Findings,
) -> None:
    if before is None:
        return findings.violation("linearizability", f"{server.id} has too many orders to search")
    earlier = sorted((s for s in steps if s.begins <= failed.ends), key=lambda s: s.begins)
    lines = [_line(server, step) for step in earlier if step is not failed][-EVIDENCE_LINES:]
    states = sorted({tuple(filter(None, state)) for state, _ in before}, key=str)[:4]
    is_lost = failed.read is _is_absent and server.doomed_at > failed.ends
    findings.violation(
        "durability" if is_lost else "linearizability",
        f"{server.id} at site {server.site + 1}: nothing explains {_line(server, failed)}\n"
        f"it could only be {states}, after\n" + "\n".join(lines),
    )


def _line(server: Server, step: _Step) -> str:
    if isinstance(step.source, Change):
        return describe(step.source)
    if step.write:
        return describe(server.launch)
    shown = " ".join(str(field) for field in step.source[3:] if field) if step.source else "404"
    return f"{step.begins:.3f}-{step.ends:.3f} s shown as {shown}"
