"""What a guard lets through, frame by frame."""

import re
import signal
import socket

import pytest
from msgspec.structs import replace

from skerry.agent.guard.protocol import Order, tap_of
from skerry.models.filters import ICMP, TCP, UDP, Filters, Nic, Port, Rule, SecurityGroup, mac_of
from skerry.runtime.socket_paths import short_path
from tests.agent.guard.test_many_networks import with_routers
from tests.agent.guard.wire import (
    EVERYONE,
    GROUP,
    HOST,
    IPV4,
    IPV6,
    VLAN,
    Wire,
    arp,
    complaint,
    fragments,
    frame,
    packet,
)
from tests.agent.machines import need_networks
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow


def nic(number, project):
    return Nic(f"10.0.0.{number}", mac_of(f"10.0.0.{number}", project))


RED_1, RED_2, BLUE, OPEN = nic(11, "red"), nic(12, "red"), nic(21, "blue"), nic(31, "green")
FAR_RED, ROUTER = nic(13, "red"), Nic("10.0.0.1", "02:00:00:00:00:01")
OUT = Rule("egress")
GROUPS = {
    "red": SecurityGroup((OUT, Rule("ingress", remote_group="red")), (RED_1, RED_2, FAR_RED)),
    "blue": SecurityGroup((OUT, Rule("ingress", remote_group="blue")), (BLUE,)),
    "open": SecurityGroup((OUT, Rule("ingress"))),
}
PORTS = {
    "red1": Port(RED_1, ("red",)),
    "red2": Port(RED_2, ("red",)),
    "blue": Port(BLUE, ("blue",)),
    "open": Port(OPEN, ("open",)),
}
FILTERS = Filters(PORTS, GROUPS)


def with_red_2_in(*rules):
    ports = PORTS | {"red2": Port(RED_2, ("own",) if rules else ())}
    return Filters(ports, GROUPS | {"own": SecurityGroup(rules)})


@pytest.fixture
def wire(tmp_path):
    need_networks()
    wire = Wire(tmp_path)
    try:
        assert wire.order(FILTERS).ports.keys() == PORTS.keys()
        yield wire
    finally:
        wire.close()


def assert_apart(wire):
    assert "red2" not in wire.send("blue", packet(BLUE, RED_2))
    assert "red2" not in wire.send("wire", packet(ROUTER, RED_2))
    assert not wire.send("blue", packet(RED_1, RED_2))
    assert not wire.send("blue", arp(BLUE, ROUTER, claimed=RED_1))


def red_is_joined(wire):
    return "red2" in wire.send("red1", packet(RED_1, RED_2))


def test_a_group_lets_in_its_members_and_replies(wire):
    for protocol in (TCP, UDP, ICMP):
        assert wire.send("red1", packet(RED_1, RED_2, protocol)) - {"wire"} == {"red2"}
        assert wire.send("wire", packet(FAR_RED, RED_2, protocol)) == {"red2"}
        assert wire.send("blue", packet(BLUE, RED_2, protocol)) <= {"wire"}
    assert not wire.send("wire", packet(ROUTER, RED_1, port=5000, source_port=53))
    assert wire.send("red1", packet(RED_1, ROUTER, port=53, source_port=5000)) == {"wire"}
    assert wire.send("wire", packet(ROUTER, RED_1, port=5000, source_port=53)) == {"red1"}


def test_a_members_address_is_not_enough(wire):
    """It may have gone to another project since the host last heard, or come through a router."""
    for stranger in (nic(13, "blue"), replace(ROUTER, address=FAR_RED.address)):
        assert not wire.send("wire", packet(stranger, RED_2))


@pytest.mark.parametrize(
    ("rule", "allowed", "refused"),
    [
        (Rule("ingress", TCP, (22, 22)), [(TCP, 22)], [(TCP, 23), (UDP, 22), (ICMP, 0)]),
        (Rule("ingress", UDP, (5, 7)), [(UDP, 5), (UDP, 7)], [(UDP, 4), (UDP, 8), (TCP, 6)]),
        (Rule("ingress", ICMP), [(ICMP, 0)], [(UDP, 1)]),
        (Rule("ingress", prefix="10.0.0.0/30"), [(UDP, 1)], []),
        (Rule("ingress", prefix="10.0.0.2/31"), [], [(UDP, 1)]),
        (Rule("ingress", remote_group="unheard of"), [], [(UDP, 1)]),
        (OUT, [], [(UDP, 1), (TCP, 1), (ICMP, 0)]),
    ],
)
def test_an_ingress_rule_allows_only_what_it_names(wire, rule, allowed, refused):
    assert wire.order(with_red_2_in(rule)).error is None
    tried = [*allowed, *refused]
    assert [kind for kind in tried if wire.send("wire", packet(ROUTER, RED_2, *kind))] == allowed


