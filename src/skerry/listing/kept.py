"""The last known rows elsewhere of the projects that use this site, for when no index answers.

An index is always being asked, and reports a change at once, although new rows are sent only as
the allowance permits. So rows that are not marked as outdated were current when contact ended.
That holds only until any index answers again: the next cut is another, and the rows are outdated
unless they were confirmed between the two. Outdated rows are still listed, but do not show that any
other server is absent. Nor do those of a node that lost contact before its site did.
"""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from skerry.listing.asking import Indexes, Patience
from skerry.listing.contact import Contact
from skerry.listing.lateness import LAGGING_S
from skerry.listing.leftovers import Leftovers
from skerry.listing.merge import LONGEST_CALL_S, Copy
from skerry.listing.neighbours import ask_neighbours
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
# From a project's key to the digest of a node's rows, and how long ago it was last told of them.
_Told = tuple[int | None, float] | None
TOLD = Method[int, _Told]("listing.told", int, _Told)


class KeptRows:
    def __init__(self, homes: Homes, indexes: Indexes, codec: Codec, disk: Disk | None) -> None:
        self._rpc = rpc = homes.rpc
        self._runtime, self._indexes, self._codec = rpc.runtime, indexes, codec
        self._site = homes.topology.group(homes.site).number
        # By the project's key, least recently sent first.
        self._projects: dict[int, Kept] = {}
        self._local, self._must_ask_anew = homes.local, asyncio.Event()
        self.contact = Contact(homes, indexes, disk, self._must_ask_anew.set)
        if not homes.is_worker:
            self._leftovers = Leftovers(rpc, disk, self._projects)
            homes.watch(ReserveHolder, lambda _: self._must_ask_anew.set())
            rpc.serve(KEPT, self._serve_kept, lambda peer: peer.name == rpc.name)
            rpc.serve(TOLD, self._serve_told, rpc.own_group)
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
        kept = await self._own(key := key_of(project_id.encode()))
        return kept if kept and kept.is_current else await self._leftovers.newest(key, kept)

    async def _own(self, key: int) -> Kept | None:
        indexes = self._indexes
        kept = self._projects.get(key) or await self._leftovers.get(key)
        if not (kept and kept.is_current):
            return kept
        self.contact.notice_stall()
        kept = replace(kept, lapsed_at=(lapsed_at := self.contact.lapsed_at))
        if (
            indexes.in_touch_at > lapsed_at
            or indexes.has_listed_since(lapsed_at)
            or await self.contact.was_kept_after(lapsed_at)
            or await self._has_missed_news(key, kept)
        ):
            kept.digest = None
        return kept

    async def _has_missed_news(self, key: int, kept: Kept) -> bool:
        """A lapse is dated seconds late, and a neighbour may have heard of a change meanwhile."""
        held_s = self._runtime.clock.monotonic() - kept.told_at
        told = filter(None, await ask_neighbours(self._rpc, TOLD, key))
        return any(digest != kept.digest and age_s + LAGGING_S < held_s for digest, age_s in told)

    async def _serve_told(self, _neighbour: Identity, key: int) -> _Told:
        kept = self._projects.get(key)
        return (kept.digest, self._runtime.clock.monotonic() - kept.told_at) if kept else None

    async def _follow(self) -> None:
        clock, paid_at = self._runtime.clock, -math.inf
        while True:
            self._must_ask_anew.clear()
            asked_at, holders = clock.monotonic(), self._local.query(ReserveHolder)
            held = {key: kept.digest for key, kept in self._projects.items()}
            reserved = tuple(holder.project_id for holder in holders.limit(MAX_PROJECTS))
            is_renewal = self.contact.lapsed_at < math.inf
            request = Provide(held, max(paid_at - asked_at, 0.0), reserved, is_renewal)
            news = await self._ask(request)
            self.contact.notice_stall()
            if self._must_ask_anew.is_set():
                continue
            if news is None:
                self.contact.lapse(clock.monotonic())
                await asyncio.sleep(SILENT_S)
                continue
            self.contact.renew()
            size = len(encode(request)) + len(encode(news))
            self._runtime.counts["listing_kept_bytes"] += size
            current = sum(digest is not None for digest in held.values())
            per_s = BYTES_PER_S * max((current + 1) / (len(held) + 1), LEAST_SHARE)
            paid_at = max(paid_at, clock.monotonic() - SAVED_S) + size / per_s
            self._take(news, asked_at)
            if not news.provisions and clock.monotonic() - asked_at >= request.rows_in_s:
                self._leftovers.replace(None)

    async def _ask(self, request: Provide) -> Provided | None:
        """It gives up once the site's reserves change, or contact lapses."""

        async def ask() -> Provided | None:
            with suppress(SkerryError):
                return await self._indexes.ask_any(
                    PROVIDE, request, Patience(HOLD_S + BOUND_S, None)
                )
            return None

        async with asyncio.TaskGroup() as tasks:
            asking, changed = (
                tasks.create_task(ask()),
                tasks.create_task(self._must_ask_anew.wait()),
            )
            asking.add_done_callback(lambda _: changed.cancel())
            changed.add_done_callback(lambda _: asking.cancel())
        return None if asking.cancelled() else asking.result()

    def _take(self, news: Provided, asked_at: float) -> None:
        projects, now = self._projects, self._runtime.clock.monotonic()
        for key in news.dropped:
            projects.pop(key, None)
        self._leftovers.replace(news.dropped)
        for key in news.outdated:
            projects[key].digest, projects[key].told_at = None, now
        for provision in news.provisions:
            key = key_of(provision.project_id.encode())
            projects.pop(key, None)
            projects[key] = Kept(
                provision.digest, provision.servers, news.ages, asked_at, told_at=now
            )
            self._leftovers.replace([key])
        for kept in projects.values():
            if kept.is_current:
                kept.ages, kept.asked_at = news.ages, asked_at
