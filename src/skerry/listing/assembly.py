"""A page made from an index's answer and from what this node knows better.

This site's own rows are read last, after every wait for an index, so that their age of 0 is true.
"""

from contextlib import suppress
from functools import partial
from typing import NamedTuple, cast

from skerry.directory import Caller
from skerry.listing import merge, rows
from skerry.listing.archive import UNKNOWN_AGE_S
from skerry.listing.asking import FOR_A_PAGE, FOR_A_SEARCH, Indexes
from skerry.listing.filters import Filters
from skerry.listing.forwarded import Forwarded, Note
from skerry.listing.kept import KeptRows
from skerry.listing.merge import Answered, CurrentAges, SortedServers
from skerry.listing.mirror import Mirror
from skerry.listing.own_changes import OwnChanges, sync
from skerry.listing.protocol import LOOK_UP, NO_AGES, Codec, LookUp, PageRequest
from skerry.listing.query import AS_STORED, Listed, ListQuery, Rendered, Showing
from skerry.listing.reuse import Reuse
from skerry.listing.routes import may_have_servers
from skerry.listing.search import NO_SITE, Found
from skerry.mapper import Homes
from skerry.mapper.ages import AgedPage
from skerry.models.servers import Server
from skerry.net.topology import Group
from skerry.runtime.errors import Unavailable

# A page is fetched again if waiting this long for its own site has put others past the bound.
AGED_AFTER_S = 1.0
# For rows of this site that turn out to have been deleted since the index heard from it.
SPARE_ROWS = 3

MixedPage = AgedPage[Server | Rendered]


class Wanted(NamedTuple):
    caller: Caller
    query: ListQuery
    filters: Filters
    after: bytes | None
    showing: Showing


class _Fetched(NamedTuple):
    """An index's rows, their ages, and those of the notes that it has not overtaken."""

    indexed: SortedServers
    current_ages: CurrentAges
    notes: list[Note]
    answered_at: float
    is_answered: bool
    is_outdated: bool = False
    has_own_rows: bool = False

    def servers(self, wanted: Wanted, own: list[Note]) -> list[Server | Rendered]:
        notes, revisions = self.notes + own, self.current_ages.revisions
        return merge.overlay(
            self.indexed.servers, notes, revisions, wanted.query, wanted.filters, wanted.after
        )


