"""An event model of one tenant on the whole fleet, around the real ledger, holders and centre.

Stores are dictionaries, and `fleet.py` says how long their commits and their notes take. Here a
step takes no time, and a project runs on its own. `leaders.py` puts many on leaders that take time.
"""

import heapq
import itertools
import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random
from types import SimpleNamespace

from fleet import SITE_COMMIT_S, Fleet

from skerry.lab.bench.traces import Life, Trace
from skerry.mapper import Postponed
from skerry.models.directory import Project
from skerry.models.quota import Ledger
from skerry.models.size import Size
from skerry.quota.holder import Holder
from skerry.quota.idle.announcer import LEAST_PAUSE_S, Announcer
from skerry.quota.idle.map import IdleMap
from skerry.quota.ledger import Ledgers
from skerry.quota.policy import Policy
from skerry.quota.rights import read_rights
from skerry.quota.step import Site, Step
from skerry.quota.warnings import Sign
from skerry.runtime.errors import OverQuota, Refused
from skerry.runtime.strain import Strain

# The servers that already run are launched over this time, which ends before the load begins.
FILL_S, START_S = 15.0, 20.0
# The launches of a burst are separate requests, which even a free leader takes in turn.
BURST_GAP_S = 0.0005
SLOW_S = 0.045


class Rows(list):
    """As much of a query as the protocol uses."""

    def where(self, project_id, era__lt=None):
        return self if era__lt is None else Rows(row for row in self if row.era < era__lt)

    def keep(self, test):
        return Rows(filter(test, self))

    def first(self):
        return self[0] if self else None

    def all(self):
        return self


class Store:
    """Plays a group's transactions."""

    restored_at = 0

    def __init__(self, run: "Run") -> None:
        self._run, self._tables = run, defaultdict(dict)
        self.revision, self.has_written = 1, False

    @property
    def now_ms(self) -> int:
        return int(self._run.now * 1000)

    def get(self, kind, *key):
        return self._tables[kind].get(key)

    def row(self, kind, *_key):
        return b"exists" if kind is Project else None

    def query(self, kind):
        return Rows(self._tables[kind].values())

    def put(self, record):
        self._tables[type(record)][record.schema.primary.values(record)] = record
        self.has_written = True
        return record

    def delete(self, record):
        self._tables[type(record)].pop(record.schema.primary.values(record), None)
        self.has_written = True


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    waits_s: list[float] = field(default_factory=list)
    """Of the launches that waited, for rights or for the leader. A 503 waited for ever."""
    refusals_s: list[float] = field(default_factory=list)
    causes: Counter = field(default_factory=Counter)
    longest_step_s: float = 0.0

    def add(self, other: "Tally") -> None:
        self.counts += other.counts
        self.causes += other.causes
        self.longest_step_s = max(self.longest_step_s, other.longest_step_s)
        self.waits_s += other.waits_s
        self.refusals_s += other.refusals_s


class Launch:
    """Plays the store's part for one launch: runs it, parks it and runs it again."""

    patience_s = 7.7

    def __init__(self, run: "Run", vm: Life, due: float, is_counted: bool) -> None:
        self.run, self.vm, self.due, self.is_counted = run, vm, due, is_counted
        self.site, self.size = run.fleet.sites[vm.site], Size(1, vm.cores, vm.ram_mb)
        self.done = self.has_waited = False
        self.cause = None

    def retry(self, instead_of_turn: Refused | None = None) -> None:
        run, tally = self.run, self.run.tally if self.is_counted else Tally()
        try:
            run.party(self.site).spend(run.store(self.site), run.project, self.size, 1, 1)
        except Postponed as postponed:
            if run.explain and self.is_counted and not self.has_waited:
                self.cause = run.explain(run, self)
            self.has_waited = True
            return postponed.hold(self)
        except OverQuota:
            tally.refusals_s.append(run.now - self.due)
        except Refused:
            tally.counts["launches"] += 1
            tally.counts["unavailable"] += 1
            tally.counts["misses"] += 1
            tally.waits_s.append(math.inf)
        else:
            tally.counts["launches"] += 1
            tally.counts["misses"] += self.has_waited
            wait_s = run.occupy_leader(self.site) - self.due - run.fleet.costs.leader_ms / 1000
            if self.has_waited or (run.fleet.costs.leader_ms and wait_s > 1e-6):
                tally.waits_s.append(wait_s)
                if self.cause and wait_s > SLOW_S:
                    tally.causes[self.cause] += 1
            run.used += self.size
            assert run.limit.covers(run.used), "the quota was exceeded"
            if self.vm.dies_s < run.seconds:
                run.later(max(0.001, START_S + self.vm.dies_s - run.now), self.delete)
        self.done = True

    def delete(self) -> None:
        self.run.used -= self.size
        self.run.party(self.site).release(self.run.store(self.site), self.run.project, self.size)


