"""Open bugs in what a restored site tells its real hosts."""

import pytest

from skerry.models.hosts import Address
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.test_far_ports import EAST, WEST
from tests.networks.test_far_ports import boot as boot
from tests.networks.test_notes_of_ports import still_open


@pytest.mark.parametrize(
    "is_in_backup",
    [True, pytest.param(False, marks=still_open("restored-site-gives-out-a-routers-address"))],
)
def test_a_restored_site_holds_the_outlet_that_its_host_keeps(fleet, boot, neutron, is_in_backup):
    network = neutron.network()
    guest = boot(WEST, network)
    backups = [back_up(guest.site)]
    neutron.router(network)
    for _ in range(2):  # The first poll sets off the outlet's claim.
        fleet.world.run_for(3)
        (router,) = guest.filters.routers.values()
    backups.append(back_up(guest.site))
    fleet.cut(WEST)
    go_back(guest.site, backups[is_in_backup])
    has_new_router = bool(guest.filters.routers)
    assert has_new_router or guest.site.store.get(Address, router.outside.outlet)


@still_open("restore-drops-the-ways-to-a-silent-site")
def test_a_restore_takes_no_way_to_a_silent_site_from_a_host(fleet, boot, neutron):
    network = neutron.network()
    west, east = boot(WEST, network), boot(EAST, network)
    way, backup = east.way, back_up(west.site)
    fleet.cut(EAST)
    go_back(west.site, backup)
    assert west.reaches() == {way}
