"""Tenants side by side in the event model, on leaders that take time and may stall."""

import math
import sys
from collections import defaultdict, deque
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from random import Random

from model import Clock, Run

from skerry.lab.bench.traces import Life
from skerry.mapper import Postponed
from skerry.models.quota import Ledger
from skerry.models.size import Size
from skerry.quota.holder import Holder
from skerry.quota.mail import MAX_UNREAD, is_skipped
from skerry.runtime.errors import OverQuota, Refused
from skerry.runtime.strain import LATE_S

SPAN_S, FILL = 5.0, -1
# It counts the interpreter's calls and returns, in C. So a step costs the same on any machine.
_count_event = lru_cache(0)(slice)


@dataclass(frozen=True)
class Pace:
    """At `cpu` 1 a step costs 0.38 ms at a site and 0.72 at a centre. A lab took 0.33 and 0.55."""

    cpu: float = 5.0
    """A step takes this many times its cost on an idle core. 0 makes steps free."""
    note_ms: float = 0.1
    """For the step itself, and for each envelope that it sends."""
    commit_ms: float = 0.15
    event_us: float = 0.25
    """For each call and each return in the step's own code."""
    slow: float = 0.05
    """The share of the groups that are slower, and stall."""
    slower: float = 2.5
    stall_s: float = 0.5
    stall_every_s: float = 15.0
    also_slow: str = ""
    """Any of the giant's `centre`, a third of its `depots`, and its `ledger`."""
    fill_s: float = 30.0
    rest_s: float = 30.0
    fill_is_free: bool = True
    pools_from_s: float = -math.inf
    """No project is pooled before this time in the load, as during an upgrade."""


class Leader:
    """Takes turns as the product does: urgent notes first, with places kept for the rest."""

    def __init__(self, clock: Clock) -> None:
        self._clock, self._turns, self._is_running = clock, 0, False
        self._urgent, self._other = deque(maxlen=MAX_UNREAD), deque(maxlen=MAX_UNREAD)
        self._wakes = {}
        self.free_at = self.stalled_until = self.busy_s = 0.0
        self.slowness = 1.0

    @property
    def unread(self) -> int:
        return len(self._urgent) + len(self._other)

    def lag_s(self) -> float:
        waited_s = self._clock.now - self._urgent[0][0] if self._urgent else 0.0
        return waited_s if waited_s > LATE_S else 0.0

    def hear(self, job, envelope, is_urgent: bool) -> None:
        (self._urgent if is_urgent else self._other).append((self._clock.now, job, envelope))
        if not self._is_running:
            self._serve()

    def wake(self, project: str, job) -> None:
        self._wakes[project] = job
        if not self._is_running:
            self._serve()

    def stall(self, seconds: float) -> None:
        self.stalled_until = self._clock.now + seconds

    def _serve(self) -> None:
        self._is_running = True
        while self._wakes or self.unread:
            if (wait_s := max(self.free_at, self.stalled_until) - self._clock.now) > 1e-9:
                return self._clock.later(wait_s, self._serve)
            now, urgent = self._clock.now, self._urgent
            while urgent and is_skipped(urgent[0][2], now - urgent[0][0], len(urgent)):
                urgent.popleft()
            self._turns += 1
            is_others_turn = self._turns % 4 == 3 and self._other
            queue = self._other if is_others_turn else self._urgent or self._other
            if self._wakes and (not queue or self._turns % 8 == 0):
                self._wakes.pop(next(iter(self._wakes)))()
            else:
                queue.popleft()[1]()
        self._is_running = False


class Leaders:
    """Of the whole fleet. Every tenant's steps queue at them."""

    def __init__(self, pace: Pace, seconds: float) -> None:
        self.pace, self.seconds, self.clock = pace, seconds, Clock()
        self.start_s = pace.fill_s + pace.rest_s
        self.of = defaultdict(partial(Leader, self.clock))

    @property
    def cpu(self) -> float:
        return 0.0 if self.pace.fill_is_free and self.clock.now < self.start_s else self.pace.cpu

    def slow_down(self, groups: list[str], also: list[str], random: Random) -> None:
        pace = self.pace
        for name in dict.fromkeys(random.sample(groups, round(pace.slow * len(groups))) + also):
            self.of[name].slowness, at_s = pace.slower, 0.0
            while (at_s := at_s + random.expovariate(1 / pace.stall_every_s)) < self.seconds:
                stall_s = pace.stall_s * random.uniform(0.2, 1.8)
                self.clock.later(at_s, partial(self.of[name].stall, stall_s))


