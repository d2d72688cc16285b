"""The outcomes of recent requests, so that a repeated request has one effect.

Every committed request is either remembered or stamped at or below `floor_ms`, and a request
stamped that low never runs. A stamp is the caller's wall clock, but it serves only as an ordered
label: a wrong clock costs its owner one round trip, in which the home says what stamp to use.

A leader's fast clock leaves the floor ahead of every right one. Stamps then move on from the
highest at a slow pace, the same at the home and at each writer, until the true time has caught up.
But a busy writer that still goes by the fast clock pulls them on at the full pace, until it pauses.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import msgspec

from skerry.runtime.errands import Asker
from skerry.runtime.errors import Overloaded, PackedError

# Outcomes are dropped a generation at a time, so each is kept for at least one whole generation.
GENERATION_S = 15.0
GENERATION_BYTES = 32 << 20
OUTCOME_OVERHEAD_BYTES = 200
# Without this limit, one fast clock would raise the floor above everybody else's stamps.
MAX_STAMP_AHEAD_MS = 3000
SLOW_MS_PER_S = 100
# A writer that goes at the full pace is refused after a longer pause.
PULL_LASTS_S = MAX_STAMP_AHEAD_MS / (1000 - SLOW_MS_PER_S)


class Told(NamedTuple):
    """What a writer has kept of a home's refusal of its stamp."""

    # From the writer's wall clock: of the home's, or of stamps that move on at the full pace.
    offset_ms: int
    stamp_ms: int
    # By the writer's monotonic clock.
    at: float

    def present_ms(self, wall_ms: int, now: float) -> int:
        return max(wall_ms + self.offset_ms, self.stamp_ms + int((now - self.at) * SLOW_MS_PER_S))


class Outcome(msgspec.Struct, array_like=True, frozen=True, gc=False):
    result: bytes = b""
    refusal: PackedError | None = None

    def unwrap(self) -> bytes:
        if self.refusal:
            raise self.refusal.unpack()
        return self.result


class TimedOutcome(Outcome, frozen=True, gc=False):
    """As a writer hears it. The times are not stored, so a repeat lacks the first two."""

    parked_s: float = 0.0
    commit_s: float = 0.0
    unbroken_s: float = math.inf
    """See `Machine.unbroken_s`. A refusal says nothing of an attempt from before that."""


class Receipt(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """The API request behind a write. It is in the log, but in no table or snapshot."""

    request_id: str
    asker: Asker
    # The node that took the request.
    peer: str
    procedure: str
    # The leader's wall clock, if the request's stamp was too far from that to date it.
    at_ms: int = 0

    def dated(self, stamp_ms: int, wall_ms: int) -> "Receipt":
        is_far = abs(stamp_ms - wall_ms) > MAX_STAMP_AHEAD_MS
        return msgspec.structs.replace(self, at_ms=wall_ms) if is_far else self


class Decided(msgspec.Struct):
    """What a party's transaction leaves for its leader, beside its writes and its result."""

    receipts: list[tuple[Receipt, Outcome]] = []
    # Of those that must wait: the place in the party, the transaction, the receipt and the cause.
    waiting: list[tuple[int, Callable[[Any], bytes], Receipt | None, Exception]] = []


class ReceiptKeeper(Protocol):
    def take(self, revision: int, at_ms: int, receipt: Receipt, outcome: Outcome) -> None:
        """As its write is applied, and again after a restart if it is still in the log."""

    async def secure(self) -> None:
        """Return once the log may drop every receipt that was taken."""


class Replayed(list[tuple[int, int, Receipt, Outcome]]):
    """Holds what a replica applies from its own log as it opens, before it has a keeper."""

    def take(self, revision: int, at_ms: int, receipt: Receipt, outcome: Outcome) -> None:
        self.append((revision, at_ms, receipt, outcome))

    async def secure(self) -> None:
        raise AssertionError("nothing is compacted while a replica opens")


class Outcomes:
    def __init__(self, floor_ms: int, now: float) -> None:
        self.floor_ms = self.highest_ms = self._older_highest_ms = floor_ms
        self._current: dict[bytes, Outcome] = {}
        self._older: dict[bytes, Outcome] = {}
        # Freeing a generation at once would take milliseconds, so each new outcome frees two.
        self._forgotten: dict[bytes, Outcome] = {}
        self._current_bytes = 0
        self._current_since = now
        # The highest that any recorded stamp would be by the slow pace, less the pace since zero.
        self._slow_from_ms = floor_ms - int(now * SLOW_MS_PER_S)
        # That number when it last gained noticeably, and when a writer's pace last caused that.
        self._marked_ms, self._pulled_at = self._slow_from_ms, -math.inf

    def __len__(self) -> int:
        return len(self._current) + len(self._older)

    def find(self, request_id: bytes) -> Outcome | None:
        return self._current.get(request_id) or self._older.get(request_id)

    def present_ms(self, wall_ms: int, now: float) -> int:
        """A stamp that is timely here, and at any leader that has applied about as much."""
        return max(wall_ms, self._slow_from_ms + int(now * SLOW_MS_PER_S), self.floor_ms + 1)

    def is_timely(self, stamp_ms: int, wall_ms: int, now: float) -> bool:
        return self.floor_ms < stamp_ms and (
            stamp_ms <= wall_ms or stamp_ms <= self.present_ms(wall_ms, now) + MAX_STAMP_AHEAD_MS
        )

    def check_stamp(self, stamp_ms: int, wall_ms: int, now: float) -> None:
        if not self.is_timely(stamp_ms, wall_ms, now):
            present_ms = self.present_ms(wall_ms, now)
            # At the slow pace, this writer would fall below the floor again and again.
            must_keep_up = stamp_ms <= self.floor_ms and now < self._pulled_at + PULL_LASTS_S
            raise Overloaded(
                "The request is too old for its home to run, or the two clocks disagree."
                " It was not run this time.",
                stamp_ms=present_ms,
                wall_ms=present_ms if must_keep_up else wall_ms,
            )

    def record(self, request_id: bytes, stamp_ms: int, outcome: Outcome, now: float) -> None:
        if now - self._current_since > GENERATION_S or self._current_bytes > GENERATION_BYTES:
            self.floor_ms, self._older_highest_ms = self._older_highest_ms, self.highest_ms
            self._forgotten, self._older, self._current = self._older, self._current, {}
            self._current_bytes, self._current_since = 0, now
        if len(forgotten := self._forgotten) > 1:
            forgotten.popitem()
            forgotten.popitem()
        self._current[request_id] = outcome
        self._current_bytes += len(outcome.result) + OUTCOME_OVERHEAD_BYTES
        if stamp_ms > self.highest_ms:
            self.highest_ms = stamp_ms
            if (slow_from_ms := stamp_ms - int(now * SLOW_MS_PER_S)) <= self._slow_from_ms:
                return
            self._slow_from_ms = slow_from_ms
            if (gain_ms := slow_from_ms - self._marked_ms) > SLOW_MS_PER_S:
                self._marked_ms = self._slow_from_ms
                # More is the jump of a leader's clock.
                if gain_ms <= MAX_STAMP_AHEAD_MS + SLOW_MS_PER_S:
                    self._pulled_at = now