class Herald:
    """Plays a site's gossip. All sites read one map, which hears each bulletin equally late."""

    def __init__(self, run: "Run", site: str) -> None:
        self._run, self._is_due = run, False
        self._announcer = Announcer(run.fleet.numbers[site], IdleMap(), run.policy.map_step)

    def announce(self, project: str, spare: Size) -> None:
        self._announcer.note(project, spare)
        if self._announcer.due and not self._is_due:
            self._is_due = True
            self._run.later(LEAST_PAUSE_S, self._send)

    def _send(self) -> None:
        run, self._is_due = self._run, False
        if changes := len(self._announcer.due):
            run.counts["map_changes"] += changes
            bulletin = self._announcer.bulletin(run.now)
            run.later(run.fleet.costs.map_delay_s, partial(run.idle_map.hear, bulletin))


class Clock:
    def __init__(self) -> None:
        self.now, self._events, self._order = 0.0, [], itertools.count()

    def later(self, delay_s: float, action) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action))

    def run_until(self, at: float) -> None:
        while self._events and self._events[0][0] <= at:
            self.now, _, action = heapq.heappop(self._events)
            action()
        self.now = at


class Run:
    def __init__(
        self,
        fleet: Fleet,
        policy: Policy,
        trace: Trace,
        seed: int,
        seconds: float,
        clock: Clock | None = None,
    ):
        self.fleet, self.policy, self._trace, self.seconds = fleet, policy, trace, seconds
        self.project = f"project-{trace.number}"
        self._random = Random(f"{seed} {trace.number}")
        self._ledger = self._random.choice(fleet.regions)
        self.atlas = fleet.atlas_of(self._ledger)
        self._clock = clock = clock or Clock()
        self.later, self._run_until = clock.later, clock.run_until
        self.parties, self._stores, self._timers = {}, {}, {}
        self.used, self.limit, self.tally = Size(), Size(*trace.limits), Tally()
        self.counts, self.launched_at, self.explain = Counter(), {}, None
        self.idle_map = IdleMap()
        self._leader_free_at = defaultdict(float)
        self._runtime = SimpleNamespace(
            counts=self.counts,
            random=self._random,
            clock=SimpleNamespace(monotonic=lambda: self.now),
            report_bug=_fail,
            strain=Strain(),
        )

    @property
    def now(self) -> float:
        return self._clock.now

    def measure(self, warm_up_s: float) -> Tally:
        trace, limit = self._trace, self.limit
        self.store(self._ledger).put(Ledger(project_id=self.project, limit=limit, enforced=limit))
        for n, vm in enumerate(self._random.sample(trace.prefill, len(trace.prefill))):
            self._run_until(FILL_S * n / len(trace.prefill))
            Launch(self, vm, self.now, is_counted=False).retry()
            self.launched_at[self.fleet.sites[vm.site]] = self.now
        self._run_until(START_S)
        self.tally.counts["fill_launches"] = len(trace.prefill)
        for name in ("quota_waits", "notes"):
            self.tally.counts["fill_" + name] = self.counts[name]
        self.later(START_S + warm_up_s - self.now, self.counts.clear)
        for vm in trace.launches:
            due, is_counted = START_S + vm.born_s, vm.born_s >= warm_up_s
            launch = Launch(self, vm, due, is_counted)
            if self.fleet.costs.leader_ms:
                self._run_until(max(due, self.now, self._leader_free_at[launch.site]))
                self.occupy_leader(launch.site)
            else:
                self._run_until(max(due, self.now + BURST_GAP_S))
            # Whether the site, cut off right now, could take four such launches in a row.
            idle = read_rights(self.store(launch.site), self.project).idle
            self.counts["cut_fits"] += idle.covers(launch.size * 4)
            launch.retry()
            self.launched_at[launch.site] = self.now
        self._run_until(max(self.now, START_S + self.seconds) + 8)
        self.tally.counts += self.counts
        if len({vm.site for vm in trace.prefill + trace.launches}) == 1:
            self.tally.counts["one_site_launches"] = self.tally.counts["launches"]
            self.tally.counts["one_site_waits"] = sum(s > 0.05 for s in self.tally.waits_s)
        return self.tally

    def add_warnings(self, ahead_s: float, poll_s: float) -> None:
        """One before each burst or lone launch, and false ones just like it from two dashboards.

        They poll at one of the project's sites, and at any site.
        """
        trace, chance = self._trace, Random(self._trace.number)
        firsts = {vm.burst if vm.burst.size > 1 else vm: vm for vm in reversed(trace.launches)}
        warnings = [(vm.born_s - ahead_s, vm.site) for vm in firsts.values() if ahead_s]
        sites = [*(vm.site for vm in trace.prefill[:1]), chance.randrange(len(self.fleet.sites))]
        for poll in range(int(self.seconds / poll_s)) if poll_s else ():
            warnings += [((poll + chance.random()) * poll_s, site) for site in sites]
        for at_s, site in warnings:
            self.later(START_S + at_s, partial(self._warn, self.fleet.sites[site]))

    def _warn(self, name: str) -> None:
        holder = self.party(name)
        self._step(name, lambda step: holder.expect_launch(step, self.project, Sign.IMAGE))

    def occupy_leader(self, site: str) -> float:
        """With one half of a launch. Returns when that is done."""
        begins_at = max(self.now, self._leader_free_at[site])
        self._leader_free_at[site] = begins_at + self.fleet.costs.leader_ms / 2000
        return self._leader_free_at[site]

    def store(self, group: str) -> Store:
        return self._stores.get(group) or self._stores.setdefault(group, Store(self))

    def party(self, name: str):
        if name not in self.parties:
            site = Site(name, self.atlas, self.policy, self._runtime, lambda: True)
            announce = Herald(self, name).announce
            site = replace(site, may_pool=lambda: True, idle_map=self.idle_map, announce=announce)
            holder = Holder(site, lambda _, at: self._wake_by(name, at))
            self.parties[name] = Ledgers(name, self.atlas) if name == self._ledger else holder
        return self.parties[name]

    def memory(self, site: str):
        return self.party(site)._memory_of(self.project)

    def _wake_by(self, name: str, at: float) -> None:
        if at < self._timers.get(name, math.inf):
            self._timers[name] = at
            self.later(
                0 if at <= self.now else at - self.now + 0.001, partial(self._ring, name, at)
            )

    def _ring(self, name: str, at: float) -> None:
        if self._timers.get(name) == at:
            del self._timers[name]
            self._wake(name)

    def _wake(self, name: str) -> None:
        self._step(name, lambda step: self.party(name).wake(step, self.project))

    def _receive(self, name: str, sender: str, envelope, is_urgent: bool) -> None:
        self._step(name, lambda step: self.party(name).receive(step, sender, envelope))

    def _step(self, name: str, work) -> None:
        store = self.store(name)
        store.revision, store.has_written = store.revision + 1, False
        step = Step(store, self.now)
        took_s = self._work(name, work, step)
        is_committed = store.has_written or step.must_commit
        self.counts["steps"] += 1
        self.counts["commits"] += is_committed
        for at in step.wakes.values():
            if at != self._timers.get(name):
                self._timers.pop(name, None)
                self._wake_by(name, math.inf if at is None else at)
        commit_s = took_s + self.fleet.commit_s.get(name, SITE_COMMIT_S) * is_committed
        commit_s += self.fleet.deposit_s.get(name, 0.0) * store.has_written
        for receiver, envelope, is_urgent in step.mail:
            self._send(name, receiver, envelope, is_urgent, commit_s)
        for idle in step.resumes.values():
            self.party(name).resume(self.project, idle)
            Run._wake(self, name)

    def _work(self, name: str, work, step: Step) -> float:
        """Returns how long it took the leader."""
        began = time.thread_time()
        work(step)
        self.tally.longest_step_s = max(self.tally.longest_step_s, time.thread_time() - began)
        return 0.0

    def _send(self, sender: str, receiver: str, envelope, is_urgent: bool, delay_s: float) -> None:
        way = self.fleet.way(sender, receiver)
        delay_s += self.fleet.transit_s(way, is_urgent, self._random.random)
        self.counts["relayed_notes"] += is_urgent and len(way) > 2
        self.counts["notes"] += 1
        self.counts["at " + sender] += 1
        self.counts["at " + receiver] += 1
        self.counts["urgent_notes"] += is_urgent
        self.counts[
            "notes " + "+".join(dict.fromkeys(type(n).__name__ for n in envelope.notes))
        ] += 1
        self.later(delay_s, partial(self._receive, receiver, sender, envelope, is_urgent))


def _fail(error: BaseException, _doing: str) -> None:
    raise error
