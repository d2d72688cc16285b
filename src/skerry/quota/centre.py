"""A project's centre: the site that routes asks to holders, and moves rights ahead of need.

It holds no authority and stores nothing. It only sends asks, which any holder is free to leave
unpaid, so two centres at once, or none, can cost time but no right.
"""

import math
from collections.abc import Iterator
from functools import reduce
from itertools import accumulate

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota import placement
from skerry.quota.census import Census, Send
from skerry.quota.exposure import Exposure
from skerry.quota.habits import generous
from skerry.quota.notes import Appoint, Ask, Counted, Greeting, Recount, Report, Standing, Verdict
from skerry.quota.pace import Pace
from skerry.quota.picture import Entry, Picture
from skerry.quota.pools import levelling
from skerry.quota.pools.choice import Choice
from skerry.quota.step import Site, only_advice
from skerry.runtime.strain import LATE_S

MAX_ROUTED_HOPS = 5
# A recount clears every pair's totals, so a project never has many more pairs than this.
ORDERS_AN_ERA = 20_000
# Planning takes time in proportion to the sites, so a wide project is planned less often.
REBALANCE_S, REBALANCE_S_PER_SITE = 0.1, 0.002
# A node that is short of CPU has better things to do.
STRAINED_REBALANCE_S = 2.0
MOVE_EVERY_S = GREET_AGAIN_S = SHED_AGAIN_S = 5.0
IN_TOUCH_S = 1.0
# By then the ledger has pooled the project, and the depots count it.
POOLING_S = 2.0
# While a region holds more than may be lost with it, the next deal follows this soon.
SPREAD_AFTER_S = 2.0
# A project's first launches may come at many sites at once, and need what a new centre would move.
SETTLE_S = 0.4
# A site that comes into use with this much of the demand gets its share at once.
NOTABLE = 0.02
# With this many times a need to spare, nobody has to be careful with it.
AMPLE = 8
# A step does about a millisecond of dealing, or sends this many greetings, and pauses.
WORK_A_STEP, NOTES_A_STEP, PAUSE_S = 1000, 24, 0.005
# A wider project has rights everywhere, and its picture is too long to hand over in a step.
MAX_SITES_TO_MOVE = 150


