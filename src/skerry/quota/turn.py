"""One step on one project at one site: the notes that it hears, and those that it then sends."""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import islice

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Era, Keeps, Pair, Rights
from skerry.models.size import Size
from skerry.quota.asking import STEPS, Asking, Stage
from skerry.quota.centre import Centre
from skerry.quota.habits import Habits, generous
from skerry.quota.notes import (
    BINDING,
    Appoint,
    Ask,
    Count,
    Counted,
    Envelope,
    Greeting,
    Note,
    Notice,
    Pay,
    Position,
    Reach,
    Reading,
    Report,
    Standing,
    Stock,
    Verdict,
    Want,
    are_totals,
)
from skerry.quota.picture import MOST_SPARE
from skerry.quota.pools.customer import SLACK, Customer
from skerry.quota.pools.depot import NOTES_A_REPORT, Depot, Relayed
from skerry.quota.rights import Purse, last_restore
from skerry.quota.step import Site, Step, only_advice
from skerry.quota.waiting import Line, unreachable
from skerry.quota.warnings import Sign, draw_name

# For a reserve that the ledger has yet to fill, and inherited use that it has yet to count.
SLOW_RETRY_S = 3.0
MAX_HOPS, MOST_OTHER_DEPOTS = 8, 3
MAX_WANTS = 256
# A depot pays what launches need from all of its pool, and any surplus from this part of it.
SURPLUS_SHARE = 1 / 3


@dataclass(slots=True)
class Memory:
    """What a site's leader remembers of one project. All of it may be lost."""

    habits: Habits = field(default_factory=Habits)
    line: Line | None = None
    centre: Centre | None = None
    state_at: float = math.inf
    """When the ledger is next owed a statement."""
    customer: Customer | None = None
    depot: Depot | None = None

    def depots(self, site: Site, rights: Rights, now: float) -> list[str]:
        """The nearest, if the project is pooled."""
        if not rights.centre.is_pooled:
            return []
        self.customer = self.customer or Customer()
        return self.customer.depots(site, rights.project_id, now)

    def supplier(self, site: Site, rights: Rights, now: float) -> str | None:
        """Its depot, if it is a customer. The centre is none, as it gathers rights for others."""
        depots = self.depots(site, rights, now)
        return depots[0] if depots and site.name not in (depots[0], rights.centre.site) else None

    def watch(self, site: Site, rights: Rights, now: float) -> float:
        """When the centre is next owed a report, or the depot a position."""
        habits = self.habits
        with only_advice(site.runtime):
            if rights.centre.is_pooled and self.supplier(site, rights, now) and self.customer:
                patience_s = self.customer.patience_s(habits, rights)
            else:
                patience_s = habits.patience_s(rights, site.policy)
            is_due = patience_s < math.inf and self.line is None
            habits.report_at = min(habits.report_at, now + patience_s) if is_due else math.inf
        return habits.report_at


