"""One step on one project at one site: the notes that it hears, and those that it then sends."""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import islice

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Era, Keeps, Rights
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
    Report,
    Standing,
    Verdict,
    are_totals,
)
from skerry.quota.rights import Purse, last_restore
from skerry.quota.step import Site, Step, only_advice
from skerry.quota.waiting import Line, unreachable
from skerry.quota.warnings import Sign, draw_name

# For a reserve that the ledger has yet to fill, and inherited use that it has yet to count.
SLOW_RETRY_S = 3.0
MAX_HOPS, MOST_OTHER_DEPOTS = 8, 3
MAX_WANTS = 256


@dataclass(slots=True)
class Memory:
    """What a site's leader remembers of one project. All of it may be lost."""

    habits: Habits = field(default_factory=Habits)
    line: Line | None = None
    centre: Centre | None = None
    state_at: float = math.inf
    """When the ledger is next owed a statement."""

    def watch(self, site: Site, rights: Rights, now: float) -> float:
        """When the centre is next owed a report."""
        habits = self.habits
        with only_advice(site.runtime):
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
        if (line := memory.line) and any(waiter.parked.done for waiter in line.waiters):
            line.keep([waiter for waiter in line.waiters if not waiter.parked.done])

    @property
    def _centre_name(self) -> str:
        """The ledger stands in for a centre that is unknown, or is no more."""
        name = self._purse.rights.centre.site
        return name if self._atlas.is_site(name) else self._ledger

    def receive(self, sender: str, envelope: Envelope) -> None:
        if not self._site.is_open():
            return
        self._purse.follow(envelope.era, envelope.centre)
        if self._memory.line and sender == self._centre_name:
            self._memory.line.asking.note_word_from_centre()
        for note in envelope.notes:
            self._hear(sender, envelope.era, note)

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
            site.announce(self._project_id, self._spare())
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
            line.asking.due if line else math.inf,
            min(waiter.gives_up_at for waiter in line.waiters)
            if line and line.waiters
            else math.inf,
        )
        step.wakes[self._project_id] = due if due < math.inf else None

    def _deliberate(self) -> bool:
        """Act until this site and its centre have no more to say. True if launches can run."""
        has_woken_centre = False
        while True:
            while self._own_mail:
                self._hear(self._site.name, self._purse.rights.era, self._own_mail.popleft())
            is_resuming = self._tend_line()
            if self._owes_report or self._is_report_due():
                self._report()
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
            case Count() if not is_ledger:
                self._be_counted(sender, note)
            case Verdict() if line:
                others = [group for group in note.silent if group != self._site.name]
                line.judge(replace(note, silent=others), purse.rights.used, self._project_id)
                line.asking.note_verdict()
                if note.is_pursued:
                    line.asking.note_ask(line.size, self._step.now + 4 * self._site.lag_s())
            case Report() | Counted() | Standing():
                if centre := self._centre():
                    centre.hear(sender, note, self._step.now, self._send)
                elif isinstance(note, Report) and note.site == sender:
                    self._send(self._centre_name, note)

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
            memory.centre = Centre(site, self._project_id)
            memory.centre.greet([self._ledger, *self._purse.peers()], now, self._send)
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

    def _be_counted(self, centre: str, count: Count) -> None:
        purse, line = self._purse, self._memory.line
        short, idle = line.sort_out(purse.rights.idle) if line else ([], purse.rights.idle)
        if count.recall and centre != self._site.name:
            recall = Ask(centre, count.incarnation, count.recall, ticket=count.census)
            idle -= self._pay(recall, count.recall.at_most(idle))
        wants = [waiter.size for waiter in short[:MAX_WANTS]]
        if line and line.silent:
            # The silent may hold the rest, and a census pays only whole wants.
            wants = [part for waiter in short[:MAX_WANTS] for part in waiter.parts()][:MAX_WANTS]
        if line and wants:
            # The census now speaks for these launches, and a verdict will follow.
            line.asking.promised = line.size
        # In case the ledger missed a burn that would bring the project within its limit.
        purse.owes_statement |= purse.rights.era.keeps is not Keeps.ALL
        # The ledger asks again only the sites that it has heard of.
        purse.owes_statement |= count.repeats and bool(purse.rights.burnt)
        for payee, pay in purse.payments() if count.repeats else ():
            self._send(payee, pay, is_urgent=True)
        self._send(centre, self._take_report())
        ticket = short[-1].ticket if short else 0
        self._send(centre, Counted(count.census, purse.rights.used, idle, wants, ticket), True)

    def _tend_line(self) -> bool:
        """Ask for what is lacking. True if some launches can be decided first."""
        memory, rights, now = self._memory, self._purse.rights, self._step.now
        idle, line = rights.idle, memory.line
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
            self._replace_silent_centre(line.asking)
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
        habits.look_up_holders(site, self._project_id, self._step.now)
        if not habits.holders:
            return self._ask_depots(ask)
        habits.learn(site.policy)
        # A burst is likely to go on for as long as it has.
        surplus = Size(*map(round, habits.draw)).at_least(need).part(site.policy.surplus)
        wanted = replace(ask, amount=need + surplus)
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