def test_egress_needs_a_rule_but_a_reply_does_not(wire):
    to_red = Rule("egress", UDP, (53, 53), remote_group="red")
    wire.order(with_red_2_in(to_red, Rule("ingress", UDP, (80, 80))))
    assert "wire" in wire.send("red2", packet(RED_2, FAR_RED, port=53))
    assert not wire.send("red2", packet(RED_2, FAR_RED, port=54))
    assert not wire.send("red2", packet(RED_2, OPEN, port=53))
    assert not wire.send("red2", packet(RED_2, ROUTER, port=5000, source_port=80))
    assert wire.send("wire", packet(ROUTER, RED_2, port=80, source_port=5000)) == {"red2"}
    assert wire.send("red2", packet(RED_2, ROUTER, port=5000, source_port=80)) == {"wire"}


def test_a_connection_ends_with_its_rule(wire):
    def passes():
        inward = wire.send("wire", packet(ROUTER, RED_2, port=80, source_port=5000))
        return inward, wire.send("red2", packet(RED_2, ROUTER, port=5000, source_port=80))

    wire.order(with_red_2_in(Rule("ingress"), OUT))
    assert passes() == ({"red2"}, {"wire"})
    wire.order(with_red_2_in(OUT))
    assert passes() == (set(), set())


@pytest.mark.parametrize("old_tap", ["blue", "wire"])
@pytest.mark.parametrize("rules", [(OUT,), (OUT, Rule("ingress", UDP, (161, 161)))])
def test_a_guest_inherits_no_connection_from_its_addresss_last_holder(wire, old_tap, rules):
    assert "open" in wire.send(old_tap, packet(BLUE, OPEN, port=5000, source_port=161))
    heir = nic(21, "red")
    ports = {"open": PORTS["open"], "heir": Port(heir, ("own",))}
    wire.order(Filters(ports, GROUPS | {"own": SecurityGroup(rules)}))

    def arrives():
        return "heir" in wire.send("open", packet(OPEN, heir, port=161, source_port=5000))

    assert arrives() == (len(rules) > 1)
    assert "open" in wire.send("heir", packet(heir, OPEN, port=5000, source_port=161))
    assert arrives()


def test_a_connection_outlives_a_change_of_other_ports(wire):
    assert wire.send("red1", packet(RED_1, ROUTER, port=53, source_port=5000)) == {"wire"}
    wire.order(Filters(PORTS | {"first": Port(nic(40, "odd"), ("open",))}, GROUPS))
    assert wire.send("wire", packet(ROUTER, RED_1, port=5000, source_port=53)) == {"red1"}


def test_a_change_leaves_other_groups_rules_alone_and_ends_as_a_whole_load_does(wire):
    def listed(options=""):
        text = wire.shell(f"nft {options} list ruleset")
        return sorted(re.findall(r"^\t\w.*?^\t}", text, re.MULTILINE | re.DOTALL))

    def large_chains():
        """Their handles show whether they have been written again."""
        return [chain for chain in listed("--handle") if "port 1999" in chain]

    large = with_red_2_in(*(Rule("ingress", TCP, (n, n)) for n in range(1900, 2000)))
    wire.order(large)
    assert (before := large_chains())
    red, without_blue = GROUPS["red"], {k: p for k, p in large.ports.items() if k != "blue"}
    for ports, groups in (
        (large.ports, {"a": red, "red": replace(red, senders=((7, "10.1.0.0/24"),))}),
        (without_blue, {"red": replace(red, members=(RED_1,), senders=((7, "10.1.0.0/25"),))}),
        (without_blue, {"red": replace(red, senders=((7, "10.1.0.0/25"), (8, "10.1.0.9/32")))}),
    ):
        assert not wire.order(Filters(ports, large.groups | groups)).error
        assert large_chains() == before
    by_steps = listed()
    wire.shell("nft flush ruleset")
    eventually(lambda: listed() == by_steps)


def test_a_member_that_sends_to_another_by_way_of_the_gateway_reaches_it(wire):
    """As one does that was built before its network grew."""
    routed = packet(RED_1, replace(RED_2, mac=ROUTER.mac))
    assert wire.send("red1", routed) - {"wire"} == {"red2"}
    routed, straight = packet(RED_1, replace(FAR_RED, mac=ROUTER.mac)), packet(RED_1, FAR_RED)
    assert wire.send("red1", routed, straight[:12]) == {"wire"}
    routed = packet(BLUE, replace(RED_2, mac=ROUTER.mac))
    assert wire.send("blue", routed, routed[:12]) == {"wire"}


