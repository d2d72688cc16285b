"""A site fetches rights on the calls that come before a launch, unless they keep proving false."""

import pytest

from skerry.quota.warnings import Sign, Wariness
from tests.quota.probes import FAR, NEAR, SETTLE_S, count, fill, idle_cores, settle_at

LOOK_UPS = {"/image/v2/images/cirros": 404, "/compute/v2.1/flavors/c1": 200}


@pytest.fixture
def tenant(fleet):
    """Its spare rights are far from the site that is warned."""
    tenant = fleet.new_tenant("web", instances=8, cores=8)
    settle_at(tenant, NEAR)
    fleet.world.run_for(30)
    assert not idle_cores(tenant, FAR)
    return tenant.at(FAR)


@pytest.mark.parametrize("path", LOOK_UPS)
def test_a_launch_that_follows_a_look_up_finds_its_rights_there(fleet, tenant, path):
    tenant.get(path).expect(LOOK_UPS[path])
    fleet.world.run_for(0.3)
    tenant.launch(1, FAR).expect(202)
    assert count(fleet, FAR, "quota_waits") == 0
    assert len(fill(tenant, FAR)) == 8 - 3


def test_a_dashboard_is_heeded_seven_times_a_day_and_deafens_the_site_to_nothing_else():
    wariness, fetches = Wariness(), 0
    for now_ms in range(0, 86_400_000, 5000):
        if wariness.heeds(Sign.FLAVOR, now_ms):
            wariness.note_fetch(Sign.FLAVOR, now_ms)
            fetches += 1
    assert fetches == 7
    assert wariness.heeds(Sign.IMAGE, now_ms)
    wariness.note_launch(now_ms + 3000)
    assert not wariness.heeds(Sign.FLAVOR, now_ms + 4000)
    wariness.note_launch(now_ms + 4020)
    assert wariness.heeds(Sign.FLAVOR, now_ms + 5000)


def test_dashboards_at_every_site_soon_leave_the_rights_where_they_are_used(fleet, tenant):
    def fetches_in(seconds):
        before = sum(count(fleet, site, "quota_fetches_ahead") for site in fleet.sites)
        for _ in range(seconds // 3):
            for site in fleet.sites:
                tenant.at(site).get("/compute/v2.1/flavors/c1").expect(200)
            fleet.world.run_for(3)
        return sum(count(fleet, site, "quota_fetches_ahead") for site in fleet.sites) - before

    assert 0 < fetches_in(90) <= 3 * len(fleet.sites)
    assert idle_cores(tenant, NEAR) >= 2


@pytest.fixture
def launcher_of_batches(fleet):
    """Its usual draw is 16, and it has 44 to spare."""
    tenant = fleet.new_tenant("batch", instances=60, cores=60).at(NEAR)
    fleet.world.run_for(SETTLE_S)
    tenant.launch(1, NEAR, min_count=16, max_count=16).expect(202)
    fleet.world.run_for(30)
    return tenant


def look_up_at(tenant, sites):
    for site in sites:
        tenant.at(site).get("/compute/v2.1/flavors/c1").expect(200)
    tenant.fleet.world.run_for(0.3)
    assert any(count(tenant.fleet, site, "quota_fetches_ahead") for site in sites)


def test_a_look_up_by_an_old_map_does_not_take_the_last_rights_into_a_cut(
    fleet, launcher_of_batches
):
    unused = next(site for site in fleet.sites if not idle_cores(launcher_of_batches, site))
    launcher_of_batches.launch(1, NEAR, min_count=36, max_count=36).expect(202)
    fleet.world.run_for(1.5)
    look_up_at(launcher_of_batches, [unused])
    fleet.world.internet.isolated_sites.add(unused)
    fleet.world.run_for(15)
    assert len(fill(launcher_of_batches, NEAR, until=503)) > 8 / 2


def test_look_ups_at_many_unused_sites_leave_most_rights_at_the_site_in_use(
    fleet, launcher_of_batches
):
    had = idle_cores(launcher_of_batches, NEAR)
    look_up_at(launcher_of_batches, [site for site in fleet.sites if site != NEAR])
    fleet.world.internet.isolated_sites.add(NEAR)
    assert len(fill(launcher_of_batches, NEAR, until=503)) > had / 2
