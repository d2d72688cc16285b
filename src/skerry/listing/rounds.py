"""The beat of the streams. A collector publishes once a round, just after its sites have pushed.

Were the two hops not in step, a change would wait for both, and the same age would take twice the
messages. Only speed rests on this: a push that is out of step has a true watermark all the same.
"""

from skerry.listing.query import BOUND_MS

ROUND_S = 0.4
# Left for a site's read and for jitter, between its push being due and its collector publishing.
MARGIN_S = 0.03
# A push that lost a packet comes about this much later, and is then published by itself.
RESEND_S = 0.25
# Whoever has missed three rounds is taken to have failed.
SILENT_S = 3 * ROUND_S
BOUND_S = BOUND_MS / 1000
# An older copy may be past the bound by the time that its answer has reached the asker.
DOUBTED_S = BOUND_S - 1
# A subscription is renewed once in the bound. Whatever a peer asked or said is kept this long.
LEASE_S = 2 * BOUND_S + SILENT_S


def until_next(beat_at: float, now: float) -> float:
    """The wait for the next time that is a whole number of rounds from `beat_at`."""
    wait_s = (beat_at - now) % ROUND_S
    # A timer may ring a little early, and must not ring twice for one beat.
    return wait_s if wait_s > MARGIN_S else wait_s + ROUND_S
