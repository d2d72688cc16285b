"""Virtual time, and one asyncio event loop for each simulated process.

Everything that will happen is an entry in one heap, ordered by time and then by the order in which
it was scheduled, so a run depends on nothing but its seed. A step takes the first entry and lets
its process run until it has nothing left to do. Computation takes no virtual time,
unless the process has been put on a core (`cores.py`).
"""

import asyncio
from asyncio import events
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context
from heapq import heappop, heappush
from typing import Any

from simulation.world.cores import Thread
from skerry.runtime.strain import CoreTime

MAX_CALLBACKS_AT_ONE_INSTANT = 2_000_000
# Converting between a process's clock and the world's rounds, and a timer must never fire early.
ROUNDING_S = 1e-9


class Livelock(AssertionError):
    """A process keeps running without ever waiting for anything."""


class Callback:
    """Stands in for asyncio's Handle and TimerHandle, at a fraction of their cost."""

    __slots__ = ("args", "context", "due", "function", "loop")

    def __init__(
        self,
        loop: "Loop | None",
        function: Callable[..., object],
        args: tuple[Any, ...],
        context: Context | None = None,
    ) -> None:
        self.loop = loop
        self.function: Callable[..., object] | None = function
        self.args = args
        self.context = context
        self.due = 0.0

    def cancel(self) -> None:
        self.function = None
        self.args = ()

    def cancelled(self) -> bool:
        return self.function is None

    def when(self) -> float:
        return self.due


class Timeline:
    """The world's true time and everything that is scheduled on it."""

    def __init__(self) -> None:
        self.now = 0.0
        self.steps = 0
        self.callbacks_at_this_instant = 0
        self._heap: list[tuple[float, int, Callback]] = []
        self._scheduled = 0

    def push(self, when: float, callback: Callback) -> Callback:
        self._scheduled += 1
        heappush(self._heap, (when, self._scheduled, callback))
        return callback

    def after(self, delay_s: float, function: Callable[..., object], *args: Any) -> Callback:
        """Schedule an act of the world itself, outside every process."""
        return self.push(self.now + delay_s, Callback(None, function, args))

    def step(self, until: float) -> "Callback | None":
        """Run the next callback that is due by `until` and return it, or move time to `until`."""
        heap = self._heap
        while heap and heap[0][0] <= until:
            when, _, callback = heappop(heap)
            if callback.function is None:
                continue
            if when > self.now:
                self.now = when
                self.callbacks_at_this_instant = 0
            self.steps += 1
            if callback.loop is None:
                callback.function(*callback.args)
            else:
                callback.loop.wake(callback)
            return callback
        self.now = max(self.now, until)
        return None


class Loop(asyncio.AbstractEventLoop):
    """One life of one process. Its clock has its own origin and may run at its own rate."""

    def __init__(
        self,
        timeline: Timeline,
        on_error: Callable[[BaseException], None],
        origin_s: float = 0.0,
        rate: float = 1.0,
    ) -> None:
        self.timeline = timeline
        self.owner = ""
        self.alive = True
        self.paused = False
        self.after_step: Callable[[], None] | None = None
        self.thread: Thread | None = None
        self.core_time = CoreTime()
        self._on_error = on_error
        self._origin_s = origin_s
        self._rate = rate
        self.ready: deque[Callback] = deque()
        self._awake = False
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def wake(self, callback: Callback) -> None:
        if not self.alive:
            return
        self.ready.append(callback)
        if self.thread:
            self.thread.wake()
        elif not self.paused:
            self.run(self.ready)

    def run(self, ready: deque[Callback]) -> None:
        timeline = self.timeline
        ran = timeline.callbacks_at_this_instant
        self._awake = True
        events._set_running_loop(self)
        try:
            while ready:
                callback = ready.popleft()
                function = callback.function
                if function is None:
                    continue
                try:
                    if callback.context is None:
                        function(*callback.args)
                    else:
                        callback.context.run(function, *callback.args)
                except Exception as error:
                    self._on_error(error)
                ran += 1
                if ran > MAX_CALLBACKS_AT_ONE_INSTANT:
                    raise Livelock(f"time stands still at {timeline.now:.6f}, in {function!r}")
            if self.after_step is not None and self.alive:
                self.after_step()
        finally:
            events._set_running_loop(None)
            timeline.callbacks_at_this_instant = ran
            self._awake = False

    def resume(self, timers_first: bool) -> None:
        """A real loop that wakes may see its sockets or its overdue timers first."""
        self.paused = False
        waiting = sorted(self.ready, key=lambda callback: (callback.due > 0) != timers_first)
        self.ready.clear()
        self.ready.extend(waiting)
        self.after(0.0, _nothing)

    def after(self, delay_s: float, function: Callable[..., object], *args: Any) -> Callback:
        """Schedule an outside event, such as a packet's arrival, in the world's time."""
        timeline = self.timeline
        return timeline.push(timeline.now + delay_s, Callback(self, function, args))

    def die(self) -> None:
        """Stop for good. The caller has already cut the process off from the world."""
        self.alive = False
        self.ready.clear()
        # Left to the garbage collector, the tasks' `finally` blocks would run at an unseeded
        # moment, inside whichever process happened to be running.
        outer = events._get_running_loop()
        events._set_running_loop(self)
        while self._tasks:
            task, _ = self._tasks.popitem()
            _abandon(task)
        events._set_running_loop(outer)

    def time(self) -> float:
        now = self.timeline.now + self.thread.running_s() if self.thread else self.timeline.now
        return self._origin_s + now * self._rate

    def call_soon(  # type: ignore[override]
        self, callback: Callable[..., object], *args: Any, context: Context | None = None
    ) -> Callback:
        handle = Callback(self, callback, args, context)
        if self.alive:
            self.ready.append(handle)
            if not self._awake:
                self._awake = True
                self.after(0.0, _nothing)
        return handle

    call_soon_threadsafe = call_soon  # type: ignore[assignment]

    def call_later(  # type: ignore[override]
        self,
        delay: float,
        callback: Callable[..., object],
        *args: Any,
        context: Context | None = None,
    ) -> Callback:
        timeline = self.timeline
        handle = Callback(self, callback, args, context)
        if self.thread:
            delay += self.thread.running_s() * self._rate
        handle.due = self._origin_s + timeline.now * self._rate + delay
        wait_s = delay / self._rate + ROUNDING_S if delay > 0 else 0.0
        return timeline.push(timeline.now + wait_s, handle)

    def call_at(  # type: ignore[override]
        self,
        when: float,
        callback: Callable[..., object],
        *args: Any,
        context: Context | None = None,
    ) -> Callback:
        handle = self.call_later(when - self.time(), callback, *args, context=context)
        handle.due = when
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(  # type: ignore[override]
        self,
        coro: Coroutine[Any, Any, Any],
        *,
        name: str | None = None,
        context: Context | None = None,
    ) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, name=name, context=context)
        self._tasks[task] = None
        task.add_done_callback(self._forget)
        return task

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._tasks.pop(task, None)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only the garbage collector calls this, at unseeded moments, so it must not count."""

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return self.alive

    def is_closed(self) -> bool:
        return not self.alive


def _nothing() -> None:
    pass


def _abandon(task: asyncio.Task[Any]) -> None:
    coroutine: Any = task.get_coro()
    while coroutine.cr_frame is not None and not coroutine.cr_running:
        try:
            coroutine.close()
        except (Exception, asyncio.CancelledError):
            continue  # Its clean-up awaited or failed. A killed process does neither.
