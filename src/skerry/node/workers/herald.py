"""What a very busy node tells all of its workers at once, so that none has to ask.

It posts each entry on their board as it applies it, and has a quorum confirm the replica in rounds.
So its work for them grows neither with their number nor with their reads. A post never waits for a
reader. A worker that has missed one asks its node, as it does while nothing is posted.
"""

import math
from collections.abc import Callable
from functools import partial

from skerry.native import Ring
from skerry.node.workers.line import encode
from skerry.node.workers.messages import Condition, Post
from skerry.runtime import Runtime
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import Refused
from skerry.store.lending import Lender
from skerry.store.waiting import TIMER_STEP_S, Alarm

ROUND_S = 0.004


class Herald:
    def __init__(
        self, runtime: Runtime, lender: Lender, board: Ring, condition: Callable[[], Condition]
    ) -> None:
        self.told = 0
        self._now, self._lender, self._board = runtime.clock.monotonic, lender, board
        self._charges = runtime.charges
        self._condition, self._place = condition, lender.present()
        self._begun, self._confirmed, self._confirmed_from = 0, 0, -math.inf
        self._is_wanted = self._is_posting = False
        self._alarm = Alarm(self._begin_round)

    def want(self, is_wanted: bool) -> None:
        self._is_wanted = is_wanted
        if is_wanted and not self._is_posting:
            self._is_posting, self._place = True, self._lender.present()
            self._lender.watch(self._post)
            self._begin_round()

    def note_told(self) -> None:
        """Every worker is being sent a message, which it must have before it is level."""
        self.told += 1
        self._post()

    def _begin_round(self) -> None:
        if not self._is_wanted:
            self._confirmed_from = -math.inf
            self._post()
            self._is_posting = False
            return self._lender.watch(None)
        # First, so that a worker which has not seen this number came before the question.
        self._begun += 1
        self._post()
        end = partial(self._end_round, self._now())
        try:
            self._lender.replica.after_sync(end, TIMEOUT_S)
        except Refused as failure:
            end(failure)

    def _end_round(self, began_at: float, failure: Refused | None) -> None:
        if failure:
            self._is_wanted = False
        else:
            self._confirmed, self._confirmed_from = self._begun, began_at
            self._post()
        self._alarm.set(began_at + self._charges.stretch * ROUND_S - TIMER_STEP_S, self._now())

    def _post(self) -> None:
        if self._is_posting:
            piece = self._lender.latest_piece(self._place)
            rounds = self._begun, self._confirmed, self._confirmed_from
            self._board.append(encode(Post(piece, self._condition(), self.told, *rounds)))
