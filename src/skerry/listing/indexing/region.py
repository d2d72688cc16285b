"""An index node: a copy of every site's rows, from which it answers one page at a time."""

import asyncio
import math
from functools import lru_cache, partial
from hashlib import blake2b
from typing import NamedTuple

from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.listing import rows
from skerry.listing.access import check_query, require_reader
from skerry.listing.copies import use
from skerry.listing.copies.index import Index
from skerry.listing.copies.renderings import Renderings, Styles
from skerry.listing.copies.search import Found, Searcher, Sought
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.endpoint.merge import LAST_KNOWN_AGE_S, site_in
from skerry.listing.indexing.collection import Collection
from skerry.listing.indexing.lateness import LAGGING_S, PATIENCE_S, State
from skerry.listing.indexing.readers import Readers
from skerry.listing.parts import is_in, part_of_row
from skerry.listing.polling.arrivals import Revisions
from skerry.listing.polling.consensus import MAX_AHEAD_S, Span
from skerry.listing.polling.doubts import Doubts
from skerry.listing.polling.fleet_time import FLEET_TIME
from skerry.listing.polling.omissions import WAKE_S
from skerry.listing.polling.polls import Debt, News, Poll
from skerry.listing.polling.voters import Voter
from skerry.listing.protocol import (
    ADD_UP,
    LOOK_UP,
    NO_AGES,
    PAGE,
    POLL,
    PROVIDE,
    ROOMY,
    SUMMARIES,
    USE,
    AddUp,
    Ages,
    Answer,
    Codec,
    LookUp,
    PageRequest,
    Provide,
    Provided,
    Totals,
    first_that_fit,
)
from skerry.listing.query import BOUND_MS, ListQuery, SiteSummary
from skerry.listing.rounds import BOUND_S, DOUBTED_S, ROUND_S
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT, at_most_ms
from skerry.models.servers import Shape, site_number_of
from skerry.net.rpc import any_node, nodes_and_operators
from skerry.net.topology import Identity, IndexPart
from skerry.runtime.budget import Budget
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Elsewhere, Invalid, Unauthenticated, Unavailable

# A larger page is left for the asker to render: with JSON's escapes it might not fit in a message.
MAX_BYTES_TO_RENDER = 768 << 10
# Rendering here spares the fleet nothing unless the rows are listed again, and endpoints have far
# more cores between them. So a node renders only these, and a share of the kept rows that it sends.
RENDERED_PER_S, RENDERED_AT_ONCE = 200, 5000
RENDERED_PER_KEPT = 1 / 8
# For the votes that let a poll leave a site out. Another node may have them, or have the site.
AWAIT_VOTES_S = 4.0
# Finding room visits every site, so it is done once a round for each of so many shapes.
SHAPES_KEPT = 64


class _Standing(NamedTuple):
    held: bytes
    watermarks: dict[int, float]
    # No other site's watermark is before `others`.
    lagging: set[int]
    others: float
    revisions: dict[int, int]
    state: State
    unsure_for_s: float

    @property
    def is_behind(self) -> bool:
        return self.state > State.LEVEL


