"""A restored site takes its routers' addresses back as it hears each host."""

import pytest

from tests.compute.test_adoption import go_back
from tests.compute.test_filters import told
from tests.compute.test_restore import back_up
from tests.networks.test_floating_on_real_hosts import boot
from tests.networks.test_floating_on_real_hosts import fleet as fleet
from tests.networks.test_floating_on_real_hosts import site as site


@pytest.mark.usefixtures("no_archives")
def test_a_restored_site_gives_out_no_outlet_before_its_host_polls_for_filters(site, neutron):
    site.configure(network="192.0.2.0/29")
    server_id, backup = boot(site, network := neutron.network()), back_up(site)
    neutron.router(network)
    for _ in range(2):  # The first poll sets off the outlet's claim.
        site.world.run_for(3)
        (router,) = told(site, site.host_of(server_id)).filters.routers.values()
    site.hypervisor.outlets = lambda: {router.mac: router.outside.outlet}
    go_back(site, backup)
    made = [reply for _ in range(5) if (reply := neutron.floating()).status == 201]
    addresses = [reply.json["floatingip"]["floating_ip_address"] for reply in made]
    assert len(addresses) == 4 and router.outside.outlet not in addresses
