"""The leader of a hub of one, whose second copy is a learner at its parent. No I/O.

A commit waits for that *keeper* until an entry leaves it out. It is sent only what is on this disk,
so a keeper that has more shows that this disk has gone back.

verification/recovery/hub.pml is the model of these rules.
"""

from collections.abc import Callable

from msgspec.structs import replace

from skerry.store.leadership import BEATS_BETWEEN_ACKS, Follower, Leadership
from skerry.store.messages import Config
from skerry.store.stable import Stable
from skerry.store.timing import Timing

# Three packets that are lost in a row stall a link for nearly this long.
KEEPER_PATIENCE_S = 2.0
# A keeper that was left out has held writes up, and should not do so again at once.
REJOIN_AFTER_S = 1.0
# A former parent that stays dead keeps them open, and would make them ever more.
MOST_GAPS = 16


class LoneLeadership(Leadership):
    def __init__(
        self, stable: Stable, timing: Timing, answer_reads: Callable[[int, int], None], now: float
    ) -> None:
        self._rejoins_at = now
        super().__init__(stable, timing._replace(laggard_s=KEEPER_PATIENCE_S), answer_reads, now)

    def reconfigure(self, config: Config) -> int:
        if resumed_at := (state := self._stable.state).unchecked:
            # A keeper would be given this history in place of its own, which may be the true one.
            gaps = (*config.gaps, (resumed_at, self.term))[-MOST_GAPS:]
            config, state.unchecked = replace(config, learners=(), keeper="", gaps=gaps), None
        return super().reconfigure(config)

    def tick(self, now: float) -> bool:
        config = self._log.config
        if keeper := self.followers.get(config.keeper):
            if self.held_s(now) >= 0 or keeper.silent_beats > self._timing.silent_beats:
                self.reconfigure(replace(config, keeper=""))
                self._rejoins_at = now + REJOIN_AFTER_S
        elif now >= self._rejoins_at and (fit := list(filter(self.is_level, config.learners))):
            self.reconfigure(replace(config, keeper=fit[-1]))
        return super().tick(now)

    def _send(self, follower: Follower, is_needed: bool, read_ticket: int, now: float) -> None:
        is_idle = follower.match == self._log.last and follower.is_healthy
        if is_idle and follower.silent_beats < BEATS_BETWEEN_ACKS:
            # It never stands, so it needs only the beats that it answers.
            follower.is_due = follower.is_catching_up = False
        else:
            super()._send(follower, True, read_ticket, now)
            self._stable.promise(*self._stable.outbox.pop())
