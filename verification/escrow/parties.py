"""One step of the real ledger or of a real site, as a function from a numbered state to the next.

Each step has a new leader, so nothing here rests on memory.
"""

import dataclasses
from functools import cache
from typing import NamedTuple

from skerry.directory.restore import _has_its_ledger
from skerry.mapper import replace
from skerry.models.directory import Project
from skerry.models.quota import Account, Appointment, Ledger, Rights
from skerry.quota.deposited import take_back
from skerry.quota.holder import Holder
from skerry.quota.ledger import Books, Ledgers, read_ledger
from skerry.quota.notes import Ask, Count, Envelope, Notice, Pay, Recount, Statement
from skerry.quota.policy import Policy
from skerry.quota.rights import Purse, last_restore, read_rights
from skerry.quota.step import Site, Step
from verification.escrow.search import Numbering
from verification.escrow.stage import (
    LEDGER,
    ONE,
    PROJECT,
    RECORD,
    Store,
    atlas_of,
    runtime_of,
    topology_of,
)

# Above any era that a search reaches.
RESTORE_JUMP = 100


class Party(NamedTuple):
    name: str
    rows: tuple = ()
    restored_at: int = 0
    hidden: int = 0
    """Guests that run, and that a restore has made the site forget."""
    phantoms: int = 0
    """Servers that a restore has brought back, and that have no guest."""
    knows_its_use: bool = True
    retired: tuple = ()
    """Only the ledger hears of a retirement, so a retired site goes on trading."""
    project: Project | None = RECORD

    def store(self):
        return Store(self.rows, self.restored_at, self.project)


