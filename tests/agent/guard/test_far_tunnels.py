"""Real packets between two sites, whose hosts are joined only by a routed WAN.

East has two hosts and west one. Both projects use the same addresses, and each site has its own
VXLAN ids, so that red's at one site are blue's at the other. Red has two networks behind a router.
"""

import asyncio
import os
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from ipaddress import IPv4Address
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from skerry.agent.guard.names import FAR_VXLAN_PORT, VXLAN_PORT, WIREGUARD_GROUP
from skerry.agent.guard.protocol import FAR_MEMBERS_LAST_S, await_wants
from skerry.agent.guard.wants import NAME_USED_EVERY_S
from skerry.models.filters import (
    FarNic,
    Filters,
    Leg,
    Nic,
    Port,
    Router,
    Rule,
    SecurityGroup,
    Segment,
    mac_of,
    router_mac,
)
from skerry.models.plans import DEFAULT_MTU, MAX_MTU
from tests.agent.guard.test_tenant_networks import OUT, routed
from tests.agent.guard.wire import EVERYONE, HOST, Wire, arp, in_udp, packet
from tests.agent.machines import need_networks
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

SITES = ("east", "east", "west")
ENDS = ("198.18.0.1", "198.18.0.2", "198.18.1.1")
WAN_MAC = "02:00:00:00:00:fe"
VNIS = {
    "east": {"front": 0x101, "back": 0x102, "blue": 0x201},
    "west": {"front": 0x201, "back": 0x202, "blue": 0x101},
}
ELSEWHERE = {
    name: ((first := int(IPv4Address(f"192.168.{number}.20")), first + 100),)
    for name, number in (("front", 1), ("back", 2), ("blue", 1))
}
AS_IN_0_8 = [b""] * len(ENDS)
# On the first host, and on its site's own network.
STRANGER = Nic("10.0.0.9", mac_of("10.0.0.9", "green"))


class Guest(NamedTuple):
    host: int
    network: str
    nic: Nic


GUESTS = {
    "red1": Guest(0, "front", Nic("192.168.1.11", "f6:01:00:00:00:11")),
    "red2": Guest(2, "front", Nic("192.168.1.32", "f6:01:00:00:00:32")),
    "red3": Guest(1, "front", Nic("192.168.1.13", "f6:01:00:00:00:13")),
    "back": Guest(2, "back", Nic("192.168.2.11", "f6:02:00:00:00:11")),
    "blue1": Guest(0, "blue", Nic("192.168.1.11", "f6:01:00:00:00:11")),
    "blue2": Guest(2, "blue", Nic("192.168.1.32", "f6:01:00:00:00:32")),
}
RED_1, RED_2, RED_3, BACK = (GUESTS[name].nic for name in ("red1", "red2", "red3", "back"))


def filters_of(host, guests, members, keys):
    """Every port admits only the group's members. Each is one unless `members` are named."""
    vnis = VNIS[site := SITES[host]]
    domains = vnis | {"back": vnis["front"]}
    near = tuple(end for at, end in enumerate(ENDS) if SITES[at] == site and at != host)
    far = [guest for guest in guests.values() if SITES[guest.host] != site]

    def segment(name):
        ways = (
            FarNic(g.nic, ENDS[g.host], VNIS[SITES[g.host]][name], keys[g.host])
            for g in far
            if g.network == name
        )
        return Segment(domains[name], 1450, near, tuple(ways), elsewhere=ELSEWHERE[name])

    def senders(are_far):
        chosen = (guests[name] for name in members or guests if (guests[name] in far) == are_far)
        return tuple((domains[g.network], f"{g.nic.address}/32") for g in chosen)

    legs = tuple(
        Leg(vnis[name], (gateway,), tuple(g.nic for g in guests.values() if g.network == name))
        for name, gateway in (("front", "192.168.1.1/24"), ("back", "192.168.2.1/24"))
    )
    own = SecurityGroup(
        (OUT, Rule("ingress", remote_group="own")), (), senders(False), senders(True)
    )
    ports = {n: Port(g.nic, ("own",), vnis[g.network]) for n, g in guests.items() if g.host == host}
    return Filters(
        ports | ({} if host else {"stranger": Port(STRANGER, ("own",), pairs=("198.18.0.0/16",))}),
        {"own": own},
        {vni: segment(name) for name, vni in vnis.items()},
        {vnis["front"]: Router(router_mac("red", str(host)), legs)},
    )


