"""One step on one project at one site: the notes that it hears, and those that it then sends."""

import math
from functools import partial
from itertools import islice

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Era, Keeps
from skerry.models.size import Size
from skerry.quota.asking import STEPS, Asking, Stage
from skerry.quota.census import STRETCH
from skerry.quota.centre import Centre
from skerry.quota.habits import generous
from skerry.quota.hand import Hand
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
    are_totals,
)
from skerry.quota.picture import MOST_SPARE
from skerry.quota.pools import buying, supplying
from skerry.quota.pools.depot import Relayed
from skerry.quota.rights import last_restore
from skerry.quota.step import only_advice
from skerry.quota.waiting import MAX_WANTS, OPENING_CHECK_S, Line, unopened, unreachable
from skerry.quota.warnings import Sign, draw_name

# For a reserve that the ledger has yet to fill, and inherited use that it has yet to count.
SLOW_RETRY_S = 3.0
MAX_HOPS, MOST_OTHER_DEPOTS = 8, 3


class Turn(Hand):
    def receive(self, sender: str, envelope: Envelope) -> None:
        if not self.site.is_open():
            return
        was_pooled = self.purse.rights.centre.is_pooled
        self.purse.follow(envelope.era, envelope.centre)
        is_pooled, line = self.purse.rights.centre.is_pooled, self.memory.line
        if is_pooled != was_pooled:
            self._change_ways()
        if is_behind := envelope.centre.is_pooled != is_pooled and sender != self.ledger:
            self.send(sender, Greeting(wants_report=False))
        if line and sender == (self.speaker or self.centre_name):
            line.asking.note_word_from_centre()
        has_lag = envelope.lag_ms and is_pooled
        if has_lag and (self.memory.centre or sender == (self.supplier or self.centre_name)):
            self.memory.pace.hear(envelope.lag_ms, self.step.now)
        for note in envelope.notes:
            if not (is_behind and isinstance(note, Report | Position | Stock)):
                self._hear(sender, envelope.era, note)

    def _change_ways(self) -> None:
        """The project has begun to pool its rights, or stopped."""
        memory, rights = self.memory, self.purse.rights
        for name in memory.depot.customers if memory.depot else ():
            self.send(name, Greeting(wants_report=False))
        memory.centre = memory.depot = memory.customer = None
        self.site.announce(draw_name(self.project_id), NOTHING)
        if memory.line:
            memory.line.asking = Asking()
        self.owes_report |= bool(rights.used or rights.idle)

    def expect_launch(self, sign: Sign) -> bool:
        """True if it has asked for rights."""
        site, memory, rights = self.site, self.memory, self.purse.rights
        if (
            not (memory.line or rights.idle_reserve)
            and rights.keeps is Keeps.ALL
            and site.is_open()
        ):
            with only_advice(site.runtime):
                for name, ask in memory.habits.fetch_ahead(sign, rights, site, self.step).items():
                    self.send(name, ask, is_urgent=True)
        return bool(self.mail)

    def close(self) -> None:
        step, memory, purse, site = self.step, self.memory, self.purse, self.site
        is_resuming = self._deliberate()
        rights = purse.rights
        if (
            purse.owes_statement
            or step.now >= memory.state_at
            or (rights.awaits_ledger and memory.state_at == math.inf)
        ):
            # Its count would write off the rights that cover its parent's copy of an earlier epoch.
            may_count = site.knows_its_use() and not (rights.incarnation and site.is_alone())
            self.send(self.ledger, purse.statement(may_count), purse.owes_statement)
            memory.state_at = step.now + SLOW_RETRY_S if rights.awaits_ledger else math.inf
        purse.save()
        with only_advice(site.runtime):
            site.announce(self.project_id, NOTHING if self.supplier else self.spare())
            if depot := memory.depot:
                for name, stock in depot.review(self.spare().at_least(NOTHING), step.now):
                    self.send(name, supplying.advice(self, stock))
            if memory.centre:
                site.announce(draw_name(self.project_id), memory.centre.usual_draw)
        restored_at = last_restore(step.tx, self.project_id) if self.mail else 0
        lag_ms = memory.pace.own_ms(site.lag_s(), step.now) if self.mail else 0
        for group, notes in self.mail.items():
            envelope = Envelope(
                self.project_id, purse.era_to_send(), rights.centre, notes, restored_at, lag_ms
            )
            step.mail.append((group, envelope, group in self.urgent))
            step.must_commit |= any(isinstance(note, BINDING) for note in notes)
        if is_resuming:
            step.resumes[self.project_id] = rights.idle
        line, centre = memory.line, memory.centre
        due = min(
            memory.state_at,
            memory.watch(site, rights, step.now),
            centre.due if centre else math.inf,
            memory.depot.due if memory.depot else math.inf,
            min(line.asking.due, line.expires_at) if line else math.inf,
        )
        step.wakes[self.project_id] = due if due < math.inf else None

    def _deliberate(self) -> bool:
        """Act until this site and its centre have no more to say. True if launches can run."""
        has_woken_centre = False
        if self.site.name in self.depots[:1]:
            supplying.depot_at(self)
        while True:
            while self.own_mail:
                self._hear(self.site.name, self.purse.rights.era, self.own_mail.popleft())
            if depot := self.memory.depot:
                for relayed in depot.finished(self.step.now):
                    self._be_counted(relayed.centre, relayed.count, relayed)
            if self.own_mail:
                continue
            is_resuming = self._tend_line()
            if self.owes_report or self._is_report_due():
                if self.supplier:
                    buying.tend_stock(self)
                else:
                    self._report()
            if not (self.own_mail or has_woken_centre) and (centre := self._centre()):
                has_woken_centre = True
                centre.wake(
                    self.step.now,
                    self.unneeded().beyond(self.purse.rights.idle_reserve),
                    self.send,
                )
            if not self.own_mail:
                return is_resuming

    def _is_report_due(self) -> bool:
        """Its spare rights may have come back to what the centre believes."""
        memory, now = self.memory, self.step.now
        is_time = now >= memory.habits.report_at
        return is_time and now >= memory.watch(self.site, self.purse.rights, now)

    def _hear(self, sender: str, era: Era, note: Note) -> None:
        purse, line = self.purse, self.memory.line
        is_ledger = sender == self.ledger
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
                self.owes_report |= note.wants_report
            case Position() if self.depots and not is_ledger:
                supplying.supply(self, sender, era, note)
            case Stock() if sender == self.supplier:
                buying.take_stock(self, sender, note)
            case Reading() if self.memory.depot:
                self.memory.depot.take_reading(sender, note)
            case Count(reach=Reach.REGION) if self.depots and not is_ledger:
                lacking, own = note.recall.beyond(self.spare()), purse.rights.incarnation
                onward = replace(note, incarnation=own, recall=lacking, reach=Reach.READING)
                supplying.depot_at(self).relay(sender, note, onward, self.step.now, self.send)
            case Count() if not is_ledger:
                self._be_counted(sender, note)
            case Verdict() if line:
                self._take_verdict(line, note)
            case Report() | Counted() | Standing():
                if centre := self._centre():
                    centre.hear(sender, note, self.step.now, self.send)
                elif isinstance(note, Report) and note.site == sender:
                    self.send(self.centre_name, note)

    def _take_verdict(self, line: Line, verdict: Verdict) -> None:
        name, used = self.site.name, self.purse.rights.used
        verdict = replace(verdict, silent=[group for group in verdict.silent if group != name])
        for customer, onward in line.judge(verdict, name, used, self.project_id).items():
            self.send(customer, onward, is_urgent=True)
        waiters = line.waiters.values()
        # The silent may hold part of a batch, and a depot pays only whole launches.
        line.is_direct |= bool(line.silent) and any(w.least < w.most for w in waiters)
        line.asking.note_verdict()
        if verdict.is_pursued:
            line.asking.note_ask(line.size, self.step.now + STRETCH * self.lag_s)

    def _centre(self) -> Centre | None:
        """If this site is the centre. It has just heard where this site stands."""
        memory, site, now = self.memory, self.site, self.step.now
        if self.centre_name != site.name:
            if former := memory.centre:
                memory.centre = None
                site.announce(draw_name(self.project_id), NOTHING)
                former.hand_over(self.centre_name, now, self.send)
            return None
        if memory.centre is None:
            is_pooled = self.purse.rights.centre.is_pooled
            memory.centre = Centre(site, self.project_id, is_pooled, now, memory.pace)
            memory.centre.begin(self.purse.peers(), now, self.send)
        memory.centre.hear(site.name, self.take_report(), now, self.send)
        return memory.centre

    def _report(self) -> None:
        if self._centre() is None:
            report = self.take_report()
            if self.centre_name != self.ledger:
                # Only an urgent note is sure to show that the centre is out of reach.
                self.send(self.centre_name, report, self.memory.habits.has_said_empty)

    def _serve(self, ask: Ask, is_direct: bool) -> None:
        spare, habits = self.unneeded() if ask.is_forced else self.spare(), self.memory.habits
        is_waiting = is_direct and ask.need and not ask.order
        amount = generous(ask.amount, spare, self.site.policy) if is_waiting else ask.amount
        if ask.is_hedged and self.depots:
            amount = ask.need.at_least(ask.amount.at_most(spare.part(supplying.SURPLUS_SHARE)))
        if ask.is_hunch and self.purse.rights.used:
            amount = habits.ration.take(amount, spare, self.step.tx.now_ms)
        paid = (
            NOTHING
            if ask.site == self.site.name
            else self.pay(ask, amount.at_most(spare), is_direct)
        )
        habits.note_order(ask.order, NOTHING - ask.amount)
        habits.has_traded |= bool(paid) and not ask.order
        self.owes_report |= bool(ask.order) and paid != ask.amount
        if (need := ask.need.beyond(paid)) and not ask.is_hedged:
            self._pass_to_centre(replace(ask, amount=ask.amount.beyond(paid), need=need, order=0))

    def _be_paid(self, payer: str, amount: Size, note: Pay | Notice) -> None:
        habits = self.memory.habits
        if note.order not in habits.orders:
            habits.note_order(note.order, note.booked)
        habits.has_traded |= amount != note.booked
        if line := self.memory.line:
            line.asking.note_payment(payer, amount)
        self.owes_report |= bool(amount) and isinstance(note, Pay) and note.is_repeat

    def _pass_to_centre(self, ask: Ask) -> None:
        if centre := self._centre():
            centre.hear(ask.site, ask, self.step.now, self.send)
        elif ask.hops < MAX_HOPS:
            self._report()
            self.send(self.centre_name, replace(ask, hops=ask.hops + 1), is_urgent=True)

    def _be_counted(self, centre: str, count: Count, relayed: Relayed | None = None) -> None:
        purse, line = self.purse, self.memory.line
        short, idle = line.short(purse.rights.idle) if line else ([], purse.rights.idle)
        is_reading = count.reach is Reach.READING
        if (is_reading or relayed) and self.memory.customer:
            self.memory.customer.note_count(self.step.now)
        if is_reading and centre == self.supplier and self.memory.customer:
            self.memory.customer.hear_from_depot(count.incarnation, self.step.now)
        # A site that gathers rights itself must not lose them to its depot.
        may_recall = not is_reading or (self.speaker if line else self.supplier)
        if count.recall and centre != self.site.name and may_recall:
            recall = Ask(centre, count.incarnation, count.recall, ticket=count.census)
            idle -= self.pay(recall, count.recall.at_most(idle))
        wants = [waiter.size for waiter in short]
        if line and line.silent:
            # The silent may hold the rest, and a census pays only whole wants.
            wants = [part for waiter in short for part in waiter.parts()][:MAX_WANTS]
        if self.speaker:
            wants, short = [], []
        if line and wants and not is_reading:
            # The census now speaks for these launches, and a verdict will follow.
            line.asking.promised = line.size
        # In case the ledger missed a burn that would bring the project within its limit.
        purse.owes_statement |= purse.rights.era.keeps is not Keeps.ALL
        # The ledger asks again only the sites that it has heard of.
        purse.owes_statement |= count.repeats and bool(purse.rights.burnt)
        for payee, pay in purse.payments() if count.repeats else ():
            self.send(payee, pay, is_urgent=True)
        if is_reading:
            return self.send(centre, Reading(count.census, purse.rights.used), True)
        self.send(centre, self.take_report())
        ticket = line.last_ticket if line and short else 0
        counted = Counted(count.census, purse.rights.used, idle, wants, ticket)
        if relayed:
            counted.readings, counted.unread = relayed.readings, list(relayed.silent)
        self.send(centre, counted, True)

    def _tend_line(self) -> bool:
        """Ask for what is lacking. True if some launches can be decided first."""
        memory, line, now = self.memory, self.memory.line, self.step.now
        if line is None:
            return False
        is_open, is_due = self.site.is_open(), now >= line.asking.overdue_at
        if not is_open:
            line.asking.overdue_at = now + OPENING_CHECK_S
            line.expire(now, partial(unopened, self.site.name))
        elif is_due or now >= line.expires_at:
            deciders = list(dict.fromkeys((self.centre_name, self.ledger)))
            is_cut_off = is_due and all(map(self.atlas.is_out_of_reach, deciders))
            refusal = partial(unreachable, self.project_id, self._silent(line, deciders))
            line.expire(math.inf if is_cut_off else now, refusal)
        if line.is_direct:
            supplying.pay_proxies(self, line)
        if not line.waiters:
            memory.line = None
        if not (line.waiters and is_open):
            return bool(line.refused)
        if line.decided(idle := self.purse.rights.idle):
            return True
        if is_due:
            memory.habits.pass_over(line.asking.hoped, now)
            line.asking.note_silence()
            if not self.speaker:
                self._replace_silent_centre(line.asking)
            elif line.asking.stage is Stage.DESERTED:
                line.is_direct, line.asking = True, Asking(Stage.CENSUS)
        need = line.size.beyond(idle + line.asking.coming)
        if need and memory.customer and now < memory.customer.quiet_until:
            line.asking.hold(memory.customer.quiet_until)
        elif not line.asking.holds(need, now) and need:
            self._ask(line, need)
        return False

    def _silent(self, line: Line, deciders: list[str]) -> list[str]:
        away = list(filter(self.atlas.is_out_of_reach, deciders))
        # A line that a new leader has just begun has no verdict either, and may blame nobody.
        if line.silent is None and line.asking.stage is Stage.DESERTED:
            return away or [name for name in deciders if name != self.site.name][:1]
        return list(dict.fromkeys((*away, *(line.silent or ()))))

    def _replace_silent_centre(self, asking: Asking) -> None:
        name, centre = self.site.name, self.centre_name
        # A site that is behind hears every centre late, and must not take on their work.
        is_deserted = asking.stage is Stage.DESERTED and not self.site.lag_s()
        is_silent = is_deserted or self.atlas.is_out_of_reach(centre)
        if is_silent and centre not in (name, self.ledger):
            self.send(self.ledger, Appoint(name), is_urgent=True)

    def _ask(self, line: Line, need: Size) -> None:
        name, asking = self.site.name, line.asking
        ask = Ask(name, self.purse.rights.incarnation, need, need, line.last_ticket)
        ask.is_stuck = asking.stage is not Stage.NEARBY and not asking.promised
        # On a fleet that is short of CPU, asking again soon would make it shorter.
        asking.note_ask(need, self.step.now + STRETCH * self.lag_s)
        if self.memory.customer:
            theirs_s = self.memory.pace.lag_s(self.step.now)
            self.memory.customer.note_ask(not self.speaker, theirs_s, self.step.now)
        if self.speaker:
            return buying.ask_for_launches(self, line, ask)
        if asking.stage is not Stage.NEARBY or self.centre_name == name or self.is_full:
            may_try_others = STEPS[asking.stage].tries_others and not (self.lag_s or self.is_full)
            if ask.is_stuck and may_try_others:
                with only_advice(self.site.runtime):
                    self._ask_nearby(replace(ask, is_stuck=False, is_hedged=True), asking)
            asking.note_far_ask(self.step.now)
            return self._pass_to_centre(ask)
        with only_advice(self.site.runtime):
            ask = self._ask_nearby(ask, asking)
        if ask.need or not self.memory.habits.holders:
            asking.note_far_ask(self.step.now)
        if ask.need:
            self.site.runtime.counts["quota_far_waits"] += 1
            self._pass_to_centre(ask)

    def _ask_nearby(self, ask: Ask, asking: Asking) -> Ask:
        """Returns what must be asked of the centre as well."""
        site, habits, need = self.site, self.memory.habits, ask.need
        if depots := self.depots:
            habits.holders = [(depot, MOST_SPARE) for depot in depots if depot != site.name]
        else:
            habits.look_up_holders(site, self.project_id, self.step.now)
        if not habits.holders:
            return self._ask_depots(ask)
        wanted = replace(ask, amount=need + habits.surplus(need, site.policy))
        for holder, part, more in habits.choose_holders(wanted, site, self.step.now):
            self.send(holder, part, is_urgent=True)
            asking.hoped[holder] = asking.hoped.get(holder, NOTHING) + more.part(site.policy.hope)
            need -= part.need
        return replace(ask, amount=need, need=need)

    def _ask_depots(self, ask: Ask) -> Ask:
        """Only its own passes the ask on. Returns what must be asked of the centre as well."""
        site, atlas, centre = self.site, self.atlas, self.centre_name
        region = atlas.region_of(site.name)
        for neighbour in islice(atlas.regions_near(region), 1, 1 + MOST_OTHER_DEPOTS):
            depot = atlas.depot_of(neighbour, self.project_id)
            if atlas.round_trip_ms(site.name, depot) < site.policy.depots_within_ms:
                self.send(depot, replace(ask, need=NOTHING), is_urgent=True)
        if (depot := atlas.depot_of(region, self.project_id)) in (site.name, centre):
            return ask
        # The ledger is slow, and the depot may know the centre.
        is_hedged = centre != self.ledger
        self.send(depot, replace(ask, is_hedged=is_hedged), is_urgent=True)
        return ask if is_hedged else replace(ask, need=NOTHING)