class TimedLaunch:
    """Plays the store's part for one launch, and notes its wait for rights."""

    patience_s = 7.7

    def __init__(self, run: "TimedRun", vm: Life, span: int) -> None:
        self.run, self.vm, self.span = run, vm, span
        self.site, self.size = run.fleet.sites[vm.site], Size(1, vm.cores, vm.ram_mb)
        self.done, self.since = False, None

    def retry(self, _instead_of_turn=None) -> None:
        run, stalled_until = self.run, self.run.leaders.of[self.site].stalled_until
        if self.since is None and run.now < stalled_until:
            return run.later(stalled_until - run.now + 1e-6, self.retry)
        try:
            run.party(self.site).spend(run.store(self.site), run.project, self.size, 1, 1)
        except Postponed as postponed:
            self.since = run.now if self.since is None else self.since
            return postponed.hold(self)
        except Refused as refusal:
            self.done = True
            if isinstance(refusal, OverQuota) and not run.has_room:
                run.refusals[self.span].append(run.now - self.since)
            else:
                run.waits[self.span].append(math.inf)
            if self.span == FILL and run.has_room:
                run.later(0.5, TimedLaunch(run, self.vm, FILL).retry)
            return
        self.done = True
        run.waits[self.span].append(0.0 if self.since is None else run.now - self.since)
        run.used += self.size
        assert run.limit.covers(run.used), "the quota was exceeded"
        if self.vm.dies_s < run.seconds:
            run.later(max(0.001, run.leaders.start_s + self.vm.dies_s - run.now), self._delete)

    def _delete(self) -> None:
        self.run.used -= self.size
        self.run.party(self.site).release(self.run.store(self.site), self.run.project, self.size)


class TimedRun(Run):
    def __init__(self, fleet, policy, trace, seed: int, leaders: Leaders, has_room: bool) -> None:
        super().__init__(fleet, policy, trace, seed, leaders.seconds, leaders.clock)
        self.leaders, self.has_room = leaders, has_room
        # By span. A launch that got 503, or 403 although there was room, waited for ever.
        self.waits, self.refusals = defaultdict(list), defaultdict(list)

    @property
    def ledger(self) -> Ledger:
        return self.store(self._ledger).get(Ledger, self.project)

    def schedule(self) -> None:
        trace, limit, leaders = self._trace, self.limit, self.leaders
        self.store(self._ledger).put(Ledger(project_id=self.project, limit=limit, enforced=limit))
        for n, vm in enumerate(self._random.sample(trace.prefill, len(trace.prefill))):
            at_s = leaders.pace.fill_s * n / len(trace.prefill)
            self.later(at_s, TimedLaunch(self, vm, FILL).retry)
        for vm in (vm for vm in trace.launches if vm.born_s < self.seconds):
            launch = TimedLaunch(self, vm, int(vm.born_s / SPAN_S))
            self.later(leaders.start_s + vm.born_s, launch.retry)

    def party(self, name: str):
        if name not in self.parties and isinstance(party := super().party(name), Holder):
            lag_s = self.leaders.of[name].lag_s
            party._site = replace(party._site, lag_s=lag_s, may_pool=self._may_pool)
        return self.parties[name]

    def _may_pool(self) -> bool:
        return self.now >= self.leaders.start_s + self.leaders.pace.pools_from_s

    def _receive(self, name: str, sender: str, envelope, is_urgent: bool) -> None:
        job = partial(super()._receive, name, sender, envelope, is_urgent)
        self.leaders.of[name].hear(job, envelope, is_urgent)

    def _wake(self, name: str) -> None:
        self.leaders.of[name].wake(self.project, partial(super()._wake, name))

    def _work(self, name: str, work, step) -> float:
        leader, pace, cpu = self.leaders.of[name], self.leaders.pace, self.leaders.cpu
        _count_event.cache_clear()
        sys.setprofile(_count_event if cpu else None)
        work(step)
        sys.setprofile(None)
        took_ms = _count_event.cache_info().misses * pace.event_us / 1000
        took_ms += pace.note_ms * (1 + len(step.mail))
        took_ms += pace.commit_ms * (step.tx.has_written or step.must_commit)
        took_s = took_ms / 1000 * leader.slowness * cpu
        leader.busy_s += took_s
        leader.free_at = max(self.now, leader.free_at) + took_s
        return leader.free_at - self.now
