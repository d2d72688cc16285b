"""A site that has gone back in time reads each home's log again, before it lets anybody in.

If it is cut off, the operator's machine may still reach both ends, and carries the logs across.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

import msgspec

from skerry.directory import log
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.procedures import READ_LOG
from skerry.directory.standing import DIRECTORY, awaits
from skerry.mapper import Homes
from skerry.net.rpc import Method, operators
from skerry.net.topology import Identity, Topology
from skerry.recovery import recover
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import Elsewhere, SkerryError

PAUSE_S = 0.25


class _Wanted(msgspec.Struct, frozen=True):
    epoch: int
    cursors: list[Cursor]


class _Carried(msgspec.Struct, frozen=True):
    region: str
    epoch: int = 0
    """The site's, before the batches were read. Those of an earlier one may be too old."""
    batches: list[LogBatch] = []


_CARRY = Method[_Carried, _Wanted | None]("directory.carry", _Carried, _Wanted | None)


class RestoredSite:
    def __init__(self, homes: Homes, copy: Copy) -> None:
        self._homes, self._copy = homes, copy
        self._carried_in: dict[str, int] = {}
        homes.rpc.serve(_CARRY, self._receive, operators)
        recover(homes, DIRECTORY, lambda _: _homes_of_records(homes.topology), self._take_back)

    async def _take_back(self, region: str) -> AsyncIterator[list[None]]:
        """Catching up stores what it reads."""
        if self._carried_in.get(region) != self._homes.local.restored_at:
            await self._copy.read_to_the_end(self._homes.topology.group(region))
        yield []

    async def _receive(self, _: Identity, carried: _Carried) -> _Wanted | None:
        homes, batches = self._homes, carried.batches
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its site.", homes.leader)
        if batches:
            await self._copy.store(batches)
        local = await homes.sync(STEP_TIMEOUT_S)
        if carried.epoch and log.is_level_by(local, batches):
            self._carried_in[carried.region] = carried.epoch
        if not awaits(local, carried.region):
            return None
        home = homes.topology.group(carried.region)
        return _Wanted(local.restored_at, self._copy.cursors([home]))


async def carry_directory(homes: Homes, site: str) -> list[str]:
    """On the operator's machine. Returns the regions that the site may still await."""

    async def hand_over(carried: _Carried) -> _Wanted | None:
        return await homes.rpc.call_group(site, _CARRY, carried, TIMEOUT_S)

    async def is_carried(region: str) -> bool:
        carried = _Carried(region)
        with suppress(SkerryError):
            while wanted := await hand_over(carried):
                batches = await homes.read(region, READ_LOG, wanted.cursors, STEP_TIMEOUT_S)
                carried = _Carried(region, wanted.epoch, batches)
                if not (batches and batches[0].entries):
                    await asyncio.sleep(PAUSE_S)
            return True
        with suppress(SkerryError):  # The site may have a way of its own.
            return await hand_over(_Carried(region)) is None
        return False

    regions = [region.name for region in homes.topology.possible_homes()]
    outcomes = await asyncio.gather(*map(is_carried, regions))
    return [region for region, is_done in zip(regions, outcomes, strict=True) if not is_done]


def _homes_of_records(topology: Topology) -> list[str]:
    """An old home's log says only that a move has begun, and not where its slots are now."""
    is_moving = topology.slots.leaving(*topology.slots.homes())
    return [home.name for home in (topology.possible_homes() if is_moving else topology.homes())]
