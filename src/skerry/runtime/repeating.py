"""The one loop for background work that comes round again."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import Enum, auto

from skerry.runtime.backoff import Backoff
from skerry.runtime.process import Runtime

RETRY_S = (0.5, 10.0)


class Then(Enum):
    """What a step may return. After None it rests."""

    AGAIN = auto()
    STOP = auto()


async def repeat(
    runtime: Runtime,
    name: str,
    step: Callable[[], Awaitable[Then | None]],
    *,
    every_s: float | None = None,
    wake: asyncio.Event | None = None,
    retry_s: tuple[float, float] = RETRY_S,
) -> None:
    """Run `step` now, and again when `every_s` has passed or `wake` is set. With neither, once.

    With no `wake` it rests until a heartbeat, so each rest may be a little longer (`beat.py`).

    A step that fails is tried again, after a pause that doubles from the first of `retry_s` to
    the second. No waking shortens that pause, so a failure never makes more traffic. The doctor
    is told of any failure that is not an ordinary refusal.
    """
    backoff = Backoff(runtime.random, *retry_s)
    while True:
        if wake:
            wake.clear()
        has_failed = True
        with runtime.isolated(name):
            then, has_failed = await step(), False
        if has_failed:
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError  # It failed while it was being cancelled.
            await backoff.pause()
            continue
        backoff.reset()
        if then is Then.AGAIN:
            await asyncio.sleep(0)
        elif then is Then.STOP:
            return
        elif wake:
            with suppress(TimeoutError):
                async with asyncio.timeout(every_s):
                    await wake.wait()
        elif every_s is not None:
            await runtime.beat.sleep(every_s)
        else:
            return