class RegionListing:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        voter: Voter,
        disk: Disk | None = None,
        styles: Styles | None = None,
    ) -> None:
        self._rpc, self._runtime, self._tokens = homes.rpc, homes.runtime, tokens
        self._clock = homes.runtime.clock
        self._codec = Codec()
        self.index = Index(self._clock)
        self.collection = Collection(homes, self.index, self._codec, voter, disk)
        self._lateness, self._polls = self.collection.lateness, self.collection.polls
        self._tenancies = self.collection.tenancies
        self._omissions, self._time = self.collection.omissions, self.collection.time
        self._readers, self._searcher = Readers(homes.rpc), Searcher(homes.runtime, self.index)
        self._doubts = Doubts(homes.rpc, self.index, self._lateness)
        self._renderings = Renderings(styles or {})
        self._rendering = Budget(self._clock, RENDERED_PER_S, RENDERED_AT_ONCE)
        self._roomy = lru_cache(SHAPES_KEPT)(self._find_room)
        self._provisions = self.collection.provisions
        homes.rpc.serve(ADD_UP, self._serve_add_up, lambda peer: peer.role == "site")
        homes.rpc.serve(PROVIDE, self._serve_provide, lambda peer: peer.role == "site")
        homes.rpc.serve(ROOMY, self._serve_roomy, lambda peer: peer.role == "site")
        homes.rpc.serve(PAGE, self._serve_page, any_node)
        homes.rpc.serve(POLL, self._serve_poll, any_node)
        homes.rpc.serve(FLEET_TIME, self._serve_time, any_node)
        homes.rpc.serve(LOOK_UP, self._serve_look_up, any_node)
        homes.rpc.serve(USE, self._serve_use, any_node)
        homes.rpc.serve(SUMMARIES, self._serve_summaries, nodes_and_operators)
        gauges = homes.runtime.gauges
        gauges["listing_index_servers"] = lambda: len(self.index)
        gauges["listing_index_ready"] = lambda: self.collection.is_ready
        gauges["listing_unavailable_sites"] = lambda: len(self._lateness.lacking())
        gauges["listing_age_ms"] = self._age_of_available_ms

    async def _serve_page(self, peer: Identity, request: PageRequest) -> Answer:
        arrived_at = self._clock.monotonic()
        await self._admit(request)
        return (await self._page(peer, request, arrived_at))[0]

    async def _serve_poll(self, peer: Identity, request: PageRequest) -> Answer:
        arrived_at, query = self._clock.monotonic(), request.query
        await self._admit(request)
        if request.since_s is None or request.stamp is None or query.updated_at__gte is None:
            return (await self._page(peer, request, arrived_at))[0]
        await self._get_in_touch(peer, query, arrived_at)
        sites, time = self._lateness.live_sites, query.updated_at__gte / 1000
        if query.site is not None:
            zone = self._rpc.topology.find(query.site)
            sites = {zone.number: zone.name} if zone and sites.get(zone.number) == zone.name else {}
        self._time.check(request.stamp)
        # The last poll of a client that asks for this time was stamped a bound later, or more.
        last_at = self._time.first_stamped(time + BOUND_S)
        since = arrived_at - request.since_s * (1 + math.copysign(MAX_DRIFT, request.since_s))
        since = min(since, last_at - DOUBTED_S * (1 + MAX_DRIFT))
        debt = Debt(since, await self._omissions.since(last_at, arrived_at))
        left_out = await self._left_out(sites, query, request.stamp, arrived_at)
        answer, poll = await self._page_of_changes(peer, request, arrived_at, debt, left_out)
        # After the search, as graves may have been dropped during it.
        if query.with_deleted and debt.left_out is not None:
            await self._doubts.settle(poll, query.project, sites, time)
        if why := self._why_refused(poll, query, sites):
            if debt.left_out is None:
                self._omissions.require_lost(arrived_at)
            return Answer(self._rpc.name, True, NO_AGES, b"", True, refusal=why)
        answer.floors, answer.left_out = poll.floors(request.without_site), tuple(left_out)
        answer.retired_sites = tuple(self._polls.retired_s())
        answer.held_s, answer.span_s = self._clock.monotonic() - arrived_at, arrived_at - debt.since
        return answer

    async def _left_out(
        self, sites: dict[int, str], query: ListQuery, stamp: float, arrived_at: float
    ) -> Revisions:
        """The sites that the poll may name. It waits for the votes, if one is past the bound."""
        while True:
            lagging = self._polls.older_than(DOUBTED_S, sites, query.project)
            left_out = self._omissions.permitted(lagging)
            if left_out and self._omissions.is_mixed() and not self.collection.marks.cover(stamp):
                left_out = {}
            if not self._polls.older_than(BOUND_S, lagging.keys() - left_out, query.project):
                return left_out
            if self._clock.monotonic() > arrived_at + AWAIT_VOTES_S:
                raise Unavailable(f"{self._rpc.name} lacks the votes to leave a site out.")
            await asyncio.sleep(WAKE_S)

    def _why_refused(self, poll: Poll, query: ListQuery, sites: dict[int, str]) -> str | None:
        if not query.with_deleted:
            return None
        why = None if query.site else self._polls.why_retired(poll.debt)
        return why or poll.why_incomplete(query.project, sites)

    async def _serve_time(self, _peer: Identity, _request: None) -> Span:
        if span := self._time.now():
            return span
        raise Elsewhere(f"{self._rpc.name} does not know the fleet's time.")

    async def _page_of_changes(
        self, peer: Identity, request: PageRequest, arrived_at: float, debt: Debt, out: Revisions
    ) -> tuple[Answer, Poll]:
        """It begins again if a site comes back during the search. The asker never names its own."""
        query, named = request.query, out.keys() - {self._rpc.topology.group(peer.site).number}
        while True:
            named = set(self._polls.older_than(BOUND_S, named, query.project))
            poll = Poll(self.index, self._clock.monotonic(), debt, named)
            news = poll.news(query.updated_at__gte or 0)
            answer, standing = await self._page(peer, request, arrived_at, news)
            if standing.state >= State.BEHIND:
                await self._get_in_touch(peer, query, arrived_at)
            elif len(self._polls.older_than(BOUND_S, named, query.project)) == len(named):
                return answer, poll

    async def _get_in_touch(self, peer: Identity, query: ListQuery, arrived_at: float) -> None:
        """What this node leaves out of a poll, every other has to list again for all of them.

        It waits for rows that a peer has offered, as at a heal every node may be pulling some.
        """
        lateness, project = self._lateness, query.project or None
        last_at = arrived_at + DOUBTED_S
        while lateness.state(project, peer.site) >= State.BEHIND or lateness.is_cut_off():
            if self._clock.monotonic() > last_at or not lateness.is_any_owed(project):
                raise self._behind()
            await asyncio.sleep(WAKE_S)

    async def _admit(self, request: PageRequest) -> None:
        self._require_ready()
        require_reader(await self._authenticate(request.token), request.query.project_id)
        self._require_part(request.part, request.query.project_id)

    async def _authenticate(self, token: str) -> Caller:
        """A refusal ends the call to the whole region, so only a node with the right time may."""
        try:
            return await self._tokens.authenticate(token)
        except Unauthenticated:
            span, wall = self._time.now(), self._clock.wall()
            if span and span.earliest - MAX_AHEAD_S <= wall <= span.latest + MAX_AHEAD_S:
                raise
            raise Unavailable(
                f"{self._rpc.name} refuses the token, but its clock may be wrong."
            ) from None

    def _require_part(self, part: IndexPart, project_id: str | None = None) -> None:
        """One project's rows are the same whether or not the asker knows of the split."""
        if not (is_in(self.index.part, project_id) if project_id else part == self.index.part):
            raise Unavailable(f"{self._rpc.name} keeps another part of the listing index.")

    def _behind(self) -> Unavailable:
        return Unavailable(f"{self._rpc.name} is behind the other listing indexes.")

    async def _page(
        self, peer: Identity, request: PageRequest, arrived_at: float, news: News | None = None
    ) -> tuple[Answer, _Standing]:
        query, standings = request.query, list[_Standing]()
        await self._readers.turn(query.project_id, is_later_page=request.after is not None)
        filters = check_query(query)
        found = await self._searcher.find(
            Sought(query, filters, request.after, request.count, request.without_site),
            news,
            lambda: standings.append(
                self._standing(
                    peer, query.project or None, request.about_sites, request.wants_row_ages
                )
            ),
        )
        (standing,) = standings
        self._require_part(request.part, query.project_id)
        if standing.state is State.OUTDATED:
            self._runtime.counts["listing_pages_withheld"] += 1
            nothing = self._codec.pack_servers([])
            return Answer(self._rpc.name, True, NO_AGES, nothing, True, is_outdated=True), standing
        await self._tenancies.file.save(query.project)
        # Nobody else hears of what is listed on the far side of a cut, either.
        if not (request.wants_row_ages or news or peer.site == self._rpc.site):
            found = await self._without_unshared(query.project, found, standing)
        standing.watermarks.pop(request.without_site, None)
        self._runtime.counts["listing_pages_served"] += 1
        dated = rows.sites_of(found.rows) if request.wants_row_ages else set()
        ages = _date(dated, arrived_at, standing)
        answer = Answer(self._rpc.name, standing.is_behind, ages, b"", found.is_all)
        answer.unsure_for_s = standing.unsure_for_s
        answer.wall = self._clock.wall() - (self._clock.monotonic() - arrived_at)
        if request.held_digest is not None:
            answer.digest = _digest(found.rows)
        if answer.digest is None or answer.digest != request.held_digest:
            self._fill(answer, found.rows, request)
        return answer, standing

    async def _without_unshared(self, project: bytes, found: Found, standing: _Standing) -> Found:
        """A site is given as it was before the project came, until another node knows of that."""
        if not (unshared := self._tenancies.unshared(project)):
            return found
        left = [r for r in found.rows if (rows.project_of(r), rows.site_of(r)) not in unshared]
        oldest = min(before.as_of for before in unshared.values())
        if oldest < self._clock.monotonic() - DOUBTED_S or not (
            found.is_all or len(left) == len(found.rows)
        ):
            if await self._tenancies.await_sharing(project):
                return found
            raise Unavailable(f"{self._rpc.name} reaches no other node of its region.")
        for (_, site), before in unshared.items():
            standing.lagging.add(site)
            as_of = standing.watermarks.get(site, standing.others)
            standing.watermarks[site] = min(as_of, before.as_of)
            if site in standing.revisions:
                standing.revisions[site] = min(standing.revisions[site], before.revision)
        return found._replace(rows=left)

    def _fill(self, answer: Answer, found: list[rows.Row], request: PageRequest) -> None:
        is_worth_it = request.style in self._renderings.styles and self._may_render(found, request)

        def pack(some: list[rows.Row]) -> bytes:
            answer.is_rendered = is_worth_it and sum(map(len, some)) <= MAX_BYTES_TO_RENDER
            if not answer.is_rendered:
                return self._codec.pack_servers(some)
            return self._codec.pack_rendered(
                self._renderings.of(some, request.style, request.query)
            )

        sent, answer.servers = first_that_fit(found, pack)
        if len(sent) < len(found):
            answer.is_all, answer.digest = False, answer.digest and _digest(sent)
            if answer.digest and answer.digest == request.held_digest:
                answer.servers = b""

    def _may_render(self, found: list[rows.Row], request: PageRequest) -> bool:
        if request.held_digest is not None:
            return True  # An endpoint that keeps answers is busy itself.
        if request.query.marker is not None:
            return False  # A later page is never kept.
        kept = self._renderings.count_kept(found, request.style, request.query)
        return self._rendering.take(permits=len(found) - kept - kept * RENDERED_PER_KEPT)

    async def _serve_look_up(self, peer: Identity, request: LookUp) -> Answer:
        arrived_at = self._clock.monotonic()
        self._require_ready()
        caller = await self._authenticate(request.token)
        site = site_number_of(request.server_id)
        if site is None:
            raise Invalid(f"{request.server_id[:100]!r} is not a server's id.")
        row = self.index.get(rows.id_bytes(request.server_id), request.with_deleted)
        row = row if row and self.index.part in (None, part_of_row(row)) else None
        found = [row] if row and caller.has("reader", rows.project_of(row).decode()) else []
        standing = self._standing(peer, rows.project_of(found[0]) if found else None, [site])
        is_behind, ages = standing.is_behind, _date(set(), arrived_at, standing)
        # A peer's copy of the site may be newer, and have the row.
        is_behind |= not found and ages.by_site.get(site, math.inf) > LAGGING_S * 1000
        return Answer(self._rpc.name, is_behind, ages, self._codec.pack_servers(found), True)

    async def _serve_use(self, peer: Identity, request: tuple[str, str]) -> Answer:
        arrived_at, (token, project_id) = self._clock.monotonic(), request
        self._require_ready()
        require_reader(await self._authenticate(token), project_id)
        await self._readers.turn(project_id)
        self._require_part(None, project_id)
        standing = self._standing(peer, project := project_id.encode(), [], dates_all=True)
        if standing.state is State.OUTDATED:
            raise self._behind()
        shelf = self.index.shelves.get(project)
        totals = await self._searcher.in_slices(project_id, use.by_site(shelf)) if shelf else []
        self._require_part(None, project_id)
        ages = _date({site_in(total.id) for total in totals}, arrived_at, standing)
        packed = self._codec.pack_rendered(totals)
        answer = Answer(self._rpc.name, standing.is_behind, ages, packed, True, is_rendered=True)
        answer.unsure_for_s = standing.unsure_for_s
        return answer

    async def _serve_provide(self, peer: Identity, request: Provide) -> Provided:
        arrived_at, site = self._clock.monotonic(), self._rpc.topology.group(peer.site).number
        check = partial(self._require_level, peer, request.part)
        news = await self._provisions.provide(site, request, check)
        news.ages = _date(set(), arrived_at, self._standing(peer, EVERY_PROJECT, []))
        return news

    async def _serve_add_up(self, peer: Identity, request: AddUp) -> Totals:
        self._require_level(peer, request.part)
        ages = _date(set(), self._clock.monotonic(), self._standing(peer, EVERY_PROJECT, []))
        site = self._rpc.topology.group(peer.site).number
        steps = self._provisions.totals(site, request.reserved)
        return Totals(ages, dict(await self._rpc.runtime.long_work.collect("totals", steps)))

    def _require_level(self, peer: Identity, part: IndexPart) -> None:
        self._require_ready()
        self._require_part(part)
        if self._lateness.state(EVERY_PROJECT, peer.site) > State.LEVEL:
            raise self._behind()

    async def _serve_summaries(self, peer: Identity, token: str) -> list[SiteSummary]:
        self._require_ready()
        if peer.role != "operator":
            (await self._authenticate(token)).require("admin")
        now, summaries = self._clock.monotonic(), []
        for number, name in self._lateness.live_sites.items():
            copy = self.index.copies.get(number)
            age_ms = at_most_ms(now - copy.oldest().as_of) if copy else None
            summaries.append(
                SiteSummary(name, age_ms, copy.count if copy else 0, copy.hosts if copy else None)
            )
        return summaries

    async def _serve_roomy(self, _site: Identity, shape: Shape) -> bytes:
        self._require_ready()
        await self._readers.turn(None)
        return self._roomy(shape, int(self._clock.monotonic() / ROUND_S))

    def _find_room(self, shape: Shape, _round: int) -> bytes:
        oldest, copies = self._clock.monotonic() - BOUND_S, self.index.copies.values()
        fit = (c for c in copies if c.room and c.as_of > oldest and c.room.covers(shape))
        sites = sum(1 << copy.number for copy in fit)
        return sites.to_bytes(sites.bit_length() // 8 + 1)

    def _require_ready(self) -> None:
        if not self.collection.is_ready:
            raise Unavailable(f"{self._rpc.name} is rebuilding its listing index.")

    def _standing(
        self, asker: Identity, project: bytes | None, about: list[int], dates_all: bool = False
    ) -> _Standing:
        """Of one project's rows, or with None of every project's."""
        copies, held, dates = self.index.copies, self.index.held, self.index
        revisions = {number: copies[number].revision for number in about if number in copies}
        lags_at = self._clock.monotonic() - LAGGING_S
        watermarks, others = dates.older_than(lags_at), dates.oldest_since(lags_at)
        lagging = set(watermarks)
        watermarks |= dates.watermarks if dates_all else {n: copies[n].as_of for n in revisions}
        for number, copy in self.index.partial.items():
            late = copy.oldest() if project is None else copy.late.get(project, copy)
            watermarks[number] = late.as_of
            if late.as_of < lags_at:
                lagging.add(number)
            else:
                others = min(others, late.as_of)
            if number in revisions:
                revisions[number] = late.revision
        for number in self._tenancies.never_used(project) if project is not None else ():
            held |= 1 << number
            lagging.add(number)
            watermarks[number] = self._clock.monotonic() - LAST_KNOWN_AGE_S
        if (state := self._lateness.state(project, asker.site)) >= State.AWAY:
            # An age may be overstated. The asker then names every site, or asks another node.
            past_bound = self._clock.monotonic() - PATIENCE_S
            watermarks = {
                n: min(at, past_bound) for n, at in (dates.watermarks | watermarks).items()
            }
            lagging, others = set(watermarks), math.inf
        if asker.site != self._rpc.site and (
            self._lateness.is_shut_in() or self._lateness.is_on_the_smaller_side()
        ):
            state = max(state, State.UNCOMPARED)
        sites, unsure_for_s = held.to_bytes(held.bit_length() // 8 + 1), self._lateness.unsure_for_s
        return _Standing(
            sites, watermarks, lagging, others, revisions, state, unsure_for_s(asker.site)
        )

    def _age_of_available_ms(self) -> float:
        now = self._clock.monotonic()
        oldest = self.index.oldest_since(now - BOUND_S)
        return min(at_most_ms(now - min(oldest, now)), BOUND_MS)


def _digest(found: list[rows.Row]) -> bytes:
    return blake2b(b"".join([row[rows.TAG] for row in found]), digest_size=16).digest()


def _date(sites: set[int], arrived_at: float, standing: _Standing) -> Ages:
    """With the ages of `sites` one by one, and of any that the asker may find past the bound."""
    watermarks, named = standing.watermarks, {*sites, *standing.revisions, *standing.lagging}
    oldest = arrived_at if standing.others == math.inf else standing.others
    by_site = {n: at_most_ms(arrived_at - at) for n, at in watermarks.items() if n in named}
    return Ages(standing.held, by_site, at_most_ms(arrived_at - oldest), standing.revisions)
