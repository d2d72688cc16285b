"""An urgent post goes ahead as a sealed datagram, which only its receiver takes, and only once."""

import random

import pytest
from msgspec.structs import replace

from simulation.world.network import certified_key
from skerry.net import replays
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology

NOTE = Method("note", str, None)
ONE_WAY_S = 0.1


def public_key(name, generation=0):
    return certified_key(name, generation).public_key().public_bytes_raw()


def site(name, number):
    node = f"{name}/1"
    group = Group(name, "site", number, "r", (Member(node, name, node, node),))
    return group.certifying(node, public_key(node), 0)


class Sites:
    """Three, of one node each. Nothing listens for connections, so only datagrams arrive."""

    def __init__(self, world):
        self.world, self.notes = world, []
        world.internet.round_trip_s = lambda *_: 2 * ONE_WAY_S
        self.a, self.b, self.c = (
            world.add(Identity("site", name, f"{name}/1"), self._main).start() for name in "abc"
        )
        world.run_for(1)

    async def _main(self, process):
        topology = Topology(site(name, number) for number, name in enumerate("abc"))
        rpc = Rpc(process.runtime, process.network, topology)
        rpc.receive(NOTE, lambda peer, text: self.notes.append((peer.name, text)), any_node)
        await rpc.listen(process.name)
        del self.world.internet.listeners[process.name]
        return rpc

    def arrives(self, text="hello", sender=None, group="b"):
        sender, before = sender or self.a, len(self.notes)
        sender.call(lambda: sender.program.post(group, NOTE, text, is_urgent=True))
        self.world.run_for(1.25 * ONE_WAY_S)
        return len(self.notes) > before

    def held_back(self, text="hello"):
        """A datagram from a to b, as it was on the wire."""
        ports, caught = self.world.internet.datagram_ports, []
        port, ports["b/1"] = ports["b/1"], (self.b.network, caught.append)
        assert not self.arrives(text)
        ports["b/1"] = port
        return caught[0]

    def takes(self, datagram, node=None):
        node = node or self.b
        return node.call(self.world.internet.datagram_ports[node.name][1], datagram)

    def tell(self, node, group):
        node.call(node.program.topology.put, replace(group, version=group.version + 1))


@pytest.fixture
def sites(world):
    return Sites(world)


def test_the_first_urgent_post_arrives_once_with_no_handshake(sites):
    assert sites.arrives()
    assert sites.notes == [("a/1", "hello")]
    assert sites.a.runtime.counts["datagrams_sent"] == 2
    assert sites.b.runtime.counts["datagrams_refused"] == 0


def test_a_post_that_fits_no_packet_is_left_to_the_links(sites):
    assert len(sites.held_back("x" * 1100)) <= 1200
    assert not sites.arrives("x" * 1200)


def test_a_datagram_hides_its_text_and_is_good_only_at_its_receiver(sites):
    datagram = sites.held_back("a secret")
    assert b"secret" not in datagram
    assert not sites.takes(datagram, sites.c)
    assert not sites.takes(datagram.replace(b"a/1", b"b/1"), sites.a)
    assert not sites.takes(datagram.replace(b"a/1", b"c/1"))
    assert sites.takes(datagram)


def test_damaged_datagrams_are_refused_and_do_not_spoil_the_whole_one(sites):
    whole, chance = sites.held_back(), random.Random(1)
    places = range(len(whole))
    damaged = [
        *(whole[:n] for n in places),
        *(whole[:n] + bytes([whole[n] ^ 0x81]) + whole[n + 1 :] for n in places),
        *(chance.randbytes(n) for n in range(0, 1200, 50)),
    ]
    assert not any(map(sites.takes, damaged))
    assert sites.b.runtime.counts["datagrams_refused"] == len(damaged)
    assert sites.takes(whole)


@pytest.mark.parametrize("skew_s", [0, 9])
def test_a_copy_is_refused_however_late_it_comes(sites, skew_s):
    sites.world.run_for(2 * replays.WINDOW_S - 2)
    sites.a.wall_skew_s = skew_s
    assert sites.takes(datagram := sites.held_back())
    for _ in range(30):
        assert sites.arrives("other traffic")
        assert not sites.takes(datagram)
        sites.world.run_for(2)


def test_a_copy_is_refused_after_a_restart(sites):
    assert sites.takes(datagram := sites.held_back())
    sites.b.kill()
    sites.b.start()
    sites.world.run_for(0.5)
    assert not sites.takes(datagram)
    assert sites.arrives()


def test_a_full_window_refuses_more_and_forgets_nothing(sites, monkeypatch):
    monkeypatch.setattr(replays, "MOST_REMEMBERED", 2)
    assert sites.takes(datagram := sites.held_back())
    assert [sites.arrives(), sites.arrives(), sites.takes(datagram)] == [True, False, False]
    sites.world.run_for(2 * replays.WINDOW_S)
    assert sites.arrives()


@pytest.mark.parametrize("skew_s", [-3600, 3600])
def test_a_wrong_clock_costs_datagrams_only_while_it_is_wrong(sites, skew_s):
    sites.a.wall_skew_s = skew_s
    assert not sites.arrives()
    sites.a.wall_skew_s = 0
    assert sites.arrives()


@pytest.mark.parametrize(
    "change",
    [
        lambda a: a.revoking("a/1"),
        lambda a: replace(a, valid_from=1),
        lambda a: replace(a, retired=True),
        lambda a: replace(a, members=()),
        lambda a: a.changing("a/1", lambda member: replace(member, certified_key=None)),
        lambda a: a.certifying("a/1", bytes(32), 1),
        lambda a: a.certifying("a/1", b"\1", 1),
    ],
    ids=["revoked", "floor", "retired", "removed", "no key", "weak key", "no point"],
)
def test_nothing_is_exchanged_with_a_node_that_has_no_good_certificate_in_the_map(sites, change):
    assert sites.arrives()
    sites.tell(sites.b, change(site("a", 0)))
    assert not sites.arrives()
    assert not sites.arrives(sender=sites.b, group="a")


def test_a_new_key_counts_once_the_map_has_it_and_the_old_one_then_does_not(sites):
    by_the_old_key = sites.held_back()
    sites.a.network.key = certified_key("a/1", 1)
    assert not sites.arrives()
    sites.tell(sites.b, site("a", 0).certifying("a/1", public_key("a/1", 1), 1))
    assert sites.arrives()
    assert not sites.takes(by_the_old_key)


def test_a_late_word_of_an_earlier_certificate_does_not_displace_the_key():
    renewed = site("a", 0).certifying("a/1", public_key("a/1", 2), 2)
    assert renewed.certifying("a/1", public_key("a/1", 1), 1) == renewed
