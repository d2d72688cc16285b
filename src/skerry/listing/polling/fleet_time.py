"""The time of day on which most sites agree, which is the time that polls go by.

An index node learns it from them (`consensus.py`), a site's node from an index, and a worker from
its node. Each counts on by its monotonic clock, so a cut site knows the time whatever its wall
clocks show.

A node that restarts has it from its neighbours. If all have restarted in a cut, their disks say
how late it is at least, and the latest time that any poller can have been given before.
"""

import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from skerry.listing import files
from skerry.listing.endpoint.asking import Indexes
from skerry.listing.neighbours import ask_site
from skerry.listing.polling.consensus import Reading, Span
from skerry.listing.rounds import BOUND_S
from skerry.mapper import Homes
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Elsewhere, SkerryError

RENEW_S = 60.0
# After a restart in a cut, times that are within twice this cannot be told from earlier ones.
SAVE_S = 5.0
FILE = "listing-time"


FLEET_TIME: Method[None, Span] = Method("listing.fleet_time", None, Span)
Ask = Callable[[], Awaitable[Span | None]]


class FleetTime:
    def __init__(self, rpc: Rpc, ask: Ask, disk: Disk | None = None) -> None:
        self._rpc, self._now = rpc, rpc.runtime.clock.monotonic
        self._reading: Reading | None = None
        # No poll or listing of an earlier process was dated later.
        self.given_before = math.inf if disk else -math.inf
        rpc.serve(FLEET_TIME, self._serve, any_node)
        rpc.runtime.keep("learn the fleet's time", self._keep, ask, disk)

    @classmethod
    def of_site(cls, homes: Homes, indexes: Indexes, disk: Disk | None) -> "FleetTime":
        async def ask() -> Span | None:
            if homes.is_worker:
                return await _ask_site(homes.rpc)
            await fleet_time.recall()
            for part in homes.topology.index_parts():
                if span := await indexes.ask_any(FLEET_TIME, None, part):
                    return span
            return None

        fleet_time = cls(homes.rpc, ask, None if homes.is_worker else disk)
        return fleet_time

    def now(self) -> Span | None:
        return self._reading.at(self._now()) if self._reading else None

    def earliest(self) -> float:
        return span.earliest if (span := self.now()) else 0.0

    async def recall(self) -> Span | None:
        """At a site: from its other nodes, if this process has yet to learn it."""
        if not self._is_known:
            await self._learn(partial(_ask_site, self._rpc))
        return self.now()

    @property
    def _is_known(self) -> bool:
        return self._reading is not None and self._reading.span.is_bounded

    async def _learn(self, ask: Ask) -> None:
        asked_at = self._now()
        with suppress(SkerryError):
            self._take(await ask(), asked_at)

    def _take(self, span: Span | None, asked_at: float) -> None:
        if span and (span.is_bounded or not self._is_known):
            self._reading = Reading(span, asked_at, self._now())

    async def _keep(self, ask: Ask, disk: Disk | None) -> None:
        if disk:
            saved = await files.load(self._rpc.runtime, disk, FILE, Span)
            self.given_before = saved.latest if saved else -math.inf
            self._take(saved and Span(saved.earliest, math.inf), self._now())
        renew_at = -math.inf
        while True:
            if not self._is_known or self._now() >= renew_at:
                await self._learn(ask)
                renew_at = self._now() + RENEW_S
            if disk and (span := self.now()):
                given = (span.latest if span.is_bounded else span.earliest) + 2 * SAVE_S
                given = given if span.is_bounded else max(given, self.given_before)
                await files.save(disk, FILE, Span(span.earliest, given))
            await self._rpc.runtime.beat.sleep(SAVE_S if self._is_known else BOUND_S / 2)

    async def _serve(self, _peer: Identity, _request: None) -> Span:
        if span := self.now():
            return span
        raise Elsewhere(f"{self._rpc.name} does not know the fleet's time.")


async def _ask_site(rpc: Rpc) -> Span | None:
    spans = await ask_site(rpc, FLEET_TIME, None)
    return min(spans, key=lambda span: (span.latest - span.earliest, -span.earliest), default=None)
