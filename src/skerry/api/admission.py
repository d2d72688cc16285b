"""Takes requests in turns, fairly between projects, and sheds what the site has no time for.

Only a few requests hold a turn at once, so the queues behind this node (its event loop, and its
leader's) stay short whoever floods it. A request that waits for something far away costs the site
nothing, and must not keep its turn. A clock cannot tell it from one that is stuck in those queues,
so a marker is sent through them: once that is back, whatever began before it has had its work done.

A project's turns are shares of work: if its latest requests were each worth ten plain ones, it has
a tenth as many, and each counts ten times toward a flood.

A burst may wait for seconds. A queue that has stood for STANDING_S is no burst: whatever waits
longer than SHORT_WAIT_S is then refused, until nothing has been for as long again.

A node that is short of CPU also refuses a share of requests at once, before they queue.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable

import msgspec

from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable

MAX_TURNS = 48
MAX_TURNS_A_PROJECT = 24
# A project floods the node if its queue stands and it sends this share of all work. While
# others use the node too, it gets turns only with each marker, so the leader is mostly idle
# when theirs arrive.
FLOOD_SHARE = 0.4
MAX_TURNS_A_FLOOD = 1
# A project may take only as many places as are still free, so others always find some.
MAX_WAITING = 2048
MAX_WAIT_S = 3.0
SHORT_WAIT_S = 0.05
STANDING_S = 1.0
# Most requests end sooner than this, and then no marker is needed.
MARK_AFTER_S = 0.005
# A marker that takes this long has met an election or a stalled leader, not a queue.
STALL_S = 0.25
# How far each request moves the average of its project's work.
WEIGHT_STEP = 1 / 8


class Turn(msgspec.Struct, eq=False):
    project_id: str
    since: float
    # None if the turn began at once; otherwise await it. It may fail with Overloaded.
    granted: asyncio.Future[None] | None = None


class _Queue:
    """Deletes go first: a site that shed them as readily as launches would fill up."""

    __slots__ = ("arrivals", "deletes", "node_arrivals_before", "others", "since")

    def __init__(self, since: float, node_arrivals_before: float) -> None:
        self.since, self.node_arrivals_before, self.arrivals = since, node_arrivals_before, 0.0
        self.deletes: deque[Turn] = deque()
        self.others: deque[Turn] = deque()

    def __len__(self) -> int:
        return len(self.deletes) + len(self.others)

    def is_flood(self, now: float, node_arrivals: float) -> bool:
        everybodys = node_arrivals - self.node_arrivals_before
        return now - self.since > STANDING_S and self.arrivals > FLOOD_SHARE * everybodys


class Admission:
    def __init__(self, runtime: Runtime, mark: Callable[[float], Awaitable[object]]) -> None:
        """`mark(timeout_s)` makes one round trip through the site's leader."""
        self._runtime, self._now, self._mark = runtime, runtime.clock.monotonic, mark
        self._strain = runtime.strain
        self._running: dict[Turn, None] = {}
        self._running_of: dict[str, int] = {}
        self._waiting: dict[str, _Queue] = {}
        self._waiting_count, self._arrivals = 0, 0.0
        # The average work of a request, for the projects that lately sent heavy ones.
        self._weights: dict[str, float] = {}
        self._busy_since = math.inf
        self._modest_at = self._shed_at = -math.inf
        self._is_marking = False

    def enter(self, project_id: str, is_delete: bool = False) -> Turn:
        # Public routes queue under their paths. Refusing a health check would only move the load.
        is_spared = is_delete or not self._strain.shed_share or project_id.startswith("/")
        if not is_spared and self._strain.should_shed():
            raise self._overloaded()
        now = self._now()
        turn = Turn(project_id, now)
        weight = self._weights.get(project_id, 1.0)
        self._arrivals += weight
        queue = self._waiting.get(project_id)
        if queue is None:
            self._modest_at = now
            running = self._running_of.get(project_id, 0)
            if running * weight < MAX_TURNS_A_PROJECT and len(self._running) < MAX_TURNS:
                self._running[turn], self._running_of[project_id] = None, running + 1
                return turn
            queue = _Queue(now, self._arrivals - weight)
        queue.arrivals += weight
        if len(queue) >= MAX_WAITING - self._waiting_count:
            raise self._overloaded()
        turn.granted = asyncio.get_running_loop().create_future()
        (queue.deletes if is_delete else queue.others).append(turn)
        self._waiting[project_id] = queue
        self._waiting_count += 1
        self._busy_since = min(self._busy_since, now)
        if not self._is_marking:
            self._is_marking = True
            self._runtime.spawn(self._mark_while_busy(), "mark turns")
        return turn

    def leave(self, turn: Turn, work: int = 1) -> None:
        if work > 1 or turn.project_id in self._weights:
            self._weigh(turn.project_id, work)
        if turn in self._running:
            self._end(turn)
            if self._waiting:
                self._grant(turns_a_flood=0)

    def _weigh(self, project_id: str, work: int) -> None:
        weights = self._weights
        weight = weights.pop(project_id, 1.0)
        weight += (min(work, MAX_TURNS_A_PROJECT / WEIGHT_STEP) - weight) * WEIGHT_STEP
        if weight > 1 + WEIGHT_STEP / 2:
            weights[project_id] = weight
            if len(weights) > MAX_WAITING:
                del weights[next(iter(weights))]

    def _end(self, turn: Turn) -> None:
        del self._running[turn]
        if (count := self._running_of.pop(turn.project_id)) > 1:
            self._running_of[turn.project_id] = count - 1

    async def _mark_while_busy(self) -> None:
        while self._waiting:
            ahead = list(self._running)
            await asyncio.sleep(MARK_AFTER_S)
            if any(turn in self._running for turn in ahead):
                await self._pass_marker()
                for turn in ahead:
                    if turn in self._running:
                        self._end(turn)
            self._shed()
            self._grant(MAX_TURNS_A_FLOOD)
        self._is_marking = False

    async def _pass_marker(self) -> None:
        began = self._now()
        try:
            await self._mark(STALL_S)
        except Unavailable:
            # Clients should see a change of leader as a pause, so its backlog counts as a burst.
            if self._waiting and (now := self._now()) - began >= STALL_S:
                self._busy_since = now
                for queue in self._waiting.values():
                    queue.since = now
        except SkerryError:
            pass

    def _shed(self) -> None:
        now = self._now()
        # Shedding can empty the queue, which must not pass for the end of the overload.
        is_overloaded = now - self._busy_since > STANDING_S or now - self._shed_at < STANDING_S
        patience_s = SHORT_WAIT_S if is_overloaded else MAX_WAIT_S
        for project_id, queue in list(self._waiting.items()):
            for turns, wait_s in ((queue.deletes, MAX_WAIT_S), (queue.others, patience_s)):
                while turns and now - turns[0].since > wait_s:
                    self._shed_at = now
                    if granted := self._take(turns):
                        granted.set_exception(self._overloaded())
            if not queue:
                del self._waiting[project_id]

    def _grant(self, turns_a_flood: int) -> None:
        now = self._now()
        while (project_id := self._next_project(now, turns_a_flood)) is not None:
            # Putting the project back last makes the order a round robin.
            queue = self._waiting.pop(project_id)
            turns = queue.deletes or queue.others
            turn = turns[0]
            if granted := self._take(turns):
                self._running[turn] = None
                self._running_of[project_id] = self._running_of.get(project_id, 0) + 1
                granted.set_result(None)
            if queue:
                self._waiting[project_id] = queue
        if not self._waiting:
            self._busy_since = math.inf

    def _take(self, turns: deque[Turn]) -> asyncio.Future[None] | None:
        """The first one's future, unless its request has been cancelled."""
        self._waiting_count -= 1
        granted = turns.popleft().granted
        return None if granted is None or granted.done() else granted

    def _next_project(self, now: float, turns_a_flood: int) -> str | None:
        if len(self._running) < MAX_TURNS:
            is_shared = now - self._modest_at < STANDING_S
            for project_id, queue in self._waiting.items():
                is_flood = is_shared and queue.is_flood(now, self._arrivals)
                most = turns_a_flood if is_flood else MAX_TURNS_A_PROJECT
                if self._running_of.get(project_id, 0) * self._weights.get(project_id, 1) < most:
                    return project_id
        return None

    def _overloaded(self) -> Overloaded:
        self._runtime.counts["requests_shed"] += 1
        return Overloaded("This site is overloaded. Nothing was done. Try again shortly.")
