"""Large records take their turns, whatever request writes them (`runtime/pace.py`).

An endpoint waits before it sends one, which spares its own link. The home refuses what several
endpoints together send too fast. Neither holds up a deletion, or a change to anybody's access.
"""

import asyncio

from skerry.directory.caller import Caller
from skerry.mapper import Homes
from skerry.models.directory import DirectoryRecord, Grant, Project, Revocation, User
from skerry.models.endings import Ending
from skerry.runtime.charges import ticket
from skerry.runtime.errands import TIMEOUT_S, time_left
from skerry.runtime.pace import MAX_WAIT_S

_SPARED = (Project, User, Grant, Revocation, Ending)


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
