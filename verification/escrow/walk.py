"""A random walk over whole holders, centres and ledgers, at sizes that no search can reach.

A storm loses, repeats and delays notes, cuts groups off and changes their leaders, while an
operator changes limits and reserves, deletes the project, restores its region, and adds, restores
and retires sites. Then it stops. The fleet must fall silent, let one site use all of the limit, and
keep no row once the project is deleted. In a pooled walk, so little load pools the project that it
begins and ceases to be pooled in the storm.
"""

import dataclasses
import heapq
import itertools
import math
from functools import partial
from random import Random

from msgspec.structs import astuple

from skerry.mapper import Postponed, replace
from skerry.models.quota import NOTHING, Ledger, RetiredSites
from skerry.models.size import Size
from skerry.quota.holder import Holder
from skerry.quota.ledger import Books, Ledgers, read_ledger
from skerry.quota.notes import Appoint, Envelope, Recount
from skerry.quota.policy import Policy
from skerry.quota.rights import read_rights
from skerry.quota.step import Site, Step
from skerry.runtime.errors import OverQuota, Refused
from verification.escrow import stage
from verification.escrow.stage import (
    ENDLESS,
    FALSE,
    LEDGER,
    LOST,
    MADE,
    OVERSPENT,
    PROJECT,
    TAKEN,
    Broken,
)

SIZES = (Size(1, 1, 1), Size(1, 2, 1), Size(1, 4, 8), Size(0, 1, 2))
ACTS = 400
# Longer than a note is delayed, and then than a ledger takes to remind a site.
CALM_S = 100.0
MOST_RESTORING_S = 3.0
MOST_STEPS = 300_000


class Node:
    """A group, as its leader of the moment."""

    def __init__(self, walk, name, topology):
        self.walk, self.name, self.topology, self.store = walk, name, topology, stage.Store()
        self.atlas = stage.atlas_of(topology, lambda other: walk.is_cut(name, other))
        self.servers, self.hidden, self.phantoms, self.knows_its_use = [], [], [], True
        self.backups = [((), [], None)]
        self.elect()

    def elect(self):
        walk, self._timer = self.walk, math.inf
        walk.launches = [launch for launch in walk.launches if launch.node is not self]
        site = Site(self.name, self.atlas, walk.policy, walk.runtime, lambda: self.knows_its_use)
        site = dataclasses.replace(site, may_pool=lambda: walk.is_pooled, lag_s=self._lag_s)
        holder = Holder(site, lambda _, at: self.wake_by(at), lambda _, launch: launch.end())
        self.party = Ledgers(LEDGER, self.atlas) if self.name == LEDGER else holder
        self.wake_by(walk.now)

    def _lag_s(self):
        """In a pooled walk each site is behind for a second in five, and others pace themselves."""
        return 0.2 * (self.walk.is_pooled and (int(self.walk.now) + ord(self.name[0])) % 5 == 0)

    def wake_by(self, at):
        if at < self._timer:
            self._timer = at
            self.walk.later(max(0.0, at - self.walk.now + 0.001), partial(self._ring, at))

    def _ring(self, at):
        if self._timer == at:
            self._timer = math.inf
            self.wake()

    def wake(self):
        self.step(lambda step: self.party.wake(step, PROJECT))

    def receive(self, sender, envelope):
        self.step(lambda step: self.party.receive(step, sender, envelope))

    def step(self, work):
        self.store.revision += 1
        work(step := Step(self.store, self.walk.now))
        self.walk.observe(self)
        for at in step.wakes.values():
            self._timer = math.inf
            self.wake_by(math.inf if at is None else at)
        for receiver, envelope, _ in step.mail:
            self.walk.send(self.name, receiver, envelope)
        for idle in step.resumes.values():
            self.party.resume(PROJECT, idle)
            self.wake()


class Launch:
    """Plays the store's part: runs it, parks it and runs it again."""

    patience_s = 7.7

    def __init__(self, walk, node, size):
        self.walk, self.node, self.size = walk, node, size
        self.done, self.refusal = False, None
        self.peaks, self.least_limit = dict(walk.taken), walk.ledger.limit
        walk.launches.append(self)
        self.retry()

    def retry(self, instead_of_turn=None):
        try:
            self.node.party.spend(self.node.store, PROJECT, self.size, 1, 1)
        except Postponed as postponed:
            return postponed.hold(self)
        except Refused as refusal:
            self.refusal, peak = refusal, sum(self.peaks.values(), self.size)
            if isinstance(refusal, OverQuota) and self.least_limit.covers(peak):
                raise Broken(FALSE, refusal, self.peaks) from None
        else:
            self.node.servers.append(self.size)
            self.walk.check_reserves(self.node, self.size)
        self.end()

    def end(self):
        self.done = True
        self.walk.launches.remove(self)
        self.walk.observe(self.node)


