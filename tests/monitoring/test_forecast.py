"""What `if-cut` promises is what the site then launches."""

import pytest

from tests.quota.probes import fill
from tests.quota.test_reserves import reserve

SITE = "site-002"


@pytest.fixture
def fleet(make_fleet):
    """A site's two hosts have 32 cores."""
    return make_fleet(sites=3)


def forecast(tenant):
    admin = tenant.fleet.admin.at(SITE)
    rows = admin.get(f"/fleet/v1/groups/{SITE}/if-cut").expect(200).json["projects"]
    (row,) = (row for row in rows if row["project_id"] == tenant.project_id)
    return row["could_launch"]["servers"], row["could_launch"]["bound_by"]


def with_reserve(fleet, cores):
    tenant = fleet.new_tenant("web", cores=cores)
    reserve(tenant, SITE, cores, via=SITE).expect(200)
    return tenant


def test_the_tightest_unit_of_the_quota_binds(fleet):
    tenant = with_reserve(fleet, 12)
    tenant.boot(8, SITE)
    fleet.cut(SITE)
    assert forecast(tenant) == (4, "cores")
    assert len(fill(tenant, SITE, until=503)) == 4


def test_a_site_with_more_rights_than_room_promises_only_its_room(fleet):
    tenant = with_reserve(fleet, 40)
    tenant.boot(8, SITE)
    fleet.cut(SITE)
    assert forecast(tenant) == (24, "room")
    assert len(fill(tenant, SITE, until=409)) == 24
    assert forecast(tenant) == (0, "room")


def test_a_site_whose_hosts_are_down_promises_nothing(fleet):
    tenant = with_reserve(fleet, 12)
    fleet.agent(SITE).kill()
    fleet.world.run_for(60)
    assert forecast(tenant) == (0, "hosts")
    tenant.launch(1, SITE).expect(409)
