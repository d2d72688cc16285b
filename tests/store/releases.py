"""Simulated replicas that speak as the last release does."""

from msgspec.structs import replace

from skerry.net import channel
from skerry.net.rpc import Rpc
from skerry.runtime.release import V0_8
from skerry.store import founding, raft
from skerry.store.formats import OLDER_RAFT, RAFT
from skerry.store.messages import FORMAT_IN_USE, Ack, HardState
from skerry.store.replica import Replica


class Releases:
    """Groups are founded with the last format, and each node is old until it is upgraded."""

    def __init__(self, monkeypatch):
        self._new = new = set()
        receive, send, status = Rpc.receive, Replica._send, Replica.status
        call = channel.Channel.call
        receive_older, adopt = Replica._receive_older, raft.adopt_if_due

        def receive_if_known(rpc, method, *rest):
            if method is not RAFT or rpc.name in new:
                receive(rpc, method, *rest)

        def receive_as_before(replica, *rest):
            (receive_older if replica.raft.name in new else Replica._receive)(replica, *rest)

        def send_as_before(replica, member, message, now):
            if replica.raft.name in new:
                return send(replica, member, message, now)
            message = replace(message, format=V0_8) if isinstance(message, Ack) else message
            replica._rpc.send(member, OLDER_RAFT, message)

        def call_as_before(link_end, *rest):
            with monkeypatch.context() as patch:
                if link_end.link.owner.identity.name not in new:
                    patch.setattr(channel, "FORMAT", V0_8)
                call(link_end, *rest)

        def status_as_before(replica):
            found = status(replica)
            return (
                found if found.name in new else replace(found, own_format=V0_8, group_format=V0_8)
            )

        monkeypatch.setattr(
            founding,
            "_first_state",
            lambda term: HardState(term=term, incarnations={FORMAT_IN_USE: V0_8}),
        )
        monkeypatch.setattr(raft, "adopt_if_due", lambda s, *a: s.name in new and adopt(s, *a))
        monkeypatch.setattr(channel.Channel, "call", call_as_before)
        monkeypatch.setattr(Rpc, "receive", receive_if_known)
        monkeypatch.setattr(Replica, "_receive_older", receive_as_before)
        monkeypatch.setattr(Replica, "_send", send_as_before)
        monkeypatch.setattr(Replica, "status", status_as_before)

    def upgrade(self, world, *nodes):
        for node in nodes:
            node.kill()
            self._new.add(node.name)
            node.start()
            world.run_for(4)

    def downgrade(self, node):
        node.kill()
        self._new.remove(node.name)
        node.start()
