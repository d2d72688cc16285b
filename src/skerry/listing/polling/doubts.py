"""Whether a loss that an index node heard of late is older than a poll.

A node that has restarted or was away dates a site's restore, or its last forgotten deletion, by its
own return. The site may know better, and so may any other index node. A 400 costs the client a
whole listing, so the poll is only put off while one of those is silent, or could answer it.
"""

import asyncio
import math
from typing import NamedTuple

from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.indexing.lateness import Lateness
from skerry.listing.polling.dates import REACHED_BY
from skerry.listing.polling.polls import DOUBT_S, Debt, Poll, last_loss
from skerry.listing.rounds import SILENT_S
from skerry.listing.routes import index_nodes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError, Unavailable


class _Asked(NamedTuple):
    site: int
    project: bytes
    # How long ago the poll's time was at most, and the asker heard of the loss at least.
    since_s: float
    heard_s: float
    # Of the asker's copy.
    revision: int
    digest: int


# A revision that had arrived by the poll's time. None if the peer could not answer the poll either.
ARRIVED_BY = Method[_Asked, int | None]("listing.arrived_by", _Asked, int | None)


class Doubts:
    def __init__(self, rpc: Rpc, index: Index, lateness: Lateness) -> None:
        self._rpc, self._index, self._lateness = rpc, index, lateness
        self._now = rpc.runtime.clock.monotonic
        rpc.serve(ARRIVED_BY, self._serve_arrived_by, index_nodes(rpc.topology))

    async def settle(self, poll: Poll, project: bytes, sites: dict[int, str], time: float) -> None:
        """Backdates the losses that prove old. It raises if the others are all still in doubt."""

        async def stands(site: int, loss: int) -> bool:
            is_known = await self._date(site, sites[site], project, loss, poll.debt, time)
            return is_known and site in poll.losses(project, sites)

        if not (losses := list(poll.losses(project, sites).items())):
            return
        # One loss that stands is enough to refuse it, so the others are asked only afterwards.
        if await stands(*losses[0]) or any(await asyncio.gather(*(stands(*n) for n in losses[1:]))):
            return
        for site in poll.losses(project, sites):
            raise Unavailable(f"{self._rpc.name} may lack some deletions of {sites[site]}.")

    async def _date(
        self, site: int, name: str, project: bytes, loss: int, debt: Debt, time: float
    ) -> bool:
        """Whether there is no more to learn."""
        if (copy := self._index.copies.get(site)) is None:
            return True
        unseen, owed_from = copy.unseen, (debt.left_out or {}).get(site, loss)
        is_later = owed_from < loss or (loss == unseen.revision and debt.since <= unseen.after)
        is_doubted = loss <= unseen.revision and not is_later
        peers = list(self._lateness.compared_at) if is_doubted else []
        calls = [self._rpc.call_group(name, REACHED_BY, time, 2 * SILENT_S)]
        asking: list[asyncio.Task[int | None]] = [
            *map(asyncio.create_task, calls),
            *(asyncio.create_task(self._ask(peer, copy, project, debt.since)) for peer in peers),
        ]
        try:
            for answer in asyncio.as_completed(asking):
                try:
                    reached = await answer
                except SkerryError:
                    continue
                if reached is not None and reached >= loss:
                    copy.arrivals.backdate(loss, math.nextafter(debt.since, -math.inf))
                    return True
        finally:
            for task in asking:
                if not task.cancel() and not task.cancelled():
                    task.exception()
        of_site, *of_peers = asking
        has_hope = of_site.exception() or any(
            each.exception() or each.result() is not None for each in of_peers
        )
        return not (is_doubted and has_hope and self._now() < unseen.heard_at + DOUBT_S)

    async def _ask(self, peer: str, copy: SiteCopy, project: bytes, since: float) -> int | None:
        ends_at = self._now() + SILENT_S
        since_s = (ends_at - since) * (1 + MAX_DRIFT)
        heard_s = (self._now() - copy.unseen.heard_at) * (1 - MAX_DRIFT)
        asked = _Asked(copy.number, project, since_s, heard_s, copy.revision, copy.digest)
        reached = await self._rpc.call(peer, ARRIVED_BY, asked, SILENT_S)
        if self._now() > ends_at:
            raise Unavailable(f"{peer} may have counted back from too late a time.")
        return reached

    async def _serve_arrived_by(self, _peer: Identity, asked: _Asked) -> int | None:
        if (copy := self._index.copies.get(asked.site)) is None:
            return None
        now, held = self._now(), copy.of_project(asked.project)
        is_same = (held.revision, copy.digest) == (asked.revision, asked.digest)
        if not is_same and held.as_of < now - asked.heard_s:
            # The loss may be a restore, after which the site uses the same revisions again.
            raise Unavailable(f"{self._rpc.name} has not heard that site since.")
        floor = copy.arrivals.floor(now - asked.since_s, held.revision)
        return floor if last_loss(copy, asked.project) <= max(floor, 0) else None
