"""A site's request to the nearest index node that can answer it well."""

import math
from collections import Counter
from typing import NamedTuple, TypeVar

from skerry.listing.protocol import Answer
from skerry.listing.query import BOUND_MS
from skerry.listing.routes import index_line
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group
from skerry.runtime.errors import Forbidden, OutcomeUnknown, Unauthenticated, Unavailable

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
        best = None
        for scale, (region, members) in enumerate(self._read_lines(), start=1):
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
                if best is None or _merit(answer) > _merit(best.answer):
                    best = Asked(answer, asked_at)
                others = [member for member in members if member != answer.index]
                members = others if len(others) < len(members) else []
            self._rpc.runtime.counts["listing_regions_passed_over"] += 1
        return best

    async def ask_any(self, method: Method[Request, Reply], request: Request) -> Reply | None:
        for region, members in self._read_lines():
            try:
                return await self._rpc.call_group(region, method, request, *FOR_A_PAGE, members)
            except NO_ANSWER:
                continue
        return None

    def _forget_lines(self, _changed: Group) -> None:
        self._lines = None

    def _read_lines(self) -> list[tuple[str, list[str]]]:
        if self._lines is None:
            topology = self._rpc.topology
            self._lines = index_line(topology, topology.group(self._rpc.site))
        return self._lines


def _merit(answer: Answer) -> tuple[int, int]:
    """More sites held, and then fewer of them past the bound. An outdated node holds none."""
    stale = sum(age_ms > BOUND_MS for age_ms in answer.ages.by_site.values())
    return int.from_bytes(answer.ages.held).bit_count(), -stale
