"""A site's request to the nearest index node that can answer it well."""

import math
from collections import Counter
from contextlib import suppress
from typing import NamedTuple, TypeVar

from skerry.listing.protocol import CONFIRM, LOOK_UP, Answer
from skerry.listing.query import BOUND_MS
from skerry.listing.routes import NEAR_REGIONS, index_line
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group
from skerry.runtime.errors import (
    Forbidden,
    OutcomeUnknown,
    SkerryError,
    Unauthenticated,
    Unavailable,
)

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The last two: an index does not accept an admin's token that is good only at one site.
NO_ANSWER = (Unavailable, OutcomeUnknown, Unauthenticated, Forbidden)


class Patience(NamedTuple):
    """For the site's own region; another region is given twice as long."""

    timeout_s: float
    hedge_after_s: float


# A lost packet is resent after about 240 ms, and asking the region's other node is quicker.
FOR_A_PAGE = Patience(1.2, 0.12)
FOR_A_SEARCH = Patience(3.0, 1.0)
MAX_ASKING_S = 7.0
# With this many under way, further requests are spread over the nodes instead of hedged.
BUSY_REQUESTS = 2
SHUN_S = 5.0
# While no near index answers, one more region is dialled this often.
SEEK_EVERY_S = 2.0


class Asked(NamedTuple):
    answer: Answer
    # No later than the request's arrival at the index.
    asked_at: float


class Indexes:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._clock = rpc, rpc.runtime.clock
        self._lines: list[tuple[str, list[str]]] | None = None
        self._asking = 0
        self._waiting_on: Counter[str] = Counter()
        self._failed_at: dict[str, float] = {}
        # How many far regions have been dialled since a near index last answered, and when.
        self._sought, self._sought_at = 0, -math.inf
        rpc.topology.watch(self._forget_lines)

    async def ask(
        self, method: Method[Request, Answer], request: Request, patience: Patience
    ) -> Asked | None:
        """The first answer from a node that is not behind, or else the best, or else None."""
        deadline = self._clock.monotonic() + MAX_ASKING_S
        is_busy = self._asking >= BUSY_REQUESTS
        self._asking += 1
        try:
            asked = await self._ask_least_busy(method, request, patience) if is_busy else None
            return asked or await self._ask_in_line(method, request, patience, deadline)
        finally:
            self._asking -= 1

    async def _ask_least_busy(
        self, method: Method[Request, Answer], request: Request, patience: Patience
    ) -> Asked | None:
        """Under loss one connection carries about 70 pages a second. Near that, a slow answer
        means a queue and not a lost packet, so asking twice would only make it longer.
        """
        lines, asked_at = self._read_lines(), self._clock.monotonic()
        members = [name for name in lines[0][1] if self._rpc.is_connected(name)] if lines else []
        members = [
            name for name in members if self._failed_at.get(name, -math.inf) < asked_at - SHUN_S
        ]
        if len(members) < 2:
            return None
        member = min(members, key=self._waiting_on.__getitem__)
        self._waiting_on[member] += 1
        try:
            answer = await self._rpc.call(member, method, request, patience.timeout_s)
            if not answer.is_behind:
                return Asked(answer, asked_at)
        except NO_ANSWER:
            pass
        finally:
            self._waiting_on[member] -= 1
        self._failed_at[member] = self._clock.monotonic()
        return None

    async def _ask_in_line(
        self, method: Method[Request, Answer], request: Request, patience: Patience, deadline: float
    ) -> Asked | None:
        began_at, lines = self._clock.monotonic(), self._read_lines()
        near = await self._ask_regions(lines[:NEAR_REGIONS], method, request, patience, deadline)
        if near and not near.answer.is_outdated:
            self._sought = 0
            return near
        # Only in the time that the near regions left over, so that a cut site waits no longer.
        deadline = min(deadline, began_at + 3 * patience.timeout_s)
        patience = Patience(2 * patience.timeout_s, 2 * patience.hedge_after_s)
        far = await self._ask_regions(self._far_line(), method, request, patience, deadline)
        return far or near

    def _far_line(self) -> list[tuple[str, list[str]]]:
        """A far region that is connected. Only the first to be dialled is worth waiting for."""
        far, now = self._read_lines()[NEAR_REGIONS:], self._clock.monotonic()
        if connected := [line for line in far if any(map(self._rpc.is_connected, line[1]))]:
            return connected[:NEAR_REGIONS]
        if far and now - self._sought_at > SEEK_EVERY_S:
            for member in far[self._sought % len(far)][1]:
                self._rpc.runtime.spawn(self._dial(member), "seek a listing index")
            self._sought, self._sought_at = self._sought + 1, now
        return far[:1] if self._sought <= 1 else []

    async def _dial(self, member: str) -> None:
        with suppress(SkerryError):
            await self._rpc.call(member, CONFIRM, None, SEEK_EVERY_S)

    async def _ask_regions(
        self,
        lines: list[tuple[str, list[str]]],
        method: Method[Request, Answer],
        request: Request,
        patience: Patience,
        deadline: float,
    ) -> Asked | None:
        best = None
        for scale, (region, members) in enumerate(lines, start=1):
            while members and (asked_at := self._clock.monotonic()) < deadline:
                timeout_s = min(scale * patience.timeout_s, deadline - asked_at)
                try:
                    answer = await self._rpc.call_group(
                        region, method, request, timeout_s, scale * patience.hedge_after_s, members
                    )
                except NO_ANSWER:
                    break
                if not answer.is_behind:
                    return Asked(answer, asked_at)
                is_better = best is None or _merit(method, answer) > _merit(method, best.answer)
                # A cut site must list its own servers, whatever state its own index node is in.
                if is_better and not (answer.is_outdated and self._stands_here(answer.index)):
                    best = Asked(answer, asked_at)
                others = [member for member in members if member != answer.index]
                members = others if len(others) < len(members) else []
            self._rpc.runtime.counts["listing_regions_passed_over"] += 1
        return best

    async def ask_any(
        self,
        method: Method[Request, Reply],
        request: Request,
        patience: tuple[float, float | None] = FOR_A_PAGE,
    ) -> Reply | None:
        for region, members in self._read_lines()[:NEAR_REGIONS]:
            try:
                return await self._rpc.call_group(region, method, request, *patience, members)
            except NO_ANSWER:
                continue
        return None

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
