"""Finding a better place for a leader that has lost its link to a voter which others still reach.

That voter serves nothing without a leader, and cannot elect one. So while any voter is silent, the
leader asks the rest with each heartbeat whom they reach. If none is better placed, one of those
that reach it carries a detour.
"""

from collections import Counter
from collections.abc import Iterable

from skerry.store.timing import Timing

# At the end of a cut, a voter's links can come back this far apart.
HEAL_S = 5.0


class Roll:
    def __init__(self, timing: Timing) -> None:
        self._answers_needed = timing.election_s[0] / timing.heartbeat_s
        self._most_misses = HEAL_S / timing.heartbeat_s
        self._misses: Counter[str] = Counter()
        self._live: set[str] = set()
        self._answers: Counter[str] = Counter()
        # By a voter that the leader does not hear: how often each of the others has reached it.
        self._sightings: dict[str, Counter[str]] = {}

    def call(self, live: Iterable[str]) -> None:
        """`live` are the voters that the leader hears."""
        if (names := set(live)) != self._live:
            self._live = names
            self._answers.clear()
            self._misses.clear()
            self._sightings = {k: v for k, v in self._sightings.items() if k not in names}

    def could_carry(self, voter: str, silent: str) -> bool:
        """Takes its word that it reaches `silent`. A link that is only late gets a few beats."""
        sightings = self._sightings.setdefault(silent, Counter())
        sightings[voter] += 1
        return sightings[voter] >= self._answers_needed

    def is_better_placed(self, voter: str, reached: Iterable[str]) -> bool:
        """Takes its answer. It must reach all that the leader does and more, so none hands back.

        One that nobody reached for a while is given as long again to reach the leader too.
        """
        (self._answers if {voter, *reached} > self._live else self._misses)[voter] += 1
        grace = min(max(self._misses[voter] - self._answers_needed, 0), self._most_misses)
        return self._answers[voter] >= self._answers_needed + grace
