"""Whether a site that hears nothing of a region is itself cut off, or only that region is down."""

import asyncio
import math
from functools import partial

from skerry.directory.nearby import LOOK_TIMEOUT_S, first_answer, other_regions
from skerry.directory.procedures import POSITION
from skerry.mapper import Homes
from skerry.runtime.errors import SkerryError

GROUPS_OF_A_KIND = 3
HOLDS_S = 2.0


class Isolation:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._look: asyncio.Task[None] | None = None
        self._is_alone, self._looked_at = False, -math.inf

    async def is_cut_off(self) -> bool:
        """Whether no other group answers. While callers keep coming, only the first ones wait."""
        age_s = self._now() - self._looked_at
        if self._look is None or (self._look.done() and age_s > HOLDS_S / 2):
            self._look = self._homes.runtime.spawn(self._ask_around(), "look for other groups")
        if age_s > HOLDS_S + LOOK_TIMEOUT_S:
            await asyncio.shield(self._look)
        return self._is_alone

    async def _ask_around(self) -> None:
        homes, topology = self._homes, self._homes.topology
        sites = [site.name for site in topology.served_sites() if site.name != homes.group]
        # Spread over the fleet, as neighbours may have failed together.
        spread = sites[:: max(1, len(sites) // GROUPS_OF_A_KIND)]
        groups = (*spread, *other_regions(homes)[:GROUPS_OF_A_KIND])
        asks = [partial(homes.read, group, POSITION, 0, LOOK_TIMEOUT_S) for group in groups]
        try:
            await first_answer(asks, LOOK_TIMEOUT_S, next_after_s=0)
        except SkerryError:
            self._is_alone = True
        else:
            self._is_alone = False
        self._looked_at = self._now()
