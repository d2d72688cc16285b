"""A site takes back its join for a refused first port, while it checks another port."""

import pytest

from tests.networks.neutron import Neutron

SITE = "site-004"


@pytest.mark.parametrize("has_had_a_port", [False, True])
def test_every_port_past_the_quota_gets_409(make_fleet, has_had_a_port):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    neutron.set_limits(port=1).expect(200)
    there, elsewhere = (neutron.named("network", site) for site in (SITE, "site-001"))
    if has_had_a_port:
        neutron.delete("port", neutron.port(there)).expect(204)
    neutron.port(elsewhere)
    statuses = {neutron.at(SITE).post("port", network_id=there["id"]).status for _ in range(200)}
    assert statuses == {409}
