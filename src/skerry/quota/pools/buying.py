"""A customer's dealings with its depot."""

import math

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.asking import Asking
from skerry.quota.hand import Hand
from skerry.quota.notes import Ask, Position, Stock, Want
from skerry.quota.pools.customer import Customer
from skerry.quota.waiting import Line


def ask_for_launches(hand: Hand, line: Line, ask: Ask) -> None:
    site, asking, customer = hand.site, line.asking, hand.memory.customer or Customer()
    own, *others = hand.depots
    surplus = hand.memory.habits.surplus(ask.need, site.policy)
    # Its own depot may be drained or stalled, and a burst soon needs more than one pool. But rights
    # that are too scarce for any stock must not travel twice for one launch.
    is_scarce = customer.stock == NOTHING and (customer.pool or NOTHING).covers(ask.need)
    for other in others[: int(not hand.is_full and (ask.is_stuck or not is_scarce))]:
        hand.send(
            other, replace(ask, amount=ask.need + surplus, is_stuck=False, is_hedged=True), True
        )
    if customer.pool is not None and not customer.pool.covers(ask.need):
        surplus = NOTHING
        asking.note_far_ask(hand.step.now)
    asking.hoped[own] = asking.hoped.get(own, NOTHING) + surplus.part(site.policy.hope)
    tell_depot(hand, surplus, ask.is_stuck)


def tend_stock(hand: Hand) -> None:
    """While rights are scarce, a site that has just heard from its depot pays with no offer."""
    customer, memory = hand.memory.customer or Customer(), hand.memory
    if customer.stock == NOTHING and hand.step.now < customer.in_touch_until:
        _give_back(hand, hand.depots[0], customer)
        memory.habits.report_at = math.inf
        if not hand.owes_report and memory.watch(hand.site, hand.purse.rights, 0.0) == math.inf:
            return
    tell_depot(hand)


def tell_depot(hand: Hand, surplus: Size = NOTHING, is_stuck: bool = False) -> None:
    rights, memory, depot = hand.purse.rights, hand.memory, hand.depots[0]
    customer, line, habits = memory.customer or Customer(), memory.line, memory.habits
    short, idle = line.short(rights.idle) if line else ([], rights.idle)
    spare, has_news = idle.beyond(rights.idle_reserve), not hand.owes_report
    report = hand.take_report()
    habits.believed, customer.may_refill = spare, False
    demand = report.demand + hand.site.policy.resident * rights.used.instances**0.75
    received = hand.pair(depot).received
    position = Position(
        rights.incarnation, received, spare, report.used, demand, customer.stock, has_news
    )
    position.draws = report.draws
    if hand.speaker:
        position.wants = [Want(w.ticket, w.unit, w.least, w.most) for w in short]
        position.surplus, position.is_stuck = surplus, is_stuck
    hand.send(depot, position, is_urgent=bool(position.wants))


def take_stock(hand: Hand, depot: str, stock: Stock) -> None:
    customer, line = hand.memory.customer or Customer(), hand.memory.line
    customer.may_refill |= not (customer.stock or NOTHING).covers(stock.size)
    customer.stock, customer.pool = stock.size, stock.pool
    customer.hear_from_depot(stock.incarnation, hand.step.now)
    _give_back(hand, depot, customer)
    if line and stock.declines and not line.is_direct:
        line.is_direct, line.asking = True, Asking()


def _give_back(hand: Hand, depot: str, customer: Customer) -> None:
    # Launches may be waiting for it, if the depot grants no stock.
    back = Ask(depot, customer.incarnation, NOTHING, ticket=int(not customer.stock))
    hand.pay(back, customer.excess(hand.spare()))
    hand.memory.habits.believed = hand.spare().at_least(NOTHING)
