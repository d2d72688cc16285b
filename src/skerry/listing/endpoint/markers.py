"""From a marker to a position in a listing's order.

Stock clients send the id of the last row, and outside the default order only that server's fields
say where it stands. They are read at its home, as no listing has had a later version.

That server may have changed since it was listed, and nothing remembers where a page had it. So a
page goes on from the earliest place in which it can have stood. It is refused if a row lies before
the latest, as to list that row could repeat pages without end, and to leave it out could skip it.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace

from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.listing import rows
from skerry.listing.endpoint.merge import MixedPage
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.query import Listed, ListQuery
from skerry.mapper import Homes
from skerry.models.servers import Server, site_number_of
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere, Invalid, SkerryError, Unavailable

SITE_TIMEOUT_S = 3.0
_CHANGED_BY_DELETION = frozenset(("updated_at", "vm_state", "status"))
_NEVER_CHANGED = frozenset(("created_at", "id", "site"))
_LAST_TEXT = chr(0x10FFFF) * 256
_LAST_MS = 2**48 - 1

# It takes a token and an id, and also finds a server that was lately deleted.
FIND = Method[tuple[str, str], Server | None](
    "listing.find", tuple[str, str], Server | None, may_shed=True
)


class Start(NamedTuple):
    """Of a page."""

    after: bytes | None = None
    # The latest place at which the page before it may have ended, if its marker may have moved.
    latest: bytes | None = None


class Markers:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        mirror: Mirror,
        ask_index: Callable[[Caller, str, bool], Awaitable[Listed | None]],
    ) -> None:
        self._homes, self._tokens, self._mirror, self._ask_index = homes, tokens, mirror, ask_index
        homes.rpc.serve(FIND, self._serve_find, any_node)

    async def start(self, caller: Caller, query: ListQuery) -> Start:
        if (marker := query.marker) is None:
            return Start()
        number = site_number_of(marker)
        if query.is_by_id and number is None:
            raise Invalid(f"The marker {marker[:100]!r} is not a server's id.")
        if query.is_by_id or number is None:
            return Start(query.position_at(marker))
        server = await self._server(caller, query, marker, number)
        places = {_outermost(server, query, is_highest) for is_highest in (False, True)}
        return Start(*sorted(places, reverse=query.descending))

    async def _server(self, caller: Caller, query: ListQuery, marker: str, number: int) -> Server:
        home = self._homes.topology.site_by_number(number)
        if home and not home.retired and (server := await self._find(caller, home.name, marker)):
            is_as_listed = server.status != "DELETED" or query.with_deleted
            if is_as_listed or _CHANGED_BY_DELETION.isdisjoint(_keys(query)):
                return server
            raise Invalid(
                f"The marker {marker} has been deleted, which lost its place in a listing "
                f"sorted by {query.sort}. Use the link to the next page, which needs no server."
            )
        raise Invalid(
            f"The marker {marker} is not a server that exists or was lately deleted. In a listing "
            f"sorted by {query.sort}, use the link to the next page, which needs no server."
        )

    async def _find(self, caller: Caller, home: str, server_id: str) -> Server | None:
        with suppress(SkerryError):
            asked = caller.token, server_id
            return await self._homes.rpc.call_group(
                home, FIND, asked, SITE_TIMEOUT_S, HEDGE_AFTER_S
            )
        if known := await self._ask_index(caller, server_id, True):
            return known.server
        raise Unavailable(
            f"The marker is a server of {home}, which does not answer. Try again, or use the link "
            "to the next page."
        )

    async def _serve_find(self, _peer: Identity, asked: tuple[str, str]) -> Server | None:
        caller, server_id = await self._tokens.authenticate(asked[0]), asked[1]
        if not await self._mirror.refresh():
            raise Elsewhere(f"{self._homes.rpc.name} cannot reach a majority of its site.")
        row = site_number_of(server_id) and self._mirror.index.get(rows.id_bytes(server_id), True)
        server = rows.unpack(row) if row else None
        return server if server and caller.has("reader", server.project_id) else None


def _keys(query: ListQuery) -> list[str]:
    return query.sort.replace("-", "").split(",")


def with_end(page: MixedPage, query: ListQuery) -> MixedPage:
    """In an order in which rows move, a last page can link to one that stays empty."""
    if _NEVER_CHANGED.issuperset(_keys(query)):
        return page
    return replace(page, end=query.cursor_past_all())


def _outermost(server: Server, query: ListQuery, is_highest: bool) -> bytes:
    """Every version of the server has stood between its lowest and its highest place."""
    fields: dict[str, object] = {"id": server.id}
    for key in query.sort.split(","):
        name, is_high = key.removeprefix("-"), is_highest != key.startswith("-")
        if name in _NEVER_CHANGED or (name == "name" and server.first_name is None):
            fields[name] = getattr(server, name)
        elif name == "updated_at" and server.was_set_back:
            fields[name] = _LAST_MS if is_high else 0
        elif name == "updated_at":
            fields[name] = (max if is_high else min)(server.created_at, server.updated_at)
        else:
            fields[name] = _LAST_TEXT if is_high else ""
    return query.position(SimpleNamespace(**fields))


def after_moved_marker(page: MixedPage, query: ListQuery, start: Start) -> MixedPage:
    """From a page with a row to spare. Clients take a repeated marker for an endless list."""
    others = [row for row in page.rows if row.id != query.marker]
    first = query.position(others[0]) if others else page.cursor and query.position_at(page.cursor)
    if first and start.latest and query.is_past(start.latest, first):
        raise Invalid(
            f"The marker {query.marker} may have moved in a listing sorted by {query.sort}, so "
            "going on from it could skip servers. Use the link to the next page."
        )
    if len(others) > query.limit:
        del others[query.limit :]
        return replace(page, rows=others, cursor=query.cursor_after(others[-1]))
    return replace(page, rows=others)
