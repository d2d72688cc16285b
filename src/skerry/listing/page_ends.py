"""Where a site's latest sorted pages ended, for clients that go on from their last row's id.

A client's next request may reach any node or worker of the site. So every node is told of each end,
and every node is asked, which outlasts a restart and a missed message.
"""

from skerry.listing.neighbours import ask_site
from skerry.mapper import Homes
from skerry.net.rpc import Method
from skerry.net.topology import Identity

MAX_REMEMBERED = 16_384

# A page's user, order, direction and last server.
End = tuple[str, str, bool, str]

PAGE_ENDED = Method[tuple[End, bytes], None]("listing.page_ended", tuple[End, bytes], None)
PAGE_END = Method[End, bytes | None]("listing.page_end", End, bytes | None)


class PageEnds:
    def __init__(self, homes: Homes) -> None:
        self._rpc = rpc = homes.rpc
        # Oldest first.
        self._positions: dict[End, bytes] = {}
        rpc.serve(PAGE_ENDED, self._serve_ended, rpc.own_group)
        rpc.serve(PAGE_END, self._serve_end, rpc.own_group)

    def note(self, end: End, position: bytes) -> None:
        """The page has been dated, so it does not wait."""
        self._rpc.runtime.spawn(
            ask_site(self._rpc, PAGE_ENDED, (end, position)), "note a page's end"
        )

    async def positions(self, end: End) -> list[bytes]:
        """They differ if some node missed the latest page that ended with that server."""
        return [position for position in await ask_site(self._rpc, PAGE_END, end) if position]

    async def _serve_ended(self, _peer: Identity, ended: tuple[End, bytes]) -> None:
        end, position = ended
        self._positions.pop(end, None)
        self._positions[end] = position
        if len(self._positions) > MAX_REMEMBERED:
            del self._positions[next(iter(self._positions))]

    async def _serve_end(self, _peer: Identity, end: End) -> bytes | None:
        return self._positions.get(end)
