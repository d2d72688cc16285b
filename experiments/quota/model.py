"""An event model of one tenant on the whole fleet, around the real ledger, pool and holder.

Projects share nothing but CPU, which the model takes to be free, so each runs on its own. Stores
are dictionaries with a commit time, and links have the lab's round trips. A lost packet costs what
it costs a quiet TCP connection: one retransmission timeout. Resizes are left out.
"""

import heapq
import itertools
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from random import Random
from types import SimpleNamespace

from skerry.lab.bench.workload import RAM_MB_PER_CORE, Tenant, Workload
from skerry.lab.geography import region_centres, round_trip_ms, site_position
from skerry.mapper import Postponed
from skerry.models.quota import Ledger, Loan
from skerry.models.size import Size
from skerry.net.topology import Group, Topology, group_of
from skerry.node.install.inventory import Site
from skerry.node.install.new_groups import most_central
from skerry.quota import rights as held
from skerry.quota.courier import BACKGROUND_DELAY_S
from skerry.quota.holder import Holder
from skerry.quota.ledger import Ledgers
from skerry.quota.notes import Notice, is_plain_ask, is_urgent
from skerry.quota.policy import Policy
from skerry.quota.pool import Pools
from skerry.quota.step import Step
from skerry.quota.tree import Tree, is_pool
from skerry.runtime.errors import OverQuota, Refused

PROJECT = "p"
SITES_PER_REGION = 20
SITE_COMMIT_S = 0.001
LOSS = 0.01
RTO_FLOOR_S = 0.2
# As in a run of `skerry bench`.
FILL_S, WARMUP_S = 30.0, 40.0
# The launches of a burst are separate requests, which a site takes in turn.
BURST_GAP_S = 0.0005
# Leaves the launch itself 8 ms of the 50 that it may take.
SLOW_S = 0.042


