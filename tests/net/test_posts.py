"""A post reaches a group under its sender's name, past members that do not answer."""

import pytest

from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from tests.net.test_routes import start_nodes
from tests.net.test_twins import hold_up

NOTE = Method("note", str, None)
HOMES = ["b/1", "b/2", "b/3"]


@pytest.fixture
def nodes(world):
    sites = [Identity("site", name[0], name) for name in ["a/1", "a/2", "a/3", *HOMES]]
    nodes = start_nodes(world, [*sites, *(Identity("region", "b", f"r/{n}") for n in (1, 2, 3))])
    for node in nodes.values():
        node.notes = notes = []
        node.program.receive(
            NOTE, lambda peer, text, n=notes: n.append((peer.name, text)), any_node
        )
    return nodes


def post(node, group, text, is_urgent=False):
    node.call(lambda: node.program.post(group, NOTE, text, is_urgent=is_urgent))
    node.world.run_for(0.5)


def readers(nodes, text):
    return [name for name, node in nodes.items() if any(note[1] == text for note in node.notes)]


@pytest.mark.parametrize(("sender", "group"), [("a/1", "b"), ("a/1", "r"), ("r/1", "a")])
def test_a_post_arrives_once_under_the_name_of_its_sender(nodes, sender, group):
    post(nodes[sender], group, "hello")
    [reader] = readers(nodes, "hello")
    assert (reader[0], nodes[reader].notes) == (group, [(sender, "hello")])


@pytest.mark.parametrize("leader", HOMES)
def test_a_post_goes_to_the_member_that_last_posted_here(nodes, leader):
    post(nodes[leader], "a", "question")
    [reader] = readers(nodes, "question")
    post(nodes[reader], "b", "answer")
    assert readers(nodes, "answer") == [leader]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_posts_pass_over_a_member_that_has_failed(nodes, fault):
    post(nodes["a/1"], "b", "first")
    [reader] = readers(nodes, "first")
    getattr(nodes[reader], fault)()
    post(nodes["a/1"], "b", "urgent", is_urgent=True)
    post(nodes["a/1"], "b", "unlucky")
    post(nodes["a/1"], "b", "later")
    assert readers(nodes, "urgent") and readers(nodes, "later")


def test_a_cut_site_soon_knows_that_a_group_is_out_of_reach_and_when_it_is_back(world, nodes):
    rpc = nodes["a/1"].program
    post(nodes["a/1"], "b", "first")
    assert not rpc.is_out_of_reach("b")
    world.internet.isolated_sites.add("a")
    post(nodes["a/1"], "b", "lost")
    world.run_for(1.5)
    assert rpc.is_out_of_reach("b")
    world.run_for(5)
    world.internet.heal()
    world.run_for(3)
    assert not rpc.is_out_of_reach("b")


def test_an_urgent_post_waits_neither_for_a_handshake_nor_for_a_lost_packet(world, nodes):
    world.run_for(10)
    one_way_s = world.internet.delay_s(nodes["a/2"].identity, nodes["b/1"].identity)
    arrivals = []
    for name in HOMES:
        nodes[name].program.receive(NOTE, lambda *_: arrivals.append(world.now), any_node)
    for number in (0, 1):
        hold_up(nodes, "a/1", "b/2", number)
        began = world.now
        post(nodes["a/2"], "b", "hurry", is_urgent=True)
        world.run_for(1)
        assert len(arrivals) == number + 1 and arrivals[-1] - began < 1.3 * one_way_s


def test_posts_go_on_while_the_region_is_down(world, nodes):
    for number in (1, 2, 3):
        nodes[f"r/{number}"].kill()
    world.run_for(5)
    for sender in ("a/1", "a/2", "a/3"):
        post(nodes[sender], "b", sender)
        assert len(readers(nodes, sender)) == 1


def test_a_group_that_has_lost_its_majority_is_out_of_reach(world, nodes):
    world.run_for(5)
    for name in HOMES[1:]:
        nodes[name].kill()
        world.run_for(0.1)
        nodes["b/1"].call(nodes["b/1"].program.send, name, NOTE, "a vote")
    for _ in range(4):
        post(nodes["a/1"], "b", "anybody?")
    assert nodes["a/1"].program.is_out_of_reach("b")
