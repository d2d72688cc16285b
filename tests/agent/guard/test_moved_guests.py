"""A guest that has moved is reached at its new host. The site's bridge stands for its switches."""

import pytest

from skerry.models.filters import Filters, Port
from tests.agent.guard.test_filtering import GROUPS, PORTS, ROUTER, nic
from tests.agent.guard.test_filtering import wire as wire
from tests.agent.guard.wire import arp, packet

pytestmark = pytest.mark.slow

MOVED = nic(32, "green")


@pytest.mark.parametrize("at_boot", ["speaks", "silent"])
def test_a_moved_guest_is_reached_at_its_new_host(wire, at_boot):
    wire.send("wire", arp(MOVED, ROUTER))  # From its old host.
    wire.order(Filters(PORTS | {"moved": Port(MOVED, ("open",))}, GROUPS))
    if at_boot == "speaks":
        wire.send("moved", arp(MOVED, ROUTER))
    assert any("moved" in wire.send("wire", packet(ROUTER, MOVED)) for _ in range(20))
