"""`if-cut` at a site with both fake and real hosts."""

import pytest
from msgspec.structs import replace

from simulation.fleet.client import IMAGE_ID
from simulation.fleet.images import IMAGES
from tests.compute.sites import Site
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers
from tests.monitoring.test_forecast import SITE, forecast, with_reserve


@pytest.mark.parametrize("has_fake_image", [False, True])
def test_if_cut_counts_no_room_that_no_image_can_use(fleet, has_fake_image):
    site = Site(fleet, SITE)
    set_drivers(site, replace(SOUND, address=None), None)
    image, tenant = real_image(site), with_reserve(fleet, 40).at(SITE)
    if not has_fake_image:
        fleet.admin.delete(f"{IMAGES}/{IMAGE_ID}").expect(204)
    fleet.world.run_for(5)
    promised, _ = forecast(tenant)
    fleet.cut(SITE)
    assert 0 < promised == site.cores_that_fit(tenant, imageRef=image)
