"""Launches that are decided as a party share no port and no address."""

from collections import Counter

from tests.networks.neutron import address_of, on

SITE = "site-001"


def test_a_burst_gives_a_port_to_one_server_and_each_its_own_address(fleet, neutron):
    network, node = neutron.network(), fleet.followers(SITE)[0]
    tenant = fleet.tenant.through(node)
    tenant.boot(4, SITE, **on(network))
    port = neutron.at(SITE).port(network)
    fleet.world.run_for(2)
    node.pause()
    calls = [tenant.begin_launch(1, SITE, **on(place)) for place in (port, network) * 3]
    fleet.world.run_for(0.05)
    node.resume()
    replies = [call.result() for call in calls]
    assert node.runtime.counts["store_writes_in_parties"] >= 3
    assert Counter(reply.status for reply in replies[::2]) == {202: 1, 409: 2}
    made = [reply.id for reply in replies if reply.status == 202]
    for server_id in made:
        tenant.wait_for(server_id, "ACTIVE")
    addresses = {address_of(each) for server_id in made for each in neutron.ports_of(server_id)}
    assert len(made) == len(addresses) == 4
