"""One page from dated copies of sites. For each site the newest copy wins, and it dates the rows.

A copy is an index's answer, a site's own, or what this site kept for a cut. A note is a copy of one
row, which wins if it has a later revision than the site's winner. Merging comes before paging.
"""

import dataclasses
import math
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from operator import itemgetter

from msgspec.structs import replace

from skerry.listing.copies.search import Sought
from skerry.listing.endpoint.forwarded import Note
from skerry.listing.parts import is_in
from skerry.listing.protocol import NO_AGES, Ages
from skerry.listing.query import BOUND_MS, Freshness, ListQuery, Rendered
from skerry.mapper.ages import Age, AgedPage, at_most_ms
from skerry.models.servers import Server
from skerry.net.topology import Topology
from skerry.runtime.errors import Unavailable

# A forwarded call is answered within this long, which bounds the age of what it returned.
LONGEST_CALL_S = 10.0
# The age of a site that a copy does not hold.
NEVER_MS = 2**62
# Given to rows from an index's disk that may lack its last minutes.
UNKNOWN_AGE_S = 10 * 365 * 86_400.0
# Given to rows that are the last that were known, if no clock can say how old they are.
LAST_KNOWN_AGE_S = UNKNOWN_AGE_S / 2
# How long a page may wait for the index's other parts, and keep its rows' age of 0.
EXACT_FOR_S = 0.06

MixedPage = AgedPage[Server | Rendered]
_site_digits = itemgetter(slice(19, 23))


class FellSilent(Unavailable):
    """The same listing is answered if it is made again."""


@dataclasses.dataclass(slots=True, frozen=True)
class Copy:
    """What one source has of a page. Sets of sites are numbers, with bit n for site n."""

    # In the query's order, unless they are all that there are.
    servers: Sequence[Server | Rendered]
    is_all: bool
    sites: int
    ages: Ages = NO_AGES
    # No later than the moment from which those ages count.
    asked_at: float = -math.inf
    # The sites whose rows are linearizable, and so have an age of 0.
    exact: int = 0
    # The sites that are named as unavailable whatever their age.
    doubted: int = 0
    # Later rows may have been listed, so it shows no server to be absent from a site that it names.
    is_outdated: bool = False
    # Of a poll: the sites that it may name.
    left_out: int = 0
    # It is taken to have a note's change if it is at most this much older than the note.
    slack_s: float = LONGEST_CALL_S

    def age_ms(self, site: int, now: float) -> int:
        if self.exact >> site & 1:
            return 0
        if not self.sites >> site & 1:
            return NEVER_MS
        ages = self.ages
        return max(ages.by_site.get(site, ages.others) + at_most_ms(now - self.asked_at), 0)

    def has(self, note: Note, now: float) -> bool:
        """Whether it is as new as the note. Without a revision, its age or its row shows that."""
        if (revision := self.ages.revisions.get(note.site)) is not None:
            return note.revision <= revision
        if self.age_ms(note.site, now) < (now - note.noted_at + self.slack_s) * 1000:
            return True
        row = self._row(note)
        return row is not None and note.revision <= row.revision

    def dated_for(self, notes: list[Note], now: float) -> "Copy":
        """A row that it lacks may have been deleted since, while the note was on its way here.

        So that site is given the greatest age that such a note can have.
        """
        by_site = dict(self.ages.by_site)
        for note in notes:
            if note.server and note.site not in self.ages.revisions and not self._row(note):
                older_ms = _oldest_ms(note, now) - self.age_ms(note.site, now)
                if older_ms > 0 and not self.exact >> note.site & 1:
                    age_ms = self.ages.by_site.get(note.site, self.ages.others) + older_ms
                    by_site[note.site] = max(by_site.get(note.site, age_ms), age_ms)
        if by_site == self.ages.by_site:
            return self
        return dataclasses.replace(self, ages=replace(self.ages, by_site=by_site))

    def _row(self, note: Note) -> Server | None:
        rows = (s for s in self.servers if s.id == note.server_id and isinstance(s, Server))
        return next(rows, None)

    def date(self, sites: int, now: float) -> tuple[int, int]:
        """The greatest age among those of the sites that are available, and the others."""
        sites &= ~self.exact
        stale, others = sites & self.doubted, sites & ~self.doubted
        if not others:
            return 0, stale
        oldest_ms, elapsed_ms = 0, at_most_ms(now - self.asked_at)
        dated = [(1 << site, age_ms) for site, age_ms in self.ages.by_site.items()]
        for bits, age_ms in (*dated, (others, self.ages.others)):
            if bits := bits & others:
                others ^= bits
                if (age_ms := age_ms + elapsed_ms) > BOUND_MS:
                    stale |= bits
                elif age_ms > oldest_ms:
                    oldest_ms = age_ms
        return oldest_ms, stale


