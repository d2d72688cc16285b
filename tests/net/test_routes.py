"""Calls between sites go through a door of their own site, or through the target's region."""

import pytest
from msgspec import Raw
from msgspec.structs import replace

from skerry.net import dialer, retries
from skerry.net.channel import IDLE_CLOSE_S, PATIENCE_S, Channel, encode
from skerry.net.mesh import Mesh
from skerry.net.routes import BUSY_CALLS, DELIVER, PASS_ON, Delivered, Relayed
from skerry.net.rpc import HEDGE_AFTER_S, Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Forbidden, Unavailable
from tests.store.test_replication import starve

WHO = Method("who", None, str)
CALLER, HUB = Identity("site", "a", "a/1"), Identity("region", "h", "r/1")
IDENTITIES = [CALLER, HUB, *(Identity("site", site, f"{site}/1") for site in "bch")]
IDENTITIES += [Identity("site", "a", "a/2"), Identity("site", "a", "a/3")]


@pytest.fixture
def nodes(world):
    """As they are in their first moment, with a link to their region and no other."""
    nodes = start_nodes(world, IDENTITIES)
    assert ask(nodes, "r/1") == "a/1"
    return nodes


@pytest.fixture
def no_doors(monkeypatch):
    monkeypatch.setattr(Mesh, "doors_to", lambda *_: ("", ""))


def start_nodes(world, identities):
    members = [Member(i.name, i.site, i.name, i.name) for i in identities]
    # The door of a to b is a/1, as the number of b is a multiple of three.
    numbers = {"a": 1, "r": 1, "b": 3, "c": 4, "h": 5}
    groups = [
        Group(name, kind, numbers[name], "r", tuple(m for m in members if m.name[0] == name))
        for name, kind in {i.name[0]: i.role for i in identities}.items()
    ]

    async def who(peer, _):
        return peer.name

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        rpc.serve(WHO, who, any_node)
        await rpc.listen(process.name)
        return rpc

    nodes = {identity.name: world.add(identity, main).start() for identity in identities}
    world.run_until(lambda: all(node.program for node in nodes.values()))
    return nodes


def ask(nodes, target, caller="a/1"):
    call = nodes[caller].program.call_group(target[0], WHO, None, 8, HEDGE_AFTER_S)
    return nodes[caller].run(call)


def share_a_link(world, nodes):
    world.run_for(5)
    assert nodes["a/1"].program.is_connected("b/1")


def test_two_sites_are_joined_before_they_talk_and_their_nodes_share_the_links(world, nodes):
    share_a_link(world, nodes)
    world.run_for(3 * IDLE_CLOSE_S)
    opened = nodes["b/1"].runtime.counts["connections_opened"]
    assert [ask(nodes, "b/1", caller) for caller in ("a/1", "a/2", "a/3")] == ["a/1", "a/2", "a/3"]
    assert ask(nodes, "a/1", caller="b/1") == "b/1"
    world.run_for(2)
    assert nodes["r/1"].runtime.counts["calls_relayed"] == 0
    # Two to each of a, c, h and the region.
    assert nodes["b/1"].runtime.counts["connections_opened"] == opened == 8


def test_idle_links_cost_nothing_and_a_lost_one_is_still_replaced(world, nodes, monkeypatch):
    share_a_link(world, nodes)
    world.run_for(20)
    looks, door = [], nodes["a/1"].program._dialer
    with monkeypatch.context() as patch:
        patch.setattr(Channel, "check", lambda *_, **__: looks.append("at a link"))
        patch.setattr(door, "kept", lambda: looks.append("at the mesh") or [])
        world.run_for(IDLE_CLOSE_S / 2)
    assert looks == []

    nodes["a/1"].call(next(channel for channel in door.open["b/1"] if channel.is_own).close)
    world.run_for(2)
    assert sorted(channel.is_own for channel in door.open["b/1"]) == [False, True]


def test_a_link_that_is_no_longer_kept_closes_once_it_is_idle(world, nodes, monkeypatch):
    share_a_link(world, nodes)
    monkeypatch.setattr(Mesh, "doors_to", lambda *_: ("", ""))
    for node in nodes.values():
        topology = node.program.topology
        node.call(topology.put, replace(topology.group("c"), version=7))
    world.run_for(IDLE_CLOSE_S + 5)
    assert not nodes["a/1"].program.is_connected("b/1")
    assert nodes["a/1"].program.is_connected("r/1")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_site_does_without_the_node_that_holds_its_link(world, nodes, fault):
    share_a_link(world, nodes)
    getattr(nodes["a/1"], fault)()
    assert ask(nodes, "b/1", caller="a/2") == "a/2"


def test_a_call_goes_through_the_region_when_its_door_has_lost_its_links(world, nodes):
    share_a_link(world, nodes)
    for channel in list(nodes["a/1"].program._dialer.open["b/1"]):
        nodes["a/1"].call(channel.close)
    assert ask(nodes, "b/1", caller="a/2") == "a/2"