class Parties:
    def __init__(self, sites, may_forget=True):
        self._may_forget = may_forget
        self.names = (*sites, LEDGER)
        self.states, self.notes = Numbering(), Numbering()
        self._atlas = cache(lambda retired: atlas_of(topology_of(sites, retired)))
        self._runtime = runtime_of()
        self.step, self.view = cache(self._step), cache(self._view)
        self.era_sent = cache(self._era_sent)

    def start(self, limit):
        ledger = Ledger(project_id=PROJECT, limit=ONE * limit, enforced=ONE * limit)
        parties = [*map(Party, self.names[:-1]), Party(LEDGER, (ledger,))]
        return tuple(map(self.states.number, parties))

    def _view(self, number):
        party = self.states[number]
        return (read_ledger if party.name == LEDGER else read_rights)(party.store(), PROJECT)

    def _era_sent(self, number):
        """A site stores its era without the retired sites, and names them again in each note."""
        party = self.states[number]
        if party.name == LEDGER:
            return self.view(number).era
        return Purse(party.store(), PROJECT).era_to_send()

    def _step(self, number, action, *arguments):
        """The next state, and for each note that matters, its receiver's place and its number."""
        party = self.states[number]
        step = Step(party.store(), 0.0)
        party = getattr(self, f"_{action}")(party, step, *arguments) or party
        if rights := step.tx.get(Rights, PROJECT):
            step.tx.put(replace(rights, demand=0.0))
        mail = []
        for receiver, envelope, _ in step.mail:
            if notes := [self._plain(n, envelope.era) for n in envelope.notes if _matters(n)]:
                note = self.notes.number((party.name, replace(envelope, notes=notes)))
                mail.append((self.names.index(receiver), note))
        return self.states.number(party._replace(rows=step.tx.rows())), tuple(mail)

    def _plain(self, note, era):
        """Revisions stand still here, so a stamp is made of what a notice's order decides."""
        if isinstance(note, Notice):
            return replace(note, stamp=2 * era.number + (note.counted_era == era.number))
        return note

    def _party(self, party):
        atlas = self._atlas(party.retired)
        if party.name == LEDGER:
            return Ledgers(LEDGER, atlas)
        site = Site(party.name, atlas, Policy(), self._runtime, lambda: party.knows_its_use)
        site = dataclasses.replace(site, may_forget=lambda _: self._may_forget)
        return Holder(site, lambda *_: None)

    def _tell(self, party, step, sender, *notes, era=None):
        era = era or self.view(self.states.number(party)).era
        self._party(party).receive(step, sender, Envelope(PROJECT, era, Appointment(), list(notes)))

    def _post(self, step, receiver, note, era):
        envelope = Envelope(PROJECT, era, Appointment(), [note], last_restore(step.tx, PROJECT))
        step.mail.append((receiver, envelope, False))

    def _live_site(self, party):
        return next(name for name in self.names if name not in party.retired)

    def _hear(self, party, step, note):
        self._party(party).receive(step, *self.notes[note])

    def _wake(self, party, step):
        self._party(party).wake(step, PROJECT)

    def _restore(self, party, step, restored_at, guests, are_the_same):
        """From this backup, while so many guests run."""
        if party.name == LEDGER:
            project = replace(RECORD, restored_at=restored_at)
            return party._replace(restored_at=restored_at, project=project)
        step.tx.restored_at = restored_at
        used = Purse(step.tx, PROJECT).rights.used.cores
        known = min(used, guests) if are_the_same else 0
        restored = Party(party.name, (), restored_at, guests - known, used - known, False)
        return restored._replace(project=party.project)

    def _learn(self, party, _step, project):
        """Its directory gets this record, or drops the project."""
        return party._replace(project=project)

    # A site's steps.

    def _launch(self, party, step):
        self._party(party).spend(step.tx, PROJECT, ONE, 1, 1)

    def _delete(self, party, step, is_phantom):
        self._party(party).release(step.tx, PROJECT, ONE)
        return party._replace(phantoms=party.phantoms - is_phantom)

    def _find_guests(self, party, step):
        if party.hidden:
            self._party(party).charge(step.tx, PROJECT, ONE * party.hidden)
        return party._replace(hidden=0, knows_its_use=True)

    def _pay(self, party, step, payee, incarnation):
        """Paying the ledger is burning."""
        self._tell(party, step, LEDGER, Ask(payee, incarnation, ONE))

    def _follow(self, party, step, era, restored_at):
        envelope = Envelope(PROJECT, era, Appointment(), [], restored_at)
        self._party(party).receive(step, LEDGER, envelope)

    def _repeat_totals(self, party, step):
        """Every note that a site can send without moving a right."""
        purse = Purse(step.tx, PROJECT)
        for payee, pay in purse.payments():
            self._post(step, payee, replace(pay, is_repeat=False), purse.rights.era)

    def _state(self, party, step):
        purse = Purse(step.tx, PROJECT)
        self._post(step, LEDGER, purse.statement(party.knows_its_use), purse.rights.era)
        purse.save()

    # The ledger's steps.

    def _mint(self, party, step, site, incarnation):
        self._tell(party, step, site, Count(1, incarnation, ONE))

    def _recount(self, party, step):
        self._tell(party, step, self._live_site(party), Recount())

    def _notify(self, party, step, site):
        books = Books(step, self._atlas(party.retired), PROJECT)
        books._notify(site)
        books.close()

    def _set_limit(self, party, step, limit):
        books = Books(step, self._atlas(party.retired), PROJECT)
        books.set_limit(ONE * limit)
        books.close()
        if party.project.limit is not None:
            party = party._replace(project=replace(party.project, limit=ONE * limit))
        return party

    def _set_reserve(self, party, step, site):
        books = Books(step, self._atlas(party.retired), PROJECT)
        books.set_reserve(site, ONE)
        books.close()

    def _lose_rows(self, party, step, limit):
        """The backup is older than the project, which the other regions give back."""
        for row in step.tx.rows():
            step.tx.delete(row)
        return party._replace(project=replace(party.project, limit=ONE * limit))

    def _take_back(self, party, step, copy, is_in_time):
        """In time, the project's record need not tell of the restore."""
        copy = self.states[copy]
        accounts = [row for row in copy.rows if type(row) is Account]
        if ledger := copy.store().get(Ledger, PROJECT):
            take_back(step.tx, ledger, accounts, copy.restored_at)
        if is_in_time and _has_its_ledger(step.tx, party.project):
            party = party._replace(
                project=replace(party.project, restored_at=copy.project.restored_at)
            )
        return party

    def _retire(self, party, _step, retired):
        return party._replace(retired=retired)


def _matters(note):
    return isinstance(note, Pay | Notice | Statement)
