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
neither, each lane that newcomers keep finding crowded is *overrun*: it holds a few requests, and
turns the rest away as they come. A lane within its share is served before it can get crowded.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from contextvars import Context

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.charges import Ticket
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable
from skerry.runtime.lanes import CHANGE, POLL, Gate, Kind, Lane, Then
from skerry.runtime.strain import LATE_S

MAX_TURNS, FEWEST_TURNS = 48, 3
MAX_TURNS_A_PROJECT = 24
MAX_TURNS_REINED, REINED_FOR_S = 6, 5.0
# Also on a slow core: they share one confirmation, and each costs little more than its refusal.
GLANCES_A_PASS = 32
# While changes are refused, a glance that is no poll counts as so many.
DEAR_GLANCE = 4
# A lane may take only as many places as are still free, so others always find some.
MAX_WAITING = 2048
REVIEW_EVERY_S, LOOK_EVERY_S = 0.05, 0.25
# Clients that wait for their answers come in waves, so the door goes by its queue's peaks. Within
# so many looks, a burst's have fallen to this share.
LOOKS, SHORTER = 4, 0.97
# So many for each turn are served in a moment once turns are quick again, so they may stand longer
# (journal/design/needless-refusals.md).
SHORT_QUEUE_TURNS, SHORT_QUEUE_STANDS_S = 4, 3.0
# While the door refuses, a lane may go unserved for this long.
UNSERVED_S = 0.2
# A lane may be overrun once it has been crowded for the first, with no gap as long as the second.
CROWDED_FOR_S, FORGIVEN_AFTER_S = 0.5, 0.4
# Of an overrun lane. Its clients may ask again at once, and refusing them would then fill the core.
REFUSALS_A_SECOND, REFUSALS_AT_ONCE, UNPARSED_REFUSAL = 2000, 100, 0.25
# Nobody pays for reading a request, so on a slow core that many would have other projects paced.
# While more than this share of the core is unpaid, each refusal of a flood counts as several.
MOST_UNPAID, DEAR_REFUSAL = 0.1, 4
# A door that has narrowed so many times, and holds so many requests, is starved. It refuses at once
# what it has no room for, as it would need seconds to learn that a queue is no burst.
STARVED, STARVED_QUEUE = 3.0, 20
# That ends once it has refused nothing for the first. Its markers come seldom, so that turns last.
STARVED_FOR_S, STARVED_MARK_S = 3.0, 1.0
# A poll that would join a lane behind one that has waited so long is refused at once.
STARVED_POLL_S = 1.0
# For workers to start or a leader to be elected, and then to work off what has gathered.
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
        # Whether `turns_away` is worth asking before a request is parsed.
        self.is_shutting = False
        self._runtime, self._now, self._context = runtime, runtime.clock.monotonic, Context()
        self._charges, self._counts = runtime.charges, runtime.counts
        self._paced, self._seen = runtime.charges.paced, runtime.charges.seen
        self._turns = Gate(MAX_TURNS, FEWEST_TURNS)
        self._glances = Gate(GLANCES_A_PASS, GLANCES_A_PASS)
        self._lanes: dict[tuple[str, Kind], Lane] = {}
        self._running: dict[Ticket, None] = {}
        self._running_of: dict[str, int] = {}
        # Until when.
        self._reined: dict[str, float] = {}
        # A marker has passed these, and they count only against their own projects.
        self._lingering: dict[Ticket, None] = {}
        self._glanced = self._peak = 0
        self._glance_permits = 1
        self._peaks = deque([0] * LOOKS, maxlen=LOOKS)
        self._stands_since = self._looked_at = self._now()
        self._slowness, self._most_each, self._flood_permits = 1.0, MAX_TURNS_A_PROJECT, 1
        self._is_starved, self._starved_at = False, -math.inf
        self._excused_until = self._refused_at = -math.inf
        self._stalled_since = math.inf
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
        if running >= self._most_each or len(self._running) >= gate.places or gate.order:
            return False
        if project_id in self._paced or project_id in self._reined:
            return False
        self._running[ticket], self._running_of[project_id] = None, running + 1
        return True

    def wait(self, ticket: Ticket, kind: Kind, then: Then) -> None:
        project_id, gate = ticket.project_id, self._glances if kind.is_glance else self._turns
        if self.turns_away(project_id, kind):
            return then(self._refusal(ticket))
        if (lane := self._lanes.get((project_id, kind))) is None:
            lane = self._lanes[project_id, kind] = Lane(project_id, kind, gate, self._now())
        elif not lane.waiting:
            lane.served_at = self._now()
        if not (self._turns.waiting or self._glances.waiting):
            self._stands_since = self._now()
        lane.waiting.append((ticket, then))
        lane.joined += 1
        gate.waiting += 1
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

    def turns_away(self, project_id: str, kind: Kind, is_parsed: bool = True) -> bool:
        """With True, the caller must refuse one request."""
        gate = self._glances if kind.is_glance else self._turns
        lane, is_shut = self._lanes.get((project_id, kind)), False
        if self._is_starved and not kind.is_spared:
            is_shut = bool(lane and lane.waiting) or len(gate.order) >= 2 * gate.places
            self._starved_at = self._now() if is_shut else self._starved_at
        elif self._is_starved and kind is POLL and lane and lane.waiting:
            is_shut = self._now() - lane.waiting[0][0].since > STARVED_POLL_S
        if not is_shut and lane and lane.waiting:
            if lane.is_crowded():
                if (now := self._now()) - lane.crowded_at > FORGIVEN_AFTER_S * self._slowness:
                    lane.crowded_since = now
                lane.crowded_at = now
                is_shut = lane.refusals is not None and self._may_refuse(lane, is_parsed)
            free = MAX_WAITING - self._turns.waiting - self._glances.waiting
            is_shut |= len(lane.waiting) >= (MAX_WAITING // 2 if kind.is_spared else free)
        self._counts["requests_shed"] += is_shut
        return is_shut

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

    def _fit(self) -> None:
        strain = self._runtime.strain
        self._slowness = 1 + strain.late_s / LATE_S
        held = len(self._running) + self._turns.waiting + self._glances.waiting
        is_full = held >= STARVED_QUEUE or self._now() - self._starved_at < STARVED_FOR_S
        self._is_starved = strain.narrowing > STARVED and is_full
        if self._is_starved and held >= STARVED_QUEUE:
            self._starved_at = self._now()
        self.is_shutting = self._is_starved or bool(self.overrun)
        self._turns.fit(strain.narrowing)
        self._most_each = min(self._turns.places, MAX_TURNS_A_PROJECT)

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
            self._glanced += 1 if taken[0].kind.is_spared else self._glance_permits
            self._begin(taken[0], taken[2])
        if gate.order and self._glanced >= gate.places:
            self._pass_soon()
        self._review_soon()

    def _begin(self, lane: Lane, then: Then) -> None:
        lane.gate.waiting -= 1
        lane.served_at, lane.served = self._now(), lane.served + 1
        if not (lane.waiting or lane.crowded_at > -math.inf):
            del self._lanes[lane.project_id, lane.kind]
        then(None)

    def _is_due(self, lane: Lane) -> bool:
        project_id = lane.project_id
        running = 0 if lane.kind.is_glance else self._running_of.get(project_id, 0)
        if lane.kind.is_spared and self._is_starved:
            running -= self._most_each
        if not self.is_flood(project_id):
            return running < self._most_each
        now = self._now()
        if self._reined.get(project_id, math.inf) <= now:
            del self._reined[project_id]
        if running >= (MAX_TURNS_REINED if project_id in self._reined else self._most_each):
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
            after_s = MARK_WHILE_PACING_S if is_pacing else MARK_AFTER_S
            await asyncio.sleep(STARVED_MARK_S if self._is_starved else after_s)
            if any(ticket in self._running for ticket in ahead):
                await self._pass_marker()
            for ticket in ahead:
                # A starved process needs longer for the rest of a request than for a marker.
                if ticket.project_id not in self._reined and not self._is_starved:
                    self.leave(ticket)
                elif ticket in self._running:
                    self._lingering[ticket] = self._running.pop(ticket)
            self._grant()
        self._is_marking, self._stalled_since = False, math.inf

    async def _pass_marker(self) -> None:
        began, timeout_s = self._now(), STALL_S * self._slowness
        try:
            await self.mark(timeout_s)
        except Unavailable:
            # Clients should see a change of leader as a pause, so its backlog counts as a burst.
            self._stalled_since = min(self._stalled_since, began)
            is_brief = (now := self._now()) - self._stalled_since < RELIEF_S
            if is_brief and now - began >= timeout_s and not self._runtime.strain.was_late_lately:
                self._excused_until = max(self._excused_until, now + 2 * STALL_S)
        except SkerryError:
            pass
        else:
            self._stalled_since = math.inf

    def _review_soon(self) -> None:
        if self._lanes and not self._is_reviewing:
            self._is_reviewing = True
            loop = asyncio.get_running_loop()
            loop.call_later(REVIEW_EVERY_S, self._review, context=self._context)

    def _review(self) -> None:
        self._peak = max(self._peak, self._turns.waiting + self._glances.waiting)
        if (now := self._now()) - self._looked_at >= LOOK_EVERY_S:
            self._look(now)
        is_refusing = now - self._refused_at < FORGIVEN_AFTER_S and now >= self._excused_until
        for key in list(self._lanes):
            # A refusal lets the next request of its connection in, which may end any lane.
            if (lane := self._lanes.get(key)) is None:
                continue
            if now - lane.crowded_at > FORGIVEN_AFTER_S * self._slowness:
                lane.refusals = None
                self.overrun.pop(key, None)
                if not lane.waiting:
                    del self._lanes[key]
            self._trim(lane, now, is_refusing)
        if not self._lanes:
            self._peaks.extend([0] * LOOKS)
        self._glance_permits = DEAR_GLANCE if any(k is CHANGE for _, k in self.overrun) else 1
        self._is_reviewing, self.is_shutting = False, self._is_starved or bool(self.overrun)
        self._review_soon()

    def _look(self, now: float) -> None:
        peaks, self._looked_at = self._peaks, now
        peaks.append(self._peak)
        if is_excused := now < max(self._excused_until, self._charges.catches_up_until):
            peaks.extend([0] * LOOKS)
            self._stands_since = now
        is_long = min(peaks) > SHORT_QUEUE_TURNS * self._turns.places
        is_old = min(peaks) > 0 and now - self._stands_since > SHORT_QUEUE_STANDS_S
        if (is_long or is_old) and self._peak >= SHORTER * max(peaks):
            self._refused_at = now
        is_refusing = now - self._refused_at < FORGIVEN_AFTER_S and not is_excused
        for lane in list(self._lanes.values()):
            has_stood = now - lane.crowded_at < FORGIVEN_AFTER_S * self._slowness
            has_stood = has_stood and lane.crowded_at - lane.crowded_since >= CROWDED_FOR_S
            # A burst's lane is long too, but little more joins it.
            is_fed, lane.joined, lane.served = 2 * lane.joined > lane.served, 0, 0
            if is_refusing and has_stood and is_fed and not (lane.refusals or lane.kind.is_spared):
                self._overrun(lane)
        self._peak = 0
        self._flood_permits = DEAR_REFUSAL if self._charges.unpaid_share() > MOST_UNPAID else 1

    def _overrun(self, lane: Lane) -> None:
        lane.refusals = Budget(self._runtime.clock, REFUSALS_A_SECOND, REFUSALS_AT_ONCE)
        self.overrun[lane.project_id, lane.kind] = lane
        for _ in range(len(lane.waiting)):
            if lane.is_crowded(but_for=1):
                self._refuse_first(lane)

    def _trim(self, lane: Lane, now: float, is_refusing: bool) -> None:
        while lane.refusals and lane.is_crowded(but_for=1) and self._may_refuse(lane):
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
        lane.gate.waiting -= 1
        self._counts["requests_shed"] += 1
        then(self._refusal(ticket))

    def _refusal(self, ticket: Ticket) -> Overloaded:
        ticket.was_shed = True
        if self.is_flood(ticket.project_id):
            return Overloaded(TOO_MUCH, **{FLOOD: True})
        return Overloaded(OVERLOADED)
