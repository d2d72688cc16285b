"""The last known rows elsewhere of the projects that use this site, for when no index answers.

An index is always being asked, and reports a change at once, although new rows are sent only as
the allowance permits. So rows that are not marked as outdated were current when contact ended.
Outdated rows are still listed, but do not show that any other server is absent.
"""

import asyncio
import math
from contextlib import suppress
from dataclasses import dataclass

from skerry.listing.asking import Indexes
from skerry.listing.filters import Filters
from skerry.listing.protocol import PROVIDE, Ages, Codec, Provide, Provided
from skerry.listing.provisions import HOLD_S, key_of
from skerry.listing.query import ListQuery
from skerry.listing.upstream import RENEW_S
from skerry.models.servers import Server
from skerry.net.channel import encode
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

# What one node's requests and their answers may take of the WAN, and how long that adds up unused.
BYTES_PER_S = 1000
SAVED_S = 120.0


@dataclass(slots=True)
class Kept:
    # None once an index has said that they are outdated.
    digest: int | None
    packed: bytes
    # Of the latest answer that these rows agreed with.
    ages: Ages
    asked_at: float

    @property
    def is_current(self) -> bool:
        return self.digest is not None


class KeptRows:
    def __init__(self, rpc: Rpc, indexes: Indexes, codec: Codec) -> None:
        self._runtime, self._indexes, self._codec = rpc.runtime, indexes, codec
        # By the project's key, least recently sent first.
        self._projects: dict[int, Kept] = {}
        rpc.runtime.spawn(self._follow(), "keep the rows of this site's projects")

    def of_project(self, project_id: str | None) -> Kept | None:
        return None if project_id is None else self._projects.get(key_of(project_id.encode()))

    async def search(
        self, kept: Kept, query: ListQuery, filters: Filters, after: bytes | None
    ) -> list[Server]:
        """Every match past a position, in no order."""
        found = []
        for server in self._codec.unpack_servers(kept.packed):
            position = query.position(server)
            if query.is_past(position, after) and filters.admit(server):
                found.append(server)
            if not filters.is_empty:
                await asyncio.sleep(0)  # A pattern can take a millisecond over one name.
        return found

    async def _follow(self) -> None:
        clock, paid_at = self._runtime.clock, -math.inf
        while True:
            asked_at, news = clock.monotonic(), None
            held = {key: kept.digest for key, kept in self._projects.items()}
            request = Provide(held, max(paid_at - asked_at, 0.0))
            with suppress(SkerryError):
                news = await self._indexes.ask_any(PROVIDE, request, (HOLD_S + RENEW_S, None))
            if news is None:
                await asyncio.sleep(RENEW_S)
                continue
            size = len(encode(request)) + len(encode(news))
            self._runtime.counts["listing_kept_bytes"] += size
            paid_at = max(paid_at, clock.monotonic() - SAVED_S) + size / BYTES_PER_S
            self._take(news, asked_at)

    def _take(self, news: Provided, asked_at: float) -> None:
        projects = self._projects
        for key in news.dropped:
            projects.pop(key, None)
        for key in news.outdated:
            projects[key].digest = None
        for provision in news.provisions:
            key = key_of(provision.project_id.encode())
            projects.pop(key, None)
            projects[key] = Kept(provision.digest, provision.servers, news.ages, asked_at)
        for kept in projects.values():
            if kept.is_current:
                kept.ages, kept.asked_at = news.ages, asked_at
