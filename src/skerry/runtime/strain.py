"""Whether this process is short of CPU.

Its queue is then in the kernel, where it cannot see it. But its timers wait in that queue too, so a
*slow* process has late timers. One stall says nothing, so it goes by the median of several timers,
which it sets often only while they are late. In time it sends a share of other sites' calls
to the rest of its group.

A *crowded* one spends much of its time waiting for a core, and little of it running. That only
makes it more patient with others. One that is both, or keeps being stopped, narrows its door.
"""

import asyncio
import math
import os
import weakref
from collections import deque
from collections.abc import Callable
from itertools import count
from typing import NamedTuple

LATE_S = 0.05
LOOK_EVERY_S = 0.1
SAMPLES, STALLS = 5, 3
# A call waits about five times for some process to run, so past these it would take seconds.
SHED_FROM_S = 0.1
SHED_MOST_AT_S = 0.4
MOST_SHED = 0.9
# Until its timers' lateness beyond SHED_FROM_S adds up to this, a strain may be a burst, which is
# served in full. So the slighter it is, the longer it may stand.
STANDING_S = 2.0
# For this long after a stall, a process may still be working off what gathered in it.
BEHIND_FOR_S = 10.0

# Waiting this many times as long as it runs is ordinary sharing of a machine.
FAIR_WAIT = 10
# A share of its time that it waits beyond that.
CROWDED = 0.1
CROWDING_MEMORY_S = 2.0
# With work for more than this share of its time, it has no room for more, though it is on time.
SATURATED = 0.8
# One look without crowding may be a lull. Below this, it shows that the shortage is over.
HAS_CORES_AGAIN = 0.5
# One look at most halves a starved process's door, which takes this much lateness.
HALVED_BY_S, WIDENING, MOST_NARROWING = 0.2, 1.1, 24.0
# Stops that keep in step with its sleeps would never show, so now and then it wakes in between.
LOOK_BETWEEN_EVERY, LOOK_BETWEEN_AFTER_S = 4, 0.55
SCHEDULERS_TOTALS = "/proc/thread-self/schedstat"


class CoreTime(NamedTuple):
    """Totals for the thread of the event loop."""

    ran_s: float = 0.0
    # While it was ready to run, and no core was free.
    waited_s: float = 0.0


