"""A region goes back to a backup from before an affinity group had a site."""

from tests.compute.test_groups import boot_member, site_of
from tests.compute.test_placement import begin_member, new_group
from tests.quota.test_repair import back_up, restore


def test_an_affinity_group_stays_at_its_site_when_its_region_forgets_where_that_is(make_fleet):
    fleet = make_fleet(sites=4)
    group, stranger = new_group(fleet.tenant, "affinity"), fleet.tenant.at("site-002")
    backup = back_up(fleet, "region-01")
    boot_member(fleet.tenant, group, availability_zone="site-004")

    fleet.cut("site-004")
    restore(fleet, "region-01", backup)
    fleet.world.run_for(30)
    assert b"was restored" in begin_member(stranger, group).result().expect(503).body
    fleet.heal()
    fleet.world.run_for(15)
    assert site_of(stranger, boot_member(stranger, group)) == "site-004"
