"""Keeps the replicas of an older release out of a group that has moved on to a newer format.

The format spreads and is stored with the incarnations. A replica that knows it sends under a name
that older code does not receive, and ignores what comes under an older name. To the protocol that
is only a cut link, so it is safe at any moment. The older replica gets no vote, no entry and no
confirmation of a read, and so counts as down until it is upgraded.

Whoever acknowledges an entry has stored the format that came with it. So once a later entry has
committed, every majority has a replica that ignores an older candidate.
"""

from skerry.net.rpc import Method
from skerry.runtime.release import FORMAT, V0_8
from skerry.store.leadership import Leadership
from skerry.store.messages import FORMAT_IN_USE, HardState, Message
from skerry.store.stable import Stable
from skerry.store.timing import Timing

RAFT: Method[Message, None] = Method(f"raft.{FORMAT}", Message, None, may_detour=True)
OLDER_RAFT: Method[Message, None] = Method(f"raft.{V0_8}", Message, None, may_detour=True)
# From a replica of 0.8.0 that has yet to learn its group's format, or from any older one.
UNNUMBERED_RAFT: Method[Message, None] = Method("raft", Message, None, may_detour=True)
# An older replica that only stalls, or loses a link for a moment, keeps its vote.
LEFT_BEHIND_AFTER_S = 10.0


def format_in(state: HardState) -> int:
    return state.incarnations.get(FORMAT_IN_USE, 0)


def adopt_if_due(stable: Stable, leadership: Leadership, timing: Timing) -> None:
    """Only while that takes nobody from the group who is at work in it."""
    if format_in(stable.state) >= FORMAT:
        return
    config, followers = stable.log.config, leadership.followers.values()
    silences_s = [f.silent_beats * timing.heartbeat_s for f in followers if f.format < FORMAT]
    upgraded = sum(f.format >= FORMAT for f in leadership.successors())
    has_majority = upgraded + (stable.name in config.voters) >= config.quorum
    if has_majority and all(silence_s >= LEFT_BEHIND_AFTER_S for silence_s in silences_s):
        stable.learn_incarnations({FORMAT_IN_USE: FORMAT})
