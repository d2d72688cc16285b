"""A simulated event loop on which work takes time: the CPU time that it really used."""

import signal
import time
from asyncio import events
from collections import deque
from typing import ClassVar

from simulation.world.loop import Loop
from skerry.runtime.charges import SAMPLE_EVERY_S, ticket


class BusyLoop(Loop):
    """It behaves as any simulated loop until `is_timed` is set."""

    is_timed = False
    meter = staticmethod(time.thread_time)
    # The tickets that were running when `sample` was called, since the last callback ended.
    _samples: ClassVar[list] = []

    @classmethod
    def sample(cls, *_):
        if isinstance(events._get_running_loop(), cls):
            cls._samples.append(ticket.get())

    @classmethod
    def start_sampling(cls):
        """As a real process does, for the loops that have been given their process's `charges`."""
        signal.signal(signal.SIGPROF, cls.sample)
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_EVERY_S, SAMPLE_EVERY_S)

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.cpu_s = self.longest_turn_s = self._uncharged_s = 0.0
        self.charges = None
        self._is_busy, self._began = False, None

    def time(self):
        return super().time() + self._running_s()

    def call_later(self, delay, callback, *args, context=None):
        return super().call_later(delay + self._running_s(), callback, *args, context=context)

    def wake(self, callback):
        if not self.is_timed:
            return super().wake(callback)
        self._ready.append(callback)
        if not self._is_busy:
            self._turn()

    def _running_s(self):
        return 0.0 if self._began is None else self.meter() - self._began

    def _charge(self, took_s):
        self._uncharged_s += took_s
        if samples := self._samples.copy():
            for running in samples if self.charges else ():
                self.charges.charge(running, self._uncharged_s / len(samples))
            self._uncharged_s = 0.0
            self._samples.clear()

    def _turn(self):
        """Runs what is ready. Whatever arrives meanwhile waits for the next turn."""
        ready, self._ready, timeline = self._ready, deque(), self.timeline
        self._is_busy = self._awake = bool(ready) and self.alive
        if not self._is_busy:
            return
        start, spent_s = timeline.now, 0.0
        events._set_running_loop(self)
        for callback in ready:
            if (function := callback.function) is not None:
                # What it sends leaves only after the work before it.
                timeline.now, self._began = start + spent_s, self.meter()
                if callback.context is None:
                    function(*callback.args)
                else:
                    callback.context.run(function, *callback.args)
                spent_s += (took_s := self._running_s())
                self._charge(took_s)
        events._set_running_loop(None)
        timeline.now, self._began = start, None
        self.cpu_s += spent_s
        self.longest_turn_s = max(self.longest_turn_s, spent_s)
        timeline.after(spent_s, self._turn)
