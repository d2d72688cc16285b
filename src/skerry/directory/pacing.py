"""How fast the directory may change, since every site stores each change.

Large records take their turns, whatever request writes them (`runtime/pace.py`). An endpoint waits
before it sends one, which spares its own link. The home refuses what several endpoints together
send too fast, and what exceeds the fleet's rate. Nothing holds up a change that ends access.
"""

import asyncio
from collections import defaultdict
from functools import partial
from itertools import islice
from typing import TYPE_CHECKING

from skerry.directory import log
from skerry.directory.caller import Caller
from skerry.mapper import Homes, RecordChange
from skerry.models.directory import DirectoryRecord, Grant, LogEntry, Project, Revocation, User
from skerry.models.endings import Ending
from skerry.runtime.budget import Budget
from skerry.runtime.charges import ticket
from skerry.runtime.errands import TIMEOUT_S, time_left
from skerry.runtime.errors import Overloaded, Unavailable
from skerry.runtime.pace import MAX_WAIT_S

if TYPE_CHECKING:
    from skerry.directory.rules import Context

_SPARED = (Project, User, Grant, Revocation, Ending)
CHANGES_PER_S, BURST_S = 500, 4.0
"""Of the whole fleet. A new project with a user, a role and a limit is four."""
MOST_OWED_S = 15.0
"""The homes hear late of each other's changes, and make up for that by refusing for longer."""
OWN_PER_S, OWN_BURST = 1, 30
"""What each project may still change at a home meanwhile, so that a flood stops nobody else."""
LONG_QUEUE, OLD_QUEUE_US = 16, 2_000_000
"""Behind so many changes, of which one has waited so long for the trustees, none is added."""


async def await_turn(homes: Homes, kind: type[DirectoryRecord], size: int) -> None:
    if (payer := ticket.get()) and homes.rpc.identity.role == "site" and kind not in _SPARED:
        most_s = time_left(homes.runtime.clock) - (TIMEOUT_S - MAX_WAIT_S)
        if wait_s := homes.pace.charge(payer.project_id, size, most_s):
            homes.runtime.counts["bulky_changes_paced"] += 1
            await asyncio.sleep(wait_s)


def charge_at_home(
    homes: Homes, caller: Caller | None, kind: type[DirectoryRecord], body: bytes | None
) -> None:
    if caller and body and kind not in _SPARED:
        homes.pace.charge(caller.project_id, len(body))


class FleetRate:
    """A region copies every log, so it knows the fleet's rate without asking anybody."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._origin, self._paid_until = homes.topology.group(homes.group).number, 0.0
        new_budget = partial(Budget, homes.runtime.clock, OWN_PER_S, OWN_BURST)
        self._own = defaultdict[str, Budget](new_budget)
        homes.watch(LogEntry, self._note)

    def _note(self, changes: list[RecordChange[LogEntry]] | None) -> None:
        now, count = self._now(), sum(each.stored.after is not None for each in changes or ())
        if self._paid_until < now:
            self._own.clear()
        paid_until = max(self._paid_until, now) + count / CHANGES_PER_S
        self._paid_until = min(paid_until, now + MOST_OWED_S)

    def admit(
        self, context: "Context", before: DirectoryRecord | None, after: DirectoryRecord | None
    ) -> None:
        """An edit of an account may end access, and so may a deletion."""
        spared = (Revocation, Ending) if before is None else _SPARED
        if (caller := context.caller) is None or after is None or isinstance(after, spared):
            return
        queue = iter(log.queued(context.tx, self._origin))
        is_old = (first := next(queue, None)) and context.sequence - first.sequence > OLD_QUEUE_US
        if is_old and any(islice(queue, LONG_QUEUE, LONG_QUEUE + 1)):
            raise Unavailable(
                f"Earlier changes wait for the trustees of {self._homes.group}. Nothing was done. "
                "Try again."
            )
        if self._paid_until > self._now() + BURST_S and not self._own[caller.project_id].take():
            raise Overloaded(
                f"The fleet takes {CHANGES_PER_S} changes of its directory a second, and has had "
                "more. Nothing was done. Try again."
            )
