"""A region's restore does not undo the deletion of an image, whose data its keepers have erased."""

import pytest

from tests.images.test_stolen_site import Stranger
from tests.quota.test_repair import back_up, give_up_sites, restore


@pytest.mark.parametrize("is_deleted", [False, True])
def test_an_image_that_is_active_after_a_restore_has_its_data(fleet, is_deleted):
    path, (region,) = f"/image/v2/images/{Stranger(fleet).image_id}", fleet.regions
    backup = back_up(fleet, region)
    if is_deleted:
        fleet.tenant.delete(path).expect(204)
    fleet.world.run_for(30)
    give_up_sites(fleet, is_log_lost=False)
    restore(fleet, region, backup)
    fleet.world.run_for(60)
    shown = fleet.tenant.get(path).expect(200, 404)
    is_active = shown.status == 200 and shown.json["status"] == "active"
    assert not is_active or fleet.tenant.get(f"{path}/file").status == 200
