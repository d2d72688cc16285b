"""The centre's last resort for a short site: it reads every holder's use, and gathers what is idle.

It goes on, round after round, until each launch has been paid or its `Tally` shows no room for it.
Gathered rights go to whole launches, in the order in which their sites asked. So two half-funded
sites cannot take from each other for ever.
"""

import logging
import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import chain

from msgspec.structs import astuple

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.notes import Ask, Count, Counted, Note, Reach, Recount, Standing
from skerry.quota.pace import Pace
from skerry.quota.picture import ONE_OF_EACH, Picture
from skerry.quota.tally import Tally

Send = Callable[[str, Note, bool], None]

# Longer than the farthest round trip and a region's commit. It grows while answers come late.
PATIENCE_S, MOST_PATIENCE_S = 0.8, 3.0
GAP_S = 0.08
GAP_S_PER_SITE = 0.001
# After a round that has every depot read its region.
POOLED_GAP_S = 0.25
# Every depot's answer changes every tally, so ended rounds are judged again only this often.
POOLED_JUDGE_S = 0.1
MAX_OPEN, MAX_UNDECIDED = 3, 8
STRETCH = 4
# While holders seem to have this many times the need, a round recalls only that, from the richest.
MARGIN = 2
# After so many in a row that find room but not the rights, it asks every site to send its totals
# again. That heals a lost payment. Only if all answer and rights are still missing does it recount.
WIDE_AFTER, WIDE_EVERY_S, MOST_ASKED = 2, 5.0, 500
# Rights that the first such round misses may only be on their way, so the next counts after this.
# A round reads its holders about halfway through.
IN_FLIGHT_S = 0.5
LOG_EVERY_S = 60.0
log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Asker:
    ask: Ask
    wants: list[Size] = field(default_factory=list)
    idle: Size = NOTHING
    ticket: int = 0
    """The newest launch that was short when it last answered."""


@dataclass(slots=True)
class _Round:
    number: int
    began: float
    ends_at: float
    tally: Tally
    awaited: dict[str, None]
    is_wide: bool
    uncounted: tuple[str, ...] = ()
    has_paid: bool = False
    judged: Size = NOTHING
    """The tally's total at its last verdicts."""


def _may_fit(want: Size, room: Size | None) -> bool:
    """A project that is over its limit in one unit may still resize into the others."""
    return room is None or room.at_least(NOTHING).covers(want)


def _in_scarce_units(recall: Size, pool: Size) -> Size:
    units = zip(astuple(recall), astuple(pool), strict=True)
    return Size(*(wanted if wanted > held else 0 for wanted, held in units))


