"""The one queue for new work, and the one rule by which a process refuses it.

It serves a node's own clients, its workers' writes, and calls from other sites
(journal/design/one-door.md).

Little begins at once, so the queues behind the door stay short whoever floods it: a few glances in
each pass of the event loop, and a few other requests, each of which holds a *turn*. A request that
waits for something far away must not keep its turn. A clock cannot tell it from one that is stuck
in the leader's queue, so a *marker* is sent through that queue. Once the marker is back, whatever
began before it has had its work done.

The rest waits in lanes (`lanes.py`). A project that takes most of the processor is also held to
the pace that `charges.py` sets. One that is refused further on for that reason is *reined*: it has
fewer turns, and keeps each until its answer. So a flood is refused where it enters.

A queue that is short, or shrinks, is a burst, and may wait for seconds. Once the door's queue is
neither, each lane that stands and is still being fed is *overrun*: it keeps a few requests, and
turns the rest away as they come. A lane within its share keeps emptying, so it is never overrun.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextvars import Context

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.charges import Ticket
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable
from skerry.runtime.lanes import Gate, Kind, Lane, Then
from skerry.runtime.strain import LATE_S

MAX_TURNS, FEWEST_TURNS = 48, 4
MAX_TURNS_A_PROJECT = 24
MAX_TURNS_REINED, REINED_FOR_S = 6, 5.0
GLANCES_A_PASS, FEWEST_GLANCES = 16, 4
# A lane may take only as many places as are still free, so others always find some.
MAX_WAITING = 2048
REVIEW_EVERY_S, LOOK_EVERY_S = 0.05, 0.5
# From one look to the next, a burst shrinks at least to this share.
SHORTER = 0.97
# So many for each turn are served in a moment once turns are quick again, so they may stand longer
# (journal/design/needless-refusals.md).
SHORT_QUEUE_TURNS, SHORT_QUEUE_STANDS_S = 4, 3.0
# While the door refuses, a lane may go unserved for this long.
UNSERVED_S = 0.2
# An overrun lane is forgiven once it has been found empty for this long.
FORGIVEN_AFTER_S = 0.4
# Of an overrun lane. Its clients may ask again at once, and refusing them would then fill the core.
REFUSALS_A_SECOND, REFUSALS_AT_ONCE, UNPARSED_REFUSAL = 2000, 100, 0.25
# Nobody pays for reading a request, so on a slow core that many would have other projects paced.
# While more than this share of the core is unpaid, each refusal of a flood counts as several.
MOST_UNPAID, DEAR_REFUSAL = 0.1, 4
# For workers to start, and then to work off what has gathered.
RELIEF_S = 3.0
# Most requests end sooner than this, and then no marker is needed.
MARK_AFTER_S, MARK_WHILE_PACING_S = 0.005, 0.025
# A marker that takes this long has met an election or a stalled leader, not a queue.
STALL_S = 0.25
# The detail of a refusal that says that its project is paced or reined.
FLOOD = "is_flood"
TOO_MUCH = "This project asks for more than the site has room for. Nothing was done. Slow down."
OVERLOADED = "This site is overloaded. Nothing was done. Try again shortly."


class Door:
    def __init__(self, runtime: Runtime) -> None:
        # Given a timeout, it makes one round trip through the queues behind this process.
        self.mark: Callable[[float], Awaitable[object]] = lambda _: asyncio.sleep(0)
        # By project and kind.
        self.overrun: dict[tuple[str, Kind], Lane] = {}
        self._runtime, self._now, self._context = runtime, runtime.clock.monotonic, Context()
        self._charges, self._counts = runtime.charges, runtime.counts
        self._paced, self._seen = runtime.charges.paced, runtime.charges.seen
        self._turns = Gate(MAX_TURNS, FEWEST_TURNS)
        self._glances = Gate(GLANCES_A_PASS, FEWEST_GLANCES)
        self._lanes: dict[tuple[str, Kind], Lane] = {}
        self._running: dict[Ticket, None] = {}
        self._running_of: dict[str, int] = {}
        # Until when. Their requests that a marker has passed count only against themselves.
        self._reined: dict[str, float] = {}
        self._lingering: dict[Ticket, None] = {}
        self._glanced = self._waiting = self._looked_waiting = 0
        self._stands_since = self._look_at = math.inf
        self._slowness, self._flood_permits = 1.0, 1
        self._excused_until = self._refused_at = -math.inf
        self._is_marking = self._is_reviewing = self._is_passing = self._has_timer = False
        runtime.strain.on_change = self._fit

    def expect_relief(self) -> None:
        self._excused_until = self._now() + RELIEF_S

    def lets_glance(self, project_id: str) -> bool:
        """If not, the caller must `wait`."""
        if project_id not in self._seen:
            self._charges.see(project_id)
        gate = self._glances
        if self._glanced >= gate.places or gate.order or project_id in self._paced:
            return False
        self._glanced += 1
        return True

    def gives_turn(self, ticket: Ticket) -> bool:
        """If not, the caller must `wait`. Either way it must `leave`."""
        project_id = ticket.project_id
        if project_id not in self._seen:
            self._charges.see(project_id)
        running, gate = self._running_of.get(project_id, 0), self._turns
        if running >= MAX_TURNS_A_PROJECT or len(self._running) >= gate.places or gate.order:
            return False
        if project_id in self._paced or project_id in self._reined:
            return False
        self._running[ticket], self._running_of[project_id] = None, running + 1
        return True

    def wait(self, ticket: Ticket, kind: Kind, then: Then) -> None:
        project_id, gate = ticket.project_id, self._glances if kind.is_glance else self._turns
        if (lane := self._lanes.get((project_id, kind))) is None:
            lane = self._lanes[project_id, kind] = Lane(project_id, kind, gate, self._now())
        elif self.turns_away(lane):
            return then(self._refusal(ticket))
        elif not lane.waiting:
            lane.empty_at = lane.served_at = self._now()
        lane.waiting.append((ticket, then))
        lane.joined += 1
        self._waiting += 1
        if not lane.is_listed:
            gate.list(lane)
        if kind.is_glance:
            self._pass_soon()
        elif len(lane.waiting) == 1:
            self._grant()

    async def wait_for_turn(self, ticket: Ticket, kind: Kind) -> None:
        """`wait`, for a task. Raises Overloaded."""
        ended: asyncio.Future[Overloaded | None] = asyncio.get_running_loop().create_future()
        self.wait(ticket, kind, lambda end: None if ended.done() else ended.set_result(end))
        if refusal := await ended:
            raise refusal

    def turns_away(self, lane: Lane, is_parsed: bool = True) -> bool:
        """With True, the caller must refuse one request."""
        length = len(lane.waiting)
        is_shut = lane.refusals and length >= lane.holds() and self._may_refuse(lane, is_parsed)
        room = MAX_WAITING // 2 if lane.kind.is_spared else MAX_WAITING - self._waiting
        if is_shut or (length and length >= room):
            self._counts["requests_shed"] += 1
            return True
        return False

    def is_flood(self, project_id: str) -> bool:
        return project_id in self._paced or project_id in self._reined

    def leave(self, ticket: Ticket, failure: BaseException | None = None) -> None:
        if isinstance(failure, Overloaded) and failure.details.get(FLOOD) and not ticket.was_shed:
            self._rein_in(ticket.project_id)
        if ticket in (held := self._running) or ticket in (held := self._lingering):
            del held[ticket]
            if (count := self._running_of.pop(ticket.project_id)) > 1:
                self._running_of[ticket.project_id] = count - 1
            if self._turns.order:
                self._grant()

    def _fit(self, late_s: float) -> None:
        """A process whose timers are late finishes less in a second, so it begins less at once."""
        self._slowness = 1 + late_s / LATE_S
        self._turns.fit(self._slowness)
        self._glances.fit(self._slowness)

    def _rein_in(self, project_id: str) -> None:
        now, reined = self._now(), self._reined
        reined.pop(project_id, None)
        reined[project_id] = now + REINED_FOR_S
        while reined[oldest := next(iter(reined))] <= now:
            del reined[oldest]

    def _grant(self) -> None:
        gate = self._turns
        while len(self._running) < gate.places and (taken := gate.take(self._is_due)):
            lane, ticket, then = taken
            self._running[ticket] = None
            self._running_of[lane.project_id] = self._running_of.get(lane.project_id, 0) + 1
            self._begin(lane, then)
        if gate.order and not self._is_marking:
            self._is_marking = True
            self._runtime.keep("mark turns", self._mark_while_busy)
        self._review_soon()

    def _pass_soon(self) -> None:
        if not self._is_passing:
            self._is_passing = True
            asyncio.get_running_loop().call_soon(self._pass_glances, context=self._context)

    def _pass_glances(self) -> None:
        gate, self._glanced, self._is_passing = self._glances, 0, False
        while self._glanced < gate.places and (taken := gate.take(self._is_due)):
            self._glanced += 1
            self._begin(taken[0], taken[2])
        if gate.order and self._glanced >= gate.places:
            self._pass_soon()
        self._review_soon()

    def _begin(self, lane: Lane, then: Then) -> None:
        self._waiting -= 1
        lane.served_at, lane.served = self._now(), lane.served + 1
        if not (lane.waiting or lane.refusals):
            del self._lanes[lane.project_id, lane.kind]
        then(None)

    def _is_due(self, lane: Lane) -> bool:
        project_id = lane.project_id
        running = 0 if lane.kind.is_glance else self._running_of.get(project_id, 0)
        if not self.is_flood(project_id):
            return running < MAX_TURNS_A_PROJECT
        now = self._now()
        if self._reined.get(project_id, math.inf) <= now:
            del self._reined[project_id]
        if running >= (MAX_TURNS_REINED if project_id in self._reined else MAX_TURNS_A_PROJECT):
            return False
        wait_s = self._charges.wait_s(project_id, now)
        if wait_s and not self._has_timer:
            self._has_timer = True
            loop = asyncio.get_running_loop()
            loop.call_later(max(wait_s, 0.001), self._ring, context=self._context)
        return not wait_s

    def _ring(self) -> None:
        """The gates take it in turns to go first, or a paced project would use only one."""
        self._has_timer = False
        steps = [self._grant, self._pass_glances]
        for step in steps[:: self._runtime.random.choice((1, -1))]:
            step()

    async def _mark_while_busy(self) -> None:
        while order := self._turns.order:
            ahead = list(self._running)
            # Those that wait only for their pace have a timer, and nobody pays for this work.
            is_pacing = self._has_timer and all(e[2].project_id in self._paced for e in order)
            await asyncio.sleep(MARK_WHILE_PACING_S if is_pacing else MARK_AFTER_S)
            if any(ticket in self._running for ticket in ahead):
                await self._pass_marker()
            for ticket in ahead:
                if ticket.project_id not in self._reined:
                    self.leave(ticket)
                elif ticket in self._running:
                    self._lingering[ticket] = self._running.pop(ticket)
            self._grant()
        self._is_marking = False

    async def _pass_marker(self) -> None:
        began, timeout_s = self._now(), STALL_S * self._slowness
        try:
            await self.mark(timeout_s)
        except Unavailable:
            # Clients should see a change of leader as a pause, so its backlog counts as a burst.
            if (now := self._now()) - began >= timeout_s:
                self._excused_until = max(self._excused_until, now + 2 * STALL_S)
        except SkerryError:
            pass

    def _review_soon(self) -> None:
        if self._lanes and not self._is_reviewing:
            self._is_reviewing = True
            loop = asyncio.get_running_loop()
            loop.call_later(REVIEW_EVERY_S, self._review, context=self._context)

    def _review(self) -> None:
        if (now := self._now()) >= self._look_at:
            self._look(now)
        elif self._look_at == math.inf:
            # The first look comes early, so that the second finds an overload within a second.
            self._stands_since, self._look_at = now, now + LOOK_EVERY_S / 3
        is_refusing = now - self._refused_at < LOOK_EVERY_S and now >= self._excused_until
        for key in list(self._lanes):
            # A refusal lets the next request of its connection in, which may end any lane.
            if (lane := self._lanes.get(key)) is None:
                continue
            if lane.waiting:
                lane.busy_at = now
                self._trim(lane, now, is_refusing)
            elif not lane.refusals or now - lane.busy_at > FORGIVEN_AFTER_S:
                del self._lanes[key]
                self.overrun.pop(key, None)
        if not self._lanes:
            self._looked_waiting, self._look_at = 0, math.inf
        self._is_reviewing = False
        self._review_soon()

    def _look(self, now: float) -> None:
        lanes = [lane for lane in self._lanes.values() if lane.waiting]
        is_long = self._waiting > SHORT_QUEUE_TURNS * self._turns.places
        is_long = is_long or now - self._stands_since > SHORT_QUEUE_STANDS_S
        is_overloaded = is_long and self._waiting >= SHORTER * self._looked_waiting > 0
        self._looked_waiting, self._look_at = self._waiting, now + LOOK_EVERY_S
        if now < self._excused_until:
            self._looked_waiting, self._stands_since = 0, now
        elif is_overloaded or now - self._refused_at < LOOK_EVERY_S:
            if is_overloaded:
                self._refused_at = now
            for lane in lanes:
                is_fed = 2 * lane.joined > lane.served and now - lane.empty_at > LOOK_EVERY_S
                if is_fed and lane.waiting and not (lane.refusals or lane.kind.is_spared):
                    self._overrun(lane)
        for lane in lanes:
            lane.joined = lane.served = 0
        self._flood_permits = DEAR_REFUSAL if self._charges.unpaid_share() > MOST_UNPAID else 1

    def _overrun(self, lane: Lane) -> None:
        lane.refusals = Budget(self._runtime.clock, REFUSALS_A_SECOND, REFUSALS_AT_ONCE)
        self.overrun[lane.project_id, lane.kind] = lane
        for _ in range(len(lane.waiting) - lane.holds()):
            self._refuse_first(lane)

    def _trim(self, lane: Lane, now: float, is_refusing: bool) -> None:
        while lane.refusals and len(lane.waiting) > lane.holds() and self._may_refuse(lane):
            self._refuse_first(lane)
        # So many lanes may wait that even one request of each is too much.
        if is_refusing and len(lane.gate.order) > lane.gate.places and not lane.kind.is_spared:
            before = now - UNSERVED_S * self._slowness
            while lane.waiting and max(lane.served_at, lane.waiting[0][0].since) < before:
                self._refused_at = now
                self._refuse_first(lane)
        # These may have lain unread in a freeze, so they are no sign of an overload.
        while lane.waiting and now - lane.waiting[0][0].since > lane.kind.longest_wait_s:
            self._refuse_first(lane)

    def _may_refuse(self, lane: Lane, is_parsed: bool = True) -> bool:
        assert lane.refusals is not None
        permits = self._flood_permits if lane.project_id in self._paced else 1
        if may := lane.refusals.take(permits=permits if is_parsed else UNPARSED_REFUSAL):
            self._refused_at = self._now()
        return may

    def _refuse_first(self, lane: Lane) -> None:
        ticket, then = lane.waiting.popleft()
        self._waiting -= 1
        self._counts["requests_shed"] += 1
        then(self._refusal(ticket))

    def _refusal(self, ticket: Ticket) -> Overloaded:
        ticket.was_shed = True
        if self.is_flood(ticket.project_id):
            return Overloaded(TOO_MUCH, **{FLOOD: True})
        return Overloaded(OVERLOADED)
