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
from skerry.listing.polling.untold import SiteMarks
from skerry.listing.protocol import SUBSCRIBE, UNSUBSCRIBE, Subscribe, Subscribed
from skerry.listing.routes import index_nodes
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import Homes
from skerry.net.topology import Identity
from skerry.runtime.errors import Overloaded

# Every launch rewrites a host, so they are not followed.
READ_HOSTS_EVERY_S = 2.0
# In a round. Pushing more stops a leader for over a millisecond, while its commits wait.
BUSY_CHANGES = 200


class Feed:
    def __init__(
        self, homes: Homes, mirror: Mirror, publisher: Publisher, lacks_servers: Callable[[], bool]
    ) -> None:
        self._lacks_servers = lacks_servers
        self._homes, self._changes, rpc = homes, 0, homes.rpc
        self._clock, self._mirror, self._publisher = rpc.runtime.clock, mirror, publisher
        self._beat_at = self._clock.monotonic()
        self._marks = SiteMarks(homes, publisher.marks)
        rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(rpc.topology))
        rpc.receive(UNSUBSCRIBE, publisher.unsubscribe, index_nodes(rpc.topology))
        rpc.runtime.spawn(self._run(), "feed the listing index")

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        if request.push_in_s is not None and math.isfinite(request.push_in_s):
            self._beat_at = self._clock.monotonic() + request.push_in_s
        reply = self._publisher.subscribe(peer, request)
        reply.is_busy = self._homes.is_leader and self._changes > BUSY_CHANGES
        reply.walls = {self._mirror.copy.number: Span(wall := self._clock.wall(), wall)}
        return reply

    async def _run(self) -> None:
        copy, hosts_read_at, hosts_revision = self._mirror.copy, -math.inf, -1
        while True:
            await self._publisher.has_subscribers.wait()
            is_fresh, revision = False, copy.revision
            with suppress(Overloaded):
                is_fresh = await self._mirror.refresh(since=-math.inf)
            now, self._changes = self._clock.monotonic(), copy.revision - revision
            if copy.revision != hosts_revision and now > hosts_read_at + READ_HOSTS_EVERY_S:
                copy.hosts, hosts_read_at, hosts_revision = (
                    self._mirror.read_hosts(),
                    now,
                    copy.revision,
                )
            self._marks.read(copy)
            self._publisher.publish([copy] if is_fresh and not self._lacks_servers() else [])
            await asyncio.sleep(rounds.until_next(self._beat_at, self._clock.monotonic()))
