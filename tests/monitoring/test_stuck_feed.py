"""A feed whose changes arrive but cannot be stored is no better than a silent one."""

import pytest

from skerry.directory.copy import Copy
from skerry.runtime.errors import TooLarge
from tests.directory.test_late_changes import V3, tenants_of
from tests.monitoring.test_doctor import troubles


@pytest.mark.parametrize("group", ["region-02", "site-006"])
def test_the_doctor_names_a_group_that_cannot_store_its_feed(
    make_fleet, monkeypatch, caplog, group
):
    fleet = make_fleet(sites=6, regions=2, hosts=1)
    (tenant,) = tenants_of(fleet, "region-01", 1)
    fleet.world.run_for(10)
    at_first = troubles(fleet)

    async def store(copy, *more, store=Copy.store):
        if copy._group.name == group:
            raise TooLarge("It does not fit.")
        await store(copy, *more)

    with monkeypatch.context() as patch:
        patch.setattr(Copy, "store", store)
        fleet.admin.put(f"{V3}/projects/{tenant.project_id}/tags/billed").expect(201)
        fleet.world.run_for(15)
        assert ("directory_feed", group) in troubles(fleet) - at_first
        assert caplog.text.count("It does not fit.") == 1
    fleet.world.run_for(10)
    assert troubles(fleet) == at_first
