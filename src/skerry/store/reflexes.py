"""Lets a link confirm a peer's reads by itself, with the very bytes that the replica would send.

A follower's request and a leader's probe differ from the one before only in their last number, and
so do their answers. Once the replica has answered one, it leaves the rest of both with that peer's
links (journal/design/reflexes.md).

A link is read on the replica's own thread, and never during one of its steps. So a reflex is right
if each step that may change the answer ends in `review`, or in `stop` if the step is put off.
"""

from msgspec.structs import replace

from skerry.net.channel import encode, head_of
from skerry.net.rpc import Rpc
from skerry.runtime.release import FORMAT
from skerry.store.formats import RAFT, format_in
from skerry.store.leadership import Leadership
from skerry.store.messages import Echo, Probe, ReadIndex, ReadRequest
from skerry.store.raft import Raft

_HEAD = head_of(RAFT)


class Reflexes:
    def __init__(self, rpc: Rpc, raft: Raft) -> None:
        self._of_peer, self._raft = rpc.reflexes, raft
        # The last request of each peer that has a reflex.
        self.asked: dict[str, Probe | ReadRequest] = {}

    def learn(self, peer: str, asked: Probe | ReadRequest) -> None:
        """From the peer's own message, as its incarnations may be in another order than these."""
        if format_in(self._raft.state) < FORMAT or not self._is_answered_at_once(peer, asked):
            return
        self.asked[peer], term, incarnations = asked, asked.term, asked.incarnations
        if type(asked) is ReadRequest:
            question = encode(replace(asked, ticket=0))[:-1]
            answer = encode(ReadIndex(term, incarnations, 0, 0))[:-2]
            tail = encode(self._raft.log.commit)
        else:
            question = encode(replace(asked, number=0))[:-1]
            answer, tail = encode(Echo(term, incarnations, 0))[:-1], b""
        self._of_peer[peer][:] = _HEAD + question, _HEAD + answer, tail

    def review(self) -> None:
        for peer, asked in list(self.asked.items()):
            if not self._is_answered_at_once(peer, asked):
                del self.asked[peer], self._of_peer[peer][:]
            elif type(asked) is ReadRequest:
                self._of_peer[peer][2] = encode(self._raft.log.commit)

    def follow_commit(self, leadership: Leadership) -> None:
        """A shorter `review`, for a step that has only committed."""
        tail = encode(commit := self._raft.log.commit)
        for peer in self.asked:
            reader = leadership.followers.get(peer)
            if not (reader and reader.sent >= commit and leadership.is_quorum_with(reader)):
                return self.review()
            self._of_peer[peer][2] = tail

    def stop(self) -> None:
        while self.asked:
            self._of_peer[self.asked.popitem()[0]].clear()

    def _is_answered_at_once(self, peer: str, asked: Probe | ReadRequest) -> bool:
        raft = self._raft
        if asked.term != raft.state.term or asked.incarnations != raft.state.incarnations:
            return False
        if (leadership := raft.leadership) is None:
            return type(asked) is Probe and not raft.recovery
        reader = leadership.followers.get(peer)
        if reader is None or type(asked) is Probe or raft.detours.ways:
            return False
        return reader.sent >= raft.log.commit and leadership.is_quorum_with(reader)
