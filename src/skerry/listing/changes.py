"""Listings by time of change, which every site answers for itself.

A poller never asks about the same minute twice, so what one answer leaves out is lost for good. An
answer therefore holds every change that any site has stamped with a time in its range, up to
SETTLE_EVERY_S before the request, or else it is refused. No index can vouch for that.
"""

import asyncio
import math
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from skerry.directory import Tokens
from skerry.listing import deletions, marks, merge, rows
from skerry.listing.access import check_query, require_reader
from skerry.listing.asking import NO_ANSWER
from skerry.listing.assembly import MixedPage, Wanted
from skerry.listing.filters import Filters
from skerry.listing.merge import SortedServers
from skerry.listing.mirror import Mirror
from skerry.listing.protocol import Codec, SitePage
from skerry.listing.query import ListQuery
from skerry.listing.routes import may_have_servers
from skerry.listing.search import MAX_PAGE_BYTES, Found, within
from skerry.listing.views import arranged, position_of_row
from skerry.mapper import Homes, Procedure, Transaction
from skerry.mapper.ages import AgedPage, Freshness
from skerry.models.deletions import NoticedLoss
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere, Invalid

SITE_TIMEOUT_S = 5.0
HEDGE_AFTER_S = 1.0
# However many poll, a site's node commits about once in this long for them.
SETTLE_EVERY_S = 1.0


class Poll(msgspec.Struct, array_like=True):
    token: str
    query: ListQuery
    after: bytes | None
    # The site's share of the page.
    room_bytes: int
    # By the endpoint's wall clock.
    sent_at_ms: int
    retired_sites: int


class Settled(msgspec.Struct, array_like=True):
    """By the wall clock that stamps the site's changes."""

    now_ms: int
    # Of the poll that it marked, by that endpoint's clock.
    sent_at_ms: int = 0
    retired_sites: int = 0
    restored_at_ms: int | None = None
    retired_at_ms: int | None = None


POLL: Method[Poll, SitePage] = Method("listing.poll", Poll, SitePage, may_shed=True)
# It takes a poll's `sent_at_ms` and `retired_sites`.
SETTLE = Procedure[tuple[int, int], Settled]("listing.settle", tuple[int, int], Settled)


def _settle(tx: Transaction, asked: tuple[int, int]) -> Settled:
    """A change is stamped before it commits. This commits after all that are stamped so far."""
    sent_at_ms, retired_sites = asked
    marks.record(tx, sent_at_ms)

    def noticed_ms(cause: str, number: int) -> int | None:
        loss = NoticedLoss(cause=cause, number=number, at_ms=tx.now_ms)
        return (tx.get(NoticedLoss, cause, number) or tx.put(loss)).at_ms if number else None

    restored_at_ms = noticed_ms("restore", tx.restored_at)
    retired_at_ms = noticed_ms("retire", retired_sites)
    return Settled(tx.now_ms, sent_at_ms, retired_sites, restored_at_ms, retired_at_ms)


