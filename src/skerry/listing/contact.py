"""When a site's node lost contact with the index, and whether its site kept it for longer.

Old rows show that a server is absent only if they are as late as anything that the site has seen.
One node can be frozen or lose its uplink while the others go on listing, so each that has lost
contact asks the others when they last heard from an index elsewhere, and remembers the latest.

A process that ends takes what it knew with it. So any time counts as one of contact, unless some
node watched most of the site throughout, or no process of the site has ended since. What a node
listed while its neighbours could not ask it is marked on its disk (`alone.py`).
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from skerry.listing.alone import AloneMark
from skerry.listing.asking import Indexes
from skerry.listing.neighbours import ask_neighbours
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.mapper import Homes
from skerry.net.channel import LONG_WAIT_S, PATIENCE_S
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import SkerryError

# A link on which a request waits is probed, so a sound one speaks this often.
QUIET_S = LONG_WAIT_S / 2 + PATIENCE_S
STALL_S = 2 * SILENT_S
# By then a neighbour has noticed that it lacks contact, and has asked, also through a third.
PASSED_ON_S = QUIET_S + 5 * SILENT_S


class _Ages(NamedTuple):
    """How long ago the site is known to have heard from an index elsewhere, and two more times."""

    heard_s: float
    # No contact since then can have gone unnoticed.
    watched_s: float
    started_s: float


LAST_CONTACT: Method[None, _Ages] = Method("listing.last_contact", None, _Ages)


class Contact:
    def __init__(
        self, homes: Homes, indexes: Indexes, disk: Disk | None, on_lapse: Callable[[], None]
    ) -> None:
        self._rpc, self._now = homes.rpc, homes.runtime.clock.monotonic
        self._indexes, self._on_lapse = indexes, on_lapse
        # No earlier than when this node's standing request stopped being heard, if it has.
        self.lapsed_at = math.inf
        self._started_at = self._watched_from = self._awake_at = self._heard_at = self._now()
        self._woke_at = self._site_heard_at = self._compared_at = -math.inf
        if not homes.is_worker:
            homes.rpc.serve(LAST_CONTACT, self._serve, homes.rpc.own_group)
            self._mark = AloneMark(homes, disk)
            homes.runtime.spawn(self._recall(), "recall this node's contact with the index")
            homes.runtime.spawn(self._run(), "watch this site's contact with the index")

    def lapse(self, at: float) -> None:
        self.lapsed_at = min(self.lapsed_at, at)

    def renew(self) -> None:
        self.lapsed_at, self._heard_at = math.inf, self._now()

    def notice_stall(self) -> None:
        """What waited in a socket meanwhile says nothing of the present."""
        if (now := self._now()) > self._awake_at + STALL_S:
            self.lapse(self._awake_at + SILENT_S)
            self._woke_at = self._watched_from = now
            self._on_lapse()
        self._awake_at = now

    async def was_kept_after(self, moment: float) -> bool:
        """Whether the site heard from an index elsewhere after that, or may have."""
        asked_at = self._now()
        with suppress(SkerryError):
            ages = await self._rpc.call(self._rpc.name, LAST_CONTACT, None, BOUND_S)
            return asked_at - min(ages.heard_s, ages.watched_s) > moment
        return True

    async def _serve(self, peer: Identity, _request: None) -> _Ages:
        self.notice_stall()
        if peer.name == self._rpc.name and self._compared_at < self._watched_from:
            await self._compare()
        now = self._now()
        return _Ages(now - self._site_heard_at, now - self._watched_from, now - self._started_at)

    async def _compare(self) -> None:
        asked_at = self._now()
        others = await ask_neighbours(self._rpc, LAST_CONTACT, None)
        now, members = self._now(), self._rpc.topology.group(self._rpc.group).members
        enrolled = sum(bool(member.token_keys) for member in members)
        self._site_heard_at = max([self._site_heard_at, *(asked_at - a.heard_s for a in others)])
        self._compared_at = asked_at
        if 2 * (len(others) + 1) <= enrolled:
            # The others of a minority would only hand the old time back.
            self._watched_from = max(self._watched_from, asked_at)
            return
        watched_from = [self._watched_from, *(now - ages.watched_s for ages in others)]
        if len(others) + 1 >= enrolled:
            watched_from.append(max([self._started_at, *(now - a.started_s for a in others)]))
        self._watched_from = min(watched_from)

    async def _recall(self) -> None:
        if await self._mark.load():
            self._site_heard_at = max(self._site_heard_at, self._started_at)

    async def _run(self) -> None:
        while True:
            since = self._now()
            await asyncio.sleep(SILENT_S)
            if self.lapsed_at < math.inf:
                await self._compare()
            self.notice_stall()
            self._mark.look_for_leader(PASSED_ON_S)
            now = self._now()
            heard = self._indexes.sites_heard_within(now - since)
            if heard:
                self._heard_at = now
            if heard - {self._rpc.site} and since > self._woke_at + SILENT_S:
                self._site_heard_at = max(self._site_heard_at, since)
            if self.lapsed_at == math.inf and now > self._heard_at + QUIET_S:
                self.lapse(self._heard_at + QUIET_S)
                self._on_lapse()
