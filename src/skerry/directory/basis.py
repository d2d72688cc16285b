"""Which homes a request's answer rests on, so that the reply can say how old it may be."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from skerry.directory.dating import Dates
from skerry.mapper.ages import BOUND_MS, at_most_ms

# It leaves time to render the reply within the bound.
OLDEST_S = BOUND_MS / 1000 - 0.25


class Basis:
    """It is made before the copy is read, so the answer is at least as new as it says."""

    def __init__(self, dates: Dates, may_be_exact: bool) -> None:
        """If no reader names a home, the answer rests on all of them, unless it `may_be_exact`."""
        self._dates, self._shown, self._may_be_exact = dates, dates.shown(), may_be_exact
        self.homes: set[str] = set()
        # These are known to have more than the answer shows.
        self.ahead: set[str] = set()
        self.is_stated = False

    def age_at(self, now: float) -> tuple[int, list[str]]:
        """In milliseconds, and the homes to which that does not apply."""
        if self.homes or self._may_be_exact:
            moments = {name: self._dates.as_of(name, self._shown) for name in self.homes}
        else:
            moments, earliest = self._dates.all_as_of(self._shown)
            if now - earliest <= OLDEST_S:
                return max(1, at_most_ms(now - earliest)), []
        ages = {name: now - moment for name, moment in moments.items()}
        silent = self.ahead | {name for name, age_s in ages.items() if age_s > OLDEST_S}
        recent = (at_most_ms(age_s) for name, age_s in ages.items() if name not in silent)
        return max([int(bool(ages)), *recent]), sorted(silent)

    def afresh(self) -> "Basis":
        """That of the same answer, were the copy read now."""
        again = Basis(self._dates, self._may_be_exact)
        again.homes, again.ahead = self.homes, self.ahead
        return again


current: ContextVar[Basis | None] = ContextVar("basis", default=None)


@contextmanager
def noted_in(basis: Basis | None) -> Iterator[None]:
    """None is for reads that only say whom to ask."""
    before = current.set(basis)
    try:
        yield
    finally:
        current.reset(before)


def rest_on(*homes: str, is_outdated: bool = False) -> None:
    if basis := current.get():
        basis.homes.update(homes)
        basis.ahead.update(homes if is_outdated else ())
