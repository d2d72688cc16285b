"""A process that makes room rests whenever it has caught up, and lets its next work gather.

Otherwise every process is nearly always ready to run, and the kernel gives a busy one no more than
a quiet one. Work that comes in a batch also finds the caches warm. A rest must block the event
loop, which any message would wake (journal/design/short-of-cpu.md).
"""

import asyncio
import time

from skerry.runtime.strain import Strain

# A turn of the loop that takes less CPU than this found nothing to do.
EMPTY_TURN_S = 60e-6
# On a machine so slow that no turn looks empty, this ends the search for one.
MOST_TURNS = 32


async def rest_when_wanted(strain: Strain) -> None:
    while True:
        await strain.wants_rests.wait()
        await _catch_up()
        time.sleep(strain.rest_s)


async def _catch_up() -> None:
    await asyncio.sleep(0)  # The loop may not look at its sockets until this turn has ended.
    for _ in range(MOST_TURNS):
        before_s = time.thread_time()
        await asyncio.sleep(0)
        if time.thread_time() - before_s < EMPTY_TURN_S:
            return
