"""What a new leader must know of the time before it: whether many hosts may have been silent.

That is stored with every BMC. It is assumed of any time in which the site had no leader to see it,
as in a power cut.
"""

import math

from skerry.mapper import Homes, Transaction
from skerry.models.fencing import Bmc

LOOK_EVERY_S = 5.0
# No host restarts in less, and an election takes far less.
LONG_BREAK_S = 2 * LOOK_EVERY_S


def set_awaited(awaits_calm: bool, tx: Transaction) -> None:
    for bmc in tx.while_room(tx.query(Bmc).keep(lambda b: b.awaits_calm != awaits_calm).all()):
        tx.put(bmc, awaits_calm=awaits_calm)


class Breaks:
    """One for each process, whose start counts as the end of a long break."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._worked_at = -math.inf
        # A long break has ended with this node as the leader. Its fencer clears this.
        self.was_blind = False
        homes.replica.on_resuming(self._note_end)
        homes.before_leading(self._store)
        homes.runtime.keep("time the site's breaks", self._watch)

    async def _watch(self) -> None:
        while True:
            await self._homes.runtime.beat.sleep(LOOK_EVERY_S)
            if self._homes.replica.working_since < math.inf:
                self._worked_at = self._now()

    def _is_long(self) -> bool:
        return self._now() - self._worked_at > LONG_BREAK_S

    def _note_end(self) -> None:
        # If another leads, either it saw the break too, or only this node was away.
        self.was_blind |= self._is_long() and self._homes.leader == self._homes.rpc.name
        self._worked_at = self._now()

    def _store(self, tx: Transaction) -> None:
        if self.was_blind or self._is_long():
            set_awaited(True, tx)