class Sites:
    def __init__(self, wan, *hosts):
        self.hosts, self.guests = hosts, GUESTS
        wan.shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
        for number, site in enumerate(VNIS):
            wan.shell(f"""
                ip link add {site} address {WAN_MAC} up type bridge
                ip address add 198.18.{number}.254/24 dev {site}""")
        for number, (host, site, end) in enumerate(zip(hosts, SITES, ENDS, strict=True)):
            wan.shell(
                f"ip link add to{number} up master {site} type veth peer cable netns {host.pid}"
            )
            host.shell(f"""
                ip link set site0 address {HOST.mac[:-1]}{number}
                ip address add {end}/24 dev site0; ip link set cable up master site0
                ip route add default via {end.rpartition(".")[0]}.254""")
        for host in hosts[:2]:
            host.shell(f"timeout 20 sh -c 'until busybox ping -c 1 -W 1 {ENDS[2]}; do :; done'")
        self.keys = [host.order(Filters()).key for host in hosts]
        self.wan = wan

    def order(self, guests=GUESTS, members=(), age_s=0, keys=None):
        self.guests, keys = guests, keys or self.keys
        for number, host in enumerate(self.hosts):
            assert host.order(filters_of(number, guests, members, keys), age_s=age_s).error is None

    def reached(self, name, sent, looked_for=None, host=0):
        self.hosts[self.guests[name].host if name in self.guests else host].write(name, sent)
        # `wireguard-go` passes a packet on after the write has returned.
        found, began_at = set(), time.monotonic()
        while time.monotonic() < began_at + (0.1 if found else 0.5):
            found |= {
                tap
                for tap, guest in self.guests.items()
                for arrived in self.hosts[guest.host].frames_at(tap, 0.005)
                if (looked_for or sent[-16:]) in arrived
            }
        return found


@pytest.fixture(scope="module")
def wired(tmp_path_factory):
    need_networks()
    with ExitStack() as stack:
        yield Sites(
            *(stack.enter_context(closing(Wire(tmp_path_factory.mktemp("g")))) for _ in range(4))
        )


@pytest.fixture
def sites(wired):
    wired.order()
    eventually(lambda: wired.reached("red1", packet(RED_1, RED_2)))
    eventually(lambda: wired.reached("red3", packet(RED_3, RED_2)))
    return wired


def test_one_subnet_spans_two_sites_and_no_broadcast_leaves_either(sites):
    answer = b"\0\2" + bytes.fromhex(RED_2.mac.replace(":", ""))
    assert sites.reached("red1", arp(RED_1, RED_2), answer) == {"red1"}
    assert sites.reached("red1", arp(RED_1, RED_2)) == {"red3"}
    assert sites.reached("red1", packet(RED_1, Nic("192.168.1.255", EVERYONE))) == {"red3"}
    assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    assert sites.reached("red2", packet(RED_2, RED_3)) == {"red3"}
    assert sites.reached("blue1", packet(RED_1, RED_2)) == {"blue2"}
    assert sites.reached("red2", in_udp(RED_2, RED_1, 80, b"the largest".rjust(1422))) == {"red1"}


def wanted_by(host):
    async def within_a_moment():
        with suppress(TimeoutError):
            return await asyncio.wait_for(await_wants(host.socket), 0.5)

    return set(asyncio.run(within_a_moment()) or ())


def test_a_first_arp_request_is_answered_when_the_way_has_come(sites):
    east, new = sites.hosts[0], Guest(2, "front", Nic("192.168.1.44", "f6:01:00:00:00:44"))
    answer = b"\0\2" + bytes.fromhex(new.nic.mac.replace(":", ""))
    east.write("red1", arp(RED_1, new.nic))
    east.order(filters_of(0, GUESTS | {"new": new}, (), sites.keys))
    answered = {tap: [answer in f for f in east.frames_at(tap, 0.5)] for tap in ("red1", "blue1")}
    assert (sum(answered["red1"]), sum(answered["blue1"])) == (1, 0)


def test_a_host_asks_for_the_far_addresses_that_it_has_no_way_to(sites):
    east, vnis = sites.hosts[0], VNIS["east"]
    known = {(vnis[name], RED_2.address) for name in ("front", "blue")}
    known.add((vnis["back"], BACK.address))
    wanted_by(east)
    for address in ("192.168.1.40", "192.168.1.40", RED_3.address, "192.168.1.200"):
        east.write("red1", arp(RED_1, Nic(address, EVERYONE)))
    east.write("red1", packet(RED_1, routed("192.168.2.41")))
    east.write("red1", packet(RED_1, routed("8.8.8.8")))
    east.write("red1", packet(replace(RED_1, address="192.168.1.99"), routed("192.168.2.43")))
    east.write("blue1", packet(RED_1, Nic("192.168.1.42", "f6:01:00:00:00:42")))
    new = {(vnis["front"], "192.168.1.40"), (vnis["front"], "192.168.2.41")}
    assert wanted_by(east) - known == new | {(vnis["blue"], "192.168.1.42")}


