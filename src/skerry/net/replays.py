"""Tells a new datagram from a copy of an earlier one, with no handshake.

A nonce begins with its sender's wall clock. One that is far from this node's is refused, and the
others are remembered until they would be. So a wrong clock costs a node its datagrams, and at
worst lets a copy through, which posts allow.
"""

from skerry.runtime import Runtime

NONCE_BYTES, _STAMP_BYTES = 12, 8
WINDOW_S = 10.0
MOST_REMEMBERED = 100_000


def new_nonce(runtime: Runtime) -> bytes:
    stamp_us = int(runtime.clock.wall() * 1e6)
    return stamp_us.to_bytes(_STAMP_BYTES, signed=True) + runtime.secret_bytes(4)


class ReplayWindow:
    def __init__(self, runtime: Runtime) -> None:
        self._clock = runtime.clock
        self._began_at = self._turned_at = runtime.clock.monotonic()
        self._newer: set[bytes] = set()
        self._older: set[bytes] = set()

    def has_seen(self, nonce: bytes) -> bool:
        return nonce in self._newer or nonce in self._older

    def take(self, nonce: bytes) -> bool:
        """For an authentic datagram that it has not seen. False if that could still be a copy."""
        now = self._clock.monotonic()
        if now > self._turned_at + 2 * WINDOW_S:
            self._older, self._newer, self._turned_at = self._newer, set(), now
        age_s = self._clock.wall() - int.from_bytes(nonce[:_STAMP_BYTES], signed=True) / 1e6
        # An earlier process may have taken what is older than this one.
        is_recent = -WINDOW_S < age_s < min(WINDOW_S, now - self._began_at)
        if not is_recent or len(self._newer) >= MOST_REMEMBERED:
            return False
        self._newer.add(nonce)
        return True
