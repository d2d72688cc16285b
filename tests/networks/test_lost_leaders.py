"""A leader that freezes, dies or hands over gives no error to a client of another node."""

import pytest

from skerry.directory import project_region
from skerry.networks.shares import share_of
from tests.networks.neutron import Neutron
from tests.networks.test_quotas import FAR, begin_at

each_loss = pytest.mark.parametrize("loss", ["pause", "kill"])


def once_it_asks_the_region(fleet, neutron):
    leader, project_id = fleet.leader(FAR), neutron.client.project_id
    for _ in range(5000):
        if share_of(leader.program.homes.local, project_id).joined_at:
            return leader
        fleet.world.run_for(0.001)
    raise AssertionError("The site never joined the project.")


@each_loss
def test_the_next_leader_says_whether_a_group_is_in_use(fleet, neutron, loss):
    group = neutron.make("security_group", name="web")
    begin_at(neutron, FAR, "port").result().expect(201)
    getattr(fleet.leader(FAR), loss)()
    neutron.delete("security_group", group).expect(204)


@each_loss
def test_the_next_leader_prepares_its_site(fleet, neutron, loss):
    network = neutron.named("network", FAR)
    sent = neutron.begin("port", network_id=network["id"])
    leader = once_it_asks_the_region(fleet, neutron)
    getattr(leader, loss)()
    sent.result().expect(201)


@each_loss
def test_the_next_leader_returns_an_idle_allowance(fleet, neutron, loss):
    neutron.set_limits(port=1).expect(200)
    neutron.delete("port", begin_at(neutron, FAR, "port").result().json["port"]).expect(204)
    getattr(fleet.leader(FAR), loss)()
    begin_at(neutron, "site-002", "port").result().expect(201)


@each_loss
def test_a_regions_next_leader_shows_a_plan(fleet, neutron, loss):
    group = neutron.make("security_group", name="web")
    fleet.world.run_for(5)
    getattr(fleet.leader(fleet.regions[0]), loss)()
    assert neutron.at(FAR).show("security_group", group)["name"] == "web"


def test_a_leader_that_hands_over_while_it_asks_the_region_passes_the_request_on(fleet, neutron):
    sent = begin_at(neutron, FAR, "floatingip")
    leader = once_it_asks_the_region(fleet, neutron)
    assert leader.run(leader.program.homes.replica.hand_over())
    sent.result().expect(201)


@pytest.mark.parametrize("node", range(3))
def test_a_far_sites_leader_is_reached_while_its_region_is_frozen(make_fleet, node):
    fleet = make_fleet(sites=6, regions=2)
    neutron, topology = Neutron(fleet.tenant), fleet.leader(FAR).program.homes.topology
    home = project_region(topology, fleet.tenant.project_id)
    here, *_, there = sorted(fleet.sites, key=lambda site: topology.group(site).region != home)
    network = neutron.network(cidr="192.168.1.0/30")
    neutron.set_limits(port=1).expect(200)
    fleet.world.run_for(10)
    for each in fleet.nodes(topology.group(there).region):
        each.pause()
    neutron = neutron.at(fleet.nodes(here)[node].name)
    for site in (there, here):
        began_at, port = fleet.world.now, neutron.port(network, availability_zone_hints=[site])
        assert fleet.world.now - began_at < 4
        neutron.at(site).delete("port", port).expect(204)
