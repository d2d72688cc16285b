"""Tunnels, routers and DHCP, with frames written into the taps of two guards on one wire.

Both projects use the same addresses. Red has two networks behind a router.
"""

import socket
import struct
from contextlib import ExitStack, closing
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from skerry.models.filters import (
    GATEWAY_MAC,
    ICMP,
    UDP,
    Filters,
    Leg,
    Nic,
    Outside,
    Port,
    Router,
    Rule,
    SecurityGroup,
    Segment,
    mac_of,
    router_mac,
)
from tests.agent.guard.wire import (
    EVERYONE,
    HOST,
    VLAN,
    Wire,
    arp,
    fragments,
    frame,
    in_udp,
    packet,
    too_large,
)
from tests.agent.machines import need_networks
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

FRONT, BACK, BLUE = 0x101, 0x102, 0x201
ENDS = ("198.18.0.1", "198.18.0.2")
SITE_GATEWAY = Nic("10.0.0.1", "02:00:00:00:00:01")
FLOATING, OUTLETS = "10.0.0.77", ("10.0.0.51", "10.0.0.52")
OUT = Rule("egress")


class Guest(NamedTuple):
    host: int
    network: int
    nic: Nic


GUESTS = {
    "red1": Guest(0, FRONT, Nic("192.168.1.11", "f6:01:00:00:00:11")),
    "red2": Guest(1, FRONT, Nic("192.168.1.12", "f6:01:00:00:00:12")),
    "red3": Guest(0, FRONT, Nic("192.168.1.13", "f6:01:00:00:00:13")),
    "back": Guest(1, BACK, Nic("192.168.2.11", "f6:02:00:00:00:11")),
    "blue1": Guest(0, BLUE, Nic("192.168.1.11", "f6:01:00:00:00:11")),
    "blue2": Guest(1, BLUE, Nic("192.168.1.12", "f6:01:00:00:00:12")),
}
RED_1, RED_2, RED_3, BACK_1 = (GUESTS[name].nic for name in ("red1", "red2", "red3", "back"))


def routed(address):
    return Nic(address, GATEWAY_MAC)


def source_of(arrived):
    return socket.inet_ntoa(arrived[26:30])


class Site:
    def __init__(self, wires):
        self.wires = wires
        wires[0].shell(f"ip link add cable type veth peer cable netns {wires[1].pid}")
        wires[1].shell(f"""
            ip address delete {HOST.address}/24 dev site0
            ip link set site0 address 02:00:00:00:00:fb""")
        for wire, end in zip(wires, ENDS, strict=True):
            wire.shell(f"ip address add {end}/24 dev site0; ip link set cable up master site0")
        # Or a tunnel's first packet may wait a second for the hosts to ask for each other again.
        wires[0].shell(f"timeout 20 sh -c 'until busybox ping -c 1 -W 1 {ENDS[1]}; do :; done'")

    def order(self, floating=None, own=None, also=(), **changes):
        """`changes` give some guests' ports other fields. `own` is a group that they may name.

        The router `also` has those addresses on the back network.
        """
        groups = {"open": SecurityGroup((OUT, Rule("ingress"))), "own": own or SecurityGroup()}
        legs = tuple(
            Leg(vni, gateways, tuple(g.nic for g in GUESTS.values() if g.network == vni))
            for vni, gateways in ((FRONT, ("192.168.1.1/24",)), (BACK, ("192.168.2.1/24", *also)))
        )
        for host, wire in enumerate(self.wires):
            ports = {
                name: replace(Port(guest.nic, ("open",), guest.network), **changes.get(name, {}))
                for name, guest in GUESTS.items()
                if guest.host == host
            }
            domains = {FRONT: FRONT, BACK: FRONT, BLUE: BLUE}
            networks = {vni: Segment(at, 1450, (ENDS[1 - host],)) for vni, at in domains.items()}
            bound = {FLOATING: ports[floating].nic.address} if floating in ports else {}
            outside = Outside("10.0.0.0/24", SITE_GATEWAY.address, bound, OUTLETS[host])
            routers = {FRONT: Router(router_mac("red", str(host)), legs, outside)}
            assert wire.order(Filters(ports, groups, networks, routers)).error is None

    def send(self, name, sent, looked_for=None):
        """The frame as it arrives at each tap. `wire` is the first host's."""
        hosts = {name: guest.host for name, guest in GUESTS.items()} | {"wire": 0}
        self.wires[hosts[name]].write(name, sent)
        return {
            tap: arrived
            for _ in range(2)
            for tap, host in hosts.items()
            for arrived in self.wires[host].frames_at(tap, 0.005)
            if (looked_for or sent[-16:]) in arrived
        }

    def reached(self, name, sent):
        """The site's bridge may flood a tunnel's packet to `wire` too."""
        return self.send(name, sent).keys() - {"wire"}

    def from_outside(self, address):
        """The site's gateway asks for it, from which a router also learns of the gateway."""
        reply = b"\x08\x06\0\1\x08\0\6\4\0\2"
        answer = self.send("wire", arp(SITE_GATEWAY, Nic(address, EVERYONE)), reply).get("wire")
        return answer and Nic(address, answer[6:12].hex(":"))