class Walk:
    def __init__(self, seed, is_pooled=False):
        self.random, self.now, self.steps = Random(seed), 0.0, 0
        self.runtime = stage.runtime_of(seed, lambda: self.now)
        self._events, self._order = [], itertools.count()
        self.launches, self.taken, self._idle, self._cut, self._retired = [], {}, {}, {}, {}
        self._loss = self.random.choice((0.0, 0.05, 0.3))
        self.is_pooled, self.policy, sizes = is_pooled, Policy(), (2, 12)
        if is_pooled:
            load, sizes = self.random.choice((1, 4, 16)), (7, 15)
            self.policy = Policy(pool_at_load=load, callers_a_depot=0)
        self._sites = [f"site-{n}" for n in range(self.random.randint(*sizes))]
        names = (LEDGER, *self._sites)
        self.nodes = {name: Node(self, name, stage.topology_of(self._sites)) for name in names}
        self._highest = self._promised = limit = self._draw_limit()
        self._most_out, self._kept, self._filled = NOTHING, {}, {}
        self.ledger = Ledger(project_id=PROJECT, limit=limit, enforced=limit)
        self.nodes[LEDGER].store.put(self.ledger)
        self.nodes[LEDGER].store.project = replace(stage.RECORD, limit=limit)
        self._back_up(self.nodes[LEDGER])
        # Every version of the project's record that its region has logged. None is a deletion.
        self._log = [stage.RECORD]

    def run(self):
        """Returns how many events it took."""
        common = [self._launch] * 12 + [self._delete] * 8
        rare = [self._set_limit, self._set_reserve, self._advise, self._cut_off, Node.elect]
        rare += [self._back_up, self._restore, self._retire, self._join, self._delete_for_a_while]
        acts = common + [act for act in rare for _ in range(self.random.randint(0, 2))]
        for _ in range(ACTS):
            self._run_for(self.random.expovariate(self.random.choice((2, 50))))
            act, node = self.random.choice(acts), self.nodes[self.random.choice(self._sites)]
            is_for_any = act in (self._cut_off, Node.elect, self._back_up, self._restore)
            act(self.nodes[LEDGER] if is_for_any and self.random.random() < 0.25 else node)
        self._calm_down()
        self._use_it_all(self.random.choice(self._live()))
        self._delete_the_project()
        return self.steps

    # The network and the clock.

    def later(self, delay_s, action):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action))

    def is_cut(self, *names):
        return any(self._cut.get(name, 0) > self.now for name in names)

    def send(self, sender, receiver, envelope):
        chance = self.random.random
        while not self.is_cut(sender, receiver) and chance() >= self._loss:
            delay_s = 20 * chance() if chance() < self._loss / 3 else 0.01 + 0.05 * chance()
            self.later(delay_s, partial(self._deliver, sender, receiver, envelope))
            if chance() >= self._loss:
                return

    def _deliver(self, sender, receiver, envelope):
        if not self.is_cut(receiver):
            self.nodes[receiver].receive(sender, envelope)

    def _run_for(self, seconds):
        until = self.now + seconds
        while self._events and self._events[0][0] <= until:
            self.now, _, action = heapq.heappop(self._events)
            action()
            self.steps += 1
            if self.steps > MOST_STEPS:
                raise Broken(ENDLESS, "notes go back and forth")
        self.now = until

    # The promises.

    def observe(self, node):
        home = self.nodes[LEDGER].store
        is_open = home.project and not home.is_restoring
        if node.name == LEDGER and is_open:
            self.ledger = ledger = read_ledger(node.store, PROJECT)
            if ledger.incarnation == node.store.restored_at:
                self._most_out = self._most_out.at_least(ledger.out)
            is_enforced = ledger.enforced == ledger.limit
            self._promised = ledger.limit if is_enforced else self._promised.at_least(ledger.limit)
        ledger = self.ledger
        for name in self._sites if node.name == LEDGER else (node.name,):
            rights = read_rights(self.nodes[name].store, PROJECT)
            self._idle[name] = rights.idle
            is_held = rights.reserve == ledger.reserves.get(name) and not rights.awaits_ledger
            if is_held and ledger.incarnation == home.restored_at:
                self._kept[name] = rights.reserve
                if (rights.used + rights.idle).covers(rights.reserve):
                    self._filled[name] = rights.reserve
            self.taken[name] = taken = rights.used.at_least(ledger.reserves.get(name, NOTHING))
            for launch in self.launches:
                launch.peaks[name] = taken.at_least(launch.peaks.get(name, NOTHING))
                launch.least_limit = launch.least_limit.at_most(ledger.limit)
        live = self._live()
        guests = sum((size for node in live for size in (*node.servers, *node.hidden)), NOTHING)
        idle = sum((self._idle.get(node.name, NOTHING) for node in live), NOTHING)
        if any(astuple(idle.at_most((guests + idle).beyond(self._promised)))):
            raise Broken(OVERSPENT, guests, idle, self._promised)
        has_forgotten = ledger.incarnation < home.restored_at
        if is_open and not (has_forgotten or ledger.out.covers(guests + idle)):
            raise Broken(MADE, guests, idle, ledger)

    def check_reserves(self, at, size):
        """After a launch. A reserve counts from when its site has held it, until it is changed."""
        used = {node.name: sum((*node.servers, *node.hidden), NOTHING) for node in self._live()}
        kept = self._kept
        # A site that has not heard of a recount spends its old rights. No design can keep those
        # for a reserve that was set over the limit, and so was never filled.
        if read_rights(at.store, PROJECT).era.number < self.ledger.era.number:
            kept = {name: each for name, each in kept.items() if self._filled.get(name) == each}
        taken = sum((use.at_least(kept.get(n, NOTHING)) for n, use in used.items()), NOTHING)
        own = self.ledger.reserves.get(at.name, NOTHING)
        own = own.at_least(read_rights(at.store, PROJECT).reserve)
        if size.at_most(used.get(at.name, NOTHING).beyond(own)).at_most(
            taken.beyond(self._promised)
        ):
            raise Broken(TAKEN, at.name, used, self._kept, self._promised)

    def _calm_down(self):
        while not (home := self.nodes[LEDGER].store).project or home.is_restoring:
            self._run_for(MOST_RESTORING_S)
        for site in list(self.ledger.reserves)[1:]:
            self._change(lambda books, site=site: books.set_reserve(site, NOTHING))
        self._loss, self._cut = 0.0, dict.fromkeys(self._retired, math.inf)
        for site in self._retired:
            self.nodes[site].wake = lambda: None
            self.nodes[site].elect()
        self._run_for(CALM_S)
        for node in self._live():
            reserve = read_rights(node.store, PROJECT).reserve
            if reserve != self.ledger.reserves.get(node.name, NOTHING):
                raise Broken(ENDLESS, f"{node.name} never hears of its reserve")
        # One that cannot be filled is asked for again and again.
        for site in self.ledger.reserves:
            self._change(lambda books, site=site: books.set_reserve(site, NOTHING))
        self._run_for(CALM_S)
        if self._events or self.launches or self.ledger.enforced != self.ledger.limit:
            raise Broken(ENDLESS, self.ledger, self._events[:3])

    def _use_it_all(self, node):
        for other in self._live():
            while other.phantoms or (other.servers and self.random.random() < 0.8):
                self._delete(other)
        while True:
            launch = Launch(self, node, SIZES[0])
            while not launch.done:
                self._run_for(0.1)
            if isinstance(launch.refusal, OverQuota):
                return
            if launch.refusal:
                raise Broken(LOST, launch.refusal, self.ledger)

    def _delete_the_project(self):
        for node in (self.nodes[LEDGER], *self._live()):
            node.store.project = None
            node.wake()
            self._run_for(self.random.random() / 20)
        for node in self._live():
            while node.servers:
                self._delete(node)
        self._run_for(CALM_S)
        for node in (self.nodes[LEDGER], *self._live()):
            # The list of retired sites is one for all projects.
            rows = [row for row in node.store.rows() if type(row) is not RetiredSites]
            if rows or self._events:
                raise Broken("a deleted project leaves nothing", node.name, rows)

    # What tenants and operators do.

    def _live(self):
        return [self.nodes[site] for site in self._sites if site not in self._retired]

    def _draw_limit(self):
        return Size(*(self.random.randint(0, most) for most in (30, 60, 90)))

    def _launch(self, node):
        Launch(self, node, self.random.choice(SIZES))

    def _delete(self, node):
        if servers := node.phantoms or node.servers:
            node.party.release(
                node.store, PROJECT, servers.pop(self.random.randrange(len(servers)))
            )
            self.observe(node)

    def _change(self, edit):
        def work(step):
            edit(books := Books(step, home.atlas, PROJECT))
            books.close()
            home.store.project = replace(home.store.project, limit=books.ledger.limit)
            self._kept = {s: r for s, r in self._kept.items() if r == books.ledger.reserves.get(s)}

        if (home := self.nodes[LEDGER]).store.project and not home.store.is_restoring:
            home.step(work)

    def _delete_for_a_while(self, _):
        home = self.nodes[LEDGER]
        if self.random.random() < 0.2 and not home.store.is_restoring:
            self._publish(None)

    def _publish(self, project):
        self.nodes[LEDGER].store.project = project
        self.nodes[LEDGER].wake()
        self._log.append(project)
        if project is None:
            # Or the rest of the walk would have nothing to launch.
            self.later(MOST_RESTORING_S * self.random.random(), self._undo_deletion)
        for name in self._sites:
            self._catch_up(self.nodes[name], len(self._log) - 1)

    def _undo_deletion(self):
        if not ((home := self.nodes[LEDGER]).store.project or home.store.is_restoring):
            self._restore(home)

    def _catch_up(self, node, version):
        def learn(store=node.store):
            if version > store.version:
                store.version, store.project = version, self._log[version]
                if store is node.store and not store.project:
                    node.wake()

        self.later(self.random.choice((0.1, 10)) * self.random.random(), learn)

    def _set_limit(self, _):
        limit = self._draw_limit()
        self._highest = self._highest.at_least(limit)
        self._change(lambda books: books.set_limit(limit))

    def _set_reserve(self, node):
        reserve = self.random.choice(SIZES) * self.random.randint(0, 3)
        if self.nodes[LEDGER].atlas.is_site(node.name):
            self._change(lambda books: books.set_reserve(node.name, reserve))

    def _advise(self, node):
        rights = read_rights(node.store, PROJECT)
        note = self.random.choice((Recount(), Appoint(self.random.choice(self._sites))))
        if self.is_pooled and isinstance(note, Appoint):
            note.is_pooled = self.random.choice((None, True, False))
        self.send(node.name, LEDGER, Envelope(PROJECT, rights.era, rights.centre, [note]))

    def _cut_off(self, node):
        self._cut[node.name] = self.now + self.random.uniform(0, 10)

    def _back_up(self, node):
        directory = node.store.project if node.name == LEDGER else node.store.version
        node.backups.append((node.store.rows(), node.servers + node.phantoms, directory))

    def _restore(self, node):
        if node.name in self._retired:
            return
        self._share_the_map(self.nodes[LEDGER], node)
        (rows, recorded, directory), former = self.random.choice(node.backups), node.store
        node.store = store = stage.Store(rows, former.revision + 1000)
        if node.name == LEDGER:
            store.project, store.is_restoring, self._kept = directory, True, {}
            # Another region may have a later record, also of a project that the backup lacks.
            record = self.random.choice((directory, former.project))
            if former.is_restoring or not record or record is not former.project:
                self._promised = self._highest = self._highest.at_least(self._most_out)
            self.later(
                MOST_RESTORING_S * self.random.random(), partial(self._reopen, store, record)
            )
        else:
            store.version, store.project = directory or 0, self._log[directory or 0]
            self._catch_up(node, len(self._log) - 1)
        node.hidden, node.servers, node.phantoms = node.hidden + node.servers, [], []
        for size in recorded:
            (node.servers if size in node.hidden else node.phantoms).append(size)
            if size in node.hidden:
                node.hidden.remove(size)
        node.knows_its_use = False
        node.elect()
        self.observe(node)

        def find_guests():
            if node.store is store:
                while node.hidden:
                    node.servers.append(node.hidden.pop())
                    node.party.charge(store, PROJECT, node.servers[-1])
                node.knows_its_use = True
                self.observe(node)

        self.later(self.random.uniform(0, 5), find_guests)

    def _reopen(self, store, record):
        if store is self.nodes[LEDGER].store:
            store.is_restoring = False
            self._publish(record and replace(record, restored_at=store.restored_at))

    def _retire(self, node):
        """It goes on running, and trading with those that have yet to hear."""
        if len(self._live()) > 2 and self.random.random() < 0.3:
            self._retired[node.name] = None
            self._share_the_map(self.nodes[LEDGER])
            self._spread_the_map()

    def _join(self, _):
        if self.random.random() < 0.3:
            self._sites.append(name := f"site-{len(self._sites)}")
            self.nodes[name] = Node(self, name, stage.topology_of(self._sites, self._retired))
            self._catch_up(self.nodes[name], len(self._log) - 1)
            self._spread_the_map()

    def _spread_the_map(self):
        for name, node in self.nodes.items():
            if name not in self._retired:
                self.later(self.random.uniform(0, 10), partial(self._share_the_map, node))

    def _share_the_map(self, *nodes):
        for node, (number, site) in itertools.product(nodes, enumerate(self._sites)):
            node.topology.put(stage.group(site, number, site in self._retired))
