"""A link confirms reads only as its replica would have."""

import msgspec
import pytest

from skerry.native import answer_by_reflex
from skerry.runtime.errors import Unavailable
from skerry.store.formats import RAFT
from skerry.store.messages import Probe, ReadRequest
from skerry.store.raft import Raft


@pytest.fixture
def group(group):
    """Every node has read, so each peer that it asks has a reflex for it."""
    group.world.run_for(1)
    for node in group.nodes * 2:
        group.do("get", via=node)
    return group


@pytest.fixture
def reached_python(monkeypatch):
    asked, receive = [], Raft.receive

    def noting(raft, sender, message, now):
        if isinstance(message, Probe | ReadRequest):
            asked.append(message)
        receive(raft, sender, message, now)

    monkeypatch.setattr(Raft, "receive", noting)
    return asked


def test_each_read_sees_the_last_write_and_wakes_no_peers_replica(group, reached_python):
    leader, eager, _ = group.roles()
    for count in range(1, 40):
        assert group.do("add", via=leader) == b"%d" % count
        assert group.do("get", via=eager) == group.do("get", via=leader) == b"%d" % count
    assert len(reached_python) < 4


def test_a_follower_that_was_not_sent_the_last_write_gets_it_with_its_answer(group):
    leader, _, lazy = group.roles()
    for count in range(1, 10):
        group.do("add", via=leader)
        read = group.begin(lazy, "get")
        assert read.result() == b"%d" % count and read.ended_at - read.began_at < 0.01


def test_a_follower_that_has_voted_confirms_nothing_for_the_former_leader(group):
    old, *others = group.roles()
    names = [node.name for node in others]
    assert any(node.program.rpc.reflexes[old.name] for node in others)
    group.world.internet.block(names, [old.name])
    old.pause()
    group.do("put", b"n=new", via=group.leader(besides=old))
    frames = group.record_frames()
    old.resume()
    with pytest.raises(Unavailable):
        group.do("get", via=old)
    kinds = {(by, frame[3][0]) for by, _, frame in frames if frame[2] == RAFT.name}
    assert (old.name, Probe.__struct_config__.tag) in kinds
    assert not any(node.program.rpc.reflexes[old.name] for node in others)


@pytest.mark.parametrize("role", [0, 1])
def test_a_replica_that_has_withdrawn_confirms_nothing(group, role):
    node = group.roles()[role]
    group.do("get", via=group.roles()[1 - role])
    assert any(node.program.rpc.reflexes.values())
    node.call(group.replica(node).withdraw, "it is a test")
    assert not any(node.program.rpc.reflexes.values())


@pytest.mark.parametrize("number", [0, 127, 128, 255, 256, 1 << 16, 1 << 32, (1 << 64) - 1])
def test_any_number_comes_back_between_the_answer_and_the_tail(number):
    sent = msgspec.msgpack.encode(number)
    assert answer_by_reflex([b"ask", b"<", b">"], b"ask" + sent) == b"<" + sent + b">"


@pytest.mark.parametrize(
    "frame", [b"", b"as", b"ask", b"asK\1", b"ask\1\1", b"ask\xcd\1", b"ask\xff"]
)
def test_any_other_frame_is_delivered(frame):
    assert answer_by_reflex([b"ask", b"<", b">"], frame) is None
    assert answer_by_reflex([], b"ask\1") is None
