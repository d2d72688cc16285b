"""A restored site gives out no address of a network that it has given up."""

from ipaddress import IPv4Address, IPv4Network

import pytest

from skerry.compute.restores import own_network
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.compute.test_restored_guests import as_if_cut, running


@pytest.mark.parametrize("later", ["198.51.100.0/28", "192.0.2.0/28"])
def test_a_restored_site_has_the_network_that_it_was_last_given(make_site, later):
    site = make_site()
    site.configure(network="192.0.2.0/29")
    backup = back_up(site)
    site.configure(network=later)
    site.admin.boot(networks="auto")
    site.world.run_for(2)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(own_network, "_known", as_if_cut)
        go_back(site, backup)
        site.admin.launch(1, site.name, networks="auto").expect(503)
    site.world.run_for(2)
    for _ in range(6):
        site.admin.boot(networks="auto")
    addresses = {IPv4Address(guest.address) for guest in running(site)}
    assert len(addresses) == 7 and addresses < set(IPv4Network(later))
