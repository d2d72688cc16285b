"""What real hosts keep through their site's restore."""

import pytest

from skerry.agent.guard.protocol import Order
from skerry.agent.guard.service import _after
from skerry.compute.filters import FILTERS, FilterPoll
from skerry.models.hosts import Address
from skerry.models.ports import Outlet
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.test_far_ports import EAST, NORTH, WEST
from tests.networks.test_far_ports import boot as boot


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_restored_site_holds_the_outlet_that_its_host_keeps(fleet, boot, neutron, is_in_backup):
    network = neutron.network()
    guest = boot(WEST, network)
    backups = [back_up(site := guest.site)]
    router_id = neutron.router(network)["id"]
    for _ in range(2):  # The first poll sets off the outlet's claim.
        fleet.world.run_for(3)
        (router,) = guest.filters.routers.values()
    backups.append(back_up(site))
    fleet.cut(WEST)
    go_back(site, backups[is_in_backup])
    outlet = router.outside.outlet
    poll = FilterPoll(frozenset([guest.host]), b"", {router.mac: outlet})
    site.agent.run(site.agent.program._rpc.call_group(WEST, FILTERS, poll, 5))
    assert site.store.get(Address, outlet)
    fleet.heal()
    for _ in range(2):
        fleet.world.run_for(15)
        routers = list(guest.filters.routers.values())
    assert routers == [router]
    assert [(o.router_id, o.address) for o in site.store.query(Outlet)] == [(router_id, outlet)]


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_restore_takes_no_way_to_a_silent_site_from_a_host(fleet, boot, neutron, is_in_backup):
    west = boot(WEST, network := neutron.network())
    backups = [back_up(west.site)]
    east, north = boot(EAST, network), boot(NORTH, network)
    backups.append(back_up(west.site))
    way, held = east.way, west.filters

    def ways_of_the_host():
        nonlocal held
        fleet.world.run_for(20)
        held = _after(held, Order("site0", west.filters, frozenset([west.id])))
        return {each for segment in held.networks.values() for each in segment.far}

    fleet.cut(EAST)
    neutron.destroy(north.id)
    go_back(west.site, backups[is_in_backup])
    assert ways_of_the_host() == ways_of_the_host() == {way}
    fleet.heal()
    fleet.world.run_for(15)
    neutron.destroy(east.id)
    assert ways_of_the_host() == set()
