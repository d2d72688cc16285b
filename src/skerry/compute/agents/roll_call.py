"""After a break, a replica shows no server until each host is accounted for.

A break may hide any length of silence, and a replica cannot tell its own from its site's. So it
asks the others. Any that has worked throughout shows that the site had no break. Failing that, the
leader answers once it has heard each host, or hidden its power.
"""

import asyncio
import math
from collections.abc import Mapping
from contextlib import suppress

from skerry.compute.agents.liveness import FINDING_TICKS, TICK_S
from skerry.compute.agents.session import Session
from skerry.mapper import Homes
from skerry.models.hosts import Host, QuietHost, UnmarkedHost
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError

ASK_WITHIN_S, ASK_FOLLOWER_WITHIN_S, PAUSE_S = 1.0, 0.25, 0.1
# By then, some leader has dealt with a break that this replica had no need to ask about.
SETTLES_S = 2 * FINDING_TICKS * TICK_S
# A host that was heard so lately need not be heard again, as when each slow commit is a break.
# The next such break ends, or counts as a stall, before that host has been silent for 20 s.
LATELY_S = 6.0

HAS_ENDED = Method[None, bool]("compute.roll_call_has_ended", None, bool)


class RollCall:
    def __init__(self, homes: Homes, latest: Mapping[str, Session]) -> None:
        """`latest` has each host's last session under this node, while it leads."""
        self._homes, self._latest, self._now = homes, latest, homes.runtime.clock.monotonic
        # The end of the last break that it has had an answer for.
        self._answered_for = -math.inf
        homes.rpc.serve(HAS_ENDED, self._has_ended, homes.rpc.own_group)
        if not homes.is_worker:
            homes.replica.on_resuming(self._note_return)

    def covers(self) -> float:
        """Any break of this replica that had ended by then has been dealt with."""
        if self._homes.replica.is_in_doubt:
            return self._answered_for
        return max(self._answered_for, self._now() - SETTLES_S)

    async def _has_ended(self, _peer: Identity, _request: None) -> bool:
        since = self._homes.replica.working_since
        return since <= self.covers() or (
            self._homes.is_leader and self._accounts_for_all(min(since, self._now() - LATELY_S))
        )

    def _accounts_for_all(self, since: float) -> bool:
        """Whether each host with guests has been heard since then, or shows no power."""
        local = self._homes.local
        known = {name for name, session in self._latest.items() if session.heard_at >= since}
        known |= {each.name for each in local.query(QuietHost) if each.hides_power}
        is_any_left = any(h.up and h.guests and h.name not in known for h in local.query(Host))
        return not (is_any_left or local.query(UnmarkedHost).first())

    def _note_return(self) -> None:
        replica, local = self._homes.replica, self._homes.local
        has_guests = any(host.up and host.guests for host in local.query(Host))
        if has_guests and not replica.is_in_doubt:
            replica.is_in_doubt = True
            self._homes.runtime.keep("await the hosts' roll call", self._await_end)

    async def _await_end(self) -> None:
        homes, is_first = self._homes, True
        while True:
            since = homes.replica.working_since
            if await self._ask(homes.leader, ASK_WITHIN_S) or (is_first and await self._ask_rest()):
                with suppress(SkerryError):
                    await homes.sync(ASK_WITHIN_S)  # For the marks.
                    if since == homes.replica.working_since:
                        break
            else:
                is_first = False
            await asyncio.sleep(PAUSE_S)
        if since < math.inf:
            self._answered_for = since
        homes.replica.is_in_doubt = False

    async def _ask_rest(self) -> bool:
        """The leader may be the very node that was away."""
        homes = self._homes
        for name in homes.replica.status().voters:
            is_other = name not in (homes.leader, homes.rpc.name)
            if is_other and await self._ask(name, ASK_FOLLOWER_WITHIN_S):
                return True
        return False

    async def _ask(self, name: str | None, within_s: float) -> bool:
        with suppress(SkerryError):
            return name is not None and await self._homes.rpc.call(name, HAS_ENDED, None, within_s)
        return False
