"""Listings at a site's node: it feeds the index, and answers its own clients with one request."""

import asyncio
import math
from collections.abc import Awaitable
from contextlib import suppress
from functools import partial
from typing import cast

from msgspec.structs import replace

from skerry.directory import Caller, Tokens
from skerry.listing import merge, order, rounds, rows
from skerry.listing.access import check_query, require_reader
from skerry.listing.asking import FOR_A_PAGE, FOR_A_SEARCH, NO_ANSWER, Asked, Indexes
from skerry.listing.clocks import at_most_ms
from skerry.listing.filters import Filters
from skerry.listing.forwarded import Forwarded, Note
from skerry.listing.merge import Batch, Dating
from skerry.listing.mirror import Mirror
from skerry.listing.own_changes import OwnChanges, sync
from skerry.listing.protocol import (
    LOOK_UP,
    NO_AGES,
    PAGE,
    SITE_PAGE,
    SUBSCRIBE,
    SUMMARIES,
    Codec,
    LookUp,
    PageRequest,
    SitePage,
    Subscribe,
    Subscribed,
)
from skerry.listing.publisher import Publisher, index_nodes
from skerry.listing.query import Freshness, Listed, ListQuery, Page, Rendered, Showing, SiteSummary
from skerry.listing.search import NO_SITE, Found, Searcher
from skerry.mapper import Homes
from skerry.models.servers import Server, site_number_of
from skerry.net.rpc import any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errors import Elsewhere, Invalid, Overloaded, Unavailable

# Long enough for an election on machines that are short of CPU. A replica that has been without a
# leader for longer refuses at once.
SYNC_TIMEOUT_S = 4.0
# A page is fetched again if waiting this long for its own site has put others past the bound.
AGED_AFTER_S = 1.0
# The feed uses a client's read that is this recent.
SHARE_READ_FOR_S = 0.06
SITE_TIMEOUT_S = 3.0
MAX_PAGE_S = 9.0
MAX_SITES_IN_AN_ERROR = 10
# For rows of this site that turn out to have been deleted since the index heard from it.
SPARE_ROWS = 3

MixedPage = Page[Server | Rendered]


def _named(page: MixedPage) -> int:
    return len(page.freshness.unavailable_sites)


