"""A project's new home knows which site has each address."""

from tests.directory.test_moves import THREE, either_way
from tests.directory.test_moves import make_fleet as make_fleet
from tests.networks.neutron import Neutron
from tests.networks.test_blocks import ALL_OF_SMALL, NEAR, SMALL, fill, given, make
from tests.quota.test_restored_projects import tenant_homed_in


@either_way
def test_a_new_home_gives_out_nothing_that_a_cut_site_holds(make_fleet, move):
    fleet = make_fleet()
    neutron = Neutron(tenant_homed_in(fleet, THREE, "web"))
    network = neutron.network(cidr=SMALL, site=NEAR)
    make(neutron, network, NEAR)
    move(fleet, THREE)
    fleet.cut(NEAR)
    fleet.world.run_for(10)
    assert fill(neutron, network, "site-004", ends_with=503)
    assert fill(neutron, network, NEAR, ends_with=503)
    fleet.heal()
    fleet.world.run_for(10)
    assert given(neutron, network) == ALL_OF_SMALL
