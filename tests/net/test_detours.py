"""Calls between sites that have no connection go through the target's region."""

import pytest
from msgspec import Raw

from skerry.net import detours
from skerry.net.channel import encode
from skerry.net.detours import BUSY_CALLS, DELIVER, Delivered
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Forbidden, Unavailable
from skerry.store.routing import HEDGE_AFTER_S

WHO = Method("who", None, str)
CALLER, HUB = Identity("site", "a", "a/1"), Identity("region", "h", "r/1")
IDENTITIES = [CALLER, HUB, *(Identity("site", site, f"{site}/1") for site in "bch")]


@pytest.fixture
def nodes(world, monkeypatch):
    monkeypatch.setattr(detours, "SMALL_FLEET_SITES", 3)
    groups = [
        Group(i.name[0], i.role, number, "r", (Member(i.name, i.site, i.name, i.name),))
        for number, i in enumerate(IDENTITIES)
    ]

    async def who(peer, _):
        return peer.name

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        rpc.serve(WHO, who, any_node)
        await rpc.listen(process.name)
        return rpc

    nodes = {identity.name: world.add(identity, main).start() for identity in IDENTITIES}
    world.run_until(lambda: all(node.program for node in nodes.values()))
    assert ask(nodes, "r/1") == "a/1"
    return nodes


def ask(nodes, target):
    return nodes["a/1"].run(nodes["a/1"].program.call_group(target[0], WHO, None, 8))


def test_a_rare_call_opens_no_connection_and_a_busy_pair_gets_one(world, nodes):
    assert ask(nodes, "b/1") == "a/1"
    world.run_for(1)
    assert not nodes["a/1"].program.is_connected("b/1")
    for _ in range(BUSY_CALLS):
        ask(nodes, "b/1")
    world.run_until(lambda: nodes["a/1"].program.is_connected("b/1"))


def test_in_a_small_fleet_only_the_first_call_goes_through_the_region(world, nodes, monkeypatch):
    monkeypatch.setattr(detours, "SMALL_FLEET_SITES", 4)
    assert ask(nodes, "b/1") == "a/1"
    world.run_until(lambda: nodes["a/1"].program.is_connected("b/1"))
    assert ask(nodes, "b/1") == "a/1"
    assert nodes["r/1"].runtime.counts["calls_relayed"] == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_sites_reach_each_other_without_their_region(nodes, fault):
    getattr(nodes["r/1"], fault)()
    assert ask(nodes, "b/1") == "a/1"


def test_a_target_that_the_region_cannot_reach_is_a_refusal(nodes):
    nodes["c/1"].kill()
    with pytest.raises(Unavailable):
        ask(nodes, "c/1")


@pytest.mark.parametrize(
    ("sender", "origin"),
    [("a/1", IDENTITIES[3]), ("r/1", IDENTITIES[2]), ("r/1", Identity("operator", "", "root"))],
)
def test_only_a_region_speaks_for_others_and_only_for_other_sites(nodes, sender, origin):
    delivery = Delivered(origin, WHO.name, Raw(encode(None)))
    with pytest.raises(Forbidden):
        nodes[sender].run(nodes[sender].program.call("b/1", DELIVER, delivery, 8))


def test_a_hedge_does_not_follow_the_first_attempt_into_a_frozen_region(world, nodes):
    caller = nodes["a/1"]
    nodes["r/1"].pause()
    caller.begin(caller.program.call("b/1", WHO, None, 8))
    world.run_for(HEDGE_AFTER_S - 0.01)
    assert caller.run(caller.program.call("c/1", WHO, None, 1)) == "a/1"


def test_a_cut_node_does_not_dial_every_site_that_it_is_asked_about(world, nodes, monkeypatch):
    monkeypatch.setattr(detours, "MAX_DIAL_BURST", 1)
    monkeypatch.setattr(detours, "DIALS_PER_S", 0.01)
    caller = nodes["a/1"]
    world.internet.partition(["a/1"], [name for name in nodes if name != "a/1"])
    caller.begin(caller.program.call("r/1", WHO, None, 8))
    world.run_for(8)
    for target in ("b/1", "c/1", "h/1"):
        with pytest.raises(Unavailable):
            ask(nodes, target)
    world.internet.heal()
    world.run_for(6)
    assert [caller.program.is_connected(f"{site}/1") for site in "bch"] == [True, False, False]
    assert ask(nodes, "h/1") == "a/1"
