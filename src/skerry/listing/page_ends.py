"""Where a site's latest sorted pages ended, for clients that go on from their last row's id.

A client's next request may reach any node or worker of the site. So every node is told of each end,
and every node is asked, which outlasts a restart and a missed message.

One user's pages can end with the same server in different places. Each is open until a request
goes on from it, and an id may stand for any that is open. A listing's last page is never open, as
its client lacks nothing. Some clients go on from another row than the last, so a digest of each
row's place is kept too, and an id may also stand for where a page has had it since.
"""

from dataclasses import dataclass, field
from hashlib import blake2b

from skerry.listing.arrivals import Arrivals
from skerry.listing.neighbours import ask_site
from skerry.mapper import Homes
from skerry.mapper.selection import ID_BYTES
from skerry.net.rpc import Method
from skerry.net.topology import Identity

MAX_REMEMBERED = 16_384
MAX_PLACES = 8
DIGEST_BYTES, SERVER_BYTES, MAX_DIGESTS = 8, 5, 131_072
# Most pages are never gone on from. After this long, one gives way to the next with its server.
GIVEN_UP_AFTER_S = 900.0

# A page's user, order and direction.
Order = tuple[str, str, bool]
# Also where it went on from, where it ended, the digests of its rows' places, and if more follow.
_Page = tuple[Order, bytes | None, bytes | None, bytes, bool]
# Where pages ended with a server, whether any page had it in the place that was asked about, and
# whether one lately had it in a place of which only the digest is kept.
_Known = tuple[list[bytes], bool, bool]

PAGE_ENDED = Method[_Page, None]("listing.page_ended", _Page, None)
PAGE_END = Method[tuple[Order, bytes], _Known]("listing.page_end", tuple[Order, bytes], _Known)


@dataclass(slots=True)
class _Pages:
    """Those in one order that ended with one server."""

    # For a request that is repeated, or follows a last page, when none is open.
    last: bytes
    # How many bytes of digests came before the latest of them.
    noted_bytes: int = 0
    # By position: how many are open, and when the latest of them ended.
    open: dict[bytes, tuple[int, float]] = field(default_factory=dict)

    def give_way(self, now: float) -> None:
        self.open = {at: each for at, each in self.open.items() if now - each[1] < GIVEN_UP_AFTER_S}

    def add(self, position: bytes, now: float, descending: bool) -> None:
        self.open[position] = self.open.get(position, (0, now))[0] + 1, now
        if len(self.open) > MAX_PLACES:
            # A page that is taken to have ended earlier than it did skips nothing.
            first, second, *_ = sorted(self.open, reverse=descending)
            (count, at), (more, then) = self.open[first], self.open.pop(second)
            self.open[first] = count + more, max(at, then)

    def close(self, position: bytes) -> None:
        if position in self.open:
            self.last, (count, at) = position, self.open.pop(position)
            if count > 1:
                self.open[position] = count - 1, at


class PageEnds:
    def __init__(self, homes: Homes) -> None:
        self._rpc = rpc = homes.rpc
        # Both oldest first.
        self._pages: dict[tuple[Order, bytes], _Pages] = {}
        self._digests, self._noted_bytes = bytearray(), 0
        self._noted_at = Arrivals()
        rpc.serve(PAGE_ENDED, self._serve_ended, rpc.own_group)
        rpc.serve(PAGE_END, self._serve_end, rpc.own_group)

    def note(
        self, order: Order, began: bytes | None, positions: list[bytes], has_more: bool
    ) -> None:
        """The page has been dated, so it does not wait."""
        if began or positions:
            digests = b"".join(_digest(order, position) for position in positions)
            page = order, began, positions[-1] if positions else None, digests, has_more
            self._rpc.runtime.spawn(ask_site(self._rpc, PAGE_ENDED, page), "note a page's end")

    async def places(self, order: Order, now: bytes) -> list[bytes]:
        """Where a client may have been given the server that is now there. Empty if unknown."""
        known = await ask_site(self._rpc, PAGE_END, (order, now))
        if any(is_lost for *_, is_lost in known):
            return []
        ends = [position for positions, *_ in known for position in positions]
        return ends or [now for _, is_listed, _ in known if is_listed]

    async def _serve_ended(self, _peer: Identity, page: _Page) -> None:
        order, began, ended, digests, has_more = page
        if began and (pages := self._pages.get((order, began[-ID_BYTES:]))):
            pages.close(began)
        if ended:
            key = order, ended[-ID_BYTES:]
            self._pages[key] = pages = self._pages.pop(key, None) or _Pages(ended)
            pages.noted_bytes, now = self._noted_bytes, self._rpc.runtime.clock.monotonic()
            pages.give_way(now)
            if has_more:
                pages.add(ended, now, descending=order[2])
            else:
                pages.last = ended
            if len(self._pages) > MAX_REMEMBERED:
                del self._pages[next(iter(self._pages))]
        self._noted_at.note(self._rpc.runtime.clock.monotonic(), self._noted_bytes)
        self._digests += digests
        self._noted_bytes += len(digests)
        del self._digests[: -DIGEST_BYTES * MAX_DIGESTS]

    async def _serve_end(self, _peer: Identity, asked: tuple[Order, bytes]) -> _Known:
        order, now = asked
        pages, moment = (
            self._pages.get((order, now[-ID_BYTES:])),
            self._rpc.runtime.clock.monotonic(),
        )
        since = pages.noted_bytes if pages else 0
        is_listed = _digest(order, now) in self._listed(order, now, since)
        if pages and is_listed:
            pages.give_way(moment)
        known = [now, *([pages.last, *pages.open] if pages else [])]
        lately = max(since, self._noted_at.floor(moment - GIVEN_UP_AFTER_S, self._noted_bytes))
        is_lost = bool(self._listed(order, now, lately) - {_digest(order, at) for at in known})
        ends = [*pages.open, *[now] * is_listed] or [pages.last] if pages else []
        return ends, is_listed, is_lost

    def _listed(self, order: Order, position: bytes, since_bytes: int) -> set[bytes]:
        """The digests of the places in which pages have had that position's server."""
        digests, server, found = (
            self._digests,
            _digest(order, position)[:SERVER_BYTES],
            set[bytes](),
        )
        at = max(len(digests) - (self._noted_bytes - since_bytes), 0)
        while (at := digests.find(server, at)) >= 0:
            if at % DIGEST_BYTES == 0:
                found.add(bytes(digests[at : at + DIGEST_BYTES]))
            at += 1
        return found


def _digest(order: Order, position: bytes) -> bytes:
    """Its first bytes are the server's, wherever that stands."""
    parts = (position[-ID_BYTES:], SERVER_BYTES), (position, DIGEST_BYTES - SERVER_BYTES)
    return b"".join(blake2b(repr(order).encode() + p, digest_size=n).digest() for p, n in parts)
