"""A simulated fleet under more requests than its nodes admit."""

from collections import Counter

import pytest

from simulation.fleet.client import COMPUTE
from skerry.runtime import door


@pytest.mark.parametrize("seed", range(1, 6))
def test_everything_reconnects_while_clients_fill_the_api(make_fleet, monkeypatch, seed):
    """hashicorp/nomad#17180: the leaders stay, the excess is shed, and listings are soon fresh."""
    fleet = make_fleet(seed)
    monkeypatch.setattr(door, "MAX_WAITING", 16)
    servers = {fleet.tenant.at(site).boot() for site in fleet.sites}
    leaders = {site: fleet.leader(site) for site in fleet.sites}
    endpoints = [node for site in fleet.sites for node in fleet.nodes(site)]
    everyone = endpoints + fleet.nodes("region-01") + [fleet.agent(site) for site in fleet.sites]
    for process in everyone:
        fleet.world.internet.reset_links(process.name)
    began, calls = fleet.world.now, []
    for _ in range(3):
        for node in endpoints:
            client = fleet.tenant.at(node)
            calls += [client.begin("GET", f"{COMPUTE}/servers/detail") for _ in range(50)]
        fleet.world.run_for(0.3)
    fleet.world.run_until(lambda: all(call.done for call in calls))
    assert Counter(call.result().status for call in calls).keys() == {200, 429}
    assert {site: fleet.leader(site) for site in fleet.sites} == leaders

    servers |= {fleet.tenant.at(site).boot() for site in fleet.sites}
    fleet.world.run_for(2)
    for site in fleet.sites:
        listing = fleet.tenant.at(site).list("complete=true").expect(200)
        assert {row["id"] for row in listing.json["servers"]} == servers
    assert fleet.world.now - began < 10
