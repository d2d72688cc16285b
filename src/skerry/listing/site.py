"""Listings at a site's node: which source answers a query, and what stands in if that cannot."""

import asyncio
from functools import partial
from typing import cast

from msgspec.structs import replace

from skerry.directory import Caller, Tokens
from skerry.listing import merge
from skerry.listing.access import check_query, require_reader
from skerry.listing.asking import NO_ANSWER, Indexes
from skerry.listing.assembly import Assembly, MixedPage, Wanted
from skerry.listing.changes import Changes
from skerry.listing.feed import Feed
from skerry.listing.filters import Filters
from skerry.listing.forwarded import LAST_REVISION, Forwarded
from skerry.listing.markers import Markers
from skerry.listing.merge import SortedServers
from skerry.listing.mirror import Mirror
from skerry.listing.protocol import SITE_PAGE, SUMMARIES, Codec, PageRequest, SitePage
from skerry.listing.publisher import Publisher
from skerry.listing.query import AS_STORED, Listed, ListQuery, Showing, SiteSummary
from skerry.listing.search import NO_SITE
from skerry.mapper import Homes
from skerry.mapper.ages import AgedPage, Freshness, at_most_ms, some_of
from skerry.mapper.fleet import FleetReader, Source
from skerry.models.servers import Server, site_number_of
from skerry.net.rpc import any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Elsewhere, Unavailable

SITE_TIMEOUT_S = 3.0


