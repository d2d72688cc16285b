"""Takes requests in turns, fairly between projects, and sheds what the node has no time for.

One queue serves a node's own clients, its workers' writes, and calls from other sites.

Only a few requests hold a turn at once, so the queues behind this node (its event loop, and its
leader's) stay short whoever floods it. A request that waits for something far away costs the site
nothing, and must not keep its turn. A clock cannot tell it from one that is stuck in those queues,
so a marker is sent through them: once that is back, whatever began before it has had its work done.

Turns count requests. A project whose requests take most of the processor is also held to the pace
that `charges.py` sets for it. A project that is refused further on for that reason is reined in
here: it has fewer turns, and keeps each until its answer. So a flood is refused where it enters,
and not by the one leader behind all entrances.

A burst may wait for seconds. A queue that has stood for STANDING_S is no burst: whatever waits
longer than SHORT_WAIT_S is then refused, until nothing has been for as long again. What an election
held up remains a burst for as long as it shrinks, and so does what waits for workers to start.
A short queue may stand for MAX_WAIT_S, as it shows slow turns rather than too many requests.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from contextvars import Context
from functools import partial

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.charges import Ticket
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable

MAX_TURNS = 48
MAX_TURNS_A_PROJECT = 24
MAX_TURNS_REINED, REINED_FOR_S = 6, 5.0
# A project may take only as many places as are still free, so others always find some.
MAX_WAITING = 2048
MAX_WAIT_S = 3.0
SHORT_WAIT_S = 0.05
STANDING_S = 1.0
# So few are served in a moment once turns are quick again (journal/design/needless-refusals.md).
SHORT_QUEUE = 4 * MAX_TURNS
# Of a flood's queue. Its clients may ask again at once, and refusing them would then fill the core.
EARLY_REFUSALS_A_SECOND = 2000
# Nobody pays for reading a request, so on a slow core that many would have other projects paced.
# While more than this share of the core is unpaid, each refusal counts as several.
MOST_UNPAID, DEAR_REFUSAL = 0.1, 4
# For workers to start, and then to work off what has gathered.
RELIEF_S = 3.0
# Most requests end sooner than this, and then no marker is needed.
MARK_AFTER_S = 0.005
MARK_WHILE_PACING_S = SHORT_WAIT_S / 2
# A marker that takes this long has met an election or a stalled leader, not a queue.
STALL_S = 0.25
_FLOOD = "is_flood"
_TOO_MUCH = "This project asks for more than the site has room for. Nothing was done. Slow down."


class _Queue:
    """Deletes go first: a site that shed them as readily as launches would fill up."""

    __slots__ = ("deletes", "others", "since")

    def __init__(self, since: float) -> None:
        self.since = since
        self.deletes: deque[Ticket] = deque()
        self.others: deque[Ticket] = deque()

    def __len__(self) -> int:
        return len(self.deletes) + len(self.others)


class Admission:
    def __init__(self, runtime: Runtime) -> None:
        # Given a timeout, it makes one round trip through the queues behind this process.
        self.mark: Callable[[float], Awaitable[object]] = lambda _: asyncio.sleep(0)
        self._runtime, self._now = runtime, runtime.clock.monotonic
        self._charges = runtime.charges
        self._paced, self._seen = runtime.charges.paced, runtime.charges.seen
        self._running: dict[Ticket, None] = {}
        self._running_of: dict[str, int] = {}
        # Until when. Their requests that a marker has passed count only against themselves.
        self._reined: dict[str, float] = {}
        self._lingering: dict[Ticket, None] = {}
        self._waiting: dict[str, _Queue] = {}
        self._waiting_count = 0
        self._busy_since, self._shed_at = math.inf, -math.inf
        # What waited at `_busy_since` because of an election. Infinite until that is over.
        self._backlog = 0.0
        self._relieved_by = -math.inf
        self._early_refusals = Budget(runtime.clock, EARLY_REFUSALS_A_SECOND, MAX_WAITING / 2)
        self._is_marking = self._has_timer = False

    def expect_relief(self) -> None:
        self._relieved_by = self._now() + RELIEF_S

    def lets_pass(self, project_id: str) -> bool:
        """Whether a read that costs less than its turn would may go without one."""
        if project_id not in self._seen:
            self._charges.see(project_id)
        return project_id not in self._paced

    def enter(self, ticket: Ticket) -> None:
        project_id = ticket.project_id
        if project_id not in self._seen:
            self._charges.see(project_id)
        queue = self._waiting.get(project_id)
        if queue is None:
            running = self._running_of.get(project_id, 0)
            has_turn = running < MAX_TURNS_A_PROJECT and len(self._running) < MAX_TURNS
            is_free = not (project_id in self._paced or project_id in self._reined)
            if has_turn and (is_free or self._is_due(project_id)):
                self._running[ticket], self._running_of[project_id] = None, running + 1
                return
            queue = _Queue(self._now())
        if len(queue.deletes if ticket.is_delete else queue) >= MAX_WAITING - self._waiting_count:
            raise self._shed_one(ticket)
        ticket.granted = asyncio.get_running_loop().create_future()
        (queue.deletes if ticket.is_delete else queue.others).append(ticket)
        self._waiting[project_id] = queue
        self._waiting_count += 1
        self._busy_since = min(self._busy_since, self._now())
        if not self._is_marking:
            self._is_marking = True
            self._runtime.keep("mark turns", self._mark_while_busy)

    def leave(self, ticket: Ticket, failure: BaseException | None = None) -> None:
        if isinstance(failure, Overloaded) and failure.details.get(_FLOOD) and not ticket.was_shed:
            self._rein_in(ticket.project_id)
        if ticket in (held := self._running) or ticket in (held := self._lingering):
            del held[ticket]
            if (count := self._running_of.pop(ticket.project_id)) > 1:
                self._running_of[ticket.project_id] = count - 1
            if self._waiting:
                self._grant()

    def _rein_in(self, project_id: str) -> None:
        now, reined = self._now(), self._reined
        reined.pop(project_id, None)
        reined[project_id] = now + REINED_FOR_S
        while reined[oldest := next(iter(reined))] <= now:
            del reined[oldest]

    async def _mark_while_busy(self) -> None:
        while self._waiting:
            ahead = list(self._running)
            # Those that wait only for their pace have a timer, and nobody pays for this work.
            is_pacing = self._has_timer and all(map(self._paced.__contains__, self._waiting))
            await asyncio.sleep(MARK_WHILE_PACING_S if is_pacing else MARK_AFTER_S)
            if any(ticket in self._running for ticket in ahead):
                await self._pass_marker()
            else:
                ahead.clear()
            self._expire()
            for ticket in ahead:
                if ticket.project_id not in self._reined:
                    self.leave(ticket)
                elif ticket in self._running:
                    self._lingering[ticket] = self._running.pop(ticket)
            self._grant()
            self._shed()
        self._is_marking = False

    async def _pass_marker(self) -> None:
        began = self._now()
        try:
            await self.mark(STALL_S)
        except Unavailable:
            # Clients should see a change of leader as a pause, so its backlog counts as a burst.
            if self._waiting and (now := self._now()) - began >= STALL_S:
                self._busy_since, self._backlog = now, math.inf
                for queue in self._waiting.values():
                    queue.since = now
        except SkerryError:
            pass
        else:
            if self._backlog == math.inf:
                self._busy_since, self._backlog = self._now(), self._waiting_count

    def _expire(self) -> None:
        """These may have lain unread in a freeze, so they are no sign of an overload."""
        before = self._now() - MAX_WAIT_S
        for project_id, queue in list(self._waiting.items()):
            self._shed_from(queue.deletes, before)
            self._shed_from(queue.others, before)
            if not queue:
                del self._waiting[project_id]

    def _shed(self) -> None:
        now = self._now()
        if now - self._busy_since > STANDING_S:
            if self._waiting_count < self._backlog:
                self._busy_since, self._backlog = now, self._waiting_count
            else:
                self._backlog = 0
        patience_s = STANDING_S if self._waiting_count > SHORT_QUEUE else MAX_WAIT_S
        # Shedding can empty the queue, which must not pass for the end of the overload.
        is_overloaded = now - self._busy_since > patience_s or now - self._shed_at < STANDING_S
        is_overloaded &= now >= self._relieved_by
        for project_id, queue in list(self._waiting.items()):
            if self._is_held_back(project_id):
                if is_overloaded or now - queue.since > STANDING_S:
                    self._trim(queue.others, now - SHORT_WAIT_S)
            elif is_overloaded and self._shed_from(queue.others, now - SHORT_WAIT_S):
                self._shed_at = now
            if not queue:
                del self._waiting[project_id]
        self._note_if_clear()

    def _shed_from(self, tickets: deque[Ticket], before: float) -> bool:
        count = len(tickets)
        while tickets and tickets[0].since < before:
            self._shed_first(tickets)
        return len(tickets) < count

    def _trim(self, tickets: deque[Ticket], before: float) -> None:
        """A few clients that each await their answer are only slowed."""
        permits = DEAR_REFUSAL if self._charges.unpaid_share() > MOST_UNPAID else 1
        permit = partial(self._early_refusals.take, permits=permits)
        while len(tickets) > MAX_TURNS_A_PROJECT and tickets[0].since < before and permit():
            self._shed_first(tickets)

    def _shed_first(self, tickets: deque[Ticket]) -> None:
        ticket = tickets[0]
        if granted := self._take(tickets):
            granted.set_exception(self._shed_one(ticket))

    def _grant(self) -> None:
        while (project_id := self._next_project()) is not None:
            # Putting the project back last makes the order a round robin.
            queue = self._waiting.pop(project_id)
            tickets = queue.deletes or queue.others
            ticket = tickets[0]
            if granted := self._take(tickets):
                self._running[ticket] = None
                self._running_of[project_id] = self._running_of.get(project_id, 0) + 1
                granted.set_result(None)
            if queue:
                self._waiting[project_id] = queue
        self._note_if_clear()

    def _note_if_clear(self) -> None:
        if all(map(self._is_held_back, self._waiting)):
            self._busy_since, self._backlog = math.inf, 0

    def _is_held_back(self, project_id: str) -> bool:
        """Such a project's queue stands by design, and says nothing of the node."""
        return project_id in self._paced or project_id in self._reined

    def _take(self, tickets: deque[Ticket]) -> asyncio.Future[None] | None:
        """The first one's future, unless its request has been cancelled."""
        self._waiting_count -= 1
        granted = tickets.popleft().granted
        return None if granted is None or granted.done() else granted

    def _next_project(self) -> str | None:
        if len(self._running) < MAX_TURNS:
            for project_id in self._waiting:
                has_turn = self._running_of.get(project_id, 0) < MAX_TURNS_A_PROJECT
                if has_turn and (not self._is_held_back(project_id) or self._is_due(project_id)):
                    return project_id
        return None

    def _is_due(self, project_id: str) -> bool:
        now = self._now()
        if self._reined.get(project_id, math.inf) <= now:
            del self._reined[project_id]
        if project_id in self._reined and self._running_of.get(project_id, 0) >= MAX_TURNS_REINED:
            return False
        wait_s = self._charges.wait_s(project_id, now)
        if wait_s and not self._has_timer:
            self._has_timer = True
            loop = asyncio.get_running_loop()
            loop.call_later(max(wait_s, 0.001), self._ring, context=Context())
        return not wait_s

    def _ring(self) -> None:
        self._has_timer = False
        self._grant()

    def _shed_one(self, ticket: Ticket) -> Overloaded:
        ticket.was_shed = True
        self._runtime.counts["requests_shed"] += 1
        if self._is_held_back(ticket.project_id):
            return Overloaded(_TOO_MUCH, **{_FLOOD: True})
        return Overloaded("This site is overloaded. Nothing was done. Try again shortly.")