@pytest.fixture
def site(tmp_path_factory):
    need_networks()
    with ExitStack() as stack:
        wires = [stack.enter_context(closing(Wire(tmp_path_factory.mktemp("g")))) for _ in ENDS]
        (site := Site(wires)).order()
        yield site


def test_two_projects_with_the_same_addresses_reach_only_their_own(site):
    assert site.reached("red1", arp(RED_1, RED_2)) == {"red2", "red3"}
    assert site.reached("blue1", arp(RED_1, RED_2)) == {"blue2"}
    assert site.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    assert site.reached("blue2", packet(RED_2, RED_1)) == {"blue1"}
    assert site.reached("blue1", packet(RED_1, routed(BACK_1.address))) == set()


def test_two_projects_fragments_are_never_joined(site):
    first, last = fragments(RED_1, RED_2, 80)
    site.send("red1", last)
    assert not site.send("blue1", first, last[-16:])
    assert site.send("red1", first, last[-16:]).keys() - {"wire"} == {"red2"}


def test_a_port_sends_only_from_its_address_and_its_pairs(site):
    virtual = replace(RED_1, address="192.168.1.200")
    for forged in (virtual, replace(RED_1, mac=RED_3.mac)):
        assert not site.reached("red1", packet(forged, RED_2))
        assert not site.reached("red1", arp(RED_1, RED_2, forged))
    site.order(red1={"pairs": ("192.168.1.192/26",)})
    assert site.reached("red1", packet(virtual, RED_2)) == {"red2"}
    assert "red2" in site.reached("red1", arp(RED_1, RED_2, virtual))
    assert not site.reached("red1", packet(replace(RED_1, address=RED_3.address), RED_2))


def test_ports_with_no_security_pass_anything_but_only_to_each_other(site):
    opened, anybody = {"groups": (), "is_open": True}, Nic("8.8.8.8", "02:00:00:00:00:99")
    site.order(red1=opened, red2=opened, blue2=opened, red3={"groups": ("own",)})
    assert site.reached("red1", packet(anybody, Nic("9.9.9.9", EVERYONE))) == {"red2"}
    tagged = frame(anybody, EVERYONE, VLAN, b"\0\5\x88\xb5" + b"any frame at all".ljust(60))
    assert site.send("red1", tagged, b"any frame at all").keys() - {"wire"} == {"red2"}


def test_a_router_joins_its_networks_across_hosts_and_groups_hold_through_it(site):
    members = ((FRONT, f"{RED_1.address}/32"), (BLUE, f"{RED_3.address}/32"))
    own = SecurityGroup((Rule("ingress", UDP, (80, 80), remote_group="own"),), (), members)
    site.order(own=own, back={"groups": ("own",)})
    there = routed(BACK_1.address)
    assert site.reached("red1", packet(RED_1, there, source_port=999)) == {"back"}
    reply = packet(BACK_1, routed(RED_1.address), port=999, source_port=80)
    assert site.reached("back", reply) == {"red1"}
    assert not site.reached("red1", packet(RED_1, there, port=81))
    assert not site.reached("red3", packet(RED_3, there))
    assert not site.reached("back", packet(BACK_1, routed(RED_1.address)))


@pytest.mark.parametrize(("icmp", "passes"), [((8, None), True), ((8, 1), False), ((0, 0), False)])
def test_a_rule_admits_one_type_of_icmp(site, icmp, passes):
    site.order(own=SecurityGroup((Rule("ingress", ICMP, icmp=icmp),)), red2={"groups": ("own",)})
    assert bool(site.reached("red1", packet(RED_1, RED_2, ICMP))) == passes


def test_a_guest_gets_out_by_its_hosts_outlet_which_lets_only_replies_in(site):
    outlet = site.from_outside(OUTLETS[1])
    out = site.send("back", packet(BACK_1, routed("192.0.2.9"), source_port=999))["wire"]
    assert (source_of(out), out[:6].hex(":")) == (OUTLETS[1], SITE_GATEWAY.mac)
    far, (port,) = replace(SITE_GATEWAY, address="192.0.2.9"), struct.unpack("!H", out[34:36])
    assert site.reached("wire", packet(far, outlet, port=port, source_port=80)) == {"back"}
    assert not site.reached("wire", packet(far, outlet))
    assert not site.reached("wire", packet(far, replace(outlet, address=BACK_1.address)))
    assert site.from_outside("192.168.1.1") is None


def test_a_floating_address_follows_its_port_and_leaves_no_connection_behind(site):
    def knock(address):
        return site.reached("wire", packet(SITE_GATEWAY, address, source_port=999))

    assert site.from_outside(FLOATING) is None
    site.order(floating="red1")
    assert knock(here := site.from_outside(FLOATING)) == {"red1"}
    assert source_of(site.send("red1", packet(RED_1, routed("192.0.2.9")))["wire"]) == FLOATING
    assert source_of(site.send("red3", packet(RED_3, routed(FLOATING)))["red1"]) == OUTLETS[0]
    assert not site.reached("wire", packet(replace(SITE_GATEWAY, address=RED_2.address), here))
    site.order(floating="red3")
    assert "red1" not in knock(here)
    assert site.reached("wire", packet(SITE_GATEWAY, here)) == {"red3"}
    site.order(floating="red2")
    assert knock(site.from_outside(FLOATING)) == {"red2"} and not knock(here)


