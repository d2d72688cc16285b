"""One project at one site, for the length of a step: what it has, and what it pays and sends."""

from collections import deque

from skerry.models.quota import NOTHING, Pair
from skerry.models.size import Size
from skerry.quota.memory import Memory
from skerry.quota.notes import Ask, Counted, Note, Report
from skerry.quota.rights import Purse
from skerry.quota.step import Site, Step, only_advice


class Hand:
    def __init__(self, site: Site, step: Step, project_id: str, memory: Memory) -> None:
        self.site, self.atlas, self.step, self.memory = site, site.atlas, step, memory
        self.project_id, self.ledger = project_id, site.atlas.ledger_of(project_id)
        self.purse = Purse(step.tx, project_id)
        self.mail: dict[str, list[Note]] = {}
        self.urgent: set[str] = set()
        self.own_mail: deque[Note] = deque()
        self.owes_report = False

    @property
    def centre_name(self) -> str:
        """The ledger stands in for a centre that is unknown, or is no more."""
        name = self.purse.rights.centre.site
        return name if self.atlas.is_site(name) else self.ledger

    @property
    def depots(self) -> list[str]:
        return self.memory.depots(self.site, self.purse.rights, self.step.now)

    @property
    def supplier(self) -> str | None:
        return self.memory.supplier(self.site, self.purse.rights, self.step.now)

    @property
    def speaker(self) -> str | None:
        """The depot that speaks for this site's waiting launches."""
        line = self.memory.line
        return self.supplier if line and not line.is_direct else None

    @property
    def is_full(self) -> bool:
        customer = self.memory.customer
        return customer is not None and self.step.now < customer.full_until

    @property
    def lag_s(self) -> float:
        """How late answers come: by its own lag, and that of those whom it asks."""
        return self.site.lag_s() + self.memory.pace.lag_s(self.step.now)

    def send(self, group: str, note: Note, is_urgent: bool = False) -> None:
        if group == self.site.name:
            self.step.must_commit |= isinstance(note, Counted)
            self.own_mail.append(note)
        else:
            self.mail.setdefault(group, []).append(note)
            if is_urgent:
                self.urgent.add(group)

    def spare(self) -> Size:
        rights, line = self.purse.rights, self.memory.line
        return rights.idle - (
            rights.idle_reserve.at_least(line.size) if line else rights.idle_reserve
        )

    def unneeded(self) -> Size:
        """The idle rights that no waiting launch can run with."""
        idle, line = self.purse.rights.idle, self.memory.line
        return line.ready(idle)[1] if line else idle

    def take_report(self) -> Report:
        rights, habits, demand = self.purse.rights, self.memory.habits, 0.0
        with only_advice(self.site.runtime):
            habits.learn(self.site.policy)
            demand = habits.demand_at(self.step.tx.now_ms, self.site.policy)
        name, spare, draws = self.site.name, self.spare(), list(habits.draws)
        used = rights.used + rights.idle - self.unneeded()
        report = Report(name, rights.incarnation, spare, used, demand, draws, habits.orders)
        if depot := self.memory.depot:
            report.demand, report.stocked = report.demand + depot.demand, depot.stocked
            report.served, report.notes, depot.notes = depot.used, depot.notes, 0
        if self.centre_name != self.ledger:
            habits.draws.clear()
        habits.note_report(report, not self.atlas.is_out_of_reach(self.centre_name))
        self.owes_report = False
        return report

    def pay(self, ask: Ask, amount: Size, is_direct: bool = False) -> Size:
        purse = self.purse
        before = purse.rights.idle
        if self.site.is_alone():
            return NOTHING
        if ask.site == self.ledger:
            purse.burn(amount)
        elif self.atlas.is_site(ask.site) and (pay := purse.pay(ask.site, ask.incarnation, amount)):
            if ask.order:
                pay.order, pay.booked = ask.order, ask.amount
            # A site that hoped for a surplus must hear that none is coming.
            if ask.order or purse.rights.idle != before or (is_direct and ask.amount != ask.need):
                self.send(ask.site, pay, is_urgent=bool(ask.ticket))
        return before - purse.rights.idle

    def pair(self, peer: str) -> Pair:
        project_id, era = self.project_id, self.purse.rights.era.number
        pair = self.step.tx.get(Pair, project_id, era, peer)
        return pair or Pair(project_id=project_id, era=era, peer=peer)
