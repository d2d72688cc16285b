"""What a busy endpoint keeps from one page to the next. A quiet one keeps nothing.

An answer is reused with the time at which it was asked for, so a page states its true age. The
site's own rows and the endpoint's forwarded writes are never part of it: each page adds them anew.
When it is asked for again, the index sends the rows only if they have changed. The workers of
one node share their answers, and their renderings of the site's own rows.
"""

import asyncio
import math
from dataclasses import dataclass
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from skerry.listing.copies.renderings import Renderings
from skerry.listing.endpoint.asking import Answered, Asked, Indexes, Patience
from skerry.listing.protocol import PAGE, Answer, PageRequest
from skerry.listing.query import BOUND_MS, ListQuery, Rendered, Showing
from skerry.listing.rows import Row
from skerry.listing.spare_time import INDEX_SHARE, LAST_S, spare_s
from skerry.net.channel import encode
from skerry.runtime import Runtime
from skerry.runtime.errands import TIMEOUT_S, time_left

BUSY_PAGES_PER_S = 50
# A page that has spent this long cannot wait until a shared request gives up.
LATE_AFTER_S = 0.5
# However late it is, it waits for this share of its time, so that an overload still shares answers.
LATE_SHARE = 0.1
# Of that, for a worker, which sees only a part of its node's pages.
WORKERS_SHARE = 0.2
# An answer serves until its oldest available site is this old,
REUSE_UNTIL_MS = 1200
# and at least this long, so that one slow site does not send every page across the WAN.
REUSE_AT_LEAST_S = 0.1
KEEP_UNUSED_S = 10.0
MAX_ANSWER_BYTES = 32 << 20
# A larger one is unpacked only in its turn.
MAX_COMMON_ANSWER_BYTES = 256 << 10
# So that an answer outlasts the next few forwarded writes, each of which can take a row out of it.
SPARE_ROWS = 16

# It has the token, as an index may refuse one that this site accepts.
_key_of = attrgetter("token", "query", "part", "without_site", "style", "wants_row_ages")
_decode_common = msgspec.msgpack.Decoder(tuple[float, PageRequest, Answer, float]).decode


@dataclass(slots=True)
class _Shared:
    request: PageRequest
    outcome: asyncio.Future[Answered | Exception | None]
    good_until: float
    # This answer, or until it comes the one before.
    held: Answered | None
    size_bytes: int = 0

    def serves(self, request: PageRequest, now: float) -> bool:
        return now < self.good_until and _covers(self.request, request)


