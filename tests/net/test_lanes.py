"""A group's own messages take a shorter way in, on which every rule of the usual way holds."""

import pytest

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group, Identity, Member, Topology

NUMBER, WORD = Method("number", int, None), Method("numbers", str, None)
SITES = {"a": ("a/1", "a/2"), "b": ("b/1",)}


@pytest.fixture
def send(world):
    """Sends messages to a/1, and returns all that it has taken, and how many it has dropped."""
    taken = []
    groups = [
        Group(site, "site", number, "r", tuple(Member(n, site, n, n) for n in names))
        for number, (site, names) in enumerate(SITES.items())
    ]

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        for method in (NUMBER, WORD):
            rpc.receive(method, lambda _, message: taken.append(message), rpc.own_group)
        await rpc.listen(process.name)
        return rpc

    nodes = {n: world.add(Identity("site", n[0], n), main).start() for n in ("a/1", "a/2", "b/1")}
    world.run_until(lambda: all(node.program for node in nodes.values()))

    def send(sender, *messages):
        async def send_all():
            for method, message in messages:
                nodes[sender].program.send("a/1", method, message)

        nodes[sender].begin(send_all()).result()
        world.run_for(1)
        return taken, nodes["a/1"].runtime.counts["messages_dropped"]

    return send


def test_only_the_first_message_of_a_kind_takes_the_usual_way(send, monkeypatch):
    send("a/2", (NUMBER, 1))
    monkeypatch.delattr("skerry.net.server.Server._take_message")
    assert send("a/2", (NUMBER, 2), (NUMBER, 3)) == ([1, 2, 3], 0)


def test_kinds_keep_their_order_and_a_malformed_message_is_dropped(send):
    sent = (NUMBER, 1), (NUMBER, 2), (WORD, "a"), (NUMBER, 3), (NUMBER, "four"), (NUMBER, 5)
    assert send("a/2", *sent) == ([1, 2, "a", 3, 5], 1)


def test_a_stranger_is_refused_every_time(send):
    assert send("b/1", (NUMBER, 1), (NUMBER, 2), (NUMBER, 3)) == ([], 3)