class Assembly:
    def __init__(
        self, homes: Homes, mirror: Mirror, indexes: Indexes, forwarded: Forwarded, codec: Codec
    ) -> None:
        self._homes, self._clock, self._number = homes, homes.runtime.clock, mirror.copy.number
        self._mirror, self._indexes, self._forwarded = mirror, indexes, forwarded
        self._codec, self._own_changes = codec, OwnChanges(homes, self._number)
        self._kept = KeptRows(homes, indexes, codec)
        self.reuse = Reuse(homes.runtime, indexes, codec)
        self._retired = {group.number for group in homes.topology.groups() if group.retired}
        homes.topology.watch(self._note_retired)

    async def with_own_rows(self, wanted: Wanted, sites: int) -> MixedPage | None:
        """A page of the sites whose bits are set, with this one exact. None if it has no quorum."""
        began_at, others = self._clock.monotonic(), sites & ~(1 << self._number)
        # A busy site's rows change too fast to patch, and an answer without them lasts longer.
        may_patch = not self.reuse.is_busy and self._own_changes.is_worth_trying()
        may_patch &= wanted.query.project_id is not None
        fetch = partial(self._fetch, wanted, others, self._number)
        first = await (fetch(NO_SITE, SPARE_ROWS) if may_patch else fetch(self._number))
        try:
            await sync(self._homes, began_at)
        except Unavailable:
            return None
        has_aged = self._has_aged(first, others)
        if not has_aged:
            if not (may_patch and first.is_answered):
                return await self._with_mirror(wanted, first, others, began_at)
            if page := self._patched(wanted, first, others):
                return page
        self._homes.runtime.counts["listing_pages_asked_twice"] += 1
        if not has_aged:
            return await self._with_mirror(wanted, await fetch(self._number), others, began_at)
        answers = [first]
        with suppress(Unavailable):
            answers.insert(0, await fetch(self._number))
        best = min(answers, key=lambda each: self._named(each, others, self._clock.monotonic()))
        return await self._with_mirror(wanted, best, others, began_at)

    async def from_index_alone(self, wanted: Wanted, sites: int) -> MixedPage | None:
        """For when a site cannot answer for itself. None if no index answers either."""
        about = sites.bit_length() - 1 if sites.bit_count() == 1 else self._number
        fetched = await self._fetch(wanted, sites, about, NO_SITE)
        if not fetched.is_answered:
            return None
        if sites >> self._number & 1:
            # A client counts on seeing at its own site what it just did there. Without a quorum
            # that cannot be promised, so the site is named, and this replica adds what it can.
            fetched.current_ages.doubted_site = self._number
            revision = fetched.current_ages.revisions.get(self._number)
            fetched.notes.extend(await self._applied_after(revision, wanted.query))
        servers = fetched.servers(wanted, [])
        return self._page(wanted, fetched, servers, [fetched.indexed], sites, NO_SITE)

    def own_rows(self, found: Found, wanted: Wanted) -> SortedServers:
        if self.reuse.is_busy and wanted.showing.style:
            return SortedServers(
                self.reuse.render(found.rows, wanted.showing, wanted.query), found.is_all
            )
        return SortedServers(rows.split_bodies(rows.join_bodies(found.rows)), found.is_all)

    async def look_up(self, caller: Caller, server_id: str) -> Listed | None:
        query = ListQuery(project_id=None if caller.is_admin else caller.project_id)
        notes = [
            n for n in self._forwarded.of_project(query.project_id) if n.server_id == server_id
        ]
        asked = await self._indexes.ask(LOOK_UP, LookUp(caller.token, server_id), FOR_A_PAGE)
        fetched = self._read(merge.read_answer(asked, self._codec), notes)
        wanted = Wanted(caller, query, Filters(query), None, AS_STORED)
        if asked is None:
            fetched = await self._recall(wanted, fetched)
        servers = [server for server in fetched.servers(wanted, []) if server.id == server_id]
        if not servers:
            return None
        age = fetched.current_ages.age_of(fetched.notes, NO_SITE, server_id)
        return Listed(cast(Server, servers[0]), *age)

    async def _fetch(
        self, wanted: Wanted, sites: int, about_site: int, without_site: int, spare_rows: int = 0
    ) -> _Fetched:
        caller, query, filters, after, showing = wanted
        notes = [n for n in self._forwarded.of_project(query.project_id) if sites >> n.site & 1]
        about = sorted({about_site, *(note.site for note in notes)})
        # A note can take a row out of the page, so the index is asked for one more for each.
        count = query.limit + len(notes) + spare_rows
        shown = showing.style, showing.wants_row_ages
        request = PageRequest(caller.token, query, after, count, without_site, about, *shown)
        is_quick = filters.is_quick and query.project_id and query.is_by_id
        patience = FOR_A_PAGE if is_quick else FOR_A_SEARCH
        asked = await self.reuse.ask(request, patience) if sites else None
        if asked and asked.answer.is_outdated:
            raise Unavailable(
                f"Cannot list servers: {asked.answer.index} is catching up with the other listing "
                "indexes, and would leave some out. Try again shortly, or at another site."
            )
        fetched, others = self._read(asked, notes), sites & ~(1 << self._number)
        if others and not others & fetched.current_ages.held:
            fetched = await self._recall(wanted, fetched)
        return fetched if without_site == self._number else fetched._replace(has_own_rows=True)

    async def _recall(self, wanted: Wanted, nothing: _Fetched) -> _Fetched:
        """What this node has kept, in place of an index that knows any of the other sites."""
        kept = await self._kept.of_project(wanted.query.project_id)
        if kept is None:
            return nothing
        is_outdated, ages, asked_at = not kept.is_current, kept.ages, kept.asked_at
        current_ages = CurrentAges(ages, asked_at, nothing.answered_at)
        found = await self._kept.search(kept, wanted.query, wanted.filters, wanted.after)
        notes = [note for note in nothing.notes if not current_ages.is_newer_than(note)]
        # Kept rows have no revision to rank a note by, so they are dated as the oldest note may be.
        current_ages = CurrentAges(ages, asked_at - merge.LONGEST_CALL_S, nothing.answered_at)
        return _Fetched(
            SortedServers(found, True), current_ages, notes, nothing.answered_at, False, is_outdated
        )

    def _read(self, asked: Answered | None, notes: list[Note]) -> _Fetched:
        now = self._clock.monotonic()
        if asked is None:
            return _Fetched(
                SortedServers([], True), CurrentAges(NO_AGES, now, now), notes, now, False
            )
        current_ages, standing = CurrentAges(asked.answer.ages, asked.asked_at, now), []
        for note in notes:
            if current_ages.has_passed(note):
                self._forwarded.drop(note)
            else:
                standing.append(note)
        return _Fetched(asked.batch, current_ages, standing, now, True)

    def _patched(self, wanted: Wanted, fetched: _Fetched, others: int) -> MixedPage | None:
        """With this site's latest changes. None if they are unknown, or leave the page short."""
        own = self._own_changes.since(fetched.current_ages, wanted.query.project_id or "")
        if own is None:
            return None
        servers = fetched.servers(wanted, own)
        page = self._page(wanted, fetched, servers, [fetched.indexed], others, self._number)
        return None if page.cursor and len(page.rows) < wanted.query.limit else page

    async def _with_mirror(
        self, wanted: Wanted, fetched: _Fetched, others: int, since: float
    ) -> MixedPage | None:
        found = await self._mirror.search(wanted.query, wanted.filters, wanted.after, since)
        if found is None:
            return None
        own = self.own_rows(merge.before_end(found, fetched.indexed, wanted.query), wanted)
        servers = fetched.servers(wanted, [])
        if fetched.has_own_rows:
            servers = [server for server in servers if merge.site_in(server.id) != self._number]
        servers += own.servers
        return self._page(wanted, fetched, servers, [fetched.indexed, own], others, self._number)

    def _page(
        self,
        wanted: Wanted,
        fetched: _Fetched,
        servers: list[Server | Rendered],
        sources: list[SortedServers],
        dated_sites: int,
        exact_site: int,
    ) -> MixedPage:
        servers, next_marker = merge.cut_page(servers, sources, wanted.query)
        current_ages = fetched.current_ages
        if self._retired:
            # The index may not know yet of a retirement, and the page states no age for that site.
            servers = [
                server for server in servers if merge.site_in(server.id) not in self._retired
            ]
        current_ages.move_to(self._clock.monotonic())
        freshness = current_ages.freshness(dated_sites, self._homes.topology)
        age_of = partial(current_ages.age_of, fetched.notes, exact_site)
        named = map(self._homes.topology.group, freshness.unavailable_sites)
        # Rows from an index's disk may lack the last minutes before it stopped.
        is_blind = fetched.is_outdated or any(
            current_ages.site_age_ms(site.number) >= UNKNOWN_AGE_S * 1000 and may_have_servers(site)
            for site in named
        )
        return AgedPage(servers, freshness, next_marker, age_of, is_blind)

    def _note_retired(self, group: Group) -> None:
        if group.retired:
            self._retired.add(group.number)

    def _has_aged(self, fetched: _Fetched, sites: int) -> bool:
        then, now = fetched.answered_at, self._clock.monotonic()
        named = partial(self._named, fetched, sites)
        return now - then > AGED_AFTER_S and named(then) < named(now)

    def _named(self, fetched: _Fetched, sites: int, at: float) -> int:
        fetched.current_ages.move_to(at)
        return len(fetched.current_ages.freshness(sites, self._homes.topology).unavailable_sites)

    async def _applied_after(self, revision: int | None, query: ListQuery) -> list[Note]:
        if revision is None:
            return []
        await self._mirror.catch_up()
        now = self._clock.monotonic()
        return [
            Note(server.id, self._number, server.project_id, server, server.revision, now)
            for server in map(rows.unpack, self._mirror.copy.since(revision).rows)
            if query.project_id in (None, server.project_id)
        ]
