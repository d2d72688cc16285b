"""How long a home may answer reads, given that it may have been re-homed while it was cut off.

An heir fences most of the home's keepers, all but one of its trustees, and every other region. So
if half of the keepers, a quorum of the trustees, or all of those regions had not fenced the home at
some moment, no heir decides anything within `LEASE_S` of it. A group polls the log of no home that
it has fenced, so the feed renews a leader's lease at no cost. A node asks only if too few polls
have come, as at a follower (journal/bugs/former-home-denies-a-new-record.md).
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress

from skerry.directory.copied import keepers_of
from skerry.directory.nearby import LOOK_TIMEOUT_S, abandon, unfenced
from skerry.mapper import Homes, Lagging, Procedure, Reader
from skerry.mapper.ages import MAX_DRIFT
from skerry.models.formats import V0_8, fleet_uses
from skerry.models.moves import Fence
from skerry.models.recovery import Trustees
from skerry.net.rpc import regions
from skerry.net.topology import group_of
from skerry.recovery.deposits.quorums import seated, to_store
from skerry.runtime.errors import SkerryError, Unavailable

# Longer than a quiet poll is held.
LEASE_S = 3.0
OUTLASTED_S = LEASE_S * (1 + MAX_DRIFT)
# Trustees are far, so they are asked only once the keepers are late.
TRUSTEES_AFTER_S = 0.5

_HAS_FENCED = Procedure[None, bool]("directory.has_fenced", None, bool)


def serve_leases(homes: Homes) -> None:
    def has_fenced(reader: Reader, _: None) -> bool:
        return reader.row(Fence, group_of(reader.peer.name)) is not None

    homes.serve_read(_HAS_FENCED, has_fenced, regions)


class Lease:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # By group: when it last had not fenced this region.
        self._unfenced_at: dict[str, float] = {}
        self._renewal: asyncio.Task[None] | None = None

    def note_poll(self, node: str) -> None:
        self._unfenced_at[group_of(node)] = self._now()

    def require(self, reader: Reader) -> None:
        """In a read whose answer says what this home has not decided.

        Repairs must work however much is down, and groups of 0.7.0 cannot be asked.
        """
        if not (self._holds() or reader.peer.role == "operator") and fleet_uses(reader, V0_8):
            raise Lagging(self._lapsed(), self._await_renewal)

    def _lapsed(self) -> str:
        return (
            f"{self._homes.group} reaches too few sites and regions to know that it has not been "
            "re-homed. Nothing was done. Try again."
        )

    def _holds(self) -> bool:
        since, (keepers, others) = self._now() - LEASE_S, self._grantors()

        def count(groups: Iterable[str]) -> int:
            return sum(self._unfenced_at.get(group, -math.inf) > since for group in groups)

        if 2 * count(keepers) >= len(keepers) > 0 or count(others) == len(others):
            return True
        trustees = self._trustees()
        return count(seated(trustees)) >= to_store(trustees)

    def _trustees(self) -> tuple[str, ...]:
        trustees = self._homes.local.get(Trustees, self._homes.group)
        return trustees.sites if trustees else ()

    def _grantors(self) -> tuple[set[str], set[str]]:
        homes, topology = self._homes, self._homes.topology
        others = {each.name for each in unfenced(homes.local, topology.possible_homes())}
        return keepers_of(topology, topology.group(homes.group).housing), others - {homes.group}

    async def _await_renewal(self) -> None:
        if self._renewal is None or self._renewal.done():
            self._renewal = self._homes.runtime.spawn(self._renew(), "renew a home's lease")
        await asyncio.shield(self._renewal)
        if not self._holds():
            raise Unavailable(self._lapsed())

    async def _renew(self) -> None:
        asked_at, (keepers, others) = self._now(), self._grantors()

        async def ask(group: str, after_s: float = 0.0) -> None:
            if after_s:
                await asyncio.sleep(after_s)
            with suppress(SkerryError):
                if not await self._homes.read(group, _HAS_FENCED, None, LOOK_TIMEOUT_S - after_s):
                    self._unfenced_at[group] = max(asked_at, self._unfenced_at.get(group, asked_at))

        asked = [asyncio.ensure_future(ask(group)) for group in sorted(keepers | others)]
        for site in sorted({*seated(self._trustees())} - keepers):
            asked.append(asyncio.ensure_future(ask(site, TRUSTEES_AFTER_S if keepers else 0.0)))
        try:
            while not self._holds() and (running := [each for each in asked if not each.done()]):
                await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        finally:
            abandon(asked)
