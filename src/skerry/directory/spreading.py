"""A change that may end access is confirmed only once no connected site needs its home to learn it.

The few sites that confirm other changes may fail with the home, whose nodes they house. So either
another region has the change, or each of many sites that answers. Those pass it on to the rest
(`passing_on.py`, journal/bugs/revocation-stayed-at-its-homes-sites.md).
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from skerry.directory.log import position
from skerry.directory.nearby import few_of, first_answer, unfenced
from skerry.directory.procedures import COPY_NOW, POSITION
from skerry.mapper import Homes, Procedure
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OTHER_VERSION, Elsewhere, SkerryError, Unavailable

HEAD_START_S, HEAD_START_S_A_SITE, LONGEST_HEAD_START_S = 0.05, 0.004, 2.0
"""How long past a round trip only regions are asked. More sites make it dearer to ask them all."""
SILENCE_S = 2.0
"""Enough for a new link and an election. A group that is silent for longer is cut off."""
COPY_WITHIN_S = 4.0
"""For a group that keeps answering, so that a stuck or stolen one stops nobody."""
OLD_FEED_S = 1.0
"""A home of 0.6.0 cannot ask its sites, but its feed reaches them within this."""
SPREAD_SITES = 50
"""Besides its own. Regions that are only late must not make a home call the whole fleet."""
ASK_EVERY_S = 0.2
HEDGE_HOME_AFTER_S = 1.0

_SPREAD = Method[None, None]("directory.spread", None, None)
# It writes nothing. Only to a write does a leader of 0.6.0 say that it runs another version.
_CAN_SPREAD = Procedure[None, None]("directory.can_spread", None, None)


async def await_spread(homes: Homes, home: str) -> None:
    """For all that the home has logged. The caller must then find that it was not restored.

    The home sees to it. The caller's own offer to another region only saves a round trip.
    """
    call, left_s = homes.rpc.call_group, time_left(homes.runtime.clock)
    offer = COPY_NOW, home, left_s, HEDGE_AFTER_S
    offers = [partial(call, region, *offer) for region in few_of(homes, _regions_near(homes, home))]

    async def by_the_home() -> None:
        await call(home, _SPREAD, None, left_s, HEDGE_HOME_AFTER_S)

    async def by_an_offer() -> None:
        await first_answer(offers, left_s)

    async def by_an_old_feed() -> None:
        await asyncio.sleep(OLD_FEED_S)
        try:
            await homes.write(home, _CAN_SPREAD, None)
        except SkerryError as error:
            if OTHER_VERSION in error.message:
                return
        raise Unavailable(f"{home} must see to it.")

    await first_answer([by_the_home, by_an_offer, by_an_old_feed], left_s, next_after_s=0)


def _regions_near(homes: Homes, home: str) -> list[str]:
    others = (each for each in homes.topology.regions() if each.is_enrolled and each.name != home)
    return [each.name for each in homes.topology.nearest(home, unfenced(homes.local, others))]


class Spreader:
    """The home's side. Requests share each call to a group, and a cut one is waited for once."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._origin = homes, homes.topology.group(homes.group).number
        self._reached = Counter[str]()
        self._asking: dict[str, asyncio.Task[None]] = {}
        self._cut: set[str] = set()
        homes.rpc.serve(_SPREAD, self._spread, any_node)
        homes.serve_write(_CAN_SPREAD, lambda _tx, _: None, any_node)

    async def _spread(self, _peer: Identity, _: None) -> None:
        homes, end = self._homes, await self._end_as_leader()
        regions, sites = _regions_near(homes, homes.group), self._sites()

        async def at_region(region: str) -> None:
            if not await self._reach(region, end):
                raise Unavailable(f"{region} is cut off.")

        async def at_sites() -> None:
            await asyncio.gather(*(self._reach(site.name, end) for site in sites))
            await self._end_as_leader()  # Or this node may be the one that is cut off.

        near = few_of(homes, [region for region in regions if region not in self._cut])
        at_regions: list[Callable[[], Awaitable[None]]] = [partial(at_region, r) for r in near]
        if near:
            trip_s = homes.topology.round_trip_ms(homes.group, near[0]) / 1000
            more_s = min(HEAD_START_S + HEAD_START_S_A_SITE * len(sites), LONGEST_HEAD_START_S)
            with suppress(SkerryError):
                return await first_answer(at_regions, trip_s + more_s)
        await first_answer([at_sites, *at_regions], 2 * COPY_WITHIN_S, next_after_s=0)

    def _sites(self) -> list[Group]:
        """In a large fleet, its own sites and some from all over."""
        sites, region = self._homes.topology.served_sites(), self._homes.group
        spread = {site.name for site in sites[:: math.ceil(len(sites) / SPREAD_SITES) or 1]}
        return [site for site in sites if site.region == region or site.name in spread]

    async def _end_as_leader(self) -> int:
        homes = self._homes
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its region.", hint=homes.leader)
        return position(await homes.sync(), self._origin).sequence

    async def _reach(self, group: str, end: int) -> bool:
        while self._reached[group] < end and group not in self._cut:
            if group not in self._asking or self._asking[group].done():
                self._asking[group] = self._homes.runtime.spawn(self._ask(group), f"hurry {group}")
            await asyncio.shield(self._asking[group])
        return self._reached[group] >= end

    async def _ask(self, group: str) -> None:
        if not await self._hurry(group):
            self._cut.add(group)
            self._homes.runtime.spawn(self._until_back(group), f"listen for {group}")

    async def _until_back(self, group: str) -> None:
        homes = self._homes
        try:
            while homes.is_leader and not homes.topology.group(group).retired:
                if await self._hurry(group):
                    break
        finally:
            self._cut.remove(group)

    async def _hurry(self, group: str) -> bool:
        """Whether it copied all that is logged by now, in its time. A refusal uses none of that."""
        homes, clock = self._homes, self._homes.runtime.clock
        end, heard_at = position(homes.local, self._origin).sequence, clock.monotonic()
        is_site = homes.topology.group(group).kind == "site"

        async def copy_now() -> int:
            ask = COPY_NOW, homes.group, SILENCE_S, HEDGE_AFTER_S
            if (reach := await homes.rpc.call_group(group, *ask)) < end:
                raise Unavailable(f"{group} has not got so far.")
            return reach

        async def watch() -> int:
            """A node of 0.6.0 cannot be hurried. Behind a backlog, a site needs only previews."""
            nonlocal heard_at
            while (left_s := heard_at + SILENCE_S - clock.monotonic()) > 0:
                with suppress(SkerryError):
                    held = await homes.read(group, POSITION, self._origin, left_s)
                    if (reach := max(held.settled, held.previewed * is_site)) >= end:
                        return reach
                    heard_at = clock.monotonic()
                await asyncio.sleep(min(ASK_EVERY_S, heard_at + SILENCE_S - clock.monotonic()))
            raise Unavailable(f"{group} is silent.")

        try:
            self._reached[group] = await first_answer([copy_now, watch], COPY_WITHIN_S)
        except SkerryError:
            return False
        return True
