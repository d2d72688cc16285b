"""Calls between sites that have no connection go through the target's region."""

import pytest
from msgspec import Raw

from skerry.net import detours
from skerry.net.channel import encode
from skerry.net.detours import BUSY_CALLS, DELIVER, PASS_ON, Delivered, Relayed
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Forbidden, Unavailable
from skerry.store.routing import HEDGE_AFTER_S

WHO = Method("who", None, str)
CALLER, HUB = Identity("site", "a", "a/1"), Identity("region", "h", "r/1")
IDENTITIES = [CALLER, HUB, *(Identity("site", site, f"{site}/1") for site in "bch")]
IDENTITIES += [Identity("site", "a", "a/2"), Identity("site", "a", "a/3")]


def with_limits(**limits):
    return pytest.mark.parametrize("nodes", [limits], indirect=True, ids=[""])


@pytest.fixture
def nodes(world, monkeypatch, request):
    """A test may give other values to some of the limits in `detours`."""
    for name, value in {"SMALL_FLEET_SITES": 3, **getattr(request, "param", {})}.items():
        monkeypatch.setattr(detours, name, value)
    nodes = start_nodes(world, IDENTITIES)
    assert ask(nodes, "r/1") == "a/1"
    return nodes


def start_nodes(world, identities):
    members = [Member(i.name, i.site, i.name, i.name) for i in identities]
    groups = [
        Group(name, kind, number, "r", tuple(m for m in members if m.name[0] == name))
        for number, (name, kind) in enumerate({i.name[0]: i.role for i in identities}.items())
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
    assert ask(nodes, "b/1") == "a/1"
    world.run_until(lambda: nodes["a/1"].program.is_connected("b/1"))
    world.run_for(1)


def test_a_site_links_to_another_once_and_its_nodes_share_the_link(world, nodes):
    share_a_link(world, nodes)
    assert [ask(nodes, "b/1", caller) for caller in ("a/1", "a/2", "a/3")] == ["a/1"] * 3
    assert ask(nodes, "a/1", caller="b/1") == "b/1"
    world.run_for(1)
    assert nodes["r/1"].runtime.counts["calls_relayed"] == 1
    assert nodes["b/1"].runtime.counts["connections_opened"] == 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_site_does_without_the_node_that_holds_its_link(world, nodes, fault):
    share_a_link(world, nodes)
    getattr(nodes["a/1"], fault)()
    assert ask(nodes, "b/1", caller="a/2") == "a/2"


def test_a_call_outlasts_the_news_that_a_neighbour_has_lost_its_link(world, nodes):
    share_a_link(world, nodes)
    nodes["a/1"].call(nodes["a/1"].program._dialer.open["b/1"].close)
    assert ask(nodes, "b/1", caller="a/2") == "a/2"


def test_a_node_passes_on_calls_only_for_its_own_site_and_over_its_own_links(world, nodes):
    share_a_link(world, nodes)
    for sender, target, refusal in (("h/1", "b/1", Forbidden), ("a/2", "c/1", Unavailable)):
        relayed = Relayed(target, WHO.name, Raw(encode(None)), 8)
        with pytest.raises(refusal):
            nodes[sender].run(nodes[sender].program.call("a/1", PASS_ON, relayed, 8))


@with_limits(MAX_DIAL_BURST=1, BACKGROUND_DIALS_PER_S=0.1)
def test_links_to_other_sites_are_opened_slowly(world, nodes):
    linked = []
    for _ in range(2):
        for target in ("b/1", "c/1", "h/1"):
            assert ask(nodes, target) == "a/1"
        world.run_for(11)
        linked.append(sum(nodes["a/1"].program.is_connected(f"{site}/1") for site in "bch"))
    assert linked == [1, 2]


def test_a_node_that_is_short_of_cpu_opens_no_link_that_it_can_do_without(world, nodes):
    caller = nodes["a/1"]
    for turn in range(20):
        caller.pause()
        world.run_for(0.5)
        caller.resume()
        if turn >= 6:
            assert ask(nodes, "b/1") == "a/1"
        world.run_for(0.001)
    assert caller.runtime.counts["connections_opened"] == 1


@with_limits(MAX_SITE_LINKS=0)
def test_a_node_with_its_fill_of_links_opens_one_only_for_a_busy_pair(world, nodes):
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
    with pytest.raises(Forbidden):
        nodes[sender].run(nodes[sender].program.call("b/1", DELIVER, delivery, 8))


def test_a_hedge_does_not_follow_the_first_attempt_into_a_frozen_region(world, nodes):
    caller = nodes["a/1"]
    nodes["r/1"].pause()
    caller.begin(caller.program.call("b/1", WHO, None, 8))
    world.run_for(HEDGE_AFTER_S - 0.01)
    assert caller.run(caller.program.call("c/1", WHO, None, 1)) == "a/1"


@with_limits(MAX_DIAL_BURST=1, DIALS_PER_S=0.01)
def test_a_cut_node_does_not_dial_every_site_that_it_is_asked_about(world, nodes):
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


def test_a_method_that_is_kept_direct_opens_a_link_although_a_neighbour_has_one(world, nodes):
    share_a_link(world, nodes)
    nodes["a/2"].program.keep_direct(WHO)
    for caller in ("a/2", "a/3"):
        ask(nodes, "b/1", caller)
    world.run_for(1)
    assert [nodes[name].program.is_connected("b/1") for name in ("a/2", "a/3")] == [True, False]


def test_a_call_tries_another_hub_when_the_one_that_it_dials_is_frozen(world, monkeypatch):
    monkeypatch.setattr(detours, "SMALL_FLEET_SITES", 0)
    monkeypatch.setattr(detours, "MAX_DIAL_BURST", 0)
    homes = [Identity("site", "b", f"b/{number}") for number in (1, 2, 3)]
    hubs = [Identity("region", "b", f"r/{number}") for number in (1, 2, 3)]
    nodes = start_nodes(world, [CALLER, *homes, *hubs])
    nodes["r/1"].pause()
    began = world.now
    assert ask(nodes, "b/1") == "a/1"
    assert world.now - began < 2.5
