"""A region's ledgers: the rules that keep the limit, at the end that mints and burns.

It mints only from `limit - out`. `out` falls only when a site has burnt rights, or when a recount
has heard from every site that may hold any; never because time has passed. Those sites are the ones
with an account, and whomever they say that they paid. If one has been restored or retired, nobody
knows whom it paid, so every site is asked. It keeps nothing in memory.

Reserves are filled from here alone, before anything else is minted. While one lacks more than the
ledger has, the sites burn what is idle, so that no launch elsewhere can take it.
"""

from collections.abc import Callable

from msgspec.structs import astuple

from skerry.directory.log import is_restoring
from skerry.mapper import Reader, replace
from skerry.models.directory import Project
from skerry.models.quota import (
    DEFAULT_LIMIT,
    NOTHING,
    UNLIMITED,
    Account,
    Appointment,
    Era,
    Keeps,
    Ledger,
)
from skerry.models.size import Size
from skerry.quota.atlas import Atlas
from skerry.quota.exposure import DRAWS_WITH_SERVERS
from skerry.quota.notes import (
    Appoint,
    Ask,
    Count,
    Envelope,
    Greeting,
    Note,
    Notice,
    Recount,
    Standing,
    Statement,
    are_totals,
)
from skerry.quota.rights import last_restore
from skerry.quota.step import Step
from skerry.quota.waiting import MAX_SITES_NAMED

# What an unlimited project can have out besides its reserves: more than any fleet, and little
# enough that totals last.
MOST_OUT = Size(instances=2**31, cores=2**31, ram_mb=2**38)
NO_LIMIT = Size(UNLIMITED, UNLIMITED, UNLIMITED)
# The incarnation of a ledger that was lost. It is before that of a store that never went back.
NEVER_COUNTED = -1
REMIND_S = 1.0
# For reserves, and a recount that no limit waits for. A centre that misses rights asks for itself.
IDLE_REMIND_S = 30.0


def read_ledger(reader: Reader, project_id: str) -> Ledger:
    """A project with no row is new, unless it has been through a restore, which may take rows."""
    ledger, restored_at = reader.get(Ledger, project_id), reader.restored_at
    if ledger is None:
        is_new = not last_restore(reader, project_id)
        project = reader.get(Project, project_id)
        limit = project.limit if project and project.limit is not None else DEFAULT_LIMIT
        incarnation = restored_at if is_new else NEVER_COUNTED
        ledger = Ledger(project_id=project_id, limit=limit, enforced=limit, incarnation=incarnation)
    if ledger.incarnation < restored_at:
        if ledger.era.number < max(restored_at, last_restore(reader, project_id)):
            ledger = _as_recorded(reader, ledger)
        # A higher limit may have been lost, and rights minted up to it.
        return replace(ledger, enforced=NO_LIMIT, awaits_record=False)
    if ledger.awaits_record and not is_restoring(reader):
        ledger = _as_recorded(reader, ledger)
        return replace(ledger, enforced=ledger.enforced.at_least(ledger.limit))
    return ledger


def _as_recorded(reader: Reader, ledger: Ledger) -> Ledger:
    """The directory has taken its later changes back from the other groups.

    What it has not found is undone, even if the trustees' copy has it. So a limit and its reserves
    are always those of one moment.
    """
    project = reader.get(Project, ledger.project_id)
    if project and project.limit is not None:
        ledger = replace(ledger, limit=project.limit)
    if project and (ledger.awaits_record or project.reserves_era > ledger.era.number):
        kept = {site: size for site, size in project.reserves if site not in ledger.era.retired}
        ledger = replace(ledger, reserves=kept)
    return ledger


def is_open(reader: Reader, project_id: str) -> bool:
    """While the directory is being taken back, only a ledger that came from the trustees is."""
    if not is_restoring(reader):
        return True
    ledger = reader.get(Ledger, project_id) if reader.row(Project, project_id) else None
    return ledger is not None and ledger.incarnation >= reader.restored_at


def has_work(reader: Reader, project_id: str) -> bool:
    ledger = read_ledger(reader, project_id)
    is_settled = ledger.enforced == ledger.limit and ledger.limit.covers(ledger.out)
    is_restored = ledger.incarnation < reader.restored_at or ledger.awaits_record
    return bool(ledger.is_counting or ledger.reserves or is_restored or not is_settled)


