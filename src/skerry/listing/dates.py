"""When a site's changes were applied, for a poll of its own zone that no index answers.

A process knows that only from its start, so it asks every node of its site, and believes the one
that knows most. Most of them must agree with its clock. The site's rows have an age of 0, so the
bound by which polls overlap is left for the difference between two such clocks. All may be set back
together, so a change is also dated by the latest time that the wall clock has ever shown.
"""

import asyncio
import math
from contextlib import suppress

from skerry.listing.arrivals import FROM_THE_START, Arrivals, Floors
from skerry.listing.rounds import BOUND_S
from skerry.listing.witness import MAX_AHEAD_S
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere, SkerryError, Unavailable

WAIT_S = BOUND_S - 2 * MAX_AHEAD_S

# From a poll's time and how long ago that was, to a revision of then and the node's wall clock.
FLOOR = Method[tuple[float, float], tuple[int, float]](
    "listing.floor", tuple[float, float], tuple[int, float]
)


class Dates:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._rpc, self._clock = homes, homes.rpc, homes.runtime.clock
        self._applied, self._revision = Arrivals(), FROM_THE_START
        self._by_wall, self._latest_wall = Arrivals(), -math.inf
        if not homes.is_worker:
            homes.rpc.serve(FLOOR, self._serve_floor, homes.rpc.own_group)
            homes.runtime.spawn(self._keep(), "date this site's changes")

    async def floors(self, time: float, since: float) -> Floors:
        members = self._homes.topology.group(self._homes.site).members
        names = [member.name for member in members if member.token_keys]
        replies = await asyncio.gather(*(self._ask(name, time, since) for name in names))
        floors = [floor for floor in replies if floor is not None]
        if 2 * len(floors) <= len(names):
            raise Unavailable(
                f"Most nodes of {self._homes.site} do not answer, or disagree with the clock of "
                f"{self._rpc.name}, so some changes could be missed. Ask again with the same times."
            )
        return Floors(max(floors), max(floors))

    async def _ask(self, name: str, time: float, since: float) -> int | None:
        asked_at = self._clock.monotonic()
        with suppress(SkerryError):
            try:
                floor, wall = await self._rpc.call(name, FLOOR, (time, asked_at - since), WAIT_S)
            except Elsewhere:
                return FROM_THE_START  # A node of 0.5.0.
            is_prompt = self._clock.monotonic() - asked_at <= WAIT_S
            if is_prompt and abs(wall - self._clock.wall()) <= MAX_AHEAD_S:
                return floor
        return None

    async def _serve_floor(self, _peer: Identity, asked: tuple[float, float]) -> tuple[int, float]:
        self._date()
        time, span_s = asked
        since = self._clock.monotonic() - span_s * (1 + math.copysign(MAX_DRIFT, span_s))
        floor = self._by_wall.floor(time, self._applied.floor(since, self._revision))
        return floor, self._clock.wall()

    async def _keep(self) -> None:
        while True:
            self._date()
            await asyncio.sleep(BOUND_S / 2)

    def _date(self) -> None:
        self._latest_wall = max(self._latest_wall, self._clock.wall())
        if (revision := self._homes.local.revision) != self._revision:
            self._applied.note(self._clock.monotonic(), self._revision)
            self._by_wall.note(self._latest_wall, self._revision)
            self._revision = revision