class Centre:
    def __init__(
        self,
        site: Site,
        project_id: str,
        is_pooled: bool = False,
        now: float = 0.0,
        pace: Pace | None = None,
    ) -> None:
        self.is_pooled, self._may_pool = is_pooled, site.may_pool
        self._picture = Picture(site, project_id, is_pooled)
        self._choice = Choice(self._picture, now)
        self._census = Census(self._picture, site.runtime.random.getrandbits(61), pace)
        self._atlas, self._policy = site.atlas, site.policy
        self._is_changed = False
        self._rebalance_at = self._dealt_at = self._deal_at = self._move_at = -math.inf
        self._shed_at, self._has_tried_to_spread = math.inf, False
        self._dealt, self._largest_need = (NOTHING, NOTHING), NOTHING
        self._recount_after, self._unwanted = ORDERS_AN_ERA, NOTHING
        self._dealing: Iterator[int] | None = None
        self._to_greet: list[str] = []
        self.usual_draw = NOTHING
        self._called: dict[str, float] = {}

    @property
    def due(self) -> float:
        rebalance_at = self._rebalance_at if self._may_rebalance else math.inf
        return min(self._census.due, rebalance_at, self._shed_at, self._choice.due)

    @property
    def _may_rebalance(self) -> bool:
        """Not while a census gathers rights, unless there are far more than it needs."""
        is_scarce = self._census.is_under_way and not self._is_ample(self._largest_need)
        return self._is_changed and not is_scarce

    def _is_ample(self, need: Size) -> bool:
        return self._picture.spare.covers(need * AMPLE)

    def begin(self, peers: list[str], now: float, send: Send) -> None:
        """`peers` are the sites that its own has traded with."""
        picture = self._picture
        self.greet([picture.ledger, *(picture.depots() if self.is_pooled else peers)], now, send)

    def greet(self, names: list[str], now: float, send: Send) -> None:
        """Ask those that it has not heard from where they stand."""
        for entry in map(self._picture.entry, names):
            if not entry.is_known and now > self._called.get(entry.name, -math.inf) + GREET_AGAIN_S:
                self._called[entry.name] = now
                send(entry.name, Greeting(), False)

    def hear(
        self, sender: str, note: Ask | Report | Counted | Standing, now: float, send: Send
    ) -> None:
        picture = self._picture
        self._note_load(sender, note, now)
        match note:
            case Report() if self._atlas.is_site(note.site):
                before = picture.entry(note.site)
                was_known, spare, was_used = before.is_known, before.spare, before.used
                entry = picture.hear(note, now)
                was_called = self._called.pop(note.site, None) is not None
                is_news = not was_known or spare != entry.spare or note.draws
                self._has_tried_to_spread &= not is_news
                if is_news or was_called:
                    self._is_changed = True
                is_notable = entry.demand > NOTABLE * picture.weight
                if not was_known or (entry.used and not was_used and is_notable):
                    self._deal_at = -math.inf
            case Standing() if sender == picture.ledger:
                picture.hear_ledger(note, now)
                self._census.hear(sender, note)
                self._is_changed = True
                strangers = [site for site in note.sites if site not in picture.entries]
                for site in strangers:
                    picture.entry(site).may_hold = True
                self.greet([site for site in strangers if self._atlas.is_site(site)], now, send)
            case Counted():
                self._census.hear(sender, note)
            case Ask() if self._atlas.is_site(note.site):
                is_routed = False
                with only_advice(picture.runtime):
                    is_routed = self._route(note, now, send)
                if not is_routed and self._may_be_paid(note):
                    # A verdict that decides nothing makes the site ask again, if it still must.
                    send(note.site, Verdict(note.ticket, None, NOTHING, [], []), True)
                elif not is_routed:
                    earlier = self._largest_need if self._census.is_under_way else NOTHING
                    self._largest_need = earlier.at_least(note.need)
                    self._census.enrol(note)

    def wake(self, now: float, pool: Size, send: Send) -> None:
        census, choice, will_pool = self._census, self._choice, not self.is_pooled
        if must_pool := census.is_due(now) and choice.must_pool_to_count(now) and self._may_pool():
            census.put_off(now + POOLING_S)
        census.wake(now, pool, send)
        if must_pool or (choice.wants_change(now) and (self.is_pooled or self._may_pool())):
            send(self._picture.ledger, Appoint(self._picture.centre, will_pool), will_pool)
        if self._move_at == -math.inf:
            self._rebalance_at, self._move_at = now + SETTLE_S, now + 4 * SETTLE_S
        if now >= self._shed_at:
            self._is_changed, self._shed_at = True, math.inf
        if self._may_rebalance and now >= self._rebalance_at:
            picture, self._is_changed = self._picture, False
            gap_s = STRAINED_REBALANCE_S if picture.lag_s() else REBALANCE_S
            self._rebalance_at = now + max(gap_s, REBALANCE_S_PER_SITE * len(picture.entries))
            with only_advice(picture.runtime):
                (self._level if self.is_pooled else self._rebalance)(now, send)
            if picture.orders > self._recount_after:
                self._recount_after += ORDERS_AN_ERA
                send(picture.ledger, Recount(), False)

    def hand_over(self, successor: str, now: float, send: Send) -> None:
        """What it knows saves the next centre from learning it again."""
        picture, draws = self._picture, self._picture.draws
        for e in picture.known():
            demand = e.demand_at(now, self._policy)
            report = Report(e.name, e.incarnation, e.spare, e.used, demand, draws, [])
            send(successor, report, False)
            draws = []

    def _note_load(self, sender: str, note: Ask | Report | Counted | Standing, now: float) -> None:
        """Answers to its greetings are no load, or a new centre would find every project busy."""
        picture = self._picture
        match note:
            case Report() if note.notes:
                self._choice.note(sender, note.notes, now)
            case Report() if not note.draws or sender in self._called or sender == picture.centre:
                pass
            case Report() | Ask() | Counted():
                # A note is a greater load to a centre that is behind.
                self._choice.note(sender, 1 + picture.lag_s() / LATE_S, now)

    def _may_be_paid(self, ask: Ask) -> bool:
        """One that comes back from an order has mostly been paid by others, and needs no census."""
        return ask.hops > 2 and self._picture.spare.covers(ask.need)

    def _route(self, ask: Ask, now: float, send: Send) -> bool:
        """Order the holders on the shortest way back to pay, if they seem to have enough."""
        picture, atlas = self._picture, self._atlas
        if ask.hops > MAX_ROUTED_HOPS:
            return False
        if ask.is_stuck:
            # With rights in plenty, the first ask was most likely slow. A census would be slower.
            asker = picture.entry(ask.site)
            if now < asker.stuck_at + GREET_AGAIN_S or not self._is_ample(ask.need):
                return False
            asker.stuck_at, ask = now, replace(ask, is_stuck=False)
        holders = [e for e in picture.known() if e.name != ask.site and e.spare.at_least(NOTHING)]
        holders.sort(
            key=lambda e: (
                atlas.round_trip_ms(picture.centre, e.name) + atlas.round_trip_ms(e.name, ask.site)
            )
        )
        orders: list[tuple[str, Size, Size]] = []
        need, wanted = ask.need, ask.amount
        for holder in (*holders, picture.entry(picture.ledger)):
            spare = holder.in_hand(now)
            part = (wanted if orders else generous(wanted, spare, self._policy)).at_most(spare)
            if part and not atlas.is_out_of_reach(holder.name):
                orders.append((holder.name, part, need.at_most(part)))
                wanted, need = wanted.beyond(part), need.beyond(part)
                if len(orders) == 1 and need:
                    wanted += need.part(0.5)
                if not wanted or (holder.name == picture.centre and not need):
                    break
        if need:
            return False
        for payer, part, needed in orders:
            if payer != picture.ledger or needed:
                order = replace(ask, amount=part, need=needed, hops=ask.hops + 1)
                send(payer, picture.book(payer, order, now), True)
        self._is_changed = True
        return True

    def _plan(self, spare: Size, now: float) -> Iterator[int]:
        picture = self._picture
        self._unwanted = yield from placement.deal(picture, spare, now)
        draws = sorted(picture.draws, key=lambda draw: draw.share_of(spare))
        usual = draws[: math.ceil(self._policy.foreseen * len(draws))]
        self.usual_draw = reduce(Size.at_least, usual, NOTHING)
        depots = list(map(picture.depot_of, self._atlas.regions))
        holders = (e.name for e in picture.entries.values() if e.share and not e.is_known)
        self._to_greet = [
            *holders,
            *(depot for depot in depots if not picture.entry(depot).is_known),
        ]
        yield len(picture.entries)

    def _level(self, now: float, send: Send) -> None:
        picture = self._picture
        self.greet(picture.depots(), now, send)
        for payer, payee, amount in levelling.transfers(picture, now):
            self._order(payer, payee, amount, now, send)

    def _order(self, payer: Entry, payee: Entry, amount: Size, now: float, send: Send) -> None:
        picture = self._picture
        if payer.name != picture.centre or now < payee.heard_at + IN_TOUCH_S:
            ask = picture.book(payer.name, Ask(payee.name, payee.incarnation, amount), now)
            send(payer.name, ask, False)
        elif now > self._called.get(payee.name, -math.inf) + IN_TOUCH_S:
            # This site may be cut off, and would then pay away all that it has to live on.
            self._called[payee.name] = now
            send(payee.name, Greeting(), False)

    def _rebalance(self, now: float, send: Send) -> None:
        picture, policy = self._picture, self._policy
        spare, dealing, self._dealing = picture.spare.at_least(NOTHING), self._dealing, None
        is_busy = dealing or self._to_greet
        exposure = Exposure(picture, spare)
        sizes = spare, exposure.wanted
        has_shifted = any(
            max(size.share_of(dealt), dealt.share_of(size)) > policy.deal_on_shift
            for size, dealt in zip(sizes, self._dealt, strict=True)
        )
        if picture.draws and (now >= self._deal_at or has_shifted) and not is_busy:
            dealing, self._dealt = self._plan(spare, now), sizes
            self._dealt_at, self._deal_at = now, now + policy.deal_every_s
            self._has_tried_to_spread = bool(exposure.overfull_regions())
        if dealing and any(work > WORK_A_STEP for work in accumulate(dealing)):
            self._dealing = dealing
        self.greet(self._to_greet[-NOTES_A_STEP:], now, send)
        del self._to_greet[-NOTES_A_STEP:]
        if self._dealing or self._to_greet:
            self._is_changed, self._rebalance_at = True, now + PAUSE_S
            return
        may_move = dealing and now >= self._move_at and len(picture.entries) <= MAX_SITES_TO_MOVE
        better = placement.better_centre(picture, now) if may_move else None
        if better and picture.entry(better).is_known:
            self._move_at = now + MOVE_EVERY_S
            send(picture.ledger, Appoint(better), False)
        orders = picture.orders
        for payer, payee, amount in placement.transfers(picture, self._unwanted):
            self._order(payer, payee, amount, now, send)
        if exposure.holds_too_much(picture.entry(picture.centre)):
            # It may be cut off, and nobody will tell it when the others can be paid again.
            self._shed_at = now + SHED_AGAIN_S
        elif not self._has_tried_to_spread and exposure.overfull_regions():
            self._deal_at = min(self._deal_at, self._dealt_at + SPREAD_AFTER_S)
            self._shed_at = max(self._deal_at, self._rebalance_at)
        if picture.orders - orders >= placement.MAX_PAYEES // 2:
            self._is_changed, self._rebalance_at = True, now + REBALANCE_S
