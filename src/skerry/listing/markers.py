"""From a marker to a position in a listing's order.

Stock clients send the id of the last row, and outside the default order only that server's fields
say where it stands. They are read where the row was, as another copy may hold another version.

That server may have changed since, so a site remembers where its latest pages ended. Of the two
places it takes the earlier, which can repeat rows and skips none.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from skerry.directory import Caller, Tokens
from skerry.listing import rows
from skerry.listing.merge import MixedPage
from skerry.listing.mirror import Mirror
from skerry.listing.page_ends import PageEnds
from skerry.listing.query import Listed, ListQuery
from skerry.mapper import Homes
from skerry.models.servers import Server, site_number_of
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere, Invalid, SkerryError, Unavailable

SITE_TIMEOUT_S = 3.0
_CHANGED_BY_DELETION = frozenset(("updated_at", "vm_state", "status"))

# It takes a token and an id, and also finds a server that was lately deleted.
FIND = Method[tuple[str, str], Server | None](
    "listing.find", tuple[str, str], Server | None, may_shed=True
)


class Markers:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        mirror: Mirror,
        ask_index: Callable[[Caller, str, bool], Awaitable[Listed | None]],
    ) -> None:
        self._homes, self._tokens, self._mirror, self._ask_index = homes, tokens, mirror, ask_index
        self._ends = PageEnds(homes)
        homes.rpc.serve(FIND, self._serve_find, any_node)

    def note(self, caller: Caller, query: ListQuery, page: MixedPage) -> None:
        if page.rows and not query.is_by_id:
            end = caller.user_id, query.sort, query.descending, page.rows[-1].id
            self._ends.note(end, query.position(page.rows[-1]))

    async def position(self, caller: Caller, query: ListQuery) -> tuple[bytes | None, bool]:
        """Also whether the marker's server is now past that."""
        now, marker = await self._current_position(caller, query), query.marker or ""
        if now is None or query.is_by_id or site_number_of(marker) is None:
            return now, False
        listed = await self._ends.positions((caller.user_id, query.sort, query.descending, marker))
        earliest = (max if query.descending else min)([now, *listed])
        return earliest, earliest != now

    async def _current_position(self, caller: Caller, query: ListQuery) -> bytes | None:
        if (marker := query.marker) is None:
            return None
        number = site_number_of(marker)
        if query.is_by_id and number is None:
            raise Invalid(f"The marker {marker[:100]!r} is not a server's id.")
        if query.is_by_id or number is None:
            return query.position_at(marker)
        home = self._homes.topology.site_by_number(number)
        if home and not home.retired:
            is_listed_by_home = home.name == self._homes.site or (
                home.name == query.site and not query.is_by_change
            )
            if server := await self._find(caller, home.name, marker, is_listed_by_home):
                keys = query.sort.replace("-", "").split(",")
                is_as_listed = server.status != "DELETED" or query.with_deleted
                if is_as_listed or _CHANGED_BY_DELETION.isdisjoint(keys):
                    return query.position(server)
                raise Invalid(
                    f"The marker {marker} has been deleted, which lost its place in a listing "
                    f"sorted by {query.sort}. Use the link to the next page, which needs no server."
                )
        raise Invalid(
            f"The marker {marker} is not a server that exists or was lately deleted. In a listing "
            f"sorted by {query.sort}, use the link to the next page, which needs no server."
        )

    async def _find(
        self, caller: Caller, home: str, server_id: str, is_listed_by_home: bool
    ) -> Server | None:
        if not is_listed_by_home and (known := await self._ask_index(caller, server_id, True)):
            return known.server
        with suppress(SkerryError):
            asked = caller.token, server_id
            return await self._homes.rpc.call_group(
                home, FIND, asked, SITE_TIMEOUT_S, HEDGE_AFTER_S
            )
        if is_listed_by_home and (known := await self._ask_index(caller, server_id, True)):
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


def without_marker(page: MixedPage, query: ListQuery) -> MixedPage:
    """From a page with a row to spare. Clients take a repeated marker for an endless list."""
    others = [row for row in page.rows if row.id != query.marker]
    if len(others) > query.limit:
        del others[query.limit :]
        return replace(page, rows=others, cursor=query.cursor_after(others[-1]))
    return replace(page, rows=others)
