"""A project's centre: the site that routes asks to holders, and moves rights ahead of need.

It holds no authority and stores nothing. It only sends asks, which any holder is free to leave
unpaid, so two centres at once, or none, can cost time but no right.
"""

import math

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota import placement
from skerry.quota.census import Census, Send
from skerry.quota.notes import Appoint, Ask, Counted, Hints, Recount, Report, Standing
from skerry.quota.picture import Entry, Picture
from skerry.quota.step import Site, only_advice

MAX_ROUTED_HOPS = 5
# A recount clears every pair's totals, so a project never has many more pairs than this.
ORDERS_AN_ERA = 20_000
# Planning takes time in proportion to the sites, so a wide project is planned less often.
REBALANCE_S_PER_SITE = 0.001
MOVE_EVERY_S = 5.0
IN_TOUCH_S = 1.0


class Centre:
    def __init__(self, site: Site, project_id: str) -> None:
        self._picture = Picture(site, project_id)
        self._census = Census(self._picture, site.runtime.random.getrandbits(61))
        self._atlas, self._policy = site.atlas, site.policy
        self._is_changed = False
        self._rebalance_at = self._deal_at = self._move_at = -math.inf
        self._dealt_spare = NOTHING
        self._recount_after = ORDERS_AN_ERA
        self._to_hint: dict[str, None] = {}
        self._called: dict[str, float] = {}

    @property
    def due(self) -> float:
        if self._census.is_under_way:
            return self._census.due
        return self._rebalance_at if self._is_changed else math.inf

    def greet(self, names: list[str], now: float, send: Send) -> None:
        """Ask those that it has not heard from where they stand."""
        for entry in map(self._picture.entry, names):
            if not entry.is_known and now > entry.hinted_at + self._policy.hints_last_s:
                entry.hinted_at = now - self._policy.hints_last_s / 2
                send(entry.name, Hints([], wants_report=True), False)

    def hear(
        self, sender: str, note: Ask | Report | Counted | Standing, now: float, send: Send
    ) -> None:
        picture = self._picture
        match note:
            case Report() if self._atlas.is_site(note.site):
                before = picture.entry(note.site)
                was_known, spare = before.is_known, before.spare
                entry = picture.hear(note, now)
                was_called = self._called.pop(note.site, None) is not None
                if was_called or not was_known or spare != entry.spare or note.draws:
                    self._is_changed = True
                    self._to_hint[note.site] = None
                if not was_known:
                    entry.hinted_at = self._deal_at = -math.inf
            case Standing() if sender == picture.ledger:
                picture.hear_ledger(note, now)
                self._census.hear(sender, note)
                self._is_changed = True
                strangers = [s for s in note.sites if s not in picture.entries]
                for site in strangers:
                    picture.entry(site).may_hold = True
                self.greet([site for site in strangers if self._atlas.is_site(site)], now, send)
            case Counted():
                self._census.hear(sender, note)
            case Ask() if self._atlas.is_site(note.site):
                is_routed = False
                with only_advice(picture.runtime):
                    is_routed = self._route(note, now, send)
                if not is_routed:
                    self._census.enrol(note)

    def wake(self, now: float, pool: Size, send: Send) -> None:
        self._census.wake(now, pool, send)
        if self._is_changed and now >= self._rebalance_at and not self._census.is_under_way:
            picture, self._is_changed = self._picture, False
            gap_s = REBALANCE_S_PER_SITE * len(picture.entries)
            self._rebalance_at = now + max(gap_s, self._policy.rebalance_every_s)
            with only_advice(picture.runtime):
                self._rebalance(now, send)
            if picture.orders > self._recount_after:
                self._recount_after += ORDERS_AN_ERA
                send(picture.ledger, Recount(), False)

    def hand_over(self, successor: str, now: float, send: Send) -> None:
        """What it knows saves the next centre from learning it again."""
        picture, draws = self._picture, self._picture.draws
        for entry in picture.known():
            demand = placement.demand_of(entry, now, self._policy)
            report = Report(
                entry.name, entry.incarnation, entry.spare, entry.used, demand, draws, []
            )
            send(successor, report, False)
            draws = []

    def _route(self, ask: Ask, now: float, send: Send) -> bool:
        """Order the holders on the shortest way back to pay, if they seem to have enough."""
        picture, atlas = self._picture, self._atlas
        if ask.is_stuck or ask.hops > MAX_ROUTED_HOPS:
            return False
        holders = [e for e in picture.known() if e.name != ask.site and e.spare.at_least(NOTHING)]
        holders.sort(
            key=lambda e: (
                atlas.round_trip_ms(picture.centre, e.name) + atlas.round_trip_ms(e.name, ask.site)
            )
        )
        need, orders = ask.need, []
        wanted = ask.amount
        for holder in (*holders, picture.entry(picture.ledger)):
            part = wanted.at_most(holder.spare).at_least(NOTHING)
            if part and not atlas.is_out_of_reach(holder.name):
                orders.append((holder.name, part, need.at_most(part)))
                wanted, need = wanted - part, need.beyond(part)
                if len(orders) == 1 and need:
                    wanted += need.part(self._policy.surplus / 2)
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

    def _rebalance(self, now: float, send: Send) -> None:
        picture, policy = self._picture, self._policy
        spare = picture.spare.at_least(NOTHING)
        has_shifted = (
            max(spare.share_of(self._dealt_spare), self._dealt_spare.share_of(spare)) > 1.2
        )
        if picture.draws and (now >= self._deal_at or has_shifted):
            self._dealt_spare = spare
            self._deal_at = now + max(policy.deal_every_s, 10 * (self._rebalance_at - now))
            placement.deal(picture, spare, now)
            hubs = [self._atlas.hub_of(region, picture.centre) for region in self._atlas.regions]
            self.greet([*hubs, *(e.name for e in picture.entries.values() if e.share)], now, send)
            if now >= self._move_at and (better := placement.better_centre(picture, now)):
                self._move_at = now + MOVE_EVERY_S
                if picture.entry(better).is_known:
                    send(picture.ledger, Appoint(better), False)
                self.greet([better], now, send)
        placement.set_targets(picture, spare)
        for payer, payee, amount in placement.transfers(picture):
            if payer.name != picture.centre or now < payee.heard_at + IN_TOUCH_S:
                ask = picture.book(payer.name, Ask(payee.name, payee.incarnation, amount), now)
                send(payer.name, ask, False)
            elif now > self._called.get(payee.name, -math.inf) + IN_TOUCH_S:
                # This site may be cut off, and would then pay away all that it has to live on.
                self._called[payee.name] = now
                send(payee.name, Hints([], wants_report=True), False)
        self._hint(now, send)

    def _hint(self, now: float, send: Send) -> None:
        picture, atlas, policy = self._picture, self._atlas, self._policy
        sites, self._to_hint = self._to_hint, {}
        sites |= {atlas.hub_of(atlas.region_of(site), picture.centre): None for site in sites}
        holders: list[Entry] | None = None
        for entry in map(picture.entry, sites):
            if now > entry.hinted_at + policy.hints_last_s:
                entry.hinted_at, name = now, entry.name
                holders = holders or [e for e in picture.known() if e.target]
                others = sorted(holders, key=lambda e: atlas.round_trip_ms(name, e.name))
                hints = [(e.name, e.target) for e in others[: policy.hints_kept] if e.name != name]
                send(name, Hints(hints), False)
