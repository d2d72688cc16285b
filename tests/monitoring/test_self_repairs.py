"""What the doctor, the metrics and the console say of a site that looks after itself."""

import pytest

from tests.monitoring.test_doctor import troubles
from tests.monitoring.test_metrics import scrape

SITE = "site-002"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4, hosts=4)
    fleet.world.run_for(3)
    return fleet


def in_the_console(fleet):
    """It asks every few seconds, and a silent node's group is pending at first."""
    for _ in range(3):
        fleet.world.run_for(2)
        overview = fleet.admin.at("site-001").get("/fleet/v1").expect(200).json
    site = next(each for each in overview["sites"] if each["name"] == SITE)
    return {trouble["kind"] for trouble in site["troubles"]}


def leaders_figures(fleet, *names):
    figures = scrape(fleet.admin.at("site-001"), fleet.leader(SITE).name)
    return tuple(figures[f"store_{name}",] for name in names)


def test_a_site_that_resumed_launches_again_and_says_so_until_the_dead_replica_returns(fleet):
    assert leaders_figures(fleet, "witnesses", "in_sync", "resumptions_total") == (4, 3, 0)
    dead, survivors = fleet.leader(SITE), fleet.followers(SITE)
    for machine in (dead, *survivors, fleet.agent(SITE)):
        machine.power_off()
    for machine in (*survivors, fleet.agent(SITE)):
        machine.start()
    fleet.world.run_for(10)
    fleet.tenant.boot(site=SITE)
    assert "resumed" in {kind for kind, _ in troubles(fleet)} & in_the_console(fleet)
    assert leaders_figures(fleet, "witnesses", "in_sync", "resumptions_total") == (4, 2, 1)
    dead.start()
    fleet.world.run_for(10)
    assert troubles(fleet) == set()


def test_a_site_whose_writes_are_held_up_is_named(fleet):
    leader = fleet.leader(SITE)
    for machine in (fleet.followers(SITE)[0], fleet.agent(SITE)):
        machine.power_off()
    fleet.world.run_for(5)
    assert ("held_up", leader.name) in troubles(fleet)
    assert "held_up" in in_the_console(fleet)
    assert leaders_figures(fleet, "held_up") == (1,)


def test_a_replica_that_stays_too_slow_to_wait_for_is_named(fleet):
    slow = fleet.followers(SITE)[0]
    slow.drive.sync_s = (0.2, 0.3)
    fleet.tenant.boot(site=SITE)
    fleet.world.run_for(130)
    assert ("left_out", slow.name) in troubles(fleet)
    assert leaders_figures(fleet, "left_out", "in_sync") == (1, 2)
