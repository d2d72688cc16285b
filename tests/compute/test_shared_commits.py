"""A boot's report shares a client's commit, at a site where one is likely to come soon."""

import pytest

from skerry.compute.agents import reports
from tests.overload.loads import steadily

SITE = "site-001"


def syncs_and_wait(make_fleet, launches_per_s):
    """Of the leader, for each launch; and how long one more server then takes to be ACTIVE."""
    fleet = make_fleet(sites=1, hosts=8, host_vcpus=64, host_ram_mb=1 << 20, boot_ms=50)
    world, counts = fleet.world, fleet.leader(SITE).runtime.counts
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    calls = steadily(world, launches_per_s, 25, lambda _: tenant.begin_launch(1, SITE))
    world.run_for(10)
    before = counts["store_syncs"], len(calls)
    world.run_for(15)
    syncs, began = (counts["store_syncs"] - before[0]) / (len(calls) - before[1]), world.now
    tenant.boot(site=SITE)
    return syncs, world.now - began


def test_a_busy_site_commits_less_often_and_shows_a_boot_at_most_that_much_later(make_fleet):
    syncs, took_s = syncs_and_wait(make_fleet, 14)
    assert syncs < 1.4
    assert took_s < 0.125 + reports.BUSY_REPORTS_WAIT_S


@pytest.mark.parametrize("launches_per_s", [1, 4])
def test_a_quiet_site_shows_a_boot_at_once(make_fleet, launches_per_s):
    assert syncs_and_wait(make_fleet, launches_per_s)[1] < 0.125
