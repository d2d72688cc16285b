"""Whether this node's group is still its site, and not the machines that the site has replaced.

Those are turned away by the regions and by their former hosts, and cannot tell that from a cut. A
cut site still has its hosts. So a node takes writes and logins only while a host or a region has
lately spoken with its group. Reads go on, as nothing is lost by them.
"""

import asyncio
import math
from contextlib import suppress

from skerry.directory.nearby import LOOK_TIMEOUT_S, first_answer, first_region, other_regions
from skerry.mapper import Homes
from skerry.net.rpc import HEDGE_AFTER_S, Method
from skerry.net.topology import Identity
from skerry.runtime.errands import deadline_within
from skerry.runtime.errors import Elsewhere, SkerryError, Unavailable

LASTS_S = 15.0
"""It outlasts an election and the restart of every agent, but not the replacing of a site."""
RENEW_S, RETRY_S = 4.0, 0.5
PATIENCE_S = 5.0
POLL_S = 0.02
BACKLOG_S = 0.1
"""A woken process first reads what was sent to it long ago."""

_HOST_HEARD_AGO = Method[None, float]("directory.host_heard_ago", None, float)


class Acceptance:
    """A worker is left a request only while its node is accepted. A region needs nobody's word."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._host_heard_at, self._lasts_until = -math.inf, math.inf
        if homes.rpc.identity.role == "site" and not homes.is_worker:
            self._lasts_until = -math.inf
            homes.rpc.serve(_HOST_HEARD_AGO, self._host_heard_ago, homes.rpc.own_group)
            homes.runtime.keep("ask whether this is still the site", self._keep_asking)

    def is_current(self) -> bool:
        return self._now() < self._lasts_until

    def note_host(self) -> None:
        """At the leader, when an agent has called."""
        if (now := self._now()) > self._homes.replica.working_since + BACKLOG_S:
            self._host_heard_at = now

    async def require(self) -> None:
        homes = self._homes
        deadline = deadline_within(homes.runtime.clock, PATIENCE_S)
        while not self.is_current():
            if self._now() >= deadline:
                # Agents call only a leader, so with none their silence shows nothing.
                if not (status := homes.replica.status()).can_serve:
                    state = f"is recovering: {status.recovering}" if status.recovering else ""
                    state = state or f"cannot reach a working majority of {homes.site}"
                    raise Unavailable(f"{homes.rpc.name} {state}. Nothing was done.")
                raise Unavailable(
                    f"{homes.rpc.name} reaches no region, and none of the hosts of {homes.site}, "
                    "so it may have been replaced. Nothing was done. Until one of them answers, it "
                    "takes no write and no login."
                )
            await asyncio.sleep(POLL_S)

    async def _host_heard_ago(self, _peer: Identity, _: None) -> float:
        """Or the leader's own acceptance if that is later, as a restarted node has lost its own."""
        homes = self._homes
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its site.", homes.leader)
        return self._now() - max(self._host_heard_at, self._lasts_until - LASTS_S)

    async def _keep_asking(self) -> None:
        while True:
            asked_at, rest_s = self._now(), RETRY_S
            with suppress(SkerryError):
                ago_s = await first_answer([self._ask_leader, self._ask_regions], LOOK_TIMEOUT_S)
                self._note_accepted(asked_at - ago_s)
                rest_s = RENEW_S
            await self._homes.runtime.beat.sleep(rest_s)

    def _note_accepted(self, at: float) -> None:
        self._lasts_until = max(self._lasts_until, at + LASTS_S)

    async def _ask_leader(self) -> float:
        rpc = self._homes.rpc
        while True:
            asked_at = self._now()
            ago_s = await rpc.call_group(
                rpc.group, _HOST_HEARD_AGO, None, LOOK_TIMEOUT_S, HEDGE_AFTER_S
            )
            if ago_s < RENEW_S:
                return ago_s
            self._note_accepted(asked_at - ago_s)
            await asyncio.sleep(RETRY_S / 2)

    async def _ask_regions(self) -> float:
        await first_region(self._homes, other_regions(self._homes), [])
        return 0.0
