"""Carries a deadline across one link, so that it can only come sooner at the other end.

Each end counts the link's time from before its own part of the handshake. So once the link is open,
each knows without asking that the other's count has reached zero. From then on it adds its own
elapsed time, less any drift, to the last count that it heard. Delays and pauses only make that
bound lower, and wall clocks play no part.

A bound that is far too low takes time from every call. So an end tells its count at once if its
handshake was slow, and again whenever a frame may have been held up.
"""

from typing import Annotated

import msgspec

# The runtime's clock is never slewed, and a crystal is off by 0.01% or so.
MAX_DRIFT = 0.002
# Each hop keeps this share of the time, so that a late refusal still reaches the caller.
HOP_MARGIN = 0.05
TELL_EVERY_S = 120.0
# A call that seems to have taken longer than this may have been timed from a delayed count.
LONGEST_TRIP_S = 0.5

Seconds = Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)]


class Term(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A call's time to live, by its receiver's count."""

    sent_after: Seconds
    within_s: Seconds


class LinkClock:
    def __init__(self, began_at: float, now: float) -> None:
        self._began_at = began_at
        self._peer_count, self._heard_at = 0.0, now
        self.tell_at = now + TELL_EVERY_S
        self.note_trip(now - began_at, now)

    def tell(self, now: float) -> float:
        self.tell_at = now + TELL_EVERY_S
        return now - self._began_at

    def hear(self, peer_count: float, now: float) -> None:
        self._peer_count, self._heard_at = max(peer_count, self._bound(now)), now

    def note_trip(self, trip_s: float, now: float) -> None:
        if not 0 <= trip_s <= LONGEST_TRIP_S:
            self.tell_at = now

    def term_for(self, deadline: float, now: float) -> Term:
        return Term(self._bound(now), (deadline - now) * (1 - HOP_MARGIN))

    def deadline_of(self, term: Term, now: float) -> float:
        sent_after = self._began_at + term.sent_after
        self.note_trip(now - sent_after, now)
        return min(sent_after, now) + term.within_s

    def _bound(self, now: float) -> float:
        return self._peer_count + (now - self._heard_at) * (1 - MAX_DRIFT)
