"""A site must join a project before it can check a first port, and takes that back."""

import pytest

from skerry.models.plans import Join, SeenPlan
from tests.networks.neutron import ROOT, Neutron

SITE = "site-004"


@pytest.mark.parametrize("has_a_server", [False, True])
def test_a_refused_first_port_joins_no_site_to_its_project(make_fleet, has_a_server):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    network, outside = neutron.network(), [{"ip_address": "10.9.9.9"}]
    group = neutron.make("security_group", name="web")
    if has_a_server:
        fleet.tenant.boot(site=SITE)
    fleet.world.run_for(6)
    before = neutron.show("network", network)
    neutron.at(SITE).post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    fleet.world.run_for(30)
    assert neutron.show("network", network) == before
    joins = fleet.leader("region-01").program.homes.local.query(Join)
    assert SITE not in [join.site for join in joins if join.is_joined or join.has_ports]
    assert fleet.leader(SITE).program.homes.local.query(SeenPlan).count() == has_a_server
    fleet.cut(SITE)
    fleet.tenant.delete(f"{ROOT}/security-groups/{group['id']}").expect(204)
