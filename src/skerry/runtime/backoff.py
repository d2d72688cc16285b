"""Pauses between attempts: doubling up to a limit, and jittered so that callers drift apart."""

import asyncio
from random import Random


class Backoff:
    def __init__(self, random: Random, first_s: float, longest_s: float) -> None:
        self._random, self._first_s, self._longest_s = random, first_s, longest_s
        self._next_s = first_s

    @property
    def is_at_longest(self) -> bool:
        return self._next_s >= self._longest_s

    def reset(self) -> None:
        self._next_s = self._first_s

    async def pause(self) -> None:
        pause_s, self._next_s = self._next_s, min(2 * self._next_s, self._longest_s)
        await asyncio.sleep(pause_s * self._random.uniform(0.5, 1.5))