class Reuse:
    def __init__(self, runtime: Runtime, indexes: Indexes) -> None:
        self._runtime, self._clock = runtime, runtime.clock
        self._indexes = indexes
        self.is_busy = False
        self._renderings: Renderings | None = None
        self._pages, self._counting_since = 0, -math.inf
        # Oldest first.
        self._answers: dict[object, _Shared] = {}
        self._size_bytes = 0

    def count_page(self) -> None:
        if not self.is_busy and (now := self._clock.monotonic()) > self._counting_since + 1:
            self._pages, self._counting_since = 0, now
        self._pages += 1
        if not self.is_busy and self._has_served(BUSY_PAGES_PER_S):
            self.is_busy = True
            self._runtime.keep("keep listings while busy", self._forget_when_quiet)

    def _has_served(self, pages: float) -> bool:
        """A process with no room is busy at any rate, which pacing may keep below that count."""
        pages *= WORKERS_SHARE if self._runtime.commons else 1
        return self._pages >= (1 if self._runtime.charges.paced else pages)

    def render(self, rows: list[Row], showing: Showing, query: ListQuery) -> list[Rendered]:
        if self._renderings is None:
            commons = self._runtime.commons
            self._renderings = Renderings(showing.styles, commons.rows if commons else None)
        return self._renderings.of(rows, showing.style, query)

    async def ask(self, request: PageRequest, patience: Patience) -> Answered | None:
        if not self.is_busy or request.query.marker is not None:
            return await self._indexes.ask(PAGE, request, request.part, patience)
        key = _key_of(request)
        shared, now = self._answers.get(key), self._clock.monotonic()
        if not (shared and shared.serves(request, now)):
            shared = self._from_another_worker(key, request, shared) or shared
        if shared and shared.serves(request, now):
            self._runtime.counts["listing_answers_reused"] += 1
        else:
            held = shared.held if shared else None
            digest = (held and held.answer.digest) or b""
            wider = replace(request, count=request.count + SPARE_ROWS, held_digest=digest)
            outcome = asyncio.get_running_loop().create_future()
            # Other pages wait for this one, so that a slow WAN is not sent more.
            shared = _Shared(wider, outcome, now + patience.timeout_s, held)
            self._keep(key, shared)
            # In a task of its own, so that one client's leaving does not fail the others.
            self._runtime.spawn(self._fetch(key, shared, patience), "ask a listing index")
        if not shared.outcome.done():
            await asyncio.wait([shared.outcome], timeout=self._patience_s())
        if not shared.outcome.done():
            return await self._indexes.ask(PAGE, request, request.part, patience)
        if isinstance(answered := shared.outcome.result(), Exception):
            raise answered
        return answered

    def _patience_s(self) -> float:
        """A shared request has its own deadline, so a late page keeps time to ask by itself."""
        left_s, asking_s = time_left(self._clock), LAST_S * INDEX_SHARE
        if left_s > TIMEOUT_S - LATE_AFTER_S:
            return left_s - asking_s
        return max(spare_s(self._clock) - asking_s, left_s * LATE_SHARE)

    async def _fetch(self, key: object, shared: _Shared, patience: Patience) -> None:
        try:
            request = shared.request
            answered = await self._indexes.ask(PAGE, request, request.part, patience, shared.held)
        except Exception as error:  # Each page that waits raises it.
            self._forget(key)
            return shared.outcome.set_result(error)
        shared.outcome.set_result(answered)
        if answered and self._answers.get(key) is shared:
            shared.good_until = max(self._clock.monotonic() + REUSE_AT_LEAST_S, _young(answered))
            shared.held = answered = _with_rows(answered, shared.held)
            self._keep(key, shared)
            is_plain = answered.size_bytes <= MAX_COMMON_ANSWER_BYTES and not answered.others
            if is_plain and (commons := self._runtime.commons):
                told = shared.good_until, request, answered.answer, answered.copy.asked_at
                commons.answers.put(encode(key), encode(told))

    def _from_another_worker(
        self, key: object, request: PageRequest, own: _Shared | None
    ) -> _Shared | None:
        """They have one clock, so its times hold here."""
        if not ((commons := self._runtime.commons) and (told := commons.answers.get(encode(key)))):
            return None
        good_until, asked, answer, asked_at = _decode_common(told)
        shared = _Shared(asked, asyncio.get_running_loop().create_future(), good_until, None)
        if not shared.serves(request, self._clock.monotonic()):
            return None
        shared.held = self._indexes.unpack(
            Asked(answer, asked_at), asked, own.held if own else None
        )
        shared.outcome.set_result(shared.held)
        self._keep(key, shared)
        return shared

    def _keep(self, key: object, shared: _Shared) -> None:
        self._forget(key)
        shared.size_bytes = len(encode(shared.request)) + (
            shared.held.size_bytes if shared.held else 0
        )
        self._answers[key] = shared
        self._size_bytes += shared.size_bytes
        while self._size_bytes > MAX_ANSWER_BYTES:
            self._forget(next(iter(self._answers)))

    def _forget(self, key: object) -> None:
        if shared := self._answers.pop(key, None):
            self._size_bytes -= shared.size_bytes

    async def _forget_when_quiet(self) -> None:
        while self._has_served(BUSY_PAGES_PER_S / 2):
            self._pages = 0
            await asyncio.sleep(1)
            stale = self._clock.monotonic() - KEEP_UNUSED_S
            for key in [key for key, shared in self._answers.items() if shared.good_until < stale]:
                self._forget(key)
        self.is_busy, self._answers, self._size_bytes = False, {}, 0
        self._renderings = None


def _with_rows(answered: Answered, held: Answered | None) -> Answered:
    """As if the index had sent them again, for the workers that lack them."""
    answer = answered.answer
    if not (held and answer.digest and answer.digest == held.answer.digest):
        return answered
    whole = replace(answer, servers=held.answer.servers, is_rendered=held.answer.is_rendered)
    return answered._replace(answer=whole)


def _covers(asked: PageRequest, request: PageRequest) -> bool:
    return request.count <= asked.count and set(request.about_sites) <= set(asked.about_sites)


def _young(answered: Answered) -> float:
    """Until when. A site that is named as unavailable has no say, and a better index may answer."""
    if answered.answer.is_behind:
        return -math.inf
    ages = answered.answer.ages
    oldest_ms = max(age for age in (0, ages.others, *ages.by_site.values()) if age <= BOUND_MS)
    return answered.copy.asked_at + (REUSE_UNTIL_MS - oldest_ms) / 1000