class Changes:
    def __init__(self, homes: Homes, tokens: Tokens, mirror: Mirror, codec: Codec) -> None:
        self._homes, self._clock = homes, homes.runtime.clock
        self._tokens, self._mirror, self._codec = tokens, mirror, codec
        self._settled_at, self._settled = -math.inf, Settled(0)
        homes.serve_write(SETTLE, _settle, homes.rpc.own_group)
        homes.rpc.serve(POLL, self._serve_poll, any_node)

    async def page(self, wanted: Wanted) -> MixedPage:
        """It names the sites that did not answer, and must then be refused."""
        query = wanted.query
        started = filter(may_have_servers, self._homes.topology.sites())
        sites = [site for site in started if query.site in (None, site.name)]
        room_bytes, now_ms = MAX_PAGE_BYTES // max(len(sites), 1), int(self._clock.wall() * 1000)
        retired = sum(g.kind == "site" and g.retired for g in self._homes.topology.groups())
        poll = Poll(wanted.caller.token, query, wanted.after, room_bytes, now_ms, retired)
        call = self._homes.rpc.call_group
        replies = await asyncio.gather(
            *(call(site.name, POLL, poll, SITE_TIMEOUT_S, HEDGE_AFTER_S) for site in sites),
            return_exceptions=True,
        )
        batches, silent = [], []
        for site, reply in zip(sites, replies, strict=True):
            if isinstance(reply, NO_ANSWER):
                silent.append(site.name)
            elif isinstance(reply, BaseException):
                raise reply
            else:
                listed = self._codec.unpack_servers(reply.servers)
                batches.append(
                    SortedServers(merge.of_site(listed, site.number, query), reply.is_all)
                )
        everything = [server for batch in batches for server in batch.servers]
        servers, next_marker = merge.cut_page(everything, batches, query)
        return AgedPage(servers, Freshness(unavailable_sites=tuple(silent)), next_marker)

    async def _serve_poll(self, _peer: Identity, poll: Poll) -> SitePage:
        query, homes = poll.query, self._homes
        require_reader(await self._tokens.authenticate(poll.token), query.project_id)
        arrived_at, settled, retired = self._clock.monotonic(), self._settled, poll.retired_sites
        apart_s = abs(poll.sent_at_ms - settled.sent_at_ms) / 1000
        is_recent = max(arrived_at - self._settled_at, apart_s) <= SETTLE_EVERY_S
        if not is_recent or settled.retired_sites != retired:
            asked = poll.sent_at_ms, retired
            settled = await homes.write(homes.site, SETTLE, asked, SITE_TIMEOUT_S)
            self._settled_at, self._settled = arrived_at, settled
        synced_since = self._clock.monotonic()
        no_majority = Elsewhere(f"{homes.rpc.name} cannot reach a majority of its site.")
        if not await self._mirror.refresh():
            raise no_majority
        if query.updated_at__gte is not None:
            # A slow clock has stamped recent changes with times that the poller is already past.
            now_ms = settled.now_ms + math.ceil((arrived_at - self._settled_at) * 1000)
            slow_by_ms = max(poll.sent_at_ms - now_ms, 0)
            since_ms, copy = query.updated_at__gte, self._mirror.copy
            marked_ms = marks.earliest_stamp(homes.local, copy, query.project_id, since_ms)
            query = replace(query, updated_at__gte=min(since_ms - slow_by_ms, marked_ms))
        filters = check_query(query)
        found = await self._mirror.search(query, filters, poll.after, synced_since)
        if found is None:
            raise no_majority
        if query.with_deleted:
            found = await self._with_deleted(found, query, filters, poll.after)
        # Last, as deletions may have been forgotten during the search.
        self._require_remembered(query, settled)
        found = within(found, poll.room_bytes)
        return SitePage(self._codec.pack_servers(found.rows), found.is_all)

    async def _with_deleted(
        self, living: Found, query: ListQuery, filters: Filters, after: bytes | None
    ) -> Found:
        end = None if living.is_all else position_of_row(living.rows[-1], query.sort)
        by_id = {row[: rows.ID_BYTES]: row for row in living.rows}
        local = self._homes.local
        async for server in deletions.newest_first(local, query.project_id, query.updated_at__gte):
            position = query.position(server)
            is_on_page = query.is_past(position, after) and not (
                end and query.is_past(position, end)
            )
            if is_on_page and filters.admit(server):
                by_id[rows.id_bytes(server.id)] = rows.pack(server)
        found = arranged(by_id.values(), query)
        return Found(found[: query.limit], living.is_all and len(found) <= query.limit)

    def _require_remembered(self, query: ListQuery, settled: Settled) -> None:
        losses = {"was restored from a backup": settled.restored_at_ms}
        if query.site is None:
            losses["knows nothing of a retired site's servers"] = settled.retired_at_ms
        if query.with_deleted:
            reason = f"keeps only its latest {deletions.MAX_KEPT:,} deletions"
            losses[reason] = deletions.forgotten_until_ms(self._homes.local)
        for reason, until_ms in losses.items():
            since_ms = query.updated_at__gte
            if since_ms is not None and until_ms is not None and since_ms <= until_ms:
                until = datetime.fromtimestamp(until_ms // 1000 + 1, UTC)
                raise Invalid(
                    f"{self._homes.site} {reason}, so it cannot list every change before "
                    f"{until:%Y-%m-%dT%H:%M:%SZ}. List all the servers, and poll on from there."
                )
