"""What every way is given to carry, and how it is timed."""

import asyncio
import random
import time

CALLS_PER_S = 5
REQUEST_BYTES = 450
# Nine of a VM's eleven calls ask for its status, which is answered with its record.
REPLY_BYTES = [900] * 9 + [150] * 2
SETTLE_S = 8


def reply_to(request):
    return bytes(REPLY_BYTES[int.from_bytes(request[:4]) % len(REPLY_BYTES)])


async def time_calls(call, seconds):
    """In an open loop. Returns each call's seconds, which are infinite if it was not answered."""

    async def timed(number):
        began = time.monotonic()
        try:
            await asyncio.wait_for(call(number.to_bytes(4).ljust(REQUEST_BYTES)), 5)
        except TimeoutError:
            return float("inf")
        return time.monotonic() - began

    chance, tasks = random.Random(1), []
    for number in range(seconds * CALLS_PER_S):
        await asyncio.sleep(chance.expovariate(CALLS_PER_S))
        tasks.append(asyncio.create_task(timed(number)))
    return await asyncio.gather(*tasks)