def uncounted_sites(reader: Reader, ledger: Ledger) -> list[str]:
    accounts = reader.query(Account).where(project_id=ledger.project_id)
    return [a.site for a in accounts if ledger.is_counting and a.counted_era < ledger.era.number]


class Ledgers:
    def __init__(
        self, name: str, atlas: Atlas, holds: Callable[[Reader, str], bool] | None = None
    ) -> None:
        self._atlas = atlas
        self._holds = holds or (lambda _, project_id: atlas.ledger_of(project_id) == name)

    def receive(self, step: Step, sender: str, envelope: Envelope) -> None:
        project_id = envelope.project_id
        is_homed_here = self._holds(step.tx, project_id)
        is_known = (
            is_homed_here and step.tx.row(Project, project_id) and is_open(step.tx, project_id)
        )
        if is_known and self._atlas.is_site(sender):
            books = Books(step, self._atlas, project_id)
            for note in envelope.notes:
                books.hear(sender, envelope, note)
            books.close()

    def wake(self, step: Step, project_id: str) -> None:
        if not (self._holds(step.tx, project_id) and is_open(step.tx, project_id)):
            return
        books = Books(step, self._atlas, project_id)
        if step.tx.row(Project, project_id):
            books.remind()
            books.close()
        else:
            books.forget()

    def resume(self, project_id: str, idle: Size) -> None:
        """No launch waits at a region."""


