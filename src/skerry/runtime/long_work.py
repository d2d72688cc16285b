"""Work that grows with the data, done a slice at a time so that short work never waits for long.

A process runs one slice at once, however many jobs it has, and then rests for at least as long as
the slice took. An owner's jobs run one after another, so the first ones end in time. Different
owners take turns, so nobody's backlog delays another's job.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import asynccontextmanager
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from sortedcontainers import SortedList

T = TypeVar("T")

SLICE_S = 0.001
# Simulated work takes no time, so only this ends its slices.
SLICE_ITEMS = 1000
# Anything longer was a pause of the whole process, which earns no longer rest.
LONGEST_STEP_S = 0.05


class _Lane:
    """Lets one in at a time, each after a rest in proportion to the time that the last one took."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now, self._lock, self._rested_at = now, asyncio.Lock(), now()

    @asynccontextmanager
    async def enter(self, rest_factor: float) -> AsyncIterator[None]:
        async with self._lock:
            await asyncio.sleep(max(self._rested_at - self._now(), SLICE_S))
            began = self._now()
            try:
                yield
            finally:
                ended = self._now()
                self._rested_at = ended + rest_factor * min(ended - began, LONGEST_STEP_S)


class LongWork:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._slices, self._steps = _Lane(now), _Lane(now)
        self._owners: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def collect(self, owner: str, items: Iterable[T | None]) -> list[T]:
        """Draw the items in slices, the first at once. None stands for a step that found nothing.

        The state may change between any two items, so they must not come from an open scan.
        """
        found: list[T] = []
        rest = iter(items)
        if has_more := self._slice(rest, found):
            async with self._of(owner):
                while has_more:
                    async with self._slices.enter(1.0):
                        has_more = self._slice(rest, found)
        return found

    async def sorted(
        self, owner: str, items: Iterable[T | None], key: Callable[[T], Any], most: float = math.inf
    ) -> list[T]:
        """As `collect`, but in order, and only the first `most`. No two may have the same key."""
        kept: SortedList[tuple[Any, T]] = SortedList()

        def keep(item: T | None) -> None:
            if item is not None:
                place = key(item)
                if len(kept) < most or (kept and place < kept[-1][0]):
                    kept.add((place, item))
                    if len(kept) > most:
                        kept.pop()

        await self.collect(owner, map(keep, items))
        return [item for _, item in kept]

    @asynccontextmanager
    async def turn(self, owner: str, rest_factor: float) -> AsyncIterator[None]:
        """For a step that cannot be cut, and must not await. Slices go on during its rest."""
        async with self._of(owner), self._steps.enter(rest_factor):
            yield

    def _of(self, owner: str) -> asyncio.Lock:
        return self._owners.setdefault(owner, asyncio.Lock())

    def _slice(self, items: Iterator[T | None], found: list[T]) -> bool:
        now = self._now
        ends_at = now() + SLICE_S
        for count, item in enumerate(items, start=1):
            if item is not None:
                found.append(item)
            if count >= SLICE_ITEMS or now() >= ends_at:
                return True
        return False
