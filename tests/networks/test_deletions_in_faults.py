"""What is deleted just before or during a fault leaves every copy, and takes no more with it."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.directory.placement import project_region
from tests.networks.neutron import SSH, Neutron, in_groups, on
from tests.networks.test_moving_ports import moves_at

GROUP, NEAR, FAR = "security_group", "site-002", "site-004"


@pytest.mark.parametrize("deletes_first", [True, False])
def test_a_cut_site_lists_groups_after_its_only_server_is_replaced(fleet, neutron, deletes_first):
    far, group = neutron.at(FAR), neutron.make(GROUP, name="web")
    old = far.client.boot(site=FAR)
    fleet.world.run_for(3)
    fleet.cut(FAR)
    fleet.world.run_for(6)
    steps = [lambda: far.destroy(old), lambda: far.client.boot(site=FAR)]
    for step in steps if deletes_first else reversed(steps):
        step()
        fleet.world.run_for(2)
    assert group["id"] in far.ids(GROUP)


@pytest.mark.parametrize("dies_at_once", [True, False])
def test_a_deleted_rule_leaves_every_site_though_its_region_dies(make_fleet, dies_at_once):
    fleet = make_fleet(sites=6, regions=2)
    home = fleet.nodes(project_region(fleet.operator.program.topology, fleet.tenant.project_id))
    neutron = Neutron(fleet.tenant.at(home[0].identity.site))
    group = neutron.make(GROUP, name="web")
    rule = neutron.allow(group, **SSH).expect(201).json["security_group_rule"]
    servers = {site: fleet.tenant.boot(site=site, **in_groups("web")) for site in fleet.sites}
    neutron.delete("security_group_rule", rule).expect(204)
    if not dies_at_once:
        fleet.world.run_for(3)
    for node in home:
        node.kill()
    fleet.world.run_for(10)
    for site, server_id in servers.items():
        path = f"{COMPUTE}/servers/{server_id}/os-security-groups"
        (shown,) = fleet.tenant.at(site).get(path).expect(200).json["security_groups"]
        assert shown["rules"] == []


@pytest.mark.parametrize("misses_the_move", [True, False])
def test_a_list_with_ages_has_no_port_that_was_deleted_long_before(fleet, neutron, misses_the_move):
    network, region = neutron.network(site=FAR), fleet.leader(fleet.regions[0])
    moving, staying = neutron.port(network), neutron.port(network)
    sent = fleet.tenant.begin_launch(site=NEAR, **on(moving))
    if misses_the_move:
        fleet.world.run_until(lambda: moves_at(fleet, region))
    else:
        fleet.tenant.wait_for(sent.result().expect(202).id, "ACTIVE")
    sides = ([node.name for node in fleet.nodes(group)] for group in (FAR, fleet.regions[0]))
    fleet.world.internet.partition(*sides)
    sent.result()
    neutron.delete("port", moving).expect(204)
    fleet.world.run_for(10)
    listed = neutron.listed("port", "freshness=true")
    assert {port["id"] for port in listed if port["skerry:age_ms"] < 10_000} <= {staying["id"]}
