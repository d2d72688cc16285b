"""A replica's one open question to its witnesses, and their answers. No I/O."""

import math
from collections.abc import Callable, Iterable
from random import Random

from skerry.store.messages import (
    EVERYBODY,
    VOUCHED,
    Config,
    HardState,
    Position,
    Statement,
    Witnessing,
)
from skerry.store.witnesses.seals import KEY_BYTES, is_genuine, sealed

UNWITNESSED = Witnessing()


def in_force(config: Config, state: HardState) -> Witnessing:
    """An operator's vouch dismisses the witnesses of its time, which may be gone for good."""
    witnessing = config.witnessing or UNWITNESSED
    return witnessing if witnessing.since[0] >= state.incarnations.get(VOUCHED, 0) else UNWITNESSED


def host_of(seat: str) -> str:
    return seat.rpartition("#")[0]


def drawn(seats: Iterable[str], count: int) -> list[str]:
    """So many by lot, the same for all who draw. Tokens are random, so no rack is favoured."""
    return sorted(seats, key=lambda seat: seat.rpartition("#")[::-1])[:count]


def highest(*tables: dict[str, int]) -> dict[str, int]:
    return {name: max(each.get(name, 0) for each in tables) for table in tables for name in table}


class Panel:
    def __init__(
        self, state: HardState, random: Random, secret_bytes: Callable[[int], bytes]
    ) -> None:
        self._state, self._random, self._secret_bytes = state, random, secret_bytes
        self.question: Statement | None = None
        self._asked = UNWITNESSED
        self.nonce = 0
        self._answers: dict[str, Statement] = {}
        # Those that cannot answer, as they belong to a later set by now.
        self._moved_on: set[str] = set()
        # The latest set of witnesses that any host has spoken of, and that host. Nothing can check
        # this, so it may only be a reason to refuse.
        self.latest_since: Position = (0, 0)
        self.latest_host = ""
        self._retired_since: Position | None = None
        # With its key. Nearly every poll of every witness repeats it.
        self._last_genuine: tuple[Statement, bytes] | None = None
        # Kept by the caller: until when each host that could be a witness counts as present.
        self.present_until: dict[str, float] = {}
        # Those of them that are nodes at other sites.
        self.outsiders: set[str] = set()
        # Beside those. With fewer than store a note, a death in a cut can hold the site up.
        self.fewest_hosts = 0

    def present(self, now: float) -> list[str]:
        return sorted(seat for seat, until in self.present_until.items() if now < until)

    def count_present(self, witnessing: Witnessing, now: float) -> int:
        return sum(now < self.present_until.get(seat, -math.inf) for seat in witnessing.seats)

    def new_key(self) -> bytes:
        return self._secret_bytes(KEY_BYTES)

    def is_forged(self, stored: Statement, logged: Witnessing) -> bool:
        """What it holds for any set but those two cannot be checked, and is never used."""
        for known in (logged, self._asked):
            if stored.since == known.since and (stored, known.key) != self._last_genuine:
                if not is_genuine(stored, known.key):
                    return True
                self._last_genuine = stored, known.key
        return False

    def ask(self, witnessing: Witnessing, left_out: dict[str, int] | None = None) -> None:
        state = self._state
        question = Statement(
            witnessing.since, witnessing.seats, state.term, state.incarnations, left_out or {}
        )
        self.question, self._asked = sealed(question, witnessing.key), witnessing
        self.nonce, self._answers, self._moved_on = self._random.getrandbits(62) + 1, {}, set()

    def retire(self, witnessing: Witnessing) -> None:
        question = self.question
        if not (question and self.is_asking(witnessing) and EVERYBODY in question.left_out):
            self.ask(witnessing, {EVERYBODY: 1})

    def dismiss(self, witnessing: Witnessing) -> bool:
        """Returns whether so many are no longer its witnesses that any recovery will hear of it."""
        self.retire(witnessing)
        return len(self._answers.keys() | self._moved_on) >= witnessing.must_store

    def silent_hosts(self, witnessing: Witnessing) -> str:
        return ", ".join(map(host_of, filter(self.awaits, witnessing.seats)))

    def has_retired(self, witnessing: Witnessing) -> bool:
        """Whether those witnesses, and any that this replica has heard of, are no longer proof."""
        return self._retired_since == witnessing.since >= self.latest_since

    def is_asking(self, witnessing: Witnessing) -> bool:
        return self.question is not None and self.question.since == witnessing.since

    def close(self) -> None:
        self.question, self.nonce, self._answers = None, 0, {}
        self._asked = UNWITNESSED

    def awaits(self, seat: str) -> bool:
        question = self.question
        return question is not None and seat in question.seats and seat not in self._answers

    def hear(self, seat: str, nonce: int, stored: Statement) -> bool:
        """Returns whether it answers the open question."""
        if stored.since > self.latest_since:
            self.latest_since, self.latest_host = stored.since, host_of(seat)
        question = self.question
        if question and stored.since > question.since and seat in question.seats:
            self._moved_on.add(seat)
        if question and (nonce, stored.since) == (self.nonce, question.since) and self.awaits(seat):
            self._answers[seat] = stored
            if EVERYBODY in question.left_out and self.is_stored(self._asked):
                self._retired_since = question.since
            return True
        return False

    def is_stored(self, witnessing: Witnessing) -> bool:
        """Whether so many have the question that any recovery will hear of it."""
        return self.is_asking(witnessing) and len(self._answers) >= witnessing.must_store

    def testimony(self, witnessing: Witnessing) -> dict[str, int] | None:
        """Once enough have answered for a recovery: each replica's latest ticket that is void.

        One witness's word counts, as only one other need have stored it, and may have forgotten.
        """
        if not self.is_asking(witnessing) or len(self._answers) < witnessing.must_show:
            return None
        return highest(*(answer.left_out for answer in self._answers.values()))
