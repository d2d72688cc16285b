"""A restore forgot a move, so the copy at its source is held like a guest with no record."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import migrate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The delete frees the address")
def test_a_spare_copy_keeps_its_address_when_its_server_is_deleted(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    restore(site, backup)
    site.world.run_for(10)
    site.admin.delete(f"{COMPUTE}/servers/{server_id}").expect(204)
    site.world.run_for(10)

    for _ in range(5):
        site.admin.launch(networks="auto").expect(202, 409)
    site.world.run_for(10)
    guests = [
        guest for host in site.hypervisor.hosts for guest in site.hypervisor.guests(host.name)
    ]
    addresses = [guest.address for guest in guests]
    assert len(set(addresses)) == len(addresses)