class SiteListing:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._rpc, self._topology, self._tokens = homes.rpc, homes.topology, tokens
        self._clock, self._counts = homes.runtime.clock, homes.runtime.counts
        self._number = homes.topology.group(homes.site).number
        self._codec = Codec()
        self._mirror = Mirror(homes, self._number)
        self._homes, self._own_changes = homes, OwnChanges(homes, self._number)
        self._searcher = Searcher(homes.runtime, self._mirror.index)
        self._publisher = Publisher(homes.rpc, self._mirror.index, self._codec)
        self._indexes = Indexes(homes.rpc)
        self._forwarded = Forwarded(self._clock)
        self._beat_at = self._clock.monotonic()
        # Bit n is set for each live site n.
        self._sites = sum(1 << site.number for site in homes.topology.sites())
        homes.topology.watch(self._note_site)
        homes.rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(homes.topology))
        homes.rpc.serve(SITE_PAGE, self._serve_site_page, any_node)
        homes.runtime.spawn(self._feed(), "feed the listing index")

    async def page(self, caller: Caller, query: ListQuery) -> Page[Server]:
        return cast(Page[Server], await self.page_to_show(caller, query, Showing()))

    async def page_to_show(self, caller: Caller, query: ListQuery, showing: Showing) -> MixedPage:
        """With a style, any of the servers may come rendered in it."""
        require_reader(caller, query.project_id)
        filters = check_query(query)
        try:
            async with asyncio.timeout(MAX_PAGE_S):
                page = await self._page(caller, query, filters, showing)
        except TimeoutError:
            raise Unavailable("No listing index answered in time. Try again.") from None
        if names := page.freshness.unavailable_sites:
            self._counts["listing_partial_pages"] += 1
            if query.complete:
                more = len(names) - MAX_SITES_IN_AN_ERROR
                listed = ", ".join(names[:MAX_SITES_IN_AN_ERROR]) + f" and {more} more" * (more > 0)
                raise Unavailable(
                    f"Cannot list every server, as nothing recent is known of {listed}. "
                    "Try again later, or leave out complete=true to see what is known."
                )
        return page

    async def last_known(self, caller: Caller, server_id: str) -> Listed | None:
        """A server whose home is out of reach. None does not mean that it does not exist."""
        if site_number_of(server_id) is None:
            return None
        query = ListQuery(project_id=None if caller.is_admin else caller.project_id)
        notes = [
            n for n in self._forwarded.of_project(query.project_id) if n.server_id == server_id
        ]
        asked = await self._indexes.ask(LOOK_UP, LookUp(caller.token, server_id), FOR_A_PAGE)
        indexed, dating, notes = self._read_answer(asked, notes)
        servers = merge.overlay(
            indexed.servers, notes, dating.revisions, query, Filters(query), None
        )
        if not servers:
            return None
        return Listed(cast(Server, servers[0]), *dating.age_of(notes, NO_SITE, server_id))

    async def summaries(self, caller: Caller) -> list[SiteSummary]:
        """Each site's age and size at the nearest index. A cut site knows only its own."""
        caller.require("admin")
        asked_at = self._clock.monotonic()
        known = {s.site: s for s in await self._indexes.ask_any(SUMMARIES, caller.token) or ()}
        is_fresh = await self._refresh()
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
        self._note(server.id, server.project_id, server)

    def note_gone(self, server_id: str, project_id: str) -> None:
        """Another site told a member of this project that the server does not exist."""
        self._note(server_id, project_id, None)

    def _note(self, server_id: str, project_id: str, server: Server | None) -> None:
        site = site_number_of(server_id)
        if site is not None and site != self._number:
            self._forwarded.add(server_id, site, project_id, server)

    def _note_site(self, group: Group) -> None:
        if group.kind == "site":
            bit = 1 << group.number
            self._sites = self._sites & ~bit if group.retired else self._sites | bit

    async def _page(
        self, caller: Caller, query: ListQuery, filters: Filters, showing: Showing
    ) -> MixedPage:
        after = await self._position(caller, query)
        if query.project_id is None or not order.is_by_id(query.sort):
            showing = showing._replace(style="")  # Merging these takes more than a row's id.
        from_index = partial(self._from_index, caller, query, filters, after, showing)
        if query.site is None:
            is_patched = query.project_id is not None and self._own_changes.is_worth_trying()
            page = await from_index(self._sites, self._number, is_patched)
            sites = self._sites
        else:
            site = self._topology.find(query.site)
            if site is None or site.kind != "site" or site.retired:
                return Page([], Freshness(), None)
            page = await self._from_site(caller, query, filters, after, site)
            sites = 1 << site.number
        # The site that should have answered for itself cannot, so the index stands in for it.
        page = page or await from_index(sites, NO_SITE)
        if page is None:
            raise Unavailable(
                f"Cannot list servers: neither {query.site or self._rpc.site} nor a listing index "
                "answers. Try again later, or at another site."
            )
        return page

    async def _position(self, caller: Caller, query: ListQuery) -> bytes | None:
        if query.marker is None:
            return None
        position = order.parse_marker(query.marker, query.sort)
        if position is not None:
            return position
        is_here = site_number_of(query.marker) == self._number and await self._refresh()
        if is_here and (row := self._mirror.index.get(rows.id_bytes(query.marker))):
            server = rows.unpack(row)
            if caller.has("reader", server.project_id):
                return order.position_of(server, query.sort)
        if known := await self.last_known(caller, query.marker):
            return order.position_of(known.server, query.sort)
        raise Invalid(
            f"The marker {query.marker} is not a server that this endpoint can find. In a listing "
            f"sorted by {query.sort}, use the link to the next page, which survives a deletion."
        )

    async def _from_site(
        self, caller: Caller, query: ListQuery, filters: Filters, after: bytes | None, site: Group
    ) -> MixedPage | None:
        if site.number == self._number:
            found = await self._search_here(query, filters, after)
            if found is None:
                return None
            listed, is_all = list(map(rows.unpack, found.rows)), found.is_all
        else:
            request = PageRequest(caller.token, query, after, query.limit, NO_SITE, [])
            try:
                reply = await self._rpc.call_group(site.name, SITE_PAGE, request, SITE_TIMEOUT_S, 1)
            except NO_ANSWER:
                return None
            listed, is_all = self._codec.unpack_servers(reply.servers), reply.is_all
        own: list[Server | Rendered] = [
            server
            for server in listed
            if site_number_of(server.id) == site.number
            and query.project_id in (None, server.project_id)
        ]
        servers, next_marker = merge.cut_page(own, [Batch(list(own), is_all)], query)
        return Page(servers, Freshness(), next_marker)

    async def _from_index(
        self,
        caller: Caller,
        query: ListQuery,
        filters: Filters,
        after: bytes | None,
        showing: Showing,
        sites: int,
        exact_site: int,
        is_patched: bool = False,
        first_asked_at: float | None = None,
    ) -> MixedPage | None:
        """A page of `sites`. None if `exact_site`, which is this one, or all of them are silent.

        The exact site's rows are the index's with the latest changes patched in, or the mirror's.
        """

        began_at = self._clock.monotonic() if first_asked_at is None else first_asked_at

        def ask_again(is_patched: bool = False) -> Awaitable[MixedPage | None]:
            self._counts["listing_pages_asked_twice"] += 1
            return self._from_index(
                caller, query, filters, after, showing, sites, exact_site, is_patched, began_at
            )

        notes = [n for n in self._forwarded.of_project(query.project_id) if sites >> n.site & 1]
        about = sorted({self._number, *(note.site for note in notes)})
        if sites.bit_count() == 1 and exact_site == NO_SITE:
            about = [sites.bit_length() - 1]
        sites &= ~(1 << exact_site)
        # A note can take a row out of the page, so the index is asked for one more for each.
        count, without_site = query.limit + len(notes), exact_site
        if is_patched:
            count, without_site = count + SPARE_ROWS, NO_SITE
        request = PageRequest(caller.token, query, after, count, without_site, about, *showing)
        is_quick = filters.is_quick and query.project_id and order.is_by_id(query.sort)
        patience = FOR_A_PAGE if is_quick else FOR_A_SEARCH
        asked = await self._indexes.ask(PAGE, request, patience) if sites else None
        answered_at = self._clock.monotonic()
        if asked and asked.answer.is_outdated:
            raise Unavailable(
                f"Cannot list servers: {asked.answer.index} is catching up with the other listing "
                "indexes, and would leave some out. Try again shortly, or at another site."
            )
        if asked is None and exact_site == NO_SITE:
            return None
        indexed, dating, notes = self._read_answer(asked, notes)
        if sites >> self._number & 1:
            # A client counts on seeing at its own site what it just did there. Without a quorum
            # that cannot be promised, so the site is named, and this replica adds what it can.
            dating.doubted_site = self._number
            notes += await self._applied_after(dating.revisions.get(self._number), query)
        servers = merge.overlay(indexed.servers, notes, dating.revisions, query, filters, after)
        sources = [indexed]
        if is_patched and asked:
            try:
                await sync(self._homes, SYNC_TIMEOUT_S, began_at)
            except Unavailable:
                return None
            own = self._own_changes.since(dating, query.project_id or "")
            servers = merge.overlay(servers, own or [], dating.revisions, query, filters, after)
            if own is None:
                return await ask_again()
        elif exact_site != NO_SITE:
            found = await self._search_here(query, filters, after, began_at)
            if found is None:
                return None
            sources.append(merge.unpack_within(found, indexed, query))
            servers += sources[-1].servers
        servers, next_marker = merge.cut_page(servers, sources, query)
        if is_patched and asked and next_marker and len(servers) < query.limit:
            return await ask_again()
        age_of = partial(dating.age_of, notes, exact_site)

        def page_at(now: float) -> MixedPage:
            dating.move_to(now)
            return Page(servers, dating.freshness(sites, self._topology), next_marker, age_of)

        now = self._clock.monotonic()
        has_waited = first_asked_at is None and now - answered_at > AGED_AFTER_S
        if has_waited and _named(page_at(answered_at)) < _named(page_at(now)):
            fresher = None
            with suppress(Unavailable):
                fresher = await ask_again(is_patched)
            return min(filter(None, (fresher, page_at(self._clock.monotonic()))), key=_named)
        return page_at(now)

    async def _applied_after(self, revision: int | None, query: ListQuery) -> list[Note]:
        if revision is None:
            return []
        await self._mirror.catch_up()
        now = self._clock.monotonic()
        return [
            Note(server.id, self._number, server.project_id, server, now)
            for server in map(rows.unpack, self._mirror.copy.since(revision).rows)
            if query.project_id in (None, server.project_id)
        ]

    def _read_answer(
        self, asked: Asked | None, notes: list[Note]
    ) -> tuple[Batch, Dating, list[Note]]:
        """The index's rows, their ages, and those of the notes that it has not overtaken."""
        now = self._clock.monotonic()
        if asked is None:
            return Batch([], True), Dating(NO_AGES, now, now), notes
        dating, standing = Dating(asked.answer.ages, asked.asked_at, now), []
        for note in notes:
            if dating.has_passed(note):
                self._forwarded.drop(note)
            else:
                standing.append(note)
        answer, codec = asked.answer, self._codec
        unpack = codec.unpack_rendered if answer.is_rendered else codec.unpack_servers
        return Batch(unpack(answer.servers), answer.is_all), dating, standing

    async def _refresh(self, since: float = math.inf) -> bool:
        try:
            await self._mirror.refresh(SYNC_TIMEOUT_S, since)
        except Unavailable:
            return False
        return True

    async def _search_here(
        self, query: ListQuery, filters: Filters, after: bytes | None, since: float = math.inf
    ) -> Found | None:
        """This site's linearizable rows, or None if it has no quorum."""
        if not await self._refresh(since):
            return None
        search = await self._searcher.prepare(query, filters)
        return await search.run(after, query.limit)

    async def _serve_site_page(self, _peer: Identity, request: PageRequest) -> SitePage:
        query = request.query
        require_reader(await self._tokens.authenticate(request.token), query.project_id)
        found = await self._search_here(query, check_query(query), request.after)
        if found is None:
            raise Elsewhere(f"{self._rpc.name} cannot reach a majority of its site.")
        return SitePage(self._codec.pack_servers(found.rows), found.is_all)

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        if request.push_in_s is not None and math.isfinite(request.push_in_s):
            self._beat_at = self._clock.monotonic() + request.push_in_s
        return self._publisher.subscribe(peer, request)

    async def _feed(self) -> None:
        """Any replica can feed the index, as its watermark is a linearizable read's."""
        while True:
            await self._publisher.has_subscribers.wait()
            is_fresh = False
            with suppress(Overloaded):
                is_fresh = await self._refresh(since=self._clock.monotonic() - SHARE_READ_FOR_S)
            self._publisher.publish([self._mirror.copy] if is_fresh else [])
            await asyncio.sleep(rounds.until_next(self._beat_at, self._clock.monotonic()))
