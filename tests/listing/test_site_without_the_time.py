"""A site that has never learnt the fleet's time trusts none of its own clocks."""

import pytest

from skerry.listing.polling.fleet_time import FleetTime
from tests.listing.test_changes import Poller, come_and_go
from tests.listing.test_poll_clocks import SITE, ZONE, date_of, set_clocks


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    take = FleetTime._take
    with monkeypatch.context() as untaught:
        untaught.setattr(
            FleetTime, "_take", lambda at, *span: at._rpc.site == SITE or take(at, *span)
        )
        fleet = make_fleet(sites=4)
        come_and_go(fleet.tenant, SITE)
        fleet.world.run_for(100)
        fleet.cut(SITE)
    return fleet


@pytest.mark.parametrize("query", [ZONE, f"{ZONE}&changes-since=2000-01-01"])
def test_a_poller_can_move_from_there_though_its_clocks_are_fast(fleet, query):
    poller, node = Poller(fleet, fleet.tenant.at("site-001"), ZONE), fleet[f"{SITE}/node-1"]
    set_clocks(fleet, 60)
    fleet.world.run_for(15)
    poller._since = date_of(fleet.tenant.at(node).list(query), node)
    set_clocks(fleet, 0)
    gone = come_and_go(fleet.tenant, SITE)
    fleet.heal()
    poller.poll(after_s=90).expect(200)
    assert gone in poller.seen


def test_a_poller_can_move_there_though_its_clocks_are_slow(fleet):
    for node in fleet.nodes(SITE):
        node.kill()
    set_clocks(fleet, -600)
    for node in fleet.nodes(SITE):
        node.start()
    fleet.world.run_for(10)
    poller = Poller(fleet, fleet.tenant.at("site-001"), ZONE)
    gone = come_and_go(fleet.tenant, SITE)
    poller.client = fleet.tenant.at(SITE)
    poller.poll(after_s=15).expect(200)
    assert poller.seen[gone] == "DELETED"
