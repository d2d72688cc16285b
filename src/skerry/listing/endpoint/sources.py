"""The copies from which a site's node makes a page, and the order in which it gets them.

This site's own rows are read last, after every wait for an index, so that their age of 0 is true.
"""

import asyncio
import math
import sys
from bisect import bisect_left
from collections.abc import Container, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from skerry.directory import Caller
from skerry.listing import deletions, rows
from skerry.listing.copies.filters import Filters
from skerry.listing.copies.search import Sought
from skerry.listing.copies.shelf import EVERY_PROJECT, NO_SITE
from skerry.listing.copies.views import position_of_row
from skerry.listing.endpoint.asking import (
    FOR_A_PAGE,
    FOR_A_SEARCH,
    NO_ANSWER,
    Answered,
    Indexes,
    Patience,
)
from skerry.listing.endpoint.forwarded import Forwarded, Note
from skerry.listing.endpoint.kept import Kept
from skerry.listing.endpoint.merge import Copy, FellSilent, MixedPage, exact_copy, merge, site_in
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.endpoint.own_changes import OwnChanges
from skerry.listing.endpoint.reuse import Reuse
from skerry.listing.endpoint.turns import TOO_MANY
from skerry.listing.parts import is_in, part_holding
from skerry.listing.polling.arrivals import Floors
from skerry.listing.polling.consensus import MAX_BEHIND_S
from skerry.listing.polling.dates import Dates
from skerry.listing.polling.fleet_time import FleetTime
from skerry.listing.polling.polls import SITE_RETIRED
from skerry.listing.protocol import (
    LOOK_UP,
    POLL,
    POLL_TRIP_S,
    SITE_PAGE,
    USE,
    Codec,
    LookUp,
    PageRequest,
    expanded_bytes,
)
from skerry.listing.query import AS_STORED, BOUND_MS, Listed, ListQuery, Showing
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT, Age
from skerry.models.servers import Server, site_number_of
from skerry.net.rpc import HEDGE_AFTER_S
from skerry.net.topology import Group, IndexPart
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Invalid, Overloaded, Unavailable

SITE_TIMEOUT_S = 3.0
# A page is fetched again if it has taken this long, and a site has passed the bound meanwhile.
AGED_AFTER_S = 1.0
# For rows of this site that turn out to have been deleted since the index heard from it.
SPARE_ROWS = 3
# How far this node's clock may be ahead of the fleet's time, and still date a page.
MAX_LEAD_S = 0.5
# The first day of 2000, which dates a page at a site that has never learnt the fleet's time.
LONG_AGO = 946_684_800.0


class Wanted(NamedTuple):
    caller: Caller
    sought: Sought
    showing: Showing
    sites: int
    # A poll's time, on this node's monotonic clock.
    since: float | None = None
    part: IndexPart = None

    def wall_at(self, now: float) -> float:
        """Of a poll: the time of day by its one reading of the clock, which may jump."""
        assert self.since is not None
        return (self.sought.query.updated_at__gte or 0) / 1000 + now - self.since


class _Indexed(NamedTuple):
    """An index's answer, or what stands in for it, and the notes that it has not overtaken."""

    copies: list[Copy]
    notes: list[Note]
    answered: Answered | None


