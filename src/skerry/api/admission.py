"""Takes requests in turns, fairly between projects, and sheds what there is no room for.

Few requests work at once, so the queues behind this node (its event loop, its leader) stay short
whoever floods it. A request that is still running after TURN_S is waiting on something far away
and costs nothing meanwhile, so it gives its turn to the next.
"""

import asyncio
from collections import deque

from skerry.runtime import Clock
from skerry.runtime.errors import Overloaded

TURN_S = 0.05
MAX_TURNS = 64
MAX_TURNS_A_PROJECT = 8
# A project may take only as many places as are still free, so others always find some.
MAX_WAITING = 1024
MAX_WAIT_S = 3.0


class Turn:
    __slots__ = ("granted", "project_id", "since")

    def __init__(self, project_id: str, since: float) -> None:
        self.project_id = project_id
        self.since = since
        # None if the turn began at once; otherwise await it. It may fail with Overloaded.
        self.granted: asyncio.Future[None] | None = None


class Admission:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._running: dict[Turn, None] = {}
        self._running_of: dict[str, int] = {}
        self._waiting: dict[str, deque[Turn]] = {}
        self._waiting_count = 0
        self._timer: asyncio.TimerHandle | None = None

    def enter(self, project_id: str) -> Turn:
        turn = Turn(project_id, self._clock.monotonic())
        queue = self._waiting.get(project_id)
        if queue is None and self._has_room(project_id):
            self._begin(turn)
            return turn
        if len(queue or ()) >= MAX_WAITING - self._waiting_count:
            raise _overloaded()
        turn.granted = asyncio.get_running_loop().create_future()
        self._waiting.setdefault(project_id, deque()).append(turn)
        self._waiting_count += 1
        self._advance()
        return turn

    def leave(self, turn: Turn) -> None:
        if turn in self._running:
            self._end(turn)
            if self._waiting:
                self._advance()

    def _has_room(self, project_id: str) -> bool:
        return (
            len(self._running) < MAX_TURNS
            and self._running_of.get(project_id, 0) < MAX_TURNS_A_PROJECT
        )

    def _begin(self, turn: Turn) -> None:
        self._running[turn] = None
        self._running_of[turn.project_id] = self._running_of.get(turn.project_id, 0) + 1

    def _end(self, turn: Turn) -> None:
        del self._running[turn]
        if (count := self._running_of.pop(turn.project_id)) > 1:
            self._running_of[turn.project_id] = count - 1

    def _advance(self) -> None:
        now = self._clock.monotonic()
        while self._running and now - (oldest := next(iter(self._running))).since >= TURN_S:
            self._end(oldest)
        while (project_id := self._next_project()) is not None:
            # Putting the project back last makes the order a round robin.
            queue = self._waiting.pop(project_id)
            turn = queue.popleft()
            self._waiting_count -= 1
            if queue:
                self._waiting[project_id] = queue
            if turn.granted is None or turn.granted.done():
                continue
            if now - turn.since > MAX_WAIT_S:
                turn.granted.set_exception(_overloaded())
            else:
                turn.since = now
                self._begin(turn)
                turn.granted.set_result(None)
        if self._waiting and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(TURN_S / 4, self._on_timer)

    def _next_project(self) -> str | None:
        if len(self._running) >= MAX_TURNS:
            return None
        return next(
            (project_id for project_id in self._waiting if self._has_room(project_id)), None
        )

    def _on_timer(self) -> None:
        self._timer = None
        self._advance()


def _overloaded() -> Overloaded:
    return Overloaded("This node is overloaded. Nothing was done. Try again shortly.")