class SiteListing:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._rpc, self._topology, self._tokens = homes.rpc, homes.topology, tokens
        self._clock, self._counts = homes.runtime.clock, homes.runtime.counts
        self._number = homes.topology.group(homes.site).number
        self._codec = Codec()
        self._mirror = Mirror(homes, self._number)
        self._publisher = Publisher(homes.rpc, self._mirror.index, self._codec)
        self._indexes = Indexes(homes.rpc)
        self.forwarded = Forwarded(self._clock)
        self._changes = Changes(homes, tokens, self._mirror, self._codec)
        self._assembly = Assembly(homes, self._mirror, self._indexes, self.forwarded, self._codec)
        self._markers = Markers(homes, tokens, self.last_known)
        # Bit n is set for each live site n.
        self._sites = sum(1 << site.number for site in homes.topology.sites())
        homes.topology.watch(self._note_site)
        homes.rpc.serve(SITE_PAGE, self._serve_site_page, any_node)
        if not homes.is_worker:
            Feed(homes.rpc, self._mirror, self._publisher)

    def fleet(
        self, caller: Caller, complete: bool = False, showing: Showing = AS_STORED
    ) -> FleetReader:
        """With a style, any of the servers may come as a Rendered."""
        everything = ListQuery(project_id=None, complete=complete)
        read = partial(self.page, caller, showing=showing)
        return FleetReader(
            self._rpc.runtime, Source(everything, read, self._route), caller.project_id
        )

    async def page(
        self, caller: Caller, query: ListQuery, showing: Showing = AS_STORED
    ) -> MixedPage:
        require_reader(caller, query.project_id)
        filters = self._check(query)
        self._assembly.reuse.count_page()
        page = await self._page_in_time(caller, query, filters, showing)
        if names := page.freshness.unavailable_sites:
            self._counts["listing_partial_pages"] += 1
            if why := _why_refused(page, query, filters):
                raise Unavailable(f"Nothing recent is known of {some_of(names)}, so {why}")
        return page

    async def unavailable_sites(self, caller: Caller) -> tuple[str, ...]:
        """Those that a listing from here would name."""
        query = ListQuery(project_id=caller.project_id, limit=1)
        page = await self._page_in_time(caller, query, check_query(query), AS_STORED)
        return page.freshness.unavailable_sites

    async def last_known(self, caller: Caller, server_id: str) -> Listed | None:
        """A server whose home is out of reach. None does not mean that it does not exist."""
        if site_number_of(server_id) is None:
            return None
        return await self._assembly.look_up(caller, server_id)

    async def summaries(self, caller: Caller) -> list[SiteSummary]:
        """Each site's age and size at the nearest index. A cut site knows only its own."""
        caller.require("admin")
        asked_at = self._clock.monotonic()
        known = {s.site: s for s in await self._indexes.ask_any(SUMMARIES, caller.token) or ()}
        is_fresh = await self._mirror.refresh()
        elapsed_ms = at_most_ms(self._clock.monotonic() - asked_at)
        summaries = []
        for site in self._topology.sites():
            summary = known.get(site.name) or SiteSummary(site.name, None, 0)
            if site.number == self._number and is_fresh:
                summary = SiteSummary(site.name, 0, len(self._mirror.copy.rows))
            elif summary.age_ms is not None:
                summary = replace(summary, age_ms=summary.age_ms + elapsed_ms)
            summaries.append(summary)
        return summaries

    def note_write(self, server: Server) -> None:
        """Another site returned this server to this endpoint."""
        self._note(server.id, server.project_id, server, server.revision)

    def note_gone(self, server_id: str, project_id: str, revision: int | None) -> None:
        """Another site told a member of this project that the server does not exist."""
        self._note(server_id, project_id, None, LAST_REVISION if revision is None else revision)

    def _note(self, server_id: str, project_id: str, server: Server | None, revision: int) -> None:
        site = site_number_of(server_id)
        if site is not None and site != self._number:
            self.forwarded.add(server_id, site, project_id, server, revision)

    def _note_site(self, group: Group) -> None:
        if group.kind == "site":
            bit = 1 << group.number
            self._sites = self._sites & ~bit if group.retired else self._sites | bit

    async def _page_in_time(
        self, caller: Caller, query: ListQuery, filters: Filters, showing: Showing
    ) -> MixedPage:
        try:
            async with asyncio.timeout(time_left(self._clock)):
                return await self._page(caller, query, filters, showing)
        except TimeoutError:
            raise Unavailable("No listing index answered in time. Try again.") from None

    async def _page(
        self, caller: Caller, query: ListQuery, filters: Filters, showing: Showing
    ) -> MixedPage:
        after = await self._markers.position(caller, query)
        if query.project_id is None or query.name__matches or not query.is_by_id:
            showing = showing._replace(style="")  # These need more of a row than its id.
        wanted = Wanted(caller, query, filters, after, showing)
        if query.is_by_change:
            return await self._changes.page(wanted)
        if query.site is None:
            page = await self._assembly.with_own_rows(wanted, self._sites)
            sites = self._sites
        else:
            site = self._topology.find(query.site)
            if site is None or site.kind != "site" or site.retired:
                return AgedPage([], Freshness(), None)
            page = await self._from_site(wanted, site)
            sites = 1 << site.number
        # The site that should have answered for itself cannot, so the index stands in for it.
        page = page or await self._assembly.from_index_alone(wanted, sites)
        if page is None:
            raise Unavailable(
                f"Cannot list servers: neither {query.site or self._rpc.site} nor a listing index "
                "answers. Try again later, or at another site."
            )
        return page

    def _check(self, query: ListQuery) -> Filters:
        """Every row that is searched for this site is of it, so none need be read to see that."""
        return check_query(replace(query, site=None) if query.site == self._rpc.site else query)

    def _route(self, query: ListQuery) -> str:
        """What `_page` does while all is well."""
        if query.site == self._rpc.site:
            return f"at {query.site}, 0 hops"
        if query.site or query.is_by_change:
            return f"at {query.site or 'every site'}, 1 hop"
        return f"at the nearest index node, 1 hop, merged with {self._rpc.site}'s own rows"

    async def _from_site(self, wanted: Wanted, site: Group) -> MixedPage | None:
        caller, query, filters, after, _ = wanted
        if site.number == self._number:
            found = await self._mirror.search(query, filters, after)
            if found is None:
                return None
            own = self._assembly.own_rows(found, wanted)
        else:
            request = PageRequest(caller.token, query, after, query.limit, NO_SITE, [])
            try:
                reply = await self._rpc.call_group(site.name, SITE_PAGE, request, SITE_TIMEOUT_S, 1)
            except NO_ANSWER:
                return None
            listed = self._codec.unpack_servers(reply.servers)
            own = SortedServers(merge.of_site(listed, site.number, query), reply.is_all)
        servers, next_marker = merge.cut_page(list(own.servers), [own], query)
        return AgedPage(servers, Freshness(), next_marker)

    async def _serve_site_page(self, _peer: Identity, request: PageRequest) -> SitePage:
        query = request.query
        require_reader(await self._tokens.authenticate(request.token), query.project_id)
        found = await self._mirror.search(query, self._check(query), request.after)
        if found is None:
            raise Elsewhere(f"{self._rpc.name} cannot reach a majority of its site.")
        return SitePage(self._codec.pack_servers(found.rows), found.is_all)


def _why_refused(page: MixedPage, query: ListQuery, filters: Filters) -> str | None:
    """Of a page that lacks some sites."""
    if query.is_by_change:
        return "some changes could be missed. Ask again later with the same times."
    if query.complete:
        return "not every server can be listed. Try again later, or leave out complete=true."
    is_whole = query.marker is None and page.cursor is None
    servers = cast(list[Server], page.rows)  # As they are, if a name is sought.
    if page.is_blind and is_whole and not any(map(filters.is_sought, servers)):
        return "what was not found here may exist there. Try again later, or name a zone."
    return None
