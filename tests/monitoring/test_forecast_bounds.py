"""`if-cut` knows everything that a launch at a cut site must pass."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.host_admin import HostAdmin
from skerry.compute.orders import SettingsChange
from tests.monitoring.test_forecast import SITE, forecast, with_reserve
from tests.quota.probes import fill


@pytest.mark.xfail(strict=True, reason="if-cut ignores the site's free addresses")
def test_it_promises_no_more_servers_than_there_are_addresses(fleet):
    hosts = HostAdmin(fleet.operator.program)
    fleet.operator.run(hosts.configure(None, SITE, SettingsChange(network="192.0.2.0/28")))
    tenant = with_reserve(fleet, 20).at(SITE)
    fleet.cut(SITE)
    promised, _ = forecast(tenant)
    tenant.launch(1, SITE, networks="auto", min_count=promised).expect(202)


@pytest.mark.xfail(strict=True, reason="if-cut ignores the minimums of images")
def test_it_promises_no_flavor_that_no_image_fits(fleet):
    change = [{"op": "replace", "path": "/min_ram", "value": 64 * 1024}]
    kind = {"content-type": "application/openstack-images-v2.1-json-patch"}
    fleet.admin.request("PATCH", f"/image/v2/images/{IMAGE_ID}", change, kind).expect(200)
    tenant = with_reserve(fleet, 10).at(SITE)
    tenant.launch(1, SITE).expect(400)
    assert forecast(tenant)[0] == 0


@pytest.mark.xfail(strict=True, reason="if-cut looks only at the 64 smallest flavors")
def test_other_projects_private_flavors_hide_no_flavor(fleet):
    for number in range(64):
        flavor = {"name": str(number), "vcpus": 1, "ram": 64, "disk": 1}
        flavor["os-flavor-access:is_public"] = False
        fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    tenant = with_reserve(fleet, 4)
    fleet.world.run_for(5)
    fleet.cut(SITE)
    assert forecast(tenant)[0] == len(fill(tenant, SITE, until=503))
