"""A group's timers. They decide how soon it makes progress, never whether an answer is right."""

from typing import NamedTuple


class Timing(NamedTuple):
    heartbeat_s: float
    # A follower that hears nothing for a time drawn from this range asks for votes.
    election_s: tuple[float, float]
    # How long the leader waits on a bare quorum before it asks everybody; 0 always asks everybody.
    hedge_s: float
    # A leader steps down after this many heartbeats with no word from a quorum.
    silent_beats: int
    slow_disk_s: float
    # Requests ride out this long without a leader; after that they are refused at once.
    leaderless_s: float
    # How long a write that a majority has may wait for another replica, before that is left out.
    laggard_s: float = 0.05
    # If not, replicas are awaited only while they are a bare majority, which costs nothing.
    awaits_all: bool = True
    # The most of a log that a recovery fetches at once, while its pieces come promptly.
    copy_bytes: int = 32 << 10


SITE = Timing(
    heartbeat_s=0.25,
    election_s=(0.6, 0.8),
    hedge_s=0.005,
    silent_beats=10,
    slow_disk_s=1.0,
    leaderless_s=3.0,
    copy_bytes=512 << 10,
)

# One lost packet stalls a link for 250 ms and two in a row for 750 ms. That must depose nobody,
# and it should not delay a commit either, so every follower is asked at once.
REGION = Timing(
    heartbeat_s=0.3,
    election_s=(1.5, 2.2),
    hedge_s=0.0,
    silent_beats=14,
    slow_disk_s=2.0,
    leaderless_s=5.0,
)