def test_a_node_passes_on_calls_only_for_its_own_site_and_over_its_own_links(world, nodes):
    share_a_link(world, nodes)
    for sender, target, refusal in (("h/1", "b/1", Forbidden), ("a/2", "c/1", Unavailable)):
        relayed = Relayed(target, WHO.name, Raw(encode(None)), 8)
        with pytest.raises(refusal):
            nodes[sender].run(nodes[sender].program.call("a/1", PASS_ON, relayed, 8))


def test_links_to_other_sites_are_opened_slowly(world, monkeypatch):
    monkeypatch.setattr(dialer, "BACKGROUND_DIALS_A_CHECK", 1)
    nodes = start_nodes(world, [Identity("site", site, f"{site}/1") for site in "abch"])
    world.run_for(0.5)
    for second in range(5):
        opened = sum(node.runtime.counts["connections_opened"] for node in nodes.values())
        assert opened == 2 * len(nodes) * min(second, 3)
        world.run_for(1)


def test_a_node_that_is_short_of_cpu_opens_no_link_that_it_can_do_without(world, nodes):
    caller = nodes["a/1"]
    starve(world, [caller], 2)
    world.internet.reset_links("a/1")
    world.run_for(0.001)
    assert ask(nodes, "r/1") == "a/1"
    for turn in range(20):
        caller.pause()
        world.run_for(0.5)
        caller.resume()
        if turn >= 6:
            assert ask(nodes, "b/1") == "a/1"
        world.run_for(0.001)
    own = [
        name for name, links in caller.program._dialer.open.items() if any(c.is_own for c in links)
    ]
    assert set(own) <= {"r/1"}


def test_sites_that_are_not_joined_get_a_link_only_for_a_busy_pair(world, no_doors, nodes):
    assert ask(nodes, "b/1") == "a/1"
    world.run_for(10)
    assert not nodes["a/1"].program.is_connected("b/1")
    for _ in range(BUSY_CALLS):
        ask(nodes, "b/1")
    world.run_until(lambda: nodes["a/1"].program.is_connected("b/1"))
    world.run_for(0.1)
    assert len(nodes["a/1"].program._dialer.open["b/1"]) == 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_sites_reach_each_other_without_their_region(no_doors, nodes, fault):
    getattr(nodes["r/1"], fault)()
    assert ask(nodes, "b/1") == "a/1"


def test_a_relayed_call_from_a_node_that_the_map_lacks_is_turned_away_for_now(nodes):
    delivery = Delivered(Identity("site", "a", "a/9"), WHO.name, Raw(encode(None)))
    with pytest.raises(Unavailable, match="does not accept the certificate of a/9"):
        nodes["r/1"].run(nodes["r/1"].program.call("b/1", DELIVER, delivery, 8))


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
    # A node that seems misplaced may only have a newer map.
    refusal = Unavailable if sender == "r/1" and origin.role != "operator" else Forbidden
    with pytest.raises(refusal, match=r"does not allow deliver|may only pass on"):
        nodes[sender].run(nodes[sender].program.call("b/1", DELIVER, delivery, 8))


def test_a_hedge_does_not_follow_the_first_attempt_into_a_frozen_region(world, no_doors, nodes):
    caller = nodes["a/1"]
    nodes["r/1"].pause()
    caller.begin(caller.program.call("b/1", WHO, None, 8))
    world.run_for(PATIENCE_S - 0.01)
    assert caller.run(caller.program.call("c/1", WHO, None, 1)) == "a/1"


def test_a_cut_node_does_not_dial_every_site_that_it_is_asked_about(world, no_doors, monkeypatch):
    for name, value in {"MAX_PERMITS": 1, "PERMITS_PER_S": 0.01, "PERMITS_A_CALL": 0}.items():
        monkeypatch.setattr(retries, name, value)
    nodes = start_nodes(world, IDENTITIES)
    assert ask(nodes, "r/1") == "a/1"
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


def test_a_call_tries_another_hub_when_the_one_that_it_dials_is_frozen(world, monkeypatch):
    monkeypatch.setattr(dialer, "BACKGROUND_DIALS_A_CHECK", 0)
    monkeypatch.setattr(retries, "MAX_PERMITS", 0)
    homes = [Identity("site", "b", f"b/{number}") for number in (1, 2, 3)]
    hubs = [Identity("region", "b", f"r/{number}") for number in (1, 2, 3)]
    nodes = start_nodes(world, [CALLER, *homes, *hubs])
    nodes[nodes["a/1"].program._routes._mesh.relays_in("r")[0]].pause()
    began = world.now
    assert ask(nodes, "b/1") == "a/1"
    assert world.now - began < 2.5
