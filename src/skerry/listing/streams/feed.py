"""A site's pushes to the index nodes that follow it.

Any replica can feed them, as its watermark is a linearizable read's. A restored site pushes nothing
until its hosts have brought back their servers, so the index keeps the last rows that it had.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from skerry.listing import rounds
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.polling.consensus import Span
from skerry.listing.polling.last_release import store_marks
from skerry.listing.protocol import SUBSCRIBE, UNSUBSCRIBE, Subscribe, Subscribed
from skerry.listing.routes import index_nodes
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import Homes
from skerry.net.topology import Identity, IndexPart
from skerry.runtime.errors import Overloaded

# Every launch rewrites a host, so they are not followed.
READ_HOSTS_EVERY_S = 2.0
# In a round. Pushing more stops a leader for over a millisecond, while its commits wait.
BUSY_CHANGES = 200
# A busy site shelves its changes about so many at a time, but no more often than this.
STEP_CHANGES, MIN_STEP_S = 300, 0.02


class Feed:
    def __init__(
        self,
        homes: Homes,
        mirror: Mirror,
        publisher: Publisher,
        lacks_servers: Callable[[], bool],
    ) -> None:
        self._lacks_servers = lacks_servers
        self._homes, self._changes, rpc = homes, 0, homes.rpc
        self._clock, self._mirror, self._publisher = rpc.runtime.clock, mirror, publisher
        # Each part of the index that is being fed has its own collector, and so its own beat.
        self._beat_at: dict[IndexPart, float] = {}
        self._hosts_read_at, self._hosts_revision = -math.inf, -1
        store_marks(homes)
        rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(rpc.topology))
        rpc.receive(UNSUBSCRIBE, publisher.unsubscribe, index_nodes(rpc.topology))

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        reply, now = self._publisher.subscribe(peer, request), self._clock.monotonic()
        if request.part not in self._beat_at:
            self._beat_at[request.part] = now
            self._homes.runtime.keep("feed the listing index", self._run, request.part)
        if request.push_in_s is not None and math.isfinite(request.push_in_s):
            self._beat_at[request.part] = now + request.push_in_s
        reply.is_busy = self._homes.is_leader and self._changes > BUSY_CHANGES
        reply.walls = {self._mirror.copy.number: Span(wall := self._clock.wall(), wall)}
        return reply

    async def _run(self, part: IndexPart) -> None:
        copy, revision = self._mirror.copy, self._mirror.copy.revision
        while self._publisher.has_subscribers(part):
            is_fresh = False
            with suppress(Overloaded):
                is_fresh = await self._mirror.refresh(since=-math.inf)
            now, self._changes = self._clock.monotonic(), copy.revision - revision
            revision = copy.revision
            self._publisher.publish([copy] if is_fresh and not self._lacks_servers() else [], part)
            is_due = now > self._hosts_read_at + READ_HOSTS_EVERY_S
            if self._lacks_servers():
                self._hosts_read_at = -math.inf
            elif is_due and copy.revision != self._hosts_revision:
                self._hosts_read_at, self._hosts_revision = now, copy.revision
                copy.hosts, copy.room = await self._mirror.read_hosts()
            await self._keep_up(rounds.until_next(self._beat_at[part], self._clock.monotonic()))
        del self._beat_at[part]

    async def _keep_up(self, span_s: float) -> None:
        """A whole round's changes at once would stop the replica for tens of milliseconds."""
        ends_at = self._clock.monotonic() + span_s
        step_s = max(rounds.ROUND_S * STEP_CHANGES / max(self._changes, 1), MIN_STEP_S)
        while span_s > 1.5 * step_s:
            await asyncio.sleep(step_s)
            await self._mirror.catch_up()
            span_s = ends_at - self._clock.monotonic()
        await asyncio.sleep(span_s)
