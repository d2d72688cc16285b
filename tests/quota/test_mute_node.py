"""A node that hears its leader, but cannot send to it, does not go on swallowing quota notes."""

import pytest


@pytest.mark.parametrize("seed", range(1, 7))
def test_a_first_launch_outlasts_a_region_leader_that_falls_mute(make_fleet, seed):
    fleet = make_fleet(seed)
    for site in fleet.sites:
        fleet.tenant.boot(1, site)
    tenants = [fleet.new_tenant(f"new-{site}").at(site) for site in fleet.sites]
    fleet.world.run_for(3)
    peers = [node.name for node in fleet.followers("region-01")]
    fleet.world.internet.block([fleet.leader("region-01").name], peers)
    for launch in [tenant.begin_launch() for tenant in tenants]:
        launch.result().expect(202)
