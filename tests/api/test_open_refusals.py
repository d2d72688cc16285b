"""Open bugs in what a refusal leaves behind."""

import pytest

from skerry.models.plans import Join
from tests.networks.neutron import Neutron


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/refused-port-leaves-its-site-joined.md"
)
def test_a_refused_first_port_joins_no_site_to_its_project(make_fleet):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    network, outside = neutron.network(), [{"ip_address": "10.9.9.9"}]
    fleet.world.run_for(6)
    neutron.at("site-004").post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    fleet.world.run_for(30)
    joins = fleet.leader("region-01").program.homes.local.query(Join)
    assert "site-004" not in [join.site for join in joins]