def exact_copy(site: int, servers: Sequence[Server | Rendered], is_all: bool) -> Copy:
    return Copy(servers, is_all, 1 << site, exact=1 << site)


def merge(
    sought: Sought,
    sites: int,
    copies: Sequence[Copy],
    notes: list[Note],
    topology: Topology,
    now: float,
) -> MixedPage:
    query, winners = sought.query, _winners(copies, sites, now)
    notes = [note for note in notes if not _winner(winners, note.site).has(note, now)]
    winners = [(copy.dated_for(notes, now), won) for copy, won in winners] if notes else winners
    servers: list[Server | Rendered] = []
    ends, age_ms, unknown, stale = [], 0, sites, 0
    for copy, won in winners:
        is_whole = won == copy.sites
        servers += (
            copy.servers if is_whole else [s for s in copy.servers if won >> site_in(s.id) & 1]
        )
        if copy.servers and not copy.is_all:
            ends.append(query.position(copy.servers[-1]))
        oldest_ms, late = copy.date(won, now)
        age_ms, unknown, stale = max(age_ms, oldest_ms), unknown & ~won, stale | late
    if notes:
        servers = _overlay(servers, notes, sought)
    servers, cursor = query.cut(servers, ends)
    groups = filter(None, map(topology.site_by_number, _numbers(stale | unknown)))
    named = [site for site in groups if stale >> site.number & 1 or topology.may_have_served(site)]
    is_blind = not all(_is_known(site.number, winners, copies, now) for site in named)
    freshness = Freshness(age_ms, BOUND_MS, tuple([site.name for site in named]), now)
    age_of = partial(_age_of, winners, notes, now)
    return AgedPage(
        servers,
        freshness,
        cursor,
        age_of,
        is_blind,
        query.cursor_after,
        source_of=_site_digits,
    )


def after_empty(empty: MixedPage, page: MixedPage) -> MixedPage:
    """A page that also answers for the empty one before it. Its age may be past the bound."""
    first, then = empty.freshness, page.freshness
    age_ms = max(Age(first.age_ms, first.dated_at).at(then.dated_at), then.age_ms)
    named = tuple(dict.fromkeys(first.unavailable_sites + then.unavailable_sites))
    is_blind = empty.is_blind or page.is_blind
    freshness = Freshness(age_ms, BOUND_MS, named, then.dated_at)
    return replace(page, freshness=freshness, is_blind=is_blind, wall=empty.wall)


