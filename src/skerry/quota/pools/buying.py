"""A customer's dealings with its depot."""

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.asking import Asking
from skerry.quota.hand import MAX_WANTS, Hand
from skerry.quota.notes import Ask, Position, Stock, Want
from skerry.quota.pools.customer import Customer
from skerry.quota.waiting import Line


def ask_for_launches(hand: Hand, line: Line, ask: Ask) -> None:
    site, asking, customer = hand.site, line.asking, hand.memory.customer or Customer()
    own, *others = hand.depots
    surplus = hand.memory.habits.surplus(ask.need, site.policy)
    # Its own depot may be drained or stalled, and a burst soon needs more than one pool.
    for other in others[:1]:
        hand.send(
            other, replace(ask, amount=ask.need + surplus, is_stuck=False, is_hedged=True), True
        )
    if customer.pool is not None and not customer.pool.covers(ask.need):
        surplus = NOTHING
        asking.note_far_ask(hand.step.now)
    asking.hoped[own] = asking.hoped.get(own, NOTHING) + surplus.part(site.policy.hope)
    tell_depot(hand, surplus, ask.is_stuck)


def tell_depot(hand: Hand, surplus: Size = NOTHING, is_stuck: bool = False) -> None:
    rights, memory, depot = hand.purse.rights, hand.memory, hand.depots[0]
    customer, line, habits = memory.customer or Customer(), memory.line, memory.habits
    short, idle = line.sort_out(rights.idle) if line else ([], rights.idle)
    spare, has_news = idle.beyond(rights.idle_reserve), not hand.owes_report
    report = hand.take_report()
    habits.believed, customer.may_refill = spare, False
    demand = report.demand + hand.site.policy.resident * rights.used.instances**0.75
    received = hand.pair(depot).received
    position = Position(
        rights.incarnation, received, spare, report.used, demand, customer.stock, has_news
    )
    if hand.speaker:
        position.wants = [Want(w.ticket, w.unit, w.least, w.most) for w in short[:MAX_WANTS]]
        position.surplus, position.is_stuck = surplus, is_stuck
    hand.send(depot, position, is_urgent=bool(position.wants))


def take_stock(hand: Hand, depot: str, stock: Stock) -> None:
    customer, line = hand.memory.customer or Customer(), hand.memory.line
    customer.may_refill |= not (customer.stock or NOTHING).covers(stock.size)
    customer.stock, customer.pool = stock.size, stock.pool
    # Launches may be waiting for it, if the depot has none.
    back = Ask(depot, stock.incarnation, NOTHING, ticket=int(not stock.size))
    hand.pay(back, customer.excess(hand.spare()))
    hand.memory.habits.believed = hand.spare().at_least(NOTHING)
    if line and stock.declines and not line.is_direct:
        line.is_direct, line.asking = True, Asking()