def test_it_names_the_ways_that_it_goes_on_using(sites):
    def is_named():
        assert sites.reached("blue1", packet(RED_1, RED_2)) == {"blue2"}
        return (VNIS["east"]["blue"], RED_2.address) in wanted_by(sites.hosts[0])

    deadline = time.monotonic() + 2 * NAME_USED_EVERY_S
    while not is_named():
        assert time.monotonic() < deadline


def test_a_router_joins_networks_at_two_sites(sites):
    assert sites.reached("red1", packet(RED_1, routed(BACK.address))) == {"back"}
    assert sites.reached("back", packet(BACK, routed(RED_3.address))) == {"red3"}
    assert not sites.reached("blue1", packet(RED_1, routed(BACK.address)))


def test_frames_follow_a_guest_to_another_host(sites):
    assert sites.reached("red2", packet(RED_2, RED_1)) == {"red1"}
    others = {name: guest for name, guest in GUESTS.items() if name != "red1"}
    sites.order(others | {"moved": Guest(1, "front", RED_1)})
    assert sites.reached("red2", packet(RED_2, RED_1)) == {"moved"}


def test_a_rule_admits_far_members_only_while_the_host_hears_from_its_site(sites):
    sites.order(members=("red1", "back"))
    assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    assert not sites.reached("red3", packet(RED_3, RED_2))
    assert not sites.reached("red3", packet(replace(RED_3, address=RED_1.address), RED_2))
    sites.order(members=("red1", "back"), age_s=FAR_MEMBERS_LAST_S - 0.5)
    eventually(lambda: not sites.reached("red1", packet(RED_1, RED_2)))
    assert sites.reached("back", packet(BACK, routed(RED_2.address))) == {"red2"}


def tunnelled(sender, mac, network, port=FAR_VXLAN_PORT):
    inner = struct.pack("!II", 8 << 24, VNIS["west"][network] << 8) + packet(RED_1, RED_2)
    return in_udp(sender, Nic(ENDS[2], mac), port, inner)


def test_a_far_host_sends_only_into_the_networks_of_its_own_guests(sites):
    def arriving(source, *where):
        sent = tunnelled(Nic(source, "02:00:00:00:00:fc"), f"{HOST.mac[:-1]}2", *where)
        return sites.reached("wire", sent, host=2)

    for keys, reached in ((sites.keys, set()), (AS_IN_0_8, {"red2"})):
        sites.order(keys=keys)
        assert arriving(ENDS[1], "front") == reached
        assert not arriving(ENDS[1], "blue")
        assert not arriving(ENDS[1], "front", VXLAN_PORT)
        assert not arriving(STRANGER.address, "front")


@pytest.mark.parametrize("source", [STRANGER.address, *ENDS[:2]])
def test_another_tenants_guest_cannot_send_into_a_far_tunnel(sites, source):
    sender = replace(STRANGER, address=source)
    for keys in (sites.keys, AS_IN_0_8):
        sites.order(keys=keys)
        assert not sites.reached("stranger", tunnelled(sender, WAN_MAC, "front"))
    from_the_operators_wire = tunnelled(Nic(ENDS[1], "02:00:00:00:00:fc"), WAN_MAC, "front")
    assert sites.reached("wire", from_the_operators_wire) == {"red2"}


def test_a_flush_closes_far_tunnels_and_a_new_guard_opens_them(sites):
    (west := sites.hosts[2]).kill_guard()
    assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    west.shell("nft flush ruleset")
    assert not sites.reached("red1", packet(RED_1, RED_2))
    assert not sites.reached("red2", packet(RED_2, RED_1))
    west.start_guard()
    sites.order()
    assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    sites.order({name: guest for name, guest in GUESTS.items() if guest.host == 2})
    assert "skvw" not in west.shell("ip link")


TAP_THE_WAN = """
import socket, sys
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
tap.bind(("west", 0)), tap.settimeout(0.5), print(flush=True)
try:
    while True:
        print(tap.recv(9000).hex())
except TimeoutError:
    pass
"""


def tapped(sites, sent):
    """The frames on the WAN while red1 sends that."""
    command = "nsenter", "--net", "--target", str(sites.wan.pid), sys.executable, "-c", TAP_THE_WAN
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as tap:
        tap.stdout.readline()
        sites.hosts[0].write("red1", sent)
        return [bytes.fromhex(line) for line in tap.stdout]


def is_readable(sites, size=200):
    return any(b"S" * 32 in f for f in tapped(sites, in_udp(RED_1, RED_2, 80, b"S" * size)))


