"""Finding a better place for a leader that has lost its link to a voter which others still reach.

That voter serves nothing without a leader, and cannot elect one. So while any voter is silent, the
leader asks the rest with each heartbeat whom they reach.
"""

from collections import Counter
from collections.abc import Iterable

from skerry.store.timing import Timing


class Roll:
    def __init__(self, timing: Timing) -> None:
        # A voter that has only just come back is given this many beats to reach the leader too.
        self._answers_needed = timing.election_s[0] / timing.heartbeat_s
        self._live: set[str] = set()
        self._answers: Counter[str] = Counter()

    def call(self, live: Iterable[str]) -> None:
        """`live` are the voters that the leader hears."""
        if (names := set(live)) != self._live:
            self._live = names
            self._answers.clear()

    def is_better_placed(self, voter: str, reached: Iterable[str]) -> bool:
        """Takes its answer. It must reach all that the leader does and more, so none hands back."""
        self._answers[voter] += {voter, *reached} > self._live
        return self._answers[voter] >= self._answers_needed