class Turn:
    def __init__(self, site: Site, step: Step, project_id: str, memory: Memory) -> None:
        self._site, self._atlas, self._step, self._memory = site, site.atlas, step, memory
        self._project_id, self._ledger = project_id, site.atlas.ledger_of(project_id)
        self._purse = Purse(step.tx, project_id)
        self._mail: dict[str, list[Note]] = {}
        self._urgent: set[str] = set()
        self._own_mail: deque[Note] = deque()
        self._owes_report = False
        if memory.line:
            memory.line.drop_done()

    @property
    def _centre_name(self) -> str:
        """The ledger stands in for a centre that is unknown, or is no more."""
        name = self._purse.rights.centre.site
        return name if self._atlas.is_site(name) else self._ledger

    @property
    def _depots(self) -> list[str]:
        return self._memory.depots(self._site, self._purse.rights, self._step.now)

    @property
    def _supplier(self) -> str | None:
        return self._memory.supplier(self._site, self._purse.rights, self._step.now)

    @property
    def _speaker(self) -> str | None:
        """The depot that speaks for this site's waiting launches."""
        line = self._memory.line
        return self._supplier if line and not line.is_direct else None

    def receive(self, sender: str, envelope: Envelope) -> None:
        if not self._site.is_open():
            return
        was_pooled = self._purse.rights.centre.is_pooled
        self._purse.follow(envelope.era, envelope.centre)
        is_pooled, line = self._purse.rights.centre.is_pooled, self._memory.line
        if is_pooled != was_pooled:
            self._change_ways()
        if is_behind := envelope.centre.is_pooled != is_pooled and sender != self._ledger:
            self._send(sender, Greeting(wants_report=False))
        if line and sender == (self._speaker or self._centre_name):
            line.asking.note_word_from_centre()
        for note in envelope.notes:
            if not (is_behind and isinstance(note, Report | Position | Stock)):
                self._hear(sender, envelope.era, note)

    def _change_ways(self) -> None:
        """The project has begun to pool its rights, or stopped."""
        memory, rights = self._memory, self._purse.rights
        for name in memory.depot.customers if memory.depot else ():
            self._send(name, Greeting(wants_report=False))
        memory.centre = memory.depot = memory.customer = None
        self._site.announce(draw_name(self._project_id), NOTHING)
        if memory.line:
            memory.line.asking = Asking()
        self._owes_report |= bool(rights.used or rights.idle)

    def expect_launch(self, sign: Sign) -> bool:
        """True if it has asked for rights."""
        site, memory, rights = self._site, self._memory, self._purse.rights
        if (
            not (memory.line or rights.idle_reserve)
            and rights.keeps is Keeps.ALL
            and site.is_open()
        ):
            with only_advice(site.runtime):
                for name, ask in memory.habits.fetch_ahead(sign, rights, site, self._step).items():
                    self._send(name, ask, is_urgent=True)
        return bool(self._mail)

    def close(self) -> None:
        step, memory, purse, site = self._step, self._memory, self._purse, self._site
        is_resuming = self._deliberate()
        rights = purse.rights
        if (
            purse.owes_statement
            or step.now >= memory.state_at
            or (rights.awaits_ledger and memory.state_at == math.inf)
        ):
            self._send(self._ledger, purse.statement(site.knows_its_use()), purse.owes_statement)
            memory.state_at = step.now + SLOW_RETRY_S if rights.awaits_ledger else math.inf
        purse.save()
        with only_advice(site.runtime):
            site.announce(self._project_id, NOTHING if self._supplier else self._spare())
            if depot := memory.depot:
                for name, stock in depot.review(self._spare().at_least(NOTHING), step.now):
                    self._send(name, self._stock(stock))
            if memory.centre:
                site.announce(draw_name(self._project_id), memory.centre.usual_draw)
        restored_at = last_restore(step.tx, self._project_id) if self._mail else 0
        for group, notes in self._mail.items():
            envelope = Envelope(
                self._project_id, purse.era_to_send(), rights.centre, notes, restored_at
            )
            step.mail.append((group, envelope, group in self._urgent))
            step.must_commit |= any(isinstance(note, BINDING) for note in notes)
        if is_resuming:
            step.resumes[self._project_id] = rights.idle
        line, centre = memory.line, memory.centre
        due = min(
            memory.state_at,
            memory.watch(site, rights, step.now),
            centre.due if centre else math.inf,
            memory.depot.due if memory.depot else math.inf,
            line.asking.due if line else math.inf,
            min(waiter.gives_up_at for waiter in line.waiters)
            if line and line.waiters
            else math.inf,
        )
        step.wakes[self._project_id] = due if due < math.inf else None

    def _deliberate(self) -> bool:
        """Act until this site and its centre have no more to say. True if launches can run."""
        has_woken_centre = False
        if self._site.name in self._depots[:1]:
            self._depot()
        while True:
            for relayed in (
                self._memory.depot.finished(self._step.now) if self._memory.depot else ()
            ):
                self._be_counted(relayed.centre, relayed.count, relayed)
            while self._own_mail:
                self._hear(self._site.name, self._purse.rights.era, self._own_mail.popleft())
            is_resuming = self._tend_line()
            if self._owes_report or self._is_report_due():
                self._tell_depot() if self._supplier else self._report()
            if not (self._own_mail or has_woken_centre) and (centre := self._centre()):
                has_woken_centre = True
                centre.wake(
                    self._step.now,
                    self._unneeded().beyond(self._purse.rights.idle_reserve),
                    self._send,
                )
            if not self._own_mail:
                return is_resuming

    def _is_report_due(self) -> bool:
        """Its spare rights may have come back to what the centre believes."""
        memory, now = self._memory, self._step.now
        is_time = now >= memory.habits.report_at
        return is_time and now >= memory.watch(self._site, self._purse.rights, now)

    def _hear(self, sender: str, era: Era, note: Note) -> None:
        purse, line = self._purse, self._memory.line
        is_ledger = sender == self._ledger
        match note:
            case Ask() if note.hops and not note.order:
                self._pass_to_centre(note)
            case Ask():
                self._serve(note, is_direct=sender == note.site)
            case Pay() if not is_ledger:
                self._be_paid(sender, purse.take(sender, era, note), note)
            case Notice() if is_ledger and are_totals(note.minted, note.reserve):
                self._be_paid(sender, purse.hear(era, note), note)
            case Greeting():
                self._owes_report |= note.wants_report
            case Position() if self._depots and not is_ledger:
                self._supply(sender, era, note)
            case Stock() if sender == self._supplier:
                self._take_stock(sender, note)
            case Reading() if self._memory.depot:
                self._memory.depot.take_reading(sender, note)
            case Count(reach=Reach.REGION) if self._depots and not is_ledger:
                lacking, own = note.recall.beyond(self._spare()), purse.rights.incarnation
                onward = Count(note.census, own, lacking, note.repeats, Reach.READING)
                self._depot().relay(sender, note, onward, self._step.now, self._send)
            case Count() if not is_ledger:
                self._be_counted(sender, note)
            case Verdict() if line:
                self._take_verdict(line, note)
            case Report() | Counted() | Standing():
                if centre := self._centre():
                    centre.hear(sender, note, self._step.now, self._send)
                elif isinstance(note, Report) and note.site == sender:
                    self._send(self._centre_name, note)

    def _take_verdict(self, line: Line, verdict: Verdict) -> None:
        name, used = self._site.name, self._purse.rights.used
        verdict = replace(verdict, silent=[group for group in verdict.silent if group != name])
        for customer, onward in line.judge(verdict, name, used, self._project_id).items():
            self._send(customer, onward, is_urgent=True)
        # The silent may hold part of a batch, and a depot pays only whole launches.
        line.is_direct |= bool(line.silent) and any(w.least < w.most for w in line.waiters)
        line.asking.note_verdict()
        if verdict.is_pursued:
            line.asking.note_ask(line.size, self._step.now + 4 * self._site.lag_s())

    def _centre(self) -> Centre | None:
        """If this site is the centre. It has just heard where this site stands."""
        memory, site, now = self._memory, self._site, self._step.now
        if self._centre_name != site.name:
            if former := memory.centre:
                memory.centre = None
                site.announce(draw_name(self._project_id), NOTHING)
                former.hand_over(self._centre_name, now, self._send)
            return None
        if memory.centre is None:
            is_pooled = self._purse.rights.centre.is_pooled
            memory.centre = Centre(site, self._project_id, is_pooled, now)
            memory.centre.begin(self._purse.peers(), now, self._send)
        memory.centre.hear(site.name, self._take_report(), now, self._send)
        return memory.centre

    def _send(self, group: str, note: Note, is_urgent: bool = False) -> None:
        if group == self._site.name:
            self._step.must_commit |= isinstance(note, Counted)
            self._own_mail.append(note)
        else:
            self._mail.setdefault(group, []).append(note)
            if is_urgent:
                self._urgent.add(group)

    def _spare(self) -> Size:
        rights, line = self._purse.rights, self._memory.line
        return rights.idle - (
            rights.idle_reserve.at_least(line.size) if line else rights.idle_reserve
        )

    def _unneeded(self) -> Size:
        """The idle rights that no waiting launch can run with."""
        idle, line = self._purse.rights.idle, self._memory.line
        return line.sort_out(idle)[1] if line else idle

    def _take_report(self) -> Report:
        rights, habits, demand = self._purse.rights, self._memory.habits, 0.0
        with only_advice(self._site.runtime):
            habits.learn(self._site.policy)
            demand = habits.demand_at(self._step.tx.now_ms, self._site.policy)
        name, spare, draws = self._site.name, self._spare(), list(habits.draws)
        used = rights.used + rights.idle - self._unneeded()
        report = Report(name, rights.incarnation, spare, used, demand, draws, habits.orders)
        if depot := self._memory.depot:
            report.demand += depot.demand
            report.served, report.notes, depot.notes = depot.used, depot.notes, 0
        if self._centre_name != self._ledger:
            habits.draws.clear()
        habits.note_report(report, not self._atlas.is_out_of_reach(self._centre_name))
        self._owes_report = False
        return report

    def _report(self) -> None:
        if self._centre() is None:
            report = self._take_report()
            if self._centre_name != self._ledger:
                # Only an urgent note is sure to show that the centre is out of reach.
                self._send(self._centre_name, report, self._memory.habits.has_said_empty)

    def _serve(self, ask: Ask, is_direct: bool) -> None:
        spare, habits = self._unneeded() if ask.is_forced else self._spare(), self._memory.habits
        is_waiting = is_direct and ask.need and not ask.order
        amount = generous(ask.amount, spare, self._site.policy) if is_waiting else ask.amount
        if ask.is_hedged and self._depots:
            amount = ask.need.at_least(ask.amount.at_most(spare.part(SURPLUS_SHARE)))
        if ask.is_hunch and self._purse.rights.used:
            amount = habits.ration.take(amount, spare, self._step.tx.now_ms)
        paid = (
            NOTHING
            if ask.site == self._site.name
            else self._pay(ask, amount.at_most(spare), is_direct)
        )
        habits.note_order(ask.order, NOTHING - ask.amount)
        self._owes_report |= bool(ask.order) and paid != ask.amount
        if (need := ask.need.beyond(paid)) and not ask.is_hedged:
            self._pass_to_centre(replace(ask, amount=ask.amount.beyond(paid), need=need, order=0))

    def _pay(self, ask: Ask, amount: Size, is_direct: bool = False) -> Size:
        purse = self._purse
        before = purse.rights.idle
        if ask.site == self._ledger:
            purse.burn(amount)
        elif self._atlas.is_site(ask.site) and (
            pay := purse.pay(ask.site, ask.incarnation, amount)
        ):
            if ask.order:
                pay.order, pay.booked = ask.order, ask.amount
            # A site that hoped for a surplus must hear that none is coming.
            if ask.order or purse.rights.idle != before or (is_direct and ask.amount != ask.need):
                self._send(ask.site, pay, is_urgent=bool(ask.ticket))
        return before - purse.rights.idle

    def _be_paid(self, payer: str, amount: Size, note: Pay | Notice) -> None:
        habits = self._memory.habits
        if note.order not in habits.orders:
            habits.note_order(note.order, note.booked)
        if line := self._memory.line:
            line.asking.note_payment(payer, amount)
        self._owes_report |= bool(amount) and isinstance(note, Pay) and note.is_repeat

    def _pass_to_centre(self, ask: Ask) -> None:
        if centre := self._centre():
            centre.hear(ask.site, ask, self._step.now, self._send)
        elif ask.hops < MAX_HOPS:
            self._report()
            self._send(self._centre_name, replace(ask, hops=ask.hops + 1), is_urgent=True)

    def _be_counted(self, centre: str, count: Count, relayed: Relayed | None = None) -> None:
        purse, line = self._purse, self._memory.line
        short, idle = line.sort_out(purse.rights.idle) if line else ([], purse.rights.idle)
        # A site that gathers rights itself must not lose them to its depot.
        is_reading = count.reach is Reach.READING
        may_recall = not is_reading or (self._speaker if line else self._supplier)
        if count.recall and centre != self._site.name and may_recall:
            recall = Ask(centre, count.incarnation, count.recall, ticket=count.census)
            idle -= self._pay(recall, count.recall.at_most(idle))
        wants = [waiter.size for waiter in short[:MAX_WANTS]]
        if line and line.silent:
            # The silent may hold the rest, and a census pays only whole wants.
            wants = [part for waiter in short[:MAX_WANTS] for part in waiter.parts()][:MAX_WANTS]
        if self._speaker:
            wants, short = [], []
        if line and wants and not is_reading:
            # The census now speaks for these launches, and a verdict will follow.
            line.asking.promised = line.size
        # In case the ledger missed a burn that would bring the project within its limit.
        purse.owes_statement |= purse.rights.era.keeps is not Keeps.ALL
        # The ledger asks again only the sites that it has heard of.
        purse.owes_statement |= count.repeats and bool(purse.rights.burnt)
        for payee, pay in purse.payments() if count.repeats else ():
            self._send(payee, pay, is_urgent=True)
        if is_reading:
            return self._send(centre, Reading(count.census, purse.rights.used), True)
        self._send(centre, self._take_report())
        ticket = short[-1].ticket if short else 0
        counted = Counted(count.census, purse.rights.used, idle, wants, ticket)
        if relayed:
            counted.readings, counted.unread = relayed.readings, list(relayed.silent)
        self._send(centre, counted, True)

    def _tend_line(self) -> bool:
        """Ask for what is lacking. True if some launches can be decided first."""
        memory, line, now = self._memory, self._memory.line, self._step.now
        if line and line.is_direct:
            self._pay_proxies(line)
        idle = self._purse.rights.idle
        if not (line and line.waiters):
            memory.line = None
            return False
        if not self._site.is_open():
            return line.await_opening(self._site.name, now)
        deciders = list(dict.fromkeys((self._centre_name, self._ledger)))
        is_due = now >= line.asking.overdue_at
        is_cut_off = is_due and all(map(self._atlas.is_out_of_reach, deciders))
        for waiter in line.waiters:
            if waiter.refusal is None and (is_cut_off or now >= waiter.gives_up_at):
                waiter.refusal = unreachable(self._project_id, self._silent(line, deciders))
        if len(line.sort_out(idle)[0]) < len(line.waiters):
            return True
        if is_due:
            memory.habits.pass_over(line.asking.hoped, now)
            line.asking.note_silence()
            if not self._speaker:
                self._replace_silent_centre(line.asking)
            elif line.asking.stage is Stage.DESERTED:
                line.is_direct, line.asking = True, Asking(Stage.CENSUS)
        need = line.size.beyond(idle + line.asking.coming)
        if not line.asking.holds(need, now) and need:
            self._ask(line, need)
        return False

    def _silent(self, line: Line, deciders: list[str]) -> list[str]:
        away = list(filter(self._atlas.is_out_of_reach, deciders))
        # A line that a new leader has just begun has no verdict either, and may blame nobody.
        if line.silent is None and line.asking.stage is Stage.DESERTED:
            return away or [name for name in deciders if name != self._site.name][:1]
        return list(dict.fromkeys((*away, *(line.silent or ()))))

    def _replace_silent_centre(self, asking: Asking) -> None:
        name, centre = self._site.name, self._centre_name
        # A site that is behind hears every centre late, and must not take on their work.
        is_deserted = asking.stage is Stage.DESERTED and not self._site.lag_s()
        is_silent = is_deserted or self._atlas.is_out_of_reach(centre)
        if is_silent and centre not in (name, self._ledger):
            self._send(self._ledger, Appoint(name), is_urgent=True)

    def _ask(self, line: Line, need: Size) -> None:
        name, asking = self._site.name, line.asking
        ask = Ask(name, self._purse.rights.incarnation, need, need, line.last_ticket)
        ask.is_stuck = asking.stage is not Stage.NEARBY and not asking.promised
        # On a fleet that is short of CPU, asking again soon would make it shorter.
        asking.note_ask(need, self._step.now + 4 * self._site.lag_s())
        if self._speaker:
            return self._ask_own_depot(line, ask)
        if asking.stage is not Stage.NEARBY or self._centre_name == name:
            if ask.is_stuck and STEPS[asking.stage].tries_others and not self._site.lag_s():
                with only_advice(self._site.runtime):
                    self._ask_nearby(replace(ask, is_stuck=False, is_hedged=True), asking)
            asking.note_far_ask(self._step.now)
            return self._pass_to_centre(ask)
        with only_advice(self._site.runtime):
            ask = self._ask_nearby(ask, asking)
        if ask.need or not self._memory.habits.holders:
            asking.note_far_ask(self._step.now)
        if ask.need:
            self._site.runtime.counts["quota_far_waits"] += 1
            self._pass_to_centre(ask)

    def _ask_nearby(self, ask: Ask, asking: Asking) -> Ask:
        """Returns what must be asked of the centre as well."""
        site, habits, need = self._site, self._memory.habits, ask.need
        if depots := self._depots:
            habits.holders = [(depot, MOST_SPARE) for depot in depots if depot != site.name]
        else:
            habits.look_up_holders(site, self._project_id, self._step.now)
        if not habits.holders:
            return self._ask_depots(ask)
        wanted = replace(ask, amount=need + habits.surplus(need, site.policy))
        for holder, part, more in habits.choose_holders(wanted, site, self._step.now):
            self._send(holder, part, is_urgent=True)
            asking.hoped[holder] = asking.hoped.get(holder, NOTHING) + more.part(site.policy.hope)
            need -= part.need
        return replace(ask, amount=need, need=need)

    def _ask_depots(self, ask: Ask) -> Ask:
        """Only its own passes the ask on. Returns what must be asked of the centre as well."""
        site, atlas, centre = self._site, self._atlas, self._centre_name
        region = atlas.region_of(site.name)
        for neighbour in islice(atlas.regions_near(region), 1, 1 + MOST_OTHER_DEPOTS):
            depot = atlas.depot_of(neighbour, self._project_id)
            if atlas.round_trip_ms(site.name, depot) < site.policy.depots_within_ms:
                self._send(depot, replace(ask, need=NOTHING), is_urgent=True)
        if (depot := atlas.depot_of(region, self._project_id)) in (site.name, centre):
            return ask
        # The ledger is slow, and the depot may know the centre.
        is_hedged = centre != self._ledger
        self._send(depot, replace(ask, is_hedged=is_hedged), is_urgent=True)
        return ask if is_hedged else replace(ask, need=NOTHING)

    # As a customer.

    def _ask_own_depot(self, line: Line, ask: Ask) -> None:
        site, asking, customer = self._site, line.asking, self._memory.customer or Customer()
        own, *others = self._depots
        surplus = self._memory.habits.surplus(ask.need, site.policy)
        wanted, pool = ask.need + surplus, customer.pool or NOTHING
        is_late = ask.is_stuck and STEPS[asking.stage].tries_others
        if is_late or not pool.part(1 / site.policy.hedge_below).covers(wanted):
            for other in others[:1]:
                self._send(other, replace(ask, amount=wanted, is_stuck=False, is_hedged=True), True)
        if customer.pool is not None and not pool.covers(ask.need):
            surplus = NOTHING
            asking.note_far_ask(self._step.now)
        asking.hoped[own] = asking.hoped.get(own, NOTHING) + surplus.part(site.policy.hope)
        self._tell_depot(surplus, ask.is_stuck)

    def _tell_depot(self, surplus: Size = NOTHING, is_stuck: bool = False) -> None:
        rights, memory, depot = self._purse.rights, self._memory, self._depots[0]
        customer, line, habits = memory.customer or Customer(), memory.line, memory.habits
        short, idle = line.sort_out(rights.idle) if line else ([], rights.idle)
        spare, has_news = idle.beyond(rights.idle_reserve), not self._owes_report
        report = self._take_report()
        habits.believed, customer.may_refill = spare, False
        demand = report.demand + self._site.policy.resident * rights.used.instances**0.75
        received = self._pair(depot).received
        position = Position(
            rights.incarnation, received, spare, report.used, demand, customer.stock, has_news
        )
        if self._speaker:
            position.wants = [Want(w.ticket, w.unit, w.least, w.most) for w in short[:MAX_WANTS]]
            position.surplus, position.is_stuck = surplus, is_stuck
        self._send(depot, position, is_urgent=bool(position.wants))

    def _take_stock(self, depot: str, stock: Stock) -> None:
        customer, line = self._memory.customer or Customer(), self._memory.line
        customer.may_refill |= not (customer.stock or NOTHING).covers(stock.size)
        customer.stock, customer.pool = stock.size, stock.pool
        # Launches may be waiting for it, if the depot has none.
        back = Ask(depot, stock.incarnation, NOTHING, ticket=int(not stock.size))
        self._pay(back, customer.excess(self._spare()))
        self._memory.habits.believed = self._spare().at_least(NOTHING)
        if line and stock.declines and not line.is_direct:
            line.is_direct, line.asking = True, Asking()

    def _pair(self, peer: str) -> Pair:
        project_id, era = self._project_id, self._purse.rights.era.number
        pair = self._step.tx.get(Pair, project_id, era, peer)
        return pair or Pair(project_id=project_id, era=era, peer=peer)

    # As a depot.

    def _depot(self) -> Depot:
        memory = self._memory
        memory.depot = memory.depot or Depot(self._site, self._step.now, self._send)
        return memory.depot

    def _stock(self, size: Size, declines: bool = False) -> Stock:
        return Stock(
            size, self._purse.rights.incarnation, self._spare().at_least(NOTHING), declines
        )

    def _supply(self, site: str, era: Era, position: Position) -> None:
        """Pay for the site's launches or take them into the line, and see to its stock."""
        memory, rights, now, depot = self._memory, self._purse.rights, self._step.now, self._depot()
        stock, pair, has = depot.hear(site, position, now), self._pair(site), position.spare
        if (era.number, position.incarnation) == (pair.era, pair.incarnation):
            has += pair.paid.beyond(position.received)
        short, has = _uncovered(position.wants, has)
        new = memory.line.renew(site, short, now) if memory.line else short
        spare = self._spare().at_least(NOTHING)
        unpaid, left = _uncovered(new, spare)
        wanted = (
            position.surplus if has.covers(stock.part(SLACK)) else position.surplus.at_least(stock)
        )
        more = NOTHING if unpaid else wanted.beyond(has).at_most(left.part(SURPLUS_SHARE))
        pay = self._purse.pay(site, position.incarnation, spare - left + more)
        if pay and (spare != left or more or position.surplus or position.is_stuck):
            self._send(site, pay, is_urgent=bool(position.wants))
        # What comes to it would fill its own reserve first.
        declines = bool(unpaid and rights.idle_reserve)
        if unpaid and not declines:
            memory.line = memory.line or Line.begin(self._site.runtime.random)
            self._site.runtime.counts["quota_proxied_waits"] += len(unpaid)
            memory.line.speak_for(site, position.incarnation, unpaid, now)
        has_excess = not (position.wants or stock.part(1 / SLACK).covers(position.spare))
        if has_excess or unpaid or stock != position.stock:
            self._send(site, self._stock(stock, declines))
        self._owes_report |= depot.notes >= NOTES_A_REPORT

    def _pay_proxies(self, line: Line) -> None:
        short = {waiter.ticket for waiter in line.sort_out(self._purse.rights.idle)[0]}
        owed: dict[tuple[str, int], Size] = {}
        for waiter, proxy in line.proxies():
            proxy.done = waiter.ticket not in short
            if proxy.done and not waiter.refusal:
                payee = proxy.site, proxy.incarnation
                owed[payee] = owed.get(payee, NOTHING) + waiter.size
        line.drop_done()
        for (site, incarnation), amount in owed.items():
            self._pay(Ask(site, incarnation, amount, ticket=1), amount)


def _uncovered(wants: list[Want], rights: Size) -> tuple[list[Want], Size]:
    """Those that these rights are too few for, and the rights that the others leave."""
    short = []
    for want in wants:
        if rights.covers(size := want.unit * want.most):
            rights -= size
        else:
            short.append(want)
    return short, rights
