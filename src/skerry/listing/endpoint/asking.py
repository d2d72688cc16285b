"""A site's request to the nearest index node that can answer it well.

Silence does not show that the site is cut off, as an answer may be slow or wait behind others. So a
listing waits until the near nodes have refused, their links are found dead, or its time is up. If
large answers were arriving meanwhile, it is refused, and names no site.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from skerry.listing.endpoint.merge import Copy
from skerry.listing.endpoint.turns import Turns
from skerry.listing.indexing.lateness import LAGGING_S
from skerry.listing.neighbours import ask_each
from skerry.listing.protocol import (
    CONFIRM,
    LOOK_UP,
    MAX_SENT_PAGE_BYTES,
    PAGE,
    POLL,
    Answer,
    Codec,
    PageRequest,
    expanded_bytes,
)
from skerry.listing.query import BOUND_MS, Rendered
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.routes import NEAR_REGIONS, index_line
from skerry.listing.spare_time import INDEX_SHARE, LAST_S, spare_s
from skerry.models.servers import Server
from skerry.net.rpc import HEDGE_AFTER_S, Method, Rpc
from skerry.net.slow_members import may_ask_elsewhere
from skerry.net.topology import Group, Identity, IndexPart
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import (
    Forbidden,
    OutcomeUnknown,
    Overloaded,
    Unauthenticated,
    Unavailable,
)

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The last two: an index does not accept an admin's token that is good only at one site.
NO_ANSWER = (Unavailable, OutcomeUnknown, Unauthenticated, Forbidden)
# A page that was too old when it came is asked for again with this share of its rows,
SMALLER_SHARE = 0.25
# unless it was too small for its size to be the cause. Some clients read only one page.
SMALL_PAGE_BYTES = SMALLER_SHARE * MAX_SENT_PAGE_BYTES


# To the asker's own node, which has the links of its API workers too.
IS_CROWDED = Method[IndexPart, bool]("listing.is_crowded", IndexPart, bool)


class Patience(NamedTuple):
    """For the site's own region; the others together are given twice as long."""

    timeout_s: float
    # How long a sound index may take, beyond its round trip.
    hedge_after_s: float | None
    # Whether to wait on for an index that may only be slow.
    insists: bool = True


FOR_A_PAGE = Patience(SILENT_S, HEDGE_AFTER_S)
FOR_A_SEARCH = Patience(3.0, 1.0)


class Asked(NamedTuple):
    answer: Answer
    # No later than the request's arrival at the index.
    asked_at: float


@dataclass(slots=True)
class _Inquiry:
    """One request, which may be under way at several regions."""

    method: Method[Any, Answer]
    request: Any
    part: IndexPart
    patience: Patience
    made_at: float
    best: Asked | None = None
    answers: list[Asked] = field(default_factory=list)
    regions: list[asyncio.Task[None]] = field(default_factory=list)
    was_kept_waiting: bool = False
    # Of a region that had no index node with room. It stands unless another region answers.
    refusal: Overloaded | None = None

    def request_at(self, now: float) -> Any:
        """A poll's time counts back from when it is sent, and it may have waited for a region."""
        if self.method is not POLL or self.request.since_s is None:
            return self.request
        return replace(self.request, since_s=self.request.since_s + now - self.made_at)

    @property
    def is_settled(self) -> bool:
        return self.best is not None and not self.best.answer.is_behind

    @property
    def is_usable(self) -> bool:
        """A node that refuses a poll speaks only for itself."""
        best = self.best
        return best is not None and not (best.answer.is_outdated or best.answer.refusal)

    @property
    def hears_most(self) -> bool:
        """Otherwise the fault is likely that index's own, and a farther one may know better."""
        if self.best is None or not self.is_usable:
            return False
        held, stale = _held_and_stale(self.best.answer)
        return 2 * stale <= held


class Answered(NamedTuple):
    answer: Answer
    copy: Copy
    size_bytes: int
    # From the other index nodes that answered, which may hear a site that this one names.
    others: tuple[Copy, ...] = ()


