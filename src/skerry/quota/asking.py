"""How far a short site has got in asking for rights, and what it has yet to be paid."""

import math
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from skerry.models.quota import NOTHING
from skerry.models.size import Size

# The longest that a launch waits to share an ask with those that follow it.
MOST_QUIET_S = 0.1


class Stage(Enum):
    NEARBY = "It asks the nearest holders, or its depot."
    CENSUS = "That came to nothing, so it asks the centre to gather rights or refuse."
    DOUBT = "It asks the centre again, and has not heard from it since an ask failed."
    DESERTED = "It also asks the ledger to make this site the centre."


class Steps(NamedTuple):
    """How long an ask may take, and the stage that each kind of news leads to."""

    patience_s: float
    silence: Stage
    word_from_centre: Stage
    verdict: Stage = Stage.CENSUS
    tries_others: bool = False
    """Besides the centre, which may be the slow one, it asks the holders that were not silent."""


# Half a second is longer than an ask takes by way of a holder, the centre and another holder.
STEPS = {
    Stage.NEARBY: Steps(0.5, silence=Stage.DOUBT, word_from_centre=Stage.NEARBY),
    Stage.CENSUS: Steps(0.5, silence=Stage.DOUBT, word_from_centre=Stage.CENSUS),
    Stage.DOUBT: Steps(
        1.0, silence=Stage.DESERTED, word_from_centre=Stage.CENSUS, tries_others=True
    ),
    Stage.DESERTED: Steps(
        2.0, silence=Stage.DESERTED, word_from_centre=Stage.CENSUS, tries_others=True
    ),
}


@dataclass(slots=True)
class Asking:
    stage: Stage = Stage.NEARBY
    promised: Size = NOTHING
    """Asked for, and yet to come."""
    hoped: dict[str, Size] = field(default_factory=dict)
    """What each holder is likely to pay beyond the need, until it has answered."""
    overdue_at: float = math.inf
    far_since: float = math.inf
    """When it first asked beyond the holders that it knows."""
    quiet_until: float = -math.inf
    is_held: bool = False

    @property
    def due(self) -> float:
        return min(self.overdue_at, self.quiet_until) if self.is_held else self.overdue_at

    @property
    def coming(self) -> Size:
        return sum(self.hoped.values(), self.promised)

    def note_ask(self, need: Size, now: float) -> None:
        if not self.promised:
            self.overdue_at = now + STEPS[self.stage].patience_s
        self.promised += need

    def note_far_ask(self, now: float) -> None:
        """An ask for each launch would swamp the centre, so the pauses between asks double."""
        self.far_since = min(self.far_since, now)
        self.quiet_until = now + min(now - self.far_since, MOST_QUIET_S)

    def holds(self, need: Size, now: float) -> bool:
        """Whether that need waits to share an ask with the launches that follow."""
        self.is_held = bool(need and self.promised) and now < self.quiet_until
        return self.is_held

    def hold(self, until: float) -> None:
        """Nothing is asked before then, though nothing may be coming."""
        self.quiet_until, self.is_held = until, True
        if not self.promised:
            self.overdue_at = until + STEPS[self.stage].patience_s

    def note_payment(self, payer: str, amount: Size) -> None:
        self.hoped.pop(payer, None)
        self.promised = self.promised.beyond(amount)

    def note_word_from_centre(self) -> None:
        self.stage = STEPS[self.stage].word_from_centre

    def note_silence(self) -> None:
        self._start_again(STEPS[self.stage].silence)

    def note_verdict(self) -> None:
        self._start_again(STEPS[self.stage].verdict)

    def _start_again(self, stage: Stage) -> None:
        self.stage, self.promised, self.hoped = stage, NOTHING, {}
