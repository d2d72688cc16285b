"""Every order of mints, payments, burns, launches, deletes, recounts and repairs, at a small size.

Nobody advises here: any site may be told at any time to pay any incarnation of any other, which
covers a centre that moves, two centres, and a wrong one. Every note carries totals, so any that
could be sent now may arrive now, as often as it likes, or never. Besides, `delays` notes at a time
are held back, and may arrive at any later moment, any number of times.

Each site's directory hears at any moment, or never, of the project's deletion and of a restore.
"""

from collections import deque
from functools import cache
from typing import NamedTuple

from skerry.mapper import replace
from skerry.models.quota import Keeps, Pair
from verification.escrow.parties import RESTORE_JUMP, Parties
from verification.escrow.stage import ENDLESS, LEDGER, LOST, MADE, OVERSPENT, RECORD, TAKEN, Broken

MOST_NOTES = 300


class Bounds(NamedTuple):
    sites: str = "ab"
    limit: int = 1
    reserves: str = ""
    """Each has one core, and holds it at the start."""
    delays: int = 1
    # How often each may happen.
    mints: int = 1
    pays: int = 1
    burns: int = 0
    launches: int = 1
    recounts: int = 0
    # What happens, in this order, at any moments.
    limits: tuple = ()
    restores: tuple = ()
    retirements: str = ""
    # The project is deleted and the ledger's restore undoes that, or is newer than its backup.
    is_revived: bool = False
    is_young: bool = False
    # Another region gives the restored ledger its latest limit back, so that still binds.
    takes_back: bool = False
    # The trustees give the restored ledger back, at once or at any later moment. What they had yet
    # to store sent no note, so their copy is the ledger as it was at some moment of the search.
    is_deposited: bool = False
    copy: int | None = None

    def model(self):
        return Model(self)


