"""Where a site's latest sorted pages had each server, for clients that go on from a row's id.

A client's next request may reach any node or worker of the site. So every node is told of each page
and every node is asked, which outlasts a restart and a missed message.

A request may be repeated, and does not say which page it follows. So an id stands for every place
in which its user was given that server, until a page has had it long afterwards. A page's last
place is kept whole, and of the others only a digest.
"""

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
# A place gives way to a page that has its server this much later.
GIVEN_UP_AFTER_S = 900.0

# A page's user, order and direction.
Order = tuple[str, str, bool]
# Also where it ended, and the digests of its rows' places.
_Page = tuple[Order, bytes, bytes]
# A server's places, and whether it had one more of which only the digest is kept.
_Known = tuple[list[bytes], bool]

PAGE_ENDED = Method[_Page, None]("listing.page_ended", _Page, None)
PAGE_END = Method[tuple[Order, bytes], _Known]("listing.page_end", tuple[Order, bytes], _Known)


class PageEnds:
    def __init__(self, homes: Homes) -> None:
        self._rpc = rpc = homes.rpc
        # By order and server: where pages ended with it, and the offset of that place's digest.
        # All of these are oldest first.
        self._ends: dict[tuple[Order, bytes], dict[bytes, int]] = {}
        self._digests, self._noted_bytes = bytearray(), 0
        self._noted_at = Arrivals()
        rpc.serve(PAGE_ENDED, self._serve_ended, rpc.own_group)
        rpc.serve(PAGE_END, self._serve_end, rpc.own_group)

    def note(self, order: Order, positions: list[bytes]) -> None:
        """The page has been dated, so it does not wait."""
        if positions:
            page = order, positions[-1], b"".join(_digest(order, at) for at in positions)
            self._rpc.runtime.spawn(ask_site(self._rpc, PAGE_ENDED, page), "note a page's end")

    async def places(self, order: Order, now: bytes) -> list[bytes]:
        """Where a client may have been given the server that is now there. Empty if unknown."""
        known = await ask_site(self._rpc, PAGE_END, (order, now))
        if any(is_lost for _, is_lost in known):
            return []
        return [position for positions, _ in known for position in positions]

    async def _serve_ended(self, _peer: Identity, page: _Page) -> None:
        order, ended, digests = page
        self._noted_at.note(self._rpc.runtime.clock.monotonic(), self._noted_bytes)
        self._digests += digests
        self._noted_bytes += len(digests)
        del self._digests[: -DIGEST_BYTES * MAX_DIGESTS]
        key = order, ended[-ID_BYTES:]
        self._ends[key] = ends = self._ends.pop(key, {})
        ends.pop(ended, None)
        ends[ended] = self._noted_bytes - DIGEST_BYTES
        if len(ends) > MAX_PLACES:
            del ends[next(iter(ends))]
        if len(self._ends) > MAX_REMEMBERED:
            del self._ends[next(iter(self._ends))]

    async def _serve_end(self, _peer: Identity, asked: tuple[Order, bytes]) -> _Known:
        order, now = asked
        ends = self._ends.get((order, now[-ID_BYTES:]), {})
        listed = {_digest(order, at): offset for at, offset in ends.items()} | self._listed(*asked)
        if not listed:
            return [], False
        last = max(listed.values())
        since = self._noted_at.floor(self._noted_at.time_of(last + 1) - GIVEN_UP_AFTER_S, last)
        standing = [digest for digest, offset in listed.items() if offset >= since]
        whole = {_digest(order, at): at for at in (now, *ends)}
        places = [whole[digest] for digest in standing if digest in whole]
        return places, len(places) < len(standing)

    def _listed(self, order: Order, position: bytes) -> dict[bytes, int]:
        """The digests of the places of that position's server, each with its latest offset."""
        digests, server = self._digests, _digest(order, position)[:SERVER_BYTES]
        found, at, dropped = {}, 0, self._noted_bytes - len(digests)
        while (at := digests.find(server, at)) >= 0:
            if at % DIGEST_BYTES == 0:
                found[bytes(digests[at : at + DIGEST_BYTES])] = dropped + at
            at += 1
        return found


def _digest(order: Order, position: bytes) -> bytes:
    """Its first bytes are the server's, wherever that stands."""
    parts = (position[-ID_BYTES:], SERVER_BYTES), (position, DIGEST_BYTES - SERVER_BYTES)
    return b"".join(blake2b(repr(order).encode() + p, digest_size=n).digest() for p, n in parts)
