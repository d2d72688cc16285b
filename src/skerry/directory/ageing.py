"""Which of a home's changes are older than any token, by a clock that nobody can set."""

import asyncio
from collections.abc import Callable

from skerry.directory.sign_in import TOKEN_LIFE_S

AGE_S = TOKEN_LIFE_S + 3600


class Ageing:
    """A leader times only its own term, as another may give out the same sequences again."""

    def __init__(self, monotonic: Callable[[], float]) -> None:
        self._monotonic = monotonic
        self._old_below = 0
        self._mark: tuple[float, int] | None = None

    def old_below(self, next_sequence: int) -> int:
        now = self._monotonic()
        if self._mark is not None and now - self._mark[0] > AGE_S:
            self._old_below, self._mark = self._mark[1], None
        self._mark = self._mark or (now, next_sequence)
        return self._old_below

    async def last_one_term(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            self._old_below, self._mark = 0, None