class Model:
    """A state is (parties, held notes, what may still happen, next backup, promised limit)."""

    def __init__(self, bounds):
        self._parties = parties = Parties(tuple(bounds.sites), not bounds.is_deposited)
        self._step, self._view, self._states = parties.step, parties.view, parties.states
        self._ledger, self._bounds = len(bounds.sites), bounds
        nodes = parties.start(bounds.limit)
        for site in bounds.reserves:
            nodes = self._until_quiet(nodes, "set_reserve", site)
        self.start = nodes, (), bounds, self._backup(nodes, bounds), bounds.limit
        self._spend = cache(self._spend)
        self._check_now, self._settle = cache(self._check_now), cache(self._settle)
        self._ways = cache(self._ways)

    def moves(self, state):
        nodes, held, left, backup, promised = state
        for move, after, rest, mail in self._ways(nodes, left):
            limit = self._promise(after, promised)
            yield move, (after, held, rest, backup, limit)
            for post in mail:
                if post not in held and left.delays:
                    for gone in range(len(held)) if len(held) == left.delays else (len(held),):
                        kept = tuple(sorted((*held[:gone], *held[gone + 1 :], post)))
                        yield (*move, "(delayed)"), (after, kept, rest, backup, limit)
        for place, note in held:
            after = self._after(nodes, place, "hear", note)[0]
            move = "a delayed note reaches", self._parties.names[place]
            yield move, (after, held, left, backup, self._promise(after, promised))
        if left.restores:
            yield ("back up",), (nodes, held, left, self._backup(nodes, left), promised)
            rest = self._spend(left, "restores")
            rest = rest._replace(copy=None) if left.restores[0] == LEDGER else rest
            for after in self._restored(nodes, left, backup):
                limit = promised
                if left.restores[0] == LEDGER and not left.takes_back:
                    # It has forgotten the limit and any drain, and says so until it has recounted.
                    out = self._view(nodes[-1]).out.cores
                    limit = max(promised, out, self._bounds.limit, *self._bounds.limits)
                again = backup if rest.restores[:1] == left.restores[:1] else None
                again = self._backup(self.start[0], rest) if again is None else again
                if left.is_deposited and left.restores[0] == LEDGER:
                    at_once = self._after(after, self._ledger, "take_back", nodes[-1], True)[0]
                    yield ("restore with deposits",), (at_once, held, rest, again, limit)
                    rest = rest._replace(copy=nodes[-1])
                yield ("restore", left.restores[0]), (after, held, rest, again, limit)
        if left.copy is not None:
            after = self._after(nodes, self._ledger, "take_back", left.copy, False)[0]
            rest, limit = left._replace(copy=None), self._promise(after, promised)
            yield ("find the deposits",), (after, held, rest, backup, limit)

    def check(self, state):
        self._check_now(state[0], state[4])
        self._settle(state[0])

    def _after(self, nodes, place, *action):
        node, mail = self._step(nodes[place], *action)
        return (*nodes[:place], node, *nodes[place + 1 :]), mail

    def _spend(self, left, kind):
        count = getattr(left, kind)
        return left._replace(**{kind: count - 1 if isinstance(count, int) else count[1:]})

    def _ways(self, nodes, left):
        ways = []
        for place, action, kind in self._actions(nodes, left):
            after, mail = self._after(nodes, place, *action)
            move = self._parties.names[place], *action
            if kind:
                # The notes that follow a change can be sent again, and are, below.
                ways += [(move, after, self._spend(left, kind), ())] * (after != nodes)
                continue
            if mail or after != nodes:
                ways.append((move, after, left, mail))
            for receiver, note in mail:
                if (heard := self._after(after, receiver, "hear", note)[0]) != after:
                    ways.append(((*move, "(heard)"), heard, left, ()))
        return ways

    def _actions(self, nodes, left):
        ledger, sites = self._ledger, self._parties.names[:-1]
        lives = [
            (site, incarnation)
            for site, node in zip(sites, nodes, strict=False)
            for incarnation in range(0, self._states[node].restored_at + 1, RESTORE_JUMP)
        ]
        records = [self._states[node].project for node in nodes]
        eras = dict.fromkeys(
            (self._parties.era_sent(node), record.restored_at)
            for node, record in zip(nodes, records, strict=True)
            if record
        )
        for place, site in enumerate(sites):
            party, rights = self._states[nodes[place]], self._view(nodes[place])
            if party.project:
                yield place, ("state",), None
                yield place, ("repeat_totals",), None
            else:
                yield place, ("wake",), None
            yield ledger, ("notify", site), None
            if left.is_revived and party.project == RECORD:
                yield place, ("learn", None), None
            if self._states[nodes[-1]].restored_at:
                yield place, ("learn", _for_a_site(records[-1])), None
            for era, restored_at in eras:
                if era.number > rights.era.number:
                    yield place, ("follow", era, restored_at), None
            if not party.knows_its_use:
                yield place, ("find_guests",), None
            if party.phantoms:
                yield place, ("delete", True), None
            if rights.used.cores > party.phantoms:
                yield place, ("delete", False), None
            if rights.idle and left.launches:
                yield place, ("launch",), "launches"
            if rights.idle and left.burns:
                yield place, ("pay", LEDGER, 0), "burns"
            for life in lives if rights.idle and left.pays else ():
                if life[0] != site:
                    yield place, ("pay", *life), "pays"
        for life in lives if left.mints else ():
            yield ledger, ("mint", *life), "mints"
        yield ledger, ("wake",), None
        if left.recounts:
            yield ledger, ("recount",), "recounts"
        if left.limits:
            yield ledger, ("set_limit", left.limits[0]), "limits"
        if left.retirements:
            retired = (*self._states[nodes[ledger]].retired, left.retirements[0])
            yield ledger, ("retire", retired), "retirements"

    def _backup(self, nodes, left):
        """Already as the restore will leave it, so that backups with one future are one state."""
        if not left.restores:
            return None
        node = nodes[self._parties.names.index(left.restores[0])]
        if left.is_young and left.restores[0] == LEDGER:
            node = self._step(node, "lose_rows", left.limit)[0]
        return self._step(node, "restore", self._next_life(left), 0, False)[0]

    def _next_life(self, left):
        done = self._bounds.restores[: len(self._bounds.restores) - len(left.restores) + 1]
        return RESTORE_JUMP * done.count(left.restores[0])

    def _restored(self, nodes, left, backup):
        place = self._parties.names.index(left.restores[0])
        guests = 0 if place == self._ledger else self._guests(nodes[place])
        for are_the_same in (True, False):
            node = self._step(backup, "restore", self._next_life(left), guests, are_the_same)[0]
            node = backup if place == self._ledger else node
            if left.takes_back and place == self._ledger:
                record = replace(self._states[node].project, limit=self._view(nodes[-1]).limit)
                node = self._step(node, "learn", record)[0]
            # A restore leaves a group with the operator's map.
            node = self._step(node, "retire", self._states[nodes[-1]].retired)[0]
            yield (*nodes[:place], node, *nodes[place + 1 :])

    def _promise(self, nodes, promised):
        """A limit binds from the moment at which the ledger calls it enforced."""
        ledger = self._view(nodes[-1])
        limit = ledger.limit.cores
        return limit if ledger.enforced == ledger.limit or limit > promised else promised

    def _guests(self, node):
        party = self._states[node]
        return self._view(node).used.cores - party.phantoms + party.hidden

    def _live(self, nodes):
        retired = self._states[nodes[-1]].retired
        return [node for node in nodes[:-1] if self._states[node].name not in retired]

    def _check_now(self, nodes, promised):
        ledger, live = self._view(nodes[-1]), self._live(nodes)
        guests, idle = sum(map(self._guests, live)), sum(self._view(n).idle.cores for n in live)
        if idle and guests + idle > promised:
            raise Broken(OVERSPENT, f"{guests} run and {idle} are idle, of {promised}")
        kept = [int(self._states[node].name in self._bounds.reserves) for node in live]
        held = [self._guests(node) + self._view(node).idle.cores for node in live]
        may_grow = any(
            self._view(n).idle and h > k for n, h, k in zip(live, held, kept, strict=True)
        )
        if may_grow and sum(map(max, held, kept)) > promised:
            raise Broken(TAKEN, f"{held} are held and {kept} reserved, of {promised}")
        has_forgotten = ledger.incarnation < self._states[nodes[-1]].restored_at
        if guests + idle > ledger.out.cores and not has_forgotten:
            raise Broken(MADE, f"{guests} run and {idle} are idle, but {ledger.out.cores} are out")

    def _settle(self, nodes):
        """Faults stop, and a centre that misses rights asks for one recount."""
        record = self._states[nodes[-1]].project
        is_restored = self._states[nodes[-1]].restored_at
        if not is_restored and not all(self._states[node].project for node in nodes):
            return  # The restore that undoes the deletion is yet to come.
        for place in range(self._ledger):
            nodes = self._after(nodes, place, "learn", _for_a_site(record))[0]
            nodes = self._after(nodes, place, "find_guests")[0]
        nodes = self._until_quiet(nodes, "wake")
        nodes = self._until_quiet(nodes, "recount")
        ledger, live = self._view(nodes[-1]), self._live(nodes)
        purses = [self._view(node) for node in live]
        if ledger.is_counting or ledger.enforced != ledger.limit:
            raise Broken(ENDLESS, ledger)
        used, idle = sum(p.used.cores for p in purses), sum(p.idle.cores for p in purses)
        free = max(0, ledger.limit.cores - ledger.out.cores) * (ledger.era.keeps is Keeps.ALL)
        surplus = idle + free - max(0, ledger.limit.cores - used)
        if surplus or any(purse.inherited for purse in purses):
            evidence = f"a recount leaves {used} used, {idle} idle and {free} free"
            raise Broken(MADE if surplus > 0 else LOST, evidence, ledger, purses)
        if any(purse.awaits_ledger for purse in purses) and ledger.era.keeps is Keeps.ALL:
            raise Broken(TAKEN, "a reserve stays unfilled", ledger, purses)
        counted = [self._states[n] for n in live if self._view(n).era.number == ledger.era.number]
        if any(type(row) is Pair for party in counted for row in party.rows):
            raise Broken(LOST, "a pair outlives its recount")

    def _until_quiet(self, nodes, *action):
        """Only the notes that the code itself chooses to send, and none is lost."""
        retired = self._states[nodes[-1]].retired
        steps = deque([(self._ledger, *action)])
        for place, name in enumerate(self._parties.names[:-1]):
            steps += [(place, "wake")] * (name not in retired)
        for _ in range(MOST_NOTES):
            if not steps:
                return nodes
            nodes, mail = self._after(nodes, *steps.popleft())
            steps += [(receiver, "hear", note) for receiver, note in mail]
        raise Broken(ENDLESS, "notes go back and forth")


def _for_a_site(record):
    return replace(record, limit=None)