@pytest.mark.parametrize("gateway", ["10.0.9.1/16", f"{SITE_GATEWAY.address}/24"])
def test_a_subnet_that_holds_the_sites_network_is_routed_and_lets_no_stranger_in(site, gateway):
    site.order(also=(gateway,))
    far = replace(SITE_GATEWAY, address="192.0.2.9")
    for address in ("10.0.0.5", OUTLETS[1]):
        member = replace(BACK_1, address=address)
        site.order("red2", also=(gateway,), back={"nic": member})
        site.send("back", arp(member, routed(gateway.partition("/")[0])))
        assert site.reached("red2", packet(RED_2, routed(address))) == {"back"}
        assert site.reached("back", packet(member, routed(RED_2.address))) == {"red2"}
        floating = site.from_outside(FLOATING)
        assert not site.reached("wire", packet(Nic(address, mac_of(address, "blue")), floating))
    assert site.reached("wire", packet(far, floating)) == {"red2"}
    needs_fragments = b"\0\0" + (1450).to_bytes(2) + b"\x45"
    assert (
        source_of(site.send("wire", too_large(far, floating), needs_fragments)["wire"]) == FLOATING
    )
    outlet = site.from_outside(OUTLETS[1])
    out = site.send("back", packet(member, routed(far.address)))["wire"]
    assert (source_of(out), out[:6].hex(":")) == (OUTLETS[1], SITE_GATEWAY.mac)
    reply = packet(far, outlet, port=int.from_bytes(out[34:36]), source_port=80)
    assert site.reached("wire", reply) == {"back"}


def test_nobody_beyond_a_router_passes_for_a_members_address_pair(site):
    rules = Rule("ingress", remote_group="own"), Rule("egress", remote_group="own")
    own = SecurityGroup(rules, senders=((FRONT, "0.0.0.0/0"),))
    site.order("red1", own, red1={"groups": ("own",)}, red3={"pairs": ("0.0.0.0/0",)})
    paired, floating = replace(RED_3, address="192.0.2.9"), site.from_outside(FLOATING)
    assert site.reached("red3", packet(paired, RED_1)) == {"red1"}
    assert site.reached("red1", packet(RED_1, paired)) == {"red3"}
    assert site.reached("red1", packet(RED_1, routed(BACK_1.address))) == {"back"}
    assert not site.reached("wire", packet(replace(SITE_GATEWAY, address=paired.address), floating))
    assert not site.send("red1", packet(RED_1, routed(paired.address)))


def test_only_the_sites_hosts_can_send_into_a_tunnel(site):
    def tunnelled(sender):
        inner = struct.pack("!II", 8 << 24, FRONT << 8) + packet(RED_2, RED_1)
        return in_udp(sender, replace(HOST, address=ENDS[0]), 4789, inner)

    assert site.reached("wire", tunnelled(Nic(ENDS[1], "02:00:00:00:00:fc"))) == {"red1"}
    assert not site.reached("wire", tunnelled(Nic("198.18.0.9", "02:00:00:00:00:fc")))
    assert not site.reached("wire", tunnelled(Nic(ENDS[1], mac_of("10.0.0.9", "blue"))))


def test_a_flush_closes_tunnels_and_routers_and_a_new_guard_opens_them(site):
    site.order(floating="red1")
    floating = site.from_outside(FLOATING)

    def tried():
        inward = site.reached("wire", packet(SITE_GATEWAY, floating))
        return inward | site.reached("red1", packet(RED_1, routed(BACK_1.address)))

    assert tried() == {"red1", "back"}
    site.wires[0].kill_guard()
    assert site.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    site.wires[0].shell("nft flush ruleset")
    assert not (tried() or site.reached("red2", packet(RED_2, RED_1)))
    site.wires[0].start_guard()
    eventually(lambda: tried() == {"red1", "back"})


def test_links_go_with_their_networks(site):
    site.wires[0].order(Filters())
    assert not any(name in site.wires[0].shell("ip link") for name in ("skb", "skv", "skl", "skx"))


@pytest.mark.parametrize("gateway", ["10.0.0.1/24", "10.0.0.51/16", "10.0.0.77/30", "10.9.9.9/8"])
def test_a_subnet_that_overlaps_the_sites_network_troubles_no_other_tenant(site, gateway):
    outside = Outside("10.0.0.0/24", SITE_GATEWAY.address, {}, OUTLETS[0])
    router = Router(router_mac("red", "0"), (Leg(FRONT, (gateway,)),), outside)
    ports = {"red1": Port(RED_1, network=FRONT)}
    filters = Filters(ports, networks={FRONT: Segment(FRONT, 68)}, routers={FRONT: router})
    assert site.wires[0].order(filters).error is None
    assert site.from_outside(FLOATING) is None
