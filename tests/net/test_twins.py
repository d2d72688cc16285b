"""An urgent call goes over two links, so one lost packet costs it nothing."""

import asyncio

import pytest

from simulation.world.network import RETRANSMIT_S
from skerry.net import twins
from skerry.net.channel import MAX_TWIN_BYTES
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Overloaded
from tests.net.test_routes import start_nodes
from tests.store.test_replication import starve

ECHO = Method("echo", bytes, bytes, may_shed=True)
CHORE = Method("chore", bytes, bytes)
WRITE = Method("write", None, None, may_shed=True)


@pytest.fixture
def nodes(world):
    nodes = start_nodes(world, [Identity("site", site, f"{site}/1") for site in "ab"])
    nodes["b/1"].served = served = []

    async def echo(_peer, data):
        served.append(data)
        await asyncio.sleep(0.002)
        return data

    for method in (ECHO, CHORE):
        nodes["b/1"].program.serve(method, echo, any_node)
    world.run_for(3)
    return nodes


def links(nodes, name, peer):
    return [channel.link for channel in nodes[name].program._dialer.open[peer]]


def hold_up(nodes, sender, receiver, number):
    """As TCP does with all that follows a lost packet."""
    links(nodes, sender, receiver)[number]._last_arrival = nodes[sender].world.now + RETRANSMIT_S


def time_a_call(nodes, data=b"hello", method=ECHO):
    call = nodes["a/1"].begin(nodes["a/1"].program.call_group("b", method, data, 8, 1.0))
    assert call.result() == data
    return call.ended_at - call.began_at


def count_frames(world, action):
    before = world.internet.frames
    action()
    world.run_for(0.3)
    return world.internet.frames - before


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize("way", [("a/1", "b/1"), ("b/1", "a/1")])
def test_a_lost_request_or_answer_costs_no_time_and_is_served_once(world, nodes, way, number):
    hold_up(nodes, *way, number)
    assert time_a_call(nodes) < 0.04
    world.run_for(1)
    assert nodes["b/1"].served == [b"hello"]
    assert not nodes["b/1"].program._twins._unpaired


@pytest.mark.parametrize("number", [0, 1])
def test_a_call_outlasts_either_of_its_links(world, nodes, number):
    world.after(0.001, links(nodes, "a/1", "b/1")[number].reset)
    assert time_a_call(nodes) < 0.04


def test_a_restarted_caller_is_not_given_an_answer_that_was_kept_for_its_last_life(world, nodes):
    links(nodes, "a/1", "b/1")[1].swallowed = True
    time_a_call(nodes, b"old")
    nodes["a/1"].kill()
    nodes["a/1"].start()
    world.run_for(10)
    nodes["a/1"].program._dialer.want("b/1")
    world.run_for(3)
    assert len(links(nodes, "a/1", "b/1")) > 1
    time_a_call(nodes, b"new")


def test_only_small_urgent_calls_are_sent_twice(world, nodes):
    assert count_frames(world, lambda: time_a_call(nodes)) == 4
    assert count_frames(world, lambda: time_a_call(nodes, method=CHORE)) == 2
    assert count_frames(world, lambda: time_a_call(nodes, bytes(MAX_TWIN_BYTES))) == 2


def test_a_node_that_is_short_of_cpu_sends_nothing_twice(world, nodes):
    starve(world, [nodes["a/1"]], 3)
    assert count_frames(world, lambda: time_a_call(nodes)) == 2


def write_to_a_node_that_sheds_one(nodes):
    """Returns the call, and what became of each copy that was served."""
    fates = []

    async def write(_peer, _):
        fates.append("done" if fates else "shed")
        if fates == ["shed"]:
            raise Overloaded("Nothing was done.")

    nodes["b/1"].program.serve(WRITE, write, any_node)
    rpc = nodes["a/1"].program
    return nodes["a/1"].begin(rpc.call_group("b", WRITE, None, 8, 1.0, has_effects=True)), fates


def test_a_write_that_is_refused_on_both_links_is_refused_at_once(nodes):
    call, fates = write_to_a_node_that_sheds_one(nodes)
    with pytest.raises(Overloaded):
        call.result()
    assert fates == ["shed"] and call.ended_at - call.began_at < 0.04


@pytest.mark.parametrize("number", [0, 1])
def test_a_write_is_not_refused_while_its_forgotten_copy_may_still_land(
    world, nodes, monkeypatch, number
):
    monkeypatch.setattr(twins, "MAX_UNPAIRED", 1)
    hold_up(nodes, "a/1", "b/1", number)
    call, fates = write_to_a_node_that_sheds_one(nodes)
    time_a_call(nodes)
    world.run_for(1)
    assert fates == ["shed", "done"]
    call.result()


def test_a_write_is_not_refused_by_a_node_that_serves_both_copies(world, nodes, monkeypatch):
    """As it does once it has forgotten the first."""
    monkeypatch.setattr(twins.Twins, "is_second", lambda *_: False)
    call, fates = write_to_a_node_that_sheds_one(nodes)
    world.run_for(1)
    assert fates == ["shed", "done"]
    call.result()


@pytest.mark.parametrize("after_s", [0.001, 0.1], ids=["before the refusal", "after it"])
def test_a_refusal_is_not_final_if_the_other_link_is_lost(world, nodes, after_s):
    link = links(nodes, "a/1", "b/1")[1]
    link.swallowed = True
    world.after(after_s, link.reset)
    call, fates = write_to_a_node_that_sheds_one(nodes)
    call.result()
    assert fates == ["shed", "done"]
