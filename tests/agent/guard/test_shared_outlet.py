"""Two projects' routers on one host have no outlets, and send from the one that the host keeps."""

import struct
from contextlib import closing

import pytest

from skerry.models.filters import (
    SHARED_DOMAIN,
    Filters,
    Leg,
    Nic,
    Outside,
    Port,
    Router,
    Rule,
    SecurityGroup,
    Segment,
    router_mac,
)
from tests.agent.guard.test_tenant_networks import OUT, SITE_GATEWAY, routed, source_of
from tests.agent.guard.wire import EVERYONE, Wire, arp, fragments, packet
from tests.agent.machines import need_networks
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

RED, BLUE = 0x101, 0x201
SHARED, FLOATING, OWN = "10.0.0.50", "10.0.0.77", "10.0.0.51"
FIRST, SECOND = Nic("192.168.1.11", "f6:01:00:00:00:11"), Nic("192.168.1.12", "f6:01:00:00:00:12")
GUESTS = {"red": (FIRST, RED), "bound": (SECOND, RED), "blue": (FIRST, BLUE)}
FAR = Nic("203.0.113.9", SITE_GATEWAY.mac)


def filters(red_outlet=None):
    def outside(floating, outlet):
        return Outside("10.0.0.0/24", SITE_GATEWAY.address, floating, outlet)

    def legs(vni):
        return (Leg(vni, ("192.168.1.1/24",), (FIRST, SECOND)),)

    red = outside({FLOATING: SECOND.address}, red_outlet)
    return Filters(
        {name: Port(nic, ("open",), vni) for name, (nic, vni) in GUESTS.items()},
        {"open": SecurityGroup((OUT, Rule("ingress")))},
        {vni: Segment(vni, 1450) for vni in (RED, BLUE)},
        {
            RED: Router(router_mac("red", "h"), legs(RED), red, not red_outlet),
            BLUE: Router(router_mac("blue", "h"), legs(BLUE), None, True),
            SHARED_DOMAIN: Router(router_mac("shared", "h"), (), outside({}, SHARED)),
        },
    )


@pytest.fixture
def wire(tmp_path):
    need_networks()
    with closing(Wire(tmp_path)) as wire:
        order(wire, filters())
        yield wire


def order(wire, wanted, addresses=(SHARED, FLOATING)):
    """The gateway asks for each outer address, from which its router learns of the gateway."""
    assert wire.order(wanted).error is None
    for address in addresses:
        asking = arp(SITE_GATEWAY, Nic(address, EVERYONE))
        eventually(lambda sent=asking: wire.send("wire", sent, b"\x08\x06\0\1\x08\0\6\4\0\2"))


def going_out(wire, name):
    """The source that a guest's packet leaves with, and the reply to it."""
    wire.write(name, sent := packet(GUESTS[name][0], routed(FAR.address), source_port=999))
    (seen,) = (each for each in wire.frames_at("wire") if sent[-16:] in each)
    source, (port,) = Nic(source_of(seen), seen[6:12].hex(":")), struct.unpack("!H", seen[34:36])
    return source, packet(FAR, source, port=port, source_port=80)


def test_each_gets_only_its_own_replies_though_both_have_one_address_and_port(wire):
    sent = {name: going_out(wire, name) for name in GUESTS}
    assert [source.address for source, _ in sent.values()] == [SHARED, FLOATING, SHARED]
    for name, (_, reply) in sent.items():
        assert wire.send("wire", reply) == {name}
    assert not wire.send("wire", packet(FAR, sent["red"][0], port=999, source_port=81))
    first, last = fragments(FIRST, routed(FAR.address), 53)
    wire.write("blue", first)
    assert wire.send("blue", last) == {"wire"}


def test_nothing_passes_between_them_but_by_a_floating_address(wire):
    for address in (f"248.0.{RED >> 8}.1", SHARED):
        assert not wire.send("blue", packet(FIRST, routed(address))) - {"wire", "blue"}
    for name in ("blue", "red"):
        assert wire.send(name, packet(FIRST, routed(FLOATING))) - {"wire"} == {"bound"}


def test_a_router_leaves_it_for_an_outlet_of_its_own_and_can_come_back(wire):
    assert going_out(wire, "red")[0].address == SHARED
    order(wire, filters(OWN), [OWN])
    assert [going_out(wire, name)[0].address for name in ("red", "blue")] == [OWN, SHARED]
    wire.kill_guard()
    wire.start_guard()
    order(wire, filters())
    assert going_out(wire, "red")[0].address == SHARED