class Geography:
    def __init__(self, site_count: int, seed: int, region_count: int = 0) -> None:
        self.sites = [f"site-{n + 1:03}" for n in range(site_count)]
        centres = region_centres(seed, region_count or max(1, round(site_count / SITES_PER_REGION)))
        self.regions = [f"region-{n + 1:02}" for n in range(len(centres))]
        groups, self.commit_s = [], {}
        for number, (region, centre) in enumerate(zip(self.regions, centres, strict=True)):
            places = [
                Site(name, region, site_position(seed, name, centre))
                for n, name in enumerate(self.sites)
                if n * len(centres) // site_count == number
            ]
            hub = most_central(places)
            sites = [
                Group(site.name, "site", len(groups) + n, region, (), position=site.position)
                for n, site in enumerate(sorted(places, key=lambda site: site is not hub))
            ]
            leader, *others = (site.position for site in places[-5:])
            to_followers = sorted(round_trip_ms(leader, other) for other in others)
            self.commit_s[region] = to_followers[len(others) // 2 - 1] / 1000 + SITE_COMMIT_S
            groups += [*sites, Group(region, "region", number, region, (), True, leader)]
        self.groups = groups
        self._by_name = {group.name: group for group in groups}

    def tree(self, ledger: str) -> Tree:
        return Tree(Topology(self.groups), lambda _: ledger)

    def is_direct(self, a: Group, b: Group) -> bool:
        return a.region == b.region

    def hops_s(self, origin: str, destination: str) -> list[float]:
        """The round trip of each link on the courier's path."""
        a, b = self._by_name[origin], self._by_name[destination]
        if a is b:
            return []
        relay = self._by_name[a.region if a.kind == "site" else b.region]
        path = [a, b] if self.is_direct(a, b) else [a, relay, b]
        return [round_trip_ms(x.position, y.position) / 1000 for x, y in itertools.pairwise(path)]


class Books:
    restored_at = 0

    def __init__(self, clock: "Run") -> None:
        self._clock, self._rows, self._loans = clock, {}, {}
        self.revision = 1

    @property
    def now_ms(self) -> int:
        return int(self._clock.now * 1000)

    def get(self, kind, *key):
        return self._loans.get(key[1]) if kind is Loan else self._rows.get(kind)

    def put(self, record):
        if type(record) is Loan:
            self._loans[record.holder] = record
        else:
            self._rows[type(record)] = record
        return record

    def loans(self, _project_id):
        return self._loans.values()


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    waits_s: list[float] = field(default_factory=list)


class _Launch:
    """Plays the store's part for one launch: runs it, parks it and runs it again."""

    __slots__ = ("at", "done", "has_waited", "life_s", "run", "site", "size")
    patience_s = 7.7

    def __init__(self, run: "Run", site: str, cores: int, life_s: float | None, due: float) -> None:
        self.run, self.site, self.life_s, self.has_waited = run, site, life_s, False
        self.size, self.at, self.done = Size(1, cores, cores * RAM_MB_PER_CORE), due, False

    def retry(self) -> None:
        run, holder = self.run, self.run.party(self.site)
        try:
            holder.spend(run.books(self.site), PROJECT, self.size, 1, 1)
        except Postponed as postponed:
            self.has_waited = True
            return postponed.hold(self)
        except Refused as refusal:
            run.counts["refused" if isinstance(refusal, OverQuota) else "unavailable"] += 1
        else:
            run.used += self.size
            assert run.limit.covers(run.used), "the quota was exceeded"
            if self.life_s is not None:
                run.later(self.life_s, partial(run.delete, self.site, self.size))
        self.done = True
        if self.has_waited and self.life_s is not None:
            run.waits_s.append(run.now - self.at)


class Run:
    def __init__(self, geography: Geography, policy: Policy, tenant: Tenant, seed: int) -> None:
        self._geography, self._policy, self._tenant = geography, policy, tenant
        self._random = Random(f"{seed} {tenant.number}")
        self._ledger = self._random.choice(geography.regions)
        self._tree = geography.tree(self._ledger)
        self._events, self._order = [], itertools.count()
        self._parties, self._books, self._timers = {}, {}, {}
        self.now, self.used, self.counts, self.waits_s = 0.0, Size(), Counter(), []
        cores = tenant.cores_limit
        self.limit = Size(tenant.instances_limit, cores, cores * RAM_MB_PER_CORE)
        clock = SimpleNamespace(monotonic=lambda: self.now)
        self._runtime = SimpleNamespace(counts=self.counts, random=self._random, clock=clock)

    def measure(self, workload: Workload, duration_s: float) -> Tally:
        """Set the limits, launch the base, and then hold the load."""
        # Apart from the network's randomness, so that every policy meets the same launches.
        sites, random = self._geography.sites, Random(self._random.random())
        ledger = Ledger(project_id=PROJECT, limit=self.limit, enforced=self.limit)
        self.books(self._ledger).put(ledger)
        self._wake(self._ledger)
        base = [(random.uniform(5, FILL_S), site, cores) for site, cores in self._tenant.base]
        for at, site, cores in sorted(base):
            self._run_until(at)
            _Launch(self, sites[site], cores, None, at).retry()
        self._run_until(FILL_S + 2)
        filling = {f"fill_{name}": count for name, count in self.counts.items()}
        self._hold(workload, random, WARMUP_S)
        self.counts.clear()
        self.waits_s.clear()
        self._hold(workload, random, duration_s)
        self._run_until(self.now + 8)
        self.counts["slow"] = sum(wait_s > SLOW_S for wait_s in self.waits_s)
        return Tally(self.counts + Counter(filling), self.waits_s)

    def _hold(self, workload: Workload, random: Random, duration_s: float) -> None:
        start, sites = self.now, self._geography.sites
        for launch in workload.launches([self._tenant], random):
            if launch.at_s > duration_s:
                break
            self._run_until(max(start + launch.at_s, self.now + BURST_GAP_S))
            self._note_what_a_cut_would_refuse(sites[launch.site], launch.cores)
            due = start + launch.at_s
            _Launch(self, sites[launch.site], launch.cores, launch.life_s, due).retry()
        self._run_until(max(start + duration_s, self.now))

    def _note_what_a_cut_would_refuse(self, site: str, cores: int) -> None:
        """Whether the site, cut off right now, could take four such launches in a row."""
        idle = held.idle(held.read_rights(self.books(site), PROJECT), 0)
        self.counts["cut_fits"] += idle.covers(Size(1, cores, cores * RAM_MB_PER_CORE) * 4)

    def books(self, party: str) -> Books:
        group = group_of(party)
        return self._books.get(group) or self._books.setdefault(group, Books(self))

    def party(self, name: str):
        if name not in self._parties:
            tree, policy = self._tree, self._policy
            if name == self._ledger:
                self._parties[name] = Ledgers(name, tree, policy)
            elif is_pool(name):
                self._parties[name] = Pools(name, tree, policy)
            else:
                wake_at = partial(self._wake_at, name)
                self._parties[name] = Holder(name, tree, policy, self._runtime, wake_at)
        return self._parties[name]

    def later(self, delay_s: float, action) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action))

    def delete(self, site: str, size: Size) -> None:
        self.used -= size
        self.party(site).release(self.books(site), PROJECT, size)

    def _run_until(self, at: float) -> None:
        while self._events and self._events[0][0] <= at:
            self.now, _, action = heapq.heappop(self._events)
            action()
        self.now = at

    def _wake(self, name: str) -> None:
        self._step(name, lambda step: self.party(name).wake(step, PROJECT))

    def _wake_at(self, name: str, _project_id: str, at: float | None) -> None:
        if at is not None and at <= self.now:
            return self.later(0, partial(self._wake, name))
        if at is not None and at != self._timers.get(name):
            self.later(at - self.now + 0.001, partial(self._ring, name, at))
        self._timers[name] = at

    def _ring(self, name: str, at: float) -> None:
        if self._timers.get(name) == at:
            self._wake(name)

    def _receive(self, note) -> None:
        self._step(note.receiver, lambda step: self.party(note.receiver).receive(step, note))

    def _step(self, name: str, work) -> None:
        step = Step(self.books(name), self.now)
        work(step)
        self.counts["ledger_steps" if name == self._ledger else "site_steps"] += 1
        for (party, project_id), at in step.wakes.items():
            self._wake_at(party, project_id, at)
        for note in step.notes:
            self._send(note)
        for idle in step.resumes.values():
            self.party(name).resume(PROJECT, idle)
            self._wake(name)

    def _send(self, note) -> None:
        origin = group_of(note.sender)
        delay_s = self._geography.commit_s.get(origin, SITE_COMMIT_S)
        delay_s = 0 if is_plain_ask(note) and is_pool(note.receiver) else delay_s
        delay_s += 0 if is_urgent(note) else BACKGROUND_DELAY_S
        is_copied = is_pool(note.receiver) and is_plain_ask(note)
        is_copied |= is_pool(note.sender) and isinstance(note, Notice) and note.is_awaited
        # A packet is missed if the other connection loses either its ask or its answer.
        loss = 2 * LOSS**2 if is_copied else LOSS
        for round_trip_s in self._geography.hops_s(origin, group_of(note.receiver)):
            delay_s += round_trip_s / 2
            while self._random.random() < loss:
                delay_s += RTO_FLOOR_S + round_trip_s
        self.counts["notes"] += 1
        self.later(delay_s, partial(self._receive, note))
