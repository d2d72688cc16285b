"""In a large fleet, a call to a far region goes through the doors of the two regions."""

import pytest
from msgspec import Raw

from skerry.net import mesh
from skerry.net.channel import IDLE_CLOSE_S, encode
from skerry.net.dialer import STRAY_IDLE_S
from skerry.net.routes import (
    BUSY_CALLS,
    FROM_AFAR,
    PAST_A_SOUND_DOOR_PER_S,
    SEND_FAR,
    STARTING_S,
    Relayed,
)
from skerry.net.rpc import HEDGE_AFTER_S, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.recovery.deposits.trustee import STORE
from skerry.runtime.errors import Forbidden, SkerryError, Unavailable
from tests.net.test_routes import WHO

# By a site, its region. Each region's door to the other is its first.
PLACES = {"a": "r", "b": "s"}
NAMES = [*(f"{site}/1" for site in PLACES), *(f"{r}/{n}" for r in PLACES.values() for n in (1, 2))]


@pytest.fixture(autouse=True)
def every_region_is_far(monkeypatch):
    monkeypatch.setattr(mesh, "MAX_PEERS", 0)


@pytest.fixture
def starting_nodes(world):
    groups = []
    for number, (site, region) in enumerate(PLACES.items(), start=1):
        for name, kind in ((site, "site"), (region, "region")):
            members = tuple(Member(n, site, n, n) for n in NAMES if n[0] == name)
            groups.append(Group(name, kind, 2 * number, region, members))

    async def who(peer, _):
        return peer.name

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        rpc.serve(WHO, who, any_node)
        await rpc.listen(process.name)
        return rpc

    identities = [Identity(g.kind, m.site, m.name) for g in groups for m in g.members]
    return {identity.name: world.add(identity, main).start() for identity in identities}


@pytest.fixture
def nodes(world, starting_nodes):
    nodes = starting_nodes
    world.run_for(10)
    for region in PLACES.values():
        ask(nodes, f"{region}/1", f"{region}/2")  # Replication keeps this link in a real region.
    return nodes


def ask(nodes, caller, target):
    rpc = nodes[caller].program
    return nodes[caller].run(rpc.call_group(target[0], WHO, None, 8, HEDGE_AFTER_S, [target]))


def far_links(nodes):
    near, far = ([n for n in NAMES if n[0] in pair] for pair in PLACES.items())
    running = {a: rpc for a in near if (rpc := nodes[a].program)}
    return {(a, b) for a, rpc in running.items() for b in far if rpc.is_connected(b)}


@pytest.mark.parametrize("caller", ["a/1", "r/1", "r/2"])
@pytest.mark.parametrize("target", ["b/1", "s/1", "s/2"])
def test_the_target_sees_the_caller_and_only_the_doors_are_linked(nodes, caller, target):
    assert ask(nodes, caller, target) == caller
    assert far_links(nodes) == {("r/1", "s/1")}


@pytest.mark.parametrize("caller", ["a/1", "r/2"])
@pytest.mark.parametrize("target", ["b/1", "s/2"])
def test_a_busy_pair_gets_no_link(world, nodes, caller, target):
    for _ in range(4 * BUSY_CALLS):
        ask(nodes, caller, target)
    world.run_for(5)
    assert far_links(nodes) == {("r/1", "s/1")}


def test_a_steady_call_between_regions_gets_a_link(world, nodes, monkeypatch):
    monkeypatch.setattr(WHO, "is_steady", True)
    for caller in ("a/1", "r/2"):
        ask(nodes, caller, "s/2")
    world.run_for(1)
    assert far_links(nodes) == {("r/1", "s/1"), ("r/2", "s/2")}


def test_a_fleet_that_is_starting_waits_for_its_doors(world, starting_nodes):
    world.run_for(0.1)
    assert not far_links(starting_nodes)
    assert ask(starting_nodes, "a/1", "b/1") == "a/1"
    assert far_links(starting_nodes) == {("r/1", "s/1")}


def test_a_link_around_a_lost_door_lasts_only_while_it_is_used(world, nodes):
    nodes["r/1"].kill()
    for _ in range(4):
        ask(nodes, "a/1", "b/1")
        world.run_for(STRAY_IDLE_S / 2)
        assert far_links(nodes) == {("a/1", "b/1")}
    world.run_for(STRAY_IDLE_S)
    assert not far_links(nodes)


@pytest.mark.parametrize(("door", "spares"), [("r/1", ("r/2", "s/1")), ("s/1", ("r/1", "s/2"))])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_another_member_stands_in_for_a_lost_door(world, nodes, door, spares, fault):
    world.run_for(STARTING_S)
    getattr(nodes[door], fault)()
    for _ in range(2):
        ask(nodes, "a/1", "b/1")
        world.run_for(STRAY_IDLE_S + 5)
    assert ask(nodes, "a/1", "b/1") == "a/1"
    assert spares in far_links(nodes) and ("a/1", "b/1") not in far_links(nodes)


