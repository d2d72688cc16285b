"""Listings at a site's node: which source answers a query, and what stands in if that cannot."""

import asyncio
from collections.abc import AsyncIterator, Callable, Container, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from operator import attrgetter
from typing import cast

from msgspec.structs import replace

from skerry.directory import Caller
from skerry.directory.placement import home_of
from skerry.identity import Tokens
from skerry.listing.access import check_query, require_reader
from skerry.listing.copies import use
from skerry.listing.copies.filters import Filters
from skerry.listing.copies.search import Sought
from skerry.listing.endpoint.asking import Indexes
from skerry.listing.endpoint.forwarded import ANY_PROJECT, LAST_REVISION, Forwarded
from skerry.listing.endpoint.markers import Markers, Start, after_moved_marker, with_end
from skerry.listing.endpoint.merge import (
    UNKNOWN_AGE_S,
    FellSilent,
    MixedPage,
    after_empty,
    of_parts,
    site_in,
)
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.endpoint.plans import Route, plan_of, route_of
from skerry.listing.endpoint.sources import Sources, Wanted
from skerry.listing.protocol import (
    ROOMY,
    SITE_PAGE,
    SUMMARIES,
    Codec,
    PageRequest,
    SitePage,
    first_that_fit,
)
from skerry.listing.query import AS_STORED, MAX_PAGE_ROWS, Listed, ListQuery, Showing, SiteSummary
from skerry.listing.rounds import ROUND_S
from skerry.listing.streams.feed import Feed
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import Homes, Reader
from skerry.mapper.ages import BOUND_MS, AgedPage, Freshness, at_most_ms, some_of
from skerry.mapper.fleet import FleetReader, Source
from skerry.mapper.plan import Plan
from skerry.models.servers import Server, Shape, site_number_of
from skerry.models.size import Size
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.runtime import Clock
from skerry.runtime.disk import Disk
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Elsewhere, SkerryError, Unavailable


@asynccontextmanager
async def _in_time(clock: Clock) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(time_left(clock)):
            yield
    except TimeoutError:
        raise Unavailable("No listing index answered in time. Try again.") from None


def _summed(parts: Sequence[list[SiteSummary] | None]) -> dict[str, SiteSummary]:
    """Of the sites that every part has, each as old as it is at any."""
    found = [{s.site: s for s in part or () if s.age_ms is not None} for part in parts]
    summed = {}
    for site in set(found[0]).intersection(*found):
        oldest = max((part[site] for part in found), key=attrgetter("age_ms"))
        summed[site] = replace(oldest, servers=sum(part[site].servers for part in found))
    return summed


_FOUND_NONE = "what was not found here may exist there. Try again later, or name a zone."


