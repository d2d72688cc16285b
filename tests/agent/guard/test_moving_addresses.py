"""A router follows an address that moves, shown with real packets."""

import socket
from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from skerry.agent.guard.announcements import packed_mac
from tests.agent.guard import test_far_tunnels as far
from tests.agent.guard.test_tenant_networks import (
    BACK_1,
    FLOATING,
    OUTLETS,
    RED_1,
    RED_3,
    SITE_GATEWAY,
    Site,
    routed,
    source_of,
)
from tests.agent.guard.wire import ARP, Wire, arp, frame, packet
from tests.agent.machines import need_networks
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def make_wires(tmp_path_factory):
    need_networks()
    with ExitStack() as stack:
        yield lambda count: [
            stack.enter_context(closing(Wire(tmp_path_factory.mktemp("g")))) for _ in range(count)
        ]


def arrives(hosts, sender, sent, receiver):
    return any(receiver in hosts.reached(sender, sent) for _ in range(30))


def test_a_steady_sender_follows_a_floating_address_to_another_guest_of_its_host(make_wires):
    site = Site(make_wires(2))
    site.order(floating="red1")
    steady = packet(SITE_GATEWAY, site.from_outside(FLOATING))
    assert arrives(site, "wire", steady, "red1")
    site.order(floating="red3")
    assert arrives(site, "wire", steady, "red3")


def test_a_router_reaches_a_port_that_has_moved_to_another_site(make_wires):
    sites = far.Sites(*make_wires(4))
    sites.order(far.GUESTS | {"back": far.GUESTS["back"]._replace(host=1)})
    sites.reached("back", arp(far.BACK, replace(far.BACK, address="192.168.2.99")))
    assert arrives(sites, "red1", packet(far.RED_1, routed(far.BACK.address)), "back")
    sites.order()
    after_the_move = packet(far.RED_1, routed(far.BACK.address))
    assert arrives(sites, "red1", after_the_move, "back")


def test_only_the_connections_of_an_address_that_moves_are_forgotten(make_wires):
    site = Site(make_wires(2))
    site.order(floating="red1")
    outlet = site.from_outside(OUTLETS[0])
    steady = packet(RED_1, routed(SITE_GATEWAY.address))
    assert source_of(eventually(lambda: site.send("red1", steady).get("wire"))) == FLOATING
    other = packet(RED_3, routed(SITE_GATEWAY.address), source_port=5000)
    eventually(lambda: "wire" in site.send("red3", other))
    site.order()
    assert arrives(site, "wire", packet(SITE_GATEWAY, outlet, port=5000, source_port=80), "red3")
    site.from_outside(OUTLETS[0])
    assert source_of(eventually(lambda: site.send("red1", steady).get("wire"))) == OUTLETS[0]


def answer(holder, asker):
    ends = (packed_mac(nic.mac) + socket.inet_aton(nic.address) for nic in (holder, asker))
    return frame(holder, asker.mac, ARP, b"\0\1\x08\0\6\4\0\2" + b"".join(ends))


@pytest.mark.parametrize(
    "fields", [{"pairs": ("192.168.1.200/32",)}, {"groups": (), "is_open": True}]
)
def test_a_router_finds_and_follows_a_virtual_address_on_another_host(make_wires, fields):
    site, virtual = Site(make_wires(2)), routed("192.168.1.200")
    first, second = (replace(nic, address=virtual.address) for nic in (RED_1, RED_3))
    site.order(red1=fields, red3=fields)
    sent = packet(BACK_1, virtual)
    eventually(lambda: "red1" in site.send("back", sent, socket.inet_aton(virtual.address)))
    site.send("red1", answer(first, routed("192.168.1.1")))
    assert arrives(site, "back", sent, "red1")
    site.send("red3", arp(second, second))
    assert arrives(site, "back", sent, "red3")
