"""Where a viewer's token is good.

An admin who logs in while no region answers gets a token that is good only at that site. Every
other site refuses it, during the cut and after it, so such a viewer must be told of the heal.
"""

from contextlib import suppress

from msgspec import Struct

from skerry.directory import Caller
from skerry.identity.tokens import REGIONS_TO_TRY
from skerry.mapper import Homes
from skerry.monitoring.polls import Polls
from skerry.monitoring.reports import GROUP_REPORT, Ask
from skerry.net.topology import group_of
from skerry.runtime.errors import OutcomeUnknown, Unauthenticated, Unavailable

KNOCK_TIMEOUT_S, KNOCK_HEDGE_S = 3.0, 1.0


class Login(Struct, frozen=True):
    good_only_at: str | None = None
    # Whether that site hears from outside again.
    is_outlived: bool = False


class Logins:
    def __init__(self, homes: Homes, wait_s: float) -> None:
        self._homes, self._knocks = homes, Polls[bool](homes.runtime, wait_s)

    def is_local(self, caller: Caller) -> bool:
        return caller.is_admin and group_of(caller.claims.signer) == self._homes.site

    async def of(self, caller: Caller) -> Login:
        if not self.is_local(caller):
            return Login()
        (knock,) = (await self._knocks.look(["the fleet"], lambda _: self._knock(caller))).values()
        return Login(self._homes.site, knock.fault is None)

    async def _knock(self, caller: Caller) -> bool:
        """A refusal is an answer too, if it comes from a node at another site."""
        homes, ask = self._homes, Ask(caller.token)
        for region in homes.topology.nearest(homes.site, homes.topology.regions())[:REGIONS_TO_TRY]:
            outside = [member.name for member in region.members if member.site != homes.site]
            with suppress(Unavailable, OutcomeUnknown):
                with suppress(Unauthenticated):
                    await homes.rpc.call_group(
                        region.name, GROUP_REPORT, ask, KNOCK_TIMEOUT_S, KNOCK_HEDGE_S, outside
                    )
                return True
        raise Unavailable(f"{homes.site} reaches no region.")