class Books:
    """One step on one ledger."""

    def __init__(self, step: Step, atlas: Atlas, project_id: str) -> None:
        self._step, self._tx, self._atlas = step, step.tx, atlas
        self.ledger = self._saved = read_ledger(step.tx, project_id)
        self._notices: dict[str, tuple[int, Size]] = {}
        self._for_centre: list[Note] = []
        self._census: dict[str, int] = {}
        self._is_reminding = False
        self._last_restore = last_restore(step.tx, project_id)
        self._forgot_at = max(step.tx.restored_at, self._last_restore)
        if self._has_forgotten and self.ledger.era.number < self._forgot_at:
            # A site may have dropped its totals with the project, so only its own word counts.
            for old in self._accounts():
                step.tx.put(
                    Account(project_id=project_id, site=old.site, incarnation=old.incarnation)
                )
            self._begin_era(asks_everybody=True)
        elif self.ledger.awaits_record and not is_restoring(step.tx):
            self._take_record()

    def _take_record(self) -> None:
        """If its copy was found late, the sites may have begun the recount of a lost one."""
        copied = self._tx.get(Ledger, self.ledger.project_id) or self.ledger
        self.ledger = ledger = replace(self.ledger, awaits_record=False)
        if ledger.reserves != copied.reserves:
            self._open_accounts(list(ledger.reserves))
        is_changed = (ledger.limit, ledger.reserves) != (copied.limit, copied.reserves)
        if is_changed or ledger.era.number < self._last_restore:
            self._begin_era(after=ledger.taken_back_at)

    @property
    def _has_forgotten(self) -> bool:
        return self.ledger.incarnation < self._tx.restored_at

    @property
    def _may_drain_uncounted(self) -> bool:
        """It does not know how much is out, and sites may keep all that they hold."""
        return self._has_forgotten and self.ledger.era.keeps is Keeps.ALL

    @property
    def _first_drain(self) -> Keeps:
        return Keeps.RESERVE if self.ledger.reserves else Keeps.NOTHING

    def _counted_so_far(self) -> Size:
        era = self.ledger.era.number
        return sum((a.balance for a in self._accounts() if a.counted_era == era), NOTHING)

    @property
    def reserved(self) -> Size:
        reserves = self.ledger.reserves.items()
        return sum((size for site, size in reserves if self._atlas.is_site(site)), NOTHING)

    @property
    def _unminted(self) -> Size:
        ledger = self.ledger
        return ledger.limit.at_most(sum(ledger.reserves.values(), MOST_OUT)).beyond(ledger.out)

    @property
    def _free(self) -> Size:
        if self._has_forgotten or not (self.ledger.era.keeps is Keeps.ALL or self._spared):
            return NOTHING
        return self._unminted.beyond(self._owed + self._perhaps_owed)

    @property
    def _perhaps_owed(self) -> Size:
        """The reserves of sites that have yet to say what they hold, which may be nothing."""
        sites = filter(self._atlas.is_site, self.ledger.reserves)
        unheard = (site for site in sites if self._account(site).held_lately is None)
        return sum((self.ledger.reserves[site] for site in unheard), NOTHING)

    @property
    def _owed(self) -> Size:
        return sum(map(self._owed_to, self.ledger.reserves), NOTHING)

    @property
    def _spared(self) -> Size:
        """A project that is over its limit in one unit may still resize into the others."""
        ledger = self.ledger
        if ledger.era.keeps is Keeps.ALL or ledger.is_counting:
            return NOTHING
        units = zip(astuple(ledger.out + self._owed), astuple(ledger.limit), strict=True)
        return Size(*(UNLIMITED if limit and taken <= limit else 0 for taken, limit in units))

    def _owed_to(self, site: str) -> Size:
        """What its reserve will lack once it has heard of all that was minted for it."""
        held = self._account(site).held_lately
        if held is None or not self._atlas.is_site(site):
            return NOTHING
        return self.ledger.reserves[site].beyond(held.at_least(NOTHING))

    def hear(self, sender: str, envelope: Envelope, note: Note) -> None:
        if envelope.centre.stamp > self.ledger.centre.stamp:
            # It made this appointment itself, before a restore.
            self.ledger = replace(self.ledger, centre=envelope.centre)
        match note:
            case Ask() if self._atlas.is_site(note.site):
                self._serve(note)
            case Statement() if are_totals(note.minted, note.burnt):
                self._take_statement(sender, envelope.era, note)
            case Count():
                self._mint(sender, note.incarnation, note.recall)
                self._census[sender] = note.census
                for account in self._accounts() if note.repeats else ():
                    self._notify(account.site)
            case Greeting():
                self._census.setdefault(sender, 0)
            case Recount() if self.ledger.is_counting:
                self.remind()
            case Recount():
                self._begin_era()
            case Appoint() if self._atlas.is_site(note.site):
                self._notify(sender)
                is_current = envelope.centre.stamp >= self.ledger.centre.stamp
                if note.is_pooled is None and is_current:
                    self._appoint(note.site)
                elif note.is_pooled or is_current:
                    # A centre that is swamped may not have read that it was replaced.
                    self._pool(bool(note.is_pooled))

    def set_limit(self, limit: Size) -> None:
        before, self.ledger = self.ledger, replace(self.ledger, limit=limit)
        may_have_spared = before.era.keeps is not Keeps.ALL and not before.is_counting
        units = zip(*map(astuple, (before.out, before.limit, limit, self._owed)), strict=True)
        is_newly_over = any(
            out <= old and new < min(old, out + owed) for out, old, new, owed in units
        )
        if may_have_spared and is_newly_over:
            self._begin_era()
        if self._may_drain_uncounted and not limit.covers(before.limit):
            self._begin_era(self._first_drain)

    def set_reserve(self, site: str, reserve: Size) -> None:
        frees_rights = not reserve.covers(self.ledger.reserves.get(site, NOTHING))
        if frees_rights and not self._atlas.is_site(self.ledger.centre.site):
            # Only a centre moves idle rights, and launches within a reserve never call for one.
            self._appoint(site)
        others = {name: size for name, size in self.ledger.reserves.items() if name != site}
        self.ledger = replace(self.ledger, reserves=others | ({site: reserve} if reserve else {}))
        # A recount reminds the site until it answers.
        self._open_accounts([site])
        self._begin_era()

    def remind(self) -> None:
        self._is_reminding = True
        if self._may_drain_uncounted and not self.ledger.limit.covers(self._counted_so_far()):
            self._begin_era(self._first_drain)
        uncounted = uncounted_sites(self._tx, self.ledger)
        if any(map(self._is_awaited_in_vain, uncounted)) or self._owes_what_may_be_lost():
            self._begin_era()
        # A site that is restored from before it held anything cannot know that it has a reserve.
        # And a burn that a reserve waits for may have been lost.
        burners = [account.site for account in self._accounts()] if self._owed else []
        for site in (*uncounted, *self.ledger.reserves, *burners):
            self._notify(site)

    def forget(self) -> None:
        for account in self._accounts():
            self._tx.delete(account)
        self._tx.delete(self.ledger)

    def close(self) -> None:
        if self.ledger.is_counting:
            self._try_to_end_recount()
        self._enforce()
        step, ledger, saved = self._step, self.ledger, self._saved
        if ledger != saved or not self._tx.get(Ledger, ledger.project_id):
            self._tx.put(ledger)
        if centre := ledger.centre.site:
            is_news = (ledger.limit, ledger.out, ledger.era) != (saved.limit, saved.out, saved.era)
            if is_news:
                self._census.setdefault(centre, 0)
        spared = self._spared
        mail: dict[str, list[Note]] = {
            site: [self._notice(site, *order, spared)] for site, order in self._notices.items()
        }
        for site, census in self._census.items():
            sites = [] if ledger.centre.is_pooled else [each.site for each in self._accounts()]
            standing = Standing(census, ledger.limit, self._free, ledger.reserves, sites)
            standing.order = max((order for order, _ in self._notices.values()), default=0)
            if census:
                standing.uncounted = tuple(uncounted_sites(self._tx, ledger)[:MAX_SITES_NAMED])
            mail.setdefault(site, []).append(standing)
        if centre and self._for_centre:
            mail.setdefault(centre, []).extend(self._for_centre)
        for site, notes in mail.items():
            if self._atlas.is_site(site):
                envelope = Envelope(
                    ledger.project_id, ledger.era, ledger.centre, notes, self._last_restore
                )
                step.mail.append((site, envelope, not self._is_reminding))
                step.must_commit = True
        if not (ledger.is_counting or ledger.reserves):
            step.wakes[ledger.project_id] = None
        elif self._is_reminding or (ledger.era, ledger.limit) != (saved.era, saved.limit):
            is_draining = ledger.is_counting and ledger.era.keeps is Keeps.RESERVE
            is_pending = is_draining or ledger.enforced != ledger.limit
            step.wakes[ledger.project_id] = step.now + (REMIND_S if is_pending else IDLE_REMIND_S)

    def _serve(self, ask: Ask) -> None:
        amount = ask.amount
        if not self._atlas.is_site(self.ledger.centre.site):
            # The first site to ask for a launch is likely to ask again.
            amount = amount.at_least(self._free.part(0.5).at_most(amount * DRAWS_WITH_SERVERS))
            self._appoint(ask.site)
        paid = self._mint(ask.site, ask.incarnation, amount)
        self._notices[ask.site] = ask.order, ask.amount if ask.order else NOTHING
        if need := ask.need.beyond(paid):
            rest = replace(ask, amount=ask.amount.beyond(paid), need=need, order=0)
            self._census.setdefault(self.ledger.centre.site, 0)
            self._for_centre.append(replace(rest, hops=ask.hops + 1))

    def _mint(self, site: str, incarnation: int, amount: Size) -> Size:
        account = self._meet(site, incarnation)
        amount = amount.at_least(NOTHING).at_most(self._free)
        return self._credit(account, amount) if account else NOTHING

    def _credit(self, account: Account, amount: Size) -> Size:
        if amount:
            self._tx.put(replace(account, minted=account.minted + amount))
            self.ledger = replace(self.ledger, out=self.ledger.out + amount)
            self._notify(account.site)
        return amount

    def _meet(self, site: str, incarnation: int) -> Account | None:
        """The site's account, or None if it has been restored since that incarnation."""
        account = self._account(site)
        if incarnation > account.incarnation:
            # What it held stays in `out`. It may have paid in this era, which so cannot count it.
            blank = Account(project_id=account.project_id, site=site, incarnation=incarnation)
            account = self._tx.put(replace(blank, traded_lately=account.held_lately))
            self._begin_era(asks_everybody=True)
        return account if incarnation == account.incarnation else None

    def _take_statement(self, site: str, era: Era, statement: Statement) -> None:
        before = self._meet(site, statement.incarnation)
        if before is None:
            return
        if era.number < self._last_restore:
            return self._notify(site)
        minted, burnt = before.minted, before.burnt.at_least(statement.burnt)
        account = replace(before, minted=minted.at_least(statement.minted), burnt=burnt)
        out = self.ledger.out + account.balance - before.balance
        ledger = replace(self.ledger, out=out.at_least(NOTHING))
        self.ledger, is_present = ledger, replace(era, retired=ledger.era.retired) == ledger.era
        was_counted = account.counted_era == ledger.era.number or not ledger.is_counting
        is_counted = is_present and not was_counted and statement.count is not None
        if statement.count is not None and era.number >= account.counted_era:
            has_reserve = site in ledger.reserves
            account = replace(account, traded_lately=statement.traded if has_reserve else None)
        if is_counted and statement.count is not None:
            # Under 0.4.0, a site that dropped its row with the project forgot its burns.
            traded = statement.count + burnt - statement.burnt
            account = replace(account, counted_era=era.number, traded=traded)
        if account != before or statement.has_declared or statement.needs_recount:
            self._tx.put(account)
        for payee, incarnation in statement.payees if is_counted else ():
            self._open_accounts([payee])
            self._remember(payee)
            # The payee may have been counted, then restored into the old era, and then paid.
            self._meet(payee, incarnation)
        may_own_its_use = statement.has_declared and not ledger.is_counting
        is_left_out = may_own_its_use and not account.counted_era == era.number > 0
        if is_present and (statement.needs_recount or is_left_out):
            self._begin_era()
        elif not is_present and era.number >= ledger.era.number:
            self._begin_era(after=era.number)
        elif (
            not is_present or statement.minted != account.minted or may_own_its_use or self._spared
        ):
            self._notify(site)
        elif statement.awaits_recount and ledger.counted_era == era.number:
            self._notify(site)  # The notice of the recount's end was lost.

    def _begin_era(
        self, keeps: Keeps | None = None, asks_everybody: bool = False, after: int = 0
    ) -> None:
        ledger, sites = self.ledger, [account.site for account in self._accounts()]
        asks_everybody |= ledger.asks_everybody or any(map(self._atlas.is_retired, sites))
        # The revision outruns whatever a restore has made it forget.
        number = max(ledger.era.number + 1, after + 1, self._tx.revision, self._last_restore)
        era = Era(number, ledger.era.keeps if keeps is None else keeps, self._atlas.retired())
        self.ledger = replace(ledger, era=era, is_counting=True, asks_everybody=asks_everybody)
        for site in sites:
            self._notify(site)
        if asks_everybody:
            self._open_accounts(self._everybody())

    def _everybody(self) -> list[str]:
        return self._atlas.enrolled_sites() if self._has_forgotten else self._atlas.sites()

    def _open_accounts(self, sites: list[str]) -> bool:
        """So that a recount waits for them. True if any had none."""
        new = [site for site in sites if not self._tx.get(Account, self.ledger.project_id, site)]
        for site in new:
            self._notify(self._tx.put(self._account(site)).site)
        return bool(new)

    def _remember(self, holder: str) -> None:
        if holder not in (known := self.ledger.former_holders):
            self.ledger = replace(self.ledger, former_holders=(*known, holder))

    def _try_to_end_recount(self) -> None:
        ledger = self.ledger
        era, accounts = ledger.era, self._tx.query(Account).where(project_id=ledger.project_id)
        awaited = accounts.keep(lambda a: a.counted_era < era.number and not self._is_lost(a.site))
        if first := awaited.first():
            if self._is_awaited_in_vain(first.site):
                self._begin_era()
            return
        if ledger.asks_everybody and self._open_accounts(self._everybody()):
            return
        if self._has_forgotten and ledger.counted_era < self._forgot_at:
            # A site that dropped the project forgot whom it paid, who may have been counted first.
            self.ledger = replace(ledger, counted_era=era.number)
            return self._begin_era()
        out = NOTHING
        for account in self._accounts():
            if account.site not in era.retired:
                out += account.balance
                self._notify(account.site)
            is_blank = not (account.minted or account.burnt or account.traded)
            is_needed = account.incarnation or account.site in ledger.reserves
            if account.site in era.retired or (is_blank and not is_needed):
                self._tx.delete(account)
                if is_needed or not is_blank:
                    self._remember(account.site)
        # They could not be asked, and whoever may have paid them has forgotten it or is gone too.
        for site in era.retired if ledger.asks_everybody else ():
            self._remember(site)
        self.ledger = replace(
            self.ledger,
            out=out,
            # A restore may have brought back use that the limit has no room for.
            enforced=ledger.enforced.at_least(out),
            is_counting=None,
            asks_everybody=False,
            counted_era=era.number,
            incarnation=self._tx.restored_at,
            reserves={s: size for s, size in ledger.reserves.items() if s not in era.retired},
        )

    def _enforce(self) -> None:
        """Make the sites burn idle rights while too many are out: first all but their reserves.

        Too many are out, too, while the rest would not fill the reserves.
        """
        ledger = self.ledger
        if self._has_forgotten:
            return
        keeps, is_within = ledger.era.keeps, ledger.limit.covers(ledger.out)
        is_frozen = keeps is Keeps.NOTHING and not ledger.is_counting
        enforced = (
            ledger.limit if is_within or is_frozen else ledger.enforced.at_least(ledger.limit)
        )
        self.ledger = replace(ledger, enforced=enforced)
        unminted, owed = self._unminted, {site: self._owed_to(site) for site in ledger.reserves}
        if is_within:
            wanted = Keeps.ALL if unminted.covers(sum(owed.values(), NOTHING)) else Keeps.RESERVE
        elif keeps is Keeps.ALL:
            wanted = self._first_drain
        else:
            wanted = keeps if ledger.is_counting else Keeps.NOTHING
        if wanted is not keeps:
            self._begin_era(wanted)
        left = unminted if is_within else unminted.at_most(self._spared)
        for site, lacking in owed.items():
            if amount := lacking.at_most(left):
                left -= self._credit(self._account(site), amount)

    def _appoint(self, site: str) -> None:
        former = self.ledger.centre
        stamp = max(former.stamp + 1, self._tx.revision)
        self.ledger = replace(self.ledger, centre=Appointment(stamp, site, former.is_pooled))
        self._census.setdefault(site, 0)
        if former.site:
            self._notify(former.site)

    def _pool(self, is_pooled: bool) -> None:
        if (centre := self.ledger.centre).site and centre.is_pooled != is_pooled:
            self.ledger = replace(self.ledger, centre=replace(centre, is_pooled=is_pooled))
            self._appoint(centre.site)

    def _is_lost(self, site: str) -> bool:
        """This recount writes it off: it cannot enter the era, and whomever it paid is asked."""
        return site in self.ledger.era.retired and self.ledger.asks_everybody

    def _is_awaited_in_vain(self, site: str) -> bool:
        return self._atlas.is_retired(site) and not self._is_lost(site)

    def _owes_what_may_be_lost(self) -> bool:
        """A site that has been retired since the last recount may hold what a reserve lacks."""
        ledger = self.ledger
        is_news = any(name not in ledger.era.retired for name in self._atlas.retired())
        return is_news and not ledger.is_counting and bool(self._owed)

    def _notify(self, site: str) -> None:
        self._notices.setdefault(site, (0, NOTHING))

    def _notice(self, site: str, order: int, booked: Size, spared: Size) -> Notice:
        ledger, account = self.ledger, self._tx.get(Account, self.ledger.project_id, site)
        is_in_count = account is not None and account.counted_era == ledger.era.number
        is_counted = is_in_count or not ledger.is_counting or account is None
        account = account or self._account(site)
        return Notice(
            self._tx.revision + ledger.stamp_lead,
            account.incarnation,
            account.minted,
            account.burnt,
            ledger.reserves.get(site, NOTHING),
            ledger.counted_era,
            is_counted,
            has_counted_site=is_in_count and ledger.counted_era == ledger.era.number > 0,
            order=order,
            booked=booked,
            spared=spared,
        )

    def _account(self, site: str) -> Account:
        project_id = self.ledger.project_id
        return self._tx.get(Account, project_id, site) or Account(project_id=project_id, site=site)

    def _accounts(self) -> list[Account]:
        return self._tx.query(Account).where(project_id=self.ledger.project_id).all()