def test_the_wan_shows_a_tenants_bytes_only_to_and_from_a_host_with_no_key(sites):
    assert not is_readable(sites)
    assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
    sites.order(keys=AS_IN_0_8)
    assert is_readable(sites)


@pytest.mark.parametrize("mtu", [DEFAULT_MTU, MAX_MTU])
def test_the_largest_packet_arrives_and_the_wan_carries_no_fragment(sites, mtu):
    sent = in_udp(RED_1, RED_2, 80, os.urandom(mtu - 28), may_split=False)
    assert sites.reached("red1", sent) == {"red2"}
    frames = [each for each in tapped(sites, sent) if each[12:14] == b"\x08\0" and len(each) > 100]
    assert len(frames) == 1 + (mtu > DEFAULT_MTU)
    assert not any(int.from_bytes(each[20:22]) & 0x3FFF for each in frames)


def test_with_wireguard_gone_nothing_leaves_in_plain_text_and_the_guard_brings_it_back(sites):
    (east := sites.hosts[0]).kill_guard()
    east.shell(f"ip link delete group {WIREGUARD_GROUP}")
    assert not is_readable(sites)
    east.start_guard()
    eventually(lambda: sites.reached("red1", packet(RED_1, RED_2)) == {"red2"})
    east.shell(f"ip link delete group {WIREGUARD_GROUP}")
    eventually(lambda: sites.reached("red1", packet(RED_1, RED_2)) == {"red2"})
    assert east.order(filters_of(0, GUESTS, (), sites.keys)).key == sites.keys[0]


@pytest.mark.parametrize(
    "command", ["rule del table {}", "route flush table {}", "link set group {} down"]
)
def test_the_next_order_mends_the_way_into_wireguard(sites, command):
    sites.hosts[0].shell(f"ip {command.format(WIREGUARD_GROUP)}")
    assert not is_readable(sites)
    sites.order()
    eventually(lambda: sites.reached("red1", packet(RED_1, RED_2)) == {"red2"})


def test_a_host_with_another_key_than_its_site_published_is_not_heard(sites):
    sites.order(keys=[os.urandom(32), *sites.keys[1:]])
    assert not sites.reached("red1", packet(RED_1, RED_2))
    assert not sites.reached("red2", packet(RED_2, RED_1))
    assert sites.reached("red3", packet(RED_3, RED_2)) == {"red2"}


def test_a_peer_reaches_nothing_but_the_tunnels_of_its_own_guests(sites):
    east, west = sites.hosts[1:]
    link = f"skw{sites.keys[1].hex()[:12]}"
    assert "100% packet loss" in east.shell(f"busybox ping -c 1 -W 1 -I {link} {ENDS[2]} || true")
    for network, reached in (("front", "red2"), ("blue", "blue2")):
        inner = struct.pack("!II", 8 << 24, VNIS["west"][network] << 8) + packet(RED_3, RED_2)
        send = f"socket.socket(type=2).sendto(bytes.fromhex('{inner.hex()}'), ('{ENDS[2]}', 4790))"
        east.shell(f'{sys.executable} -c "import socket; {send}"')
        has_arrived = any(inner[-16:] in each for each in west.frames_at(reached))
        assert has_arrived == (network == "front")


@pytest.mark.parametrize("key", [bytes(32), b"\1" * 32, "its own", "the sender's", b""])
def test_a_way_with_a_false_key_or_address_stops_no_other_project(sites, key):
    key = {"its own": sites.keys[2], "the sender's": sites.keys[0]}.get(key, key)
    filters, blue = filters_of(0, GUESTS, (), sites.keys), VNIS["east"]["blue"]
    (way,) = filters.networks[blue].far
    for end in ("198.18.1.77", ENDS[2]):
        filters.networks[blue] = replace(
            filters.networks[blue], far=(replace(way, end=end, key=key),)
        )
        assert sites.hosts[0].order(filters).error is None
        assert sites.reached("red1", packet(RED_1, RED_2)) == {"red2"}
        assert not is_readable(sites)


def test_a_host_that_calls_before_its_peer_knows_it_does_not_wait_for_wireguards_own_retry(sites):
    for number, host in enumerate(sites.hosts):
        own = {name: guest for name, guest in GUESTS.items() if guest.host == number}
        host.order(filters_of(number, own, (), sites.keys))
    sites.hosts[0].order(filters_of(0, GUESTS, (), sites.keys))
    assert not sites.reached("red1", packet(RED_1, RED_2))
    too_late = time.monotonic() + 4.5
    sites.order()
    while not sites.reached("red1", packet(RED_1, RED_2)):
        assert time.monotonic() < too_late