class Census:
    def __init__(self, picture: Picture, first_number: int, pace: Pace | None = None) -> None:
        self._pace = pace or Pace()
        self._picture, self._atlas, self._number = picture, picture.atlas, first_number
        self._askers: dict[str, _Asker] = {}
        self._uncounted: dict[str, int] = {}
        self._rounds: list[_Round] = []
        self._undecided: deque[_Round] = deque(maxlen=MAX_UNDECIDED)
        self._silent: list[str] = []
        self._blamed: list[str] = []
        # When each group was first asked since it last answered.
        self._asked_at: dict[str, float] = {}
        self._next_at = self._soonest_at = self._judge_at = -math.inf
        self._failures, self._failed_at = 0, -math.inf
        self._patience_s, self._logged_at = PATIENCE_S, -math.inf
        self._wide_at, self._healed_at = -math.inf, math.inf
        self._unreached: list[str] = []
        self._to_read: dict[str, int] = {}

    @property
    def is_under_way(self) -> bool:
        return bool(self._rounds or self._uncounted)

    @property
    def due(self) -> float:
        may_begin = self._uncounted and len(self._rounds) < MAX_OPEN
        ends_at = self._rounds[0].ends_at if self._rounds else math.inf
        return min(ends_at, self._next_at if may_begin else math.inf)

    def is_due(self, now: float) -> bool:
        """Whether a round should begin."""
        return bool(self._uncounted) and len(self._rounds) < MAX_OPEN and now >= self._next_at

    def put_off(self, until: float) -> None:
        self._next_at = self._soonest_at = until

    def enrol(self, ask: Ask) -> None:
        asker = self._askers.setdefault(ask.site, _Asker(ask))
        is_repeat = ask.site in self._uncounted and ask is not asker.ask and not ask.is_stuck
        asker.ask = replace(ask, need=ask.need + asker.ask.need) if is_repeat else ask
        self._uncounted[ask.site] = (
            max(ask.ticket, self._uncounted.get(ask.site, 0)) if is_repeat else ask.ticket
        )

    def hear(self, sender: str, answer: Counted | Standing) -> None:
        """A later reading serves the earlier rounds too."""
        self._asked_at.pop(sender, None)
        if not self._number - 2 * MAX_OPEN <= answer.census <= self._number:
            return
        is_late = not self._rounds or answer.census < self._rounds[0].number
        if is_late and sender in self._silent:
            # It is slow and not away, and asking it more often would make it slower.
            self._patience_s = min(2 * PATIENCE_S + self._patience_s / 2, MOST_PATIENCE_S)
        for round_ in (*self._undecided, *self._rounds):
            if round_.number <= answer.census:
                round_.awaited.pop(sender, None)
                if isinstance(answer, Standing):
                    self._take_standing(round_, answer)
                else:
                    round_.tally.count(sender, answer.used)
        if isinstance(answer, Counted) and (answer.readings or answer.unread):
            self._take_readings(answer)
        if isinstance(answer, Counted) and not is_late and (answer.wants or sender in self._askers):
            incarnation = self._picture.entry(sender).incarnation
            ask = Ask(sender, incarnation, NOTHING)
            asker = self._askers.setdefault(sender, _Asker(ask))
            asker.wants, asker.ticket = answer.wants, answer.ticket
            # It may have answered before an earlier round's payment came, and must not get two.
            asker.idle = answer.idle + self._coming(sender)

    def wake(self, now: float, pool: Size, send: Send) -> None:
        """`pool` is what the centre's own site could pay."""
        for site, number in self._to_read.items():
            send(site, Count(number, 0, NOTHING), True)
        self._to_read = {}
        if self._rounds:
            self._fund(pool, now, send)
        if now >= self._judge_at or (self._rounds and self._is_over(self._rounds[0], now)):
            self._judge_at = now + POOLED_JUDGE_S * self._picture.is_pooled
            for round_ in self._undecided:
                if round_.tally.total != round_.judged:
                    self._judge_again(round_, send)
        while self._rounds and self._is_over(self._rounds[0], now):
            self._conclude(self._rounds.pop(0), now, send)
        if self.is_due(now):
            self._begin(now, send, NOTHING if self._picture.centre in self._askers else pool)
        if not self._askers:
            self._undecided.clear()

    def _take_readings(self, answer: Counted) -> None:
        """It asks the sites that the depot did not hear from itself, and so learns why."""
        rounds = [r for r in (*self._undecided, *self._rounds) if r.number <= answer.census]
        for site, used in answer.readings.items():
            self._asked_at.pop(site, None)
            # An earlier round has at least what a later one has.
            for round_ in reversed(rounds):
                if not round_.tally.count(site, used):
                    break
        is_open = self._rounds and self._rounds[0].number <= answer.census
        for site in filter(self._atlas.is_site, answer.unread if is_open else ()):
            rounds[-1].awaited[site], self._to_read[site] = None, rounds[-1].number
            self._asked_at.setdefault(site, rounds[-1].began)

    def _take_standing(self, round_: _Round, standing: Standing) -> None:
        reserves, tally = standing.reserves.items(), round_.tally
        tally.reserves = {site: size for site, size in reserves if not self._atlas.is_retired(site)}
        tally.limit, round_.uncounted = standing.limit, standing.uncounted

    def _begin(self, now: float, send: Send, pool: Size = NOTHING) -> None:
        picture = self._picture
        is_wide = self._failures >= WIDE_AFTER and now >= self._wide_at
        if is_wide:
            self._wide_at, self._healed_at = now + WIDE_EVERY_S, math.inf
        depots = picture.depots() if picture.is_pooled else []
        sites = depots or (self._everybody() if is_wide else picture.possible_holders())
        awaited = dict.fromkeys([*sites, *self._uncounted, picture.ledger, picture.centre])
        needs = [self._askers[site].ask.need + self._askers[site].idle for site in self._uncounted]
        # A project at its limit is refused without moving any rights.
        room = None if depots else picture.room()
        least = sum(needs, NOTHING).at_most(ONE_OF_EACH) or ONE_OF_EACH
        has_room = self._failures or _may_fit(least, room)
        wants = Counter(chain.from_iterable(asker.wants for asker in self._askers.values()))
        wanted = sum((want * count for want, count in wants.items()), NOTHING)
        recall = sum(needs, NOTHING).at_least(wanted) if has_room else NOTHING
        parts = self._parts_of(recall)
        if parts and not self._failures:
            # Such a round can pay launches. It reads too little to refuse any.
            awaited, depots = dict.fromkeys([*parts, *self._uncounted, picture.centre]), []
        least_gap_s = POOLED_GAP_S if depots else GAP_S
        least_gap_s = max(least_gap_s, GAP_S_PER_SITE * len(awaited))
        gap_s = max(least_gap_s, (self._patience_s - PATIENCE_S) / 2)
        # A centre that is behind would take every holder for silent, and ask them all again.
        lag_s = STRETCH * picture.lag_s()
        gap_s += (picture.lag_s() if depots else lag_s) + self._pace.lag_s(now)
        self._number += 1
        tickets = {site: asker.ticket for site, asker in self._askers.items() if asker.wants}
        tickets |= {site: max(t, tickets.get(site, 0)) for site, t in self._uncounted.items()}
        ends_at = now + self._patience_s + lag_s + 2 * self._pace.lag_s(now)
        self._rounds.append(_Round(self._number, now, ends_at, Tally(tickets), awaited, is_wide))
        if now > self._next_at + MOST_PATIENCE_S:
            self._asked_at.clear()
        self._uncounted, self._next_at, self._soonest_at = {}, now + gap_s, now + least_gap_s
        picture.runtime.counts["quota_censuses"] += 1
        incarnation = picture.entry(picture.centre).incarnation
        if self._failures:  # The sites have just said what they have.
            pool = sum((entry.spare.at_least(NOTHING) for entry in picture.known()), NOTHING)
        for group in awaited:
            self._asked_at.setdefault(group, now)
            # A lone asker would pay in each round what the last one had just brought it, and one
            # that is being paid would lose the part of a launch that it has.
            keeps = group in self._askers and (len(self._askers) == 1 or self._coming(group))
            # A ledger that mints any unit answers only once its trustees have stored that.
            amount = _in_scarce_units(recall, pool) if group == picture.ledger else recall
            amount = parts.get(group, NOTHING) if parts else amount
            count = Count(self._number, incarnation, NOTHING if keeps else amount, is_wide)
            count.reach = Reach.REGION if group in depots else Reach.SITE
            send(group, count, True)

    def _everybody(self) -> list[str]:
        """In a large fleet, only those that it knows. The recount that follows finds the rest."""
        if len(fleet := self._atlas.sites()) <= MOST_ASKED:
            return fleet
        depots = map(self._picture.depot_of, self._atlas.regions)
        return [*filter(self._atlas.is_site, self._picture.entries), *depots]

    def _parts_of(self, recall: Size) -> dict[str, Size]:
        """What the richest should pay. Empty if rights are so scarce that every holder must.

        Recalling from all would sweep a wide project's spare into the centre's queue of notes.
        """
        picture, parts, left = self._picture, {}, recall * MARGIN
        if not (recall and picture.spare.covers(left)):
            return {}
        others = (entry for entry in picture.known() if entry.name not in self._askers)
        richest = sorted(others, key=lambda entry: -entry.spare.at_most(left).share_of(left))
        for entry in (*richest, picture.entry(picture.ledger)):
            part = left.at_most(entry.spare.at_least(NOTHING))
            if part and not self._atlas.is_out_of_reach(entry.name):
                parts[entry.name], left = part, left - part
        return {} if left else parts

    def _coming(self, site: str) -> Size:
        bookings = self._picture.entry(site).bookings.values()
        return sum((change.at_least(NOTHING) for change, _ in bookings), NOTHING)

    def _is_over(self, round_: _Round, now: float) -> bool:
        return now >= round_.ends_at or all(map(self._atlas.is_out_of_reach, round_.awaited))

    def _fund(self, pool: Size, now: float, send: Send) -> None:
        for site, asker in self._askers.items():
            if site == self._picture.centre:
                continue
            # A depot's wants are many, but of few sizes.
            if not any(map((pool + asker.idle).covers, set(asker.wants))):
                continue
            amount, unmet = NOTHING, []
            for want in asker.wants:
                if pool.covers(lacking := want.beyond(asker.idle)):
                    pool, amount = pool - lacking, amount + lacking
                    asker.idle = asker.idle.beyond(want)
                else:
                    unmet.append(want)
            asker.wants = unmet
            if amount:
                ask = Ask(site, asker.ask.incarnation, amount, ticket=1, is_forced=True)
                send(self._picture.centre, self._picture.book(self._picture.centre, ask, now), True)
                for round_ in self._rounds:
                    round_.has_paid = True

    def _conclude(self, round_: _Round, now: float, send: Send) -> None:
        picture = self._picture
        silent = [group for group in round_.awaited if not self._atlas.is_retired(group)]
        picture.note_silence(silent)
        is_away = all(map(self._atlas.is_out_of_reach, silent))
        if not (silent or self._rounds):
            # All have answered, so the lag that the next round was to allow for is over.
            self._next_at = self._soonest_at
        if not silent and now < round_.began + PATIENCE_S:
            self._patience_s = PATIENCE_S
        elif silent and now > self._logged_at + LOG_EVERY_S:
            self._logged_at = now
            extra = {"project_id": picture.project_id, "awaited": silent}
            log.info("a quota census went unanswered", extra=extra)
        if round_.is_wide and not is_away:
            self._wide_at = now + PATIENCE_S
        elif round_.is_wide:
            # A payment that was sent again must have time to arrive, and its payee to report it.
            self._unreached, self._healed_at = silent, now + PATIENCE_S * bool(silent)
        is_searched = self._failures >= WIDE_AFTER and round_.began >= self._healed_at
        suspects = (*round_.uncounted, *self._unreached * is_searched)
        blamed = (
            [group for group in silent if not self._may_be_late(group, now)]
            if silent
            else list(dict.fromkeys(filter(self._atlas.is_out_of_reach, suspects)))
        )
        is_hopeless = is_searched and is_away and bool(blamed)
        self._silent, self._blamed = silent, blamed
        is_short = self._give_verdicts(round_, is_hopeless, send)
        if is_short or round_.has_paid:
            round_.judged = round_.tally.total
            self._undecided.append(round_)
        if round_.has_paid or not is_short:
            self._stop_searching()
        elif is_away and (round_.began + now) / 2 >= self._failed_at:
            self._failed_at = now if self._failures else now + IN_FLIGHT_S
            self._failures += 1
        if self._failures and is_searched and not (silent or self._unreached):
            self._stop_searching()
            send(picture.ledger, Recount(), True)

    def _stop_searching(self) -> None:
        self._failures, self._wide_at, self._healed_at = 0, -math.inf, math.inf

    def _may_be_late(self, group: str, now: float) -> bool:
        """One round is too short to tell a busy site from one that does not answer."""
        is_recent = now - self._asked_at.get(group, now) < MOST_PATIENCE_S
        return is_recent and not self._atlas.is_out_of_reach(group)

    def _give_verdicts(self, round_: _Round, is_hopeless: bool, send: Send) -> bool:
        """True if some launch may have room, and has not been paid."""
        tally, is_short = round_.tally, False
        for site, asker in list(self._askers.items()):
            room = tally.room(site)
            may_fit = any(_may_fit(want, room) for want in set(asker.wants))
            is_short |= may_fit
            is_in_a_round = any(site in later.tally.tickets for later in self._rounds)
            if may_fit and asker.ticket and not (is_in_a_round or self._silent):
                self._uncounted.setdefault(site, asker.ticket)
            is_pursued = is_in_a_round or site in self._uncounted
            if site in tally.tickets or not is_pursued:
                verdict = tally.verdict(site, self._blamed)
                send(site, replace(verdict, is_hopeless=is_hopeless, is_pursued=is_pursued), True)
            if not is_pursued:
                del self._askers[site]
        return is_short

    def _judge_again(self, round_: _Round, send: Send) -> None:
        """Tell the sites whose launches have lost their room since the round ended."""
        tally = round_.tally
        taken, round_.judged = tally.total - round_.judged, tally.total
        for site, asker in self._askers.items():
            if site in tally.tickets and (room := tally.room(site)) is not None:
                before, after = (room + taken).at_least(NOTHING), room.at_least(NOTHING)
                if any(before.covers(want) and not after.covers(want) for want in set(asker.wants)):
                    send(site, replace(tally.verdict(site, self._blamed), is_pursued=True), True)
                    # The rights that it missed were on their way to other launches.
                    self._stop_searching()
