"""Lets processes run for a tenth of the time, as on a machine that swaps."""

import asyncio
import os
import signal

STOPPED_S, RUNNING_S = 0.33, 0.04


async def stutter(pids: list[int], seconds: float) -> None:
    for _ in range(round(seconds / (STOPPED_S + RUNNING_S))):
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            await asyncio.sleep(STOPPED_S)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        await asyncio.sleep(RUNNING_S)
