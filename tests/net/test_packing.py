"""A burst crosses a quiet link in few packets, and a lone call waits for nothing."""

import pytest
import zstandard

from skerry.net import channel, packing
from skerry.net.channel import CALL, MESSAGE, PACK, SQUEEZED, encode
from skerry.net.rpc import any_node
from skerry.runtime.release import V0_8
from tests.net.test_posts import NOTE
from tests.net.test_twins import ECHO, links, nodes, time_a_call

__all__ = ["nodes"]
BURST = 24


def send_burst(world, nodes, count=BURST, gap_s=0.0005, size=400):
    """Returns the longest time that a call took, and the frames that the caller sent."""
    frames, rpc, calls = [], nodes["a/1"].program, {}
    world.internet.tap = lambda sender, _, frame: (
        sender.name == "a/1" and frame[1] in (CALL, PACK) and frames.append(frame)
    )
    for number in range(count):
        data = b"%*d" % (size, number)
        calls[data] = nodes["a/1"].begin(rpc.call_group("b", ECHO, data, 8, 1.0))
        world.run_for(gap_s)
    assert all(call.result() == data for data, call in calls.items())
    assert nodes["b/1"].served[-count:] == list(calls)
    return max(call.ended_at - call.began_at for call in calls.values()), frames


def test_a_burst_fits_the_first_window_of_each_link(world, nodes):
    lone_s = time_a_call(nodes)
    world.run_for(1)
    longest_s, frames = send_burst(world, nodes)
    assert len(frames) <= 2 * 8 and max(map(len, frames)) < 1400
    assert longest_s < lone_s + 0.02


@pytest.mark.parametrize(
    "how",
    [{"count": 2}, {"gap_s": 0.011}, {"size": packing.MAX_PACKED_FRAME_BYTES}],
    ids=["two", "far apart", "large"],
)
def test_calls_that_would_gain_nothing_are_not_held(world, nodes, how):
    assert {frame[1] for frame in send_burst(world, nodes, **how)[1]} == {CALL}


def test_a_link_that_stays_busy_holds_nothing(world, nodes):
    count = round(1.5 * packing.SETTLED_AFTER_S / 0.002)
    kinds = [frame[1] for frame in send_burst(world, nodes, count, gap_s=0.002)[1]]
    assert PACK in kinds and PACK not in kinds[-count // 2 :]


def test_a_post_in_a_burst_is_not_held(world, nodes):
    rpc, arrivals = nodes["a/1"].program, []
    nodes["b/1"].program.receive(NOTE, lambda *_: arrivals.append(world.now), any_node)
    for _ in range(BURST):
        nodes["a/1"].begin(rpc.call_group("b", ECHO, b"", 8, 1.0))
    world.run_for(0.0001)
    packers = [channel._packer for channel in rpc._dialer.open["b/1"]]
    assert all(packer._held for packer in packers)
    nodes["a/1"].call(lambda: rpc.post("b", NOTE, "", is_urgent=True))
    world.run_for(0.0001)
    assert not any(packer._held for packer in packers)
    world.run_for(1)
    assert len(arrivals) == 1


def test_a_flood_of_posts_is_packed_too(world, nodes):
    rpc, arrivals, kinds = nodes["a/1"].program, [], []
    nodes["b/1"].program.receive(NOTE, lambda _, text: arrivals.append(text), any_node)
    world.internet.tap = lambda sender, _, frame: sender.name == "a/1" and kinds.append(frame[1])
    texts = [str(number) for number in range(100)]
    nodes["a/1"].call(lambda: [rpc.post("b", NOTE, text, is_urgent=True) for text in texts])
    world.run_for(0.1)
    assert arrivals == texts and kinds.count(CALL) + kinds.count(PACK) < 2 * 10


def test_a_flood_is_cut_into_packs_that_its_peer_accepts(world, nodes):
    send_burst(world, nodes, count=200, gap_s=0, size=4000)


def test_a_peer_that_has_not_greeted_is_sent_no_pack(world, nodes, monkeypatch):
    """As one of 0.4.0, which would drop it."""
    monkeypatch.setattr(channel.Channel, "start", lambda c, *_: c.link.start(c._receive, c.close))
    world.internet.reset_links("a/1")
    world.run_for(10)
    assert len(send_burst(world, nodes)[1]) == 2 * BURST


@pytest.mark.parametrize(
    "body",
    [7, b"not zstd", zstandard.compress(b"\xc1"), zstandard.compress(encode([bytes(1 << 17)]))],
    ids=["no bytes", "not compressed", "no list", "too large"],
)
def test_a_malformed_pack_closes_only_its_link(world, nodes, body):
    link = links(nodes, "a/1", "b/1")[0]
    nodes["a/1"].call(link.send, encode((PACK, 0, "", body)))
    world.run_for(0.1)
    assert link.closed
    time_a_call(nodes)


def send_text(world, nodes, text):
    """Returns the frame that carried it."""
    frames, arrivals = [], []
    nodes["b/1"].program.receive(NOTE, lambda _, note: arrivals.append(note), any_node)
    world.internet.tap = lambda _sender, _receiver, frame: frames.append(frame)
    nodes["a/1"].call(nodes["a/1"].program.send, "b/1", NOTE, text)
    world.run_for(0.5)
    assert arrivals == [text]
    return frames[0]


def test_a_large_message_crosses_the_wan_compressed(world, nodes):
    frame = send_text(world, nodes, "a row " * 100_000)
    assert frame[1] == SQUEEZED and len(frame) < 1000


@pytest.mark.parametrize("size", [1000, packing.MAX_SQUEEZED_BYTES])
def test_a_small_or_huge_message_goes_as_it_is(world, nodes, size):
    assert send_text(world, nodes, "x" * size)[1] == MESSAGE


def test_a_peer_of_0_8_is_sent_nothing_that_it_would_drop(world, nodes, monkeypatch):
    monkeypatch.setattr(channel, "FORMAT", V0_8)
    world.internet.reset_links("a/1")
    world.run_for(10)
    assert send_text(world, nodes, "a row " * 10_000)[1] == MESSAGE


def test_a_message_that_would_swell_without_bound_closes_its_link(world, nodes):
    link = links(nodes, "a/1", "b/1")[0]
    frame = encode((MESSAGE, 0, NOTE.name, "x" * packing.MAX_SQUEEZED_BYTES))
    nodes["a/1"].call(link.send, encode((SQUEEZED, 0, "", zstandard.compress(frame))))
    world.run_for(0.1)
    assert link.closed
