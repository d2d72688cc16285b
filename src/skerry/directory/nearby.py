"""Asking several groups that can each answer, so that a silent one costs little."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

from skerry.directory.log import Cursor, LogBatch
from skerry.directory.procedures import READ_LOG
from skerry.mapper import Homes, Reader
from skerry.models.moves import Fence
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError, Unauthenticated, Unavailable

Reply = TypeVar("Reply")

NEXT_AFTER_S = 0.25
LOOK_TIMEOUT_S = 2.0
"""For a region to say how far it has got, over a new connection and around a silent member."""


def unfenced(reader: Reader, regions: Iterable[Group]) -> list[Group]:
    """Without those that this group knows to have been declared lost."""
    return [region for region in regions if not reader.row(Fence, region.name)]


def other_regions(homes: Homes, besides: str = "") -> list[str]:
    """The nearest first."""
    others = (r for r in homes.topology.regions() if r.name not in (homes.group, besides))
    regions = unfenced(homes.local, others)
    return [region.name for region in homes.topology.nearest(homes.group, regions)]


async def first_region(
    homes: Homes, regions: list[str], origins: list[int], timeout_s: float = LOOK_TIMEOUT_S
) -> tuple[str, list[LogBatch]]:
    """The first to answer, with an empty batch for each log in which it is ahead of this copy."""
    ends = [Cursor.past_the_end(homes.local, origin) for origin in origins]

    async def ask(region: str) -> tuple[str, list[LogBatch]]:
        return region, await homes.read(region, READ_LOG, ends, timeout_s)

    return await first_answer([partial(ask, region) for region in regions], timeout_s)


async def every_home(homes: Homes, origins: list[int]) -> tuple[list[LogBatch], bool]:
    """Where any region is ahead of this copy, and whether each of those logs' homes answered.

    Only its home knows where a log ends: another region may have just woken too, or be cut from
    it. So the others' word is all that is left of a home that is silent, and ends no wait for it.
    """
    ends = [Cursor.past_the_end(homes.local, origin) for origin in origins]
    asked = {
        region: asyncio.ensure_future(homes.read(region, READ_LOG, ends, LOOK_TIMEOUT_S))
        for region in other_regions(homes)
    }
    of_homes = [
        read for name, read in asked.items() if homes.topology.group(name).number in origins
    ]
    try:
        await asyncio.wait(of_homes)
        if not (is_sure := all(map(_has_answered, of_homes))):
            await asyncio.wait(asked.values())
        return [b for read in asked.values() if _has_answered(read) for b in read.result()], is_sure
    finally:
        abandon(asked.values())


async def first_answer(
    attempts: Iterable[Callable[[], Awaitable[Reply]]],
    timeout_s: float,
    next_after_s: float = NEXT_AFTER_S,
) -> Reply:
    """Each attempt begins when the one before has failed or is late. A 401 is an answer too."""
    loop = asyncio.get_running_loop()
    ends_at, waiting = loop.time() + timeout_s, list(attempts)
    begun: list[asyncio.Future[Reply]] = []
    try:
        while (left_s := ends_at - loop.time()) > 0:
            if waiting:
                begun.append(asyncio.ensure_future(waiting.pop(0)()))
            if not (running := [attempt for attempt in begun if not attempt.done()]):
                break
            wait_s = min(left_s, next_after_s) if waiting else left_s
            await asyncio.wait(running, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
            for attempt in filter(asyncio.Future.done, running):
                error = attempt.exception()
                if isinstance(error, Unauthenticated) or not isinstance(error, SkerryError):
                    return attempt.result()
        failure = begun[0].exception() if begun and begun[0].done() else None
        raise Unavailable(str(failure or "Nobody could answer for the directory in time."))
    finally:
        abandon(begun)


def _has_answered(attempt: asyncio.Future[Reply]) -> bool:
    return attempt.done() and not isinstance(attempt.exception(), SkerryError)


def abandon(attempts: Iterable[asyncio.Future[Reply]]) -> None:
    for attempt in attempts:
        if not attempt.cancel() and not attempt.cancelled():
            attempt.exception()
