"""A core on which work takes simulated time, for one process or for several that share it.

Elsewhere computation is free. On a core, a process runs one turn of its loop at a time, and
whatever arrives meanwhile waits for its next turn. Turns that overlap share the core equally, as
under Linux. So a long step stalls its process, and too much work makes every timer late.
"""

import gc
import re
import sys
from asyncio import events
from collections import deque
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import _lru_cache_wrapper
from random import Random
from typing import TYPE_CHECKING

from skerry.runtime.charges import SAMPLE_EVERY_S, Charges, Ticket, ticket
from skerry.runtime.strain import CoreTime

if TYPE_CHECKING:
    from simulation.world.loop import Callback, Loop, Timeline


class Meter:
    """Says what work costs. This one counts callbacks, so a seed's run is always the same."""

    def __init__(self, callback_s: float = 0.0) -> None:
        self.spent_s, self._callback_s = 0.0, callback_s
        # Whose work was running at each look, since the last callback ended.
        self.samples: list[Ticket | None] = []

    def read(self) -> float:
        return self.spent_s

    def sample(self, *_: object) -> None:
        if events._get_running_loop():
            self.samples.append(ticket.get())

    def running(self) -> AbstractContextManager[None]:
        self.spent_s += self._callback_s
        return nullcontext()


class CallMeter(Meter):
    """Counts Python calls, so a step costs more the more it does, whatever the machine.

    Its looks come at random gaps. A fixed stride can keep in step with a request, and miss it.

    What the interpreter ran earlier must not change the count. So caches begin empty, and garbage
    is collected only between callbacks, as the finalizers of earlier worlds are calls too.
    """

    def __init__(self, call_s: float, chance: Random) -> None:
        super().__init__()
        self._call_s, self._chance, self._sample_at = call_s, chance, 0.0
        _empty_caches()

    @contextmanager
    def running(self) -> Iterator[None]:
        previous, collects = sys.gettrace(), gc.isenabled()
        gc.disable()
        sys.settrace(self._count)
        try:
            yield
        finally:
            sys.settrace(previous)
            if collects:
                gc.enable()

    def _count(self, *_: object) -> None:
        self.spent_s += self._call_s
        if self.spent_s >= self._sample_at:
            self._sample_at = self.spent_s + SAMPLE_EVERY_S * self._chance.uniform(0.5, 1.5)
            self.sample()


def _empty_caches() -> None:
    re.purge()
    for name, module in list(sys.modules.items()):
        if name.startswith(("skerry.", "urllib.")):
            for value in vars(module).values():
                if isinstance(value, _lru_cache_wrapper):
                    value.cache_clear()


class Core:
    def __init__(self, timeline: "Timeline", meter: Meter) -> None:
        self.timeline, self.meter = timeline, meter
        self.runnable = 0


class Thread:
    """One process's event loop, as its core runs it."""

    def __init__(self, core: Core, loop: "Loop", charges: Charges) -> None:
        self.longest_turn_s = 0.0
        self._core, self._loop, self._charges = core, loop, charges
        self._turn: deque[Callback] = deque()
        self._turn_s = self._uncharged_s = 0.0
        self._began: float | None = None
        self._is_runnable = False

    def running_s(self) -> float:
        """How long the present callback has taken so far."""
        core = self._core
        return 0.0 if self._began is None else (core.meter.read() - self._began) * core.runnable

    def wake(self) -> None:
        if not self._is_runnable:
            self._is_runnable = True
            self._core.runnable += 1
            self._go_on()

    def leave(self) -> None:
        self._loop.ready.extendleft(reversed(self._turn))
        self._turn.clear()

    def _go_on(self) -> None:
        core, loop = self._core, self._loop
        while loop.alive and loop.thread is self and not loop.paused and (self._turn or loop.ready):
            if not self._turn:
                self._turn, self._turn_s = loop.ready.copy(), 0.0
                loop.ready.clear()
            if took_s := self._run(self._turn.popleft()):
                ran_s, waited_s = loop.core_time
                loop.core_time = CoreTime(ran_s + took_s, waited_s + took_s * (core.runnable - 1))
                self._turn_s += took_s
                self.longest_turn_s = max(self.longest_turn_s, self._turn_s)
                core.timeline.after(took_s * core.runnable, self._go_on)
                return
        self._is_runnable = False
        core.runnable -= 1

    def _run(self, callback: "Callback") -> float:
        if callback.cancelled():
            return 0.0
        meter = self._core.meter
        before = meter.read()
        with meter.running():
            self._began = meter.read()
            self._loop.run(deque([callback]))
        took_s, self._began = meter.read() - before, None
        self._uncharged_s += took_s
        if samples := meter.samples:
            for running in samples:
                self._charges.charge(running, self._uncharged_s / len(samples))
            self._uncharged_s = 0.0
            samples.clear()
        return took_s
