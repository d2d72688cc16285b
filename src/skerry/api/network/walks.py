"""Reading ahead for a client that asks for each listed server's ports in turn.

openstacksdk's `list_servers()` does that, and each answer would take a round trip to the server's
site. Once a token has asked for several in the order of a listing, one page from the index answers
the next few hundred, each with its true age.
"""

from dataclasses import dataclass, field

from skerry.api.services import Services
from skerry.directory import Caller
from skerry.listing.query import Listed
from skerry.mapper.ages import BOUND_MS, EXACT, Age, AgedPage, at_most_ms
from skerry.mapper.fleet import FleetReader
from skerry.models.ports import Port
from skerry.models.servers import Server, site_number_of
from skerry.runtime.errors import Unavailable

# Ids that are asked for in no order fall this often in a row once in 360,000 tries.
STEPS_OF_A_WALK = 8
LONGEST_PAUSE_S = 2.0
ROWS_AHEAD = 300
MAX_WALKS = 32
# It leaves time to answer within the bound.
OLDEST_MS = BOUND_MS - 1000


@dataclass
class _Walk:
    last_id: str = ""
    last_at: float = 0.0
    steps: int = 0
    page: AgedPage[Server] = field(default_factory=lambda: AgedPage((), EXACT, None))
    read_at: float = -OLDEST_MS
    servers: dict[str, Server] = field(default_factory=dict)


class Walks:
    def __init__(self, services: Services) -> None:
        self._services, self._now = services, services.homes.runtime.clock.monotonic
        # By token, least recently used first.
        self._walks: dict[str, _Walk] = {}

    async def step(self, fleet: FleetReader, caller: Caller, server_id: str) -> Listed | None:
        """None if the server is to be read at its site."""
        if site_number_of(server_id) is None:
            return None
        walk = self._walks.pop(caller.token, _Walk())
        if server_id >= walk.last_id or self._now() > walk.last_at + LONGEST_PAUSE_S:
            walk = _Walk()
        self._walks[caller.token] = walk
        if len(self._walks) > MAX_WALKS:
            del self._walks[next(iter(self._walks))]
        before, walk.last_id, walk.last_at = walk.last_id, server_id, self._now()
        walk.steps += 1
        if walk.steps <= STEPS_OF_A_WALK:
            return None
        is_past_page = server_id < (walk.page.cursor or "")
        if is_past_page or walk.page.freshness.age_ms + self._elapsed_ms(walk) > OLDEST_MS:
            await self._read_ahead(walk, caller, before)
        if listed := self._last_of(walk):
            fleet.note_age(listed.age)
        return listed

    def port(self, caller: Caller, port_id: str) -> tuple[Port, Listed] | None:
        """One of the server that the caller's walk has just reached."""
        walk = self._walks.get(caller.token)
        if not (listed := walk and self._last_of(walk)):
            return None
        return next(((port, listed) for port in listed.server.ports if port.id == port_id), None)

    async def _read_ahead(self, walk: _Walk, caller: Caller, after: str) -> None:
        servers = self._services.listing.fleet(caller).query(Server)
        query, began_at = servers.where(project_id=caller.project_id), self._now()
        try:
            page = await query.order_by("-created_at").page(ROWS_AHEAD, after)
        except Unavailable:
            page = _Walk().page
        walk.page, walk.read_at, walk.servers = page, began_at, {s.id: s for s in page.rows}

    def _last_of(self, walk: _Walk) -> Listed | None:
        """Not one of this site, nor one of which this endpoint has since learned more."""
        server, forwarded = walk.servers.get(walk.last_id), self._services.listing.forwarded
        if server is None or server.site == self._services.homes.site:
            return None
        age_ms, is_unavailable = walk.page.age_of(server.id)
        dated_at = self._now()
        age_ms += self._elapsed_ms(walk)
        if is_unavailable or age_ms > OLDEST_MS or forwarded.has_news(server, walk.read_at):
            return None
        return Listed(server, Age(age_ms, dated_at), False)

    def _elapsed_ms(self, walk: _Walk) -> int:
        return at_most_ms(self._now() - walk.read_at)