@pytest.mark.parametrize("step", [1, -1])
def test_fragments_are_judged_as_their_whole_packet(wire, step):
    def arrives(tap, sender, port):
        pieces = fragments(sender, RED_2, port)
        return any("red2" in wire.send(tap, each, pieces[1][-16:]) for each in pieces[::step])

    assert arrives("red1", RED_1, 80) and arrives("wire", FAR_RED, 80)
    assert not arrives("blue", BLUE, 80) and not arrives("blue", RED_1, 80)
    wire.order(with_red_2_in(Rule("ingress", UDP, (80, 80))))
    assert arrives("blue", BLUE, 80) and not arrives("blue", BLUE, 81)


def test_an_icmp_error_arrives_only_about_what_the_guest_has_sent(wire):
    wire.send("red2", sent := packet(RED_2, Nic("192.0.2.9", ROUTER.mac)))
    assert wire.send("wire", complaint(ROUTER, RED_2, sent)) == {"red2"}
    # The host tracks this, as it leaves by the uplink.
    assert "wire" in wire.send("blue", packet(BLUE, replace(RED_2, mac=EVERYONE), UDP, 7, 8))
    assert "red2" not in wire.send("blue", complaint(BLUE, RED_2, packet(RED_2, BLUE, UDP, 8, 7)))


def test_a_port_in_no_group_passes_nothing(wire):
    wire.order(with_red_2_in())
    assert not red_is_joined(wire) and "red2" not in wire.send("red1", arp(RED_1, RED_2))
    assert not wire.send("red2", packet(RED_2, OPEN)) | wire.send("red2", arp(RED_2, OPEN))


def test_a_guest_sends_only_as_itself(wire):
    flooded = replace(OPEN, mac=EVERYONE)
    honest = packet(BLUE, flooded)
    assert {"open", "wire"} <= wire.send("blue", honest) & wire.send("blue", arp(BLUE, OPEN))
    for forged in (
        *(packet(replace(BLUE, address=RED_1.address), to) for to in (OPEN, flooded)),
        *(packet(replace(BLUE, mac=RED_1.mac), to) for to in (OPEN, flooded)),
        arp(BLUE, OPEN, claimed=replace(BLUE, address=ROUTER.address)),
        arp(BLUE, OPEN, claimed=replace(BLUE, mac=RED_1.mac)),
        arp(replace(BLUE, mac=RED_1.mac), OPEN, claimed=BLUE),
        packet(BLUE, OPEN, port=68, source_port=67),
        frame(BLUE, EVERYONE, IPV6, b"\x60" + bytes(39) + honest[-16:]),
        frame(BLUE, EVERYONE, VLAN, b"\0\5" + arp(BLUE, OPEN)[12:]),
        frame(BLUE, OPEN.mac, VLAN, b"\0\0" + packet(BLUE, OPEN)[12:]),
    ):
        assert not wire.send("blue", forged), forged
    asking = Nic("0.0.0.0", BLUE.mac), Nic("255.255.255.255", EVERYONE)
    assert "wire" in wire.send("blue", packet(*asking, port=67, source_port=68))


def test_a_guest_gets_no_frame_that_is_for_another(wire):
    assert wire.send("red1", packet(RED_1, FAR_RED)) == {"wire"}


def test_no_guest_reaches_the_host(wire):
    answer = bytes.fromhex("0002" + HOST.mac.replace(":", ""))
    assert wire.send("wire", arp(ROUTER, HOST), answer) == {"wire"}
    assert not wire.send("wire", arp(FAR_RED, HOST), answer)
    assert not wire.send("open", arp(OPEN, HOST), answer)
    wire.send("open", packet(OPEN, HOST, ICMP))
    wire.send("open", packet(OPEN, replace(HOST, mac=EVERYONE), ICMP))
    assert wire.shell("nstat -asz IcmpInEchos").split()[2] == "0"
    wire.send("wire", packet(ROUTER, HOST, ICMP))
    assert wire.shell("nstat -asz IcmpInEchos").split()[2] == "1"


@pytest.mark.parametrize(
    "damage",
    ["flush ruleset", "delete table ip skerry", "flush table bridge skerry"],
)
def test_with_its_rules_gone_a_host_passes_nothing_until_its_guard_is_back(wire, damage):
    wire.guard.send_signal(signal.SIGSTOP)
    wire.shell(f"nft {damage}")
    assert "red2" not in wire.send("blue", packet(BLUE, RED_2))
    assert not wire.send("blue", packet(RED_1, RED_2)) and not red_is_joined(wire)
    wire.guard.send_signal(signal.SIGCONT)
    eventually(lambda: red_is_joined(wire))
    assert_apart(wire)


