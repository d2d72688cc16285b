"""One budget for all of a node's handshakes across the WAN.

A handshake costs each end milliseconds, and late answers are what make a node want more links. So
dials are cheap only while they do no harm: one that ends promptly, in a process that is on time,
earns more permits than it took. The rest share a small steady rate (journal/design/dial-budget.md).
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from skerry.net.channel import PATIENCE_S
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

PERMITS_PER_S, MAX_PERMITS = 4.0, 16.0
# So a healthy node doubles its dials with each round of handshakes.
EARNED_BY_A_LINK = 2.0
# What a dial takes while this process is late, in place of one.
WHILE_LATE = 7.0
# How many permits each kind of dial leaves to those before it. Spare links are paced already, and
# come before repeats so that members which stay dead cannot keep a node from opening any.
FOR_A_CALL, FOR_A_SPARE_LINK, FOR_A_REPEAT = 0.0, 4.0, 8.0


class DialBudget:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._permits = Budget(runtime.clock, PERMITS_PER_S, MAX_PERMITS)
        self._queues = {kind: asyncio.Lock() for kind in (FOR_A_CALL, FOR_A_REPEAT)}
        self._earned = asyncio.Event()

    def take_spare(self, links: int) -> bool:
        """A process that is short of time makes do with the links that it has."""
        is_late = self._runtime.strain.was_late_lately
        return not is_late and self._permits.take(FOR_A_SPARE_LINK, links)

    async def wait(self, kind: float, is_wanted: Callable[[], bool]) -> bool:
        """In the order of arrival. False if the dial was no longer wanted by its turn."""
        async with self._queues[kind]:
            while is_wanted():
                is_late = self._runtime.strain.was_late_lately
                if self._permits.take(kind, WHILE_LATE if is_late else 1):
                    return True
                self._earned.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(1 / PERMITS_PER_S):
                        await self._earned.wait()
        return False

    def note_end(self, took_s: float, has_linked: bool) -> None:
        """Of a dial that made a link, or that was refused before any handshake."""
        if took_s < PATIENCE_S and not self._runtime.strain.was_late_lately:
            self._permits.give(EARNED_BY_A_LINK if has_linked else 1)
            self._earned.set()