class Strain:
    def __init__(self, core_time: Callable[[], CoreTime] = CoreTime) -> None:
        self.late_s = self.crowding = self._excess_s = 0.0
        # Of other sites' calls for their clients.
        self.shed_share = 0.0
        # How many times less it should begin at once, and who hears when that or `late_s` changes.
        self.narrowing = 1.0
        self.on_change: Callable[[], None] = lambda: None
        self._samples = deque([0.0] * SAMPLES, maxlen=SAMPLES)
        # When each of the latest late timers was due, and how late it was.
        self._stalls: deque[tuple[float, float]] = deque(maxlen=STALLS)
        self._core_time, self._sleeps = core_time, count()
        self._looked: tuple[float, CoreTime] | None = None

    @property
    def was_late_lately(self) -> bool:
        """If so, it does nothing that only saves time, and does not blame others for a delay."""
        return self.crowding > CROWDED or any(self._samples)

    def is_behind(self, now: float) -> bool:
        """If so, its own full queue says nothing about the other members of its group."""
        return self.late_s > 0 or any(now < due + late + BEHIND_FOR_S for due, late in self._stalls)

    def trouble(self, now: float) -> str | None:
        """In an operator's words, if it is short of CPU."""
        if self.shed_share:
            return f"It is short of CPU, and runs {self.late_s:.1f} s late."
        # One that runs well between long stops refuses nothing.
        if len(self._stalls) == STALLS:
            usual_s = sorted(late_s for _, late_s in self._stalls)[STALLS // 2]
            if STALLS * usual_s > (now - self._stalls[0][0]) / 2:
                return f"It is short of CPU, and keeps stopping for {usual_s:.1f} s."
        return None

    async def sleep(self, now: Callable[[], float], duration_s: float) -> float:
        """Somebody must keep calling this. Returns how much of the time was lost to lateness."""
        ends_at, lost_s = now() + duration_s, 0.0
        looks_between = not next(self._sleeps) % LOOK_BETWEEN_EVERY
        while (left_s := ends_at - now()) > 0:
            is_watchful = looks_between or self.was_late_lately
            nap_s = min(left_s, LOOK_BETWEEN_AFTER_S) if is_watchful else left_s
            nap_s = LOOK_EVERY_S if any(self._samples) or self.narrowing > 1 else nap_s
            due, was_strained = now() + nap_s, self.late_s or self.narrowing > 1
            await asyncio.sleep(nap_s)
            late_s = now() - due
            self._note_lateness(late_s if late_s > LATE_S else 0.0)
            self._note_crowding(now())
            if was_strained or self.late_s or self.narrowing > 1:
                self.on_change()
            if late_s > SHED_MOST_AT_S:
                self._stalls.append((due, late_s))
            lost_s += self._samples[-1]
            if nap_s >= left_s:
                break
        return lost_s

    def _note_lateness(self, late_s: float) -> None:
        self._samples.append(late_s)
        self.late_s = sorted(self._samples)[SAMPLES // 2]
        if self.late_s > SHED_FROM_S:
            self._excess_s += max(late_s - SHED_FROM_S, 0.0)
        elif max(self._samples) <= SHED_FROM_S:
            self._excess_s = 0.0
        share = MOST_SHED * _how_far(self.late_s, SHED_FROM_S, SHED_MOST_AT_S)
        self.shed_share = share if self._excess_s > STANDING_S else 0.0

    def _note_crowding(self, now: float) -> None:
        before, self._looked = self._looked, (now, total := self._core_time())
        if before and (span_s := now - before[0]) > 0:
            ran_s, waited_s = total.ran_s - before[1].ran_s, total.waited_s - before[1].waited_s
            latest = _how_far(waited_s - FAIR_WAIT * ran_s, 0.0, span_s)
            self.crowding += (latest - self.crowding) * -math.expm1(-span_s / CROWDING_MEMORY_S)
            # Time that a machine's host takes shows only as lateness with little running.
            is_stopped = self.shed_share > 0 and ran_s < span_s / 3
            self._narrow(is_stopped or latest > CROWDED, ran_s + waited_s > SATURATED * span_s)

    def _narrow(self, is_crowded: bool, is_saturated: bool) -> None:
        excess_s = self._samples[-1] - SHED_FROM_S
        if is_crowded and excess_s > 0:
            # One stall says nothing.
            if self.narrowing > 1 or self._samples[-2] > SHED_FROM_S:
                narrower = self.narrowing * 2 ** min(excess_s / HALVED_BY_S, 1.0)
                self.narrowing = min(narrower, MOST_NARROWING)
        elif not (is_crowded and is_saturated):
            has_cores = not is_crowded and self.crowding < HAS_CORES_AGAIN
            self.narrowing = max(self.narrowing / (2 if has_cores else WIDENING), 1.0)


def _how_far(value: float, start: float, end: float) -> float:
    return min(max((value - start) / (end - start), 0.0), 1.0)


def kernels_core_time() -> Callable[[], CoreTime]:
    """Of this thread. A kernel without CONFIG_SCHED_INFO does not say, so only lateness shows."""
    if not os.path.exists(SCHEDULERS_TOTALS):
        return CoreTime
    descriptor = os.open(SCHEDULERS_TOTALS, os.O_RDONLY)

    def read() -> CoreTime:
        ran_ns, waited_ns, _ = os.pread(descriptor, 100, 0).split()
        return CoreTime(int(ran_ns) / 1e9, int(waited_ns) / 1e9)

    weakref.finalize(read, os.close, descriptor)
    return read
