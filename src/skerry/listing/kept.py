"""The last known rows elsewhere of the projects that use this site, for when no index answers.

An index is always being asked, and reports a change at once, although new rows are sent only as
the allowance permits. So rows that are not marked as outdated were current when contact ended.
That holds only until any index answers again: the next cut is another, and the rows are outdated
unless they were confirmed between the two. Outdated rows are still listed, but do not show that any
other server is absent.
"""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from skerry.listing.asking import Indexes, Patience
from skerry.listing.leftovers import Leftovers
from skerry.listing.merge import LONGEST_CALL_S, Copy
from skerry.listing.protocol import PROVIDE, Codec, Kept, Provide, Provided
from skerry.listing.provisions import HOLD_S, MAX_PROJECTS
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.rows import key_of
from skerry.listing.search import Sought
from skerry.mapper import Homes
from skerry.models.quota import ReserveHolder
from skerry.net.channel import encode
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import SkerryError

# What one node's requests and their answers may take of the WAN, and how long that adds up unused.
BYTES_PER_S = 1000
SAVED_S = 120.0
# Rows that are outdated at once are worth little, so the allowance shrinks with the share of
# projects that are current, down to this.
LEAST_SHARE = 0.04


# From a node's API workers, which share its clock, and from the node itself.
KEPT: Method[str, Kept | None] = Method("listing.kept", str, Kept | None)


class KeptRows:
    def __init__(self, homes: Homes, indexes: Indexes, codec: Codec, disk: Disk | None) -> None:
        self._rpc = rpc = homes.rpc
        self._runtime, self._indexes, self._codec = rpc.runtime, indexes, codec
        self._site = homes.topology.group(homes.site).number
        # By the project's key, least recently sent first.
        self._projects: dict[int, Kept] = {}
        self._lapsed_at = math.inf
        self._local, self._reserves_changed = homes.local, asyncio.Event()
        if not homes.is_worker:
            self._leftovers = Leftovers(rpc, disk, self._projects)
            homes.watch(ReserveHolder, lambda _: self._reserves_changed.set())
            rpc.serve(KEPT, self._serve_kept, lambda peer: peer.name == rpc.name)
            rpc.runtime.spawn(self._follow(), "keep the rows of this site's projects")

    async def copies(self, sought: Sought) -> list[Copy]:
        """One with every match past the position, or none."""
        (query, filters, after, *_), kept = sought, None
        if query.project_id is not None:
            with suppress(SkerryError):
                kept = await self._rpc.call(self._rpc.name, KEPT, query.project_id, BOUND_S)
        if kept is None:
            return []
        found = []
        for server in self._codec.unpack_servers(kept.packed):
            if query.is_past(query.position(server), after) and filters.admit(server):
                found.append(server)
            if not filters.is_empty:
                await asyncio.sleep(0)  # A pattern can take a millisecond over one name.
        sites = int.from_bytes(kept.ages.held) & ~(1 << self._site)
        # They have no revision to rank a note by, so they are dated as the oldest note may be.
        asked_at = kept.asked_at - LONGEST_CALL_S
        is_outdated = not kept.is_current or self._indexes.in_touch_at > kept.lapsed_at
        return [Copy(found, True, sites, kept.ages, asked_at, is_outdated=is_outdated)]

    async def _serve_kept(self, _node: Identity, project_id: str) -> Kept | None:
        key = key_of(project_id.encode())
        kept = self._projects.get(key) or await self._leftovers.get(key)
        indexes, lapsed_at = self._indexes, self._lapsed_at
        if kept and (indexes.in_touch_at > lapsed_at or indexes.has_listed_since(lapsed_at)):
            return replace(kept, digest=None)
        return kept and replace(kept, lapsed_at=lapsed_at)

    async def _follow(self) -> None:
        clock, paid_at = self._runtime.clock, -math.inf
        while True:
            self._reserves_changed.clear()
            asked_at, holders = clock.monotonic(), self._local.query(ReserveHolder)
            held = {key: kept.digest for key, kept in self._projects.items()}
            reserved = tuple(holder.project_id for holder in holders.limit(MAX_PROJECTS))
            is_renewal = self._lapsed_at < math.inf
            request = Provide(held, max(paid_at - asked_at, 0.0), reserved, is_renewal)
            news = await self._ask(request)
            if self._reserves_changed.is_set():
                continue
            if news is None:
                self._lapsed_at = min(self._lapsed_at, clock.monotonic())
                await asyncio.sleep(SILENT_S)
                continue
            self._lapsed_at = math.inf
            size = len(encode(request)) + len(encode(news))
            self._runtime.counts["listing_kept_bytes"] += size
            current = sum(digest is not None for digest in held.values())
            per_s = BYTES_PER_S * max((current + 1) / (len(held) + 1), LEAST_SHARE)
            paid_at = max(paid_at, clock.monotonic() - SAVED_S) + size / per_s
            self._take(news, asked_at)
            if not news.provisions and clock.monotonic() - asked_at >= request.rows_in_s:
                self._leftovers.replace(None)

    async def _ask(self, request: Provide) -> Provided | None:
        """It gives up once the site's reserves change, as the request is then out of date."""

        async def ask() -> Provided | None:
            with suppress(SkerryError):
                return await self._indexes.ask_any(
                    PROVIDE, request, Patience(HOLD_S + BOUND_S, None)
                )
            return None

        async with asyncio.TaskGroup() as tasks:
            asking, changed = (
                tasks.create_task(ask()),
                tasks.create_task(self._reserves_changed.wait()),
            )
            asking.add_done_callback(lambda _: changed.cancel())
            changed.add_done_callback(lambda _: asking.cancel())
        return None if asking.cancelled() else asking.result()

    def _take(self, news: Provided, asked_at: float) -> None:
        projects = self._projects
        for key in news.dropped:
            projects.pop(key, None)
        self._leftovers.replace(news.dropped)
        for key in news.outdated:
            projects[key].digest = None
        for provision in news.provisions:
            key = key_of(provision.project_id.encode())
            projects.pop(key, None)
            projects[key] = Kept(provision.digest, provision.servers, news.ages, asked_at)
            self._leftovers.replace([key])
        for kept in projects.values():
            if kept.is_current:
                kept.ages, kept.asked_at = news.ages, asked_at