def test_a_cut_site_is_dialled_once_for_a_call_and_not_again_and_again(world, nodes):
    world.internet.partition(["a/1"], ["b/1"])
    dialer, dialled = nodes["a/1"].program._dialer, []
    connect = dialer._connect
    dialer._connect = lambda target: dialled.append(target) or connect(target)
    with pytest.raises(SkerryError):
        nodes["a/1"].run(nodes["a/1"].program.call("b/1", WHO, None, 8))
    world.run_for(30)
    assert dialled == ["b/1"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_callers_seldom_dial_a_member_that_its_own_regions_door_cannot_reach(world, nodes, fault):
    getattr(nodes["b/1"], fault)()
    world.run_for(10)
    dialer, dialled, began_at = nodes["a/1"].program._dialer, [], world.now
    dial = dialer.dial
    dialer.dial = lambda target: dialled.append(target) or dial(target)
    while world.now < began_at + 120:
        with pytest.raises(SkerryError):
            ask(nodes, "a/1", "b/1")
        world.run_for(0.2)
    assert len(dialled) <= 120 * PAST_A_SOUND_DOOR_PER_S + 1


def test_a_member_that_only_its_own_region_cannot_reach_is_still_found(world, nodes):
    world.internet.partition(["s/1", "s/2"], ["b/1"])
    world.run_for(10)
    assert ask(nodes, "a/1", "b/1") == "a/1"


def test_each_hop_to_a_far_site_keeps_two_links(world, nodes):
    for wait_s in (5, 3 * IDLE_CLOSE_S):
        world.run_for(wait_s)
        for one, other in (("a/1", "r/1"), ("r/1", "s/1"), ("s/1", "b/1")):
            links = nodes[one].program._dialer.open[other]
            assert sorted(link.is_own for link in links) == [False, True]


@pytest.mark.parametrize("caller", ["a/1", "r/1", "r/2"])
@pytest.mark.parametrize("target", ["b/1", "s/1", "s/2"])
def test_a_call_passes_no_door_while_an_older_node_may_refuse_it(world, nodes, caller, target):
    frames = []
    world.internet.tap = lambda _sender, _receiver, frame: frames.append(frame)
    for node in nodes.values():
        node.program.use_regions_doors_when(lambda: False)
    assert ask(nodes, caller, target) == caller
    assert frames and not any(FROM_AFAR.name.encode() in frame for frame in frames)


@pytest.mark.parametrize("caller", ["a/1", "r/2"])
def test_a_call_that_has_only_one_attempt_does_not_depend_on_a_far_door(world, nodes, caller):
    nodes["s/1"].kill()
    world.run_for(1)
    assert nodes[caller].run(nodes[caller].program.call("b/1", WHO, None, 8)) == caller


@pytest.mark.parametrize("door", ["r/1", "s/1"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(("caller", "target"), [("a/1", "b/1"), ("a/1", "s/2"), ("r/2", "b/1")])
@pytest.mark.parametrize("age_s", [0, STARTING_S])
def test_a_call_goes_around_a_lost_door(world, nodes, door, fault, caller, target, age_s):
    world.run_for(age_s)
    getattr(nodes[door], fault)()
    for _ in range(3):
        began_at = world.now
        assert ask(nodes, caller, target) == caller
        assert world.now - began_at < 2.5


@pytest.mark.parametrize("origin", [Identity("site", "b", "b/1"), Identity("operator", "", "a/1")])
def test_a_door_speaks_only_for_its_own_region(nodes, origin):
    call = origin, Relayed("s/1", WHO.name, Raw(encode(None)), 1)
    refusal = Forbidden if origin.role == "operator" else Unavailable
    with pytest.raises(refusal, match="may speak only for nodes of that region"):
        nodes["r/1"].run(nodes["r/1"].program.call("s/1", FROM_AFAR, call, 1))


def test_a_door_that_has_not_heard_of_a_sites_move_turns_it_away_for_now(nodes):
    call = Relayed("s/1", WHO.name, Raw(encode(None)), 1)
    with pytest.raises(Unavailable, match="b/1 is not in r"):
        nodes["b/1"].run(nodes["b/1"].program.call("r/1", SEND_FAR, call, 4))


def test_a_fleet_launches_and_lists_across_far_regions(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1)
    fleet.world.run_for(20)
    tenant = fleet.new_tenant("far", instances=3).at("site-001")
    made = {tenant.boot(site=site) for site in ("site-002", "site-005", "site-009")}
    tenant.launch(site="site-006").expect(403)
    assert {row["id"] for row in tenant.list().expect(200).json["servers"]} == made


def test_a_region_deposits_over_links_of_its_own(make_fleet):
    fleet, frames = make_fleet(sites=9, regions=3, replicas=1), []
    fleet.world.run_for(30)
    fleet.world.internet.tap = lambda _sender, _receiver, frame: frames.append(frame)
    fleet.new_tenant("deposited")
    deposits = [frame for frame in frames if STORE.name.encode() in frame]
    assert deposits and not any(FROM_AFAR.name.encode() in frame for frame in deposits)
