"""A depot's dealings with its customers."""

from skerry.models.quota import NOTHING, Era
from skerry.models.size import Size
from skerry.quota.hand import Hand
from skerry.quota.notes import Ask, Position, Stock, Want
from skerry.quota.pools.customer import SLACK
from skerry.quota.pools.depot import NOTES_A_REPORT, Depot
from skerry.quota.waiting import Line, Proxy

# A depot pays what launches need from all of its pool, and any surplus from this part of it.
SURPLUS_SHARE = 1 / 3


def depot_at(hand: Hand) -> Depot:
    memory = hand.memory
    memory.depot = memory.depot or Depot(hand.site, hand.step.now, hand.send)
    return memory.depot


def advice(hand: Hand, size: Size, declines: bool = False) -> Stock:
    return Stock(size, hand.purse.rights.incarnation, hand.spare().at_least(NOTHING), declines)


def supply(hand: Hand, site: str, era: Era, position: Position) -> None:
    """Pay for the site's launches or take them into the line, and see to its stock."""
    memory, rights, now, depot = hand.memory, hand.purse.rights, hand.step.now, depot_at(hand)
    stock, pair, has = depot.hear(site, position, now), hand.pair(site), position.spare
    if (era.number, position.incarnation) == (pair.era, pair.incarnation):
        has += pair.paid.beyond(position.received)
    short, has = _uncovered(position.wants, has)
    new = memory.line.renew(site, short, now) if memory.line else short
    spare = hand.spare().at_least(NOTHING)
    unpaid, left = _uncovered(new, spare)
    wanted = position.surplus if has.covers(stock.part(SLACK)) else position.surplus.at_least(stock)
    more = NOTHING if unpaid else wanted.beyond(has).at_most(left.part(SURPLUS_SHARE))
    amount = NOTHING if hand.site.is_alone() else spare - left + more
    pay = hand.purse.pay(site, position.incarnation, amount)
    if pay and (spare != left or more or position.surplus or position.is_stuck):
        hand.send(site, pay, is_urgent=bool(position.wants))
    # What comes to it would fill its own reserve first.
    declines = bool(unpaid and rights.idle_reserve)
    if unpaid and not declines:
        memory.line = memory.line or Line.begin(hand.site.runtime.random)
        hand.site.runtime.counts["quota_proxied_waits"] += len(unpaid)
        memory.line.speak_for(site, position.incarnation, unpaid, now)
    has_excess = not (position.wants or stock.part(1 / SLACK).covers(position.spare))
    if has_excess or unpaid or stock != position.stock:
        hand.send(site, advice(hand, stock, declines))
    memory.habits.draws += position.draws  # The latest go on to the centre.
    hand.owes_report |= depot.notes >= NOTES_A_REPORT


def pay_proxies(hand: Hand, line: Line) -> None:
    owed: dict[tuple[str, int], Size] = {}
    for waiter in line.decided(hand.purse.rights.idle):
        if isinstance(proxy := waiter.parked, Proxy):
            line.remove(waiter)
            if not waiter.refusal:
                payee = proxy.site, proxy.incarnation
                owed[payee] = owed.get(payee, NOTHING) + waiter.size
    for (site, incarnation), amount in owed.items():
        hand.pay(Ask(site, incarnation, amount, ticket=1), amount)


def _uncovered(wants: list[Want], rights: Size) -> tuple[list[Want], Size]:
    """Those that these rights are too few for, and the rights that the others leave."""
    short = []
    for want in wants:
        if rights.covers(size := want.unit * want.most):
            rights -= size
        else:
            short.append(want)
    return short, rights
