"""A port joins a group whose deletion has just begun, and a launch needs it at another site."""

import pytest

from tests.networks.neutron import Neutron, on, path_of

HERE, THERE = "site-004", "site-003"


@pytest.mark.parametrize("is_its_group", [True, False])
def test_a_launch_with_that_port_waits_for_the_deletions_outcome(make_fleet, is_its_group):
    fleet = make_fleet(sites=4)
    tenant, statuses = fleet.tenant.at(HERE), set()
    neutron = Neutron(tenant)
    network = neutron.network()
    for delay_ms in range(0, 300, 20):
        doomed, other = (neutron.make("security_group", name=f"{n}{delay_ms}") for n in "ab")
        port = neutron.port(network)
        fleet.world.run_for(2)
        deletion = fleet.tenant.at("site-001").begin("DELETE", path_of("security_group", doomed))
        fleet.world.run_for(delay_ms / 1000)
        group = doomed if is_its_group else other
        if neutron.put("port", port, security_groups=[group["id"]]).status == 200:
            statuses.add(tenant.launch(site=THERE, **on(port)).status)
        deletion.result()
    assert statuses == {202}
