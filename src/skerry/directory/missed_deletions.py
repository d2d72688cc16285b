"""A copy that knows it has missed deletions lets others judge, while any of them is in reach.

It cannot tell whose access those ended until its sweep is over (`sweeping.py`). If it is cut off
again before then, it serves from what it has, as any cut site does.
"""

import asyncio
import math
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.nearby import LOOK_TIMEOUT_S, few_regions, first_answer
from skerry.directory.procedures import READ_LOG
from skerry.mapper import Homes
from skerry.models.directory import LogPosition, LogTrim
from skerry.runtime.errors import Unavailable

ASK_EVERY_S = 1.0
CUT_AFTER_S = 4.0
"""Longer than one failed look, and shorter than a request waits for its copy to be level."""


class MissedDeletions:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._missed: dict[int, int] = {}
        self._heard_at, self._has_any = -math.inf, asyncio.Event()
        if not homes.is_worker:
            self._missed = log.unswept(homes.local)
            homes.watch(LogTrim, self._note)
            homes.watch(LogPosition, lambda _: self._note(None) if self._missed else None)
            homes.runtime.keep("look for a region that missed no deletion", self._keep_asking)

    def are_known_elsewhere(self) -> bool:
        return bool(self._missed) and self._now() < self._heard_at + CUT_AFTER_S

    def _note(self, _changes: object) -> None:
        self._missed, self._heard_at = log.unswept(self._homes.local), self._now()
        self._has_any.set()

    async def _keep_asking(self) -> None:
        while True:
            while self._missed:
                with suppress(Unavailable):
                    asks = [partial(self._ask, region) for region in few_regions(self._homes)]
                    await first_answer(asks, LOOK_TIMEOUT_S)
                await asyncio.sleep(ASK_EVERY_S)
            self._has_any.clear()
            await self._has_any.wait()

    async def _ask(self, region: str) -> None:
        homes, missed = self._homes, self._missed
        ends = [log.Cursor.past_the_end(homes.local, origin) for origin in missed]
        ahead = await homes.read(region, READ_LOG, ends, LOOK_TIMEOUT_S)
        if all((batch.settled or 0) < missed[batch.origin] for batch in ahead):
            raise Unavailable(f"{region} has missed the same deletions.")
        self._heard_at = self._now()
