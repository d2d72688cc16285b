"""After a break, a replica shows no server until its leader has accounted for each host.

A break may hide any length of silence, and a replica cannot tell its own from its site's. So it
asks the leader, which answers at once unless it has had a break too.
"""

import asyncio
import math
from contextlib import suppress

from skerry.mapper import Homes
from skerry.models.formats import V0_8, group_uses
from skerry.models.hosts import Host
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere, SkerryError

ASK_WITHIN_S, PAUSE_S = 1.0, 0.1

HAS_ENDED = Method[None, bool]("compute.roll_call_has_ended", None, bool)


class RollCall:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        # For a leader: each host has been heard or marked since any break that ended by then.
        self.covers = -math.inf
        homes.rpc.serve(HAS_ENDED, self._has_ended, homes.rpc.own_group)
        if not homes.is_worker:
            homes.replica.on_resuming(self._note_return)

    async def _has_ended(self, _peer: Identity, _request: None) -> bool:
        homes = self._homes
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its site.", homes.leader)
        return homes.replica.working_since <= self.covers

    def _note_return(self) -> None:
        replica, local = self._homes.replica, self._homes.local
        has_guests = any(host.up and host.guests for host in local.query(Host))
        # A leader of 0.7.0 would never answer.
        if has_guests and group_uses(local, V0_8) and not replica.is_in_doubt:
            replica.is_in_doubt = True
            self._homes.runtime.keep("await the hosts' roll call", self._await_end)

    async def _await_end(self) -> None:
        homes = self._homes
        while True:
            since = homes.replica.working_since
            with suppress(SkerryError):
                if await homes.rpc.call_group(homes.site, HAS_ENDED, None, ASK_WITHIN_S):
                    await homes.sync(ASK_WITHIN_S)  # For the marks.
                    if since == homes.replica.working_since:
                        break
            await asyncio.sleep(PAUSE_S)
        homes.replica.is_in_doubt = False