class SiteListing:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        disk: Disk | None = None,
        lacks_servers: Callable[[Reader], bool] = lambda _: False,
    ) -> None:
        """`lacks_servers` holds while a restored site waits for its hosts to bring some back."""
        self._lacks_servers: Callable[[], bool] = lambda: lacks_servers(homes.local)
        self._rpc, self._topology, self._tokens = homes.rpc, homes.topology, tokens
        self._clock, self._counts = homes.runtime.clock, homes.runtime.counts
        self._own = homes.topology.group(homes.site)
        self._number, self._replica = self._own.number, homes.replica
        self._codec = Codec()
        self._mirror = mirror = Mirror(homes, self._number)
        self._publisher = Publisher(homes.rpc, mirror.index, self._codec, mirror.catch_up)
        self._indexes = Indexes(homes.rpc, self._codec)
        self.forwarded = Forwarded(self._clock)
        self._sources = Sources(
            homes, self._mirror, self._indexes, self.forwarded, self._codec, disk
        )
        self.fleet_time = self._sources.fleet_time
        self._markers = Markers(homes, tokens, self._mirror, self._sources.look_up)
        homes.rpc.serve(SITE_PAGE, self._serve_site_page, any_node)
        if not homes.is_worker:
            Feed(homes, self._mirror, self._publisher, self._lacks_servers)

    def fleet(
        self, caller: Caller, complete: bool = False, showing: Showing = AS_STORED
    ) -> FleetReader:
        """With a style, any of the servers may come as a Rendered."""
        everything = ListQuery(project_id=None, complete=complete)
        read = partial(self.page, caller, showing=showing)
        return FleetReader(
            self._rpc.runtime, Source(everything, read, self._plan), caller.project_id
        )

    async def page(
        self, caller: Caller, query: ListQuery, showing: Showing = AS_STORED
    ) -> MixedPage:
        require_reader(caller, query.project_id)
        filters = self._check(query)
        self._sources.reuse.count_page()
        async with _in_time(self._clock):
            start = await self._markers.start(caller, query)
            # The last host may be heard after the rows were read.
            began_at, lacked_servers = self._clock.monotonic(), self._lacks_servers()
            page = await self._page_with_own_writes(caller, query, start, filters, showing)
            is_safe = self._is_kept(query, page) or showing.wants_row_ages or query.is_by_change
            if not is_safe and await self._awaits_quorum(began_at) and page.freshness.age_ms:
                page = await self._page_with_own_writes(caller, query, start, filters, showing)
            if (lacked_servers or self._lacks_servers()) and query.site in (None, self._rpc.site):
                page = self._of_restored_site(page, query, showing)
            if names := page.freshness.unavailable_sites:
                self._counts["listing_partial_pages"] += 1
                if why := await self._why_refused(caller, page, query, filters, showing):
                    message = f"Nothing recent is known of {some_of(names)}, so {why}"
                    raise Unavailable(message, empty_without=names if why == _FOUND_NONE else ())
        return with_end(page, query)

    async def unavailable_sites(self, caller: Caller) -> tuple[str, ...]:
        """Those that a listing from here would name."""
        query = ListQuery(project_id=caller.project_id, limit=1)
        async with _in_time(self._clock):
            page = await self._page(caller, query, Start(), check_query(query), AS_STORED)
        return page.freshness.unavailable_sites

    async def last_known_use(
        self, caller: Caller, project_id: str, but: Container[str]
    ) -> tuple[dict[str, tuple[Size, int]], Freshness]:
        """What the project's listed servers take at each of the other sites, and its age."""
        require_reader(caller, project_id)
        names = {site.number: site.name for site in self._topology.sites() if site.name not in but}
        async with _in_time(self._clock):
            page = await self._sources.use(caller, project_id, sum(1 << n for n in names))
        if page.is_blind:
            raise Unavailable("This site does not know what it was when contact ended, either.")
        found: dict[str, tuple[Size, int]] = {}
        for row in page.rows:
            used = found.get(site := names[site_in(row.id)], (Size(), 0))[0]
            found[site] = used + use.size_of(row), page.age_of(row.id)[0]
        return found, page.freshness

    async def last_known_total(
        self, caller: Caller, project_id: str
    ) -> tuple[Size, int, Freshness] | None:
        """What its servers took at all other sites together just before a cut, and how long ago."""
        require_reader(caller, project_id)
        if (found := await self._sources.kept.totals.elsewhere(project_id)) is None:
            return None
        (used, copy), query = found, ListQuery(project_id=project_id)
        others = self._sources.every_site & ~(1 << self._number)
        wanted = Wanted(caller, Sought(query, Filters(query), None, 1), AS_STORED, others)
        page, now = self._sources.merge(wanted, [copy], []), self._clock.monotonic()
        counted = (
            s.number for s in self._topology.sites() if (copy.sites & others) >> s.number & 1
        )
        age_ms = max((copy.age_ms(number, now) for number in counted), default=0)
        return None if page.is_blind else (used, age_ms, page.freshness)

    async def last_known(self, caller: Caller, server_id: str) -> Listed | None:
        """A server whose home is out of reach. None does not mean that it does not exist."""
        if site_number_of(server_id) is None:
            return None
        return await self._sources.look_up(caller, server_id, with_deleted=False)

    async def summaries(self, caller: Caller) -> list[SiteSummary]:
        """Each site's age and size at the nearest index. A cut site knows only its own."""
        caller.require("admin")
        asked_at = self._clock.monotonic()
        ask = partial(self._indexes.ask_any, SUMMARIES, caller.token)
        known = _summed(await asyncio.gather(*map(ask, self._topology.index_parts())))
        is_fresh, (hosts, _) = await self._mirror.refresh(), await self._mirror.read_hosts()
        elapsed_ms = at_most_ms(self._clock.monotonic() - asked_at)
        summaries = []
        for site in self._topology.sites():
            summary = known.get(site.name) or SiteSummary(site.name, None, 0)
            if site.number == self._number and is_fresh:
                summary = SiteSummary(site.name, 0, self._mirror.copy.count, hosts)
            elif summary.age_ms is not None:
                summary = replace(summary, age_ms=summary.age_ms + elapsed_ms)
            summaries.append(summary)
        return summaries

    async def sites_with_room(self, shape: Shape) -> int:
        """Bit n is set if site n had room for that a few seconds ago. Others may have some too."""
        with suppress(SkerryError):
            found = await self._indexes.ask_any(ROOMY, shape, self._topology.index_parts()[0])
            return int.from_bytes(found or b"")
        return 0

    def note_write(self, server: Server) -> None:
        """Another site returned this server to this endpoint. It may be DELETED."""
        self._note(server.id, server.project_id, server, server.revision)

    def note_read(self, server: Server) -> None:
        site = site_number_of(server.id)
        if site is not None and site != self._number:
            self.forwarded.add_read(server, site)

    def note_launch(self, project_id: str, ids: Sequence[str], servers: Iterable[Server]) -> None:
        """The answer to a repeated key may lack some of its servers."""
        if site_number_of(ids[0]) != self._number:
            for server in (given := list(servers)):
                self.note_write(server)
            if len(given) < len(ids):
                self.forwarded.add_lost(project_id)

    def note_gone(self, caller: Caller, server_id: str, revision: int | None) -> None:
        """Another site told this caller that the server does not exist."""
        revision = LAST_REVISION if revision is None else revision
        self._note(server_id, caller.project_id, None, revision)
        if caller.is_admin:
            self._note(server_id, ANY_PROJECT, None, revision)

    def _note(self, server_id: str, project_id: str, server: Server | None, revision: int) -> None:
        site = site_number_of(server_id)
        if site is not None and site != self._number:
            self.forwarded.add(server_id, site, project_id, server, revision)
            if server and server.status != "DELETED":
                self._sources.kept.note_shown(project_id, [server])

    async def _page_with_own_writes(
        self, caller: Caller, query: ListQuery, start: Start, filters: Filters, showing: Showing
    ) -> MixedPage:
        """It waits for the index to have those that there was no room to remember."""
        lost_at = self.forwarded.lost_at(query.project_id)
        while True:
            with suppress(FellSilent):
                page = await self._page_with_rows(caller, query, start, filters, showing)
                age_ms = page.freshness.age_ms
                if age_ms <= BOUND_MS and page.freshness.dated_at - age_ms / 1000 >= lost_at:
                    return page
            await asyncio.sleep(ROUND_S)

    async def _page_with_rows(
        self, caller: Caller, query: ListQuery, start: Start, filters: Filters, showing: Showing
    ) -> MixedPage:
        """Stock clients stop at an empty page, and later changes can take every row off one."""
        page = await self._page(caller, query, start, filters, showing)
        while page.cursor and not page.rows:
            start = Start(query.position_at(page.cursor))
            onward = replace(query, marker=page.cursor)
            later = await self._page(caller, onward, start, filters, showing)
            page = after_empty(page, later)
        return page

    async def _page(
        self, caller: Caller, query: ListQuery, start: Start, filters: Filters, showing: Showing
    ) -> MixedPage:
        sources, since, (sites, home) = self._sources, None, self._route(query)
        if not sites and query.site:
            # It may have opened since this site last heard from the directory.
            await self._tokens.copy.catch_up(home_of(self._topology, query.site))
            sites, home = self._route(query)
        if query.updated_at__gte is not None:
            since = self._clock.monotonic() - self._clock.wall() + query.updated_at__gte / 1000
        if not sites:
            if since is not None:
                sources.refuse_if_retired(query, since)
            return AgedPage([], Freshness(0, dated_at=self._clock.monotonic()), None)
        if query.project_id is None or query.is_search or not query.is_by_id:
            showing = showing._replace(style="")  # These need more of a row than its id.
        # The row of a marker that has moved may come again, and must not be what fills the page.
        has_moved = start.latest is not None
        asked = replace(query, limit=min(query.limit + 1, MAX_PAGE_ROWS)) if has_moved else query
        sought = Sought(asked, filters, start.after, asked.limit)
        parts, page = sources.parts_for(query), None
        wanted = [Wanted(caller, sought, showing, sites, since, part) for part in parts]
        is_own = home is not None and home.number == self._number
        if home and not is_own:
            page = await sources.from_site(wanted[0], home)
        elif sites == 1 << self._number and since is None and is_own:
            page, is_own = await sources.with_own_rows(wanted[0]), False
        page = page or await self._from_parts(wanted, is_own)
        return after_moved_marker(page, query, start) if has_moved else page

    async def _from_parts(self, wanted: list[Wanted], with_own_rows: bool) -> MixedPage:
        """Each part of the index keeps every promise for its own projects."""
        if len(wanted) == 1:
            return await self._from_part(wanted[0], with_own_rows)
        pages = await asyncio.gather(*(self._from_part(each, with_own_rows) for each in wanted))
        return of_parts(wanted[0].sought.query, pages, self._topology, self._clock.monotonic())

    async def _from_part(self, wanted: Wanted, with_own_rows: bool) -> MixedPage:
        sources, query = self._sources, wanted.sought.query
        page = await sources.with_own_rows(wanted) if with_own_rows else None
        # Where the site that should have answered for itself cannot, the index stands in for it.
        page = page or await sources.from_index_alone(wanted)
        if page is None:
            raise Unavailable(
                f"Cannot list servers: neither {query.site or self._rpc.site} nor a listing index "
                "answers. Try again later, or at another site."
            )
        return page

    def _of_restored_site(self, page: MixedPage, query: ListQuery, showing: Showing) -> MixedPage:
        if query.updated_at__gte is not None:
            return page  # What the hosts bring back comes as changes.
        if not showing.wants_row_ages:
            raise Unavailable(
                f"{self._rpc.site} was restored, and has yet to hear which servers some of its "
                "hosts run. Start or fence those, or send freshness=true to get what is known."
            )

        def age_of(server_id: str) -> tuple[int, bool]:
            is_own = site_in(server_id) == self._number
            return (at_most_ms(UNKNOWN_AGE_S), True) if is_own else page.age_of(server_id)

        named = tuple(dict.fromkeys((*page.freshness.unavailable_sites, self._rpc.site)))
        freshness = replace(page.freshness, unavailable_sites=named)
        return replace(page, freshness=freshness, age_of=age_of)

    def _is_kept(self, query: ListQuery, page: MixedPage) -> bool:
        """Whether a cut would leave this site with the rows that the page has of sites in reach."""
        own, named = self._number, page.freshness.unavailable_sites
        far = (row for row in page.rows if site_in(row.id) != own)
        shown = (row for row in far if not (named and page.age_of(row.id)[1]))
        living = (r for r in shown if not (isinstance(r, Server) and r.status == "DELETED"))
        return self._sources.kept.note_shown(query.project_id, living)

    async def _awaits_quorum(self, since: float) -> bool:
        """Without one, the rest of this site would never learn of what this node has listed.

        False if it has had one since then, and so did not wait.
        """
        if self._replica.synced_from >= since:
            return False
        if await self._mirror.sync(since) is None:
            raise Unavailable(
                f"Cannot list other sites' servers: {self._rpc.name} reaches no majority of its "
                "site. Ask at another node or site, or send freshness=true."
            )
        return True

    def _check(self, query: ListQuery) -> Filters:
        """Every row that is searched for this site is of it, so none need be read to see that."""
        return check_query(replace(query, site=None) if query.site == self._rpc.site else query)

    def _route(self, query: ListQuery) -> Route:
        return route_of(query, self._topology, self._own, self._sources.every_site)

    def _plan(self, query: ListQuery) -> Plan:
        return plan_of(query, self._route(query), self._own)

    async def _why_refused(
        self, caller: Caller, page: MixedPage, query: ListQuery, filters: Filters, showing: Showing
    ) -> str | None:
        """Of a page that lacks some sites."""
        if query.complete:
            return "not every server can be listed. Try again later, or leave out complete=true."
        if query.updated_at__gte is not None:
            # A later poll of one zone may be answered by that site, which knows of no omission.
            return query.site and "some changes could be missed. Ask again with the same times."
        if page.is_blind and not showing.wants_row_ages:
            return (
                "this list could lack servers that are there. Name a zone that answers, as with "
                f"availability_zone={self._rpc.site}, or send freshness=true to get what is known."
            )
        if page.is_blind and not await self._finds_any(caller, page, query, filters):
            return _FOUND_NONE
        return None

    async def _finds_any(
        self, caller: Caller, page: MixedPage, query: ListQuery, filters: Filters
    ) -> bool:
        """Whether any page of the listing has what is sought, whichever of them was asked for."""
        if query.marker is not None and not query.is_search:
            return True
        marker, is_first = None, query.marker is None
        while not any(map(filters.is_sought, cast(list[Server], page.rows))):
            if is_first and (marker := page.cursor) is None:
                return False
            whole, is_first = replace(query, marker=marker, limit=MAX_PAGE_ROWS), True
            start = await self._markers.start(caller, whole)
            page = await self._page(caller, whole, start, filters, AS_STORED)
        return True

    async def _serve_site_page(self, _peer: Identity, request: PageRequest) -> SitePage:
        query = request.query
        require_reader(await self._tokens.authenticate(request.token), query.project_id)
        sought = Sought(query, self._check(query), request.after, query.limit)
        if not await self._mirror.refresh(query=query):
            raise Elsewhere(f"{self._rpc.name} cannot reach a majority of its site.")
        if self._lacks_servers():
            raise Unavailable(f"{self._rpc.site} was restored, and may lack some of its servers.")
        found = await self._mirror.search(sought)
        sent, packed = first_that_fit(found.rows, self._codec.pack_servers)
        return SitePage(packed, found.is_all and len(sent) == len(found.rows), self._clock.wall())
