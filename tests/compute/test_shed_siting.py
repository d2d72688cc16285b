"""A launch with no site that is shed on its way to one gets 429, like any other call."""

import pytest

from skerry.compute.idempotency.attempts import ADVANCE
from skerry.compute.launch import LAUNCH
from skerry.mapper import Homes
from skerry.runtime.errors import Overloaded
from tests.compute.test_finding_room import fill_all_but


@pytest.mark.parametrize(
    ("key", "shed"),
    [("k", ("site-001", ADVANCE)), ("k", ("site-003", LAUNCH)), (None, ("site-003", LAUNCH))],
    ids=["choosing a site", "keyed, at that site", "at that site"],
)
def test_a_launch_that_is_shed_on_its_way_to_another_site_gets_429(fleet, monkeypatch, key, shed):
    async def write(homes, group, procedure, *more, usual=Homes.write):
        if (group, procedure) == shed:
            raise Overloaded(f"{group} is overloaded. Nothing was done.")
        return await usual(homes, group, procedure, *more)

    fill_all_but(fleet, "site-003")
    tenant = fleet.tenant.at("site-001")
    with monkeypatch.context() as overload:
        overload.setattr(Homes, "write", write)
        tenant.launch(key=key).expect(429)
    made = tenant.launch(key=key).expect(202).id
    fleet.world.run_for(5)
    assert [server["id"] for server in tenant.list().json["servers"]] == [made]
