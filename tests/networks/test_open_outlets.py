"""Open bugs of the addresses that routers send from."""

import pytest

from tests.compute.test_filters import told
from tests.compute.test_real_hosts import real_image
from tests.networks.neutron import on
from tests.networks.test_floating_on_real_hosts import fleet as fleet
from tests.networks.test_floating_on_real_hosts import site as site


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def outside_of(site, server_id):
    told(site, host := site.host_of(server_id))
    site.world.run_for(30)
    (router,) = told(site, host).filters.routers.values()
    return router.outside


@still_open("full-site-network-silently-cuts-a-guest-off")
def test_a_launch_on_a_full_network_is_refused_or_has_a_way_out(site, neutron):
    site.configure(network="192.0.2.0/29")
    neutron.router(network := neutron.network())
    for _ in range(5):
        neutron.floating().expect(201)
    launch = site.tenant.launch(1, site.name, imageRef=real_image(site), **on(network))
    if launch.expect(202, 409).status == 202:
        site.tenant.wait_for(launch.id, "ACTIVE")
        assert outside_of(site, launch.id)
