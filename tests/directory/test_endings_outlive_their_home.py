"""A revocation holds everywhere within 5 s, though its region fails as soon as it has answered."""

import pytest

from skerry.directory import feed
from skerry.directory.ending_editor import HOME_PATIENCE_S
from tests.directory.test_late_changes import BOUND_S, V3, statuses, tenants_of

HOME, OTHER = "region-02", "region-01"
USUAL_S = 0.3


def revoke(client):
    client.delete(f"{V3}/auth/tokens", {"x-subject-token": client.token}).expect(204)


def revoke_unheard(fleet, home=HOME):
    """Just after another change, when the feed's readers have paused."""
    first, second = (t.at(fleet.groups[home].members[0].site) for t in tenants_of(fleet, home, 2))
    fleet.world.run_for(3 + feed.PACE_S)
    revoke(first)
    revoke(second)
    return second


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_sites_read_a_surviving_replica_when_no_region_has_a_majority(make_fleet, how):
    fleet = make_fleet(sites=6, regions=2)
    leaver = revoke_unheard(fleet)
    for region in (HOME, OTHER):
        for node in (fleet.leader(region), fleet.followers(region)[0]):
            getattr(node, how)()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def test_a_revocation_reaches_other_regions_though_every_node_of_its_home_dies(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    leaver = revoke_unheard(fleet)
    for node in fleet.nodes(HOME):
        node.kill()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


@pytest.mark.xfail(strict=True, reason="No other region can copy it, and a site passes nothing on.")
def test_a_revocation_reaches_every_site_though_the_only_region_dies(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    leaver = revoke_unheard(fleet, OTHER)
    for node in fleet.nodes(OTHER):
        node.kill()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


@pytest.mark.parametrize("late_s", [0, HOME_PATIENCE_S - 0.6, HOME_PATIENCE_S + 0.5])
def test_a_frozen_region_costs_at_most_a_second_however_late_the_home_is(make_fleet, late_s):
    fleet = make_fleet(sites=6, regions=2)
    leaver = tenants_of(fleet, HOME, 1)[0].at(fleet.groups[HOME].members[0].site)
    fleet.world.run_for(5)
    for node in fleet.nodes(OTHER) + fleet.nodes(HOME):
        node.pause()
    for node in fleet.nodes(HOME):
        fleet.world.after(late_s, node.resume)
    began_at = fleet.world.now
    revoke(leaver)
    assert fleet.world.now - began_at < late_s + USUAL_S + 1
