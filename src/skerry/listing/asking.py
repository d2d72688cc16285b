"""A site's request to the nearest index node that can answer it well."""

from typing import NamedTuple, TypeVar

from skerry.listing.protocol import Answer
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


class Asked(NamedTuple):
    answer: Answer
    # No later than the request's arrival at the index.
    asked_at: float


class Indexes:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._clock = rpc, rpc.runtime.clock
        self._lines: list[tuple[str, list[str]]] | None = None
        rpc.topology.watch(self._forget_lines)

    async def ask(
        self, method: Method[Request, Answer], request: Request, patience: Patience
    ) -> Asked | None:
        """The first answer from a node that is not behind, or else the best, or else None."""
        deadline = self._clock.monotonic() + MAX_ASKING_S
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
                if best is None or _sites_held(answer) > _sites_held(best.answer):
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


def _sites_held(answer: Answer) -> int:
    return int.from_bytes(answer.ages.held).bit_count()