class Indexes:
    def __init__(self, rpc: Rpc, codec: Codec) -> None:
        self._rpc, self._clock, self._codec = rpc, rpc.runtime.clock, codec
        self.turns = Turns()
        self._lines: dict[IndexPart, list[tuple[str, list[str]]]] = {}
        self._waiting_on: Counter[str] = Counter()
        rpc.topology.watch(self._forget_lines)
        rpc.serve(IS_CROWDED, self._serve_is_crowded, lambda peer: peer.name == rpc.name)

    async def ask(
        self,
        method: Method[Request, Answer],
        request: Request,
        part: IndexPart,
        patience: Patience,
        held: Answered | None = None,
    ) -> Answered | None:
        """`held` has the rows whose digest the request names."""
        made_at, answered = self._clock.monotonic(), None
        inquiry = _Inquiry(method, request, part, patience, made_at)
        while best := await self._best(inquiry):
            await self.turns.take(expanded_bytes(best.answer.servers))
            answered, asked = self.unpack(best, request, held), inquiry.request
            if method is PAGE and best.answer.is_behind and _held_and_stale(best.answer)[1]:
                rest = (self.unpack(a, request, held) for a in inquiry.answers if a is not best)
                answered = answered._replace(others=tuple(each.copy for each in rest))
            if not (patience.insists and self._has_aged(answered.copy)):
                return answered
            self._rpc.runtime.counts["listing_pages_asked_twice"] += 1
            if isinstance(asked, PageRequest) and len(best.answer.servers) > SMALL_PAGE_BYTES:
                count = math.ceil(len(answered.copy.servers) * SMALLER_SHARE)
                asked = replace(asked, count=max(count, 1))
            inquiry = _Inquiry(method, asked, part, patience, made_at)
        if patience.insists and inquiry.was_kept_waiting and await self._is_crowded(part):
            raise Unavailable(
                "The links to the listing index are full of other pages. Try again shortly."
            )
        return answered

    async def _is_crowded(self, part: IndexPart) -> bool:
        with suppress(*NO_ANSWER):
            return await self._rpc.call(self._rpc.name, IS_CROWDED, part, LAST_S)
        return True

    async def _serve_is_crowded(self, _node: Identity, part: IndexPart) -> bool:
        since, near = self._clock.monotonic() - BOUND_S, self._read_lines(part)[:NEAR_REGIONS]
        return any(self._rpc.is_crowded(name, since) for _, members in near for name in members)

    def _has_aged(self, copy: Copy) -> bool:
        """Whether it would name a site that was not even lagging when the index was reached."""
        now = self._clock.monotonic()
        if now - copy.asked_at < BOUND_S - LAGGING_S:
            return False
        lagging = copy.date(copy.sites, copy.asked_at + BOUND_S - LAGGING_S)[1]
        return copy.date(copy.sites, now)[1] != lagging

    def unpack(self, best: Asked, request: object, held: Answered | None) -> Answered:
        servers: Sequence[Server | Rendered] = ()
        answer, size = best.answer, 0
        if held and answer.digest and answer.digest == held.answer.digest:
            servers, size = held.copy.servers, held.size_bytes
        elif answer.servers:
            unpack = (
                self._codec.unpack_rendered if answer.is_rendered else self._codec.unpack_servers
            )
            servers, size = unpack(answer.servers), expanded_bytes(answer.servers)
        sites = int.from_bytes(answer.ages.held)
        if isinstance(request, PageRequest) and sites >> request.without_site & 1:
            sites ^= 1 << request.without_site
        copy = Copy(servers, answer.is_all, sites, answer.ages, best.asked_at)
        return Answered(answer, copy, size)

    async def _best(self, inquiry: _Inquiry) -> Asked | None:
        """The first answer from a node that is not behind, or else the best, or else None."""
        began_at, patience, tasks = self._clock.monotonic(), inquiry.patience, inquiry.regions
        last_at = began_at + spare_s(self._clock, INDEX_SHARE)
        ends_at = min(began_at + 3 * patience.timeout_s, last_at)
        try:
            for place, (region, members) in enumerate(self._regions(inquiry.part)):
                tasks.append(asyncio.create_task(self._ask_region(inquiry, region, members)))
                until = min(began_at + (place + 1) * patience.timeout_s, ends_at)
                await self._wait(inquiry, tasks[-1:], until)
                if inquiry.is_settled:
                    return inquiry.best
                self._rpc.runtime.counts["listing_regions_passed_over"] += 1
                is_enough = place + 1 >= NEAR_REGIONS and inquiry.hears_most
                if is_enough or self._clock.monotonic() >= ends_at:
                    break
            await self._wait(inquiry, tasks[1:], ends_at)
            silent = [task for task in tasks[:NEAR_REGIONS] if not task.done()]
            if silent and patience.insists and not inquiry.is_usable:
                await self._wait(inquiry, silent, last_at)
                inquiry.was_kept_waiting = not all(task.done() for task in silent)
            if inquiry.refusal and not inquiry.is_usable:
                raise inquiry.refusal
            return inquiry.best
        finally:
            for task in tasks:
                task.cancel()
                if task.done() and not task.cancelled():
                    task.exception()  # Only the first failure is raised.

    async def _wait(
        self, inquiry: _Inquiry, awaited: list[asyncio.Task[None]], until: float
    ) -> None:
        """Until those have ended, or any region has settled it."""
        while not (inquiry.is_settled or all(task.done() for task in awaited)):
            running = [task for task in inquiry.regions if not task.done()]
            left_s = max(until - self._clock.monotonic(), 0)
            done, _ = await asyncio.wait(running, timeout=left_s, return_when="FIRST_COMPLETED")
            if not done:
                return
            for task in filter(done.__contains__, running):
                task.result()

    async def _ask_region(self, inquiry: _Inquiry, region: str, members: list[str]) -> None:
        method, hedge_after_s = inquiry.method, inquiry.patience.hedge_after_s
        while members and not inquiry.is_settled:
            members, asked_at = sorted(members, key=self._reluctance), self._clock.monotonic()
            self._waiting_on[first := members[0]] += 1
            try:
                answer = await self._rpc.call_group(
                    region, method, inquiry.request_at(asked_at), TIMEOUT_S, hedge_after_s, members
                )
            except NO_ANSWER as error:
                if error.details.get("by_clock"):
                    raise
                return
            except Overloaded as error:
                if inquiry.refusal or not may_ask_elsewhere(error, self._rpc.runtime):
                    raise
                inquiry.refusal = error
                return
            finally:
                self._waiting_on[first] -= 1
            is_here, best = self._stands_here(answer.index), inquiry.best
            is_better = best is None or _merit(method, answer) > _merit(method, best.answer)
            # A cut site must list its own servers, whatever state its own index node is in.
            is_better &= not (inquiry.is_settled or (answer.is_outdated and is_here))
            inquiry.answers.append(Asked(answer, asked_at))
            if is_better or not answer.is_behind:
                inquiry.best = inquiry.answers[-1]
            members = [n for n in members if n != answer.index and answer.index in members]

    async def ask_any(
        self,
        method: Method[Request, Reply],
        request: Request,
        part: IndexPart,
        patience: Patience = FOR_A_PAGE,
    ) -> Reply | None:
        for region, members in self._read_lines(part)[:NEAR_REGIONS]:
            with suppress(*NO_ANSWER):
                timing = patience.timeout_s, patience.hedge_after_s
                return await self._rpc.call_group(region, method, request, *timing, members)
        return None

    async def reaches_one_elsewhere(self, part: IndexPart) -> bool:
        near = (name for _, members in self._read_lines(part)[:NEAR_REGIONS] for name in members)
        far = [name for name in near if not self._stands_here(name)]
        return bool(await ask_each(self._rpc, far, CONFIRM, None, SILENT_S))

    def sites_heard_within(self, seconds: float, part: IndexPart) -> set[str]:
        """At a node: where the index nodes stand whose links have spoken."""
        rpc, names = self._rpc, (name for _, members in self._read_lines(part) for name in members)
        heard = (rpc.topology.member(name) for name in names if rpc.has_heard_within(name, seconds))
        return {member.site for member in heard if member}

    def _regions(self, part: IndexPart) -> Iterator[tuple[str, list[str]]]:
        """The near ones, and then the next that this node has a link to and may find alive."""
        rpc, lines = self._rpc, self._read_lines(part)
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

    def _forget_lines(self, _changed: list[Group]) -> None:
        self._lines = {}

    def _read_lines(self, part: IndexPart) -> list[tuple[str, list[str]]]:
        if part not in self._lines:
            topology = self._rpc.topology
            line = index_line(topology, topology.group(self._rpc.site), part)
            self._lines[part] = [
                (region, sorted(members, key=self._distance)) for region, members in line
            ]
        return self._lines[part]


def _merit(method: Method[Request, Answer], answer: Answer) -> tuple[float, ...]:
    """More sites held, and then fewer of them past the bound. An outdated node holds none.

    For one server, only the revision of its site counts.
    """
    if method is LOOK_UP:
        return tuple(answer.ages.revisions.values())
    held, stale = _held_and_stale(answer)
    return held, -stale, -answer.unsure_for_s


def _held_and_stale(answer: Answer) -> tuple[int, int]:
    stale = sum(age_ms > BOUND_MS for age_ms in answer.ages.by_site.values())
    return int.from_bytes(answer.ages.held).bit_count(), stale
