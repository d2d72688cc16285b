"""One page from three sources: an index's rows, this site's own, and what this endpoint forwarded.

Merging comes before paging.
"""

from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

from zstandard import frame_content_size

from skerry.listing.asking import Asked
from skerry.listing.filters import Filters
from skerry.listing.forwarded import Note
from skerry.listing.protocol import Ages, Answer, Codec
from skerry.listing.query import BOUND_MS, Freshness, ListQuery, Rendered
from skerry.listing.search import NO_SITE, Found
from skerry.listing.views import position_of_row
from skerry.mapper.ages import at_most_ms
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Topology

# A forwarded call is answered within this long, which bounds the age of what it returned.
LONGEST_CALL_S = 10.0
# The age of a site that the index does not hold. Only a forwarded write can be from one.
NEVER_MS = 2**62


class SortedServers(NamedTuple):
    """Servers in the query's order."""

    servers: Sequence[Server | Rendered]
    is_all: bool


class Answered(NamedTuple):
    """An index's answer, with its rows unpacked."""

    answer: Answer
    asked_at: float
    batch: SortedServers
    size_bytes: int


def read_answer(asked: Asked | None, codec: Codec, held: Answered | None = None) -> Answered | None:
    if asked is None:
        return None
    answer = asked.answer
    if held and answer.digest and answer.digest == held.answer.digest:
        batch = SortedServers(held.batch.servers, answer.is_all)
        return Answered(answer, asked.asked_at, batch, held.size_bytes)
    unpack = codec.unpack_rendered if answer.is_rendered else codec.unpack_servers
    batch = SortedServers(unpack(answer.servers), answer.is_all)
    return Answered(answer, asked.asked_at, batch, frame_content_size(answer.servers))


def site_in(server_id: str) -> int:
    """A listed id's fourth group is its site, and slicing it out is cheaper than parsing the id."""
    return int(server_id[19:23], 16) - 0x8000


def of_site(listed: list[Server], site: int, query: ListQuery) -> list[Server | Rendered]:
    """A site is believed only about its own servers, of the project that it was asked for."""
    return [
        server
        for server in listed
        if site_number_of(server.id) == site and query.project_id in (None, server.project_id)
    ]


def overlay(
    indexed: Sequence[Server | Rendered],
    notes: list[Note],
    revisions: dict[int, int],
    query: ListQuery,
    filters: Filters,
    after: bytes | None,
) -> list[Server | Rendered]:
    """The index's rows with those replaced or removed of which this endpoint knows better."""
    if not notes:
        return list(indexed)
    servers = {server.id: server for server in indexed}
    for note in notes:
        if note.revision <= revisions.get(note.site, -1):
            continue
        if (server := note.server) is None:
            held = servers.get(note.server_id)
            # Only one project's rows come rendered, and the notes are then that project's.
            if held and (isinstance(held, Rendered) or held.project_id == note.project_id):
                del servers[note.server_id]
        else:
            servers.pop(server.id, None)
            position = query.position(server)
            if filters.admit(server) and query.is_past(position, after):
                servers[server.id] = server
    return list(servers.values())


def before_end(found: Found, other: SortedServers, query: ListQuery) -> Found:
    """The found rows that can still be on the page: those before the other source stops."""
    if other.is_all or not other.servers:
        return found
    end, sort = query.position(other.servers[-1]), query.sort
    count = bisect_left(
        found.rows, True, key=lambda r: query.is_past(position_of_row(r, sort), end)
    )
    return found if count == len(found.rows) else Found(found.rows[:count], True)


def cut_page(
    servers: list[Server | Rendered], sources: list[SortedServers], query: ListQuery
) -> tuple[list[Server | Rendered], str | None]:
    ends = [
        query.position(each.servers[-1]) for each in sources if each.servers and not each.is_all
    ]
    return query.cut(servers, ends)


class CurrentAges:
    """An index's ages, with all the time added that has passed here since it was asked."""

    def __init__(self, ages: Ages, asked_at: float, now: float) -> None:
        self.revisions = ages.revisions
        # Unavailable whatever its age.
        self.doubted_site = NO_SITE
        self._ages, self._asked_at, self.held = ages, asked_at, int.from_bytes(ages.held)
        self.move_to(now)

    def move_to(self, now: float) -> None:
        self._now, self._elapsed_ms = now, at_most_ms(now - self._asked_at)

    def site_age_ms(self, site: int) -> int:
        if not self.held >> site & 1:
            return NEVER_MS
        return max(self._ages.by_site.get(site, self._ages.others) + self._elapsed_ms, 0)

    def has_passed(self, note: Note) -> bool:
        """Whether every index that does not name the note's site as unavailable has its change."""
        return (self._now - note.noted_at) * 1000 > BOUND_MS and self.is_newer_than(note)

    def is_newer_than(self, note: Note) -> bool:
        return self.site_age_ms(note.site) < (self._now - note.noted_at) * 1000

    def age_of(self, notes: list[Note], exact_site: int, server_id: str) -> tuple[int, bool]:
        """A listed server's age, and whether its site is unavailable."""
        site = site_in(server_id)
        age_ms = 0 if site == exact_site else self.site_age_ms(site)
        if age_ms == NEVER_MS:
            noted_at = next(note.noted_at for note in notes if note.server_id == server_id)
            return at_most_ms(self._now - noted_at + LONGEST_CALL_S), True
        return age_ms, age_ms > BOUND_MS or site == self.doubted_site

    def freshness(self, sites: int, topology: Topology) -> Freshness:
        """Of the sites whose bits are set in `sites`."""
        elapsed_ms, stale, others = self._elapsed_ms, sites & ~self.held, sites & self.held
        if others >> self.doubted_site & 1:
            others, stale = others ^ 1 << self.doubted_site, stale | 1 << self.doubted_site
        ages = []
        for site, age_ms in self._ages.by_site.items():
            if others & (bit := 1 << site):
                others ^= bit
                ages.append(age_ms + elapsed_ms)
                stale |= bit if ages[-1] > BOUND_MS else 0
        if others:
            ages.append(self._ages.others + elapsed_ms)
            stale |= others if ages[-1] > BOUND_MS else 0
        age_ms = max((age for age in ages if 0 < age <= BOUND_MS), default=0)
        names = (
            [site.name for site in topology.sites() if stale >> site.number & 1] if stale else []
        )
        return Freshness(age_ms, BOUND_MS, tuple(names))
