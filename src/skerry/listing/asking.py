"""A site's request to the nearest index node that can answer it well."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import NamedTuple, TypeVar

from skerry.listing.protocol import LOOK_UP, Answer
from skerry.listing.query import BOUND_MS
from skerry.listing.rounds import RESEND_S, SILENT_S
from skerry.listing.routes import NEAR_REGIONS, index_line
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group
from skerry.runtime.errors import Forbidden, OutcomeUnknown, Unauthenticated, Unavailable

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The last two: an index does not accept an admin's token that is good only at one site.
NO_ANSWER = (Unavailable, OutcomeUnknown, Unauthenticated, Forbidden)


class Patience(NamedTuple):
    """For the site's own region; the others together are given twice as long."""

    timeout_s: float
    # How long a sound index may take.
    hedge_after_s: float | None


FOR_A_PAGE = Patience(SILENT_S, RESEND_S)
FOR_A_SEARCH = Patience(3.0, 1.0)


class Asked(NamedTuple):
    answer: Answer
    # No later than the request's arrival at the index.
    asked_at: float


class Indexes:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._clock = rpc, rpc.runtime.clock
        self._lines: list[tuple[str, list[str]]] | None = None
        self._waiting_on: Counter[str] = Counter()
        rpc.topology.watch(self._forget_lines)

    async def ask(
        self, method: Method[Request, Answer], request: Request, patience: Patience
    ) -> Asked | None:
        """The first answer from a node that is not behind, or else the best, or else None."""
        best: Asked | None = None
        ends_at = self._clock.monotonic() + 3 * patience.timeout_s
        for place, (region, members) in enumerate(self._regions()):
            while members and (asked_at := self._clock.monotonic()) < ends_at:
                timeout_s = ends_at - asked_at if place else patience.timeout_s
                # Under loss a connection carries about 70 pages a second, so the nodes share them.
                members = sorted(members, key=self._waiting_on.__getitem__)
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
                    return Asked(answer, asked_at)
                is_better = best is None or _merit(method, answer) > _merit(method, best.answer)
                # A cut site must list its own servers, whatever state its own index node is in.
                if is_better and not (answer.is_outdated and self._stands_here(answer.index)):
                    best = Asked(answer, asked_at)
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

    def _stands_here(self, name: str) -> bool:
        member = self._rpc.topology.member(name)
        return member is not None and member.site == self._rpc.site

    def _forget_lines(self, _changed: Group) -> None:
        self._lines = None

    def _read_lines(self) -> list[tuple[str, list[str]]]:
        if self._lines is None:
            topology = self._rpc.topology
            self._lines = index_line(topology, topology.group(self._rpc.site))
        return self._lines


def _merit(method: Method[Request, Answer], answer: Answer) -> tuple[int, ...]:
    """More sites held, and then fewer of them past the bound. An outdated node holds none.

    For one server, only the revision of its site counts.
    """
    if method is LOOK_UP:
        return tuple(answer.ages.revisions.values())
    stale = sum(age_ms > BOUND_MS for age_ms in answer.ages.by_site.values())
    return int.from_bytes(answer.ages.held).bit_count(), -stale
