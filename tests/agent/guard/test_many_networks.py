"""One project's many links hold up nothing of another's."""

from contextlib import closing

import pytest

from skerry.agent.guard.protocol import Order
from skerry.models.filters import Filters, Leg, Nic, Port, Router, Segment, router_mac
from skerry.models.plans import MAX_NETWORKS
from tests.agent.guard.wire import Wire
from tests.agent.machines import need_networks

pytestmark = pytest.mark.slow

NIC, SMALL = Nic("172.17.0.5", "f6:01:ac:11:00:05"), 0xF01


def with_routers(count):
    """Each has one port and the most networks. Another project has one port and one network."""
    filters = Filters({"small": Port(NIC, network=SMALL)}, {}, {SMALL: Segment(SMALL, 1450)})
    for domain in range(0x101, (count + 1) << 8, 0x100):
        legs = tuple(Leg(domain + n, (f"172.17.{n}.1/24",)) for n in range(MAX_NETWORKS))
        filters.networks.update({leg.network: Segment(domain, 1450) for leg in legs})
        filters.routers[domain] = Router(router_mac(str(domain), "host"), legs)
        filters.ports[str(domain)] = Port(NIC, network=domain)
    return filters


def test_a_guard_answers_and_serves_others_while_it_makes_and_deletes_them(tmp_path):
    need_networks()
    with closing(Wire(tmp_path)) as wire:
        order = Order("site0", with_routers(4))
        while not (outcome := wire.ask(order)).ports:
            assert outcome.error is None
        assert outcome.ports.keys() == {"small"}
        assert len(wire.order(with_routers(1)).ports) == 2
        assert wire.order(with_routers(0)).error is None
        assert wire.shell("ip -brief link").count("skb") == 1
