"""Whether this process is short of CPU, and so how much of its clients' work it should refuse.

Its queues are then in the kernel, where it cannot see them. It goes by two signs in their place.

A *slow* process has late timers. One stall says nothing, so it goes by the median of several
timers, which it sets often only while they are late. It also turns other nodes' calls away.

A *crowded* one spends much of its time waiting for a core, and little of it running. Its timers may
still be on time, but the kernel shares cores equally, so busier processes may be starving beside
it. Once it knows of a slow one, or itself stays late with no idle moment, it makes room. It
rests between its turns (`rests.py`), and refuses lists first, then changes, and status calls last.
The longer the shortage has lasted, the longer it goes on doing so (journal/design/short-of-cpu.md).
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
# A shorter strain may be a burst, which is served in full.
STANDING_S = 2.0
# For this long after a stall, a process may still be working off what gathered in it.
BEHIND_FOR_S = 10.0

# Waiting this many times as long as it runs is ordinary sharing of a machine.
FAIR_WAIT = 10
# A share of its time that it waits beyond that.
CROWDED = 0.1
# A crowded process that is late, and has work for this share of its time, is falling behind. It
# would count as slow only seconds later, when its queues have grown too long to work off.
SATURATED, SATURATED_FOR_S = 0.85, 1.5
# Making room ends the crowding, so from then on it goes by its rivals, which is how many times as
# long as it runs it waits. Each remedy grows from nothing at the first number to all at the second.
RIVALS_FOR_RESTS, RIVALS_FOR_LISTS, RIVALS_FOR_CHANGES = (1.5, 3.0), (2.5, 6.0), (4.0, 10.0)
# A busy one refuses more than its neighbours. These are shares of its time in which it has work.
BUSY_FOR_CHANGES, BUSY_FOR_READS = (0.6, 0.9), (0.55, 0.95)
# One sample counts for no more, so that a bad moment is soon forgotten.
MOST_RIVALS = 14.0
LONGEST_REST_S = 0.075
# Below this share it has too little work to gather, and a rest would only delay that.
NEARLY_IDLE = 0.05
# Its own refusals can leave it that idle for a while, so a shorter lull ends only its rests.
LULL_S = 3.0
# Making room ends the refusals that showed the need for it, so it must outlast them.
ROOM_FOR_A_SLOW_SECOND_S, MOST_ROOM_S = 10.0, 60.0
MOST_REFUSED = 0.97
CROWDING_MEMORY_S, RIVALS_MEMORY_S = 2.0, 1.0
LOOK_WHILE_RESTING_S = 0.25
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
        self.late_s = self.crowding = self.rest_s = self._rivals = self._busy = 0.0
        self.wants_rests = asyncio.Event()
        # Of other nodes' calls for their clients, which only a slow process refuses.
        self.shed_share = 0.0
        # Of its own clients' new work.
        self.refused_share = self.refused_lists_share = self.refused_reads_share = 0.0
        self._samples = deque([0.0] * SAMPLES, maxlen=SAMPLES)
        self._strained_for_s = self._saturated_for_s = 0.0
        self._is_crowded = self._makes_room = False
        self._slow_at = self._busy_at = self._makes_room_until = -math.inf
        # When each of the latest late timers was due, and how late it was.
        self._stalls: deque[tuple[float, float]] = deque(maxlen=STALLS)
        self._core_time, self._sleeps = core_time, count()
        self._looked: tuple[float, CoreTime] | None = None

    @property
    def was_late_lately(self) -> bool:
        """If so, it does nothing that only saves time, and does not blame others for a delay."""
        return self.crowding > CROWDED or self.rest_s > 0 or any(self._samples)

    def is_behind(self, now: float) -> bool:
        """If so, its own full queue says nothing about the other members of its group."""
        return self.late_s > 0 or any(now < due + late + BEHIND_FOR_S for due, late in self._stalls)

    def trouble(self, now: float) -> str | None:
        """In an operator's words, if it is short of CPU."""
        if self.refused_share:
            return f"It is short of CPU, and refuses {self.refused_share:.0%} of new work."
        if self.refused_lists_share:
            return f"It is short of CPU, and refuses {self.refused_lists_share:.0%} of lists."
        # One that runs well between long stops refuses nothing.
        if len(self._stalls) == STALLS:
            usual_s = sorted(late_s for _, late_s in self._stalls)[STALLS // 2]
            if STALLS * usual_s > (now - self._stalls[0][0]) / 2:
                return f"It is short of CPU, and keeps stopping for {usual_s:.1f} s."
        return None

    def note_slow_process(self, now: float, for_s: float = STANDING_S) -> None:
        """Signs of the same seconds count once."""
        room_s = ROOM_FOR_A_SLOW_SECOND_S * min(for_s, now - self._slow_at)
        self._makes_room_until = min(max(self._makes_room_until, now) + room_s, now + MOST_ROOM_S)
        self._slow_at = now

    async def sleep(self, now: Callable[[], float], duration_s: float) -> float:
        """Somebody must keep calling this. Returns how much of the time was lost to lateness."""
        ends_at, lost_s = now() + duration_s, 0.0
        looks_between = not next(self._sleeps) % LOOK_BETWEEN_EVERY
        while (left_s := ends_at - now()) > 0:
            is_watchful = looks_between or self.was_late_lately
            nap_s = min(left_s, LOOK_BETWEEN_AFTER_S) if is_watchful else left_s
            nap_s = min(nap_s, LOOK_WHILE_RESTING_S) if self.rest_s else nap_s
            nap_s = LOOK_EVERY_S if any(self._samples) else nap_s
            due = now() + nap_s
            await asyncio.sleep(nap_s)
            late_s = now() - due - self.rest_s
            self._note_lateness(late_s if late_s > LATE_S else 0.0)
            self._note_crowding(now())
            self._make_room(now())
            if late_s > SHED_MOST_AT_S:
                self._stalls.append((due, late_s))
            lost_s += self._samples[-1]
            if nap_s >= left_s:
                break
        return lost_s

    @property
    def _has_work(self) -> bool:
        return self.crowding > CROWDED or self._busy > NEARLY_IDLE

    def _note_lateness(self, late_s: float) -> None:
        self._samples.append(late_s)
        self.late_s = sorted(self._samples)[SAMPLES // 2]
        if self.late_s > SHED_FROM_S:
            self._strained_for_s += LOOK_EVERY_S + late_s
        elif max(self._samples) <= SHED_FROM_S:
            self._strained_for_s = 0.0
        share = MOST_SHED * _how_far(self.late_s, SHED_FROM_S, SHED_MOST_AT_S)
        self.shed_share = share if self._strained_for_s > STANDING_S else 0.0

    def _note_crowding(self, now: float) -> None:
        before, self._looked = self._looked, (now, total := self._core_time())
        if before and (span_s := now - before[0]) > 0:
            ran_s, waited_s = total.ran_s - before[1].ran_s, total.waited_s - before[1].waited_s
            latest = _how_far(waited_s - FAIR_WAIT * ran_s, 0.0, span_s)
            self.crowding += (latest - self.crowding) * -math.expm1(-span_s / CROWDING_MEMORY_S)
            rivals = min(waited_s / ran_s, MOST_RIVALS) if ran_s else 0.0
            busy = _how_far(ran_s + waited_s, 0.0, span_s)
            weight = -math.expm1(-span_s / RIVALS_MEMORY_S)
            self._rivals += (rivals - self._rivals) * weight
            self._busy += (busy - self._busy) * weight
            if latest <= CROWDED or busy <= SATURATED:
                self._saturated_for_s = 0.0
            elif self._samples[-1] > SHED_FROM_S:
                # One long wait for a core is a stall, which says nothing.
                self._saturated_for_s += min(span_s, SATURATED_FOR_S / 2)
        if self._has_work:
            self._busy_at = now
        is_contended = self._rivals > RIVALS_FOR_RESTS[0] and now < self._busy_at + LULL_S
        self._is_crowded = self.crowding > CROWDED or (self._is_crowded and is_contended)

    def _make_room(self, now: float) -> None:
        if self.shed_share:
            self.note_slow_process(now, for_s=self._samples[-1])
        if self._saturated_for_s >= SATURATED_FOR_S:
            self.note_slow_process(now, for_s=SATURATED_FOR_S)
        has_tried = self._makes_room
        self._makes_room = self._is_crowded and now < self._makes_room_until
        if self._saturated_for_s and self._makes_room and not has_tried:
            # Refusing its own clients may be enough, so it serves other nodes until its next look.
            self.shed_share = 0.0
        rivals, busy = (self._rivals, self._busy) if self._makes_room else (0.0, 0.0)
        rests = _how_far(rivals, *RIVALS_FOR_RESTS) if self._has_work else 0.0
        self.rest_s = LONGEST_REST_S * rests
        (self.wants_rests.set if self.rest_s else self.wants_rests.clear)()
        reads = _how_far(busy, *BUSY_FOR_READS)
        changes = max(
            reads, _how_far(rivals, *RIVALS_FOR_CHANGES), _how_far(busy, *BUSY_FOR_CHANGES)
        )
        lists = max(changes, _how_far(rivals, *RIVALS_FOR_LISTS))
        self.refused_reads_share = max(self.shed_share, MOST_REFUSED * reads)
        self.refused_share = max(self.shed_share, MOST_REFUSED * changes)
        self.refused_lists_share = max(self.shed_share, MOST_REFUSED * lists)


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