class Sources:
    def __init__(
        self,
        homes: Homes,
        mirror: Mirror,
        indexes: Indexes,
        forwarded: Forwarded,
        codec: Codec,
        disk: Disk | None,
    ) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._number, self._own = mirror.copy.number, 1 << mirror.copy.number
        self._mirror, self._indexes, self._forwarded = mirror, indexes, forwarded
        self._codec, self._own_changes = codec, OwnChanges(homes, self._number)
        self.kept = Kept(homes, mirror, indexes, codec)
        self.reuse = Reuse(homes.runtime, indexes)
        self.fleet_time = FleetTime.of_site(homes, indexes, disk)
        self._dates = Dates(homes, self.fleet_time, disk)
        # When this node heard of each site's retirement, after which it no longer names that site.
        self._retired_at: dict[int, float] = {}
        self._read_fleet_map()
        homes.topology.watch(lambda _: self._read_fleet_map())

    def _read_fleet_map(self) -> None:
        topology = self._homes.topology
        self.every_site = sum(1 << site.number for site in topology.sites())
        self._served_elsewhere = sum(1 << s.number for s in topology.served_sites()) & ~self._own
        self._known = sum(1 << group.number for group in topology.groups() if group.kind == "site")
        for group in topology.groups():
            if group.kind == "site" and group.retired:
                self._retired_at.setdefault(group.number, self._now())

    def refuse_if_retired(self, query: ListQuery, since: float, but: Container[int] = ()) -> None:
        """A retired site's servers are gone without a deletion that a poll could list."""
        for site, at in self._retired_at.items() if query.with_deleted else ():
            zone = self._homes.topology.find(query.site) if query.site else None
            is_polled = query.site is None or (zone is not None and zone.number == site)
            if is_polled and since <= at and site not in but:
                raise Invalid(SITE_RETIRED)

    def merge(self, wanted: Wanted, copies: list[Copy], notes: list[Note]) -> MixedPage:
        if wanted.since is not None and wanted.sites & ~self.every_site:
            raise Unavailable("A site was retired just now. Ask again with the same times.")
        topology = self._homes.topology
        page = merge(wanted.sought, wanted.sites, copies, notes, topology, self._now())
        for name in page.freshness.unavailable_sites if wanted.since is not None else ():
            if not any(copy.left_out >> topology.group(name).number & 1 for copy in copies):
                # No votes say that it would be named, so no later poll would make up for it.
                raise FellSilent(f"{name} fell silent just now. Ask again with the same times.")
        return structs.replace(page, wall=self._date(wanted, copies))

    def _date(self, wanted: Wanted, copies: list[Copy]) -> float | None:
        """A client polls on from it, so it must not be ahead. None is this node's clock."""
        polled = None if wanted.since is None else wanted.wall_at(self._now())
        if polled is not None and any(copy.sites != copy.exact for copy in copies):
            return polled  # An index answered, and so has checked it.
        # Without it no clock can be trusted, as all that are in reach may be wrong together.
        fleets = self.fleet_time.now()
        wall = fleets.earliest if fleets else LONG_AGO
        return wall if wall < (polled or self._homes.runtime.clock.wall()) - MAX_LEAD_S else polled

    async def look_up(self, caller: Caller, server_id: str, with_deleted: bool) -> Listed | None:
        query = ListQuery(project_id=None if caller.is_admin else caller.project_id)
        request, parts = LookUp(caller.token, server_id, with_deleted), self.parts_for(query)
        found = await asyncio.gather(*(self._look_up(caller, query, request, n) for n in parts))
        return next(filter(None, found), None)

    def parts_for(self, query: ListQuery) -> Sequence[IndexPart]:
        topology, project_id = self._homes.topology, query.project_id
        return (
            topology.index_parts() if project_id is None else [part_holding(topology, project_id)]
        )

    async def _look_up(
        self, caller: Caller, query: ListQuery, request: LookUp, part: IndexPart
    ) -> Listed | None:
        server_id, sought = request.server_id, Sought(query, Filters(query), None, 1)
        notes = self._forwarded.of_project(query.project_id)
        notes = [
            n for n in notes if n.server_id == server_id and (n.server or not request.with_deleted)
        ]
        patience = FOR_A_PAGE._replace(insists=False)
        answered = await self._indexes.ask(LOOK_UP, request, part, patience)
        copies = await self._with_kept(answered, sought, 1 << site_in(server_id), part)
        page = self.merge(Wanted(caller, sought, AS_STORED, self.every_site), copies, notes)
        found = (s for s in page.rows if s.id == server_id and isinstance(s, Server))
        held = (server for server in found if is_in(part, server.project_id))
        if (server := next(held, None)) is None:
            return None
        age_ms, is_unavailable = page.age_of(server_id)
        return Listed(server, Age(age_ms, page.freshness.dated_at), is_unavailable)

    async def use(self, caller: Caller, project_id: str, sites: int) -> MixedPage:
        """An index's total for each site, or else the rows that were kept."""
        query = ListQuery(project_id=project_id, limit=sys.maxsize)
        sought = Sought(query, Filters(query), None, query.limit)
        (part,) = self.parts_for(query)
        answered = await self._indexes.ask(USE, (caller.token, project_id), part, FOR_A_SEARCH)
        copies = await self._with_kept(answered, sought, sites, part)
        return self.merge(Wanted(caller, sought, AS_STORED, sites), copies, [])

    async def from_site(self, wanted: Wanted, site: Group) -> MixedPage | None:
        """Another site's own answer. It is believed only about its servers of that project."""
        query = wanted.sought.query
        request = PageRequest(
            wanted.caller.token, query, wanted.sought.after, query.limit, NO_SITE, []
        )
        try:
            call = self._homes.rpc.call_group
            reply = await call(site.name, SITE_PAGE, request, SITE_TIMEOUT_S, HEDGE_AFTER_S)
        except NO_ANSWER:
            return None
        await self._indexes.turns.take(expanded_bytes(reply.servers))
        servers = [
            server
            for server in self._codec.unpack_servers(reply.servers)
            if site_number_of(server.id) == site.number
            and query.project_id in (None, server.project_id)
        ]
        return self.merge(wanted, [exact_copy(site.number, servers, reply.is_all)], [])

    async def with_own_rows(self, wanted: Wanted) -> MixedPage | None:
        """With this site exact. None if it has no quorum, or has forgotten what a poll needs."""
        began_at, query = self._now(), wanted.sought.query
        # A busy site's rows change too fast to patch, and an answer without them lasts longer.
        may_patch = not self.reuse.is_busy and self._own_changes.is_worth_trying()
        may_patch &= query.project_id is not None and wanted.sites != self._own
        indexed = await self._ask(wanted, NO_SITE if may_patch else self._number)
        asked_at = indexed.answered.copy.asked_at if indexed.answered else self._now()
        if not indexed.answered:
            await self.fleet_time.recall()
        if await self._mirror.sync(began_at) is None:
            return None
        if self._has_aged(wanted, indexed, asked_at):
            self._homes.runtime.counts["listing_pages_asked_twice"] += 1
            with suppress(Unavailable):
                again = await self._ask(wanted, self._number)
                indexed = again._replace(copies=again.copies + indexed.copies)
        elif may_patch and indexed.answered:
            await self._take_turn(wanted, indexed)
            if page := self._patched(wanted, indexed):
                return page
            self._homes.runtime.counts["listing_pages_asked_twice"] += 1
            indexed = await self._ask(wanted, self._number)
        floors, ready_at = await self._own_floors(wanted, indexed), self._now()
        if not await self._mirror.refresh(began_at, query):
            return None
        if self._has_aged(wanted, indexed, ready_at):
            raise FellSilent("The index's answer grew old while this site's rows were loaded.")
        try:
            own = await self._from_mirror(wanted, indexed, floors)
        except Invalid:
            if indexed.answered is None:
                raise
            return None
        return self.merge(wanted, [own, *indexed.copies], indexed.notes)

    async def from_index_alone(self, wanted: Wanted) -> MixedPage | None:
        """For when a site cannot answer for itself. None if nothing stands in for it."""
        copies, notes, answered = indexed = await self._ask(wanted, NO_SITE)
        if answered is None and (wanted.sites & self._own or not copies):
            return None
        if wanted.sites & self._own:
            # A client counts on seeing at its own site what it just did there. Without a quorum
            # that cannot be promised, so a listing names the site. This replica adds what it can.
            copies = [replace(c, doubted=self._own * (wanted.since is None)) for c in copies]
            notes += await self._applied_after(copies[0], wanted)
        await self._take_turn(wanted, indexed)
        return self.merge(wanted, copies, notes)

    async def _take_turn(self, wanted: Wanted, indexed: _Indexed, own_bytes: int = 0) -> None:
        """The last wait before rendering. It must not put a healthy site past the bound."""
        began_at, answered = self._now(), indexed.answered
        await self._indexes.turns.take(own_bytes + (answered.size_bytes if answered else 0))
        if self._has_aged(wanted, indexed, began_at):
            raise Overloaded(TOO_MANY)

    def _standing_notes(self, notes: list[Note], indexed: Copy) -> list[Note]:
        """A note is dropped once every index that does not name its site has its change."""
        now, standing = self._now(), []
        for note in notes:
            if indexed.age_ms(note.site, now) < (now - note.noted_at) * 1000 > BOUND_MS:
                self._forwarded.drop(note)
            else:
                standing.append(note)
        return standing

    async def _ask(self, wanted: Wanted, without_site: int) -> _Indexed:
        caller, (query, filters, after, *_), showing, sites, since, part = wanted
        if sites == 1 << without_site and since is None:
            return _Indexed([], [], None)
        notes = [n for n in self._forwarded.of_project(query.project_id) if sites >> n.site & 1]
        if query.is_by_change:
            if not all(note.server for note in notes):
                showing = showing._replace(style="")  # Deleted rows are made from the index's.
            notes = notes if self._is_due(wanted) else []
        home = sites.bit_length() - 1 if sites.bit_count() == 1 else self._number
        about = sorted({home, *(note.site for note in notes)})
        # A note can take a row out of the page, so the index is asked for one more for each.
        count = query.limit + len(notes) + SPARE_ROWS * (without_site == NO_SITE)
        shown = showing.style, showing.wants_row_ages
        request = PageRequest(caller.token, query, after, count, without_site, about, *shown)
        request.part = part
        is_quick = filters.is_quick and query.project_id and query.is_by_id
        patience = FOR_A_PAGE if is_quick else FOR_A_SEARCH
        if query.is_by_change:
            answered = await self._poll(request, patience, wanted)
        else:
            answered = await self.reuse.ask(request, patience)
        if answered and answered.answer.is_outdated:
            raise Unavailable(
                f"Cannot list servers: {answered.answer.index} is catching up with the other "
                "listing indexes, and would leave some out. Try again shortly, or at another site."
            )
        if answered:
            notes = self._standing_notes(notes, answered.copy)
            notes = _with_deletions(notes, answered.copy) if query.with_deleted else notes
            if query.site is None and _hides_a_site(answered.copy, self._known):
                raise Unavailable(
                    "The fleet has a site that this one has yet to hear of. Try again shortly, or "
                    "at another site."
                )
        wanted_of_kept = 0 if query.is_by_change else sites
        copies = await self._with_kept(answered, wanted.sought, wanted_of_kept, part)
        return _Indexed(copies, notes, answered)

    async def _with_kept(
        self, answered: Answered | None, sought: Sought, sites: int, part: IndexPart
    ) -> list[Copy]:
        """The index's copy, and this site's own if the index may lack rows of those sites."""
        sites &= self._served_elsewhere
        if answered is None:
            return await self.kept.copies(sought) if sites else []
        copy, unsure_for_s = answered.copy, answered.answer.unsure_for_s
        if unsure_for_s and copy.date(copy.sites & sites, self._now())[1]:
            is_outdated = unsure_for_s == math.inf or await self.kept.was_in_touch_after(
                copy.asked_at - unsure_for_s, part
            )
            copy = replace(copy, is_outdated=is_outdated)
        copies = [copy, *(replace(other, is_outdated=True) for other in answered.others)]
        if copy.is_outdated or sites & ~copy.sites:
            copies += await self.kept.copies(sought)
        return copies

    async def _poll(
        self, request: PageRequest, patience: Patience, wanted: Wanted
    ) -> Answered | None:
        allowed_s, since, is_own = POLL_TRIP_S, wanted.since, wanted.sites == self._own
        while True:
            began_at = self._now()
            if since is not None:
                request.stamp = wanted.wall_at(began_at)
                request.since_s = began_at - since + allowed_s
            try:
                asked = await self._indexes.ask(
                    POLL, request, request.part, patience._replace(insists=not is_own)
                )
            except Unavailable as error:
                if is_own and not error.details.get("by_clock"):
                    return None
                raise Unavailable(
                    f"Some changes could be missed. {error} Ask again with the same times."
                ) from None
            if asked is None:
                if is_own:
                    return None
                raise Unavailable(
                    "No listing index that is in touch with the fleet answers, so some changes "
                    "could be missed. Ask again later with the same times."
                )
            if (answer := asked.answer).refusal:
                raise Invalid(answer.refusal)
            if since is None:
                return asked
            reached = min(since, self._now() - answer.span_s)
            self.refuse_if_retired(request.query, reached, but=answer.retired_sites)
            arrived_by = self._now() - answer.held_s
            if answer.span_s >= arrived_by - since + abs(arrived_by - since) * MAX_DRIFT:
                left_out = sum(1 << site for site in answer.left_out or ())
                return asked._replace(copy=replace(asked.copy, left_out=left_out))
            allowed_s = 2 * max(arrived_by - began_at, allowed_s)

    def _is_due(self, wanted: Wanted) -> bool:
        """Whether a change that is as new as now belongs in it, though this clock may be behind."""
        return wanted.since is None or wanted.since <= self._now() + MAX_BEHIND_S

    def _patched(self, wanted: Wanted, indexed: _Indexed) -> MixedPage | None:
        """With this site's latest changes. None if they are unknown, or leave the page short."""
        (first, *rest), query = indexed.copies, wanted.sought.query
        own = self._own_changes.missing_from(first, query)
        if own is None:
            return None
        if not self._is_due(wanted):
            # One that is not listed must still take the index's older row out.
            since_ms = query.updated_at__gte or 0
            own = [
                n if n.server and n.server.updated_at >= since_ms else n._replace(server=None)
                for n in own
            ]
        page = self.merge(wanted, [replace(first, exact=self._own), *rest], indexed.notes + own)
        is_short = page.cursor and len(page.rows) < query.limit <= len(first.servers)
        return None if is_short else page

    async def _own_floors(self, wanted: Wanted, indexed: _Indexed) -> Floors | None:
        if wanted.since is None:
            return None
        told = indexed.answered and indexed.answered.answer.floors
        time = (wanted.sought.query.updated_at__gte or 0) / 1000
        if not told:
            return await self._dates.floors(time, wanted.since)
        if wanted.sites != self._own:
            return Floors(*told)
        # The last poll may have been answered in a cut, by a clock that no witness saw.
        floor = await self._dates.floor_if_set_back(time, wanted.since)
        return Floors(*(told if floor is None else (min(each, floor) for each in told)))

    async def _from_mirror(self, wanted: Wanted, indexed: _Indexed, floors: Floors | None) -> Copy:
        sought, showing = wanted.sought, wanted.showing
        (found, is_all), query = await self._mirror.search(sought, floors), sought.query
        if len(indexed.copies) == 1 and not (other := indexed.copies[0]).is_all and other.servers:
            # Rows past the end of the index's cannot be on the page, so they are not decoded.
            end = query.position(other.servers[-1])
            count = bisect_left(
                found, True, key=lambda row: query.is_past(position_of_row(row, query.sort), end)
            )
            if count < len(found) and other.sites & wanted.sites & ~self._own:
                found, is_all = found[:count], True
        await self._take_turn(wanted, indexed, sum(map(len, found)))
        if self.reuse.is_busy and showing.style:
            return exact_copy(self._number, self.reuse.render(found, showing, query), is_all)
        return exact_copy(self._number, rows.split_bodies(rows.join_bodies(found)), is_all)

    def _has_aged(self, wanted: Wanted, indexed: _Indexed, since: float) -> bool:
        now, others = self._now(), wanted.sites & ~self._own
        return now - since > AGED_AFTER_S and any(
            copy.date(copy.sites & others, since)[1] != copy.date(copy.sites & others, now)[1]
            for copy in indexed.copies
        )

    async def _applied_after(self, indexed: Copy, wanted: Wanted) -> list[Note]:
        revision, now = indexed.ages.revisions.get(self._number), self._now()
        if revision is None or not self._is_due(wanted):
            return []
        await self._mirror.catch_up()
        query, copy = wanted.sought.query, self._mirror.copy
        update = copy.since(revision)
        buried = map(copy.buried, update.graves)
        listed = (*update.rows, *(buried if query.with_deleted else ()))
        own = [row for row in listed if query.project in (EVERY_PROJECT, rows.project_of(row))]
        return [
            Note(server.id, self._number, server.project_id, server, server.revision, now)
            for server in map(rows.unpack, own)
        ]


def _hides_a_site(copy: Copy, known: int) -> bool:
    return bool(copy.sites & ~known) and any(not known >> site_in(s.id) & 1 for s in copy.servers)


def _with_deletions(notes: list[Note], indexed: Copy) -> list[Note]:
    """A server that is known to be gone is DELETED, if there is any row to make that from."""
    listed = {s.id: s for s in indexed.servers if isinstance(s, Server)}
    changes = []
    for note in notes:
        held = listed.get(note.server_id)
        held = held if held and note.is_about(held.project_id) else None
        last = None if note.server else note.last or held
        server = deletions.remains(last, note.revision, last.updated_at) if last else note.server
        changes.append(note._replace(server=server))
    return changes
