"""A region or a site goes back to a backup from before an affinity group last moved."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from tests.compute.test_groups import boot_member, site_of
from tests.compute.test_placement import begin_member, new_group
from tests.quota.test_repair import back_up, restore
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401

pytestmark = pytest.mark.usefixtures("deposits")


@only_if_lost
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


def members_of(client, group):
    shown = client.get(f"{COMPUTE}/os-server-groups/{group}").expect(200)
    return set(shown.json["server_group"]["members"])


@pytest.mark.parametrize("region_too", [False, True])
@pytest.mark.parametrize(("old", "new"), [("site-002", "site-004"), ("site-004", "site-002")])
@pytest.mark.usefixtures("no_archives")
def test_a_restored_site_does_not_split_a_group_that_has_moved(make_fleet, old, new, region_too):
    fleet = make_fleet(sites=4)
    group, tenant = new_group(fleet.tenant, "affinity"), fleet.tenant.at(old)
    deleted = boot_member(tenant, group, availability_zone=old)
    backups = {name: back_up(fleet, name) for name in ("region-01", old)}
    tenant.destroy(deleted).expect(204)
    fleet.world.run_for(5)
    member = boot_member(tenant, group, availability_zone=new)

    if region_too:
        restore(fleet, "region-01", backups["region-01"])
    restore(fleet, old, backups[old])
    tenant.wait_for(deleted, "ERROR")
    begin_member(tenant, group).result().expect(503)
    tenant.act(deleted, "rebuild", {"imageRef": IMAGE_ID}).expect(503)
    fleet.world.run_for(30)

    later = boot_member(tenant, group)
    assert site_of(tenant, later) == new
    tenant.act(deleted, "rebuild", {"imageRef": IMAGE_ID}).expect(202)
    fleet.world.run_for(10)
    assert members_of(tenant, group) == {member, later}


def test_a_restored_site_keeps_a_group_that_has_not_moved_once_its_region_says_so(make_fleet):
    fleet = make_fleet(sites=4)
    group, tenant = new_group(fleet.tenant, "affinity"), fleet.tenant.at("site-004")
    member = boot_member(tenant, group, availability_zone="site-004")

    restore(fleet, "site-004", back_up(fleet, "site-004"))
    fleet.cut("site-004")
    fleet.world.run_for(30)
    assert b"which affinity groups" in begin_member(tenant, group).result().expect(503).body
    tenant.act(member, "os-stop").expect(202)
    fleet.heal()
    fleet.world.run_for(20)
    later = boot_member(fleet.tenant.at("site-002"), group)
    assert site_of(tenant, later) == "site-004"
    assert members_of(tenant, group) == {member, later}
