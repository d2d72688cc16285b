"""An index node: a copy of every site's rows, from which it answers one page at a time."""

from typing import NamedTuple

from skerry.directory import Tokens
from skerry.listing import rows
from skerry.listing.access import check_query, require_reader
from skerry.listing.clocks import at_most_ms
from skerry.listing.collection import Collection
from skerry.listing.index import Index
from skerry.listing.protocol import (
    LOOK_UP,
    PAGE,
    SUMMARIES,
    Ages,
    Answer,
    Codec,
    LookUp,
    PageRequest,
)
from skerry.listing.query import BOUND_MS, SiteSummary
from skerry.listing.search import Found, Searcher
from skerry.mapper import Homes
from skerry.models.servers import site_number_of
from skerry.net.rpc import any_node, nodes_and_operators
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Invalid, Unavailable

# Older sites are reported one by one, so that the asker can tell which have passed the bound.
LAGGING_S = 2.0


class _Standing(NamedTuple):
    held: bytes
    watermarks: dict[int, float]
    revisions: dict[int, int]


class RegionListing:
    def __init__(self, homes: Homes, tokens: Tokens, disk: Disk | None = None) -> None:
        self._rpc, self._runtime, self._tokens = homes.rpc, homes.runtime, tokens
        self._clock = homes.runtime.clock
        self._codec = Codec()
        self.index = Index(self._clock)
        self.collection = Collection(homes.rpc, self.index, self._codec, disk)
        self._searcher = Searcher(homes.runtime, self.index)
        homes.rpc.serve(PAGE, self._serve_page, any_node)
        homes.rpc.serve(LOOK_UP, self._serve_look_up, any_node)
        homes.rpc.serve(SUMMARIES, self._serve_summaries, nodes_and_operators)
        gauges = homes.runtime.gauges
        gauges["listing_index_servers"] = lambda: len(self.index)
        gauges["listing_index_ready"] = lambda: self.collection.is_ready
        gauges["listing_unavailable_sites"] = lambda: len(self.collection.intake.lacking())
        gauges["listing_age_ms"] = self._age_of_available_ms

    async def _serve_page(self, _peer: Identity, request: PageRequest) -> Answer:
        arrived_at = self._clock.monotonic()
        self._require_ready()
        require_reader(await self._tokens.authenticate(request.token), request.query.project_id)
        search = await self._searcher.prepare(request.query, check_query(request.query))
        # Read before the search's first turn, as that is the state which it lists.
        standing = self._standing(request.about_sites)
        found = await search.run(request.after, request.count, request.without_site)
        standing.watermarks.pop(request.without_site, None)
        self._runtime.counts["listing_pages_served"] += 1
        return self._answer(found, arrived_at, standing)

    async def _serve_look_up(self, _peer: Identity, request: LookUp) -> Answer:
        arrived_at = self._clock.monotonic()
        self._require_ready()
        caller = await self._tokens.authenticate(request.token)
        site = site_number_of(request.server_id)
        if site is None:
            raise Invalid(f"{request.server_id[:100]!r} is not a server's id.")
        row = self.index.get(rows.id_bytes(request.server_id))
        found = [row] if row and caller.has("reader", rows.project_of(row).decode()) else []
        return self._answer(Found(found, True), arrived_at, self._standing([site]))

    async def _serve_summaries(self, peer: Identity, token: str) -> list[SiteSummary]:
        self._require_ready()
        if peer.role != "operator":
            (await self._tokens.authenticate(token)).require("admin")
        now, summaries = self._clock.monotonic(), []
        for number, name in self.collection.intake.live_sites.items():
            copy = self.index.copies.get(number)
            age_ms = at_most_ms(now - copy.as_of) if copy else None
            summaries.append(SiteSummary(name, age_ms, len(copy.rows) if copy else 0))
        return summaries

    def _require_ready(self) -> None:
        if self.collection.is_rebuilding():
            raise Unavailable(f"{self._rpc.name} is rebuilding its listing index.")

    def _standing(self, about_sites: list[int]) -> _Standing:
        copies, held = self.index.copies, self.index.held
        return _Standing(
            held.to_bytes(held.bit_length() // 8 + 1),
            {number: copy.as_of for number, copy in copies.items()},
            {number: copies[number].revision for number in about_sites if number in copies},
        )

    def _answer(self, found: Found, arrived_at: float, standing: _Standing) -> Answer:
        held, watermarks, revisions = standing
        named = {*rows.sites_of(found.rows), *revisions}
        oldest = min(watermarks.values(), default=arrived_at)
        stale = 0
        if oldest < arrived_at - LAGGING_S:
            lagging = {n: at for n, at in watermarks.items() if at < arrived_at - LAGGING_S}
            stale = sum(at < arrived_at - BOUND_MS / 1000 for at in lagging.values())
            named.update(lagging)
            oldest = min((at for n, at in watermarks.items() if n not in named), default=arrived_at)
        by_site = {
            n: at_most_ms(arrived_at - watermarks[n]) for n in sorted(named) if n in watermarks
        }
        ages = Ages(held, by_site, at_most_ms(arrived_at - oldest), revisions)
        is_behind = 2 * stale > len(watermarks) or self.collection.may_lack_known_rows()
        servers = self._codec.compress(rows.join_bodies(found.rows))
        return Answer(self._rpc.name, is_behind, ages, servers, found.is_all)

    def _age_of_available_ms(self) -> float:
        now = self._clock.monotonic()
        ages = (at_most_ms(now - copy.as_of) for copy in self.index.copies.values())
        return max((age for age in ages if age <= BOUND_MS), default=0)