def test_an_address_pair_cannot_take_the_fragments_of_another_projects_guest(wire):
    far, other_blue = replace(ROUTER, address="192.0.2.9"), nic(22, "blue")
    blues = {
        "blue": Port(BLUE, ("open",), pairs=("192.0.2.9/32",)),
        "b2": Port(other_blue, ("open",)),
    }
    wire.order(Filters(PORTS | blues, GROUPS))
    assert "b2" in wire.send("blue", packet(replace(BLUE, address=far.address), other_blue))
    first, last = fragments(far, OPEN, 80)
    wire.send("wire", last)
    assert not wire.send("blue", frame(BLUE, other_blue.mac, IPV4, first[14:]), last[-16:])
    assert wire.send("wire", first, last[-16:]) == {"open"}


def test_a_busy_guards_first_answer_means_that_its_rules_are_in_force(wire):
    many = with_routers(2)
    for filters, is_joined in ((FILTERS, True), (with_red_2_in(OUT), False)):
        both = replace(many, ports=many.ports | filters.ports, groups=filters.groups)
        ready = wire.ask(Order("site0", both)).ports.keys()
        assert PORTS.keys() <= ready < both.ports.keys()
        assert red_is_joined(wire) == is_joined


def test_filters_outlive_their_guard_and_return_with_it(wire):
    wire.kill_guard()
    assert_apart(wire)
    assert red_is_joined(wire)
    assert "does not answer" in wire.order(FILTERS).error
    wire.shell("nft flush ruleset")
    assert_apart(wire)
    wire.start_guard()
    eventually(lambda: red_is_joined(wire))
    assert_apart(wire)


def test_a_port_that_is_not_named_stays_only_if_it_is_kept(wire):
    assert wire.order(Filters(), kept=["red1", "red2"]).ports.keys() == {"red1", "red2"}
    assert red_is_joined(wire) and not wire.send("open", packet(OPEN, ROUTER))
    wire.order(FILTERS)
    assert "wire" in wire.send("open", packet(OPEN, ROUTER))


def test_a_tap_goes_with_its_port_and_its_guest(wire):
    wire.shell(f"ip tuntap add {tap_of('gone')} mode tap")
    wire.order(Filters())
    assert tap_of("gone") not in wire.shell("ip link")


def test_a_guard_leaves_its_sites_bridge_its_address(wire):
    wire.shell("""ip link add site1 up type bridge
        ip link add old address fe:ff:00:00:00:00 master site1 type veth peer far""")
    assert wire.order(FILTERS, bridge="site1").error is None
    assert "link/ether fe:ff:00:00:00:00" in wire.shell("ip link show site1")


def test_only_root_and_the_guards_group_may_give_it_orders(wire):
    found = wire.socket.stat()
    assert (found.st_uid, found.st_gid, found.st_mode & 0o777) == (0, GROUP, 0o660)


def test_a_bad_order_is_refused_and_changes_nothing(wire):
    def port(address, mac):
        return {"ports": {"x": {"nic": [address, mac], "groups": ["g"]}}}

    def rule(**fields):
        return {"groups": {"g": {"rules": [{"direction": "ingress"} | fields]}}}

    for filters in (
        port("10.0.0.5 accept", BLUE.mac),
        port("10.0.0.5", f"{BLUE.mac}\n"),
        rule(prefix="10.0.0.0/8; flush ruleset"),
        rule(prefix="::/0"),
        rule(protocol="tcp"),
        rule(ports=[1, 2]),
        rule(protocol=TCP, ports=[2, 1]),
        rule(icmp_type=8),
        "flush ruleset",
    ):
        assert "refuses the order" in wire.order(filters).error
    assert "refuses the order" in wire.order(FILTERS, bridge="site0\n").error
    assert "no bridge site9" in wire.order(FILTERS, bridge="site9").error
    assert red_is_joined(wire)
    assert_apart(wire)


def test_bytes_that_are_no_order_are_refused(wire):
    order = b"\x82\xabsite_bridge\xa5site0\xa7filters"
    nested = order + b"\x81\xa1x" + b"\x91" * 100_000 + b"\xc0"
    for sent in (b"", b"\xc1", order, order + b"\x81\xa5ports\x81\xa1\xff\x80", nested):
        with socket.socket(socket.AF_UNIX) as agent, short_path(wire.socket) as path:
            agent.connect(path)
            agent.sendall(sent)
            agent.shutdown(socket.SHUT_WR)
            assert b"refuses the order" in agent.recv(4096), sent[:40]
    assert red_is_joined(wire)


def test_names_never_become_rules(wire):
    name = '"; flush ruleset; #\n'
    ports = PORTS | {name: Port(nic(40, "odd"), (name,))}
    groups = GROUPS | {name: SecurityGroup((Rule("ingress", remote_group=name),))}
    assert name in wire.order(Filters(ports, groups)).ports
    assert red_is_joined(wire)
