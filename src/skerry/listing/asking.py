"""A site's request to the nearest index node that can answer it well."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import NamedTuple, TypeVar

from zstandard import frame_content_size

from skerry.listing.merge import Copy
from skerry.listing.protocol import LOOK_UP, Answer, Codec, PageRequest
from skerry.listing.query import BOUND_MS, Rendered
from skerry.listing.rounds import SILENT_S
from skerry.listing.routes import NEAR_REGIONS, index_line
from skerry.models.servers import Server
from skerry.net.rpc import HEDGE_AFTER_S, Method, Rpc
from skerry.net.topology import Group
from skerry.runtime.errors import Forbidden, OutcomeUnknown, Unauthenticated, Unavailable

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The last two: an index does not accept an admin's token that is good only at one site.
NO_ANSWER = (Unavailable, OutcomeUnknown, Unauthenticated, Forbidden)


class Patience(NamedTuple):
    """For the site's own region; the others together are given twice as long."""

    timeout_s: float
    # How long a sound index may take, beyond its round trip.
    hedge_after_s: float | None


FOR_A_PAGE = Patience(SILENT_S, HEDGE_AFTER_S)
FOR_A_SEARCH = Patience(3.0, 1.0)


class _Asked(NamedTuple):
    answer: Answer
    # No later than the request's arrival at the index.
    asked_at: float


class Answered(NamedTuple):
    answer: Answer
    copy: Copy
    size_bytes: int


class Indexes:
    def __init__(self, rpc: Rpc, codec: Codec) -> None:
        self._rpc, self._clock, self._codec = rpc, rpc.runtime.clock, codec
        self._lines: list[tuple[str, list[str]]] | None = None
        self._waiting_on: Counter[str] = Counter()
        rpc.topology.watch(self._forget_lines)

    async def ask(
        self,
        method: Method[Request, Answer],
        request: Request,
        patience: Patience,
        held: Answered | None = None,
    ) -> Answered | None:
        """`held` has the rows whose digest the request names."""
        if (best := await self._best(method, request, patience)) is None:
            return None
        servers: Sequence[Server | Rendered] = ()
        answer, size = best.answer, 0
        if held and answer.digest and answer.digest == held.answer.digest:
            servers, size = held.copy.servers, held.size_bytes
        elif answer.servers:
            unpack = (
                self._codec.unpack_rendered if answer.is_rendered else self._codec.unpack_servers
            )
            servers, size = unpack(answer.servers), frame_content_size(answer.servers)
        sites = int.from_bytes(answer.ages.held)
        if isinstance(request, PageRequest) and sites >> request.without_site & 1:
            sites ^= 1 << request.without_site
        return Answered(
            answer, Copy(servers, answer.is_all, sites, answer.ages, best.asked_at), size
        )

    async def _best(
        self, method: Method[Request, Answer], request: Request, patience: Patience
    ) -> _Asked | None:
        """The first answer from a node that is not behind, or else the best, or else None."""
        best: _Asked | None = None
        ends_at = self._clock.monotonic() + 3 * patience.timeout_s
        for place, (region, members) in enumerate(self._regions()):
            while members and (asked_at := self._clock.monotonic()) < ends_at:
                timeout_s = ends_at - asked_at if place else patience.timeout_s
                members = sorted(members, key=self._reluctance)
                self._waiting_on[first := members[0]] += 1
                try:
                    answer = await self._rpc.call_group(
                        region, method, request, timeout_s, patience.hedge_after_s, members
                    )
                except NO_ANSWER:
                    break
                finally:
                    self._waiting_on[first] -= 1
                if not answer.is_behind:
                    return _Asked(answer, asked_at)
                is_better = best is None or _merit(method, answer) > _merit(method, best.answer)
                # A cut site must list its own servers, whatever state its own index node is in.
                if is_better and not (answer.is_outdated and self._stands_here(answer.index)):
                    best = _Asked(answer, asked_at)
                members = [n for n in members if n != answer.index and answer.index in members]
            self._rpc.runtime.counts["listing_regions_passed_over"] += 1
            if place + 1 >= NEAR_REGIONS and best and not best.answer.is_outdated:
                break
        return best

    async def ask_any(
        self, method: Method[Request, Reply], request: Request, patience: Patience = FOR_A_PAGE
    ) -> Reply | None:
        for region, members in self._read_lines()[:NEAR_REGIONS]:
            with suppress(*NO_ANSWER):
                return await self._rpc.call_group(region, method, request, *patience, members)
        return None

    def _regions(self) -> Iterator[tuple[str, list[str]]]:
        """The near ones, and then the next that this node has a link to and may find alive."""
        rpc, lines = self._rpc, self._read_lines()
        yield from lines[:NEAR_REGIONS]
        far = (
            (region, members)
            for region, members in lines[NEAR_REGIONS:]
            if any(map(rpc.is_connected, rpc.topology.names_in(region)))
            and not all(map(rpc.is_down, members))
        )
        yield from islice(far, NEAR_REGIONS)

    def _reluctance(self, name: str) -> int:
        """Under loss a WAN connection carries about 70 pages a second, so the nodes share them."""
        return -1 if self._waiting_on[name] and self._stands_here(name) else self._waiting_on[name]

    def _stands_here(self, name: str) -> bool:
        member = self._rpc.topology.member(name)
        return member is not None and member.site == self._rpc.site

    def _distance(self, name: str) -> float:
        topology, member = self._rpc.topology, self._rpc.topology.member(name)
        is_known = member and topology.find(member.site)
        return (
            topology.distance_ms(self._rpc.site, member.site) if member and is_known else math.inf
        )

    def _forget_lines(self, _changed: Group) -> None:
        self._lines = None

    def _read_lines(self) -> list[tuple[str, list[str]]]:
        if self._lines is None:
            topology = self._rpc.topology
            line = index_line(topology, topology.group(self._rpc.site))
            self._lines = [
                (region, sorted(members, key=self._distance)) for region, members in line
            ]
        return self._lines


def _merit(method: Method[Request, Answer], answer: Answer) -> tuple[int, ...]:
    """More sites held, and then fewer of them past the bound. An outdated node holds none.

    For one server, only the revision of its site counts.
    """
    if method is LOOK_UP:
        return tuple(answer.ages.revisions.values())
    stale = sum(age_ms > BOUND_MS for age_ms in answer.ages.by_site.values())
    return int.from_bytes(answer.ages.held).bit_count(), -stale
