"""Open bugs in which a router does not follow an address, shown with real packets."""

from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from tests.agent.guard import test_far_tunnels as far
from tests.agent.guard.test_tenant_networks import (
    BACK_1,
    FLOATING,
    RED_1,
    RED_2,
    SITE_GATEWAY,
    Site,
    routed,
)
from tests.agent.guard.wire import Wire, arp, packet
from tests.agent.machines import need_networks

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


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/rebound-floating-address-drops-steady-traffic.md",
)
def test_a_steady_sender_follows_a_floating_address_to_another_guest_of_its_host(make_wires):
    site = Site(make_wires(2))
    site.order(floating="red1")
    steady = packet(SITE_GATEWAY, site.from_outside(FLOATING))
    assert arrives(site, "wire", steady, "red1")
    site.order(floating="red3")
    assert arrives(site, "wire", steady, "red3")


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/moved-port-is-unreachable-through-router.md",
)
def test_a_router_reaches_a_port_that_has_moved_to_another_site(make_wires):
    sites = far.Sites(*make_wires(4))
    sites.order(far.GUESTS | {"back": far.GUESTS["back"]._replace(host=1)})
    sites.reached("back", arp(far.BACK, replace(far.BACK, address="192.168.2.99")))
    assert arrives(sites, "red1", packet(far.RED_1, routed(far.BACK.address)), "back")
    sites.order()
    after_the_move = packet(far.RED_1, routed(far.BACK.address))
    assert arrives(sites, "red1", after_the_move, "back")


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/virtual-address-is-unreachable-through-router.md",
)
def test_a_router_reaches_a_virtual_address_on_another_host(make_wires):
    site, virtual = Site(make_wires(2)), replace(BACK_1, address="192.168.2.200")
    site.order(back={"pairs": (f"{virtual.address}/32",)})
    for wanted in (virtual, routed("192.168.2.1")):
        site.send("back", arp(virtual, wanted))
    assert arrives(site, "red2", packet(RED_2, routed(virtual.address)), "back")
    from_afar = packet(RED_1, routed(virtual.address))
    # A tap answers no ARP, so it is enough that the router's question for the address arrives.
    is_asked = "back" in site.send("red1", from_afar, from_afar[30:34])
    assert is_asked or arrives(site, "red1", from_afar, "back")
