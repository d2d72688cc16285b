"""How a set stands at each of its sites.

The counts come from the listing index, so showing a whole set takes one read. Only a site that is
not as the set says is asked why.
"""

import asyncio
import math
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.compute.sets.keeper import SetKeeper
from skerry.compute.sets.members import up_to_date_with
from skerry.compute.sets.planning import SetAtSite, is_active
from skerry.compute.sets.templates import as_reason
from skerry.compute.sets.tidying import serve_done_with
from skerry.compute.site.settings import require_all_known
from skerry.identity import Tokens
from skerry.mapper import Homes, replace
from skerry.mapper.ages import BOUND_MS, Freshness, at_most_ms
from skerry.mapper.fleet import FleetReader
from skerry.mapper.selection import MAX_PAGE_ROWS
from skerry.models.server_sets import ServerSet, Template
from skerry.models.servers import Server
from skerry.net.channel import PATIENCE_S
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.networks.asking import serve_at_leader
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Elsewhere, OutcomeUnknown, SkerryError, Unavailable

MOST_ASKED, ASK_TIMEOUT_S = 32, 2.0

_BEHIND = "The site has yet to hear of the set's latest change."
_OUT_OF_REACH = "Nothing recent is known of the site. If it is only cut off, it keeps its count."
_SILENT = "The site did not answer in time. If it is only cut off, it keeps its count."
_RETIRED = "The site is retired."
_NOT_ASKED = f"Only {MOST_ASKED} sites are asked why at a time. Add ?site= and this one's name."


class SiteStatus(Struct, frozen=True):
    site: str
    wanted: int
    # These are None if nothing is known of the site.
    servers: tuple[str, ...] | None = ()
    active: int | None = 0
    # Those of the active ones that have the set's present template.
    up_to_date: int | None = 0
    age_ms: int | None = 0
    reason: str | None = None

    @property
    def is_whole(self) -> bool:
        return self.up_to_date == self.wanted == len(self.servers or ())


class Question(Struct, frozen=True, array_like=True):
    token: str
    set_id: str
    # As the asker has the set.
    changed: int
    template: bytes


STATUS = Method[Question, SiteStatus]("sets.status", Question, SiteStatus)


def serve_status(homes: Homes, tokens: Tokens, keeper: SetKeeper) -> None:
    async def answer(_: Identity, question: Question) -> SiteStatus:
        caller = await tokens.authenticate(question.token)
        if not homes.is_leader:
            raise Elsewhere("This node does not lead its site.", homes.leader)
        require_all_known(reader := await homes.sync(ASK_TIMEOUT_S), homes.site)
        found = SetAtSite(homes, reader, question.set_id)
        if owned := found.wish or next(iter(found.members), None):
            caller.require("reader", owned.project_id)
        status = SiteStatus(homes.site, found.wanted)
        known = found.wish.template if found.wish else Template()
        has_it, is_known = up_to_date_with(reader, known), known.digest() == question.template
        for server in found.members:
            is_stamped = server.in_set is not None and server.in_set.template == question.template
            status = _counting(status, server, has_it(server) if is_known else is_stamped)
        is_behind = found.wish is None or found.wish.changed < question.changed
        return replace(
            status, reason=_BEHIND if is_behind else keeper.reason(question.set_id, found)
        )

    serve_at_leader(homes, STATUS, answer)
    serve_done_with(homes)


async def statuses(
    homes: Homes, fleet: FleetReader, token: str, wish: ServerSet, only: str | None
) -> tuple[list[SiteStatus], Freshness]:
    """By name, for the set's sites and any other that still has members, or for `only` that one."""
    topology, clock, names = homes.topology, homes.runtime.clock, (only,) if only else wish.sites
    found = {name: _unknown(name, wish.wanted_at(name)) for name in names}
    listed_at, amiss = clock.monotonic(), []
    # With no index in reach, the sites themselves may still be.
    with suppress(Unavailable):
        (listed, dated_at), freshness = await fleet.answer(partial(_listed, homes, wish, only))
        listed_at = freshness.dated_at
        listed = {name: _aged(each, listed_at - dated_at) for name, each in listed.items()}
        found |= {name: SiteStatus(name, wish.per_site, age_ms=freshness.age_ms) for name in names}
        found |= listed
        for name in found.keys() & freshness.unavailable_sites:
            last_known = listed.get(name) or _unknown(name, wish.per_site)
            found[name] = replace(last_known, reason=_OUT_OF_REACH)
    for name, status in found.items():
        if (site := topology.find(name)) is None:
            found[name] = replace(_unknown(name, status.wanted), reason=_OUT_OF_REACH)
        elif site.retired:
            found[name] = SiteStatus(name, status.wanted, reason=_RETIRED)
        elif not (status.is_whole or status.reason):
            found[name] = replace(status, reason=_NOT_ASKED)
            amiss.append(site)
    question = Question(token, wish.id, wish.changed, wish.template.digest())

    async def ask(name: str) -> None:
        within_s = time_left(clock, ASK_TIMEOUT_S)
        try:
            told = await homes.rpc.call_group(name, STATUS, question, within_s, PATIENCE_S)
            found[name] = replace(told, site=name, wanted=found[name].wanted)
        except OutcomeUnknown:
            found[name] = replace(found[name], reason=_SILENT)
        except SkerryError as error:
            reason = f"The site cannot say why: {as_reason(error.message)}"
            found[name] = replace(found[name], reason=reason)

    await asyncio.gather(*(ask(s.name) for s in topology.nearest(homes.site, amiss)[:MOST_ASKED]))
    now = clock.monotonic()
    aged = [_aged(found[name], now - listed_at) for name in sorted(found)]
    recent = {s.site: s.age_ms for s in aged if s.age_ms is not None and s.age_ms <= BOUND_MS}
    stale = tuple(s.site for s in aged if s.site not in recent or s.reason == _OUT_OF_REACH)
    return aged, Freshness(max(recent.values(), default=0), BOUND_MS, stale, now)


async def _listed(
    homes: Homes, wish: ServerSet, only: str | None, fleet: FleetReader
) -> tuple[dict[str, SiteStatus], float]:
    """The sites that have members, and the moment that their ages count back from."""
    has_it = up_to_date_with(homes.local, wish.template)
    after, found = None, dict[str, SiteStatus]()
    query = fleet.query(Server).where(project_id=wish.project_id, group_id=wish.id, site=only)
    first_read_at = math.inf
    while True:
        page = await query.page(MAX_PAGE_ROWS, after)
        first_read_at = min(first_read_at, page.freshness.dated_at)
        for server in page.rows:
            status = found.get(server.site) or SiteStatus(server.site, wish.wanted_at(server.site))
            age_ms = max(status.age_ms or 0, page.age_of(server.id)[0])
            found[server.site] = replace(_counting(status, server, has_it(server)), age_ms=age_ms)
        if (after := page.cursor) is None:
            return found, first_read_at


def _unknown(site: str, wanted: int) -> SiteStatus:
    return SiteStatus(site, wanted, None, None, None, None)


def _aged(status: SiteStatus, seconds: float) -> SiteStatus:
    if status.age_ms is None:
        return status
    return replace(status, age_ms=status.age_ms + at_most_ms(seconds))


def _counting(status: SiteStatus, server: Server, is_current: bool) -> SiteStatus:
    return replace(
        status,
        servers=tuple(sorted((*(status.servers or ()), server.id))),
        active=(status.active or 0) + is_active(server),
        up_to_date=(status.up_to_date or 0) + (is_active(server) and is_current),
    )