def of_parts(
    query: ListQuery, pages: Sequence[MixedPage], topology: Topology, now: float
) -> MixedPage:
    """From each part's page, the rows of that part's projects. Any part can name a site for all."""
    named = dict.fromkeys(name for page in pages for name in page.freshness.unavailable_sites)
    silent = {topology.group(name).number for name in named}
    ages_s = [now - page.freshness.dated_at for page in pages]
    sources = {
        row.id: (row, part)
        for part, page in enumerate(pages)
        for row in page.rows
        if isinstance(row, Server) and is_in(part, row.project_id)
    }

    def aged(age_ms: int, part: int) -> int:
        is_exact = not age_ms and ages_s[part] < EXACT_FOR_S
        return 0 if is_exact else age_ms + at_most_ms(ages_s[part])

    def age_of(server_id: str) -> tuple[int, bool]:
        age_ms, is_unavailable = pages[part := sources[server_id][1]].age_of(server_id)
        return aged(age_ms, part), is_unavailable or site_in(server_id) in silent

    ends = [query.position_at(page.cursor) for page in pages if page.cursor]
    servers, cursor = query.cut([row for row, _ in sources.values()], ends)
    age_ms = max(aged(page.freshness.age_ms, part) for part, page in enumerate(pages))
    for row in servers if silent and query.updated_at__gte is not None else ():
        server, part = sources[row.id]
        is_unknown = site_in(row.id) in silent and server.status != "DELETED"
        if is_unknown and not pages[part].age_of(row.id)[1]:
            # That part would not list it again, so its poller would keep it as UNKNOWN.
            raise FellSilent("The index's parts disagree about a site. Ask again.")
    wall = min((page.wall for page in pages if page.wall is not None), default=None)
    freshness = Freshness(age_ms, BOUND_MS, tuple(named), now)
    is_blind = any(page.is_blind for page in pages)
    return AgedPage(servers, freshness, cursor, age_of, is_blind, query.cursor_after, wall)


def site_in(server_id: str) -> int:
    """A listed id's fourth group is its site, and slicing it out is cheaper than parsing the id."""
    return int(_site_digits(server_id), 16) - 0x8000


def _winners(copies: Iterable[Copy], sites: int, now: float) -> list[tuple[Copy, int]]:
    """Each copy that is the newest of any site, with those sites. The earlier wins a tie."""
    winners: list[tuple[Copy, int]] = []
    for copy in copies:
        won = copy.sites & sites
        for at, (rival, held) in enumerate(winners):
            for site in _numbers(held & won):
                if copy.age_ms(site, now) < rival.age_ms(site, now):
                    held ^= 1 << site
            winners[at], won = (rival, held), won & ~held
        winners.append((copy, won))
    return [(copy, won) for copy, won in winners if won]


_NO_COPY = Copy((), True, 0)


def _winner(winners: list[tuple[Copy, int]], site: int) -> Copy:
    for copy, won in winners:
        if won >> site & 1:
            return copy
    return _NO_COPY


def _is_known(
    site: int, winners: list[tuple[Copy, int]], copies: Sequence[Copy], now: float
) -> bool:
    """Whether the winner has the last rows that were known of it, or is newer than a copy that has.

    An age of years is no true one, and so shows nothing to be newer.
    """
    winner = _winner(winners, site)
    return any(
        copy.age_ms(site, now) < (UNKNOWN_AGE_S if copy is winner else LAST_KNOWN_AGE_S) * 1000
        for copy in copies
        if not copy.is_outdated
    )


def _numbers(sites: int) -> Iterator[int]:
    while sites:
        yield (lowest := sites & -sites).bit_length() - 1
        sites ^= lowest


def _overlay(
    listed: list[Server | Rendered], notes: list[Note], sought: Sought
) -> list[Server | Rendered]:
    query, servers = sought.query, {server.id: server for server in listed}
    for note in notes:
        held, server = servers.get(note.server_id), note.server
        is_gone = server is None or server.status == "DELETED"
        if is_gone and isinstance(held, Server) and held.status == "DELETED":
            continue
        if server is None:
            # Only one project's rows come rendered, and the notes are then that project's.
            if held and (isinstance(held, Rendered) or note.is_about(held.project_id)):
                del servers[note.server_id]
        else:
            servers.pop(server.id, None)
            if sought.filters.admit(server) and query.is_past(query.position(server), sought.after):
                servers[server.id] = server
    return list(servers.values())


def _age_of(
    winners: list[tuple[Copy, int]], notes: list[Note], now: float, server_id: str
) -> tuple[int, bool]:
    """A listed server's age, and whether its site is unavailable."""
    copy = _winner(winners, site := site_in(server_id))
    if copy is _NO_COPY:
        return _oldest_ms(next(n for n in notes if n.server_id == server_id), now), True
    age_ms = copy.age_ms(site, now)
    return age_ms, age_ms > BOUND_MS or bool(copy.doubted >> site & 1)


def _oldest_ms(note: Note, now: float) -> int:
    return at_most_ms(now - note.noted_at + LONGEST_CALL_S)
